#include "sort/slice_store.h"

#include <cstring>

#include "base/error.h"

namespace tercet {
namespace {

constexpr size_t kBoundsMemoryDivisor = 32;
constexpr size_t kSpillBufferBytes = 256 * kKiB;

}  // namespace

SliceStore::SliceStore(MemoryBudget& budget, size_t memory_bytes, size_t range_count, size_t word_count,
                       std::function<File()> create_spill_file)
    : create_spill_file_(std::move(create_spill_file)),
      ranges_(budget, range_count),
      bounded_word_count_(std::min(word_count, memory_bytes / kBoundsMemoryDivisor / sizeof(WordBounds) / range_count)),
      bounds_(budget, range_count * bounded_word_count_),
      arena_(budget, memory_bytes - kSpillBufferBytes - view_bytes(ranges_).size() - view_bytes(bounds_).size(),
             range_count),
      spill_reservation_(budget, kSpillBufferBytes),
      spill_share_(get_spill_share(memory_bytes)) {
  std::ranges::fill(bounds_, WordBounds{~Word{0}, 0});
}

void SliceStore::add_slice(size_t range, ByteSpan slice, uint32_t source) {
  check_invariant(range < ranges_.size() && slice.size() <= kMaxSliceBytes,
                  "a slice of {} bytes for range {} exceeds the store's {} ranges or its slice size", slice.size(),
                  range, ranges_.size());
  SliceHeader header = read_slice_header(slice);
  header.tag = source;
  const std::array pieces = {view_bytes(std::span(&header, 1)), slice.subspan(sizeof(header))};
  const std::scoped_lock lock(mutex_);
  Range& state = ranges_[range];
  state.row_count += header.row_count;
  // The slice is in cache now. Later, each of its headers would cost a cache miss.
  widen_bounds_by_slice(slice, {bounds_.data() + range * bounded_word_count_, bounded_word_count_});
  if (arena_.can_append_bytes(state.chain, slice.size())) {
    for (const ByteSpan piece : pieces) arena_.append_bytes(state.chain, piece);
    return;
  }
  if (spill_size_ == 0) {
    spill_file_ = SpillFile(create_spill_file_);
    spill_buffer_.reserve(kSpillBufferBytes);
  }
  for (const ByteSpan piece : pieces) append_spilled_bytes(piece);
  finish_extent(state, slice.size());
  spill_chains();
}

std::span<const WordBounds> SliceStore::get_bounds(size_t range) const {
  return {bounds_.data() + range * bounded_word_count_, ranges_[range].row_count > 0 ? bounded_word_count_ : 0};
}

// The ranges take turns, so that a small excess spills little, and each range has grown for a whole cycle.
void SliceStore::spill_chains() {
  const double min_free_share = arena_.get_free_share() + spill_share_;
  for (size_t count = 0; count < ranges_.size() && arena_.get_free_share() < min_free_share; ++count) {
    Range& range = ranges_[next_spilled_range_++ % ranges_.size()];
    if (range.chain.size == 0) continue;
    for (PageChain unread = range.chain; unread.size > 0;) append_spilled_bytes(arena_.read_next_page(unread));
    finish_extent(range, range.chain.size);
    arena_.release_chain(range.chain);
  }
  flush_spilled_bytes();
}

void SliceStore::append_spilled_bytes(ByteSpan bytes) {
  if (spill_buffer_.size() + bytes.size() > kSpillBufferBytes) flush_spilled_bytes();
  spill_buffer_.append_range(bytes);
  spill_size_ += bytes.size();
}

// The extent consists of the last `size` bytes.
void SliceStore::finish_extent(Range& range, uint64_t size) {
  const Extent previous_extent = range.last_extent;
  range.last_extent = {spill_size_ - size, size};
  append_spilled_bytes(view_bytes(std::span(&previous_extent, 1)));
}

void SliceStore::flush_spilled_bytes() {
  const std::scoped_lock file_lock(spill_file_mutex_);
  spill_file_.write_at(spill_size_ - spill_buffer_.size(), spill_buffer_);
  spill_buffer_.clear();
}

void SliceStore::take_slices(size_t range, MutableByteSpan buffer, const std::function<void(ByteSpan)>& consume) {
  std::unique_lock lock(mutex_);
  PageChain chain = std::exchange(ranges_[range].chain, {});
  Extent extent = std::exchange(ranges_[range].last_extent, {});
  lock.unlock();
  const auto consume_slice = [&](ByteSpan bytes) {
    const SliceHeader header = read_slice_header(bytes);
    if (!discarded_sources_.contains(header.tag)) consume(bytes.first(header.size));
    return header.size;
  };
  for (PageChainReader reader(arena_, chain); reader.get_remaining_size() > 0;) {
    SliceHeader header;
    reader.read_bytes(buffer.first(sizeof(header)));
    std::memcpy(&header, buffer.data(), sizeof(header));
    reader.read_bytes(buffer.first(header.size).subspan(sizeof(header)));
    consume_slice(buffer);
  }
  while (extent.size > 0) {
    const size_t read_size = std::min(extent.size + sizeof(Extent), buffer.size());
    const bool has_whole_extent = read_size == extent.size + sizeof(Extent);
    {
      const std::shared_lock file_lock(spill_file_mutex_);
      spill_file_.read_at(extent.offset, buffer.first(read_size));
    }
    // Without the whole extent, stop where a slice might continue past the buffer.
    const size_t end = has_whole_extent ? extent.size : read_size - kMaxSliceBytes - sizeof(Extent);
    size_t offset = 0;
    while (offset < end) offset += consume_slice(buffer.first(read_size).subspan(offset));
    extent = {extent.offset + offset, extent.size - offset};
    if (has_whole_extent) std::memcpy(&extent, buffer.data() + end, sizeof(extent));
  }
  lock.lock();
  arena_.release_chain(chain);
}

}  // namespace tercet
