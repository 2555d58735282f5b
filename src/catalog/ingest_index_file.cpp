#include "catalog/ingest_index_file.h"

#include "base/hash.h"
#include "base/message.h"
#include "storage/segment.h"

namespace tercet {
namespace {

constexpr VersionedMagic kPageMagic("TCTIDX0");
// Pages are sized for this mean load, and for a lower one if a page overflows.
constexpr double kPageLoad = 0.8;
constexpr size_t kMaxLayoutAttemptCount = 24;

// Stored as it is in memory, little-endian. The encoded entries and zero bytes follow.
struct PageHeader {
  uint64_t magic = 0;
  uint64_t checksum = 0;  // Of the rest of the page.
  SegmentId file_id = 0;
  uint32_t page_index = 0;
  uint32_t page_count = 0;
  uint64_t entry_count = 0;
};

PageHeader read_page_header(ByteSpan page) {
  PageHeader header;
  std::memcpy(&header, page.data(), sizeof(header));
  return header;
}

uint64_t compute_page_checksum(ByteSpan page) {
  return hash_bytes(page.subspan(offsetof(PageHeader, file_id)),
                    VersionedMagic::get_checksum_seed(read_page_header(page).magic));
}

PageHeader verify_page(SegmentId id, uint32_t page_index, ByteSpan page) {
  const PageHeader header = read_page_header(page);
  if (!kPageMagic.matches_magic(header.magic) || header.checksum != compute_page_checksum(page) ||
      header.file_id != id || header.page_index != page_index) {
    throw_error(ErrorCode::kCorrupt, "page {} of the ingest index file {:016x} is damaged", page_index, id);
  }
  return header;
}

// Returns nullopt if a page overflows. `offsets` has the start of each entry in `encoded`, and then its size.
std::optional<Bytes> fill_pages(SegmentId id, std::span<const IndexEntry> entries, ByteSpan encoded,
                                std::span<const size_t> offsets, const ShardLayout& layout, FeatureVersion version) {
  Bytes file(layout.page_count * kIndexPageBytes);
  size_t end = 0;
  for (uint32_t page_index = 0; page_index < layout.page_count; ++page_index) {
    const size_t begin = end;
    while (end < entries.size() && layout.get_page_index(entries[end].first.hash) == page_index) ++end;
    const ByteSpan body = encoded.subspan(offsets[begin], offsets[end] - offsets[begin]);
    if (sizeof(PageHeader) + body.size() > kIndexPageBytes) return std::nullopt;
    const MutableByteSpan page = std::span(file).subspan(page_index * kIndexPageBytes, kIndexPageBytes);
    PageHeader header{.magic = kPageMagic.make_magic(version),
                      .file_id = id,
                      .page_index = page_index,
                      .page_count = layout.page_count,
                      .entry_count = end - begin};
    std::ranges::copy(body, page.begin() + sizeof(header));
    std::memcpy(page.data(), &header, sizeof(header));
    header.checksum = compute_page_checksum(page);
    std::memcpy(page.data(), &header, sizeof(header));
  }
  check_invariant(end == entries.size(), "entry {} of the ingest index file {:016x} is out of order", end, id);
  return file;
}

}  // namespace

uint64_t hash_ingest_id(const std::string& id, uint64_t seed) { return hash_bytes(view_bytes(id), seed); }

uint64_t hash_file_digest(const InputFileDigest& digest, uint64_t seed) {
  return hash_bytes(view_bytes(std::array{digest.record_count, digest.checksum}), ~seed);
}

uint32_t ShardLayout::get_page_index(uint64_t hash) const {
  return static_cast<uint32_t>(Uint128{hash - first_hash} * page_count / (Uint128{last_hash - first_hash} + 1));
}

Bytes encode_index_file(SegmentId id, std::span<const IndexEntry> entries, ShardLayout& layout) {
  Bytes encoded;
  MessageWriter writer(encoded, get_cluster_feature_version());
  std::vector<size_t> offsets{0};
  for (const IndexEntry& entry : entries) {
    writer(entry);
    offsets.push_back(encoded.size());
  }
  double page_count = static_cast<double>(encoded.size()) / kIndexPageBytes;
  for (size_t attempt = 0; attempt < kMaxLayoutAttemptCount; ++attempt) {
    page_count /= kPageLoad;
    layout.page_count = static_cast<uint32_t>(std::ceil(page_count));
    if (std::optional<Bytes> file = fill_pages(id, entries, encoded, offsets, layout, writer.get_version()))
      return std::move(*file);
  }
  throw_error(ErrorCode::kInternal, "{} index entries do not fit page_count={}", entries.size(), layout.page_count);
}

std::vector<IndexEntry> decode_index_pages(SegmentId id, uint32_t first_page_index, ByteSpan pages) {
  if (pages.size() % kIndexPageBytes != 0) {
    throw_error(ErrorCode::kCorrupt, "the ingest index file {:016x} is truncated", id);
  }
  std::vector<IndexEntry> entries;
  for (uint32_t index = 0; index < pages.size() / kIndexPageBytes; ++index) {
    const ByteSpan page = pages.subspan(index * kIndexPageBytes, kIndexPageBytes);
    const PageHeader header = verify_page(id, first_page_index + index, page);
    MessageReader reader(page.subspan(sizeof(header)), VersionedMagic::get_version(header.magic));
    for (uint64_t count = 0; count < header.entry_count; ++count) reader(entries.emplace_back());
  }
  return entries;
}

SegmentId verify_stored_file(const Path& path) {
  const File file = File::open_for_reading(path);
  PageHeader first_header;
  file.read_at(0, view_mutable_bytes(std::span(&first_header, 1)));
  if (!kPageMagic.matches_magic(first_header.magic)) return verify_segment_file(path).id;
  if (file.get_size() != first_header.page_count * kIndexPageBytes) {
    throw_error(ErrorCode::kCorrupt, "{} does not have page_count={} pages", path.string(), first_header.page_count);
  }
  Bytes page(kIndexPageBytes);
  for (uint32_t page_index = 0; page_index < first_header.page_count; ++page_index) {
    file.read_at(page_index * kIndexPageBytes, page);
    verify_page(first_header.file_id, page_index, page);
  }
  return first_header.file_id;
}

}  // namespace tercet
