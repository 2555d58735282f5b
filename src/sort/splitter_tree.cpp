// journal/design/sort-avx2.md compares this trie with binary searches.
#include "sort/splitter_tree.h"

#include <cstring>
#include <ranges>

#include "base/error.h"
#include "sort/splitters.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sort/splitter_tree.cpp"
#include <hwy/foreach_target.h>

#include "record/bitmap-inl.h"

#ifndef TERCET_SORT_SPLITTER_NODE
#define TERCET_SORT_SPLITTER_NODE
namespace tercet {
namespace {

// Marks a link whose low bits are a range.
constexpr uint32_t kRangeFlag = uint32_t{1} << 31;

// Bucket 0 has the values below `base`, and the last bucket has no upper limit. The others have 2^shift values each.
struct [[gnu::packed, gnu::may_alias]] Node {
  Word base = 0;
  uint16_t word = 0;
  uint16_t shift = 0;
  uint32_t bounded_bucket_count = 1;

  size_t get_bucket_count() const { return bounded_bucket_count + 2; }
  size_t get_link_count() const { return sizeof(Node) / sizeof(uint32_t) + get_bucket_count(); }
  Uint128 get_bucket_end(size_t bucket) const {
    return bucket > bounded_bucket_count ? Uint128{1} << 64 : base + (Uint128{bucket} << shift);
  }
};

constexpr size_t kHeaderLinkCount = sizeof(Node) / sizeof(uint32_t);

}  // namespace
}  // namespace tercet
#endif

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

// Returns the link that `row` takes from `node`, whose buckets' links are `bucket_links`.
HWY_INLINE uint32_t select_link(const Node& node, const uint32_t* bucket_links, const Word* row) {
  const Word value = row[node.word];
  const Word bucket = std::min((value - node.base) >> node.shift, Word{node.bounded_bucket_count});
  return bucket_links[(bucket | (value < node.base ? ~Word{0} : 0)) + 1];
}

HWY_INLINE const Node& get_node(const uint32_t* links) { return *reinterpret_cast<const Node*>(links); }

// The rows whose search continues, with their links.
struct OpenRows {
  static constexpr size_t kCapacity = kMaxBlockRowCount + kArrayPaddingBytes / sizeof(uint32_t);
  alignas(64) std::array<uint32_t, kCapacity> rows;
  alignas(64) std::array<uint32_t, kCapacity> links;
};

// Removes those of the first `count` rows that link to a range, and returns the number of the others.
HWY_INLINE size_t remove_classified_rows(OpenRows& open, size_t count) {
  const hn::CappedTag<uint32_t, 16> tag;
  const hn::RebindToSigned<decltype(tag)> signed_tag;
  hn::StoreU(hn::Set(tag, kRangeFlag), tag, &open.links[count]);
  size_t open_count = 0;
  for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
    const auto links = hn::Load(tag, &open.links[index]);
    const auto rows = hn::Load(tag, &open.rows[index]);
    const auto is_open = hn::RebindMask(tag, hn::Gt(hn::BitCast(signed_tag, links), hn::Zero(signed_tag)));
    hn::StoreU(compress_lanes(links, is_open), tag, &open.links[open_count]);
    hn::StoreU(compress_lanes(rows, is_open), tag, &open.rows[open_count]);
    open_count += hn::CountTrue(tag, is_open);
  }
  return open_count;
}

