#include "formats/input/sampling_rate.h"

#include <boost/algorithm/string/join.hpp>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/number.h"
#include "record/value.h"

namespace tercet {
namespace {

enum class ElementKind : uint8_t {
  kRate,
  kProbability,
  kHashRange,   // Selection by a hash of the packet, for which no rate is computed.
  kSampleSize,  // The next element completes it, as one of these two:
  kSpace,       // what is skipped between two samples,
  kPopulation,  // or what a sample is drawn from.
};

struct Element {
  std::string_view name;  // How a field's name ends, compared after normalize_name.
  ElementKind kind = ElementKind::kRate;
  bool is_rate_if_alone = false;
};

// Those of NetFlow and sFlow tools, of RFC 5477, and of RFC 7014.
constexpr auto kElements = std::to_array<Element>({
    {.name = "samplingRate"},
    {.name = "sampleRate"},
    {.name = "samplingRatio"},
    {.name = "sampleRatio"},
    {.name = "samplingFactor"},
    {.name = "sampleFactor"},
    {.name = "samplingMultiplier"},
    {.name = "sampleMultiplier"},
    {.name = "samplingInterval"},
    {.name = "samplerRandomInterval"},
    {.name = "meanSkipCount"},
    {.name = "samplingProbability", .kind = ElementKind::kProbability},
    {.name = "hashSelectedRangeMax", .kind = ElementKind::kHashRange},
    {.name = "samplingPacketInterval", .kind = ElementKind::kSampleSize, .is_rate_if_alone = true},
    {.name = "samplingPacketSpace", .kind = ElementKind::kSpace},
    {.name = "samplingTimeInterval", .kind = ElementKind::kSampleSize},
    {.name = "samplingTimeSpace", .kind = ElementKind::kSpace},
    {.name = "samplingFlowInterval", .kind = ElementKind::kSampleSize},
    {.name = "samplingFlowSpacing", .kind = ElementKind::kSpace},
    {.name = "samplingSize", .kind = ElementKind::kSampleSize},
    {.name = "samplingPopulation", .kind = ElementKind::kPopulation},
});
constexpr Word kProbabilityScale = 1'000'000'000'000'000;
constexpr std::string_view kUnscaledAdvice =
    "correct the row, or pass --no-sampling-rate to store the values as written";

// By index in kElements.
using ElementValues = std::array<std::optional<Word>, kElements.size()>;

std::optional<size_t> find_element(std::string_view field_name) {
  static const std::vector<std::string> kSuffixes(
      std::from_range, kElements | std::views::transform(&Element::name) | std::views::transform(normalize_name));
  const std::string name = normalize_name(field_name);
  const auto suffix = std::ranges::find_if(kSuffixes, [&](const std::string& other) { return name.ends_with(other); });
  return suffix == kSuffixes.end() ? std::nullopt : std::optional<size_t>(suffix - kSuffixes.begin());
}

bool is_unset(std::string_view text) { return is_null(text) || trim_spaces(text).empty() || trim_spaces(text) == "-"; }

// A probability is returned in units of 1 / kProbabilityScale.
Word parse_element(ElementKind kind, std::string_view text, const FieldParser& parser) {
  if (kind != ElementKind::kProbability) {
    if (const auto value = try_parse_number<Word>(text)) return *value;
    return parser.parse_unsigned(TypeKind::kU64, trim_spaces(text));
  }
  const double probability = try_parse_number<double>(trim_spaces(text)).value_or(-1);
  check_input(probability == 0 || (probability * kProbabilityScale >= 1 && probability <= 1),
              "expected a probability from 0 to 1; {}", kUnscaledAdvice);
  return std::llround(probability * kProbabilityScale);
}

SamplingRate reduce_rate(Word population, Word sample_size) {
  const Word divisor = std::gcd(population, sample_size);
  return {population / divisor, sample_size / divisor};
}

// Returns the rate that the element at `index` states, with its partner if it has one. Zeros state no rate.
SamplingRate compute_rate(const ElementValues& values, size_t index) {
  const ElementKind kind = kElements[index].kind;
  const Word value = values[index].value_or(0);
  if (value == 0) return {};
  if (kind == ElementKind::kRate) return {.population = value};
  if (kind == ElementKind::kProbability) return reduce_rate(kProbabilityScale, value);
  check_input(kind != ElementKind::kHashRange, "no sampling rate is computed for hash-based selection; {}",
              kUnscaledAdvice);
  if (kind != ElementKind::kSampleSize) --index;
  const Word sample_size = values[index].value_or(0);
  const std::optional<Word> partner = values[index + 1];
  if (!partner && kElements[index].is_rate_if_alone) return {.population = sample_size};
  Word population = partner.value_or(0);
  if (kElements[index + 1].kind == ElementKind::kSpace) population += sample_size;  // An overflow fails the check.
  check_input(partner && sample_size > 0 && population >= sample_size, "{} and {} do not give a sampling rate; {}",
              kElements[index].name, kElements[index + 1].name, kUnscaledAdvice);
  return reduce_rate(population, sample_size);
}

// Returns true for a sample size without its partner, which does not say that anything was skipped.
bool is_unpaired_size(const ElementValues& values, size_t index) {
  return kElements[index].kind == ElementKind::kSampleSize && !kElements[index].is_rate_if_alone && !values[index + 1];
}

// Returns true if `probability`, which is positive, is 1 / `rate` to its last non-zero digit, or to within 0.1%.
bool is_rounded_probability(Word probability, SamplingRate rate) {
  Word last_digit_unit = 1;
  while (probability % (last_digit_unit * 10) == 0) last_digit_unit *= 10;
  const double exact_probability =
      kProbabilityScale * static_cast<double>(rate.sample_size) / static_cast<double>(rate.population);
  return std::abs(exact_probability - static_cast<double>(probability)) <=
         std::max(static_cast<double>(last_digit_unit) / 2, exact_probability / 1000);
}

// Rounds to the nearest integer, and a half away from zero.
template <class Integer>
Integer multiply_count(Integer count, SamplingRate rate, std::string_view column_name) {
  __int128 product = 0;
  bool has_overflow = __builtin_mul_overflow(count, rate.population, &product);
  if (rate.sample_size > 1) {
    const __int128 remainder = product % rate.sample_size;
    product = product / rate.sample_size + 2 * remainder / rate.sample_size;
  }
  has_overflow |= __builtin_add_overflow(product, 0, &count);
  check_input(!has_overflow, "column \"{}\" times the sampling rate exceeds {}", column_name,
              +std::numeric_limits<Integer>::max());
  return count;
}

Word scale_counter(const SampledColumn& column, Word word, SamplingRate rate) {
  switch (column.kind) {
    case TypeKind::kU8:
      return multiply_count(static_cast<uint8_t>(word), rate, column.name);
    case TypeKind::kU16:
      return multiply_count(static_cast<uint16_t>(word), rate, column.name);
    case TypeKind::kU32:
      return multiply_count(static_cast<uint32_t>(word), rate, column.name);
    case TypeKind::kI32:
      return encode_i32(multiply_count(decode_i32(word), rate, column.name));
    case TypeKind::kI64:
      return encode_i64(multiply_count(decode_i64(word), rate, column.name));
    case TypeKind::kF64:
      return encode_f64(decode_f64(word) * static_cast<double>(rate.population) /
                        static_cast<double>(rate.sample_size));
    default:
      return multiply_count(word, rate, column.name);
  }
}

ColumnRole choose_role(const SampledColumn& column, const InputOptions& options) {
  if (std::ranges::contains(options.scaled_columns, column.name)) return ColumnRole::kCounter;
  if (std::ranges::contains(options.unscaled_columns, column.name)) return ColumnRole::kAttribute;
  if (column.role) return *column.role;
  if (find_element(column.name) || find_element(column.field_name)) return ColumnRole::kAttribute;
  return std::min(classify_column_name(column.name), classify_column_name(column.field_name));
}

}  // namespace

SamplingRule::SamplingRule(Table& table, const CounterOrigin& origin, const InputOptions& options,
                           MappingDescription& description) {
  const bool is_output = table.is_export_part || table.is_job_output;
  if (!options.applies_sampling_rate.value_or(!is_output)) return;
  classify_columns(origin, options);
  if (!has_traffic_) return;
  refusal_ = format_text(
      "cannot tell whether this sampling rate is already applied to {}; pass "
      "--apply-sampling-rate to multiply by it, or --no-sampling-rate to store the values as "
      "written, which is right for Tercet's output",
      counters_.empty() ? boost::join(unknown_names_, " and ") : counter_names_);
  const bool has_option = options.applies_sampling_rate.has_value();
  const auto add_field = [&](std::string_view name, bool is_collector_rate, bool is_undecided) {
    const auto element_index = find_element(name);
    const auto index = element_index ? table.select_field(name) : std::nullopt;
    if (!index || std::ranges::contains(fields_, *index, &Field::index)) return;
    fields_.push_back({*index, *element_index, is_undecided, is_collector_rate});
    if (!is_undecided && !counters_.empty()) description.notes.insert(describe_scaling(table.field_names[*index]));
  };
  // Output has a sign field, and no collector writes one.
  const bool has_sign = !match_field_name(std::span(table.field_names).first(table.stored_field_count), "sign").empty();
  add_field(origin.unapplied_rate_name, /*is_collector_rate=*/true, !has_option && (has_sign || origin.may_be_output));
  for (const std::string& name : table.list_known_names()) add_field(name, /*is_collector_rate=*/false, !has_option);
  description.has_sampled_counters = !fields_.empty() || !origin.unapplied_rate_name.empty();
  if (!table.has_optional_fields) return;
  // Any JSON record can introduce a key.
  for (size_t element_index = 0; element_index < kElements.size(); ++element_index) {
    const std::string_view name = kElements[element_index].name;
    const size_t index = table.select_exact_field(format_text("a key that ends like {}", name)).value();
    table.sampling_key_suffixes.emplace(index, normalize_name(name));
    fields_.push_back({.index = index, .element_index = element_index, .is_undecided = !has_option, .is_late = true});
  }
}

void SamplingRule::classify_columns(const CounterOrigin& origin, const InputOptions& options) {
  std::vector<std::string> names;
  for (const SampledColumn& column : origin.columns) {
    const ColumnRole role = column.kind <= TypeKind::kF64 ? choose_role(column, options) : ColumnRole::kAttribute;
    if (role == ColumnRole::kAttribute) continue;
    if (role == ColumnRole::kCounter) counters_.push_back(column);
    (role == ColumnRole::kCounter ? names : unknown_names_).push_back(column.name);
    // In a table without packets and bytes, such as one of audio tracks, a sample rate is ordinary data.
    has_traffic_ |= role != ColumnRole::kUnknown || !origin.unapplied_rate_name.empty();
  }
  counter_names_ = boost::join(names, " and ");
}

std::string SamplingRule::describe_scaling(std::string_view field_name) const {
  const auto element_index = find_element(field_name);
  const bool is_rate = !element_index || kElements[*element_index].kind == ElementKind::kRate;
  return format_text("{} are multiplied by {} {}; --no-sampling-rate stores them as written", counter_names_,
                     is_rate ? "a non-zero" : "the rate that follows from", field_name);
}

std::vector<size_t> SamplingRule::list_field_indexes() const {
  std::vector<size_t> indexes(std::from_range, fields_ | std::views::transform(&Field::index));
  for (const SampledColumn& column : counters_) {
    if (column.optional_field_index) indexes.push_back(*column.optional_field_index);
  }
  return indexes;
}

SamplingRate SamplingRule::read_rate(FieldTexts texts, size_t row, const FieldParser& parser,
                                     size_t& field_index) const {
  const auto is_set = [&](const Field& field) { return !is_unset(texts[field.index][row]); };
  if (std::ranges::none_of(fields_, is_set)) return {};
  ElementValues values;
  for (const Field& field : fields_ | std::views::filter(is_set)) {
    const std::string_view text = texts[field_index = field.index][row];
    const ElementKind kind = kElements[field.element_index].kind;
    if (field.is_late && !*has_late_rate_) *has_late_rate_ = true;
    if (kind == ElementKind::kRate && (field.is_undecided || text.size() == 1)) {
      const std::optional<double> number = try_parse_number<double>(trim_spaces(text));
      if (number == 0.0 || number == 1.0) continue;
      check_input(!field.is_undecided, "{}", refusal_);
    }
    const Word value = parse_element(kind, text, parser);
    if (field.is_collector_rate && value > 1) return {.population = value};
    std::optional<Word>& known_value = values[field.element_index];
    check_input(known_value.value_or(0) == 0 || value == 0 || known_value == value,
                "another field of this row has the value {}; {}", known_value.value_or(0), kUnscaledAdvice);
    known_value = std::max(known_value.value_or(0), value);
  }
  SamplingRate rate;
  size_t rate_field_index = field_index;
  const auto is_unpaired = [&](const Field& field) { return is_unpaired_size(values, field.element_index); };
  // A probability can be rounded, so it is compared with the rate of the other fields.
  for (const bool is_probability : {false, true}) {
    for (const Field& field : fields_ | std::views::filter(is_set)) {
      if ((kElements[field.element_index].kind == ElementKind::kProbability) != is_probability) continue;
      // An unpaired size is an error only if an option asks for a rate that no other field has.
      if (is_unpaired(field) &&
          (field.is_undecided || !std::ranges::all_of(fields_ | std::views::filter(is_set), is_unpaired)))
        continue;
      field_index = field.index;
      const SamplingRate field_rate = compute_rate(values, field.element_index);
      if (!field_rate.is_sampled()) continue;
      check_input(!field.is_undecided, "{}", refusal_);
      if (is_probability && rate.is_sampled() && is_rounded_probability(values[field.element_index].value_or(1), rate))
        continue;
      check_input(!rate.is_sampled() || rate == field_rate,
                  "another field of this row gives the sampling rate {}/{}; {}", rate.population, rate.sample_size,
                  kUnscaledAdvice);
      rate = field_rate;
      rate_field_index = field.index;
    }
  }
  field_index = rate_field_index;
  return rate;
}

void SamplingRule::scale_row(SamplingRate rate, FieldTexts texts, size_t row, Word* words, size_t stride) const {
  if (!rate.is_sampled()) return;
  if (!unknown_names_.empty()) {
    throw_error(ErrorCode::kInvalidInput,
                "cannot tell whether this sampling rate applies to {:.1000}; list the columns that count traffic in "
                "--scale-column NAME,... and the others in --no-scale-column NAME,...",
                boost::join(unknown_names_, ","));
  }
  for (const SampledColumn& column : counters_) {
    if (column.optional_field_index && is_unset(texts[*column.optional_field_index][row])) continue;
    Word& word = words[column.word_index * stride];
    word = scale_counter(column, word, rate);
  }
}

void SamplingRule::finish_file(MappingDescription& description) const {
  if (!*has_late_rate_) return;
  description.has_sampled_counters = true;
  if (!fields_.back().is_undecided && !counters_.empty())
    description.notes.insert(describe_scaling("rate in the later records"));
}

void validate_scaled_columns(const Schema& schema, const InputOptions& options) {
  for (const auto* names : {&options.scaled_columns, &options.unscaled_columns}) {
    for (const std::string& name : *names) {
      check_input(schema.columns[schema.get_column_index(name)].type.kind <= TypeKind::kF64,
                  "--scale-column and --no-scale-column take numeric columns, and \"{}\" is not one", name);
    }
  }
  for (const std::string& name : options.scaled_columns) {
    check_input(!std::ranges::contains(options.unscaled_columns, name),
                "column \"{}\" has both --scale-column and --no-scale-column", name);
  }
}

}  // namespace tercet
