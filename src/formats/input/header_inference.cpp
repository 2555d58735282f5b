#include "formats/input/header_inference.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/number.h"
#include "formats/input/field_parser.h"
#include "formats/input/flow_formats.h"
#include "formats/input/table.h"
#include "record/digit_scanner.h"

namespace tercet {
namespace {

using Rows = std::span<const std::vector<std::string>>;

// Words that are common in the names of fields, and rare in the names of devices.
constexpr std::string_view kHeaderWords =
    "category child city class code comment country customer description dest destination device dst end first from "
    "group host hostname id interface item key kind label left local message name neighbor neighbour node note owner "
    "parent peer port region remote right role router second service site source src start state status switch tag "
    "target text title to type user value word";

// What a record has in place of a missing number or time, after normalize_name.
constexpr auto kMissingValueWords =
    std::to_array<std::string_view>({"", "na", "nat", "nil", "none", "null", "unknown"});

bool is_typed_value(std::string_view text) { return classify_text(text) != TypeKind::kString; }
bool has_digit(std::string_view text) { return std::ranges::any_of(text, is_digit); }
bool is_long(std::string_view text) { return text.size() > 1; }

bool is_mostly_typed(Rows records, size_t field_index) {
  int balance = 0;
  for (const auto& values : records) {
    if (field_index < values.size() && !values[field_index].empty())
      balance += is_typed_value(values[field_index]) ? 1 : -1;
  }
  return balance > 0;
}

// Returns the kHeaderWords that no value of `records` contains.
std::set<std::string> list_header_words(Rows records) {
  auto header_words = split_names(kHeaderWords, ' ') | std::ranges::to<std::set>();
  for (const std::string& word : records | std::views::join | std::views::transform(split_words) | std::views::join)
    header_words.erase(word);
  return header_words;
}

// Returns true if `names` differ in kind from the values below them.
bool has_header_names(std::span<const std::string> names, Rows records) {
  const auto values = records | std::views::join;
  if (std::ranges::none_of(names, is_long) && std::ranges::all_of(values, is_long) && !records.empty()) return true;
  const auto header_words = list_header_words(records);
  return std::ranges::any_of(names | std::views::transform(split_words) | std::views::join,
                             [&](const std::string& word) { return header_words.contains(word); });
}

}  // namespace

std::vector<std::string> split_words(std::string_view name) {
  std::string text;
  for (uint8_t previous = 0; const uint8_t character : name) {
    if (std::islower(std::exchange(previous, character)) && std::isupper(character)) text += ' ';
    text += character == '_' ? ' ' : static_cast<char>(std::tolower(character));
  }
  return split_names(text, ' ');
}

bool has_distinct_name(Rows rows) {
  const auto has_name = [](size_t index, const std::vector<std::string>& fields) {
    return index < fields.size() && !fields[index].empty() &&
           std::ranges::all_of(
               fields[index], [](uint8_t character) { return std::isalpha(character) || character == '_'; });
  };
  return rows.size() > 1 && std::ranges::any_of(std::views::iota(size_t{0}, rows[0].size()), [&](size_t index) {
           return has_name(index, rows[0]) && std::ranges::none_of(rows.subspan(1), std::bind_front(has_name, index));
         });
}

size_t count_names_above_typed_fields(std::span<const std::string> names, Rows records) {
  return std::ranges::count_if(std::views::iota(size_t{0}, names.size()), [&](size_t index) {
    return !is_typed_value(names[index]) && !std::ranges::contains(kMissingValueWords, normalize_name(names[index])) &&
           is_mostly_typed(records, index);
  });
}

bool has_only_common_names(std::span<const std::string> names, Rows records) {
  const auto header_words = list_header_words(records);
  return std::ranges::all_of(names | std::views::transform(split_words) | std::views::join,
                             [&](const std::string& word) { return header_words.contains(word); });
}

bool has_mostly_common_names(std::span<const std::string> names, Rows records) {
  const auto header_words = list_header_words(records);
  const auto has_header_word = [&](const std::string& name) {
    return std::ranges::any_of(split_words(name), [&](const std::string& word) { return header_words.contains(word); });
  };
  return 2 * std::ranges::count_if(names, has_header_word) >= std::ssize(names);
}

bool has_period_names(std::span<const std::string> names, Rows records) {
  for (size_t index = 1; index < names.size(); ++index) {
    const auto has_period = [&](const auto& values) {
      if (index >= values.size()) return false;
      const int year = try_parse_number<uint16_t>(values[index]).value_or(0);
      const int previous_year = try_parse_number<uint16_t>(values[index - 1]).value_or(0);
      return (year >= 1900 && year < 2100 && std::abs(year - previous_year) == 1) ||
             classify_text(values[index]) == TypeKind::kTimestamp;
    };
    if (has_period(names) && is_mostly_typed(records, index) && std::ranges::none_of(records, has_period)) return true;
  }
  return false;
}

bool is_unambiguous_header(Rows rows, std::span<const std::string> comment_names) {
  const std::vector<std::string>& names = rows[0];
  const Rows records = rows.subspan(1);
  if (std::ranges::any_of(names, is_typed_value)) return false;
  if (count_names_above_typed_fields(names, records) > 0) return true;
  if (!has_only_common_names(names, records)) return false;
  return comment_names.empty() || std::ranges::equal(comment_names, names, {}, normalize_name, normalize_name) ||
         (!has_only_common_names(comment_names, records) && has_distinct_name(rows));
}

std::optional<bool> infer_has_header(Rows rows, char separator) {
  const std::vector<std::string>& names = rows[0];
  const Rows records = rows.subspan(1);
  // pandas writes ",0,1" above an index and unnamed columns.
  if (std::ranges::any_of(names, is_typed_value)) return names[0].empty() ? std::nullopt : std::optional(false);
  if (std::ranges::any_of(std::views::iota(size_t{0}, names.size()), std::bind_front(is_mostly_typed, records)))
    return true;
  const bool has_repeated_name = std::ranges::any_of(records, [&](const auto& values) {
    return values != names && std::ranges::find_first_of(values, names) != values.end();
  });
  if (has_repeated_name || separator == ' ') return std::nullopt;
  const bool may_be_link =
      names.size() == 2 || (names.size() > 2 && names.size() <= kMaxEdgeListFieldCount && has_digit(names[0]));
  return may_be_link && !has_header_names(names, records) ? std::nullopt : std::optional(true);
}

}  // namespace tercet
