#pragma once

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <utility>

#include "base/error.h"
#include "record/digit_scanner.h"

namespace tercet {

inline void check_filter_size(std::string_view where, size_t max_size) {
  check_input(where.size() <= max_size, "the expression has {} bytes; the limit is {}", where.size(), max_size);
}

// The base of the parsers of `where` expressions.
class FilterTokenizer {
 public:
  explicit FilterTokenizer(std::string_view text) : text_(text) {}

 protected:
  enum class TokenKind : uint8_t { kEnd, kName, kQuotedName, kNumber, kText, kSymbol };

  struct Token {
    TokenKind kind = TokenKind::kEnd;
    std::string text;
    size_t offset = 0;
    bool is_name() const { return kind == TokenKind::kName || kind == TokenKind::kQuotedName; }
  };

  // Reads the first token and returns `parse()`. Adds the position to any error.
  template <class Parse>
  auto parse_with_position(Parse parse) {
    try {
      read_token();
      return parse();
    } catch (const Error& error) {
      throw_error(error.get_code(), "at position {}: {}", error_offset_ + 1, error.what());
    }
  }

  static bool is_name_character(char character) {
    return std::isalnum(static_cast<unsigned char>(character)) || character == '_';
  }

  // Replaces token_ with the next token, and returns the previous one.
  Token read_token() {
    offset_ = std::min(text_.find_first_not_of(" \t\r\n", offset_), text_.size());
    Token previous = std::exchange(token_, {.offset = offset_});
    error_offset_ = offset_;
    const std::string_view rest = text_.substr(offset_);
    if (rest.empty()) return previous;
    if (rest[0] == '\'' || rest[0] == '"') {
      read_quoted_token(rest[0]);
      return previous;
    }
    size_t length = 1;
    if (is_digit(rest[0]) || std::string_view("+-.").contains(rest[0])) {
      token_.kind = TokenKind::kNumber;
      while (length < rest.size() &&
             (is_name_character(rest[length]) || std::string_view("+-.:/").contains(rest[length]))) {
        ++length;
      }
    } else if (is_name_character(rest[0])) {
      token_.kind = TokenKind::kName;
      length = std::ranges::find_if_not(rest, is_name_character) - rest.begin();
    } else {
      token_.kind = TokenKind::kSymbol;
      length = std::clamp<size_t>(rest.find_first_not_of("<>=!&|"), 1, rest.size());
    }
    token_.text = rest.substr(0, length);
    offset_ += length;
    return previous;
  }

  // A doubled quote stands for one quote.
  void read_quoted_token(char quote) {
    token_.kind = quote == '\'' ? TokenKind::kText : TokenKind::kQuotedName;
    while (true) {
      const size_t end = text_.find(quote, offset_ + 1);
      check_input(end != std::string_view::npos, "the closing {} is missing", quote);
      token_.text += text_.substr(offset_ + 1, end - offset_ - 1);
      offset_ = end + 1;
      if (!text_.substr(offset_).starts_with(quote)) return;
      token_.text += quote;
    }
  }

  void check_token(bool condition, std::string_view expected) {
    if (condition) return;
    error_offset_ = token_.offset;
    throw_error(ErrorCode::kInvalidInput, "expected {}, found {}", expected,
                token_.kind == TokenKind::kEnd ? "the end" : format_text("\"{:.80}\"", token_.text));
  }

  // Consumes the keyword or symbol `text` if it is next.
  bool accept_token(std::string_view text) {
    const bool is_match =
        (token_.kind == TokenKind::kName || token_.kind == TokenKind::kSymbol) && boost::iequals(token_.text, text);
    if (is_match) read_token();
    return is_match;
  }

  void expect_token(std::string_view text) { check_token(accept_token(text), format_text("\"{}\"", text)); }

  std::string_view text_;
  Token token_;
  size_t offset_ = 0;  // The end of token_.
  size_t error_offset_ = 0;
};

}  // namespace tercet
