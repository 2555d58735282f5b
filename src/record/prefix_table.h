// A batch's table of address prefixes with labels, and the longest-prefix lookup in it.
#pragma once

#include <map>
#include <memory>

#include "record/block.h"
#include "record/search_tree.h"

namespace tercet {

inline constexpr ColumnType kLabelType{TypeKind::kString, 255};

// The prefixes of a table with their label indexes, delta-coded to fit a stage's parameters.
struct EncodedPrefixes {
  uint32_t ipv4_count = 0;
  uint32_t ipv6_count = 0;
  Bytes bytes;
};

struct PrefixTable {
  // Distinct and ascending, so that label indexes order as labels do. Label 0 is the empty string.
  std::vector<std::string> labels;
  EncodedPrefixes prefixes;
};

using PrefixTables = std::map<std::string, std::shared_ptr<const PrefixTable>>;

// Parses CSV with the header `prefix,label`. Throws kInvalidInput naming the row.
PrefixTable parse_prefix_table(std::string_view text);

// Disjoint intervals that cover the addresses of one family, each with the label of its longest matching prefix.
template <class Address>
class LabelIntervals {
 public:
  // Consumes `prefix_count` prefixes from the start of `input`.
  LabelIntervals(MemoryBudget& budget, ByteSpan& input, size_t prefix_count);
  static size_t get_memory_bytes(size_t prefix_count);

  // Interval i has the addresses from start i up to the next start. The first start is 0.
  std::span<const Address> get_starts() const { return {starts_.data(), count_}; }
  std::span<const uint32_t> get_labels() const { return {labels_.data(), count_}; }
  // Writes the label index of each of `rows`. `high_words` is not read for IPv4.
  void find_labels(const Word* high_words, const Word* low_words, std::span<const uint16_t> rows, Word* labels) const;

 private:
  // The leading bits of an address.
  using Key = std::conditional_t<std::same_as<Address, Uint128>, uint64_t, Address>;

  void start_interval(Address start, uint32_t label);

  Array<Address> starts_;
  Array<uint32_t> labels_;
  size_t count_ = 1;
  SearchTree<Key> tree_;
};

// Thread-safe.
class PrefixIndex {
 public:
  PrefixIndex(MemoryBudget& budget, const EncodedPrefixes& prefixes) : PrefixIndex(budget, prefixes, prefixes.bytes) {}
  static size_t get_memory_bytes(const EncodedPrefixes& prefixes);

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
