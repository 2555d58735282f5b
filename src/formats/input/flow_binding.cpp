#include "formats/input/flow_binding.h"

#include <boost/algorithm/string/join.hpp>
#include <ranges>

#include "base/error.h"

namespace tercet {
namespace {

using enum TypeKind;

constexpr std::string_view kZeroSource = "0";

struct FlowColumn {
  std::string_view FlowFormat::* names;
  FieldList FlowFields::* fields;
  bool is_required = false;
};

// In the order of the `flow` schema.
constexpr auto kFlowColumns = std::to_array<FlowColumn>({
    {.names = &FlowFormat::start_time, .fields = &FlowFields::start_time, .is_required = true},
    {.names = &FlowFormat::duration, .fields = &FlowFields::duration},
    {.names = &FlowFormat::src_addr, .fields = &FlowFields::src_addr, .is_required = true},
    {.names = &FlowFormat::dst_addr, .fields = &FlowFields::dst_addr, .is_required = true},
    {.names = &FlowFormat::src_port, .fields = &FlowFields::src_port},
    {.names = &FlowFormat::dst_port, .fields = &FlowFields::dst_port},
    {.names = &FlowFormat::protocol, .fields = &FlowFields::protocol},
    {.names = &FlowFormat::tcp_flags, .fields = &FlowFields::tcp_flags},
    {.names = &FlowFormat::packets, .fields = &FlowFields::packets},
    {.names = &FlowFormat::bytes, .fields = &FlowFields::bytes, .is_required = true},
    {.names = &FlowFormat::exporter, .fields = &FlowFields::exporter},
});

bool is_number(TypeKind kind) { return kind <= kF64; }

bool can_cast(TypeKind flow_kind, TypeKind kind) {
  return kind == flow_kind || (is_number(flow_kind) && is_number(kind)) || (flow_kind == kIp && kind == kIpv4);
}

bool contains_field(std::string_view list, std::string_view field_name) {
  return std::ranges::any_of(split_names(list, '|'), [&](const std::string& sum) {
    return !match_field_name(split_names(sum, '+'), field_name).empty();
  });
}

class FlowBinder {
 public:
  FlowBinder(Table& table, const FlowFormat& format, const InputOptions& options)
      : table_(table), options_(options), binding_{.format = format, .clamps_duration = options.clamps_duration} {}

  FlowBinding bind_schema(const Schema& schema) && {
    binding_.description.format_name = format_text("{}, {}", format_.name, table_.format_name);
    for (const auto& [index, column] : std::views::enumerate(schema.columns)) {
      const size_t first_word = schema.get_first_word(index);
      const std::vector<Word>* default_value = schema.find_default_value(index);
      std::string source = bind_column(schema, column, first_word, default_value != nullptr);
      if (default_value != nullptr) bind_default(*default_value, first_word, source);
      binding_.description.column_sources.emplace_back(column.name, source);
    }
    if (!format_.ethernet_type.empty()) binding_.pads_ipv4_exporters = options_.pads_ipv4_exporters;
    select_sampling_rate(schema);
    select_supporting_fields();
    binding_.sign_field = select_sign_field(table_, options_);
    for (const std::string& name : table_.field_names) {
      const bool is_collector_time =
          format_.time_unit && (contains_field(format_.start_time, name) || contains_field(format_.end_time, name));
      binding_.time_units.push_back(is_collector_time ? format_.time_unit : std::nullopt);
    }
    add_notes();
    return std::move(binding_);
  }

 private:
  // A sum needs its first field.
  FieldList select_fields(std::string_view list) {
    FieldList alternatives;
    for (const std::string& sum : split_names(list, '|')) {
      std::vector<size_t> indexes;
      for (const std::string& name : split_names(sum, '+')) {
        const auto index = table_.select_field(name);
        if (!index) break;
        indexes.push_back(*index);
      }
      if (!indexes.empty()) alternatives.push_back(std::move(indexes));
    }
    return alternatives;
  }

  FieldList select_column_fields(const std::string& column_name, std::string_view default_list, bool is_required) {
    if (const auto mapped = options_.field_names.find(column_name); mapped != options_.field_names.end()) {
      return {{select_mapped_field(table_, column_name, mapped->second)}};
    }
    FieldList list = select_fields(default_list);
    check_column_has_field(!is_required || !list.empty(), column_name, default_list);
    return list;
  }

  void check_column_has_field(bool has_field, std::string_view column_name, std::string_view list) const {
    check_input(has_field, "this {0} file has no field {1} for the column {2}; pass --map {2}=FIELD or --set {2}=VALUE",
                format_.name, list, column_name);
  }

