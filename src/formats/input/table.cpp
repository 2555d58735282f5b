#include "formats/input/table.h"

#include <arrow/array/array_base.h>

#include <algorithm>

#include "base/error.h"
#include "formats/input/arrow_column.h"
#include "formats/input/input_files.h"

namespace tercet {
namespace {

bool is_name_character(char character) {
  const auto byte = static_cast<unsigned char>(character);
  return byte >= 0x80 || std::isalnum(byte);
}

}  // namespace

std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const char character : name) {
    if (is_name_character(character)) normalized += static_cast<char>(std::tolower(static_cast<uint8_t>(character)));
  }
  return normalized;
}

std::vector<size_t> match_field_name(std::span<const std::string> field_names, std::string_view name) {
  const std::string normalized = normalize_name(name);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < field_names.size(); ++index) {
    const std::string& field_name = field_names[index];
    if (normalized.empty() ? field_name == name : normalize_name(field_name) == normalized) indexes.push_back(index);
  }
  return indexes;
}

void FieldBatch::reset_texts(const std::vector<bool>& is_field_selected) {
  row_count = 0;
  arrays.clear();
  text_storage.clear();
  line_numbers.resize(kMaxTextRowCount);
  texts.resize(is_field_selected.size());
  for (size_t index = 0; index < texts.size(); ++index)
    texts[index].resize(is_field_selected[index] ? kMaxTextRowCount : 0);
}

std::span<std::string_view> FieldBatch::get_texts(size_t field_index) {
  if (texts[field_index].empty() && row_count > 0) {
    texts[field_index] = render_texts(*arrays[field_index], text_storage.emplace_back());
  }
  return std::span(texts[field_index]).first(row_count);
}

bool FieldBatch::has_texts(size_t field_index) const {
  const arrow::Array* array = find_array(field_index);
  return array == nullptr || array->num_fields() == 0;
}

std::string FieldBatch::describe_row(size_t row) const {
  return line_numbers.empty() ? format_text("row {}", first_row_number + row)
                              : format_text("line {}", line_numbers[row]);
}

std::optional<size_t> Table::find_field(std::string_view name) const {
  std::vector<size_t> indexes = match_field_name(field_names, name);
  if (indexes.empty()) return std::nullopt;
  const size_t match_count = indexes.size();
  if (match_count > 1) std::erase_if(indexes, [&](size_t index) { return field_names[index] != name; });
  check_input(indexes.size() == 1, "{} fields are named \"{}\"; rename or remove all but one", match_count, name);
  return indexes[0];
}

std::optional<size_t> Table::select_field(std::string_view name) {
  auto index = find_field(name);
  if (!index && has_optional_fields) {
    index = field_names.size();
    const std::vector<size_t> nested_indexes = match_field_name(nested_field_names, name);
    field_names.emplace_back(nested_indexes.size() == 1 ? nested_field_names[nested_indexes[0]] : name);
    is_field_selected.push_back(false);
  }
  if (index) is_field_selected[*index] = true;
  return index;
}

std::optional<size_t> Table::select_exact_field(std::string_view name) {
  const size_t index = std::ranges::find(field_names, name) - field_names.begin();
  if (index == field_names.size()) {
    if (!has_optional_fields) return std::nullopt;
    field_names.emplace_back(name);
    is_field_selected.push_back(false);
  }
  is_field_selected[index] = true;
  exact_field_indexes.insert(index);
  return index;
}

std::vector<std::string> Table::list_known_names() const {
  std::vector<std::string> names = field_names;
  names.append_range(nested_field_names);
  return names;
}

bool Table::has_field(std::string_view name) const {
  return !match_field_name(field_names, name).empty() || !match_field_name(nested_field_names, name).empty();
}

void Table::add_constant_field(const PartitionField& field) {
  size_t index = std::ranges::find(field_names, field.name) - field_names.begin();
  if (!field.is_logged && has_field(field.name)) {
    const std::vector<size_t> indexes = match_field_name(field_names, field.name);
    if (!has_optional_fields || indexes.size() != 1) return;
    index = indexes[0];
  }
  if (!field.is_logged && has_optional_fields) fallback_field_indexes_.insert(index);
  constant_fields_.emplace(index, field.value);
  if (field.is_string) string_field_indexes.insert(index);
  if (index < field_names.size()) return;
  field_names.push_back(field.name);
  is_field_selected.push_back(false);
}

void Table::fill_constant_fields(FieldBatch& batch) const {
  batch.texts.resize(field_names.size());
  if (!batch.arrays.empty()) batch.arrays.resize(field_names.size());
  for (const auto& [index, value] : constant_fields_) {
    if (!batch.arrays.empty()) batch.arrays[index] = nullptr;
    if (!is_field_selected[index]) continue;
    const std::string_view text = value ? std::string_view(*value) : kNullText;
    if (fallback_field_indexes_.contains(index)) {
      const auto is_absent = [](std::string_view own_text) { return own_text.data() == nullptr; };
      std::ranges::replace_if(batch.get_texts(index), is_absent, text);
    } else {
      batch.texts[index].assign(batch.row_count, text);
    }
  }
}

FieldBatch Table::read_sample() {
  is_field_selected.assign(field_names.size(), true);
  FieldBatch sample = read_first_rows();
  fill_constant_fields(sample);
  is_field_selected.assign(field_names.size(), false);
  return sample;
}

void Table::set_field_names(std::vector<std::string> names) {
  constexpr size_t kMaxFieldCount = 4096;
  check_input(names.size() <= kMaxFieldCount, "the input has {} fields; the limit is {}", names.size(), kMaxFieldCount);
  has_known_fields = !names.empty();
  stored_field_count = names.size();
  field_names = std::move(names);
  is_field_selected.assign(field_names.size(), false);
}

}  // namespace tercet
