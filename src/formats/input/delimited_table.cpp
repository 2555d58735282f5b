#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>

#include "base/text_encoding.h"
#include "formats/input/readers.h"
#include "formats/input/text_table.h"

namespace tercet {
namespace {

enum class LineKind : uint8_t { kComment, kRecord, kAmbiguous };

bool is_blank(std::string_view text) { return trim_spaces(text).empty(); }

class DelimitedTable final : public TextTable {
 public:
  DelimitedTable(std::shared_ptr<ByteStream> stream, const InputOptions& options,
                 const std::function<TextLayout(std::string_view)>& detect_layout)
      : TextTable(std::move(stream), options.allows_truncation) {
    std::string_view head = stream_->peek_bytes(kHeadSize);
    if (head.size() == kHeadSize) head = head.substr(0, head.find_last_of("\r\n") + 1);
    check_input(!head.empty(), "the first line exceeds {} bytes", kHeadSize);
    TextLayout layout = detect_layout(head);
    dialect_ = layout.dialect;
    header_line_ = layout.header_line;
    has_header = layout.has_header;
    has_header_line = !header_line_.empty();
    is_delimited_text = true;
    is_space_separated = dialect_.separator == ' ';
    line_end_ = dialect_.line_end;
    format_name = dialect_.separator == ' '    ? "space-separated text"
                  : dialect_.separator == '\t' ? "tab-separated text"
                                               : format_text("text separated by '{}'", dialect_.separator);
    set_field_names(std::move(layout.field_names));
    estimated_row_size = static_cast<double>(head.size()) / (count_character(head, line_end_) + 1);
    if (layout.title_line_count > 0) preamble_counts_["above the header"] = layout.title_line_count;
    for (const auto line : head.substr(0, layout.data_offset) | std::views::split(line_end_)) {
      const std::string_view text(line);
      if (!dialect_.has_comments && text.starts_with(dialect_.comment_prefix) && trim_spaces(text) != header_line_)
        ++preamble_counts_["comment"];
    }
    if (!options.schema && has_header_line && !header_line_.starts_with(dialect_.comment_prefix))
      has_label_in_first_field = has_mostly_prefixed_rows(head.substr(layout.data_offset));
    if (const size_t size = has_header_line ? measure_underline(head.substr(layout.data_offset)) : 0; size > 0) {
      layout.data_offset += size;
      preamble_counts_["underline"] = 1;
    }
    is_empty = trim_spaces(head.substr(layout.data_offset)).empty();
    line_number_ += count_character(head.substr(0, layout.data_offset), line_end_);
    stream_->skip_bytes(layout.data_offset);
  }

 private:
  size_t find_chunk_end(std::string_view text) const override {
    const auto find_row_end = [this](std::string_view rows) {
      return dialect_.find_last_row_end(
          rows, [this](std::string_view line) { return classify_line(line) == LineKind::kRecord; });
    };
    const size_t end = find_row_end(text);
    if (!has_header_line || end == 0) return end;
    // A row that may be a repeated header stays with its underline.
    const std::string_view rows = text.substr(0, end - 1), last_line = rows.substr(rows.rfind(line_end_) + 1);
    const std::string& name =
        *std::ranges::max_element(field_names | std::views::take(stored_field_count), {}, &std::string::size);
    if (trim_spaces(last_line) != header_line_ && !boost::icontains(last_line, name)) return end;
    const size_t previous_end = find_row_end(text.substr(0, end - 1));
    return previous_end > 0 ? previous_end : end;
  }

  bool matches_field_count(std::span<const std::string_view> fields) const {
    return fields.size() >= stored_field_count && std::ranges::all_of(fields.subspan(stored_field_count), is_blank);
  }

  std::vector<std::string_view> split_without_quotes(std::string_view line) const {
    Dialect unquoted_dialect = dialect_;
    unquoted_dialect.has_quotes = false;
    std::vector<std::string_view> fields;
    std::deque<std::string> text_storage;
    unquoted_dialect.split_row(line, fields, text_storage);
    return fields;
  }

  // Returns true if at least half of the complete rows start with the comment prefix. As records, they would make the
  // first column's inferred type a string.
  bool has_mostly_prefixed_rows(std::string_view rows) const {
    size_t row_count = 0;
    size_t prefixed_row_count = 0;
    for (const auto characters : rows | std::views::split(line_end_)) {
      const std::string_view line(characters);
      if (!matches_field_count(split_without_quotes(line))) continue;
      ++row_count;
      prefixed_row_count += line.starts_with(dialect_.comment_prefix) ? 1 : 0;
    }
    return prefixed_row_count > 0 && 2 * prefixed_row_count >= row_count;
  }

