#include "base/page_chains.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/prefetch.h"

namespace tercet {
namespace {

constexpr size_t kMinPageBytes = 256;
constexpr size_t kMaxPageBytes = 64 * kKiB;
constexpr size_t kPagesPerChain = 16;
constexpr size_t kHugePageBytes = 2 * kMiB;
constexpr size_t kInitialSlabBytes = 2 * kMaxPageBytes;
constexpr size_t kMaxSlabCount = 256;

uint8_t* get_next_page(const uint8_t* page) {
  uint8_t* next_page = nullptr;
  std::memcpy(static_cast<void*>(&next_page), page, sizeof(next_page));
  return next_page;
}

void set_next_page(uint8_t* page, const uint8_t* next_page) {
  std::memcpy(page, static_cast<const void*>(&next_page), sizeof(next_page));
}

// The hardware takes over after these bytes.
void prefetch_page(const uint8_t* page, size_t page_bytes) {
  constexpr size_t kPrefetchedBytes = kKiB;
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < std::min(page_bytes, kPrefetchedBytes); offset += kCacheLineBytes)
    prefetch_to_second_level(page + offset);
}

}  // namespace

PageArena::PageArena(MemoryBudget& budget, size_t memory_bytes, size_t chain_count)
    : budget_(budget),
      page_bytes_(std::clamp(std::bit_floor(memory_bytes / std::max<size_t>(chain_count, 1) / kPagesPerChain),
                             kMinPageBytes, kMaxPageBytes)),
      page_count_(memory_bytes / page_bytes_),
      free_page_count_(page_count_) {}

uint8_t* PageArena::take_page() {
  --free_page_count_;
  if (released_pages_ != nullptr) return std::exchange(released_pages_, get_next_page(released_pages_));
  if (unused_bytes_.empty()) {
    // A small content must not hold a whole huge page, since a worker keeps many outputs in its idle memory.
    const size_t slab_bytes =
        get_allocated_bytes() < kHugePageBytes
            ? kInitialSlabBytes
            : divide_rounding_up(page_count_ * page_bytes_, kMaxSlabCount * kHugePageBytes) * kHugePageBytes;
    const size_t size = std::min(slab_bytes, (page_count_ - allocated_page_count_) * page_bytes_);
    unused_bytes_ = {static_cast<uint8_t*>(slabs_.emplace_back(budget_, size).get_data()), size};
    allocated_page_count_ += size / page_bytes_;
  }
  return std::exchange(unused_bytes_, unused_bytes_.subspan(page_bytes_)).data();
}

void PageArena::append_bytes(PageChain& chain, ByteSpan bytes) {
  for (size_t offset = chain.size % get_page_capacity(); !bytes.empty(); offset = 0) {
    if (offset == 0) {
      uint8_t* page = take_page();
      if (chain.size == 0) {
        chain.first_page = page;
      } else {
        set_next_page(chain.last_page, page);
      }
      chain.last_page = page;
    }
    const size_t size = std::min(bytes.size(), get_page_capacity() - offset);
    std::memcpy(chain.last_page + sizeof(uint8_t*) + offset, bytes.data(), size);
    chain.size += size;
    bytes = bytes.subspan(size);
  }
}

void PageArena::release_chain(PageChain& chain) {
  if (chain.size == 0) return;
  set_next_page(chain.last_page, released_pages_);
  released_pages_ = chain.first_page;
  free_page_count_ += count_pages(chain.size);
  chain = {};
}

ByteSpan PageArena::read_next_page(PageChain& unread) const {
  if (unread.size == 0) return {};
  const ByteSpan bytes(unread.first_page + sizeof(uint8_t*), std::min<uint64_t>(unread.size, get_page_capacity()));
  unread.size -= bytes.size();
  if (unread.size > 0) {
    unread.first_page = get_next_page(unread.first_page);
    prefetch_page(unread.first_page, page_bytes_);
  }
  return bytes;
}

ByteSpan PageChainReader::read_some(uint64_t max_size) {
  if (page_.empty()) page_ = arena_->read_next_page(unread_);
  const ByteSpan bytes = page_.first(std::min<uint64_t>(page_.size(), max_size));
  page_ = page_.subspan(bytes.size());
  return bytes;
}

void PageChainReader::read_bytes(MutableByteSpan output) {
  check_invariant(output.size() <= get_remaining_size(), "cannot read {} bytes of a chain that has {}", output.size(),
                  get_remaining_size());
  while (!output.empty()) {
    const ByteSpan bytes = read_some(output.size());
    std::ranges::copy(bytes, output.begin());
    output = output.subspan(bytes.size());
  }
}

}  // namespace tercet
