#include "base/text_encoding.h"

#include <boost/nowide/utf/utf.hpp>

namespace tercet {

bool is_utf8(std::string_view text) {
  namespace utf = boost::nowide::utf;
  for (const char* cursor = text.begin(); cursor != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(cursor, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) return false;
  }
  return true;
}

std::string_view get_encoding_advice(std::string_view text) {
  using namespace std::string_view_literals;
  if (text.starts_with("\xff\xfe\0\0"sv) || text.starts_with("\0\0\xfe\xff"sv))
    return "; it is UTF-32, so pipe the text through: iconv -f UTF-32 -t UTF-8";
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    return "; it is UTF-16, so pipe the text through: iconv -f UTF-16 -t UTF-8";
  if (text.contains('\0')) {
    return "; it has NUL bytes, as UTF-16LE, UTF-16BE, UTF-32LE and UTF-32BE do, so pipe the text through: iconv -f "
           "ENCODING -t UTF-8";
  }
  if (is_utf8(text)) return {};
  return "; it is not UTF-8 but in an encoding such as Windows-1252 or Latin-1, so pipe the text through: iconv -f "
         "ENCODING -t UTF-8";
}

}  // namespace tercet
