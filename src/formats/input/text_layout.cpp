// Finds the separator and header of delimited text: by a header whose names are known, or else by its structure.
#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "formats/input/dialect.h"
#include "formats/input/field_parser.h"
#include "formats/input/header_inference.h"
#include "formats/input/headerless_layouts.h"
#include "record/digit_scanner.h"

namespace tercet {
namespace {

constexpr size_t kMaxHeaderRowIndex = 30;
constexpr size_t kSampleRowCount = 100;
constexpr std::string_view kSeparators = ",\t;| ";
constexpr std::string_view kZeekHeaderPrefix = "#fields\t";

struct Row {
  std::vector<std::string> fields;  // Without surrounding spaces.
  std::string_view line;
  size_t end_offset = 0;
  bool is_comment = false;

  size_t count_values() const { return fields.size() - std::ranges::count(fields, ""); }
};

// A file's first rows under one separator, without blank ones.
struct Candidate {
  Dialect dialect;
  std::vector<Row> rows;
};

// KONECT and Matrix Market files start with a '%' comment. A header may start with a name such as %cpu.
char detect_comment_prefix(std::string_view head) {
  head = trim_spaces(head);
  const std::string_view line = head.substr(0, head.find_first_of("\r\n"));
  const bool is_comment = line.starts_with("% ") || line.starts_with("%%") ||
                          (line.starts_with('%') && line.find_first_of(",\t;|") == line.npos);
  return is_comment ? '%' : '#';
}

bool is_typed_value(std::string_view text) { return classify_text(text) != TypeKind::kString; }
bool is_single_word(std::string_view text) { return !text.contains(' ') && !is_typed_value(text); }

// Above an edge list of two fields, "#,text" is a comment and not a header.
void mark_edge_list_comment(std::span<Row> rows) {
  const auto record = std::ranges::find_if(rows, [](const Row& row) { return !row.line.starts_with('#'); });
  if (record != rows.begin() && record != rows.end() && record->fields.size() == 2 &&
      std::ranges::all_of(record->fields, is_typed_value))
    std::prev(record)->is_comment = true;
}

// Returns the index of the line above the first record, if # is its first field, it has the records' field count, and
// their first field counts up from 0 or 1.
std::optional<size_t> find_row_number_header(std::span<const Row> rows) {
  const auto record = std::ranges::find(rows, false, &Row::is_comment);
  if (record == rows.begin() || record == rows.end() || record->fields.back().empty()) return std::nullopt;
  const auto header = std::prev(record);
  const bool has_row_number_field =
      header->fields[0] == (header->line.starts_with("#\t") ? "" : "#") && !header->line.starts_with("##");
  if (!has_row_number_field || header->fields.size() != record->fields.size()) return std::nullopt;
  size_t row_number = record->fields[0] == "0" ? 0 : 1;
  for (const Row& row : std::ranges::subrange(record, rows.end())) {
    if (row.is_comment) break;
    if (row.fields[0] != std::to_string(row_number++)) return std::nullopt;
  }
  return header - rows.begin();
}

Candidate split_head(std::string_view head, char separator, size_t row_count) {
  const std::string_view content = trim_spaces(head);
  const char line_end = !content.contains('\n') && (content.contains('\r') || head.ends_with('\r')) ? '\r' : '\n';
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
    Row row{{fields.begin(), fields.end()}, line, head.size() - text.size(), is_comment};
    if (row.count_values() == 0) continue;
    row_count -= row.is_comment ? 0 : 1;
    candidate.rows.push_back(std::move(row));
  }
  mark_edge_list_comment(candidate.rows);
  return candidate;
}

auto get_value_traits(std::string_view text) {
  return std::tuple(is_typed_value(text), text.contains(' '), std::ranges::any_of(text, is_digit),
                    !text.empty() && text[0] != convert_to_lower(text[0]));
}

// Returns true if a space follows a separator outside quotes.
bool has_padding(const Row& row, const Dialect& dialect) {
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
  const Row& header = candidate.rows[header_index];
  TextLayout layout{candidate.dialect, header.fields, true, std::string(trim_spaces(header.line)), header.end_offset};
  while (layout.field_names.back().empty()) layout.field_names.pop_back();
  const Row& last_row = candidate.rows.back();
  for (const Row& row : std::span(candidate.rows).first(header_index)) {
    if (row.is_comment) continue;
    const bool is_like_data = is_typed_value(row.fields[0]) ||
                              std::ranges::equal(row.fields, last_row.fields, {}, get_value_traits, get_value_traits);
    check_input(row.count_values() < header.count_values() || !is_like_data,
                "the data row \"{:.80}\" precedes the header", row.line);
    ++layout.title_line_count;
  }
  Dialect& dialect = layout.dialect;
  dialect.is_padded = has_padding(header, dialect);
  dialect.has_comments = header.line.starts_with(kZeekHeaderPrefix);
  dialect.has_quotes &= !dialect.has_comments;
  return layout;
}

// Returns true if tab-separated rows are an edge list of numbers, in which spaces may separate fields too.
bool is_numeric_edge_list(const Candidate& candidate, const Row& first_row, const InputOptions& options) {
  const auto is_numeric = [](const Row& row) {
    return !row.line.contains('"') &&
           std::ranges::all_of(row.fields, [](const auto& field) { return classify_text(field) <= TypeKind::kF64; });
  };
  if (options.separator || !is_numeric(first_row)) return false;
  if (std::ranges::any_of(candidate.rows, [&](const Row& row) { return row.fields.size() != first_row.fields.size(); }))
    return true;
  const auto is_string = [](const Column& column) { return column.type.kind == TypeKind::kString; };
  return std::ranges::all_of(candidate.rows, is_numeric) &&
         (!options.schema || std::ranges::none_of(options.schema->columns, is_string));
}

TextLayout build_headerless_layout(const Candidate& candidate, const Row& first_row, const InputOptions& options) {
  TextLayout layout{.dialect = candidate.dialect};
  const bool is_positional =
      options.has_header == false && options.schema && first_row.fields.size() - options.schema->columns.size() <= 1;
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
    layout.field_names.push_back(format_text("column{}", index + 1));
  }
  return layout;
}

