#include "base/spill_file.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr size_t kPayloadBytes = 4 * kKiB - sizeof(uint64_t);
constexpr size_t kBufferBlockCount = 8;  // On the stack.

struct SpillBlock {
  std::array<uint8_t, kPayloadBytes> payload;
  uint64_t checksum;
};

// Returns how many blocks of a buffer the `size` bytes from `offset` occupy.
size_t count_buffer_blocks(uint64_t offset, size_t size) {
  return std::min(kBufferBlockCount, (offset % kPayloadBytes + size + kPayloadBytes - 1) / kPayloadBytes);
}

// Returns up to `max_size` bytes from `offset`, which lies in `block`.
MutableByteSpan get_payload(SpillBlock& block, uint64_t offset, size_t max_size) {
  const MutableByteSpan payload = MutableByteSpan(block.payload).subspan(offset % kPayloadBytes);
  return payload.first(std::min(payload.size(), max_size));
}

void read_blocks(const File& file, uint64_t index, std::span<SpillBlock> blocks) {
  file.read_at(index * sizeof(SpillBlock), view_mutable_bytes(blocks));
  for (const SpillBlock& block : blocks) {
    if (block.checksum != hash_bytes(block.payload, index)) {
      throw_error(ErrorCode::kCorrupt, "block {} of a spill file in {} has a wrong checksum", index,
                  file.get_path().string());
    }
    ++index;
  }
}

}  // namespace

void SpillFile::read_at(uint64_t offset, MutableByteSpan output) const {
  evaluate_failpoint("spill.before_read");
  std::array<SpillBlock, kBufferBlockCount> buffer;
  while (!output.empty()) {
    const std::span blocks(buffer.data(), count_buffer_blocks(offset, output.size()));
    read_blocks(file_, offset / kPayloadBytes, blocks);
    for (SpillBlock& block : blocks) {
      const ByteSpan payload = get_payload(block, offset, output.size());
      std::ranges::copy(payload, output.begin());
      output = output.subspan(payload.size());
      offset += payload.size();
    }
  }
}

void SpillFile::write_at(uint64_t offset, ByteSpan bytes) {
  check_invariant(offset <= size_, "offset={} is past the end of a spill file with size={}", offset, size_);
  std::array<SpillBlock, kBufferBlockCount> buffer;
  while (!bytes.empty()) {
    const std::span blocks(buffer.data(), count_buffer_blocks(offset, bytes.size()));
    const uint64_t first_index = offset / kPayloadBytes;
    for (SpillBlock& block : blocks) {
      const uint64_t index = offset / kPayloadBytes;
      const MutableByteSpan payload = get_payload(block, offset, bytes.size());
      if (payload.size() < kPayloadBytes) {
        block = {};
        if (index * kPayloadBytes < size_) read_blocks(file_, index, {&block, 1});
      }
      std::ranges::copy(bytes.first(payload.size()), payload.begin());
      block.checksum = hash_bytes(block.payload, index);
      bytes = bytes.subspan(payload.size());
      offset += payload.size();
    }
    file_.write_at(first_index * sizeof(SpillBlock), view_bytes(blocks));
    size_ = std::max(size_, offset);
  }
}

}  // namespace tercet