  std::string describe_fields(const FieldList& list) const {
    std::string text;
    for (const auto& indexes : list) {
      for (const size_t& index : indexes)
        text += (&index != indexes.data() ? " + " : text.empty() ? "" : ", else ") + table_.field_names[index];
    }
    return text.empty() ? std::string(kZeroSource) : text;
  }

  void bind_default(const std::vector<Word>& value, size_t first_word, std::string& source) {
    auto& columns = binding_.extra_columns;
    if (!columns.empty() && columns.back().first_word == first_word) columns.back().default_value = value;
    if (source != kZeroSource) return;
    std::erase_if(columns, [&](const ExtraColumn& column) { return column.first_word == first_word; });
    for (const Word word : value) binding_.constant_words.emplace_back(first_word++, word);
    source = "the default";
  }

  // Each of these returns a description of the column's source.
  std::string bind_column(const Schema& schema, const Column& column, size_t first_word, bool has_default) {
    if (const auto constant = options_.constants.find(column.name); constant != options_.constants.end()) {
      for (const Word word : parse_constant(column, constant->second, options_))
        binding_.constant_words.emplace_back(first_word++, word);
      return "constant " + constant->second;
    }
    for (const auto& [index, flow_column] : std::views::enumerate(flow_schema_.columns)) {
      if (normalize_name(flow_column.name) != normalize_name(column.name)) continue;
      if (flow_column.name != column.name && schema.find_column(flow_column.name)) break;
      if (can_cast(flow_column.type.kind, column.type.kind) && (fields_.*kFlowColumns[index].fields).empty()) {
        return bind_flow_column(column, first_word, index);
      }
    }
    return bind_extra_column(column, first_word, has_default);
  }

  std::string bind_flow_column(const Column& column, size_t first_word, size_t flow_index) {
    const FlowColumn& flow_column = kFlowColumns[flow_index];
    const std::string_view default_list = format_.*flow_column.names;
    FieldList& list = fields_.*flow_column.fields;
    // A field with the column's own name stands in for the collector's, if the file lacks those.
    const auto has_field = [&](const std::string& name) { return contains_field(default_list, name); };
    // A column that is spelled as one alternative, such as AWS's srcaddr, reads only that one.
    const auto is_column_name = [&](const std::string& name) { return equals_ignoring_case(name, column.name); };
    const bool names_alternative = !is_column_name(flow_schema_.columns[flow_index].name) &&
                                   std::ranges::any_of(split_names(default_list, '|'), is_column_name);
    const bool uses_own_name =
        table_.has_field(column.name) && (names_alternative || std::ranges::none_of(known_names_, has_field));
    list = select_column_fields(column.name, uses_own_name ? column.name : default_list, flow_column.is_required);
    const TypeKind flow_kind = flow_schema_.columns[flow_index].type.kind;
    if (column.type.kind == flow_kind || (column.type.is_unsigned() && column.type.kind > flow_kind)) {
      for (const auto [offset, word] : std::views::enumerate(flow_schema_.list_words(flow_index)))
        binding_.copied_words.emplace_back(first_word + offset, word);
    } else {
      binding_.extra_columns.push_back({.type = column.type,
                                        .first_word = first_word,
                                        .fields = list,
                                        .conversion = Conversion::kCast,
                                        .flow_kind = flow_kind,
                                        .flow_word = flow_schema_.get_first_word(flow_index)});
    }
    if (!list.empty()) {
      const std::string& name = table_.field_names[list[0][0]];
      if (!std::ranges::any_of(list, [&](const auto& indexes) { return is_known_field(indexes[0]); })) {
        if (!flow_column.is_required && !(&list == &fields_.packets && format_.default_packet_count > 0))
          add_checked_key(column, list, KeyKind::kOptional);
      } else if (contains_field(format_.required_keys, name)) {
        add_checked_key(column, list, KeyKind::kRequired);
      }
    }
    const bool is_counter = &list == &fields_.packets || &list == &fields_.bytes;
    has_counter_field_ |= is_counter && !list.empty();
    if (!list.empty() || (&list == &fields_.packets && format_.default_packet_count > 0)) {
      sampled_columns_.push_back({.name = column.name,
                                  .kind = column.type.kind,
                                  .word_index = first_word,
                                  .role = is_counter ? ColumnRole::kCounter : ColumnRole::kAttribute});
    }
    if (&list == &fields_.duration && column.type.kind == kU32) binding_.max_duration = UINT32_MAX;
    // The collector's units and notations apply only to its own fields.
    if (!list.empty() && !contains_field(default_list, table_.field_names[list[0][0]])) {
      if (&list == &fields_.duration) format_.duration_unit = TimeUnit::kMilliseconds, format_.packet_rate = {};
      if (&list == &fields_.tcp_flags) format_.flag_notation = FlagNotation::kDecimalOrLetters;
      if (&list == &fields_.src_port || &list == &fields_.dst_port) format_.port_layout = PortLayout::kNetFlow;
    }
    if (&list != &fields_.duration || !list.empty()) return describe_fields(list);
    fields_.end_time = select_fields(format_.end_time);
    return describe_fields(fields_.end_time) + (fields_.end_time.empty() ? "" : " minus the start");
  }