// Returns the commonest field count of `rows`, and a score for the separator: the number of rows with that count, then
// the number of values that are not plain text.
std::pair<size_t, std::pair<size_t, size_t>> score_rows(std::span<const Row> rows) {
  std::map<size_t, std::pair<size_t, size_t>, std::greater<>> scores;
  for (const Row& row : rows) {
    auto& [row_count, typed_value_count] = scores[row.fields.size()];
    ++row_count;
    typed_value_count += std::ranges::count_if(row.fields, is_typed_value);
  }
  return *std::ranges::max_element(scores, {}, [](const auto& entry) { return entry.second.first; });
}

// Returns true if `comment` has one name for each field of `first_row`. Two words after "# " are prose.
bool has_header_form(const Row& comment, const Row& first_row) {
  const int max_space_count = comment.line.starts_with("# ") ? 0 : 1;
  return comment.is_comment && comment.end_offset < first_row.end_offset &&
         comment.fields.size() == first_row.fields.size() &&
         std::ranges::all_of(
             comment.fields,
             [&](const std::string& field) {
               return !normalize_name(field).empty() && !is_typed_value(field) &&
                      field.find_first_of("=:") == field.npos && std::ranges::count(field, ' ') <= max_space_count;
             });
}

// `first_row` is the first row that is not a comment, and may be a record. `rows` start with it. Returns the index of
// the comment above it that is the header, or nullopt if none can be. Throws if either line can be the header.
std::optional<size_t> find_commented_header(const Candidate& candidate, const Row& first_row,
                                            std::span<const std::vector<std::string>> rows) {
  const bool is_like_header = is_unambiguous_header(rows, {});
  const auto can_be_header = [&](const Row& row) {
    if (is_like_header) return has_header_form(row, first_row) && !is_unambiguous_header(rows, row.fields);
    if (!row.is_comment || row.end_offset >= first_row.end_offset) return false;
    const bool is_sentence = row.line.starts_with("# ") && std::ranges::count(row.fields[0], ' ') >= 2;
    if (is_sentence && first_row.fields.size() == 1 && has_distinct_name(rows)) return false;
    // A header can have unnamed fields, and its # can be the name of the first.
    const bool has_enough_fields =
        row.count_values() >= first_row.count_values() ||
        (is_typed_value(first_row.fields[0]) && row.fields.size() + 1 >= first_row.fields.size()) ||
        (row.fields.size() == first_row.fields.size() && !row.fields.back().empty());
    return has_enough_fields && row.count_values() <= first_row.fields.size();
  };
  const auto header = std::ranges::find_if(candidate.rows, can_be_header);
  if (header == candidate.rows.end()) return std::nullopt;
  const bool is_aligned =
      header->fields.size() == first_row.fields.size() || header->count_values() >= first_row.count_values();
  check_input(
      std::ranges::all_of(first_row.fields, is_typed_value) && std::ranges::all_of(header->fields, is_single_word) &&
          is_aligned && std::ranges::count_if(candidate.rows, can_be_header) == 1,
      "cannot tell whether \"{:.80}\" is a comment or the header; remove the line or its {}, or pass a --schema "
      "with the header's names",
      trim_spaces(header->line), header->line[0]);
  return header - candidate.rows.begin();
}

