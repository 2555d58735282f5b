// The layout of delimited text: how to split its rows, and where its header is.
#pragma once

#include "formats/input/options.h"
#include "formats/input/table.h"

namespace tercet {

struct Dialect {
  char separator = ',';  // A space stands for any run of spaces and tabs.
  char line_end = '\n';
  bool has_quotes = true;     // As in RFC 4180.
  bool is_padded = false;     // Spaces around a field are not part of it.
  bool has_comments = false;  // Every line that starts with comment_prefix is a comment, as in a collector's file.
  char comment_prefix = '#';

  // Removes the first row from `text` and splits it into `fields`. Returns the number of lines that it had.
  // `text_storage` receives the fields that contain an escaped quote.
  size_t split_row(std::string_view& text, std::vector<std::string_view>& fields,
                   std::deque<std::string>& text_storage) const;
  // Returns the size of the complete rows that `text` starts with. `is_record` receives lines that start with
  // comment_prefix; the quotes of those that it rejects are text.
  size_t find_last_row_end(std::string_view text, const std::function<bool(std::string_view)>& is_record) const;
  std::string_view get_first_line(std::string_view text) const { return text.substr(0, text.find(line_end)); }
};

// Returns '\r' if that alone ends the lines of `text`, and otherwise '\n'.
char detect_line_end(std::string_view text);

struct TextLayout {
  Dialect dialect;
  std::vector<std::string> field_names;
  bool has_header = true;
  std::string header_line;
  size_t data_offset = 0;
  size_t title_line_count = 0;  // Lines above the header, other than comments and blank lines.
};

// Returns true if `field_names` is a header that the caller can map.
using HeaderPredicate = std::function<bool(std::span<const std::string> field_names)>;

// Determines the layout from the first lines of a file, after any --skip-lines. Throws kInvalidInput if it is
// ambiguous.
TextLayout detect_text_layout(std::string_view head, const InputOptions& options,
                              const HeaderPredicate& is_known_header);

}  // namespace tercet
