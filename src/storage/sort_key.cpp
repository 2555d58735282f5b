#include "storage/sort_key.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/hash.h"

namespace tercet {

SortKey get_default_sort_key(const Schema& schema) {
  const std::vector<Column> flow_columns = find_builtin_schema("flow").value().columns;
  if (!std::ranges::equal(schema.columns | std::views::take(flow_columns.size()), flow_columns)) return {};
  return parse_sort_key(schema, std::vector<std::string>{"src_addr", "dst_addr", "src_port", "dst_port", "protocol"});
}

SortKey parse_sort_key(const Schema& schema, std::span<const std::string> names) {
  SortKey key;
  for (const std::string& name : names) {
    const auto index = static_cast<uint32_t>(schema.get_column_index(name));
    check_input(!std::ranges::contains(key, index), "the sort key names the column \"{}\" twice", name);
    key.push_back(index);
  }
  return key;
}

std::vector<std::string> list_sort_key_names(const Schema& schema, const SortKey& key) {
  return {std::from_range, key | std::views::transform([&](uint32_t index) { return schema.columns.at(index).name; })};
}

std::vector<uint32_t> list_sort_key_words(const Schema& schema, const SortKey& key) {
  std::vector<uint32_t> words;
  for (const uint32_t index : key) words.append_range(schema.list_words(index));
  return words;
}

std::vector<uint32_t> list_order_words(std::span<const uint32_t> key_words, size_t word_count) {
  std::vector<uint32_t> words(std::from_range, key_words);
  for (uint32_t word = 0; word < word_count; ++word) {
    if (!std::ranges::contains(key_words, word)) words.push_back(word);
  }
  return words;
}

uint32_t hash_sort_key(std::span<const uint32_t> key_words) {
  return key_words.empty() ? 0 : std::max(static_cast<uint32_t>(hash_bytes(view_bytes(key_words))), 1U);
}

}  // namespace tercet
