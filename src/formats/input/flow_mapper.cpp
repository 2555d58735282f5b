#include <algorithm>
#include <mutex>
#include <ranges>

#include "base/hash.h"
#include "formats/input/absent_keys.h"
#include "formats/input/arrow_text.h"
#include "formats/input/collector_trailer.h"
#include "formats/input/connection_registry.h"
#include "formats/input/flow_arrays.h"
#include "formats/input/flow_row_reader.h"
#include "formats/input/row_types.h"

namespace tercet {
namespace {

using enum TypeKind;
using FlowRecord = std::array<Word, kFlowWordCount>;

constexpr Word kTcpProtocol = 6;
constexpr std::string_view kOutCounterType = "out";  // For --store-type and --skip-type.

// Argus's names; "man" is its management record.
bool is_link_layer_protocol(std::string_view name) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"arp", "rarp", "llc", "man", "lldp", "isis", "loop", "ipx/spx", "decnet", "eapol", "slow", "unkn"});
  return std::ranges::any_of(kNames, [&](std::string_view other) { return equals_ignoring_case(name, other); });
}

bool is_mac_address(std::string_view text) {
  return text.size() <= 17 && std::ranges::count(text, ':') == 5 && !text.contains("::") &&
         text.find_first_not_of("0123456789abcdefABCDEF:") == text.npos;
}

ProtocolAliases parse_protocol_aliases(const FlowFormat& format) {
  ProtocolAliases aliases;
  for (const std::string& name : split_names(format.ambiguous_protocols, '|')) aliases.emplace_back(name, std::nullopt);
  for (const std::string& alias : split_names(format.protocol_aliases, '|')) {
    const std::vector<std::string> parts = split_names(alias, '=');
    aliases.emplace_back(parts[0], std::stoi(parts[1]));
  }
  return aliases;
}

// What a range of rows contributes to the checks and notes at the end of its file.
struct RowStatistics {
  RowTotals totals;
  std::optional<size_t> empty_field_index;  // A required field that a row with a source address lacked.
  bool has_unknown_protocol = false;
  bool has_missing_counter = false;
  bool has_fallback_event = false;
  bool has_reverse_bytes = false;    // In some record.
  bool lacks_reverse_bytes = false;  // In some record.
  size_t open_connection_count = 0;  // The records that can be from Zeek's conn_long.
  bool has_scaled_row = false;       // A sampled record equals one that an export of the schema can have.
  bool has_unscaled_row = false;     // A counter is no multiple of its record's rate.
  // By exporter_id: true if a TCP flow with payload has equal `in` and `out` counters, and false if any flow's differ.
  std::map<Word, bool> repeats_counters;

  void merge_statistics(const RowStatistics& other) {
    totals += other.totals;
    empty_field_index = std::max(empty_field_index, other.empty_field_index);
    has_unknown_protocol |= other.has_unknown_protocol;
    has_missing_counter |= other.has_missing_counter;
    has_fallback_event |= other.has_fallback_event;
    has_reverse_bytes |= other.has_reverse_bytes;
    lacks_reverse_bytes |= other.lacks_reverse_bytes;
    open_connection_count += other.open_connection_count;
    has_scaled_row |= other.has_scaled_row;
    has_unscaled_row |= other.has_unscaled_row;
    for (const auto& [exporter_id, is_repeated] : other.repeats_counters) add_out_counters(exporter_id, is_repeated);
  }

  void add_out_counters(Word exporter_id, bool is_repeated) {
    repeats_counters.try_emplace(exporter_id, true).first->second &= is_repeated;
  }
};

class FlowMapper final : public RecordMapper {
 public:
  FlowMapper(Table& table, const FlowFormat& format, const Schema& schema, const InputOptions& options)
      : options_(options),
        binding_(bind_flow_columns(table, format, schema, options)),
        row_types_(table, format, options),
        protocol_aliases_(parse_protocol_aliases(format)),
        empty_statuses_(split_names(format.empty_statuses, '|')),
        sign_word_(schema.get_sign_word()),
        default_sign_(get_default_sign(options)),
        has_header_line_(table.has_header_line),
        trailer_(format, table.zeek_log_name) {
    description = binding_.description;
    note_unstored_fields(table, description);
    select_connection_field(table);
    if (compares_reporters_) select_reporter_fields(table);
    field_names_ = table.field_names;
    is_field_selected_ = table.is_field_selected;
    value_options = resolve_value_options(options, format.has_utc_times);
    if (!value_options.date_order) value_options.date_order = format.date_order;
    value_options.has_argus_dates = format.port_layout == PortLayout::kArgus;
    value_options.infers_time_unit = true;
    table.requires_line_end = true;
    table.read_trailer_line = [this](std::span<const std::string_view> values) { return trailer_.read_line(values); };
  }

