#include "base/json.h"

#include <algorithm>

#include "base/error.h"
#include "base/text_encoding.h"

namespace tercet {
namespace {

// Rejects deep nesting and repeated fields. The library's parser takes quadratic time with a callback that does so.
class StructureChecker final : public Json::json_sax_t {
 public:
  explicit StructureChecker(std::string_view description) : description_(description) {}

  bool null() override { return check_depth(); }
  bool boolean(bool /*value*/) override { return check_depth(); }
  bool number_integer(number_integer_t /*value*/) override { return check_depth(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return check_depth(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return check_depth(); }
  bool string(string_t& /*value*/) override { return check_depth(); }
  bool binary(binary_t& /*value*/) override { return check_depth(); }
  bool start_object(size_t /*size*/) override { return open_container(); }
  bool start_array(size_t /*size*/) override { return open_container(); }
  bool end_object() override { return close_container(); }
  bool end_array() override { return close_container(); }
  bool key(string_t& name) override {
    names_.back().push_back(name);
    return true;
  }
  // Json::parse reports the error.
  bool parse_error(size_t /*offset*/, const std::string& /*token*/, const Json::exception& /*error*/) override {
    return false;
  }

 private:
  static constexpr size_t kMaxDepth = 64;

  bool check_depth() const {
    check_input(names_.size() <= kMaxDepth, "{} is nested deeper than {} levels", description_, kMaxDepth);
    return true;
  }

  bool open_container() {
    check_depth();
    names_.emplace_back();
    return true;
  }

  bool close_container() {
    std::ranges::sort(names_.back());
    if (const auto name = std::ranges::adjacent_find(names_.back()); name != names_.back().end())
      throw_error(ErrorCode::kInvalidInput, "an object of {} has the field {:?} twice", description_, *name);
    names_.pop_back();
    return true;
  }

  std::string_view description_;
  std::vector<std::vector<std::string>> names_;  // The fields of each open container.
};

}  // namespace

std::string format_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Json parse_json(std::string_view text, std::string_view description) {
  try {
    StructureChecker checker(description);
    Json::sax_parse(text, &checker);
    return Json::parse(text);
  } catch (const Json::exception& exception) {
    throw_error(ErrorCode::kInvalidInput, "{} is not valid JSON: {}{}", description, exception.what(),
                get_encoding_advice(text));
  }
}

}  // namespace tercet
