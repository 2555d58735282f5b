// What a link file needs beyond the column mapper: clean device names, and a decision about its up/down field.
#include <arrow/array/array_primitive.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/error.h"
#include "formats/input/arrow_text.h"
#include "formats/input/link_states.h"
#include "formats/input/mapper.h"

namespace tercet {
namespace {

// What a neighbor table has for a port without a neighbor. A CSV export adds the apostrophe.
constexpr WordList kAbsentDeviceNames = {"", "-", "--", "'-", "'--", "n/a", "\\N", "NULL", "#N/A", "<NA>"};
// These match in this letter case only, since NAN and Nan also name places.
constexpr std::array<std::string_view, 2> kPythonAbsentNames = {"None", "nan"};
constexpr size_t kMaxAbsentNameSize = std::ranges::max(kAbsentDeviceNames, {}, &std::string_view::size).size();

// Names after normalize_name. The first kind of field is an up/down field whatever its values, and the second may be.
constexpr WordList kStateFieldNames = {"state",      "status",       "event",     "linkstate",
                                       "linkstatus", "linkevent",    "eventtype", "operstate",
                                       "operstatus", "ifoperstatus", "updown",    "isup"};
constexpr WordList kPossibleStateFieldNames = {"action", "op", "operation", "change",  "type",      "kind",   "link",
                                               "oper",   "up", "isactive",  "enabled", "connected", "active", "online"};
constexpr WordList kPossibleStateFieldSuffixes = {"state", "status", "event"};

bool may_name_state(std::string_view normalized_name) {
  return contains_word(kStateFieldNames, normalized_name) || contains_word(kPossibleStateFieldNames, normalized_name) ||
         std::ranges::any_of(kPossibleStateFieldSuffixes,
                             [&](auto suffix) { return normalized_name.ends_with(suffix); });
}

// Returns true if a key of `path` is a port's feature that can be off while its link is up.
bool has_port_feature(std::string_view path) {
  return std::ranges::any_of(split_names(path, '.'), [](const std::string& key) {
    return contains_word({"poe", "fec", "eee", "autoneg", "autonegotiation", "flowcontrol", "qos", "dot1x"},
                         normalize_name(key));
  });
}

std::string_view trim_device_name(std::string_view name) {
  constexpr std::string_view kNoBreakSpace = "\u00a0";
  while (name.ends_with('\0')) name.remove_suffix(1);
  name = trim_spaces(name);
  while (name.starts_with(kNoBreakSpace)) name = trim_spaces(name.substr(kNoBreakSpace.size()));
  while (name.ends_with(kNoBreakSpace)) name = trim_spaces(name.substr(0, name.size() - kNoBreakSpace.size()));
  return name;
}

// Returns `name` in Unicode's normalization form C, so that an accent has one encoding. Invalid UTF-8 is unchanged.
std::string compose_accents(std::string_view name) {
  uint8_t* text = nullptr;
  const auto size = ::utf8proc_map(view_bytes(name).data(), std::ssize(name), &text,
                                   static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE));
  const std::unique_ptr<uint8_t, void (*)(void*)> owner(text, std::free);
  return size < 0 ? std::string(name) : std::string(text, text + size);
}

// An up/down field is not made the sign by default, since that is right only if every down event retracts one earlier
// up event. In a table of current states, or a log that starts with a down event, the net counts would be wrong.
class LinkMapper final : public RecordMapper {
 public:
  LinkMapper(Table& table, const Schema& schema, std::array<size_t, 2> device_columns, const InputOptions& options) {
    const bool has_sign =
        options.field_names.contains("sign") || options.constants.contains("sign") || table.has_field("sign");
    if (!has_sign && table.field_names.size() > device_columns.size()) find_state_fields(table);
    mapper_ = create_column_mapper(table, schema, options);
    description = mapper_->description;
    value_options = mapper_->value_options;
    for (const size_t column : device_columns) {
      if (options.constants.contains(schema.columns[column].name)) continue;
      const std::string& name = description.column_sources[column].second;
      std::erase_if(state_fields_, [&](const StateField& field) { return field.name == name; });
      device_fields_.push_back(
          {{table.find_field(name).value(), name}, schema.columns[column].type.kind == TypeKind::kString});
      table.device_field_indexes.insert(device_fields_.back().index);
    }
    for (const StateField& field : state_fields_) {
      if (table.has_optional_fields && !table.is_field_selected[field.index])
        description.notes.insert(describe_unstored_fields({field.name}));
      table.is_field_selected[field.index] = true;
    }
    if (!has_sign && table.has_optional_fields) {
      select_nested_state_fields(table);
      select_absent_state_fields(table);
    }
    table.is_any_row_a_record = false;
    // An edge list has comments. Fields of two types, such as a label and a count, are not an edge list.
    if (schema.columns[device_columns[0]].type.kind == schema.columns[device_columns[1]].type.kind)
      table.has_label_in_first_field &= table.has_header_line;
  }

  void map_rows(MappingContext& context, size_t begin, size_t end, Block& block) override {
    FieldBatch& batch = context.chunk.batch;
    if (begin == 0) normalize_device_names(batch);
    const bool checks_rows = !device_fields_.empty() || !state_fields_.empty();
    for (size_t row = begin; checks_rows && row < end; ++row) {
      if (const Field* field = find_absent_device(batch, row)) {
        mapper_->map_rows(context, std::exchange(begin, row + 1), row, block);
        context.chunk.count_skipped_row("empty " + field->name);
      } else if (const Field* state_field = find_state_other_than_up(batch, row)) {
        mapper_->map_rows(context, begin, row, block);  // An error in an earlier row takes precedence.
        reject_field(batch, row, state_field->name, batch.get_texts(state_field->index)[row],
                     format_text("this field may say whether a link is up or down; pass --map sign={} if each down "
                                 "event retracts one up event, or --set sign=1 to store every row as a link",
                                 state_field->name));
      }
    }
    mapper_->map_rows(context, begin, end, block);
  }

