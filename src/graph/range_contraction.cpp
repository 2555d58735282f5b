#include "graph/range_contraction.h"

#include <cmath>
#include <cstring>

#include "graph/page_store.h"

namespace tercet {
namespace {

// Slots and cache entries have the layout of a row: (device, parent, state) and (key, other, state). A state is 0 if
// the entry is empty, and otherwise holds a weight where a tag does. Weights are sums modulo 2^62.
constexpr Word kIsOccupied = 1;
constexpr Word kIsUnsent = 2;  // No row that was sent on mentions the slot's parent.
constexpr Word kUnitWeight = make_row_tag(GraphRowKind::kLink, 1);
constexpr Word kWeightMask = -kUnitWeight;
constexpr Word kMemberTag = make_row_tag(GraphRowKind::kMember);

constexpr size_t kPrefetchRowCount = 16;
constexpr size_t kPreferredPageBytes = 12 * kKiB;
constexpr size_t kMinPageBytes = 4 * kKiB;  // A larger page may be halved.
constexpr size_t kMinStackCount = 16;
constexpr size_t kMaxStackCount = 1024;
constexpr size_t kCachePageCount = 4;
constexpr size_t kScratchPageCount = 4;  // Input, evicted rows, members, and a list of slots.
constexpr size_t kMinTablePageCount = 16;
constexpr size_t kPreferredTableBytes = 768 * kKiB;  // Fits the L2 cache, or nearly.

// Slots per expected device. Earlier rounds eliminate high ranks more often, so a low range has more than its share.
constexpr double kMinSlotRatio = 1.6;
constexpr double kPreferredSlotRatio = 3;
constexpr double kMaxLoadFactor = 0.9;

constexpr size_t get_row_bytes(size_t width) { return (2 * width + 1) * sizeof(Word); }

constexpr RangeLimits get_min_limits(size_t width) {
  const size_t page_row_count = std::max<size_t>(4, kPreferredPageBytes / get_row_bytes(width));
  return {page_row_count, kMinStackCount, kMinTablePageCount * page_row_count};
}

// A page is the index of the page below it, then rows. The top page of a stack is in memory.
struct RowStack {
  Word* page = nullptr;
  Word* end = nullptr;  // Of the rows in `page`.
  uint64_t stored_page_count = 0;
};

// Equal ranges of 2^size_bit_count ranks, with one stack each.
struct RangeLevel {
  uint64_t first_rank = 0;
  int size_bit_count = 0;
  size_t first_stack = 0;
};

// Devices are in *ranked form* here: the first word is replaced by an invertible hash of the device, its rank.
// Comparing the words of two devices then compares their ranks, and nothing is hashed twice.
template <class Width>
class RangeContraction {
 public:
  RangeContraction(const GraphContext& context, Width width, const RangeLimits& limits, uint64_t device_count,
                   CompletedComponents& completed)
      : context_(context),
        width_(width),
        limits_(limits),
        completed_(completed),
        page_word_count_(limits.get_page_bytes(width) / sizeof(Word)),
        store_(context, page_word_count_, limits.memory_page_count),
        pages_(context.budget,
               (kScratchPageCount + limits.preferred_stack_count + RangeLimits::kSpareStackCount) * page_word_count_),
        slots_(context.budget, limits.slot_count * get_stride()),
        cache_(context.budget, kCachePageCount * limits.page_row_count * get_stride()),
        members_{get_page(3), get_page(3) + 1},
        device_count_(static_cast<double>(device_count)) {}

  void complete_graph(const RowSource& source) {
    split_range(device_count_);
    source([&](BlockView& block) { store_block(block); });
    while (!stacks_.empty()) contract_top_range();
  }

 private:
  size_t get_stride() const { return 2 * width_ + 1; }
  Word* get_page(size_t index) { return &pages_[index * page_word_count_]; }
  Word* get_input_page() { return get_page(0); }
  Word* get_evicted_rows() { return get_page(1); }
  Word* get_slot_list() { return get_page(2); }

  Word get_rank_seed(const Word* device) const {
    return width_ == 1 ? context_.seed : hash_bytes(view_bytes(std::span(device + 1, width_ - 1)), context_.seed);
  }
  void encode_device(Word* device) const { *device = mix_bits(*device ^ get_rank_seed(device)); }
  void decode_device(const Word* device, Word* output) const {
    copy_device(device, output);
    *output = unmix_bits(*device) ^ get_rank_seed(device);
  }