  void map_rows(MappingContext& context, size_t begin, size_t end, Block& block) override {
    FieldBatch& batch = context.chunk.batch;
    if (begin == 0 && !batch.arrays.empty()) convert_arrays_to_text(batch, binding_, field_names_);
    std::vector<std::span<const std::string_view>> texts(field_names_.size());
    for (size_t index = 0; index < texts.size(); ++index) {
      if (is_field_selected_[index]) texts[index] = batch.get_texts(index);
    }
    FlowRowReader reader(binding_, protocol_aliases_, texts, context);
    if (const arrow::Array* array = fields_.duration.empty() ? nullptr : batch.find_array(fields_.duration[0][0])) {
      reader.duration_unit = find_duration_unit(*array).value_or(reader.duration_unit);
    }
    RowStatistics statistics{.totals = {.row_count = end - begin}};
    std::vector<ConnectionRegistry::DatedRow> connections;
    try {
      for (reader.row = begin; reader.row < end; ++reader.row) {
        FlowRecord record{};
        if (const std::string reason = read_record(reader, record, statistics); !reason.empty()) {
          context.chunk.count_skipped_row(reason);
        } else {
          absent_keys_.check_row(reader);
          const SamplingRate rate = append_record(reader, record, context.parser, block);
          if (binding_.has_output_fields && rate.is_sampled() && !statistics.has_unscaled_row)
            compare_with_rate(reader, record, rate, statistics);
          if (connection_field_) append_connection(reader, record, connections);
          if (compares_reporters_) append_reporter(reader, record, connections);
          if (compares_event_types_) append_event_hour(record, connections);
          if (state_field_ && is_open_connection(reader, record)) ++statistics.open_connection_count;
        }
      }
    } catch (const Error& error) {
      reject_field(batch, reader.row, field_names_[reader.field_index], texts[reader.field_index][reader.row],
                   error.what());
    }
    if (!connections.empty()) context.connections.add_rows(connections);
    context.chunk.unstored_keys.insert_range(compared_keys_);
    if (compares_event_types_ && statistics.totals.record_count > 0)
      context.event_types.add_type(format_.flow_event_type);
    statistics.has_unknown_protocol = reader.has_unknown_protocol;
    statistics.has_missing_counter = reader.has_missing_counter;
    const std::scoped_lock lock(mutex_);
    statistics_.merge_statistics(statistics);
  }

