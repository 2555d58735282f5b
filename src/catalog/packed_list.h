// Encodes the integer fields of a long list by field, with the word codec.
#pragma once

#include <ranges>

#include "base/message.h"
#include "record/codec.h"

namespace tercet {

// `visit_fields(function)` calls `function` with an accessor of each integer field of an item. After each chunk of
// items come the non-empty `runs` of that chunk.
template <class Item>
void save_packed_list(MessageWriter& writer, const std::vector<Item>& items, const auto& visit_fields) {
  writer(static_cast<uint32_t>(items.size()));
  Array<Word> words(get_unlimited_budget(), std::min(items.size(), kMaxBlockRowCount));
  Bytes encoded;
  for (const auto chunk : items | std::views::chunk(kMaxBlockRowCount)) {
    visit_fields([&](auto get_field) {
      std::ranges::transform(chunk, words.begin(), get_field);
      encoded.resize(get_max_encoded_size(chunk.size()));
      encoded.resize(encode_words({words.data(), chunk.size()}, encoded.data()));
      writer(encoded);
    });
    std::map<uint16_t, decltype(Item::runs)> runs;
    for (const auto [index, item] : std::views::enumerate(chunk)) {
      if (!item.runs.empty()) runs[index] = item.runs;
    }
    writer(runs);
  }
}

// The count is trusted: a commit record's hash is verified before its body is decoded.
template <class Item>
void load_packed_list(MessageReader& reader, std::vector<Item>& items, const auto& visit_fields) {
  uint32_t item_count = 0;
  reader(item_count);
  items.resize(item_count);
  Array<Word> words(get_unlimited_budget(), std::min(items.size(), kMaxBlockRowCount));
  Bytes encoded;
  for (const auto chunk : items | std::views::chunk(kMaxBlockRowCount)) {
    visit_fields([&](auto get_field) {
      reader(encoded);
      const size_t size = encoded.size();
      encoded.resize(size + kArrayPaddingBytes);
      decode_words({encoded.data(), size}, chunk.size(), words.data());
      for (size_t index = 0; index < chunk.size(); ++index) get_field(chunk[index]) = words[index];
    });
    std::map<uint16_t, decltype(Item::runs)> runs;
    reader(runs);
    for (auto& [index, item_runs] : runs) {
      if (index >= chunk.size()) throw_error(ErrorCode::kCorrupt, "item index={} is out of range", index);
      chunk[index].runs = std::move(item_runs);
    }
  }
}

}  // namespace tercet
