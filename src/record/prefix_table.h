// A lookup table, and the longest-prefix search in it. A table of keys holds each key as a prefix of one address.
#pragma once

#include <map>
#include <memory>

#include "record/block.h"
#include "record/search_tree.h"

namespace tercet {

inline constexpr ColumnType kLabelType{TypeKind::kString, 255};

// Identifies the content of a stored table; see stored_table.h. This type is stored.
struct TableReference {
  uint64_t content_hash = 0;
  uint64_t index_bytes = 0;  // What a search maps into memory.
  uint64_t label_bytes = 0;
  uint32_t label_count = 0;
  uint32_t key_count = 0;        // 0 for a table of prefixes.
  uint32_t signed_key_mask = 0;  // Bit i is set if key i of some row is negative.
  auto operator<=>(const TableReference&) const = default;
};

using TableReferences = std::map<std::string, TableReference>;  // By name.

// The prefixes of a table with their label indexes, delta-coded to fit a stage's parameters.
struct EncodedPrefixes {
  uint32_t ipv4_count = 0;
  uint32_t ipv6_count = 0;
  Bytes bytes;
  std::optional<TableReference> stored_table;  // If set, the other members are empty.
};

struct PrefixTable {
  // Distinct and ascending, so that label indexes order as labels do. Label 0 is the empty string.
  // Empty for a stored table, whose labels the methods below read from its file.
  std::vector<std::string> labels;
  EncodedPrefixes prefixes;

  size_t get_label_count() const { return prefixes.stored_table ? prefixes.stored_table->label_count : labels.size(); }
  std::string get_label(size_t index) const;
  std::vector<std::string> list_labels() const;
};

using PrefixTables = std::map<std::string, std::shared_ptr<const PrefixTable>>;

// Parses CSV with the header `prefix,label`. Throws kInvalidInput naming the row.
PrefixTable parse_prefix_table(std::string_view text);
// Also accepts the headers `key,label` and `key1,key2,label`. Sets the `key_count` and `signed_key_mask` of
// `reference`.
PrefixTable parse_lookup_table(std::string_view text, TableReference& reference);
// Throws kInvalidInput.
void validate_table_name(std::string_view name);
// Returns the address under which a table holds these keys. The second of a single key is 0.
Uint128 get_key_address(Word first_key, Word second_key);

// Disjoint intervals that cover the addresses of one family, each with the label of its longest matching prefix.
template <class Address>
class LabelIntervals {
 public:
  // Consumes `prefix_count` prefixes from the start of `input`.
  LabelIntervals(MemoryBudget& budget, ByteSpan& input, size_t prefix_count);
  // Refers to what append_image has written at the start of `image`, and consumes it.
  explicit LabelIntervals(ByteSpan& image);
  static size_t get_memory_bytes(size_t prefix_count);
  void append_image(Bytes& image) const;

  // Interval i has the addresses from start i up to the next start. The first start is 0. An image of IPv4
  // intervals has no starts.
  std::span<const Address> get_starts() const { return starts_; }
  std::span<const uint32_t> get_labels() const { return labels_; }
  // Writes the label index of each of `rows`. `high_words` is not read for IPv4.
  void find_labels(const Word* high_words, const Word* low_words, std::span<const uint16_t> rows, Word* labels) const;

 private:
  // The leading bits of an address.
  using Key = std::conditional_t<std::same_as<Address, Uint128>, uint64_t, Address>;

  Array<Address> start_storage_;
  Array<uint32_t> label_storage_;
  std::span<const Address> starts_;
  std::span<const uint32_t> labels_;
  SearchTree<Key> tree_;
};

// Thread-safe.
class PrefixIndex {
 public:
  PrefixIndex(MemoryBudget& budget, const EncodedPrefixes& prefixes) : PrefixIndex(budget, prefixes, prefixes.bytes) {}
  // Refers to what append_image has written at the start of `image`, and consumes it.
  explicit PrefixIndex(ByteSpan& image) : ipv4_(image), ipv6_(image) {}
  static size_t get_memory_bytes(const EncodedPrefixes& prefixes);
  void append_image(Bytes& image) const;

  // Writes the label index of each address. `high_words` is null for an ipv4 column.
  void find_labels(const Word* high_words, const Word* low_words, std::span<Word> labels) const;
  const LabelIntervals<uint32_t>& get_ipv4_intervals() const { return ipv4_; }
  // These do not apply to IPv4-mapped addresses.
  const LabelIntervals<Uint128>& get_ipv6_intervals() const { return ipv6_; }

 private:
  PrefixIndex(MemoryBudget& budget, const EncodedPrefixes& prefixes, ByteSpan input);

  LabelIntervals<uint32_t> ipv4_;
  LabelIntervals<Uint128> ipv6_;
};

}  // namespace tercet