  void finish_file() override {
    const std::scoped_lock lock(mutex_);
    const RowTotals& totals = statistics_.totals;
    if (totals.record_count == 0 && statistics_.empty_field_index) {
      throw_error(ErrorCode::kInvalidInput,
                  "no row of this {} file is a complete flow: the field {} has no value; pass --map COLUMN=FIELD or "
                  "--set COLUMN=VALUE",
                  format_.name, field_names_[*statistics_.empty_field_index]);
    }
    check_input(totals.record_count > 0 || !statistics_.has_fallback_event,
                "the log has no {0} event, and its {1} events start too late to be recognized; select them with: "
                "grep '\"{1}\"' FILE | tercet ingest DATASET -",
                format_.flow_event_type, format_.fallback_event_type);
    check_input(totals.record_count == 0 || statistics_.open_connection_count < totals.record_count,
                "every row of this Zeek log is a connection that was open after 10 minutes, as in conn_long, whose "
                "running counters the conn log repeats; pass --store-type conn if it is the conn log, or else put "
                "conn_long in the file's name and pass --skip-type conn_long");
    check_input(!statistics_.has_scaled_row || statistics_.has_unscaled_row,
                "every counter is a multiple of its row's sampling rate: {}", binding_.sampling.get_refusal());
    check_input(!std::ranges::contains(statistics_.repeats_counters | std::views::values, true),
                "every flow of an exporter has out counters that equal its in counters, so they can repeat its "
                "traffic; pass --skip-type {0} to omit the out counters of each such flow, or --store-type {0} if they "
                "count the other direction",
                kOutCounterType);
    auto& notes = description.notes;
    absent_keys_.finish_file(notes);
    binding_.sampling.finish_file(description);
    if (format_.has_paired_byte_counts && statistics_.lacks_reverse_bytes) check_reverse_bytes();
    // nfdump -q omits both the header and the trailer.
    if (format_.has_summary_trailer && has_header_line_ && !trailer_.has_summary()) {
      check_input(options_.allows_truncation,
                  "this nfdump CSV file has no Summary trailer, so it is truncated or still being written; "
                  "--allow-truncated stores its complete rows");
      notes.insert("an nfdump CSV file has no Summary trailer, so it may be incomplete");
    }
    const bool has_all_bytes =
        !fields_.bytes.empty() && !options_.field_names.contains("bytes") && totals.record_count == totals.row_count;
    trailer_.check_summary(totals, has_all_bytes, options_.allows_truncation);
    if (format_.has_close_line && has_header_line_ && !trailer_.has_close_line())
      notes.insert(format_text("a {} has no #close line, so it may be incomplete", format_.name));
    if (statistics_.has_unknown_protocol)
      notes.insert(format_text("some {} rows do not identify their protocol; stored as 0", format_.name));
    if (statistics_.has_missing_counter)
      notes.insert(format_text("some {} rows lack their packet count, or the counter of one direction", format_.name));
  }

 private:
  // Tercet's output has multiples of the rate. Any other counter shows that a file with an export's fields is a
  // collector's.
  void compare_with_rate(FlowRowReader& reader, const FlowRecord& record, SamplingRate rate,
                         RowStatistics& statistics) const {
    const Word packet_count = reader.read_total(fields_.packets);
    statistics.has_unscaled_row = record[kByteCount] % rate.population != 0 || packet_count % rate.population != 0;
    statistics.has_scaled_row |= record[kByteCount] > 0;
  }

  // Some exporters report a flow's traffic as it enters and as it leaves, where others report its two directions.
  void resolve_out_counters(FlowRowReader::Counter packets, FlowRowReader::Counter bytes, FlowRecord& record,
                            RowStatistics& statistics) const {
    constexpr Word kMaxHeaderSize = 100;  // Of IPv6 and TCP.
    if (bytes.total == 0 || out_counter_action_ == RowAction::kStore) return;
    const auto is_repeated = [](const FlowRowReader::Counter& counter) {
      return counter.total - counter.reverse == counter.reverse;
    };
    const bool has_equal_counters = is_repeated(packets) && is_repeated(bytes);
    if (out_counter_action_ == RowAction::kSkip) {
      if (has_equal_counters) record[kPacketCount] = packets.reverse, record[kByteCount] = bytes.reverse;
    } else if (!has_equal_counters ||
               (record[kProtocol] == kTcpProtocol && bytes.total / kMaxHeaderSize > packets.total)) {
      statistics.add_out_counters(record[kExporterId], has_equal_counters);
    }
  }

  // For a file in which a record lacks the second field of bytes.
  void check_reverse_bytes() {
    const std::vector<std::string> names = split_names(format_.bytes, '+');
    if (fields_.bytes.empty() || options_.field_names.contains("bytes") ||
        match_field_name(names, field_names_[fields_.bytes[0][0]]).empty())
      return;
    check_input(!statistics_.has_reverse_bytes,
                "some rows of this {0} have {1} but no {2}; repair them, or pass --map bytes={1} to store that "
                "direction of all rows",
                format_.name, names[0], names[1]);
    description.notes.insert(format_text("a {} has no {}, so bytes counts only {}", format_.name, names[1], names[0]));
  }

  void select_connection_field(Table& table) {
    if (format_.connection_id.empty() || row_types_.find_requested_action(format_.flow_row_type)) return;
    connection_field_ = select_compared_field(table, format_.connection_id);
    if (!table.file_name.starts_with(format_text("{}.", format_.flow_row_type)))
      state_field_ = select_compared_field(table, format_.connection_state);
  }