  void copy_device(const Word* device, Word* output) const {
    for (size_t word = 0; word < width_; ++word) output[word] = device[word];
  }
  void copy_row(const Word* row, Word* output) const {
    for (size_t word = 0; word < get_stride(); ++word) output[word] = row[word];
  }
  void write_row(const Word* key, const Word* other, Word tag, Word* output) const {
    copy_device(key, output);
    copy_device(other, output + width_);
    output[2 * width_] = tag;
  }
  bool is_lower(const Word* left, const Word* right) const {
    return is_ranked_lower(*left, left, *right, right, width_);
  }
  bool is_same(const Word* left, const Word* right) const { return is_same_device(left, right, width_); }

  void store_block(BlockView& block) {
    const RowReader reader(block, get_stride());
    Word* const rows = get_input_page();
    for (size_t first_row = 0; first_row < block.get_row_count(); first_row += limits_.page_row_count) {
      const size_t end_row = std::min(first_row + limits_.page_row_count, block.get_row_count());
      Word* row = rows;
      for (size_t index = first_row; index < end_row; ++index, row += get_stride()) {
        reader.copy_words(index, 0, get_stride(), row);
        encode_device(row);
        if (row[2 * width_] == kMemberTag) continue;
        encode_device(row + width_);
        swap_devices_if(is_lower(row, row + width_), row, width_);
        row[2 * width_] &= kWeightMask;
      }
      store_rows(rows, row);
    }
  }

  void push_row(RowStack& stack, const Word* row) {
    Word* const output = stack.end;
    copy_row(row, output);
    stack.end = output + get_stride();
    if (stack.end != stack.page + page_word_count_) return;
    *stack.page = store_.write_page(stack.page);
    stack.end = stack.page + 1;
    ++stack.stored_page_count;
  }

  // Pushes each row to the stack of its key's range.
  void store_rows(const Word* row, const Word* end) {
    for (; row != end; row += get_stride()) {
      const RangeLevel* level = &levels_.back();
      while (*row < level->first_rank) --level;
      RowStack& stack = stacks_[level->first_stack + ((*row - level->first_rank) >> level->size_bit_count)];
      __builtin_prefetch(stack.end + 16, 1);
      push_row(stack, row);
    }
  }

  // Passes the rows of `stack` to `consume(begin, end)`, the newest page first. Their links have been shortened most
  // often, so they give a device a low parent early. The stack's own page is free from the first call.
  void drain_stack(RowStack stack, auto consume) {
    Word* const page = get_input_page();
    consume(page + 1, std::copy(stack.page, stack.end, page));
    for (; stack.stored_page_count > 0; --stack.stored_page_count) {
      store_.take_page(*page, page);
      consume(page + 1, page + page_word_count_);
    }
  }

  // Divides the current range, which has about `device_count` devices, among new stacks.
  void split_range(double device_count) {
    const auto count_bits = [&](double slot_count) {
      return static_cast<int>(std::ceil(std::log2(std::max(2.0, device_count / slot_count))));
    };
    const size_t free_count = limits_.preferred_stack_count - std::min(limits_.preferred_stack_count, stacks_.size());
    const int max_bit_count = std::max(1, std::bit_width(free_count) - 1);
    const int needed_bit_count = count_bits(limits_.slot_count / kMinSlotRatio);
    int bit_count = std::clamp(count_bits(kPreferredTableBytes / kPreferredSlotRatio / get_row_bytes(width_)),
                               std::min(needed_bit_count, max_bit_count), max_bit_count);
    // If one split does not suffice, it leaves half the stacks to the next.
    if (needed_bit_count > max_bit_count) bit_count = std::max(1, max_bit_count - 1);
    bit_count = std::min(bit_count, size_bit_count_);
    const size_t stack_count = stacks_.size() + (size_t{1} << bit_count);
    if (bit_count == 0 || stack_count > limits_.preferred_stack_count + RangeLimits::kSpareStackCount) {
      throw_error(ErrorCode::kInternal, "a range of 2^{} ranks has more devices than slot_count={}; change \"seed\"",
                  size_bit_count_, limits_.slot_count);
    }
    levels_.push_back({first_rank_, size_bit_count_ - bit_count, stacks_.size()});
    while (stacks_.size() < stack_count) {
      Word* const page = get_page(kScratchPageCount + stacks_.size());
      stacks_.push_back({page, page + 1});
    }
  }