  // `line` starts with the comment prefix. docs/input.md has the rule, under "Comments".
  LineKind classify_line(std::string_view line) const {
    if (dialect_.has_comments) return LineKind::kComment;
    std::vector<std::string_view> fields;
    std::deque<std::string> text_storage;
    try {
      std::string_view text = line;
      dialect_.split_row(text, fields, text_storage);
      if (!matches_field_count(fields)) return LineKind::kComment;
    } catch (const Error&) {
      // With fewer fields, the line can be a row whose quoted field continues below.
      if (fields.size() >= stored_field_count) return LineKind::kComment;
    }
    const size_t text_offset = line.find_first_not_of(dialect_.comment_prefix);
    const bool has_space = text_offset == line.npos || is_blank(line.substr(text_offset, 1));
    if ((has_header_line || has_label_in_first_field) && !has_space) return LineKind::kRecord;
    if (!has_header_line && has_space) return LineKind::kComment;
    return has_label_in_first_field || !is_field_selected[0] ? LineKind::kAmbiguous : LineKind::kComment;
  }

  // Returns true if the header starts with the comment prefix, and `line` repeats it. Throws as is_header does, below
  // any header.
  bool is_commented_header(std::string_view line) const {
    if (dialect_.has_comments || !has_header_line) return false;
    if (line == header_line_) return true;
    while (line.starts_with(dialect_.comment_prefix)) line.remove_prefix(1);
    std::string names(line);
    std::erase(names, '"');
    const std::vector<std::string_view> fields = split_without_quotes(names);
    return matches_field_count(fields) && is_header(fields, /*can_be_values=*/false) &&
           header_line_.starts_with(dialect_.comment_prefix);
  }

  // Most space-separated text has no quoting, so the quotes that join the lines of `row` may be text in two rows.
  void check_joined_lines(std::string_view row) const {
    row = trim_spaces(row);
    const std::string_view first_line = dialect_.get_first_line(row);
    check_input(!matches_field_count(split_without_quotes(first_line)) ||
                    !matches_field_count(split_without_quotes(row.substr(row.rfind(line_end_) + 1))),
                "cannot tell whether the quote in '{:.80}' is text or opens a field of several lines; enclose a field "
                "that starts with a quote in quotes and double its own, or use another separator",
                trim_spaces(first_line));
  }

  // Removes the first line of `text` and returns true, if it is a comment. Throws if it is ambiguous.
  bool skip_comment(std::string_view& text, ChunkContext& context) const {
    if (!text.starts_with(dialect_.comment_prefix)) return false;
    const std::string_view line = dialect_.get_first_line(text);
    const std::string_view content = trim_spaces(line);
    const bool is_repeated_header = is_commented_header(content);
    const LineKind kind = is_repeated_header ? LineKind::kComment : classify_line(line);
    if (kind == LineKind::kRecord) return false;
    check_input(kind == LineKind::kComment,
                "cannot tell whether \"{:.80}\" is a comment or a record; remove the line, or quote its first field",
                content);
    check_input(!line.starts_with("#fields") || content == header_line_,
                "this #fields line differs from the first; ingest the logs as separate files");
    if (is_repeated_header) {
      context.count_skipped_row("repeated header");
    } else if (read_trailer_line) {
      read_trailer_line(content | std::views::split(dialect_.separator) |
                        std::views::transform([](auto field) { return std::string_view(field); }) |
                        std::ranges::to<std::vector>());
    } else {
      context.count_skipped_row("comment");
    }
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    return true;
  }

  void decode_batch(std::string_view& text, uint64_t& line_number, ChunkContext& context) const override {
    FieldBatch& batch = context.batch;
    std::vector<size_t> selected_indexes;
    for (size_t index = 0; index < stored_field_count; ++index) {
      if (is_field_selected[index]) selected_indexes.push_back(index);
    }
    std::vector<std::string_view> fields;
    try {
      while (!text.empty() && batch.row_count < FieldBatch::kMaxTextRowCount) {
        // Each of several concatenated files can have the mark.
        if (text.starts_with(kByteOrderMark) && !is_export_part) text.remove_prefix(kByteOrderMark.size());
        if (skip_comment(text, context)) {
          ++line_number;
          continue;
        }
        const std::string_view row_start = text;
        const size_t line_count = dialect_.split_row(text, fields, batch.text_storage);
        const std::string_view row = row_start.substr(0, row_start.size() - text.size());
        if (line_count > 1 && dialect_.separator == ' ') check_joined_lines(row);
        if (is_record(row, fields, context)) {
          for (const size_t index : selected_indexes) batch.texts[index][batch.row_count] = fields[index];
          batch.line_numbers[batch.row_count++] = line_number;
        } else if (const size_t size = is_repeated_header(row, fields) ? measure_underline(text) : 0; size > 0) {
          text.remove_prefix(size);
          context.count_skipped_row("underline");
          ++line_number;
        }
        line_number += line_count;
      }
    } catch (const Error& error) {
      throw_error(error.get_code(), "line {}: {}", line_number, error.what());
    }
  }

