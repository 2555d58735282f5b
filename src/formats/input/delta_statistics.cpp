#include "formats/input/delta_statistics.h"

#include <arrow/util/value_parsing.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/hash.h"

namespace tercet {
namespace {

using nlohmann::json;

// Writers truncate times to milliseconds. That and the rounding to a double preserve the order of unequal bounds.
std::optional<double> parse_bound(const json& value) {
  if (value.is_number()) return value.get<double>();
  if (!value.is_string()) return std::nullopt;
  const auto& text = value.get_ref<const std::string&>();
  int64_t microseconds = 0;
  if (!arrow::internal::ParseTimestampISO8601(text.data(), text.size(), arrow::TimeUnit::MICRO, &microseconds))
    return std::nullopt;
  const int64_t milliseconds = microseconds / 1000;
  return static_cast<double>(milliseconds);
}

}  // namespace

ColumnRanges parse_column_ranges(std::string_view statistics) {
  json document = json::parse(statistics, nullptr, /*allow_exceptions=*/false);
  const auto has_object = [&](const char* key) { return document.contains(key) && document[key].is_object(); };
  if (!has_object("nullCount") || !has_object("minValues") || !has_object("maxValues")) return {};
  ColumnRanges ranges;
  for (const auto& [name, null_count] : document["nullCount"].items()) {
    const std::optional<double> min = parse_bound(document["minValues"][name]);
    const std::optional<double> max = parse_bound(document["maxValues"][name]);
    if (null_count == 0 && min && max) ranges.push_back({hash_bytes(view_bytes(name)), *min, *max});
  }
  return ranges;
}

ColumnRanges merge_column_ranges(const ColumnRanges& left, const ColumnRanges& right) {
  ColumnRanges ranges;
  for (const auto& [name_hash, min, max] : left) {
    const auto other = std::ranges::find(right, name_hash, &ColumnRange::name_hash);
    if (other != right.end()) ranges.push_back({name_hash, std::min(min, other->min), std::max(max, other->max)});
  }
  return ranges;
}

bool may_share_rows(const ColumnRanges& left, const ColumnRanges& right) {
  return std::ranges::all_of(left, [&](const ColumnRange& range) {
    const auto other = std::ranges::find(right, range.name_hash, &ColumnRange::name_hash);
    return other == right.end() || (range.min <= other->max && other->min <= range.max);
  });
}

}  // namespace tercet