  void finish_file() override {
    mapper_->finish_file();
    description.notes.merge(mapper_->description.notes);
    description.has_sampled_counters = mapper_->description.has_sampled_counters;
    if (has_trimmed_name_) description.notes.insert("spaces around device names were removed");
  }

 private:
  struct Field {
    size_t index = 0;
    std::string name;
  };

  struct DeviceField : Field {
    bool has_names = false;
  };

  struct StateField : Field {
    bool is_certain = false;   // Otherwise a value that means neither up nor down is ignored.
    bool is_optional = false;  // A row may lack the key.
    bool is_general = false;   // It may describe something else, so only is_link_down_event counts.
  };

  void find_state_fields(Table& table) {
    FieldBatch sample = table.read_sample();
    for (size_t index = 0; index < table.field_names.size(); ++index) {
      if (!sample.has_texts(index)) continue;
      const std::string name = normalize_name(table.field_names[index]);
      if (may_name_state(name) || holds_only_link_events(sample.get_texts(index))) {
        state_fields_.push_back({{index, table.field_names[index]}, contains_word(kStateFieldNames, name)});
      }
    }
  }

  void select_nested_state_fields(Table& table) {
    for (const std::string& path : table.nested_field_names) {
      // A general name within an object may describe something other than the link.
      const std::string name = normalize_name(path.substr(path.rfind('.') + 1));
      if (!may_name_state(name)) continue;
      const std::string parent_path = path.substr(0, path.rfind('.'));
      const std::string parent_name = parent_path.substr(parent_path.rfind('.') + 1);
      if (name == "enabled" && !contains_word({"link", "interface", "port"}, parent_name)) continue;
      const bool is_certain = contains_word(kStateFieldNames, normalize_name(path)) ||
                              (contains_word(kStateFieldNames, name) &&
                               !contains_word(kPossibleStateFieldSuffixes, name) && name != "eventtype");
      if (!table.has_field(path)) description.notes.insert(describe_unstored_fields({path}));
      // Keys that differ only in punctuation, such as `type` and `@type`, each need a field.
      if (match_field_name(table.nested_field_names, path).size() > 1 &&
          !std::ranges::contains(table.field_names, path)) {
        table.field_names.push_back(path);
        table.is_field_selected.push_back(false);
      }
      const size_t index = table.select_field(path).value();
      const bool is_general = contains_word({"type", "kind"}, name) ||
                              (contains_word({"enabled", "state", "status"}, name) &&
                               normalize_name(parent_name) != "link" && has_port_feature(parent_path));
      if (!table.device_field_indexes.contains(index))
        state_fields_.push_back({{index, path}, is_certain, true, is_general});
    }
  }

  // Any JSON record can introduce a key that the first ones lack.
  void select_absent_state_fields(Table& table) {
    for (const WordList names : {kStateFieldNames, kPossibleStateFieldNames}) {
      for (const std::string_view name : names) {
        if (table.has_field(name)) continue;
        state_fields_.push_back(
            {{table.select_field(name).value(), std::string(name)}, contains_word(kStateFieldNames, name), true});
      }
    }
  }

  void normalize_device_names(FieldBatch& batch) {
    for (const DeviceField& field : device_fields_) {
      if (!field.has_names) continue;
      if (batch.find_array(field.index) != nullptr)
        batch.arrays[field.index] = decode_text_values(batch.arrays[field.index], TypeKind::kString);
      for (std::string_view& name : batch.get_texts(field.index)) {
        const std::string_view trimmed_name = trim_device_name(name);
        if (trimmed_name.size() != name.size() && !has_trimmed_name_) has_trimmed_name_ = true;
        name = is_ascii(trimmed_name) ? trimmed_name : batch.text_storage.emplace_back(compose_accents(trimmed_name));
      }
    }
  }

  const Field* find_absent_device(FieldBatch& batch, size_t row) const {
    for (const DeviceField& field : device_fields_) {
      const arrow::Array* array = batch.find_array(field.index);
      if (array != nullptr && is_nan(*array, row)) return &field;
      if (array != nullptr && !field.has_names) {
        if (array->IsNull(row)) return &field;
        continue;
      }
      const std::string_view name = trim_spaces(batch.texts[field.index][row]);
      if (is_null(name) || (name.size() <= kMaxAbsentNameSize && contains_word(kAbsentDeviceNames, name)) ||
          std::ranges::contains(kPythonAbsentNames, name))
        return &field;
    }
    return nullptr;
  }

  const Field* find_state_other_than_up(FieldBatch& batch, size_t row) const {
    for (const StateField& field : state_fields_) {
      const std::string_view text = trim_spaces(batch.get_texts(field.index)[row]);
      if (field.is_optional && text.data() == nullptr) continue;
      const bool is_down = field.is_general ? is_link_down_event(text) : means_link_down(text);
      if (!means_link_up(text) && (field.is_certain || is_down)) return &field;
    }
    return nullptr;
  }

  std::unique_ptr<RecordMapper> mapper_;
  std::vector<DeviceField> device_fields_;
  std::vector<StateField> state_fields_;
  std::atomic<bool> has_trimmed_name_ = false;
};

}  // namespace

std::unique_ptr<RecordMapper> create_link_mapper(Table& table, const Schema& schema,
                                                 std::array<size_t, 2> device_columns, const InputOptions& options) {
  return std::make_unique<LinkMapper>(table, schema, device_columns, options);
}

}  // namespace tercet