  void contract_top_range() {
    const RowStack stack = stacks_.back();
    const RangeLevel level = levels_.back();
    stacks_.pop_back();
    if (stacks_.size() == level.first_stack) levels_.pop_back();
    size_bit_count_ = level.size_bit_count;
    first_rank_ = level.first_rank + ((stacks_.size() - level.first_stack) << size_bit_count_);
    const uint64_t row_count =
        stack.stored_page_count * limits_.page_row_count + (stack.end - stack.page) / get_stride();
    if (row_count == 0) return;

    const double range_count = std::exp2(64 - size_bit_count_);
    const double device_count = std::min(device_count_ / range_count, 2.0 * row_count);
    slot_count_ = static_cast<size_t>(
        std::min<double>(kPreferredSlotRatio * device_count + 4 * limits_.page_row_count, limits_.slot_count));
    occupied_count_ = 0;
    bool is_split = device_count * kMinSlotRatio > limits_.slot_count;
    if (is_split) split_range(device_count);
    drain_stack(stack, [&](Word* rows, Word* end) {
      if (!is_split) end = add_rows(rows, end);
      if (!is_split && end != rows) {
        device_count_ = std::max(2 * device_count_, row_count * range_count);
        split_range(device_count_ / range_count);
        store_table();
        is_split = true;
      }
      store_rows(rows, end);
    });
    if (is_split) {
      drain_members([&](const Word* rows, const Word* end) { store_rows(rows, end); });
    } else {
      eliminate_devices();
    }
    flush_cache();
  }

  Word* get_first_slot(const Word* device) { return &slots_[get_device_slot(*device, slot_count_) * get_stride()]; }

  // Returns the slot of `device`, or the empty slot that it would take.
  Word* find_slot(const Word* device) {
    Word* slot = get_first_slot(device);
    const Word* const end = slots_.data() + slot_count_ * get_stride();
    while ((static_cast<int>(slot[2 * width_] != 0) & static_cast<int>(!is_same(slot, device))) != 0) {
      slot += get_stride();
      if (slot == end) slot = slots_.data();
    }
    return slot;
  }

  // Adds the rows, and those of the current range that result. Returns `rows`, unless the table is full: the
  // rows that remain to be added then end at the result.
  Word* add_rows(Word* rows, Word* end) {
    if (completed_.add_member) extract_members(rows, end);
    const auto max_count = static_cast<size_t>(kMaxLoadFactor * slot_count_);
    while (end != rows && occupied_count_ + (end - rows) / get_stride() < max_count) {
      end = send_rows(rows, splice_links(rows, end));
    }
    return end;
  }

  // Leaves a row that only mentions the key in place of each member row.
  void extract_members(Word* row, const Word* end) {
    for (; row != end; row += get_stride()) {
      if (row[2 * width_] != kMemberTag) continue;
      push_row(members_, row);
      write_row(row, row, 0, row);
    }
  }

  // Of a key's parent and the row's other device, the lower becomes the parent and the higher is linked to it by a new
  // row, which also takes the slot's weight. Overwrites `rows` with the new rows, and returns their end.
  Word* splice_links(Word* rows, const Word* end) {
    const size_t stride = get_stride();
    const uint64_t first_rank = first_rank_;
    const Word* prefetched_row = std::min<const Word*>(rows + kPrefetchRowCount * stride, end);
    for (const Word* row = rows; row != prefetched_row; row += stride) __builtin_prefetch(get_first_slot(row), 1);
    size_t inserted_count = 0;
    Word* output = rows;
    for (const Word* row = rows; row != end; row += stride) {
      if (prefetched_row != end) {
        const Word* const next_slot = get_first_slot(std::exchange(prefetched_row, prefetched_row + stride));
        __builtin_prefetch(next_slot, 1);
        __builtin_prefetch(next_slot + 8, 1);
      }
      Word* const slot = find_slot(row);
      const Word is_link = !is_same(row, row + width_);
      const Word empty_mask = -Word{slot[2 * width_] == 0};
      inserted_count -= empty_mask;
      const Word state = slot[2 * width_] + (empty_mask & (kUnitWeight | kIsUnsent | kIsOccupied)) + row[2 * width_];
      // A new device is its own parent.
      for (size_t word = 0; word < width_; ++word) {
        const Word key = row[word];
        output[width_ + word] = row[width_ + word];
        output[word] = slot[width_ + word] | (key & empty_mask);
        slot[word] = key;
      }
      swap_devices_if(is_lower(output, output + width_), output, width_);
      copy_device(output + width_, slot + width_);
      // A first parent needs no new link. If it is in this range, a row without a link gives it a slot.
      const Word is_first = is_same(output, slot);
      const Word is_sent =
          is_link & Word{!is_same(output, output + width_)} & ((is_first ^ 1) | Word{output[width_] >= first_rank});
      for (size_t word = 0; word < width_; ++word) output[word] ^= (output[word] ^ output[width_ + word]) & -is_first;
      output[2 * width_] = state & kWeightMask;
      slot[2 * width_] = (state & (is_sent - 1)) | kIsOccupied;
      output += stride & -is_sent;
    }
    occupied_count_ += inserted_count;
    return output;
  }

