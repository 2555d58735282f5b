#include "sort/splitter_tree.h"

#include <queue>
#include <ranges>

#include "base/error.h"
#include "sort/splitters.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sort/splitter_tree.cpp"
#include <hwy/foreach_target.h>

#include "sort/row_window-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

// A *search* holds a row's index above its current link.
constexpr int kRowShift = 32;
using Searches = std::array<Word, kMaxBlockRowCount + kLaneCount>;

HWY_INLINE size_t count_keys_up_to(const SplitterNode::Keys& keys, Word value) {
  size_t count = 0;
#pragma GCC unroll 16
  for (size_t index = 0; index < keys.size(); index += kLaneCount) {
    count += hn::CountTrue(kWordTag, hn::Le(hn::Load(kWordTag, &keys[index]), hn::Set(kWordTag, value)));
  }
  return count;
}

// Each pass takes one step of every unfinished search, so that no step waits for another and none branches.
void search_ranges(const SplitterNode::Keys* keys, const SplitterNode::Links* links, const uint16_t* last_ranges,
                   const Word* splitters, const Word* rows, size_t stride, size_t row_count, uint16_t* ranges) {
  alignas(64) Searches searches;
  alignas(64) Searches ambiguous_searches;
  size_t ambiguous_count = 0;
  for (size_t row = 0; row < row_count; row += kLaneCount) {
    hn::Store(hn::ShiftLeft<kRowShift>(hn::Iota(kWordTag, row)), kWordTag, &searches[row]);
  }
  for (size_t count = row_count; count > 0;) {
    for (Word& search : std::span(searches).first(count)) {
      const size_t row = search >> kRowShift;
      const auto node = static_cast<uint16_t>(search);
      const Word value = rows[row * stride + (static_cast<uint32_t>(search) >> SplitterNode::kWordShift)];
      const uint32_t link = links[node][count_keys_up_to(keys[node], value)];
      ranges[row] = static_cast<uint16_t>(link);
      search = row << kRowShift | link;
    }
    visit_vectors(searches.data(), std::exchange(count, 0), [&](WordVector vector, size_t, WordMask is_valid) HWY_ATTR {
      const WordMask is_range = hn::TestBit(vector, hn::Set(kWordTag, SplitterNode::kRangeFlag));
      const WordMask is_ambiguous = hn::TestBit(vector, hn::Set(kWordTag, SplitterNode::kAmbiguousFlag));
      count += store_selected(vector, hn::AndNot(is_range, is_valid), &searches[count]);
      ambiguous_count += store_selected(vector, hn::And(is_ambiguous, is_valid), &ambiguous_searches[ambiguous_count]);
    });
  }
  for (const Word search : std::span(ambiguous_searches).first(ambiguous_count)) {
    const size_t row = search >> kRowShift;
    const auto is_below = [&](size_t splitter) HWY_ATTR {
      return is_row_less_by_windows(rows + row * stride, splitters + splitter * stride, stride);
    };
    size_t range = static_cast<uint16_t>(search);
    for (size_t count = last_ranges[range] - range + 1; count > 1; count -= count / 2) {
      range += is_below(range + count / 2 - 1) ? 0 : count / 2;
    }
    ranges[row] = range;
  }
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {
namespace {

HWY_EXPORT(search_ranges);

size_t get_max_node_count(size_t range_count) { return divide_rounding_up(range_count, 2); }

// The rows that equal splitters [begin, end) before `word`, and have a value in `bounds` there. Their ranges are from
// `begin` to `end`.
struct Interval {
  size_t begin = 0;
  size_t end = 0;
  size_t word = 0;
  WordBounds bounds;
  uint32_t* link = nullptr;

  size_t get_size() const { return end - begin; }
  bool operator<(const Interval& other) const { return get_size() < other.get_size(); }
};

}  // namespace

// Ranges are equal in rows, so the intervals with the most splitters get the nodes, as long as those last.
class SplitterTree::Builder {
 public:
  explicit Builder(SplitterTree& tree) : tree_(tree) {}

  void build_nodes() {
    fill_node(0, {.end = tree_.range_count_ - 1});
    for (uint32_t node = 1; node < tree_.keys_.size() && !intervals_.empty(); ++node) {
      const Interval interval = intervals_.top();
      intervals_.pop();
      *interval.link = node | interval.word << SplitterNode::kWordShift;
      fill_node(node, interval);
    }
  }

 private:
  bool is_zero_after(size_t splitter, size_t word) const {
    return std::ranges::all_of(std::span(tree_.get_splitter(splitter), tree_.stride_).subspan(word + 1),
                               [](Word value) { return value == 0; });
  }

  // Returns a key for the value of each of `sample_count` evenly spaced splitters. A value that rows must be compared
  // beyond gets an interval of its own if it is sampled twice, or if every splitter is sampled.
  std::vector<Word> choose_keys(const Interval& interval, size_t sample_count) const {
    std::vector<Word> keys;
    for (size_t index = 1; index <= sample_count; ++index) {
      const size_t splitter = interval.begin + index * (interval.get_size() + 1) / (sample_count + 1) - 1;
      const Word value = tree_.get_splitter(splitter)[interval.word];
      const bool is_repeated = !keys.empty() && keys.back() >= value;
      if (!is_repeated) keys.push_back(value);
      if ((is_repeated || sample_count == interval.get_size()) && keys.back() == value &&
          value < interval.bounds.maximum && !is_zero_after(splitter, interval.word)) {
        keys.push_back(value + 1);
      }
    }
    return keys;
  }

  void fill_node(size_t node, const Interval& interval) {
    std::vector<Word> keys = choose_keys(interval, std::min(interval.get_size(), SplitterNode::kKeyCount));
    if (keys.size() > SplitterNode::kKeyCount) keys = choose_keys(interval, interval.get_size() - 1);
    std::erase(keys, interval.bounds.minimum);
    // The unused keys start empty intervals, except for the last, which holds the largest value.
    keys.resize(SplitterNode::kKeyCount, ~Word{0});
    std::ranges::copy(keys, tree_.keys_[node].begin());

    size_t begin = interval.begin;
    for (size_t index = 0; index <= keys.size(); ++index) {
      Interval child{begin, begin, interval.word, interval.bounds, &tree_.links_[node][index]};
      if (index > 0) child.bounds.minimum = keys[index - 1];
      if (index < keys.size()) child.bounds.maximum = std::min(keys[index] - 1, child.bounds.maximum);
      while (child.end < interval.end && tree_.get_splitter(child.end)[child.word] <= child.bounds.maximum) ++child.end;
      begin = child.end;
      add_interval(child);
    }
  }

  // Links to `interval` without a node, and queues it for one.
  void add_interval(Interval interval) {
    while (interval.begin < interval.end &&
           tree_.get_splitter(interval.begin)[interval.word] == interval.bounds.minimum &&
           is_zero_after(interval.begin, interval.word)) {
      ++interval.begin;
    }
    *interval.link = interval.begin | SplitterNode::kRangeFlag;
    if (interval.get_size() == 0) return;
    *interval.link |= SplitterNode::kAmbiguousFlag;
    tree_.last_ranges_[interval.begin] = interval.end;
    if (interval.get_size() == 1) return;
    if (interval.bounds.minimum == interval.bounds.maximum) {
      ++interval.word;
      interval.bounds = {};
    }
    intervals_.push(interval);
  }

  SplitterTree& tree_;
  std::priority_queue<Interval> intervals_;
};

SplitterTree::SplitterTree(MemoryBudget& budget, ByteSpan encoded_splitters, size_t stride, size_t range_count)
    : stride_(stride),
      range_count_(range_count),
      splitters_(decode_splitters(budget, encoded_splitters, stride, range_count)),
      keys_(budget, get_max_node_count(range_count)),
      links_(budget, keys_.size()),
      last_ranges_(budget, range_count) {
  const Reservation queue_reservation(budget, range_count * sizeof(Interval));
  Builder(*this).build_nodes();
}

size_t SplitterTree::get_memory_bytes(size_t stride, size_t range_count) {
  return range_count * (2 * stride * sizeof(Word) + sizeof(uint16_t) + sizeof(Interval)) +
         get_max_node_count(range_count) * (sizeof(SplitterNode::Keys) + sizeof(SplitterNode::Links));
}

void SplitterTree::classify_rows(const Word* rows, size_t row_count, uint16_t* ranges) const {
  check_invariant(row_count <= kMaxBlockRowCount, "cannot classify row_count={} rows at once", row_count);
  HWY_DYNAMIC_DISPATCH(search_ranges)
  (keys_.data(), links_.data(), last_ranges_.data(), splitters_.data(), rows, stride_, row_count, ranges);
}

}  // namespace tercet
#endif