// Returns true for a line that cannot be a header: one field of several words, a rule such as "=====", or "Site: a".
bool is_unambiguous_title(const Row& row) {
  return row.line.starts_with("sep=") || normalize_name(row.line).empty() || row.fields[0].ends_with(':') ||
         std::ranges::any_of(row.fields, is_typed_value) ||
         (row.count_values() == 1 && (row.is_comment || !std::ranges::all_of(row.fields, is_single_word)));
}

// `rows` start with the presumed `header`. Throws if it may be a record, and a line above it a header that lacks names.
void check_titles(const Candidate& candidate, const Row& header, std::span<const std::vector<std::string>> rows) {
  const auto records = rows.subspan(1);
  const size_t typed_name_count = std::ranges::count_if(header.fields, is_typed_value);
  const size_t name_count = count_names_above_typed_fields(header.fields, records);
  if (name_count > typed_name_count || is_unambiguous_header(rows, {}) || has_period_names(header.fields, records))
    return;
  const bool is_likely_header = typed_name_count > 0 ? name_count > 0 : has_mostly_common_names(header.fields, records);
  const bool is_space_separated = candidate.dialect.separator == ' ';
  const auto may_be_header = [&](const Row& title) {
    if (is_unambiguous_title(title) || (title.is_comment && typed_name_count == 0)) return false;
    const bool has_common_names = has_only_common_names(title.fields, rows);
    const bool has_single_words = std::ranges::all_of(title.fields, is_single_word);
    const bool is_one_word = title.count_values() == 1;
    const bool is_adjacent = title.line.end() + 1 == header.line.begin();
    const bool is_capitalized = !std::islower(static_cast<uint8_t>(title.fields[0][0]));
    const bool is_like_prose = is_capitalized && (!is_adjacent || is_space_separated);
    if (title.is_comment)
      return has_single_words &&
             (has_common_names || (!is_likely_header && !(is_space_separated && title.line.starts_with("# "))));
    if (is_likely_header && (is_one_word || is_like_prose)) return has_common_names && typed_name_count > 0;
    if (typed_name_count > 0)
      return has_common_names || has_single_words || count_names_above_typed_fields(title.fields, rows) > 0;
    if (is_one_word) return has_common_names && !is_like_prose;
    return has_common_names || (has_single_words && !is_like_prose && !is_likely_header);
  };
  for (const Row& title : candidate.rows) {
    if (title.end_offset >= header.end_offset) break;
    check_input(!may_be_header(title),
                "cannot tell whether \"{:.80}\" is a title or a header that names only {} of {} fields; remove the "
                "line, or name every field",
                trim_spaces(title.line), title.count_values(), header.fields.size());
  }
}

