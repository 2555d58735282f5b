#include "base/json.h"

#include <algorithm>

#include "base/error.h"
#include "base/text_encoding.h"

namespace tercet {

std::string format_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Json parse_json(std::string_view text, std::string_view description) {
  constexpr int kMaxDepth = 64;
  std::vector<std::vector<std::string>> names(kMaxDepth + 2);  // Of the open object at each depth.
  try {
    return Json::parse(text, [&](int depth, Json::parse_event_t event, const Json& value) {
      check_input(depth <= kMaxDepth, "{} is nested deeper than {} levels", description, kMaxDepth);
      if (event == Json::parse_event_t::key) names[depth].push_back(value);
      if (event == Json::parse_event_t::object_end) {
        std::vector<std::string>& member_names = names[depth + 1];
        if (member_names.size() != value.size()) {
          std::ranges::sort(member_names);
          throw_error(ErrorCode::kInvalidInput, "an object of {} has the field {:?} twice", description,
                      *std::ranges::adjacent_find(member_names));
        }
        member_names.clear();
      }
      return true;
    });
  } catch (const Json::exception& exception) {
    throw_error(ErrorCode::kInvalidInput, "{} is not valid JSON: {}{}", description, exception.what(),
                get_encoding_advice(text));
  }
}

}  // namespace tercet