  std::optional<size_t> select_compared_field(Table& table, std::string_view name) {
    const std::optional<size_t> index = table.find_field(name);
    if (!index) return std::nullopt;
    if (table.has_optional_fields && !table.is_field_selected[*index])
      compared_keys_.push_back(table.field_names[*index]);
    table.is_field_selected[*index] = true;
    return index;
  }

  // Selects the addresses, ports and protocol that the schema does not read.
  void select_reporter_fields(Table& table) {
    compared_keys_.push_back(table.field_names[*row_types_.field_index]);
    const auto select_endpoint = [&](FlowWord word, const FieldList& bound_fields, std::string_view names) {
      if (!bound_fields.empty()) return;
      FieldList& list = unstored_endpoints_.emplace_back(word, FieldList{}).second;
      for (const std::string& name : split_names(names, '|')) {
        const std::optional<size_t> known_index = table.find_field(name);
        const bool is_unstored = known_index ? !table.is_field_selected[*known_index] : table.has_field(name);
        const std::optional<size_t> index = table.select_field(name);  // Any JSON record can introduce the key.
        if (!index) continue;
        list.push_back({*index});
        if (is_unstored && table.has_optional_fields) compared_keys_.push_back(table.field_names[*index]);
      }
    };
    select_endpoint(kSrcAddr, fields_.src_addr, format_.src_addr);
    select_endpoint(kDstAddr, fields_.dst_addr, format_.dst_addr);
    select_endpoint(kSrcPort, fields_.src_port, format_.src_port);
    select_endpoint(kDstPort, fields_.dst_port, format_.dst_port);
    select_endpoint(kProtocol, fields_.protocol, format_.protocol);
  }

  // A dataset with the reporter as a column tells the two entries of a flow apart.
  bool must_compare_reporters() const {
    return format_.has_reporter_types && row_types_.field_index &&
           std::ranges::none_of(binding_.extra_columns, [&](const ExtraColumn& column) {
             return std::ranges::contains(column.fields | std::views::join, *row_types_.field_index);
           });
  }

  static uint64_t hash_endpoints(uint64_t hash, const FlowRecord& record) {
    for (size_t word = kSrcAddr; word <= kProtocol; ++word) hash = mix_bits(hash ^ record[word]);
    return hash;
  }

  // The two ends have their own intervals and samples, so only the addresses, ports and protocol are compared.
  void append_reporter(FlowRowReader& reader, FlowRecord record,
                       std::vector<ConnectionRegistry::DatedRow>& rows) const {
    const std::string_view reporter = read_row_type(reader);
    if (reporter.empty() || row_types_.find_requested_action(reporter)) return;
    // An invalid value that is not stored is no error, and is compared as text.
    for (const auto& [word, list] : unstored_endpoints_) {
      if (word < kSrcPort && reader.try_read_address(list, &record[word])) continue;
      const std::string_view text = reader.read_text(list);
      const std::optional<double> number = text.empty() ? 0 : try_parse_number<double>(text);
      record[word] = number ? encode_f64(*number) : hash_bytes(view_bytes(text));
    }
    const uint64_t entry_hash =
        hash_bytes(view_bytes(std::array{record[kStartTime], record[kByteCount], record[kPacketCount]}));
    const ConnectionRegistry::Row row{
        .connection_hash = hash_endpoints(1, record),
        .start_time_bits = static_cast<uint32_t>(2 * entry_hash + (has_negative_sign(reader) ? 1 : 0)),
        .duration_bits = static_cast<uint32_t>(hash_bytes(view_bytes(reporter))) & ConnectionRegistry::kDurationMask,
        .kind = ConnectionRegistry::RowKind::kGoogle};
    rows.push_back({row, get_start_hour(record) / 24});
  }

  bool has_negative_sign(FlowRowReader& reader) const {
    return binding_.sign_field && parse_sign(reader.read_field(*binding_.sign_field), options_) == 0;
  }

  static uint32_t get_start_hour(const FlowRecord& record) {
    return static_cast<uint32_t>(decode_i64(record[kStartTime]) / 3'600'000);
  }

  void append_event_hour(const FlowRecord& record, std::vector<ConnectionRegistry::DatedRow>& rows) const {
    const uint32_t hour = get_start_hour(record);
    const ConnectionRegistry::Row row{.connection_hash = mix_bits(record[kExporterId] << 32 | hour),
                                      .duration_bits = format_.flow_event_type == "netflow",
                                      .kind = ConnectionRegistry::RowKind::kSuricata};
    if (!std::ranges::contains(rows, row, &ConnectionRegistry::DatedRow::row)) rows.push_back({row, hour / 24});
  }