// All rows take one step before any takes the next, so their loads overlap and no branch depends on a row.
void find_ranges(const uint32_t* links, const Word* rows, size_t stride, size_t row_count, uint32_t* ranges) {
  OpenRows open;
  const Node root = get_node(links + links[0]);
  const uint32_t* root_links = links + links[0] + kHeaderLinkCount;
#pragma GCC unroll 4
  for (size_t row = 0; row < row_count; ++row) {
    open.rows[row] = row;
    open.links[row] = select_link(root, root_links, rows + row * stride);
    ranges[row] = open.links[row] & ~kRangeFlag;
  }
  for (size_t count = row_count; (count = remove_classified_rows(open, count)) > 0;) {
#pragma GCC unroll 2
    for (size_t index = 0; index < count; ++index) {
      const size_t row = open.rows[index];
      const uint32_t* node = links + open.links[index];
      open.links[index] = select_link(get_node(node), node + kHeaderLinkCount, rows + row * stride);
      ranges[row] = open.links[index] & ~kRangeFlag;
    }
  }
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {
namespace {

// A node has at most this many buckets per splitter. Most rows then fall into a bucket without one.
constexpr size_t kBucketsPerSplitter = 16;
// Limits all nodes of more than three buckets together.
constexpr size_t kTableLinksPerRange = 48;

// The rows that reach a link. They are above the splitters before `begin` and below those from `end` on. They equal the
// splitters between in the words before `word`, and that word is within `bounds`.
struct Subtree {
  uint32_t link_index = 0;
  uint32_t begin = 0;
  uint32_t end = 0;
  uint32_t word = 0;
  WordBounds bounds;
};

// Each node of three buckets decides one word of at least one splitter, which limits their number.
size_t get_max_link_count(size_t stride, size_t range_count) {
  return range_count * (stride * Node{}.get_link_count() + kTableLinksPerRange);
}

class TreeBuilder {
 public:
  TreeBuilder(MemoryBudget& budget, std::span<const Word> splitters, size_t stride, std::span<uint32_t> links)
      : splitters_(splitters),
        stride_(stride),
        links_(links),
        queue_(budget, splitters.size() / stride + 1),
        free_table_link_count_(kTableLinksPerRange * queue_.size()) {}

  // Breadth first, so that the nodes near the root get their tables.
  void build_tree() {
    add_subtree({.end = static_cast<uint32_t>(splitters_.size() / stride_)});
    while (queue_begin_ < queue_end_) add_node(queue_[queue_begin_++ % queue_.size()]);
  }

 private:
  Word get_value(size_t splitter, size_t word) const { return splitters_[splitter * stride_ + word]; }

  // Returns the first splitter of `subtree` whose word is at least `value`.
  uint32_t find_splitter(const Subtree& subtree, Uint128 value) const {
    const auto splitters = std::views::iota(subtree.begin, subtree.end);
    const auto is_below = [&](size_t splitter) { return get_value(splitter, subtree.word) < value; };
    return subtree.begin + (std::ranges::partition_point(splitters, is_below) - splitters.begin());
  }

  bool is_first_splitter_lower_bound(const Subtree& subtree) const {
    const auto words = splitters_.subspan(subtree.begin * stride_, stride_).subspan(subtree.word);
    return words[0] == subtree.bounds.minimum && std::ranges::all_of(words.subspan(1), std::logical_not());
  }

  void add_subtree(Subtree subtree) {
    while (subtree.begin < subtree.end) {
      if (is_first_splitter_lower_bound(subtree)) {
        ++subtree.begin;
      } else if (subtree.bounds.minimum == subtree.bounds.maximum) {
        ++subtree.word;
        subtree.bounds = {};
      } else {
        queue_[queue_end_++ % queue_.size()] = subtree;
        return;
      }
    }
    links_[subtree.link_index] = kRangeFlag | subtree.begin;
  }

  Node choose_node(const Subtree& subtree) {
    const size_t count = subtree.end - subtree.begin;
    const Word median = get_value(subtree.begin + count / 2, subtree.word);
    const Node comparison{.base = median, .word = static_cast<uint16_t>(subtree.word)};
    // The minimum gets bucket 0 to itself. Another value that most rows have is worth a step of its own.
    const Word base = std::max(get_value(subtree.begin, subtree.word), subtree.bounds.minimum + 1);
    const Word last = get_value(subtree.end - 1, subtree.word);
    const size_t median_count = find_splitter(subtree, Uint128{median} + 1) - find_splitter(subtree, median);
    if (last < base || (median >= base && 2 * median_count > count)) return comparison;

    Node table{.base = base, .word = comparison.word};
    table.shift = std::bit_width((last - base) / (kBucketsPerSplitter * count));
    table.bounded_bucket_count = ((last - base) >> table.shift) + 1;
    if (table.get_link_count() > free_table_link_count_) return comparison;
    free_table_link_count_ -= table.get_link_count();
    return table;
  }

  void add_node(Subtree subtree) {
    const Node node = choose_node(subtree);
    links_[subtree.link_index] = link_count_;
    std::memcpy(&links_[link_count_], &node, sizeof(node));
    const size_t first_link_index = link_count_ + kHeaderLinkCount;
    link_count_ += node.get_link_count();
    for (size_t bucket = 0; bucket < node.get_bucket_count(); ++bucket) {
      const Uint128 bucket_end = std::min(node.get_bucket_end(bucket), Uint128{subtree.bounds.maximum} + 1);
      Subtree child = subtree;
      child.link_index = first_link_index + bucket;
      child.end = child.begin;
      while (child.end < subtree.end && get_value(child.end, subtree.word) < bucket_end) ++child.end;
      child.bounds.maximum = static_cast<Word>(bucket_end - 1);
      add_subtree(child);
      subtree.begin = child.end;
      subtree.bounds.minimum = static_cast<Word>(bucket_end);
    }
  }

  std::span<const Word> splitters_;
  size_t stride_;
  std::span<uint32_t> links_;
  size_t link_count_ = 1;
  Array<Subtree> queue_;  // Circular. Its subtrees have disjoint splitters.
  size_t queue_begin_ = 0;
  size_t queue_end_ = 0;
  size_t free_table_link_count_;
};

}  // namespace

HWY_EXPORT(find_ranges);

SplitterTree::SplitterTree(MemoryBudget& budget, ByteSpan encoded_splitters, size_t stride, size_t range_count)
    : stride_(stride),
      range_count_(range_count),
      splitters_(decode_splitters(budget, encoded_splitters, stride, range_count)),
      links_(budget, get_max_link_count(stride, range_count)) {
  TreeBuilder(budget, splitters_, stride, links_).build_tree();
}

size_t SplitterTree::get_memory_bytes(size_t stride, size_t range_count) {
  return range_count * (stride * sizeof(Word) + sizeof(Subtree)) +
         get_max_link_count(stride, range_count) * sizeof(uint32_t);
}

void SplitterTree::classify_rows(const Word* rows, size_t row_count, uint32_t* ranges) const {
  check_invariant(row_count <= kMaxBlockRowCount, "cannot classify row_count={} rows at once", row_count);
  if (links_[0] < kRangeFlag) return HWY_DYNAMIC_DISPATCH(find_ranges)(links_.data(), rows, stride_, row_count, ranges);
  std::fill_n(ranges, row_count, links_[0] & ~kRangeFlag);
}

}  // namespace tercet
#endif
