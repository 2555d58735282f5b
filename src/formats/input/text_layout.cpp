// Finds the separator and header of delimited text: by a header whose names are known, or else by its structure.
#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/number.h"
#include "formats/input/dialect.h"
#include "formats/input/field_parser.h"
#include "formats/input/header_inference.h"
#include "formats/input/headerless_layouts.h"
#include "formats/input/preamble.h"
#include "formats/input/separator_choice.h"

namespace tercet {
namespace {

constexpr size_t kMaxHeaderRowIndex = 30;
constexpr size_t kSampleRowCount = 100;
constexpr std::string_view kSeparators = ",\t;| ";
constexpr std::string_view kPositionPrefix = "column";
constexpr std::string_view kZeekHeaderPrefix = "#fields\t";

// KONECT and Matrix Market files start with a '%' comment. A header may start with a name such as %cpu.
char detect_comment_prefix(std::string_view head) {
  head = trim_spaces(head);
  const std::string_view line = head.substr(0, head.find_first_of("\r\n"));
  const bool is_comment = line.starts_with("% ") || line.starts_with("%%") ||
                          (line.starts_with('%') && line.find_first_of(",\t;|") == line.npos);
  return is_comment ? '%' : '#';
}

// Above an edge list of two fields, "#,text" is a comment and not a header.
void mark_edge_list_comment(std::span<SampleRow> rows) {
  const auto record = std::ranges::find_if(rows, [](const SampleRow& row) { return !row.line.starts_with('#'); });
  if (record != rows.begin() && record != rows.end() && record->fields.size() == 2 &&
      std::ranges::all_of(record->fields, is_typed_value))
    std::prev(record)->is_comment = true;
}

// Returns the index of the line above the first record, if # is its first field, it has the records' field count, and
// their first field counts up from 0 or 1.
std::optional<size_t> find_row_number_header(std::span<const SampleRow> rows) {
  const auto record = std::ranges::find(rows, false, &SampleRow::is_comment);
  if (record == rows.begin() || record == rows.end() || record->fields.back().empty()) return std::nullopt;
  const auto header = std::prev(record);
  const bool has_row_number_field =
      header->fields[0] == (header->line.starts_with("#\t") ? "" : "#") && !header->line.starts_with("##");
  if (!has_row_number_field || header->fields.size() != record->fields.size()) return std::nullopt;
  size_t row_number = record->fields[0] == "0" ? 0 : 1;
  for (const SampleRow& row : std::ranges::subrange(record, rows.end())) {
    if (row.is_comment) break;
    if (row.fields[0] != std::to_string(row_number++)) return std::nullopt;
  }
  return header - rows.begin();
}

Candidate split_head(std::string_view head, char separator, size_t row_count, const InputOptions& options) {
  const char line_end = detect_line_end(head);
  size_t line_number = size_t{1} + options.skipped_line_count.value_or(0);
  Candidate candidate{
      {.separator = separator, .line_end = line_end, .is_padded = true, .comment_prefix = detect_comment_prefix(head)}};
  std::vector<std::string_view> fields;
  std::deque<std::string> text_storage;
  for (std::string_view text = head; !text.empty() && row_count > 0;) {
    const std::string_view line = text.substr(0, text.find(line_end));
    const std::string_view next_text = text.substr(std::min(line.size() + 1, text.size()));
    // A header can name its first field #.
    const bool is_comment = line.starts_with(candidate.dialect.comment_prefix) &&
                            (std::isspace(separator) || !line.substr(1).starts_with(separator));
    // A header can be written as a comment.
    text.remove_prefix(line.starts_with(kZeekHeaderPrefix) ? kZeekHeaderPrefix.size() : is_comment ? 1 : 0);
    try {
      candidate.dialect.split_row(text, fields, text_storage);
    } catch (const Error&) {
      fields = {line};  // The quotes do not fit this separator.
      text = next_text;
    }
    if (is_comment) text = next_text;  // Its quotes join no lines.
    SampleRow row{{fields.begin(), fields.end()}, line, line_number, head.size() - text.size(), is_comment};
    line_number += std::count(line.begin(), text.begin(), line_end);
    if (row.count_values() == 0) continue;
    row_count -= row.is_comment ? 0 : 1;
    candidate.rows.push_back(std::move(row));
  }
  mark_edge_list_comment(candidate.rows);
  return candidate;
}

// Returns true if a space follows a separator outside quotes.
bool has_padding(const SampleRow& row, const Dialect& dialect) {
  const std::string_view line = row.line.substr(row.is_comment ? 1 : 0);
  bool is_quoted = false;
  bool may_open_quote = true;  // At the start of a field, or after the first half of an escaped quote.
  for (const auto [character, next_character] : line | std::views::pairwise) {
    if (character == '"' && may_open_quote) {
      is_quoted = !is_quoted;
    } else if (!is_quoted) {
      if (character == dialect.separator && next_character == ' ') return true;
      may_open_quote = character == dialect.separator;
    }
  }
  return false;
}

TextLayout build_header_layout(const Candidate& candidate, size_t header_index) {
  const SampleRow& header = candidate.rows[header_index];
  TextLayout layout{candidate.dialect, header.fields, true, std::string(trim_spaces(header.line)), header.end_offset};
  while (layout.field_names.back().empty()) layout.field_names.pop_back();
  check_titles(candidate.rows, header_index, candidate.dialect.separator);
  layout.title_line_count =
      std::ranges::count(std::span(candidate.rows).first(header_index), false, &SampleRow::is_comment);
  Dialect& dialect = layout.dialect;
  dialect.is_padded = has_padding(header, dialect);
  dialect.has_comments = header.line.starts_with(kZeekHeaderPrefix);
  dialect.has_quotes &= !dialect.has_comments;
  return layout;
}

// Returns true if tab-separated rows are an edge list of numbers, in which spaces may separate fields too.
bool is_numeric_edge_list(const Candidate& candidate, const SampleRow& first_row, const InputOptions& options) {
  const auto is_numeric = [](const SampleRow& row) {
    return !row.line.contains('"') &&
           std::ranges::all_of(row.fields, [](const auto& field) { return classify_text(field) <= TypeKind::kF64; });
  };
  if (options.separator || !is_numeric(first_row)) return false;
  if (std::ranges::any_of(candidate.rows,
                          [&](const SampleRow& row) { return row.fields.size() != first_row.fields.size(); }))
    return true;
  const auto is_string = [](const Column& column) { return column.type.kind == TypeKind::kString; };
  return std::ranges::all_of(candidate.rows, is_numeric) &&
         (!options.schema || std::ranges::none_of(list_original_columns(*options.schema), is_string));
}

TextLayout build_headerless_layout(const Candidate& candidate, const SampleRow& first_row,
                                   const InputOptions& options) {
  TextLayout layout{.dialect = candidate.dialect};
  const bool is_positional = options.has_header == false && options.schema &&
                             first_row.fields.size() - count_positional_fields(*options.schema, options) <= 1;
  if (!is_positional) layout.field_names = find_default_field_names(first_row.fields);
  // Excel's first line is "sep=" and one character.
  if (const auto line = trim_spaces(candidate.rows[0].line); line.starts_with("sep=") && line.size() <= 5)
    layout.data_offset = candidate.rows[0].end_offset;
  layout.dialect.has_comments = !layout.field_names.empty();
  layout.dialect.is_padded = !layout.field_names.empty() || has_padding(first_row, layout.dialect);
  if (layout.dialect.separator == '\t' && is_numeric_edge_list(candidate, first_row, options)) {
    layout.dialect.separator = ' ';
    layout.dialect.has_quotes = false;
  }
  layout.has_header = !layout.field_names.empty();
  for (size_t index = layout.field_names.size(); index < first_row.fields.size(); ++index) {
    layout.field_names.push_back(format_text("{}{}", kPositionPrefix, index + 1));
  }
  return layout;
}

// Returns true for the name of a field in a file without a header.
bool is_position_name(std::string_view name) {
  return name.starts_with(kPositionPrefix) && try_parse_number<uint16_t>(name.substr(kPositionPrefix.size()));
}

// Returns whether the first of `rows` is the header, or nothing if neither the options nor the rows decide it.
std::optional<bool> resolve_has_header(std::span<const SampleRow> rows, char separator, const InputOptions& options) {
  if (options.has_header.has_value()) return options.has_header;
  const std::optional<bool> has_header = infer_has_header(list_row_fields(rows), separator);
  if (has_header.value_or(false)) return true;
  const bool is_link = has_header.has_value() && (rows.size() == 1 || !is_prose(rows[0], rows.subspan(1), separator));
  if (is_link || std::ranges::any_of(options.field_names | std::views::values, is_position_name)) return false;
  return std::nullopt;
}

TextLayout infer_layout(std::string_view head, std::string_view separators, const InputOptions& options) {
  std::vector<Candidate> candidates;
  for (const char separator : separators) {
    Candidate& candidate = candidates.emplace_back(split_head(head, separator, kSampleRowCount, options));
    std::erase_if(candidate.rows, [](const SampleRow& row) { return row.is_comment; });
    check_input(!candidate.rows.empty(), "the file has no header and no rows");
    if (options.has_header != true && !find_default_field_names(candidate.rows[0].fields).empty()) {
      return build_headerless_layout(candidate, candidate.rows[0], options);
    }
  }
  const Candidate& best = choose_separator(candidates, options);
  const size_t field_count = find_common_field_count(best.rows);
  const auto first_row = best.rows.begin() + find_first_row(best.rows, field_count, best.dialect.separator, options);
  const Candidate with_comments = split_head(head, best.dialect.separator, kSampleRowCount, options);
  if (const auto index = options.has_header == false ? std::nullopt : find_row_number_header(with_comments.rows)) {
    check_input(options.has_header.has_value(),
                "cannot tell whether \"{:.80}\" is a comment or the header; pass --header or --no-header",
                trim_spaces(with_comments.rows[*index].line));
    return build_header_layout(with_comments, *index);
  }
  const std::span<const SampleRow> rows(first_row, best.rows.end());
  std::optional<bool> has_header = resolve_has_header(rows, best.dialect.separator, options);
  const size_t first_row_index =
      std::ranges::find(with_comments.rows, first_row->line_number, &SampleRow::line_number) -
      with_comments.rows.begin();
  const auto find_header_index = [&] {
    return select_header(with_comments.rows, first_row_index, best.dialect.separator, options);
  };
  // One column is no edge list, so its comment can be the header.
  if (!has_header.has_value() && field_count == 1 && find_header_index() != first_row_index) has_header = true;
  // Only a header has titles above it.
  const bool has_title = !has_header.value_or(false) && first_row != best.rows.begin() &&
                         std::prev(first_row)->fields.size() < field_count && !best.rows[0].line.starts_with("sep=");
  const std::string skip_option = has_title ? format_text("--skip-lines {} with ", first_row->line_number - 1) : "";
  const std::string_view column_advice =
      has_title && best.dialect.separator == ' ' && best.rows[0].fields.size() == 1
          ? "; if the first line is the header of a single column, pass only --header"
          : "";
  check_input(has_header.has_value(),
              "line {}: cannot tell whether \"{:.80}\" is a header or a record; pass {}--header or --no-header, or "
              "--skip-lines {} if it is a title{}",
              first_row->line_number, trim_spaces(first_row->line), skip_option, first_row->line_number, column_advice);
  check_input(!has_title,
              "line {}: expected {} fields, found {}: \"{:.80}\"; if it is a title, pass {}--header or --no-header{}",
              best.rows[0].line_number, field_count, best.rows[0].count_values(), trim_spaces(best.rows[0].line),
              skip_option, column_advice);
  if (has_header == false) {
    check_input(rows.size() < 3 || rows[0].fields.size() == field_count ||
                    rows[0].count_values() == rows[1].count_values() ||
                    (best.dialect.separator == '\t' && is_numeric_edge_list(best, rows[0], options)),
                "line {0}: expected {1} fields, found {2}: \"{3:.80}\"; if it is a title, pass --skip-lines {0}",
                rows[0].line_number, field_count, rows[0].fields.size(), trim_spaces(rows[0].line));
    return build_headerless_layout(best, *first_row, options);
  }
  if (rows.size() > 1) {
    check_input(rows[1].count_values() <= rows[0].fields.size() && rows[0].count_values() <= rows[1].fields.size(),
                "line {0}: expected {1} fields, found {2}; if \"{3:.80}\" above it is a title and not the header, pass "
                "--skip-lines {4}",
                rows[1].line_number, rows[0].fields.size(), rows[1].fields.size(), trim_spaces(rows[0].line),
                rows[1].line_number - 1);
  }
  return build_header_layout(with_comments, find_header_index());
}

}  // namespace

TextLayout detect_text_layout(std::string_view head, const InputOptions& options,
                              const HeaderPredicate& is_known_header) {
  const std::string separators(options.separator ? std::string_view(&*options.separator, 1) : kSeparators);
  if (head.starts_with("%%MatrixMarket")) {
    // The first row has the matrix's dimensions.
    const std::vector<SampleRow> rows = split_head(head, ' ', 1, options).rows;
    TextLayout layout = infer_layout(head.substr(rows.back().end_offset), separators, options);
    layout.data_offset += rows.back().end_offset;
    return layout;
  }
  if (options.has_header == false) return infer_layout(head, separators, options);
  const size_t row_count = options.skipped_line_count ? 1 : kMaxHeaderRowIndex;
  for (const char separator : separators) {
    const Candidate candidate = split_head(head, separator, row_count, options);
    for (const auto& [index, row] : std::views::enumerate(candidate.rows)) {
      const bool is_zeek_header = row.line.starts_with(kZeekHeaderPrefix);
      // A comment is a header only if the next row has as many fields.
      const bool is_prose = row.is_comment && index + 1 < std::ssize(candidate.rows) &&
                            candidate.rows[index + 1].fields.size() != row.fields.size();
      // Names are compared without punctuation, so "<TAB>host" would match as one field.
      if (row.fields.size() == 1 &&
          std::ranges::any_of(
              separators, [&](char other) { return other != ' ' && other != separator && row.line.contains(other); }) &&
          !row.line.starts_with('"'))
        continue;
      if (is_zeek_header ? separator == '\t' : !is_prose && is_known_header(row.fields)) {
        return build_header_layout(candidate, index);
      }
    }
  }
  return infer_layout(head, separators, options);
}

}  // namespace tercet
