// Converts the fields of a collector's row to the values of `flow`. It is inline, since it runs for every field.
#pragma once

#include <algorithm>

#include "base/error.h"
#include "base/number.h"
#include "formats/input/arrow_text.h"
#include "formats/input/flow_binding.h"
#include "record/address.h"
#include "record/digit_scanner.h"
#include "record/protocol_names.h"
#include "record/value.h"

namespace tercet {

// A name without a number is ambiguous.
using ProtocolAliases = std::vector<std::pair<std::string, std::optional<uint8_t>>>;

// Each method throws kInvalidInput with the reason. `field_index` is then the field at fault.
class FlowRowReader {
 public:
  FlowRowReader(const FlowBinding& binding, const ProtocolAliases& protocol_aliases,
                std::span<const std::span<const std::string_view>> texts, MappingContext& context)
      : duration_unit(binding.format.duration_unit),
        binding_(binding),
        format_(binding.format),
        fields_(binding.fields),
        time_units_(binding.time_units),
        protocol_aliases_(protocol_aliases),
        batch_(context.chunk.batch),
        texts_(texts),
        parser_(context.parser),
        exporters_(context.exporters) {}

  size_t row = 0;
  size_t field_index = 0;  // Of the field that was read last.
  TimeUnit duration_unit;
  // These two cover all rows so far.
  bool has_unknown_protocol = false;
  bool has_missing_counter = false;

  struct Counter {
    Word total = 0;
    Word reverse = 0;  // Included in total.
    bool has_reverse = false;
  };

  static bool is_unset(std::string_view text) { return text.empty() || text == "-" || is_null(text); }

  std::string_view read_untrimmed_field(size_t index) { return texts_[field_index = index][row]; }
  std::string_view read_field(size_t index) { return trim_spaces(read_untrimmed_field(index)); }

  // Returns the first alternative's value, or an empty text if none has one.
  std::string_view read_text(const FieldList& list, bool is_zero_unset = false) {
    for (const auto& indexes : list) {
      const std::string_view text = read_field(indexes[0]);
      if (!is_unset(text) && !(is_zero_unset && is_zero(text))) return text;
    }
    return {};
  }

  std::optional<Counter> read_counter(const FieldList& list) {
    std::optional<Counter> counter;
    for (const auto& indexes : list) {
      const auto reverse = indexes.size() > 1 ? read_count(indexes[1]) : std::nullopt;
      const auto forward = read_count(indexes[0]);
      if (!forward && !reverse) continue;
      counter = {.reverse = reverse.value_or(0), .has_reverse = reverse.has_value()};
      check_input(!__builtin_add_overflow(forward.value_or(0), counter->reverse, &counter->total),
                  "the sum of both directions exceeds 2^64 - 1");
      if (forward) return counter;
    }
    has_missing_counter |= counter.has_value();
    return counter;
  }

  Word read_total(const FieldList& list, Word default_total = 0) {
    return read_counter(list).value_or(Counter{default_total}).total;
  }

  // Multiplies the counters of the row's record, which is at `words`, by its sampling rate, and returns the rate.
  SamplingRate apply_sampling_rate(Word* words, size_t stride) {
    constexpr Word kNetFlow5RateMask = 0x3FFF;
    const SamplingRule& rule = binding_.sampling;
    SamplingRate rate = rule.read_rate(texts_, row, parser_, field_index);
    if (!rate.is_sampled()) return rate;
    const size_t rate_field_index = field_index;
    const bool has_output_time = !binding_.output_time.empty() &&
                                 parse_iso_time(read_text(binding_.output_time)).value_or(ParsedTime{}).has_offset;
    if (rate.sample_size == 1 && rate.population > kNetFlow5RateMask && rate.population <= UINT16_MAX) {
      const std::string_view protocol = read_text(fields_.export_protocol);
      if (protocol == "2" || equals_ignoring_case(protocol, "NETFLOW_V5"))
        rate.population = std::max<Word>(rate.population & kNetFlow5RateMask, 1);
    }
    field_index = rate_field_index;
    check_input(!has_output_time, "{}", rule.get_refusal());
    rule.scale_row(rate, texts_, row, words, stride);
    return rate;
  }

  std::optional<int64_t> read_time(const FieldList& list, int64_t min_time = 0) {
    const std::string_view text = read_text(list, /*is_zero_unset=*/true);
    if (text.empty()) return std::nullopt;
    const int64_t time = parser_.parse_time(text, time_units_[field_index]).milliseconds;
    constexpr int64_t kYear10000 = 253'402'300'800'000;
    check_input(time >= min_time && time < kYear10000,
                "the time is outside the years 1970 to 9999; if it is a number, pass --time-unit s|ms|us|ns");
    return time;
  }

