#include "formats/input/header_inference.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "formats/input/field_parser.h"
#include "formats/input/flow_formats.h"
#include "formats/input/table.h"
#include "record/digit_scanner.h"

namespace tercet {
namespace {

using Rows = std::span<const std::vector<std::string>>;

// Words that are common in the names of fields, and rare in the names of devices.
constexpr std::string_view kHeaderWords =
    "address category child city class code comment country customer description dest destination device domain dst "
    "email end first fqdn from "
    "group host hostname id interface item key kind label left local location mac message model name neighbor "
    "neighbour node note owner "
    "parent path peer port region remote right role router second serial service site source src start state status "
    "switch tag "
    "target text title to type url user username value word";

// What a record has in place of a missing number or time, after normalize_name.
constexpr auto kMissingValueWords =
    std::to_array<std::string_view>({"", "na", "nat", "nil", "none", "null", "unknown"});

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

// Returns true if `value` is a number, time or address, and a value of `records` at `field_index` is of that kind too.
bool has_field_type(std::string_view value, Rows records, size_t field_index) {
  const auto classify_value = [](std::string_view text) { return std::max(classify_text(text), TypeKind::kF64); };
  return is_typed_value(value) && std::ranges::any_of(records, [&](const std::vector<std::string>& record) {
           return field_index < record.size() && classify_value(record[field_index]) == classify_value(value);
         });
}

// Returns true if one of `names` is text, while most values below it are numbers, times or addresses.
bool has_name_above_typed_field(std::span<const std::string> names, Rows records) {
  return std::ranges::any_of(std::views::iota(size_t{0}, names.size()), [&](size_t index) {
    return !is_typed_value(names[index]) && !std::ranges::contains(kMissingValueWords, normalize_name(names[index])) &&
           is_mostly_typed(records, index);
  });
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

// Returns true for text such as sw1, example.org or Gi0/1, as opposed to words.
bool is_identifier(std::string_view text) { return text.find_first_of("0123456789./:@") != text.npos; }

// Returns true if `values` have an identifier, and each is an identifier or not as a value below it is.
bool has_record_form(std::span<const std::string> values, Rows records) {
  return std::ranges::any_of(values, is_identifier) &&
         std::ranges::all_of(std::views::iota(size_t{0}, values.size()), [&](size_t index) {
           return std::ranges::any_of(records, [&](const auto& record) {
             return index < record.size() && is_identifier(record[index]) == is_identifier(values[index]);
           });
         });
}

}  // namespace

bool starts_with_names(Rows rows) {
  return std::ranges::none_of(rows[0], is_identifier) && has_header_names(rows[0], rows.subspan(1));
}

std::vector<std::string> split_words(std::string_view name) {
  std::string text;
  for (uint8_t previous = 0; const uint8_t character : name) {
    if (std::islower(std::exchange(previous, character)) && std::isupper(character)) text += ' ';
    text += character == '_' ? ' ' : static_cast<char>(std::tolower(character));
  }
  return split_names(text, ' ');
}

bool has_only_common_names(std::span<const std::string> names, Rows records) {
  const auto header_words = list_header_words(records);
  return std::ranges::all_of(names | std::views::transform(split_words) | std::views::join,
                             [&](const std::string& word) { return header_words.contains(word); });
}

bool is_typed_value(std::string_view text) { return classify_text(text) != TypeKind::kString; }

bool has_field_types(std::span<const std::string> values, Rows records) {
  int balance = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    if (is_mostly_typed(records, index)) balance += has_field_type(values[index], records, index) ? 1 : -1;
  }
  return balance >= 0;
}

std::optional<size_t> find_typed_table_header(Rows rows) {
  // The last rows decide the types, since titles can outnumber the records of a short file.
  const Rows records = rows.last((rows.size() + 1) / 2);
  for (size_t index = 0; index + 1 < rows.size(); ++index) {
    const auto is_record = [&](const std::vector<std::string>& values) {
      return values.size() == rows.back().size() && std::ranges::any_of(values, is_typed_value) &&
             has_field_types(values, records);
    };
    if (!is_record(rows[index + 1])) continue;
    if (classify_first_row(rows.subspan(index)) == RowKind::kHeader) return index;
    if (is_record(rows[index])) break;
  }
  return std::nullopt;
}

RowKind classify_first_row(Rows rows) {
  if (std::ranges::any_of(rows[0], is_typed_value)) return RowKind::kValues;
  if (has_name_above_typed_field(rows[0], rows.subspan(1))) return RowKind::kHeader;
  return has_only_common_names(rows[0], rows.subspan(1)) ? RowKind::kCommonNames : RowKind::kText;
}

std::optional<bool> infer_has_header(Rows rows, char separator) {
  const bool has_trailing_separator = std::ranges::all_of(rows, [](const auto& row) { return row.back().empty(); });
  const auto names = std::span(rows[0]).first(rows[0].size() - (has_trailing_separator ? 1 : 0));
  const Rows records = rows.subspan(1);
  const auto is_repeated = [&](const std::string& name) {
    return std::ranges::any_of(
        records, [&](const auto& values) { return values != rows[0] && std::ranges::contains(values, name); });
  };
  if (std::ranges::any_of(names, is_typed_value)) {
    // Only an edge list is read without a header, so the row must start with a device. A header can have numbers as
    // names, and pandas writes ",0,1" above an index and unnamed columns.
    const auto devices = std::span(names).first(std::min<size_t>(names.size(), 2));
    const bool has_record_types =
        records.empty() || std::ranges::all_of(std::views::iota(size_t{0}, names.size()), [&](size_t index) {
          if (index >= devices.size() && std::ranges::contains(kMissingValueWords, normalize_name(names[index])))
            return true;
          return is_mostly_typed(records, index) ? has_field_type(names[index], records, index)
                                                 : !is_typed_value(names[index]);
        });
    const bool is_link = !names[0].empty() && has_record_types && std::ranges::any_of(devices, [&](const auto& name) {
      return has_digit(name) || is_repeated(name);
    });
    return is_link ? std::optional(false) : std::nullopt;
  }
  if (std::ranges::any_of(std::views::iota(size_t{0}, names.size()), std::bind_front(is_mostly_typed, records)))
    return true;
  if (std::ranges::any_of(names, is_repeated) || separator == ' ' || has_record_form(names, records))
    return std::nullopt;
  // Above one column, neither a title nor a record differs from a header in its field count.
  if (names.size() == 1 && is_long(names[0]) && !has_only_common_names(names, records)) return std::nullopt;
  const bool may_be_link =
      names.size() == 2 || (names.size() > 2 && names.size() <= kMaxEdgeListFieldCount && has_digit(names[0]));
  return may_be_link && !has_header_names(names, records) ? std::nullopt : std::optional(true);
}

}  // namespace tercet