  // Returns true if the row has no log name, and conn_long can have it. By default, that log starts at 10 minutes.
  bool is_open_connection(FlowRowReader& reader, const FlowRecord& record) const {
    constexpr Word kMinDurationMs = 600'000;
    return record[kDuration] >= kMinDurationMs && row_types_.resolve_type(read_row_type(reader)).empty() &&
           (record[kProtocol] != kTcpProtocol ||
            contains_word({"S0", "S1", "S2", "S3", "OTH"}, reader.read_field(*state_field_)));
  }

  void append_connection(FlowRowReader& reader, const FlowRecord& record,
                         std::vector<ConnectionRegistry::DatedRow>& rows) const {
    const std::string_view type = row_types_.resolve_type(read_row_type(reader));
    const std::string_view id = reader.read_field(*connection_field_);
    // Rows with a sign can retract a connection and correct its duration.
    const bool has_sign = binding_.sign_field && !reader.read_field(*binding_.sign_field).empty();
    const bool is_retraction = has_negative_sign(reader);
    if ((has_sign && !is_retraction) || FlowRowReader::is_unset(id) || (!type.empty() && type != format_.flow_row_type))
      return;
    // The counters differ too, if the schema has no duration.
    const Word duration = fields_.duration.empty() ? record[kByteCount] + record[kPacketCount] : record[kDuration];
    // An added column can change what is compared, and rows of different measures must not match.
    const Word measure_index = fields_.duration.empty() ? 1 + fields_.bytes.empty() + 2 * fields_.packets.empty() : 0;
    const ConnectionRegistry::Row row{
        .connection_hash = hash_endpoints(hash_bytes(view_bytes(id)) + measure_index, record),
        .start_time_bits = static_cast<uint32_t>(record[kStartTime]),
        .duration_bits = static_cast<uint32_t>(is_retraction ? ConnectionRegistry::kRetractionBits : duration) &
                         ConnectionRegistry::kDurationMask,
        .kind = type.empty() ? ConnectionRegistry::RowKind::kUnnamedZeek : ConnectionRegistry::RowKind::kNamedZeek};
    rows.push_back({row, get_start_hour(record) / 24});
  }

  std::string_view read_row_type(FlowRowReader& reader) const {
    const std::string_view type = row_types_.field_index ? reader.read_field(*row_types_.field_index) : "";
    return FlowRowReader::is_unset(type) ? "" : type;
  }

  bool has_bytes(FlowRowReader& reader) const {
    return std::ranges::any_of(fields_.bytes | std::views::join, [&](size_t index) {
      return try_parse_number<double>(reader.read_field(index)).value_or(0) > 0;
    });
  }

  // Each of these returns the reason to skip the row, or an empty string.

  std::string check_row_type(FlowRowReader& reader) const {
    const std::string_view type = read_row_type(reader);
    const RowAction action = row_types_.choose_action(type);
    if (action == RowAction::kStore) return {};
    if (action == RowAction::kUndecided) {
      if (has_bytes(reader)) row_types_.reject_type(type);
      // A flow of 0 bytes repeats no traffic. A row without a byte count belongs to a log such as dns.
      if (fields_.bytes.empty() || reader.read_counter(fields_.bytes)) return {};
    }
    return describe_skipped_type(row_types_.resolve_type(type));
  }

  std::string check_event_and_status(FlowRowReader& reader, RowStatistics& statistics) const {
    if (!fields_.event_type.empty()) {
      const std::string_view type = reader.read_text(fields_.event_type);
      statistics.has_fallback_event |= !type.empty() && equals_ignoring_case(type, format_.fallback_event_type);
      if (!equals_ignoring_case(type, format_.flow_event_type) ||
          row_types_.find_requested_action(type) == RowAction::kSkip)
        return describe_skipped_type(type);
    }
    const std::string_view status = reader.read_text(fields_.status);
    if (!std::ranges::contains(empty_statuses_, status)) return {};
    return std::string(has_bytes(reader) ? "" : status);
  }