  bool is_known_field(size_t index) const { return !match_field_name(known_names_, table_.field_names[index]).empty(); }

  void add_checked_key(const Column& column, const FieldList& list, KeyKind kind) {
    if (table_.has_optional_fields && !list.empty())
      binding_.checked_keys.push_back({table_.field_names[list[0][0]], column.name, list, kind});
  }

  std::string bind_extra_column(const Column& column, size_t first_word, bool has_default) {
    const OptionalFlowColumn* optional_column = find_optional_flow_column(column.name);
    const bool has_field = table_.has_field(column.name) || options_.field_names.contains(column.name);
    // If the collector omits keys, any record can introduce one, so AbsentKeyCheck decides at the end of the file.
    const bool is_declared_optional = std::ranges::contains(options_.optional_columns, column.name);
    const bool may_follow = table_.has_optional_fields && (!format_.optional_keys.empty() || is_declared_optional);
    check_column_has_field(has_field || optional_column != nullptr || may_follow || has_default, column.name,
                           column.name);
    // The key of the column tcp_state is tcp.state.
    const std::vector<std::string> optional_keys = split_names(format_.optional_keys, '|');
    const std::vector<size_t> key_indexes = match_field_name(optional_keys, column.name);
    const std::string_view key = has_field || key_indexes.empty() ? column.name : optional_keys[key_indexes[0]];
    const std::string_view default_list =
        has_field || optional_column == nullptr ? key : format_.*optional_column->fields;
    const FieldList list = select_column_fields(column.name, default_list, /*is_required=*/false);
    const bool is_optional = optional_column != nullptr || !key_indexes.empty() || is_declared_optional;
    const bool may_be_unset = format_.omits_unset_keys || !format_.optional_keys.empty() || column.type.kind == kString;
    const KeyKind unlisted_kind = may_be_unset ? KeyKind::kUnknown : KeyKind::kNumber;
    if (!has_default) add_checked_key(column, list, is_optional ? KeyKind::kOptional : unlisted_kind);
    binding_.extra_columns.push_back(
        {.type = column.type,
         .first_word = first_word,
         .fields = list,
         .conversion = list.empty() ? Conversion::kNone : choose_conversion(table_.field_names[list[0][0]], column)});
    if (!list.empty() && binding_.extra_columns.back().conversion == Conversion::kNone)
      binding_.unconverted_columns.push_back({column.name, list[0][0]});
    if (!list.empty()) add_sampled_column(column, binding_.extra_columns.back(), has_default);
    return describe_fields(list);
  }

  void add_sampled_column(const Column& column, const ExtraColumn& extra_column, bool has_default) {
    const size_t field_index = extra_column.fields[0][0];
    const bool is_counter = extra_column.conversion == Conversion::kCounter;
    has_counter_field_ |= is_counter;
    SampledColumn& sampled_column = sampled_columns_.emplace_back(column.name, table_.field_names[field_index],
                                                                  column.type.kind, extra_column.first_word);
    if (extra_column.conversion != Conversion::kNone)
      sampled_column.role = is_counter ? ColumnRole::kCounter : ColumnRole::kAttribute;
    if (has_default) sampled_column.optional_field_index = field_index;
  }

  Conversion choose_conversion(std::string_view field_name, const Column& column) const {
    const auto is_in = [&](std::string_view list) { return contains_field(list, field_name); };
    if (column.type.kind == kTimestamp) return Conversion::kTime;
    if (!is_number(column.type.kind)) return Conversion::kNone;
    if (is_in(format_.protocol)) return Conversion::kProtocol;
    if (is_in(format_.tcp_flags)) return Conversion::kTcpFlags;
    return is_in(format_.packets) || is_in(format_.bytes) ? Conversion::kCounter : Conversion::kNone;
  }

