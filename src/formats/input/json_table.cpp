#include <simdjson.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "base/text_encoding.h"
#include "formats/input/embedded_rows.h"
#include "formats/input/flow_formats.h"
#include "formats/input/json_text.h"
#include "formats/input/readers.h"
#include "formats/input/text_table.h"

namespace tercet {
namespace {

namespace ondemand = simdjson::ondemand;

// A member should stay in registers. Unwrapping it, or passing it to a function that is not inlined, copies it through
// memory, and that copy stalls on store forwarding for a third of the time.
using Member = simdjson::simdjson_result<ondemand::field>;

constexpr size_t kNotFound = std::string_view::npos;
constexpr size_t kMaxNestingDepth = 8;  // Of the keys that are listed in nested_field_names.
constexpr size_t kMaxNestedFieldCount = 4096;
constexpr size_t kMaxUnstoredKeyCount = 200;

// Returns a string's content, and any other value as written, so that numbers keep every digit.
std::string_view read_value_text(ondemand::value value, std::deque<std::string>& text_storage) {
  const ondemand::json_type type = value.type();
  if (type == ondemand::json_type::null && value.is_null()) return kNullText;
  const bool is_container = type == ondemand::json_type::object || type == ondemand::json_type::array;
  const std::string_view text = trim_spaces(is_container ? std::string_view(value.raw_json()) : value.raw_json_token());
  if (type != ondemand::json_type::string) return text;
  return text.contains('\\') ? text_storage.emplace_back(std::string_view(value.get_string()))
                             : text.substr(1, text.size() - 2);
}

std::string_view read_device_text(ondemand::value value, std::string_view key, uint64_t line_number,
                                  FieldBatch& batch) {
  const ondemand::json_type type = value.type();
  check_input(type != ondemand::json_type::object && type != ondemand::json_type::array,
              "line {}: key \"{}\" holds an object or array, not a device; write one JSON record per link", line_number,
              key);
  const std::string_view text = read_value_text(value, batch.text_storage);
  return type != ondemand::json_type::string && text == "NaN" ? kNullText
                                                              : text;  // Python writes it for a missing value.
}

bool is_quoted_number(std::string_view token) {
  return trim_spaces(token).find_first_not_of("\"+-.0123456789eE") == kNotFound &&
         token.find_first_of("0123456789") != kNotFound;
}

void list_nested_keys(ondemand::value value, const std::string& path, size_t depth, std::set<std::string>& paths) {
  if (depth == kMaxNestingDepth || value.type() != ondemand::json_type::object) return;
  for (Member field : value.get_object()) {
    if (paths.size() == kMaxNestedFieldCount) return;
    const std::string& nested_path = *paths.insert(format_text("{}.{}", path, field.unescaped_key().value())).first;
    list_nested_keys(field.value(), nested_path, depth + 1, paths);
  }
}

// What to do with a key's value. The root stands for the record.
struct KeyNode {
  std::string_view key;  // As written.
  std::optional<size_t> field_index;
  bool is_device = false;
  bool has_selected_members = false;
  bool is_searched = false;  // Its members are read only for sampling keys.
  size_t depth = 0;
  // Records mostly repeat their keys in order, so a key is first compared with the one that last followed its
  // predecessor. Unlike a key's position, that still predicts the keys after an optional one.
  KeyNode* next_key = nullptr;
  KeyNode* first_member = nullptr;
  std::string member_prefix;  // The key's path, and a dot.
  boost::unordered_flat_map<std::string_view, std::unique_ptr<KeyNode>> members;
};

class JsonTable final : public TextTable {
 public:
  JsonTable(std::shared_ptr<ByteStream> stream, bool allows_truncation)
      : TextTable(std::move(stream), allows_truncation) {
    static_assert(kPaddingSize >= simdjson::SIMDJSON_PADDING);
    const std::string_view start = trim_spaces(stream_->peek_bytes(kHeadSize));
    is_array_ = start.starts_with('[');
    is_line_delimited_ = !is_array_ && find_object_end(start) == trim_spaces(start.substr(0, start.find('\n'))).size();
    format_name = is_line_delimited_ ? "JSON Lines" : "JSON";
    has_optional_fields = true;

    std::vector<std::string> names;
    std::string_view text = read_head();
    check_input(!text.empty(),
                "the first record exceeds {} bytes; if it wraps the records, extract their array with jq", kHeadSize);
    const size_t head_size = text.size();
    size_t record_count = 0;
    std::vector<std::string> previous_keys;
    std::set<std::string> known_keys;  // In lower case.
    std::set<std::string> nested_keys;
    ChunkContext context;
    for (uint64_t line_number = line_number_; !text.empty(); ++record_count) {
      size_t position = 0;
      visit_record(text, line_number, context, [&](Member& field) {
        const std::string_view key = field.unescaped_key();
        const ondemand::json_type type = field.value().type();
        if (type == ondemand::json_type::object) list_nested_keys(field.value(), std::string(key), 1, nested_keys);
        if (type == ondemand::json_type::string && is_quoted_number(field.value().raw_json_token()) &&
            !quoted_number_field_names.contains(key))
          quoted_number_field_names.emplace(key);
        if (position == previous_keys.size()) previous_keys.emplace_back("\"");
        if (std::exchange(previous_keys[position++], key) == key) return;
        if (known_keys.insert(boost::to_lower_copy(std::string(key))).second) names.emplace_back(key);
      });
    }
    is_empty = names.empty();
    set_field_names(std::move(names));
    nested_field_names.assign_range(nested_keys);
    estimated_row_size = static_cast<double>(head_size) / record_count;
  }

