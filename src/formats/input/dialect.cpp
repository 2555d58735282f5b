#include "formats/input/dialect.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/error.h"
#include "formats/input/character_scanner.h"

namespace tercet {
namespace {

constexpr char kQuote = '"';

// Returns true if the quote at `offset` is the first character of its field. Elsewhere, a quote is text.
bool is_opening_quote(const Dialect& dialect, std::string_view text, size_t offset) {
  if (dialect.separator == ' ') return offset == 0 || trim_spaces(text.substr(offset - 1, 1)).empty();
  while (dialect.is_padded && offset > 0 && text[offset - 1] == ' ') --offset;
  return offset == 0 || text[offset - 1] == dialect.separator || text[offset - 1] == dialect.line_end;
}

struct QuotedField {
  size_t closing_offset = 0;  // The text's size if the quote is not closed.
  size_t line_end_count = 0;
  bool has_escapes = false;
};

// Advances `scanner` from an opening quote to the closing one.
QuotedField scan_quoted_field(const Dialect& dialect, std::string_view text, CharacterScanner& scanner) {
  QuotedField field;
  size_t& offset = field.closing_offset;
  while ((offset = scanner.find_next()) < text.size()) {
    field.line_end_count += text[offset] == dialect.line_end ? 1 : 0;
    if (text[offset] != kQuote) continue;
    if (offset + 1 == text.size() || text[offset + 1] != kQuote) break;
    field.has_escapes = true;
    scanner.find_next();
  }
  return field;
}

// Returns the value of the field whose opening quote is at `offset`.
std::string_view unquote_field(std::string_view row, size_t offset, const QuotedField& quoted, size_t field_index,
                               std::deque<std::string>& text_storage) {
  check_input(quoted.closing_offset < row.size(), "field {} has no closing quote", field_index + 1);
  const std::string_view field = row.substr(offset + 1, quoted.closing_offset - offset - 1);
  if (!quoted.has_escapes) return field;
  return text_storage.emplace_back(boost::replace_all_copy(std::string(field), "\"\"", "\""));
}

// Returns the number of lines.
size_t split_at_spaces(const Dialect& dialect, std::string_view& text, std::vector<std::string_view>& fields,
                       std::deque<std::string>& text_storage) {
  const auto is_space = [&](char character) {
    return character == ' ' || character == '\t' || character == '\r' || character == dialect.line_end;
  };
  size_t line_count = 1;
  while (!text.empty() && text[0] != dialect.line_end) {
    size_t size = 1;
    if (dialect.has_quotes && text[0] == kQuote) {
      CharacterScanner scanner(text, {kQuote, dialect.line_end, dialect.line_end, dialect.line_end});
      scanner.find_next();
      const QuotedField quoted = scan_quoted_field(dialect, text, scanner);
      fields.push_back(unquote_field(text, 0, quoted, fields.size(), text_storage));
      line_count += quoted.line_end_count;
      size = quoted.closing_offset + 1;
      check_input(size == text.size() || is_space(text[size]), "field {} has text after its closing quote",
                  fields.size());
    } else if (!is_space(text[0])) {
      size = std::ranges::find_if(text, is_space) - text.begin();
      fields.push_back(text.substr(0, size));
    }
    text.remove_prefix(size);
  }
  text.remove_prefix(text.empty() ? 0 : 1);
  return line_count;
}

}  // namespace

char detect_line_end(std::string_view text) {
  const std::string_view content = trim_spaces(text);
  return !content.contains('\n') && (content.contains('\r') || text.ends_with('\r')) ? '\r' : '\n';
}

size_t Dialect::split_row(std::string_view& text, std::vector<std::string_view>& fields,
                          std::deque<std::string>& text_storage) const {
  fields.clear();
  if (separator == ' ') return split_at_spaces(*this, text, fields, text_storage);
  const std::string_view row = text;
  CharacterScanner scanner(row, {separator, line_end, has_quotes ? kQuote : line_end, line_end});
  size_t line_count = 1;
  for (size_t start = 0;;) {
    size_t offset = scanner.find_next();
    std::optional<std::string_view> field;
    size_t closing_offset = 0;
    if (offset < row.size() && row[offset] == kQuote && is_opening_quote(*this, row, offset)) {
      const QuotedField quoted = scan_quoted_field(*this, row, scanner);
      closing_offset = quoted.closing_offset;
      line_count += quoted.line_end_count;
      field = unquote_field(row, offset, quoted, fields.size(), text_storage);
    }
    while (offset < row.size() && row[offset] == kQuote) offset = scanner.find_next();
    const bool is_last = offset == row.size() || row[offset] == line_end;
    if (field) {
      check_input(trim_spaces(row.substr(closing_offset + 1, offset - closing_offset - 1)).empty(),
                  "field {} has text after its closing quote", fields.size() + 1);
      fields.push_back(*field);
    } else {
      std::string_view unquoted(row.data() + start, offset - start);
      // Python's csv module ends rows with CR CR LF in a Windows text file.
      while (is_last && unquoted.ends_with('\r')) unquoted.remove_suffix(1);
      fields.push_back(is_padded ? trim_spaces(unquoted) : unquoted);
    }
    start = offset + 1;
    if (is_last) {
      text.remove_prefix(std::min(start, row.size()));
      return line_count;
    }
  }
}

size_t Dialect::find_last_row_end(std::string_view text, const std::function<bool(std::string_view)>& is_record) const {
  if (!has_quotes || !text.contains(kQuote)) return text.rfind(line_end) + 1;
  CharacterScanner scanner(text, {kQuote, line_end, line_end, line_end});
  const auto starts_with_comment = [&](std::string_view rows) {
    return rows.starts_with(comment_prefix) && !is_record(get_first_line(rows));
  };
  size_t row_end = 0;
  bool is_comment = starts_with_comment(text);
  for (size_t offset = scanner.find_next(); offset < text.size(); offset = scanner.find_next()) {
    if (text[offset] == line_end) {
      row_end = offset + 1;
      is_comment = starts_with_comment(text.substr(row_end));
    } else if (!is_comment && is_opening_quote(*this, text, offset)) {
      scan_quoted_field(*this, text, scanner);
    }
  }
  return row_end;
}

}  // namespace tercet