  // Returns true if the schema stores the rate and every other collector's field of the file, as its export would.
  bool has_only_stored_fields() const {
    const auto lists = {format_.start_time,      format_.end_time,     format_.src_addr, format_.dst_addr,
                        format_.src_port,        format_.dst_port,     format_.protocol, format_.tcp_flags,
                        format_.packets,         format_.bytes,        format_.exporter, format_.src_as,
                        format_.dst_as,          format_.in_if,        format_.out_if,   format_.sampling_rate,
                        format_.export_protocol, format_.ethernet_type};
    for (size_t index = 0; index < table_.stored_field_count; ++index) {
      const auto has_name = [&](std::string_view list) { return contains_field(list, table_.field_names[index]); };
      if (!table_.is_field_selected[index] && std::ranges::any_of(lists, has_name)) return false;
    }
    return true;
  }

  // Runs while only the fields of the columns are selected.
  void select_sampling_rate(const Schema& schema) {
    const bool has_output_fields = !options_.applies_sampling_rate.has_value() && !format_.sampling_rate.empty() &&
                                   table_.has_field(format_.sampling_rate) &&
                                   has_all_columns(known_names_, schema, {}) && has_only_stored_fields();
    for (const ExtraColumn& column : binding_.extra_columns) {
      if (has_output_fields && column.conversion == Conversion::kTime) binding_.output_time.append_range(column.fields);
    }
    binding_.has_output_fields = has_output_fields;
    const CounterOrigin origin{.columns = sampled_columns_,
                               .unapplied_rate_name = format_.sampling_rate,
                               .may_be_output = has_output_fields && binding_.output_time.empty()};
    binding_.sampling = SamplingRule(table_, origin, options_, binding_.description);
  }

  // Selects the fields that no column stores, but on which a conversion depends.
  void select_supporting_fields() {
    const auto select_if = [&](bool is_needed, FieldList& list, std::string_view names) {
      if (is_needed && list.empty()) list = select_fields(names);
    };
    const bool has_addresses = !fields_.src_addr.empty() || !fields_.dst_addr.empty();
    const bool has_ports = !fields_.src_port.empty() || !fields_.dst_port.empty();
    const auto is_constant = [&](const char* name) { return options_.constants.contains(name); };
    binding_.selects_flows = has_counter_field_ || has_addresses;
    select_if(!fields_.end_time.empty() && !is_constant("start_time"), fields_.start_time, format_.start_time);
    select_if((has_ports || binding_.selects_flows) && !is_constant("protocol"), fields_.protocol, format_.protocol);
    select_if(has_ports && format_.port_layout != PortLayout::kNetFlow && !is_constant("src_port"), fields_.src_port,
              format_.src_port);
    select_if(has_ports, fields_.icmp_type, format_.icmp_type);
    select_if(has_ports, fields_.icmp_code, format_.icmp_code);
    select_if(has_addresses, fields_.ethernet_type, format_.ethernet_type);
    select_if(binding_.sampling.is_active(), fields_.export_protocol, format_.export_protocol);
    select_if(!fields_.duration.empty(), fields_.packet_rate, format_.packet_rate);
    select_if(!fields_.packet_rate.empty(), fields_.packets, format_.packets);
    select_if(binding_.selects_flows, fields_.event_type, format_.event_type);
    select_if(binding_.selects_flows, fields_.status, format_.status);
  }

  void add_notes() {
    std::vector<std::string> zero_columns;
    for (const auto& [column_name, source] : binding_.description.column_sources) {
      if (source == kZeroSource) zero_columns.push_back(column_name);
    }
    auto& notes = binding_.description.notes;
    if (!zero_columns.empty())
      notes.insert(format_text("the {} input has no {}; stored as 0", format_.name, boost::join(zero_columns, ", ")));
    if (format_.has_local_times && !fields_.start_time.empty() && options_.values.timezone.empty()) {
      notes.insert(format_text("{} writes local times, which were read as {}; pass --timezone if they are not",
                               format_.name, options_.dataset_timezone.empty() ? "UTC" : options_.dataset_timezone));
    }
    if (!format_.note.empty()) notes.emplace(format_.note);
  }

  Table& table_;
  const InputOptions& options_;
  const std::vector<std::string> known_names_ = table_.list_known_names();  // Before any is selected.
  const Schema& flow_schema_ = get_flow_schema();
  std::vector<SampledColumn> sampled_columns_;
  bool has_counter_field_ = false;  // A column reads the collector's packets or bytes.
  FlowBinding binding_;
  FlowFormat& format_ = binding_.format;
  FlowFields& fields_ = binding_.fields;
};

}  // namespace

FlowBinding bind_flow_columns(Table& table, const FlowFormat& format, const Schema& schema,
                              const InputOptions& options) {
  return FlowBinder(table, format, options).bind_schema(schema);
}

}  // namespace tercet
