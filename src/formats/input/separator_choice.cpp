#include "formats/input/separator_choice.h"

#include <ranges>

#include "base/error.h"
#include "formats/input/field_parser.h"
#include "formats/input/header_inference.h"
#include "record/digit_scanner.h"

namespace tercet {
namespace {

// The rows of a candidate that have its commonest field count. There are none if that count is 1.
struct Reading {
  explicit Reading(const Candidate& source) : candidate(&source), separator(source.dialect.separator) {
    const size_t field_count = find_common_field_count(source.rows);
    for (const SampleRow& row : source.rows) {
      if (field_count == 1 || row.fields.size() != field_count) continue;
      rows.push_back(&row);
      quote_count += std::ranges::count(row.fields | std::views::join, '"');
    }
    misfit_count = rows.empty() ? SIZE_MAX : source.rows.size() - rows.size();
  }

  const Candidate* candidate;
  char separator;
  std::vector<const SampleRow*> rows;
  size_t misfit_count = 0;  // Of the other rows. Unlike rows.size(), it does not depend on which lines quotes join.
  size_t quote_count = 0;   // Of the quotes that remain in values.
};

std::string format_separator_option(char separator) {
  if (separator == ' ') return "--separator space";
  return separator == '\t' ? "--separator tab" : format_text("--separator '{}'", separator);
}

[[noreturn]] void reject_readings(const Reading& first, const Reading& second) {
  const SampleRow& row = *first.rows[0];
  throw_error(ErrorCode::kInvalidInput,
              "line {}: cannot tell which character separates the fields of {:?}; pass {} or {}", row.line_number,
              trim_spaces(row.line).substr(0, 80), format_separator_option(first.separator),
              format_separator_option(second.separator));
}

// Returns the reading with the fewest misfits, of separators other than a space.
Reading choose_delimiter(std::span<const Candidate> candidates, const InputOptions& options) {
  std::vector<Reading> readings(candidates.begin(), candidates.end());
  const auto get_rank = [&](const Reading& reading) {
    const bool is_decimal_mark = reading.separator == ',' && options.values.has_decimal_comma;
    return std::tuple(reading.misfit_count, reading.quote_count, is_decimal_mark && !reading.rows.empty());
  };
  std::ranges::stable_sort(readings, {}, get_rank);
  if (readings.size() > 1 && !readings[0].rows.empty() && get_rank(readings[0]) == get_rank(readings[1]))
    reject_readings(readings[0], readings[1]);
  return readings[0];
}

bool can_spaces_separate(const Reading& spaces, const InputOptions& options) {
  const std::vector<SampleRow>& rows = spaces.candidate->rows;
  // The space in a date and time separates no fields, nor does one in the texts below a header of one word.
  const auto is_one_value = [](const SampleRow& row) { return is_typed_value(row.line); };
  return 2 * spaces.rows.size() > rows.size() && 2 * std::ranges::count_if(rows, is_one_value) < std::ssize(rows) &&
         (rows[0].fields.size() > 1 || options.has_header != true);
}

// Returns true if each comma of `row` is a decimal mark by --decimal-comma, or in a name of Rocketfuel's format, such
// as "Perth,+Australia4156".
bool are_commas_in_values(const SampleRow& row, const InputOptions& options) {
  const auto continues_value = [&](const std::string& field) {
    return (options.values.has_decimal_comma && !field.empty() && is_digit(field[0])) ||
           (field.size() > 1 && field[0] == '+' && std::isalpha(static_cast<uint8_t>(field[1])));
  };
  return !row.line.contains('"') && std::ranges::all_of(row.fields | std::views::drop(1), continues_value);
}

// Returns true if each comma in the rows of `spaces` can be the decimal mark of a number, as in "r1 r2 1,5".
bool has_only_decimal_commas(const Reading& spaces) {
  const auto is_value = [](std::string field) {
    const size_t offset = field.find(',');
    return offset == field.npos || (offset > 0 && offset + 1 < field.size() && is_digit(field[offset + 1]) &&
                                    classify_text(field.replace(offset, 1, ".")) <= TypeKind::kF64);
  };
  return std::ranges::all_of(spaces.rows,
                             [&](const SampleRow* row) { return std::ranges::all_of(row->fields, is_value); });
}

// Returns true if `delimited` is no other reading than `spaces`, which has no more misfits.
bool is_subsumed(const Reading& delimited, const Reading& spaces, const InputOptions& options) {
  if (delimited.separator == ',')
    return std::ranges::all_of(delimited.rows,
                               [&](const SampleRow* row) { return are_commas_in_values(*row, options); });
  if (delimited.separator != '\t') return false;
  // A run of spaces includes tabs, and a graph file can mix the two.
  const auto has_inner_space = [](const SampleRow* row) {
    return std::ranges::contains(row->fields | std::views::join, ' ');
  };
  const auto is_numeric = [](const SampleRow* row) {
    return std::ranges::all_of(row->fields, [](const auto& field) { return classify_text(field) <= TypeKind::kF64; });
  };
  const bool has_more_rows = spaces.misfit_count < delimited.misfit_count;
  if (std::ranges::any_of(delimited.rows, has_inner_space)) return std::ranges::all_of(spaces.rows, is_numeric);
  // A misfit above the first row with tabs can be a title.
  const size_t first_row_index = delimited.rows[0] - delimited.candidate->rows.data();
  return has_more_rows && (delimited.misfit_count > first_row_index || std::ranges::all_of(spaces.rows, is_numeric));
}

}  // namespace

size_t find_common_field_count(std::span<const SampleRow> rows) {
  std::map<size_t, size_t, std::greater<>> row_counts;
  for (const SampleRow& row : rows) ++row_counts[row.fields.size()];
  return std::ranges::max_element(row_counts, {}, [](const auto& entry) { return entry.second; })->first;
}

const Candidate& choose_separator(std::span<const Candidate> candidates, const InputOptions& options) {
  if (candidates.size() == 1) return candidates[0];
  const Reading delimited = choose_delimiter(candidates.first(candidates.size() - 1), options);
  const Reading spaces(candidates.back());
  if (!can_spaces_separate(spaces, options) || spaces.misfit_count > delimited.misfit_count)
    return *delimited.candidate;
  const bool has_more_rows = spaces.misfit_count < delimited.misfit_count;
  const bool is_minority = delimited.rows.size() < 2 || 2 * delimited.rows.size() < delimited.candidate->rows.size();
  if ((has_more_rows && is_minority) || is_subsumed(delimited, spaces, options)) return *spaces.candidate;
  // A line that only spaces split can be their header, or a title. A header with the delimiter decides for it.
  const auto count_typed_values = [](const Reading& reading) {
    return std::ranges::count_if(reading.rows[0]->fields, is_typed_value);
  };
  const bool has_stray_quotes = spaces.quote_count < delimited.quote_count && delimited.rows[0]->line.contains('"');
  if (has_more_rows || has_stray_quotes ||
      (options.has_header != true && spaces.quote_count <= delimited.quote_count &&
       (count_typed_values(spaces) > count_typed_values(delimited) ||
        (delimited.separator == ',' && has_only_decimal_commas(spaces)))))
    reject_readings(delimited, spaces);
  return *delimited.candidate;
}

}  // namespace tercet
