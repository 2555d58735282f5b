#include "jobs/quantiles/order_job.h"

#include "planning/job_kind.h"

namespace tercet {
namespace {

// A JSON number has the shortest text that reads back as the same double, so 99.9 is exactly 99.9.
std::string get_literal_text(const Json& value) {
  check_input(value.is_number() || value.is_string(), "expected a number or a string, found {:.80}",
              format_json(value));
  return value.is_string() ? value.get<std::string>() : format_json(value);
}

template <class ParseElement>
auto read_list(FieldReader& reader, const std::string& name, ParseElement parse_element) {
  return reader.read_field(name, [&](const Json& list) {
    check_input(list.is_array() && !list.empty(), "expected a non-empty array, found {:.80}", format_json(list));
    check_input(list.size() <= kMaxOrderValueCount, "the array has {} elements; the limit is {}", list.size(),
                kMaxOrderValueCount);
    std::vector<decltype(parse_element(list))> elements;
    for (const Json& element : list) elements.push_back(parse_element(element));
    return elements;
  });
}

Decimal parse_percentile(const Json& value) {
  constexpr size_t kMaxDigitCount = 64;
  const std::optional<Decimal> number = parse_decimal(get_literal_text(value));
  check_input(number && !number->is_negative && !is_percentile_below({false, "1", 2}, *number) &&
                  number->digits.size() <= kMaxDigitCount,
              "{:.80} is not a number from 0 to 100 with at most {} digits", format_json(value), kMaxDigitCount);
  return *number;
}

}  // namespace

OrderJob parse_order_job(const JobSpec& job, const Schema& schema) {
  FieldReader reader(job.fields);
  const std::string column_name = reader.read_string("column");
  OrderJob parsed{job.index,
                  reader.read_field("column", [&](const Json&) { return schema.get_column_index(column_name); })};
  const ColumnType type = schema.columns[parsed.column].type;
  if (job.kind == "ranks") {
    parsed.values = read_list(reader, "values", [&](const Json& value) {
      check_input(value.is_string() || type.kind < TypeKind::kIp, "expected a string, found {:.80}",
                  format_json(value));
      const std::string text = get_literal_text(value);
      const auto range = try_locate_code(schema.columns[parsed.column], text);
      return range ? *range : locate_literal(type, text);
    });
  } else {
    parsed.percentiles = read_list(reader, "percentiles", parse_percentile);
  }
  reader.reject_unread_fields();
  return parsed;
}

uint64_t compute_percentile_rank(const Decimal& percentile, uint64_t count) {
  if (percentile.exponent == 2) return count;
  // Long multiplication by the digits of percentile / 100, from the last digit to the decimal point.
  Uint128 product = 0;
  bool has_remainder = false;
  auto digit = percentile.digits.rbegin();
  for (int64_t position = 2 - percentile.exponent; position > 0; --position) {
    if (digit != percentile.digits.rend()) {
      product += Uint128{count} * (*digit++ - '0');
    } else if (product == 0) {
      break;
    }
    has_remainder |= product % 10 != 0;
    product /= 10;
  }
  return std::max<uint64_t>(product + has_remainder, 1);
}

std::vector<int64_t> compute_percentile_ranks(std::span<const Decimal> percentiles,
                                              std::span<const BucketCount> counts) {
  std::vector<int64_t> ranks;
  if (const int64_t count = sum_net_counts(counts); count > 0) {
    for (const Decimal& percentile : percentiles) ranks.push_back(compute_percentile_rank(percentile, count));
  }
  return ranks;
}

bool is_percentile_below(const Decimal& left, const Decimal& right) {
  const auto get_key = [](const Decimal& number) {
    return std::tuple(!number.digits.empty(), std::ssize(number.digits) + number.exponent,
                      std::string_view(number.digits));
  };
  return get_key(left) < get_key(right);
}

int64_t sum_net_counts(std::span<const BucketCount> counts) {
  int64_t sum = 0;
  for (const BucketCount& count : counts) sum += count.get_net_count();
  return sum;
}

JobInput describe_order_input(const JobSpec& job, const DatasetProfile& dataset) {
  return {.where = job.where, .words = dataset.schema.list_words(parse_order_job(job, dataset.schema).column)};
}

}  // namespace tercet
