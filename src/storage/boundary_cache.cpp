#include "storage/boundary_cache.h"

#include "storage/segment.h"

namespace tercet {
namespace {

constexpr size_t kCopyOverheadBytes = 192;
constexpr size_t kTypicalMetadataBytes = 16 * kKiB;
constexpr double kMaxReadAlignment = 128 * kKiB;
constexpr double kTargetFillShare = 0.9;
// A new alignment costs every word one request, so it must differ by this share.
constexpr double kMinAlignmentChange = 0.25;
// The scans of two consecutive ranges can run concurrently.
constexpr size_t kMaxIdleScanCount = 2;

// A copy ends half an alignment after its required bytes on average.
size_t choose_read_alignment(double limit_bytes, size_t required_bytes, size_t copy_count) {
  const double alignment =
      2 * (kTargetFillShare * limit_bytes - static_cast<double>(required_bytes)) / static_cast<double>(copy_count);
  return static_cast<size_t>(std::clamp<double>(alignment, ScanFile::kPageBytes, kMaxReadAlignment)) &
         -ScanFile::kPageBytes;
}

}  // namespace

size_t estimate_boundary_bytes(size_t word_count, double stored_bytes_per_record) {
  return static_cast<size_t>(stored_bytes_per_record * static_cast<double>(get_block_capacity(word_count))) +
         word_count * (ScanFile::kPageBytes / 2 + kCopyOverheadBytes) + kTypicalMetadataBytes;
}

double estimate_range_read_count(size_t word_count, double stored_bytes_per_record, double rows_per_range,
                                 double cache_bytes_per_run) {
  const size_t alignment = choose_read_alignment(
      cache_bytes_per_run, estimate_boundary_bytes(word_count, stored_bytes_per_record), word_count);
  const auto words = static_cast<double>(word_count);
  const double size = rows_per_range * stored_bytes_per_record;
  const double new_block_probability =
      std::min(rows_per_range / static_cast<double>(get_block_capacity(word_count)), 1.0);
  // A range that enters the next frame also reads its directory, and each word a second time.
  return std::min(words * new_block_probability, size / static_cast<double>(alignment)) +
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
    Copy new_copy{
        .reservation = {budget, size + kCopyOverheadBytes}, .bytes = Bytes(size), .required_size = bytes.size()};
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

size_t RetainedRanges::count_extended_copies() const {
  return std::ranges::count_if(
      copies_, [](const auto& entry) { return entry.second.bytes.size() > entry.second.required_size; });
}

size_t RetainedRanges::sum_required_bytes() const {
  size_t size = 0;
  for (const auto& [offset, copy] : copies_) size += copy.required_size + kCopyOverheadBytes;
  return size;
}

void BoundaryCache::start_scan(uint64_t scan_id) {
  const std::scoped_lock lock(mutex_);
  if (scan_id <= last_scan_id_) return;
  last_scan_id_ = scan_id;
  std::erase_if(segments_, [](const auto& entry) { return entry.second.idle_scan_count == kMaxIdleScanCount; });
  size_t required_bytes = 0;
  size_t copy_count = 0;
  for (auto& [id, entry] : segments_) {
    ++entry.idle_scan_count;
    required_bytes += entry.ranges.sum_required_bytes();
    copy_count += entry.ranges.count_extended_copies();
  }
  if (copy_count == 0) return;
  const size_t alignment =
      choose_read_alignment(static_cast<double>(budget_.get_limit_bytes()), required_bytes, copy_count);
  if (std::abs(static_cast<double>(alignment) / static_cast<double>(read_alignment_) - 1) > kMinAlignmentChange)
    read_alignment_ = alignment;
}

RetainedRanges BoundaryCache::take_ranges(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  auto node = segments_.extract(id);
  return node.empty() ? RetainedRanges() : std::move(node.mapped().ranges);
}

void BoundaryCache::store_ranges(SegmentId id, RetainedRanges ranges) {
  ranges.release_stale_ranges();
  const std::scoped_lock lock(mutex_);
  if (!ranges.is_empty()) segments_[id] = {std::move(ranges)};
}

}  // namespace tercet