  // Keeps the rows of the current range, and returns their end. The others pass through a direct-mapped cache, which
  // combines the many equal rows that a large component sends to its lowest devices.
  Word* send_rows(Word* rows, const Word* end) {
    const size_t stride = get_stride();
    const size_t entry_count = cache_.size() / stride;
    const uint64_t first_rank = first_rank_;
    Word* kept = rows;
    Word* evicted = get_evicted_rows();
    for (const Word* row = rows; row != end; row += stride) {
      if (*row >= first_rank) {
        copy_row(row, std::exchange(kept, kept + stride));
        continue;
      }
      Word* const entry = &cache_[get_device_slot(2 * *row + row[width_], entry_count) * stride];
      Word difference = 0;
      for (size_t word = 0; word < 2 * width_; ++word) difference |= entry[word] ^ row[word];
      const Word state = entry[2 * width_];
      const Word miss_mask = -Word{difference != 0};
      write_row(entry, entry + width_, state & kWeightMask, evicted);
      evicted += stride & miss_mask & -(state & kIsOccupied);
      write_row(row, row + width_, ((state & ~miss_mask) + row[2 * width_]) | kIsOccupied, entry);
    }
    store_rows(get_evicted_rows(), evicted);
    return kept;
  }

  // Stores every entry as a row with its weight less `removed_weight`, and empties it.
  void store_entries(Word* entry, const Word* end, Word removed_weight) {
    for (; entry != end; entry += get_stride()) {
      if (entry[2 * width_] == 0) continue;
      entry[2 * width_] = (entry[2 * width_] & kWeightMask) - removed_weight;
      store_rows(entry, entry + get_stride());
      std::fill_n(entry, get_stride(), 0);
    }
  }
  void flush_cache() { store_entries(cache_.begin(), cache_.end(), 0); }
  // Each device counts itself again when its smaller range is loaded.
  void store_table() { store_entries(slots_.data(), slots_.data() + slot_count_ * get_stride(), kUnitWeight); }

  void drain_members(auto consume) {
    drain_stack(std::exchange(members_, {members_.page, members_.page + 1}), consume);
  }

  // Returns the slot of the last ancestor in the current range, with path splitting.
  Word* find_last_ancestor(Word* slot) {
    while (slot[width_] >= first_rank_ && !is_same(slot, slot + width_)) {
      Word* const parent = find_slot(slot + width_);
      copy_device(parent + width_, slot + width_);
      slot = parent;
    }
    return slot;
  }

  // Sends each device's weight to its first ancestor in a lower range. Without one, its component is complete.
  void eliminate_devices() {
    const size_t stride = get_stride();
    const uint64_t first_rank = first_rank_;
    Word* const slots = slots_.data();
    Word* const rows = get_input_page();
    Word* const inner_offsets = get_slot_list();
    const size_t end_offset = slot_count_ * stride;
    for (size_t offset = 0; offset < end_offset;) {
      Word* output = rows;
      size_t inner_count = 0;
      for (const size_t end = std::min(offset + page_word_count_ - 1, end_offset); offset < end; offset += stride) {
        const Word* const slot = slots + offset;
        const Word state = slot[2 * width_];
        const Word is_pending = state > kIsOccupied;
        const Word is_inner = slot[width_] >= first_rank;
        write_row(slot + width_, slot + width_, state & kWeightMask, output);
        output += stride & -(is_pending & (is_inner ^ 1));
        inner_offsets[inner_count] = offset;
        inner_count += is_pending & is_inner;
      }
      for (const size_t inner : std::span(inner_offsets, inner_count)) {
        __builtin_prefetch(get_first_slot(slots + inner + width_), 1);
      }
      for (const size_t inner : std::span(inner_offsets, inner_count)) {
        Word* const ancestor = find_last_ancestor(slots + inner);
        const Word weight = slots[inner + 2 * width_] & kWeightMask;
        if (ancestor[width_] < first_rank) {
          write_row(ancestor + width_, ancestor + width_, weight, std::exchange(output, output + stride));
        } else if (ancestor != slots + inner) {
          ancestor[2 * width_] += weight;
        }
      }
      send_rows(rows, output);
    }
    if (completed_.add_member) send_members();
    for (const Word* slot = slots; slot != slots + end_offset; slot += stride) {
      if ((static_cast<int>(slot[2 * width_] != 0) & static_cast<int>(is_same(slot, slot + width_))) == 0) continue;
      completed_.summary.add_component(get_row_weight(slot[2 * width_]));
    }
    std::memset(slots, 0, end_offset * sizeof(Word));
  }

