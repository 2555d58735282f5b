#include "base/spill_file.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr size_t kPayloadBytes = 4 * kKiB - sizeof(uint64_t);
constexpr size_t kBufferBlockCount = 8;  // On the stack.
constexpr uint64_t kMinExtentBlockCount = 256;
constexpr uint64_t kExtentDivisor = 64;  // Of the size so far.

struct SpillBlock {
  std::array<uint8_t, kPayloadBytes> payload;
  uint64_t checksum;
};

// Returns how many blocks of a buffer the `size` bytes from `offset` occupy before the block `end_index`.
size_t count_buffer_blocks(uint64_t offset, size_t size, uint64_t end_index) {
  return std::min({kBufferBlockCount, (offset % kPayloadBytes + size + kPayloadBytes - 1) / kPayloadBytes,
                   end_index - offset / kPayloadBytes});
}

// Returns up to `max_size` bytes from `offset`, which lies in `block`.
MutableByteSpan get_payload(SpillBlock& block, uint64_t offset, size_t max_size) {
  const MutableByteSpan payload = MutableByteSpan(block.payload).subspan(offset % kPayloadBytes);
  return payload.first(std::min(payload.size(), max_size));
}

void read_blocks(const File& file, uint64_t skipped_block_count, uint64_t index, std::span<SpillBlock> blocks) {
  file.read_at((index - skipped_block_count) * sizeof(SpillBlock), view_mutable_bytes(blocks));
  for (const SpillBlock& block : blocks) {
    if (block.checksum != hash_bytes(block.payload, index)) {
      throw_error(ErrorCode::kCorrupt, "block {} of a spill file in {} has a wrong checksum", index,
                  file.get_path().string());
    }
    ++index;
  }
}

}  // namespace

void SpillFile::add_extent(uint64_t first_index) {
  File new_file = create_file_();
  struct stat status{};
  if (fstat(new_file.get_descriptor(), &status) != 0)
    throw_error(ErrorCode::kIo, "cannot stat a spill file in {}: {}", new_file.get_path().string(),
                strerrordesc_np(errno));
  auto& [file, block_count] = files_.try_emplace(status.st_dev, std::move(new_file)).first->second;
  const uint64_t added_count = std::max(kMinExtentBlockCount, first_index / kExtentDivisor);
  extents_[first_index + added_count] = {.file = &file, .skipped_block_count = first_index - block_count};
  block_count += added_count;
}

void SpillFile::read_at(uint64_t offset, MutableByteSpan output) const {
  evaluate_failpoint("spill.before_read");
  std::array<SpillBlock, kBufferBlockCount> buffer;
  while (!output.empty()) {
    const auto entry = extents_.upper_bound(offset / kPayloadBytes);
    if (entry == extents_.end())
      throw_error(ErrorCode::kCorrupt, "a spill file with size={} lacks offset={}", size_, offset);
    const auto& [end_index, extent] = *entry;
    const std::span blocks(buffer.data(), count_buffer_blocks(offset, output.size(), end_index));
    read_blocks(*extent.file, extent.skipped_block_count, offset / kPayloadBytes, blocks);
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
    const uint64_t first_index = offset / kPayloadBytes;
    if (extents_.upper_bound(first_index) == extents_.end()) add_extent(first_index);
    const auto& [end_index, extent] = *extents_.upper_bound(first_index);
    const std::span blocks(buffer.data(), count_buffer_blocks(offset, bytes.size(), end_index));
    for (SpillBlock& block : blocks) {
      const uint64_t index = offset / kPayloadBytes;
      const MutableByteSpan payload = get_payload(block, offset, bytes.size());
      if (payload.size() < kPayloadBytes) {
        block = {};
        if (index * kPayloadBytes < size_) read_blocks(*extent.file, extent.skipped_block_count, index, {&block, 1});
      }
      std::ranges::copy(bytes.first(payload.size()), payload.begin());
      block.checksum = hash_bytes(block.payload, index);
      bytes = bytes.subspan(payload.size());
      offset += payload.size();
    }
    extent.file->write_at((first_index - extent.skipped_block_count) * sizeof(SpillBlock), view_bytes(blocks));
    size_ = std::max(size_, offset);
  }
}

}  // namespace tercet