 private:
  size_t find_chunk_end(std::string_view text) const override {
    if (is_line_delimited_) return text.rfind('\n') + 1;
    size_t end = 0;
    for (size_t start = text.find('{'); start != kNotFound; start = text.find('{', end)) {
      const size_t size = find_object_end(text.substr(start));
      if (size == kNotFound) break;
      end = start + size;
    }
    return end;
  }

  void check_last_character(char character) const override {
    check_input(!is_array_ || allows_truncation_ || character == ']',
                "the JSON array has no closing bracket; the file is truncated");
  }

  // Removes the next record from `text` and visits its fields. Returns its line number, or 0 if it found none.
  template <class Visitor>
  uint64_t visit_record(std::string_view& text, uint64_t& line_number, ChunkContext& context,
                        Visitor&& visit_field) const {
    const size_t start = std::min(text.find_first_not_of(is_array_ ? " \t\r\n[]," : " \t\r\n"), text.size());
    line_number += count_character(text.substr(0, start), '\n');
    text.remove_prefix(start);
    if (text.empty()) return 0;
    if (text[0] != '{') {
      const std::string_view line = trim_spaces(text.substr(0, text.find('\n')));
      check_input(is_no_flows_message(line), "line {}: expected a JSON object, found \"{:.80}\"", line_number, line);
      text.remove_prefix(line.size());
      return 0;
    }
    const size_t size = is_line_delimited_ ? text.find('\n') : find_object_end(text);
    if (size == kNotFound) {
      // One object without any line ending is a complete JSON document.
      check_input(allows_truncation_ || !requires_line_end || line_number == 1, "line {}: {}", line_number,
                  kMissingLineEndMessage);
      if (find_object_end(text) == kNotFound) {
        check_input(allows_truncation_,
                    "line {}: invalid or truncated JSON (the last object is not closed); --allow-truncated stores the "
                    "complete rows",
                    line_number);
        context.count_skipped_row(kTruncatedRowReason);
        text = {};
        return 0;
      }
    }
    const std::string_view record = text.substr(0, size);
    thread_local ondemand::parser parser;
    try {
      ondemand::document document = parser.iterate(record.data(), record.size(), record.size() + kPaddingSize);
      for (Member field : document.get_object().value()) visit_field(field);
      if (!document.at_end()) throw simdjson::simdjson_error(simdjson::TRAILING_CONTENT);
    } catch (const simdjson::simdjson_error& error) {
      throw_error(ErrorCode::kInvalidInput, "line {}: invalid or truncated JSON ({}){}", line_number, error.what(),
                  get_encoding_advice(record));
    }
    text.remove_prefix(record.size());
    return std::exchange(line_number, line_number + (is_line_delimited_ ? 0 : count_character(record, '\n')));
  }

  void decode_batch(std::string_view& text, uint64_t& line_number, ChunkContext& context) const override {
    FieldBatch& batch = context.batch;
    for (auto& texts : batch.texts) std::ranges::fill(texts, std::string_view());
    KeyNode root;
    while (!text.empty() && batch.row_count < FieldBatch::kMaxTextRowCount) {
      KeyNode** expected = &root.first_member;
      batch.line_numbers[batch.row_count] = visit_record(text, line_number, context, [&](Member& field) {
        read_member(root, *expected, field, line_number, context);
        expected = &(*expected)->next_key;
      });
      if (batch.line_numbers[batch.row_count] != 0) ++batch.row_count;
    }
  }