  // For a row without two addresses and an IP protocol. Throws if it should have them.
  std::string explain_missing_flow(FlowRowReader& reader, RowStatistics& statistics) const {
    const std::string_view protocol = reader.read_text(fields_.protocol);
    // With -nn, Argus prints the Ethernet type.
    const bool is_ethernet_type =
        format_.port_layout == PortLayout::kArgus && try_parse_number<uint16_t>(protocol) > UINT8_MAX;
    if (is_ethernet_type || is_link_layer_protocol(protocol)) return format_text("not IP ({})", protocol);
    if (is_mac_address(reader.read_text(fields_.src_addr))) return "not IP";
    for (const FieldList* list : {&fields_.src_addr, &fields_.dst_addr}) {
      if (std::array<Word, 2> words{}; reader.try_read_address(*list, words.data())) continue;
      check_input(reader.read_text(*list).empty(),
                  "expected an IPv4 or IPv6 address; have the tool print addresses in full and not resolve names");
      const bool is_flow = list == &fields_.dst_addr || !read_row_type(reader).empty();
      const bool lacks_key = is_flow && reader.read_untrimmed_field(list->front()[0]).data() == nullptr;
      return lacks_key ? report_empty_field(*list, statistics) : "empty " + field_names_[list->front()[0]];
    }
    reader.read_protocol(fields_.protocol, /*is_ipv6=*/false);
    throw_error(ErrorCode::kInternal, "the row has addresses and a protocol");
  }

  std::string report_empty_field(const FieldList& list, RowStatistics& statistics) const {
    statistics.empty_field_index = list[0][0];
    return "empty " + field_names_[list[0][0]];
  }

  std::string read_record(FlowRowReader& reader, FlowRecord& record, RowStatistics& statistics) const {
    if (std::string reason = check_row_type(reader); !reason.empty()) return reason;
    if (!fields_.event_type.empty() || !fields_.status.empty()) {
      if (std::string reason = check_event_and_status(reader, statistics); !reason.empty()) return reason;
    }
    const bool has_addresses = reader.try_read_address(fields_.src_addr, &record[kSrcAddr]) &&
                               reader.try_read_address(fields_.dst_addr, &record[kDstAddr]);
    const auto protocol = has_addresses ? reader.find_protocol(fields_.protocol, record[kDstAddr] != 0) : std::nullopt;
    if (!protocol) return explain_missing_flow(reader, statistics);
    const auto start_time = reader.read_time(fields_.start_time);
    if (!start_time && !fields_.start_time.empty()) return report_empty_field(fields_.start_time, statistics);
    const auto bytes = fields_.bytes.empty() ? FlowRowReader::Counter{} : reader.read_counter(fields_.bytes);
    if (!bytes) return report_empty_field(fields_.bytes, statistics);
    record[kStartTime] = encode_i64(start_time.value_or(0));
    record[kDuration] = reader.read_duration(start_time);
    record[kProtocol] = *protocol;
    std::tie(record[kSrcPort], record[kDstPort]) = reader.read_ports(*protocol);
    record[kTcpFlags] = reader.read_tcp_flags(fields_.tcp_flags);
    record[kExporterId] = reader.read_exporter();
    const auto packets = reader.read_counter(fields_.packets);
    record[kPacketCount] = packets ? packets->total : format_.default_packet_count;
    record[kByteCount] = bytes->total;
    if (format_.has_out_counters)
      resolve_out_counters(packets.value_or(FlowRowReader::Counter{}), *bytes, record, statistics);
    reader.has_missing_counter |= !packets && !fields_.packets.empty();
    (bytes->has_reverse ? statistics.has_reverse_bytes : statistics.lacks_reverse_bytes) = true;
    ++statistics.totals.record_count;
    statistics.totals.byte_count += bytes->total;
    statistics.totals.reverse_byte_count += bytes->reverse;
    return {};
  }