  Word read_duration(std::optional<int64_t> start_time) {
    int64_t duration = 0;
    const TimeUnit unit = has_microsecond_duration() ? TimeUnit::kMicroseconds : duration_unit;
    if (const std::string_view text = read_text(fields_.duration); !text.empty()) {
      duration = parser_.parse_duration(text, unit);
    } else if (start_time) {
      // An unset end can be the epoch in local time.
      constexpr int64_t kMinEndTime = -86'400'000;
      duration = read_time(fields_.end_time, kMinEndTime).value_or(0) - *start_time;
    }
    check_input(duration <= binding_.max_duration || binding_.clamps_duration, "{}", kLongDurationMessage);
    return std::clamp<int64_t>(duration, 0, binding_.max_duration);  // Some exporters report an end before the start.
  }

  // Returns false unless the row has an address, or the file has no such field.
  bool try_read_address(const FieldList& list, Word* words) {
    if (list.empty()) return true;
    if (!try_parse_value({TypeKind::kIp}, read_text(list), words)) return false;
    if (words[1] == 0 && static_cast<uint32_t>(words[0]) == 0) {
      const std::string_view type = read_text(fields_.ethernet_type);
      if (type == "2048" || type == "IPv4") words[1] = map_ipv4_address(std::exchange(words[0], 0) >> 32);
    }
    return true;
  }

  // Returns nothing for a name or number that no IP protocol has.
  std::optional<Word> find_protocol(const FieldList& list, bool is_ipv6) {
    if (list.empty()) return 0;
    const std::string_view text = read_text(list);
    if (const auto number = try_parse_number<uint8_t>(text)) return number;
    for (const auto& [name, number] : protocol_aliases_) {
      if (!equals_ignoring_case(text, name)) continue;
      has_unknown_protocol |= !number;
      return number.value_or(0);
    }
    // Zeek and Argus give ICMPv6 the name of ICMP.
    if (const auto number = find_protocol_number(text)) {
      return number == kIcmp && is_ipv6 && format_.port_layout != PortLayout::kNetFlow ? kIcmpV6 : *number;
    }
    static constexpr auto kUnspecificNames = std::to_array<std::string_view>(
        {"", "unknown_transport", "unknown", "unassigned", "experimental", "reserved", "unas", "any"});
    if (std::ranges::any_of(kUnspecificNames, [&](auto name) { return equals_ignoring_case(text, name); })) {
      has_unknown_protocol = true;
      return 0;
    }
    if (!is_digit(text[0])) return std::nullopt;
    const Word number = parse_number(TypeKind::kU16, text);
    return number <= UINT8_MAX ? std::optional(number) : std::nullopt;
  }

  Word read_protocol(const FieldList& list, bool is_ipv6) {
    if (const auto number = find_protocol(list, is_ipv6)) return *number;
    throw_error(ErrorCode::kInvalidInput, "expected the name of an IP protocol, or its number from 0 to 255");
  }

  // Returns the source and destination ports.
  std::pair<Word, Word> read_ports(Word protocol) {
    if (protocol == kIcmp || protocol == kIcmpV6) return read_icmp_ports(protocol);
    if (format_.port_layout == PortLayout::kArgus && (protocol == kEsp || protocol == kAuthenticationHeader)) return {};
    return {read_port(fields_.src_port), read_port(fields_.dst_port)};
  }

  Word read_tcp_flags(const FieldList& list) {
    constexpr Word kFlagMask = 0xFF;  // IPFIX has 12 bits, of which the upper four are not flags in use.
    const std::string_view text = read_text(list);
    if (text.empty() || (format_.flag_notation == FlagNotation::kArgusState && !text.contains('_'))) return 0;
    if (format_.flag_notation == FlagNotation::kHexadecimal) return parse_hexadecimal(TypeKind::kU8, text);
    if (is_digit(text[0])) return parse_number(TypeKind::kU16, text) & kFlagMask;
    Word flags = 0;
    for (size_t index = 0; index < text.size(); ++index) {
      const auto character = static_cast<uint8_t>(text[index]);
      // In a JSON array of names, such as ["SYN", "ACK"], only their initials count.
      if (character == '.' || (text[0] == '[' && (!std::isalpha(character) || text[index - 1] != '"'))) continue;
      const size_t bit = std::string_view("FSRPAUEC _").find(static_cast<char>(std::toupper(character)));
      check_input(bit != text.npos, "expected TCP flags, as a number or letters of FSRPAUEC");
      flags |= Word{1} << bit;
    }
    return flags & kFlagMask;
  }

  Word read_exporter() {
    for (const auto& indexes : fields_.exporter) {
      const std::string_view text = read_field(indexes[0]);
      if (is_unset(text) || is_zero(text) || text == "::") continue;
      const arrow::Array* array = batch_.find_array(field_index);
      if (array == nullptr || !is_nan(*array, row))
        return exporters_.get_exporter_id(text, {format_.has_base64_exporter, binding_.pads_ipv4_exporters}, parser_);
    }
    return 0;
  }

