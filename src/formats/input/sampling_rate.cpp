#include "formats/input/sampling_rate.h"

#include <boost/algorithm/string/join.hpp>

#include "base/error.h"
#include "base/number.h"
#include "record/value.h"

namespace tercet {
namespace {

// As NetFlow, IPFIX and sFlow tools end the name, after normalize_name.
constexpr WordList kRateSuffixes = {"samplingrate",          "samplerate",
                                    "samplinginterval",      "samplingpacketinterval",
                                    "samplerrandominterval", "meanskipcount"};
// A counter's name ends with one of each list, as `in_bytes` and `packets_sent` do, but not `bytes_per_packet`.
constexpr WordList kCounterWords = {"bytes",
                                    "octets",
                                    "packets",
                                    "pkts",
                                    "ibyt",
                                    "obyt",
                                    "ipkt",
                                    "opkt",
                                    "bytecount",
                                    "packetcount",
                                    "octetdeltacount",
                                    "packetdeltacount",
                                    "octettotalcount",
                                    "packettotalcount"};
constexpr WordList kDirectionWords = {"", "in", "out", "rx", "tx", "sent", "received", "toserver", "toclient", "total"};

bool is_rate_name(std::string_view name) {
  const std::string normalized_name = normalize_name(name);
  return std::ranges::any_of(kRateSuffixes, [&](auto suffix) { return normalized_name.ends_with(suffix); });
}

template <class Integer>
Integer multiply_exactly(Integer count, Word rate) {
  check_input(!__builtin_mul_overflow(count, rate, &count), "a counter times the sampling rate exceeds {}",
              +std::numeric_limits<Integer>::max());
  return count;
}

}  // namespace

Word SamplingRule::parse_present_rate(std::string_view text, const FieldParser& parser) const {
  if (const auto rate = try_parse_number<Word>(text); rate && !is_undecided) return std::max<Word>(*rate, 1);
  text = trim_spaces(text);
  const std::optional<double> number = try_parse_number<double>(text);
  if (text.empty() || text == "-" || number == 0.0 || number == 1.0) return 1;
  check_input(!is_undecided, "{}", refusal);
  return std::max<Word>(parser.parse_unsigned(TypeKind::kU64, text), 1);
}

SamplingRule select_sampling_rule(Table& table, const CounterOrigin& origin, const InputOptions& options,
                                  MappingDescription& description) {
  const bool is_output = table.is_export_part || table.is_job_output;
  if (origin.column_names.empty() || !options.applies_sampling_rate.value_or(!is_output)) return {};
  std::vector<std::string> names = table.list_known_names();
  std::erase_if(names, [](const std::string& name) { return !is_rate_name(name); });
  const bool is_unapplied =
      !origin.unapplied_rate_name.empty() && (names.empty() || table.has_field(origin.unapplied_rate_name));
  description.has_sampled_counters = is_unapplied || !names.empty();
  // Any JSON record can introduce the key.
  if (is_unapplied || names.empty()) names = {std::string(is_unapplied ? origin.unapplied_rate_name : "sampling_rate")};
  // Output has a sign field, and no collector writes one.
  const bool has_sign = !match_field_name(std::span(table.field_names).first(table.stored_field_count), "sign").empty();
  const std::string counters = boost::join(origin.column_names, " and ");
  SamplingRule rule{
      .is_undecided = !options.applies_sampling_rate.has_value() && (!is_unapplied || has_sign || origin.may_be_output),
      .refusal = format_text("cannot tell whether this sampling rate is already applied to {}; pass "
                             "--apply-sampling-rate to multiply by it, or --no-sampling-rate to store the values as "
                             "written, which is right for Tercet's output",
                             counters)};
  for (const std::string& name : names) {
    const auto index = table.select_field(name);
    if (!index) continue;
    rule.field_indexes.push_back(*index);
    if (rule.is_undecided) continue;
    description.notes.insert(
        format_text("{} are multiplied by a non-zero {}; --no-sampling-rate stores them as written", counters,
                    table.field_names[*index]));
  }
  return rule;
}

bool is_counter_name(std::string_view name) {
  const std::string normalized_name = normalize_name(name);
  return std::ranges::any_of(kCounterWords, [&](std::string_view word) {
    const size_t offset = normalized_name.rfind(word);
    return offset != std::string::npos && contains_word(kDirectionWords, normalized_name.substr(offset + word.size()));
  });
}

Word scale_counter(TypeKind kind, Word word, Word rate) {
  switch (kind) {
    case TypeKind::kU8:
      return multiply_exactly(static_cast<uint8_t>(word), rate);
    case TypeKind::kU16:
      return multiply_exactly(static_cast<uint16_t>(word), rate);
    case TypeKind::kU32:
      return multiply_exactly(static_cast<uint32_t>(word), rate);
    case TypeKind::kI32:
      return encode_i32(multiply_exactly(decode_i32(word), rate));
    case TypeKind::kI64:
      return encode_i64(multiply_exactly(decode_i64(word), rate));
    case TypeKind::kF64:
      return encode_f64(decode_f64(word) * static_cast<double>(rate));
    default:
      return multiply_exactly(word, rate);
  }
}

}  // namespace tercet
