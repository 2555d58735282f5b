// One partition of a summary is a sequence of chunks, in checksummed pages. docs/internals/formats.md has the layout.
#pragma once

#include "base/page_pool.h"
#include "task/summary_set.h"
#include "task/task.h"

namespace tercet {

struct SummaryPartitionName {
  SummaryId id;
  uint32_t partition_index = 0;
  uint32_t set_index = 0;  // Of SummarySet::id.
  auto operator<=>(const SummaryPartitionName&) const = default;
};

// Precedes `size` bytes of chunks.
struct SummaryPageHeader {
  // Has room for one chunk of kMaxChunkBytes.
  static constexpr size_t kMaxSize = sizeof(uint64_t) + kMaxChunkBytes;

  uint64_t checksum = 0;  // Of the rest of the page, seeded with the writer's ID.
  uint64_t nonce = 0;     // Tells apart the pages of two attempts. It is not 0.
  uint32_t set_index = 0;
  uint32_t summary_index = 0;
  uint32_t partition_index = 0;
  uint32_t page_index = 0;
  uint32_t size = 0;
  uint16_t kernel_version = 0;
  uint16_t is_last = 0;

  bool is_plausible() const { return nonce != 0 && size <= kMaxSize; }
};

inline constexpr size_t kMaxSummaryPageBytes = sizeof(SummaryPageHeader) + SummaryPageHeader::kMaxSize;

struct SummaryPageView {
  SummaryPageHeader header;
  ByteSpan bytes;  // Includes the header.
};

// Verifies no checksum. Throws kCorrupt unless `pages` are whole.
std::vector<SummaryPageView> split_summary_pages(ByteSpan pages);

// One page in memory, to be filled or read.
class SummaryPage {
 public:
  explicit SummaryPage(MemoryBudget& budget) : buffer_(budget, kMaxSummaryPageBytes) {}

  // Returns false if the page is too full.
  bool try_append_chunk(ByteSpan chunk);
  // Completes `header`, and returns the page's bytes, which are valid until the next page's first chunk.
  ByteSpan finish_page(uint64_t writer_id, SummaryPageHeader header);

  // Throws kCorrupt.
  SummaryPageHeader read_page(uint64_t writer_id, const ByteSource& source);
  // The chunks are aligned and padded as those of a ChunkReader.
  void visit_chunks(const std::function<void(ByteSpan)>& visit) const;

 private:
  ScratchArray<uint8_t> buffer_;
  size_t size_ = sizeof(SummaryPageHeader);
};

struct SummaryStream {
  std::vector<uint64_t> sizes;  // For each requested partition; 0 if it is omitted.
  ByteSource source;            // Their pages.
};

// Moves pages between a task and their holders. A call, also of a SummaryStream's source, throws if the holder does
// not answer soon.
class SummaryTransport {
 public:
  virtual ~SummaryTransport() = default;
  // Returns `addresses` in the order in which to read from them.
  virtual std::vector<std::string> order_holders(std::vector<std::string> addresses) = 0;
  // Omits the partitions that the holder lacks, and those beyond a total of `max_bytes`.
  virtual SummaryStream read_partitions(const std::string& address, std::vector<SummaryPartitionName> names,
                                        uint64_t max_bytes) = 0;
  virtual void write_pages(const std::string& address, uint64_t writer_id, ByteSpan pages) = 0;
};

}  // namespace tercet
