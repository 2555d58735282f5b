#include "formats/input/preamble.h"

#include <ranges>

#include "base/error.h"
#include "formats/input/field_parser.h"
#include "formats/input/header_inference.h"

namespace tercet {
namespace {

bool is_single_word(std::string_view text) { return !text.contains(' ') && !is_typed_value(text); }

bool has_same_names(const SampleRow& left, const SampleRow& right) {
  return std::ranges::equal(left.fields, right.fields, {}, normalize_name, normalize_name);
}

// Returns true if no value of `row` has more than two words, or is a number, a time, an address or a setting.
bool is_name_list(const SampleRow& row) {
  return std::ranges::none_of(row.fields, [](const std::string& field) {
    return std::ranges::count(field, ' ') > 1 || is_typed_value(field) || field.find_first_of("=:") != field.npos;
  });
}

// Throws if `header` has fewer names than `first_row` has values.
void check_name_count(const SampleRow& header, const SampleRow& first_row) {
  check_input(
      header.fields.size() >= first_row.count_values() && (header.is_comment || !header.fields.back().empty()),
      "line {0}: cannot tell whether \"{1:.80}\" is a title or a header that names only {2} of {3} fields; pass "
      "--skip-lines {4} for a title, or name every field",
      header.line_number, trim_spaces(header.line), header.count_values(), first_row.fields.size(),
      first_row.line_number - 1);
}

[[noreturn]] void reject_title(const SampleRow& title, const SampleRow& header) {
  throw_error(ErrorCode::kInvalidInput,
              "line {}: cannot tell whether \"{:.80}\" is a title or the header; pass --skip-lines {} for a title, or "
              "--skip-lines {} with --header",
              title.line_number, trim_spaces(title.line), header.line_number - 1, title.line_number - 1);
}

// Returns true if `comment`, and not `first_row` below it, can be the header.
bool can_comment_be_header(const SampleRow& comment, const SampleRow& first_row, RowKind first_row_kind) {
  if (has_same_names(comment, first_row)) return false;
  const bool has_field_count = comment.count_values() <= first_row.fields.size() &&
                               (comment.count_values() >= first_row.count_values() ||
                                (comment.fields.size() == first_row.fields.size() && !comment.fields.back().empty()));
  if (first_row_kind == RowKind::kHeader)
    return has_field_count && is_name_list(comment) && std::ranges::all_of(comment.fields, is_single_word);
  if (first_row_kind == RowKind::kCommonNames) return has_field_count && is_name_list(comment);
  // The # can itself name a field of row numbers.
  const size_t name_count = comment.count_values() + (is_typed_value(first_row.fields[0]) ? 1 : 0);
  return has_field_count ||
         (is_name_list(comment) && name_count > 1 && comment.count_values() <= first_row.fields.size());
}

// Returns true if `title` can be a header that lacks names, and `first_row` below it a record.
bool can_title_be_header(const SampleRow& title, const SampleRow& first_row, RowKind first_row_kind) {
  if (first_row_kind == RowKind::kHeader || title.line.starts_with("sep=")) return false;
  if (title.count_values() > 1 || title.fields[0].empty()) return true;
  const std::string& text = title.fields[0];
  const bool is_heading = text[0] != convert_to_lower(text[0]) && first_row.line_number > title.line_number + 1;
  return is_single_word(text) && !is_heading &&
         (first_row_kind == RowKind::kValues ||
          (first_row_kind == RowKind::kText && has_only_common_names(title.fields, {})));
}

// Throws if `rows[0]`, although it has a row's field count, can be a title above the header.
void check_second_row(std::span<const SampleRow> rows, char separator) {
  const auto second_row = std::ranges::find(rows.subspan(1), false, &SampleRow::is_comment);
  if (second_row == rows.end() || has_same_names(*second_row, rows[0])) return;
  const std::span<const SampleRow> table(second_row, rows.end());
  const RowKind kind = classify_first_row(list_row_fields(table));
  const bool can_be_title = is_prose(rows[0], table, separator) &&
                            (!starts_with_names(list_row_fields(rows)) || starts_with_names(list_row_fields(table)));
  if (kind == RowKind::kCommonNames || (kind == RowKind::kText && can_be_title)) reject_title(rows[0], *second_row);
}

}  // namespace

bool is_prose(const SampleRow& row, std::span<const SampleRow> table, char separator) {
  const auto is_unique = [&](const auto& has_form) {
    return has_form(row) &&
           std::ranges::none_of(table, [&](const SampleRow& other) { return !other.is_comment && has_form(other); });
  };
  const std::string spacing = table[0].fields.size() == 1 ? " " : std::string{separator, ' '};
  const auto has_spacing = [&](const SampleRow& other) { return separator != ' ' && other.line.contains(spacing); };
  const auto has_label = [](const SampleRow& other) {
    return other.fields[0].ends_with(':') && !is_typed_value(other.fields[0]);
  };
  const auto has_time = [](const SampleRow& other) {
    return std::ranges::contains(other.fields, TypeKind::kTimestamp, classify_text);
  };
  return table.size() > 1 &&
         (is_unique(has_spacing) || is_unique(has_label) || (row.count_values() <= 2 && is_unique(has_time)));
}

std::vector<std::vector<std::string>> list_row_fields(std::span<const SampleRow> rows) {
  return rows | std::views::filter(std::not_fn(&SampleRow::is_comment)) | std::views::transform(&SampleRow::fields) |
         std::ranges::to<std::vector>();
}

size_t find_first_row(std::span<const SampleRow> rows, size_t field_count, char separator,
                      const InputOptions& options) {
  if (options.skipped_line_count) return 0;
  // A title has fewer fields than the rows, or mostly empty ones.
  const auto first_row = std::ranges::find_if(rows, [&](const SampleRow& row) {
    return row.fields.size() + 1 >= field_count &&
           2 * row.count_values() > std::min<size_t>(field_count, 2 * field_count - 2);
  });
  check_input(first_row != rows.end(),
              "most fields of the first rows are empty; pass --skip-lines with the number of lines above the header or "
              "first record");
  const size_t first_row_index = first_row - rows.begin();
  const size_t header_index = find_typed_table_header(list_row_fields(rows)).value_or(0);
  if (options.has_header == false || header_index <= first_row_index || has_same_names(*first_row, rows[header_index]))
    return first_row_index;
  // rows[header_index] is not a valid record, so it is the header unless a row above it can be.
  const auto table = rows.subspan(header_index);
  const bool has_names = starts_with_names(list_row_fields(table));
  for (const SampleRow& row : std::ranges::subrange(first_row, table.begin())) {
    if (row.count_values() == 1 && table[0].count_values() > 1) continue;
    const bool has_value_count = row.count_values() == table[0].count_values();
    const bool can_name_fields =
        has_value_count && (!has_names || (is_name_list(row) && std::ranges::all_of(row.fields, is_single_word)));
    // With --header, no row that reaches the last field is skipped for its form.
    const bool is_requested_header =
        options.has_header == true &&
        (has_value_count || (row.fields.size() >= table[0].count_values() && !row.fields.back().empty()));
    if (is_prose(row, table, separator) && !can_name_fields && !is_requested_header) continue;
    if (row.fields.size() > table[0].fields.size()) return first_row_index;  // The caller reports the field counts.
    check_name_count(row, table[0]);
    reject_title(row, table[0]);
  }
  return header_index;
}

size_t select_header(std::span<const SampleRow> rows, size_t first_row_index, char separator,
                     const InputOptions& options) {
  const auto table = rows.subspan(first_row_index);
  const SampleRow& first_row = table[0];
  const RowKind kind = classify_first_row(list_row_fields(table));
  const bool has_names = starts_with_names(list_row_fields(table));
  const auto can_be_header = [&](const SampleRow& row) {
    if (normalize_name(row.line).empty()) return false;
    if (row.is_comment) return can_comment_be_header(row, first_row, kind);
    return can_title_be_header(row, first_row, kind) && !(has_names && is_prose(row, table, separator));
  };
  const auto preamble = rows.first(first_row_index);
  const auto header = std::ranges::find_last_if(preamble, can_be_header).begin();
  if (header == preamble.end()) {
    if (kind < RowKind::kCommonNames && !options.skipped_line_count) check_second_row(table, separator);
    return first_row_index;
  }
  check_name_count(*header, first_row);
  const bool is_selected = options.skipped_line_count && header == preamble.begin();
  // As numpy.savetxt writes it.
  const bool is_only_text = std::ranges::all_of(first_row.fields, is_typed_value) &&
                            std::ranges::all_of(header->fields, is_single_word) &&
                            std::ranges::count_if(preamble, can_be_header) == 1;
  check_input(is_selected || is_only_text,
              "line {0}: cannot tell whether \"{1:.80}\" is a {2} or the header; pass --skip-lines {3} for a {2}, or "
              "--skip-lines {4} for the header; a file without a header needs --no-header",
              header->line_number, trim_spaces(header->line), header->is_comment ? "comment" : "title",
              first_row.line_number - 1, header->line_number - 1);
  return header - preamble.begin();
}

void check_titles(std::span<const SampleRow> rows, size_t header_index, char separator) {
  const SampleRow& header = rows[header_index];
  const auto records = list_row_fields(rows.subspan(header_index + 1));
  const auto is_name = [&](const std::string& value) {
    return !value.empty() && std::ranges::contains(header.fields, value);
  };
  for (const SampleRow& row : rows.first(header_index)) {
    const size_t value_count = row.count_values();
    if (row.is_comment || row.line.starts_with("sep=") || normalize_name(row.line).empty() ||
        (value_count == 1 && header.count_values() > 1))
      continue;
    const bool can_be_record = row.fields.size() >= header.count_values() && value_count <= header.fields.size() &&
                               !is_prose(row, rows.subspan(header_index), separator) &&
                               has_field_types(row.fields, records);
    check_input(!can_be_record && !is_typed_value(row.fields[0]) && std::ranges::count_if(row.fields, is_name) < 2,
                "line {}: \"{:.80}\" precedes the header, but can be part of a table; pass --skip-lines {} if the "
                "lines above the header hold no records, or move the header above them",
                row.line_number, trim_spaces(row.line), header.line_number - 1);
  }
}

}  // namespace tercet
