#include "planning/job.h"

namespace tercet {
namespace {

template <class T>
T read_scalar(FieldReader& reader, const std::string& name, std::optional<T> default_value,
              bool (Json::*has_type)() const noexcept, std::string_view type_name) {
  if (!reader.has_field(name) && default_value) return *default_value;
  return reader.read_field(name, [&](const Json& value) {
    check_input((value.*has_type)(), "expected {}, found {:.80}", type_name, format_json(value));
    return value.get<T>();
  });
}

}  // namespace

bool FieldReader::has_field(const std::string& name) {
  read_names_.insert(name);
  return fields_.contains(name) && !fields_[name].is_null();
}

std::string FieldReader::read_string(const std::string& name, std::optional<std::string> default_value) {
  return read_scalar(*this, name, std::move(default_value), &Json::is_string, "a string");
}

double FieldReader::read_number(const std::string& name, std::optional<double> default_value) {
  return read_scalar(*this, name, default_value, &Json::is_number, "a number");
}

uint64_t FieldReader::read_unsigned(const std::string& name, std::optional<uint64_t> default_value) {
  return read_scalar(*this, name, default_value, &Json::is_number_unsigned, "a non-negative integer");
}

bool FieldReader::read_boolean(const std::string& name, bool default_value) {
  return read_scalar<bool>(*this, name, default_value, &Json::is_boolean, "true or false");
}

double FieldReader::read_fraction(const std::string& name, std::optional<double> default_value) {
  const double value = read_number(name, default_value);
  check_input(value > 0 && value < 1, "field \"{}\": {} is not strictly between 0 and 1", name, value);
  return value;
}

std::vector<std::string> FieldReader::read_strings(const std::string& name) {
  return read_field(name, [](const Json& value) {
    check_input(value.is_array() && !value.empty() && std::ranges::all_of(value, &Json::is_string),
                "expected a non-empty array of strings, found {:.80}", format_json(value));
    return value.get<std::vector<std::string>>();
  });
}

Json FieldReader::get_unread_fields() const {
  Json unread_fields = Json::object();
  for (const auto& [name, value] : fields_.items()) {
    if (!read_names_.contains(name)) unread_fields[name] = value;
  }
  return unread_fields;
}

void FieldReader::reject_unread_fields() const {
  const Json unread_fields = get_unread_fields();
  if (!unread_fields.empty()) {
    throw_error(ErrorCode::kInvalidInput, "field \"{}\" is unknown", unread_fields.begin().key());
  }
}

}  // namespace tercet
