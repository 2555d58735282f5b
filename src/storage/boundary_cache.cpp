#include "storage/boundary_cache.h"

#include "storage/segment.h"

namespace tercet {
namespace {

constexpr size_t kCopyOverheadBytes = 192;
constexpr size_t kTypicalMetadataBytes = 16 * kKiB;

}  // namespace

size_t estimate_boundary_bytes(size_t word_count, double stored_bytes_per_record) {
  return static_cast<size_t>(stored_bytes_per_record * static_cast<double>(get_block_capacity(word_count))) +
         word_count * (ScanFile::kPageBytes / 2 + kCopyOverheadBytes) + kTypicalMetadataBytes;
}

double estimate_range_read_count(size_t word_count, double stored_bytes_per_record, double rows_per_range) {
  const auto words = static_cast<double>(word_count);
  const double size = rows_per_range * stored_bytes_per_record;
  const double new_block_probability =
      std::min(rows_per_range / static_cast<double>(get_block_capacity(word_count)), 1.0);
  // A range that enters the next frame also reads its directory, and each word a second time.
  return std::min(words * new_block_probability, size / ScanFile::kPageBytes) +
         (words + 1) * size / kMaxSegmentFrameBytes;
}

ByteSpan RetainedRanges::find_bytes(uint64_t offset) const {
  const auto next = copies_.upper_bound(offset);
  if (next == copies_.begin()) return {};
  const auto& [begin, copy] = *std::prev(next);
  return ByteSpan(copy.bytes).subspan(std::min<uint64_t>(offset - begin, copy.bytes.size()));
}

void RetainedRanges::read_at(const ScanFile& file, uint64_t offset, MutableByteSpan output) const {
  while (!output.empty()) {
    size_t size = output.size();
    if (const ByteSpan bytes = find_bytes(offset); !bytes.empty()) {
      size = std::min(size, bytes.size());
      std::ranges::copy(bytes.first(size), output.begin());
    } else {
      if (const auto next = copies_.upper_bound(offset); next != copies_.end())
        size = std::min(size, next->first - offset);
      file.read_at(offset, output.first(size));
    }
    output = output.subspan(size);
    offset += size;
  }
}

FileRange RetainedRanges::trim_range(FileRange range) const {
  while (const size_t size = std::min(range.get_size(), find_bytes(range.begin).size())) range.begin += size;
  return range;
}

void RetainedRanges::retain_range(MemoryBudget& budget, const ScanFile& file, uint64_t offset, ByteSpan bytes,
                                  uint64_t end) try {
  const size_t size = std::max(offset + bytes.size(), std::min(end, file.get_size())) - offset;
  if (const auto copy = copies_.find(offset); copy != copies_.end() && copy->second.bytes.size() == size) {
    copy->second.is_stale = false;
  } else if (size + kCopyOverheadBytes <= budget.get_available_bytes()) {
    Copy new_copy{.reservation = {budget, size + kCopyOverheadBytes}, .bytes = Bytes(size)};
    std::ranges::copy(bytes, new_copy.bytes.begin());
    read_at(file, offset + bytes.size(), MutableByteSpan(new_copy.bytes).subspan(bytes.size()));
    copies_[offset] = std::move(new_copy);
  }
} catch (const MemoryLimitError&) {  // NOLINT(bugprone-empty-catch): another thread has just exhausted the budget.
}

void RetainedRanges::release_stale_ranges() {
  std::erase_if(copies_, [](const auto& entry) { return entry.second.is_stale; });
  for (auto& [offset, copy] : copies_) copy.is_stale = true;
}

RetainedRanges BoundaryCache::take_ranges(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  auto node = segments_.extract(id);
  return node.empty() ? RetainedRanges() : std::move(node.mapped());
}

void BoundaryCache::store_ranges(SegmentId id, RetainedRanges ranges) {
  ranges.release_stale_ranges();
  const std::scoped_lock lock(mutex_);
  if (!ranges.is_empty()) segments_[id] = std::move(ranges);
}

}  // namespace tercet