 private:
  static constexpr Word kIcmp = 1;
  static constexpr Word kEsp = 50;
  static constexpr Word kAuthenticationHeader = 51;
  static constexpr Word kIcmpV6 = 58;

  // Collectors write an unknown time or exporter as zero.
  static bool is_zero(std::string_view text) {
    return text[0] == '0' && (text.find_first_not_of("0.") == text.npos || text.starts_with("0000-00-00"));
  }

  static Word parse_hexadecimal(TypeKind kind, std::string_view text) {
    const auto value = try_parse_number<uint16_t>(text, 16);
    if (!value || (kind == TypeKind::kU8 && *value > UINT8_MAX)) reject_value({kind}, text);
    return *value;
  }

  Word parse_number(TypeKind kind, std::string_view text) const {
    if (text.empty()) return 0;
    return text.starts_with("0x") ? parse_hexadecimal(kind, text.substr(2)) : parser_.parse_unsigned(kind, text);
  }

  std::optional<Word> read_count(size_t index) {
    const std::string_view text = read_field(index);
    if (const auto count = try_parse_number<Word>(text)) return count;
    if (is_unset(text)) return std::nullopt;
    check_input(text.size() < 3 || text[text.size() - 2] != ' ',
                "the counter is rounded; print exact numbers, with nfdump -N");
    return parser_.parse_unsigned(TypeKind::kU64, text);
  }

  // The packet count divided by the packet rate is the duration in seconds.
  bool has_microsecond_duration() {
    if (fields_.packet_rate.empty()) return false;
    const double rate = try_parse_number<double>(read_text(fields_.packet_rate)).value_or(0);
    const double seconds = try_parse_number<double>(read_text(fields_.duration)).value_or(0) / std::micro::den;
    const auto packet_count = static_cast<double>(read_total(fields_.packets));
    return std::abs(rate * seconds - packet_count) < packet_count / 2;
  }

  Word read_port(const FieldList& list) {
    const std::string_view text = read_text(list);
    if (const auto port = try_parse_number<uint16_t>(text)) return *port;
    check_input(text.empty() || !std::isalpha(static_cast<uint8_t>(text[0])),
                "expected a port number; have the tool print numbers, with ra -n");
    return parse_number(TypeKind::kU16, text);
  }

  Word read_byte(const FieldList& list) { return parse_number(TypeKind::kU8, read_text(list)); }

  // Returns true for the requests and replies that Zeek pairs. Their code is 0.
  static bool is_paired_icmp_type(Word protocol, Word type) {
    static constexpr auto kTypes = std::to_array<Word>({0, 8, 9, 10, 13, 14, 15, 16, 17, 18});
    static constexpr auto kV6Types = std::to_array<Word>({128, 129, 130, 131, 133, 134, 135, 136, 139, 140, 144, 145});
    return protocol == kIcmp ? std::ranges::contains(kTypes, type) : std::ranges::contains(kV6Types, type);
  }

  std::pair<Word, Word> read_icmp_ports(Word protocol) {
    if (format_.port_layout == PortLayout::kArgus && protocol == kIcmp) {
      return {0, std::byteswap(static_cast<uint16_t>(read_port(fields_.src_port)))};
    }
    if (format_.port_layout != PortLayout::kNetFlow) {
      const Word type = read_byte(fields_.src_port);
      const bool has_code = format_.port_layout == PortLayout::kArgus || !is_paired_icmp_type(protocol, type);
      return {0, type << 8 | (has_code ? read_byte(fields_.dst_port) : 0)};
    }
    const Word src_port = read_port(fields_.src_port);
    const std::string_view text = read_text(fields_.dst_port);
    if (const size_t point = text.find('.'); point != text.npos && format_.has_dotted_icmp_port) {
      return {src_port, parse_number(TypeKind::kU8, text.substr(0, point)) << 8 |
                            parse_number(TypeKind::kU8, text.substr(point + 1))};
    }
    if (const Word dst_port = read_port(fields_.dst_port); dst_port != 0) return {src_port, dst_port};
    const Word type = read_byte(fields_.icmp_type);
    return {src_port, type << 8 | read_byte(fields_.icmp_code)};
  }

  const FlowBinding& binding_;
  const FlowFormat& format_;
  const FlowFields& fields_;
  std::span<const std::optional<TimeUnit>> time_units_;
  const ProtocolAliases& protocol_aliases_;
  const FieldBatch& batch_;
  std::span<const std::span<const std::string_view>> texts_;
  FieldParser& parser_;
  ExporterCache& exporters_;
};

}  // namespace tercet