  // Returns the sampling rate that was applied.
  SamplingRate append_record(FlowRowReader& reader, const FlowRecord& record, FieldParser& parser, Block& block) const {
    Word* const words = block.get_mutable_words(0) + block.get_row_count();
    const size_t stride = block.get_stride();
    for (const auto& [word, flow_word] : binding_.copied_words) words[word * stride] = record[flow_word];
    for (const auto& [word, value] : binding_.constant_words) words[word * stride] = value;
    for (const ExtraColumn& column : binding_.extra_columns) {
      if (column.conversion == Conversion::kNone && !options_.kept_fields.empty()) {
        parser.check_inferred_type(column.type, reader.read_text(column.fields));
      }
      read_extra_column(reader, record, column, parser, words + column.first_word * stride, stride);
    }
    const SamplingRate rate = reader.apply_sampling_rate(words, stride);
    words[sign_word_ * stride] =
        binding_.sign_field ? parse_sign(reader.read_field(*binding_.sign_field), options_) : default_sign_;
    block.set_row_count(block.get_row_count() + 1);
    return rate;
  }

  static void read_extra_column(FlowRowReader& reader, const FlowRecord& record, const ExtraColumn& column,
                                FieldParser& parser, Word* words, size_t stride) {
    const auto cast_value = [&](TypeKind kind, const Word* value) {
      std::array<char, kMaxScalarTextSize> text{};
      parser.parse_field(column.type, {text.data(), write_scalar_text(kind, value, text.data())}, words, stride);
    };
    const auto cast_number = [&](Word number) {
      if (column.type.kind != kU64) return cast_value(kU64, &number);
      *words = number;
    };
    const std::string_view text = reader.read_text(column.fields);
    const bool is_empty_string = column.type.kind == kString && !column.fields.empty() &&
                                 reader.read_untrimmed_field(reader.field_index).data() != nullptr;
    if (text.empty() && !is_empty_string && !column.fields.empty() && !column.default_value.empty()) {
      for (const auto [offset, word] : std::views::enumerate(column.default_value)) words[offset * stride] = word;
      return;
    }
    switch (column.conversion) {
      case Conversion::kCast:
        return cast_value(column.flow_kind, &record[column.flow_word]);
      case Conversion::kTime:
        *words = encode_i64(reader.read_time(column.fields).value_or(0));
        return;
      case Conversion::kProtocol:
        return cast_number(reader.read_protocol(column.fields, record[kDstAddr] != 0));
      case Conversion::kTcpFlags:
        return cast_number(reader.read_tcp_flags(column.fields));
      case Conversion::kCounter:
        return cast_number(reader.read_total(column.fields));
      case Conversion::kNone:
        break;
    }
    if (column.type.kind == kString) {
      const std::string_view value = column.fields.empty() ? "" : reader.read_untrimmed_field(reader.field_index);
      parser.parse_field(column.type, is_null(value) ? "" : value, words, stride);
    } else if (!text.empty() || column.type.kind <= kF64) {
      parser.parse_field(column.type, text.empty() ? "0" : text, words, stride);
    } else {
      for (size_t offset = 0; offset < column.type.get_word_count(); ++offset) words[offset * stride] = 0;
    }
  }

  const InputOptions& options_;
  const FlowBinding binding_;
  const FlowFormat& format_ = binding_.format;
  const FlowFields& fields_ = binding_.fields;
  const RowTypeRule row_types_;
  const std::optional<RowAction> out_counter_action_ = row_types_.find_requested_action(kOutCounterType);
  AbsentKeyCheck absent_keys_{binding_};
  const ProtocolAliases protocol_aliases_;
  const std::vector<std::string> empty_statuses_;
  std::vector<std::string> field_names_;
  std::vector<bool> is_field_selected_;
  std::optional<size_t> connection_field_;
  std::optional<size_t> state_field_;
  std::vector<std::pair<FlowWord, FieldList>> unstored_endpoints_;
  std::vector<std::string> compared_keys_;  // Not stored. The JSON decoder reports only the keys that are not selected.
  const bool compares_reporters_ = must_compare_reporters();
  const bool compares_event_types_ = !format_.flow_event_type.empty() && binding_.selects_flows &&
                                     !row_types_.find_requested_action(format_.flow_event_type);
  const size_t sign_word_;
  const Word default_sign_;
  const bool has_header_line_;
  CollectorTrailer trailer_;
  std::mutex mutex_;  // Guards statistics_.
  RowStatistics statistics_;
};

}  // namespace

std::unique_ptr<RecordMapper> create_flow_mapper(Table& table, const FlowFormat& format, const Schema& schema,
                                                 const InputOptions& options) {
  return std::make_unique<FlowMapper>(table, format, schema, options);
}

}  // namespace tercet