  void send_members() {
    std::vector<Word> row(get_stride(), kMemberTag);
    Word* const member = &row[width_];
    const auto send_member = [&](Word* slot) {
      const Word* const ancestor = find_last_ancestor(slot);
      if (ancestor[width_] >= first_rank_) {
        decode_device(ancestor, row.data());
        return completed_.add_member(row.data(), member);
      }
      copy_device(ancestor + width_, row.data());
      store_rows(row.data(), row.data() + row.size());
    };
    for (Word* slot = slots_.data(); slot != slots_.data() + slot_count_ * get_stride(); slot += get_stride()) {
      if (slot[2 * width_] == 0) continue;
      decode_device(slot, member);
      send_member(slot);
    }
    drain_members([&](const Word* rows, const Word* end) {
      for (; rows != end; rows += get_stride()) {
        copy_device(rows + width_, member);
        send_member(find_slot(rows));
      }
    });
  }

  const GraphContext& context_;
  Width width_;
  RangeLimits limits_;
  CompletedComponents& completed_;
  size_t page_word_count_;
  PageStore store_;
  Array<Word> pages_;  // The scratch pages, then the top page of each stack.
  Array<Word> slots_;
  Array<Word> cache_;
  RowStack members_;              // Of the current range.
  std::vector<RowStack> stacks_;  // Of the waiting ranges, ascending.
  std::vector<RangeLevel> levels_;
  double device_count_;  // The estimate for all ranks, which a full table raises.
  // The current range and its table.
  uint64_t first_rank_ = 0;
  int size_bit_count_ = 64;
  size_t slot_count_ = 0;
  size_t occupied_count_ = 0;
};

}  // namespace

size_t RangeLimits::get_page_bytes(size_t width) const { return sizeof(Word) + page_row_count * get_row_bytes(width); }

size_t RangeLimits::get_memory_bytes(size_t width) const {
  const size_t page_count =
      kScratchPageCount + kCachePageCount + preferred_stack_count + kSpareStackCount + memory_page_count;
  return page_count * get_page_bytes(width) + slot_count * get_row_bytes(width) + PageStore::kFixedMemoryBytes;
}

size_t get_min_range_memory_bytes(size_t width) { return get_min_limits(width).get_memory_bytes(width); }

// The stacks come first, then the table gets what their ranges need, and full pages get the rest.
RangeLimits choose_range_limits(size_t width, size_t memory_bytes, uint64_t device_count, uint64_t row_count) {
  RangeLimits limits = get_min_limits(width);
  const size_t row_bytes = get_row_bytes(width);
  const auto get_free_bytes = [&] { return memory_bytes - std::min(memory_bytes, limits.get_memory_bytes(width)); };
  const auto get_range_bytes = [&](double slot_ratio) {
    return slot_ratio * device_count * row_bytes / limits.preferred_stack_count;
  };
  while (limits.preferred_stack_count < kMaxStackCount && get_range_bytes(kPreferredSlotRatio) > kPreferredTableBytes) {
    const size_t added_bytes = limits.preferred_stack_count * limits.get_page_bytes(width);
    if (3 * added_bytes <= get_free_bytes()) {
      limits.preferred_stack_count *= 2;
    } else if (get_range_bytes(kMinSlotRatio) > get_free_bytes() && limits.get_page_bytes(width) > kMinPageBytes &&
               limits.page_row_count > 1) {
      // Smaller pages cost less than another pass over all rows.
      limits.page_row_count /= 2;
      limits.preferred_stack_count *= 2;
    } else {
      break;
    }
  }
  const double table_bytes = std::max<double>(get_range_bytes(kPreferredSlotRatio), kPreferredTableBytes);
  limits.slot_count += static_cast<size_t>(std::min<double>(table_bytes, get_free_bytes())) / row_bytes;
  limits.memory_page_count =
      std::min<uint64_t>(get_free_bytes() / limits.get_page_bytes(width), row_count / limits.page_row_count);
  return limits;
}

void contract_ranges(const GraphContext& context, const RangeLimits& limits, uint64_t device_count,
                     const RowSource& source, CompletedComponents& completed) {
  dispatch_width(context.width, [&](auto width) {
    RangeContraction(context, width, limits, device_count, completed).complete_graph(source);
  });
}

}  // namespace tercet
