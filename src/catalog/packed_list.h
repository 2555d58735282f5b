// Encodes the integer fields of a long list by field, with the word codec.
#pragma once

#include <ranges>

#include "base/message.h"
#include "record/codec.h"

namespace tercet {

// An unsigned integer at any depth of an item.
struct PackedField {
  size_t offset = 0;
  size_t size = 0;
  FeatureVersion version = 0;

  Word get_value(const void* item) const {
    Word value = 0;
    std::memcpy(&value, static_cast<const char*>(item) + offset, size);
    return value;
  }
  void set_value(void* item, Word value) const { std::memcpy(static_cast<char*>(item) + offset, &value, size); }
};

// Returns the integers in `part`, which is `item` or a struct inside it, in declaration order.
std::vector<PackedField> list_packed_fields(const auto& item, const auto& part, FeatureVersion part_version = 0) {
  std::vector<PackedField> fields;
  visit_versioned_fields(part, [&]<class Field>(const Field& field, FeatureVersion version) {
    version = std::max(version, part_version);
    if constexpr (MessageAggregate<Field>) {
      fields.append_range(list_packed_fields(item, field, version));
    } else if constexpr (!std::same_as<Field, decltype(item.runs)>) {
      static_assert(std::unsigned_integral<Field>, "a packed item holds only unsigned integers and `runs`");
      fields.emplace_back(reinterpret_cast<const char*>(&field) - reinterpret_cast<const char*>(&item), sizeof(Field),
                          version);
    }
  });
  return fields;
}

// After each chunk of items come the non-empty `runs` of that chunk.
template <class Item>
void save_packed_list(MessageWriter& writer, const std::vector<Item>& items) {
  const Item defaults{};
  writer(static_cast<uint32_t>(items.size()));
  Array<Word> words(get_unlimited_budget(), std::min(items.size(), kMaxBlockRowCount));
  Bytes encoded;
  for (const auto chunk : items | std::views::chunk(kMaxBlockRowCount)) {
    for (const PackedField& field : list_packed_fields(defaults, defaults)) {
      std::ranges::transform(chunk, words.begin(), [&](const Item& item) { return field.get_value(&item); });
      if (field.version > writer.get_version()) {
        if (std::count(words.begin(), words.begin() + chunk.size(), field.get_value(&defaults)) == std::ssize(chunk))
          continue;
        check_feature_enabled("a field of " + cereal::util::demangledName<Item>(), field.version, writer.get_version());
      }
      encoded.resize(get_max_encoded_size(chunk.size()));
      encoded.resize(encode_words({words.data(), chunk.size()}, encoded.data()));
      writer(encoded);
    }
    std::map<uint16_t, decltype(Item::runs)> runs;
    for (const auto [index, item] : std::views::enumerate(chunk)) {
      if (!item.runs.empty()) runs[index] = item.runs;
    }
    writer(runs);
  }
}

// The count is trusted: a commit record's hash is verified before its body is decoded.
template <class Item>
void load_packed_list(MessageReader& reader, std::vector<Item>& items) {
  uint32_t item_count = 0;
  reader(item_count);
  items.resize(item_count);
  Array<Word> words(get_unlimited_budget(), std::min(items.size(), kMaxBlockRowCount));
  Bytes encoded;
  for (const auto chunk : items | std::views::chunk(kMaxBlockRowCount)) {
    for (const PackedField& field : list_packed_fields(chunk[0], chunk[0])) {
      if (field.version > reader.get_version()) continue;
      reader(encoded);
      const size_t size = encoded.size();
      encoded.resize(size + kArrayPaddingBytes);
      decode_words({encoded.data(), size}, chunk.size(), words.data());
      for (size_t index = 0; index < chunk.size(); ++index) field.set_value(&chunk[index], words[index]);
    }
    std::map<uint16_t, decltype(Item::runs)> runs;
    reader(runs);
    for (auto& [index, item_runs] : runs) {
      if (index >= chunk.size()) throw_error(ErrorCode::kCorrupt, "item index={} is out of range", index);
      chunk[index].runs = std::move(item_runs);
    }
  }
}

}  // namespace tercet
