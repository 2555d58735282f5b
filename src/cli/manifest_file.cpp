#include "cli/manifest_file.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "base/error.h"
#include "record/prefix_table.h"

namespace tercet {
namespace {

struct Parameter {
  std::string value;
  bool is_used = false;
};
using Parameters = std::map<std::string, Parameter, std::less<>>;

// Inside a quoted literal of a filter, a value's quotes are doubled, so that it stays one literal.
std::string fill_text(std::string_view text, bool is_filter, Parameters& parameters) {
  std::string output;
  for (size_t begin = 0; (begin = text.find("${")) != std::string_view::npos;) {
    if (text.substr(0, begin).ends_with('$')) {  // "$${" is a literal "${".
      output.append(text.substr(0, begin)).push_back('{');
      text.remove_prefix(begin + 2);
      continue;
    }
    const size_t end = text.find('}', begin);
    if (end == std::string_view::npos) break;
    const std::string_view name = text.substr(begin + 2, end - begin - 2);
    const auto parameter = parameters.find(name);
    check_input(parameter != parameters.end(), "the manifest uses ${{{}}}; pass --param {}=VALUE", name, name);
    output += text.substr(0, begin);
    const bool is_quoted = is_filter && std::ranges::count(output, '\'') % 2 == 1;
    output += is_quoted ? boost::replace_all_copy(parameter->second.value, "'", "''") : parameter->second.value;
    parameter->second.is_used = true;
    text.remove_prefix(end + 1);
  }
  return output += text;
}

// `field` is the name of the nearest enclosing manifest field.
void fill_parameters(Json& value, std::string_view field, Parameters& parameters) {
  if (value.is_object()) {
    Json object = Json::object();
    for (const auto& [key, child] : value.items()) {
      const std::string filled_key = fill_text(key, /*is_filter=*/false, parameters);
      check_input(!object.contains(filled_key), "with its parameters, the manifest repeats the field {:?}", filled_key);
      object[filled_key] = std::move(child);
    }
    value = std::move(object);
  }
  if (value.is_structured()) {
    for (const auto& [key, child] : value.items()) {
      fill_parameters(child, value.is_array() || field == "where" ? field : key, parameters);
    }
  }
  if (!value.is_string()) return;
  const std::string text = value;
  const std::string filled_text = fill_text(text, field == "where", parameters);
  check_input(field != "where" || filled_text == text || !boost::all(filled_text, boost::is_space()),
              "with its parameters, the filter {:?} is empty; to read every record, omit the field \"where\"", text);
  const bool is_text_field =
      field == "name" || field == "dataset" || field == "where" || field == "values" || field == "file";
  const Json number = filled_text == text || is_text_field ? Json() : Json::parse(filled_text, nullptr, false);
  value = number.is_number() ? number : Json(filled_text);
}

// Replaces each table's `file` by its `content`. parse_manifest reports any other form.
void embed_tables(Json& manifest, const Path& directory) {
  if (!manifest.contains("tables") || !manifest["tables"].is_object()) return;
  for (Json& table : manifest["tables"]) {
    if (!table.contains("file") || !table["file"].is_string() || table.contains("content")) continue;
    const Path path = directory / table["file"].get<std::string>();
    std::string content = read_input_file(path);
    try {
      parse_prefix_table(content);  // Before the request's JSON replaces invalid UTF-8.
    } catch (const Error& error) {
      throw_error(error.get_code(), "{}: {}", path.string(), error.what());
    }
    table.erase("file");
    table["content"] = std::move(content);
  }
}

}  // namespace

std::string read_input_file(const Path& path) {
  try {
    return read_file(path);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidInput, error.what());
  }
}

Json read_manifest_file(const Path& path, const std::vector<std::string>& parameters,
                        std::vector<std::string>& warnings) {
  Parameters values;
  for (const std::string& parameter : parameters) {
    const size_t separator = parameter.find('=');
    check_input(separator != std::string::npos, "--param \"{}\" is not of the form NAME=VALUE", parameter);
    values[parameter.substr(0, separator)].value = parameter.substr(separator + 1);
  }
  Json manifest = parse_json(read_input_file(path == "-" ? "/dev/stdin" : path), path.string());
  fill_parameters(manifest, "", values);
  embed_tables(manifest, path.parent_path());
  for (const auto& [name, parameter] : values) {
    if (!parameter.is_used)
      warnings.push_back(format_text("--param {0} is unused: the manifest has no ${{{0}}}", name));
  }
  return manifest;
}

}  // namespace tercet
