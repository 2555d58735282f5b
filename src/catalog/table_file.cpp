#include "catalog/table_file.h"

#include <ranges>

namespace tercet {
namespace {

constexpr size_t kMaxCachedTableCount = 64;
constexpr uint64_t kMaxCachedBytes = 512 * kMiB;
// A mapped page has no checksum, and the kernel may have read it from the disk again.
constexpr Duration kVerificationInterval = 10s;

uint64_t get_image_size(const TableReference& reference) { return reference.index_bytes + reference.label_bytes; }

bool is_image_intact(const File& file, const TableReference& reference) try {
  Bytes piece;
  uint64_t hash = 0;
  for (uint64_t offset = 0, size = file.get_size(); offset < size; offset += piece.size()) {
    piece.resize(std::min(kTablePieceBytes, size - offset));
    file.read_at(offset, piece);
    hash = hash_bytes(piece, hash);
  }
  return hash == reference.content_hash && file.get_size() == get_image_size(reference);
} catch (const Error&) {
  return false;
}

}  // namespace

SegmentInfo encode_table_file(SegmentId id, ByteSpan image, Bytes& file) {
  Block block(get_unlimited_budget(), 2);
  std::fill_n(block.get_mutable_words(1), block.get_capacity(), 1);  // The sign.
  SegmentWriter writer(get_unlimited_budget(), id, block.get_word_count(), /*has_sample=*/false,
                       [&](ByteSpan bytes) { file.append_range(bytes); });
  for (const ByteSpan piece : std::views::chunk(image, kTablePieceBytes)) {
    std::memcpy(block.get_mutable_words(0), piece.data(), piece.size());
    block.set_row_count(piece.size() / sizeof(Word));
    writer.append_block(block);
  }
  return writer.finish_segment();
}

std::shared_ptr<TableCache::Entry> TableCache::use_entry(const TableReference& reference) {
  const std::scoped_lock lock(mutex_);
  auto entry = std::ranges::find(entries_, reference, &Entry::reference);
  if (entry == entries_.end()) entry = entries_.insert(entry, std::make_shared<Entry>(reference));
  std::rotate(entries_.begin(), entry, entry + 1);
  size_t count = 0;
  for (uint64_t size = 0; count < std::min(entries_.size(), kMaxCachedTableCount) && size < kMaxCachedBytes; ++count)
    size += get_image_size(entries_[count]->reference);
  entries_.resize(count);
  return entries_.front();
}

File TableCache::fetch_image(const TableReference& reference) const {
  File file = File::create_temporary(choose_directory_());
  read_file_(reference, [&](uint64_t, const ByteSource& source) {
    uint64_t offset = 0;
    read_segment_stream(get_unlimited_budget(), 2, source, [&](BlockView& block) {
      const ByteSpan piece = view_bytes(std::span(block.get_words(0), block.get_row_count()));
      file.write_at(offset, piece);
      offset += piece.size();
    });
  });
  if (!is_image_intact(file, reference))
    throw_error(ErrorCode::kCorrupt, "the copy of table {:016x} in {} is damaged", reference.content_hash,
                file.get_path().string());
  return file;
}

std::shared_ptr<const StoredTable> TableCache::open_table(const TableReference& reference) {
  const std::shared_ptr<Entry> entry = use_entry(reference);
  const std::scoped_lock lock(entry->mutex);
  if (!entry->file || Clock::now() - entry->verification_time > kVerificationInterval) {
    if (!entry->file || !is_image_intact(*entry->file, reference)) {
      entry->table.reset();
      entry->file = fetch_image(reference);
    }
    entry->verification_time = Clock::now();
  }
  std::shared_ptr<const StoredTable> table = entry->table.lock();
  if (!table) entry->table = table = std::make_shared<const StoredTable>(entry->file.value());
  if (keeps_mappings_) entry->kept_table = table;
  return table;
}

}  // namespace tercet
