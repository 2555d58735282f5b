// The file of one partition of a summary: a sequence of chunks, in checksummed pages. docs/formats.md has the layout.
#pragma once

#include "base/page_pool.h"
#include "task/summary_set.h"
#include "task/task.h"

namespace tercet {

struct SummaryFileName {
  SummaryId id;
  uint32_t partition_index = 0;
};

// Precedes `size` bytes of chunks.
struct SummaryPageHeader {
  uint64_t checksum = 0;  // Of the rest of the page, seeded with the file's name and the page's offset.
  uint64_t nonce = 0;     // Tells apart the files that two attempts write under one name.
  uint32_t size = 0;
  uint16_t kernel_version = 0;
  uint16_t is_last = 0;
};

// Has room for one chunk of kMaxChunkBytes.
inline constexpr size_t kMaxSummaryPageBytes = sizeof(SummaryPageHeader) + sizeof(uint64_t) + kMaxChunkBytes;

// One page in memory, to be filled or read.
class SummaryPage {
 public:
  explicit SummaryPage(MemoryBudget& budget) : buffer_(budget, kMaxSummaryPageBytes) {}

  // Returns false if the page is too full.
  bool try_append_chunk(ByteSpan chunk);
  // Completes `header`, and returns the page's bytes, which are valid until the next page's first chunk.
  ByteSpan finish_page(const SummaryFileName& name, uint64_t offset, SummaryPageHeader header);

  // Reads the page at `offset` of a file. Throws kCorrupt.
  SummaryPageHeader read_page(const SummaryFileName& name, uint64_t offset, const ByteSource& source);
  // The chunks are aligned and padded as those of a ChunkReader.
  void visit_chunks(const std::function<void(ByteSpan)>& visit) const;

 private:
  ScratchArray<uint8_t> buffer_;
  size_t size_ = sizeof(SummaryPageHeader);
};

struct SummaryPageLocation {
  SummaryFileName name;
  uint64_t nonce = 0;
  uint64_t offset = 0;
  bool is_last = false;  // It makes the file readable.
};

// Moves the files between a task and their holders. A holder's failure is never the task's.
class SummaryTransport {
 public:
  virtual ~SummaryTransport() = default;
  // Returns `addresses` in the order in which to read from them.
  virtual std::vector<std::string> order_holders(std::vector<std::string> addresses) = 0;
  // Throws an Error, as does the result, if the holder does not answer soon or lacks the bytes.
  virtual ByteSource open_file(const std::string& address, const SummaryFileName& name) = 0;
  // Returns those of `addresses` that have stored the page.
  virtual std::vector<std::string> write_page(std::span<const std::string> addresses,
                                              const SummaryPageLocation& location, ByteSpan page) = 0;
};

}  // namespace tercet