  // `node` is the expected key, and is set to the actual one.
  [[gnu::always_inline]] void read_member(KeyNode& parent, KeyNode*& node, Member& field, uint64_t line_number,
                                          ChunkContext& context) const {
    const std::string_view key = field.escaped_key();
    if (node == nullptr || node->key != key) node = &resolve_key(parent, key, field.unescaped_key(), context);
    if ((node->has_selected_members || node->is_searched) && !node->is_device &&
        field.value().type() == ondemand::json_type::object) {
      read_object(*node, field.value().get_object(), line_number, context);
    } else if (node->is_device) {
      store_text(node->field_index.value(), read_device_text(field.value(), key, line_number, context.batch),
                 line_number, context.batch);
    } else if (node->field_index) {
      store_text(*node->field_index, read_value_text(field.value(), context.batch.text_storage), line_number,
                 context.batch);
    }
  }

  void read_object(KeyNode& node, ondemand::object object, uint64_t line_number, ChunkContext& context) const {
    if (node.field_index) {
      store_text(*node.field_index, trim_spaces(object.raw_json()), line_number, context.batch);
      object.reset().value();
    }
    KeyNode** expected = &node.first_member;
    for (Member field : object) {
      read_member(node, *expected, field, line_number, context);
      expected = &(*expected)->next_key;
    }
  }

  void store_text(size_t field_index, std::string_view text, uint64_t line_number, FieldBatch& batch) const {
    std::string_view& value = batch.texts[field_index][batch.row_count];
    if (value.data() != nullptr) [[unlikely]] {
      check_input(sampling_key_suffixes.contains(field_index), "line {}: key \"{}\" appears twice", line_number,
                  field_names[field_index]);
      if (is_null(text) || text == "0") return;
      check_input(is_null(value) || value == "0" || value == text,
                  "line {}: {} appears twice, with different values; correct the record, or pass --no-sampling-rate to "
                  "store the values as written",
                  line_number, field_names[field_index]);
    }
    value = text;
  }

  KeyNode& resolve_key(KeyNode& parent, std::string_view key, std::string_view unescaped_key,
                       ChunkContext& context) const {
    std::unique_ptr<KeyNode>& node = parent.members[key];
    if (node) return *node;
    const std::string path = parent.member_prefix + std::string(unescaped_key);
    node = std::make_unique<KeyNode>(key, parent.is_searched ? std::nullopt : find_selected_field(path));
    if (!node->field_index) node->field_index = find_sampling_field(path);
    node->is_device = device_field_indexes.contains(node->field_index.value_or(kNotFound));
    node->member_prefix = path + '.';
    for (size_t index = 0; index < field_names.size(); ++index) {
      const std::string_view prefix = std::string_view(field_names[index]).substr(0, node->member_prefix.size());
      node->has_selected_members |= is_field_selected[index] && equals_ignoring_case(prefix, node->member_prefix);
    }
    node->depth = parent.depth + 1;
    if (node->has_selected_members) return *node;
    node->is_searched = !sampling_key_suffixes.empty() && node->depth < kMaxNestingDepth;
    if (!node->field_index && !parent.is_searched && context.unstored_keys.size() < kMaxUnstoredKeyCount)
      context.unstored_keys.insert(path);
    return *node;
  }

  std::optional<size_t> find_sampling_field(std::string_view path) const {
    const std::string name = normalize_name(path);
    for (const auto& [index, suffix] : sampling_key_suffixes) {
      if (name.ends_with(suffix)) return index;
    }
    return std::nullopt;
  }

  std::optional<size_t> find_selected_field(std::string_view key) const {
    const auto exact_match = std::ranges::find(field_names, key);
    const auto index =
        exact_match != field_names.end() ? std::optional<size_t>(exact_match - field_names.begin()) : find_field(key);
    if (index && exact_match == field_names.end() && exact_field_indexes.contains(*index)) return std::nullopt;
    return index && is_field_selected[*index] ? index : std::nullopt;
  }

  bool is_array_ = false;
  bool is_line_delimited_ = false;
};

}  // namespace

std::unique_ptr<Table> open_json_table(std::shared_ptr<ByteStream> stream, const InputOptions& options) {
  return std::make_unique<JsonTable>(unwrap_json_records(std::move(stream), options), options.allows_truncation);
}

}  // namespace tercet