TextLayout infer_layout(std::string_view head, std::string_view separators, const InputOptions& options) {
  Candidate best;
  size_t field_count = 0;
  std::pair<size_t, size_t> best_score;
  for (const char separator : separators) {
    Candidate candidate = split_head(head, separator, kSampleRowCount);
    std::erase_if(candidate.rows, [](const Row& row) { return row.is_comment; });
    check_input(!candidate.rows.empty(), "the file has no header and no rows");
    if (options.has_header != true && !find_default_field_names(candidate.rows[0].fields).empty()) {
      return build_headerless_layout(candidate, candidate.rows[0], options);
    }
    // The space in a date and time separates no fields.
    const auto is_one_value = [](const Row& row) { return is_typed_value(row.line); };
    if (separator == ' ' && field_count > 0 &&
        2 * std::ranges::count_if(candidate.rows, is_one_value) >= std::ssize(candidate.rows))
      continue;
    auto [count, score] = score_rows(candidate.rows);
    // Nor does a space in the texts below a header of one word.
    if (separator == ' ' && field_count > 0 && candidate.rows[0].fields.size() == 1 && options.has_header == true)
      continue;
    if (count == 1 || (separator == ' ' && 2 * score.first <= candidate.rows.size())) score = {};
    if (field_count == 0 || score > best_score) best = std::move(candidate), field_count = count, best_score = score;
  }
  // A title has fewer fields than the rows, or mostly empty ones.
  const auto first_row = std::ranges::find_if(best.rows, [&](const Row& row) {
    return row.fields.size() + 1 >= field_count &&
           2 * row.count_values() > std::min<size_t>(field_count, 2 * field_count - 2);
  });
  check_input(first_row != best.rows.end(), "the file has no header: most fields of its first rows are empty");
  const auto rows = std::ranges::subrange(first_row, best.rows.end()) | std::views::transform(&Row::fields) |
                    std::ranges::to<std::vector>();
  const Candidate with_comments = split_head(head, best.dialect.separator, kSampleRowCount);
  if (const auto index = options.has_header == false ? std::nullopt : find_row_number_header(with_comments.rows)) {
    check_input(options.has_header.has_value(),
                "cannot tell whether \"{:.80}\" is a comment or the header; pass --header or --no-header",
                trim_spaces(with_comments.rows[*index].line));
    return build_header_layout(with_comments, *index);
  }
  const auto has_header = options.has_header ? options.has_header : infer_has_header(rows, best.dialect.separator);
  check_input(has_header.has_value(),
              "cannot tell whether \"{:.80}\" is a header or a record; pass --header or --no-header",
              trim_spaces(first_row->line));
  if (has_header == true) {
    if (const auto index = find_commented_header(with_comments, *first_row, rows))
      return build_header_layout(with_comments, *index);
    check_titles(with_comments, *first_row, rows);
    TextLayout layout = build_header_layout(best, first_row - best.rows.begin());
    const auto comment =
        std::ranges::find_if(with_comments.rows, [&](const Row& row) { return has_header_form(row, *first_row); });
    if (comment != with_comments.rows.end()) {
      layout.note = format_text("\"{:.80}\" was read as a comment, and \"{:.80}\" as the header",
                                trim_spaces(comment->line), layout.header_line);
    }
    return layout;
  }
  return build_headerless_layout(best, *first_row, options);
}

}  // namespace

TextLayout detect_text_layout(std::string_view head, const InputOptions& options,
                              const HeaderPredicate& is_known_header) {
  const std::string separators(options.separator ? std::string_view(&*options.separator, 1) : kSeparators);
  if (head.starts_with("%%MatrixMarket")) {
    // The first row has the matrix's dimensions.
    const std::vector<Row> rows = split_head(head, ' ', 1).rows;
    TextLayout layout = infer_layout(head.substr(rows.back().end_offset), separators, options);
    layout.data_offset += rows.back().end_offset;
    return layout;
  }
  if (options.has_header == false) return infer_layout(head, separators, options);
  for (const char separator : separators) {
    const Candidate candidate = split_head(head, separator, kMaxHeaderRowIndex);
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
