#include "base/json_text.h"
#include "base/format.h"

namespace tercet {

void append_json_object(std::string& text, const Json& object, std::string_view name, std::string_view value_text) {
  std::string head = format_json(object);
  head.pop_back();
  if (!value_text.empty()) head += format_text(",{}:", format_json(name));
  text.reserve(text.size() + head.size() + value_text.size() + 1);
  text.append(head).append(value_text).push_back('}');
}

}  // namespace tercet
