#include "formats/input/row_types.h"

#include <ranges>

#include "base/error.h"

namespace tercet {
namespace {

bool contains_type(std::span<const std::string> types, std::string_view type) {
  return std::ranges::any_of(types, [&](const std::string& other) { return equals_ignoring_case(other, type); });
}

std::optional<size_t> select_type_field(Table& table, const FlowFormat& format) {
  if (format.row_type.empty()) return std::nullopt;
  const std::vector<std::string> names = split_names(format.row_type, '|');
  const auto name = std::ranges::find_first_of(names, table.list_known_names());
  return table.select_exact_field(name == names.end() ? names[0] : *name);
}

class SkippingMapper final : public RecordMapper {
 public:
  explicit SkippingMapper(Table& table) : reason_(describe_skipped_type(table.zeek_log_name)) {
    description.format_name = table.format_name;
    table.read_trailer_line = [](std::span<const std::string_view> values) { return values[0].starts_with('#'); };
  }

  void map_rows(MappingContext& context, size_t begin, size_t end, Block& /*block*/) override {
    context.chunk.skipped_row_counts[reason_] += end - begin;
  }

 private:
  std::string reason_;
};

}  // namespace

RowTypeRule::RowTypeRule(Table& table, const FlowFormat& format, const InputOptions& options)
    : field_index(select_type_field(table, format)),
      format_(format),
      options_(options),
      interim_types_(split_names(format.interim_row_types, '|')),
      undecided_types_(split_names(format.undecided_row_types, '|')),
      file_type_(table.zeek_log_name) {
  const auto is_in_file_name = [&](const std::string& type) { return table.file_name.contains(type); };
  if (!file_type_.empty()) {
    file_action_ = classify_type(file_type_);
  } else if (const auto type = std::ranges::find_if(interim_types_, is_in_file_name); type != interim_types_.end()) {
    // By default, Zeek's JSON has the log's name only in the file name, which a user may have chosen instead.
    file_type_ = *type;
    file_action_ = find_requested_action(file_type_).value_or(RowAction::kUndecided);
  }
}

std::optional<RowAction> RowTypeRule::find_requested_action(std::string_view type) const {
  if (contains_type(options_.stored_row_types, type)) return RowAction::kStore;
  if (contains_type(options_.skipped_row_types, type)) return RowAction::kSkip;
  return std::nullopt;
}

RowAction RowTypeRule::classify_type(std::string_view type) const {
  if (const auto action = find_requested_action(type)) return *action;
  if (type == format_.flow_row_type) return RowAction::kStore;
  if (contains_type(interim_types_, type)) return RowAction::kSkip;
  return format_.flow_row_type.empty() && !contains_type(undecided_types_, type) ? RowAction::kStore
                                                                                 : RowAction::kUndecided;
}

void RowTypeRule::reject_type(std::string_view type) const {
  throw_error(ErrorCode::kInvalidInput,
              "rows of the type {0:.64} can repeat the traffic of {1}; pass --skip-type {0:.64} if they do, or "
              "--store-type {0:.64} to store them",
              resolve_type(type), format_.repeated_rows);
}

void EventTypeRegistry::add_type(std::string_view type) {
  const std::scoped_lock lock(mutex_);
  if (type_.empty()) type_ = type;
  check_input(type == type_,
              "the input has files of Suricata's flow events and of its netflow events, which can repeat their "
              "traffic; pass --skip-type netflow if they do, or --store-type netflow to store both");
}

std::string describe_skipped_type(std::string_view type) { return format_text("not a flow ({:.32})", type); }

std::string find_zeek_log_name(std::string_view head) {
  constexpr std::string_view kPrefix = "#path\t";
  for (const auto characters : head | std::views::split('\n')) {
    const std::string_view line(characters);
    if (line.starts_with(kPrefix)) return std::string(trim_spaces(line.substr(kPrefix.size())));
    if (!line.starts_with('#')) break;
  }
  return {};
}

std::unique_ptr<RecordMapper> create_skipping_mapper(Table& table) { return std::make_unique<SkippingMapper>(table); }

}  // namespace tercet