  // Ignores quotes, spaces and letter case. Throws if `fields` are the header's names in another order.
  bool is_header(std::span<const std::string_view> fields, bool can_be_values = true) const {
    const auto names = std::span(field_names).first(stored_field_count);
    const auto values = fields.first(stored_field_count) | std::views::transform(trim_spaces);
    const auto is_same_name = [](std::string_view left, std::string_view right) {
      return equals_ignoring_case(left, right);
    };
    if (std::ranges::none_of(names, std::bind_front(is_same_name, values[0]))) return false;
    // A single name, or names that are all short, can also be values.
    if (names.size() == 1 || (can_be_values && std::ranges::max(names, {}, &std::string::size).size() <= 2))
      return std::ranges::equal(values, names);
    if (std::ranges::equal(values, names, is_same_name)) return true;
    check_input(!std::ranges::is_permutation(values, names, is_same_name),
                "this header has the fields in another order than the first; ingest the parts as separate files");
    return false;
  }

  bool is_repeated_header(std::string_view row, std::span<const std::string_view> fields) const {
    return has_header_line && (trim_spaces(row) == header_line_ || (matches_field_count(fields) && is_header(fields)));
  }

  // PowerShell and sqlcmd write dashes below each name, at least as many as it has characters, and others write equals
  // signs. Fewer than three also stand for a missing value. In Markdown, any number can have colons around it.
  bool is_underline(std::span<const std::string_view> fields) const {
    constexpr size_t kMinDashCount = 3;
    const bool is_markdown = dialect_.separator == '|' && header_line_.starts_with('|');
    size_t max_dash_count = 0;
    bool has_operator = false;  // Such as ==, which is a value unless each field is as long as its name.
    bool has_name_lengths = true;
    for (const auto& [field, name] : std::views::zip(fields.first(stored_field_count), field_names)) {
      const std::string_view text = trim_spaces(field);
      const auto starts_character = [](uint8_t byte) { return byte >> 6 != 2; };
      const auto name_length = std::ranges::count_if(name, starts_character);
      if (text.find_first_not_of(is_markdown ? "-:" : "-=") != text.npos ||
          (!is_markdown && std::ssize(text) < name_length))
        return false;
      has_operator |= text.size() < kMinDashCount && text.contains('=');
      has_name_lengths &= std::ssize(text) == name_length;
      max_dash_count = std::max(max_dash_count, text.size());
    }
    return max_dash_count >= kMinDashCount && (!has_operator || has_name_lengths);
  }

  // `text` follows a header. Returns the size of its first line if that is an underline, and otherwise 0.
  size_t measure_underline(std::string_view text) const {
    const std::string_view line = dialect_.get_first_line(text);
    const std::vector<std::string_view> fields = split_without_quotes(line);
    return matches_field_count(fields) && is_underline(fields) ? std::min(line.size() + 1, text.size()) : 0;
  }

  // Returns false for a row to skip, and throws for a malformed one.
  bool is_record(std::string_view row, std::span<const std::string_view> fields, ChunkContext& context) const {
    const size_t field_count = stored_field_count;
    const bool has_field_count = matches_field_count(fields);
    // An export quotes its strings.
    const bool is_verbatim = has_field_count && is_any_row_a_record && (is_export_part || row.starts_with('"'));
    if (is_verbatim && !is_blank(row) && (is_export_part || trim_spaces(row) != header_line_)) return true;
    if (std::ranges::all_of(fields, is_blank)) {
      context.count_skipped_row("blank");
      return false;
    }
    if (is_repeated_header(row, fields)) {
      context.count_skipped_row("repeated header");
      return false;
    }
    if ((!has_field_count || fields[field_count - 1].empty()) && read_trailer_line && read_trailer_line(fields))
      return false;
    if (requires_line_end && !row.ends_with('\n') && !row.ends_with('\r')) {
      check_input(allows_truncation_, "{}", kMissingLineEndMessage);
      context.count_skipped_row(kTruncatedRowReason);
      return false;
    }
    if (has_field_count) return true;
    throw_error(ErrorCode::kInvalidInput, "expected {} fields of {}, found {}: \"{:.80}\"{}", field_count, format_name,
                fields.size(), trim_spaces(row.substr(0, row.find('\0'))), get_encoding_advice(row));
  }

  Dialect dialect_;
  std::string header_line_;
};

}  // namespace

std::unique_ptr<Table> open_delimited_table(std::shared_ptr<ByteStream> stream, const InputOptions& options,
                                            const std::function<TextLayout(std::string_view)>& detect_layout) {
  return std::make_unique<DelimitedTable>(std::move(stream), options, detect_layout);
}

}  // namespace tercet
