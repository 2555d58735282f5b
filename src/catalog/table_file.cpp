#include "catalog/table_file.h"

#include <ranges>

namespace tercet {
namespace {

constexpr size_t kMaxCachedTableCount = 64;
constexpr uint64_t kMaxCachedBytes = 512 * kMiB;

uint64_t get_image_size(const TableReference& reference) { return reference.index_bytes + reference.label_bytes; }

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

// A local copy of an image. Each read is verified, and a copy that fails one is fetched again. Thread-safe.
class TableCache::ImageFile {
 public:
  ImageFile(const TableCache& cache, const TableReference& reference) : cache_(cache), reference_(reference) {}

  void read_piece(size_t index, MutableByteSpan piece) {
    const std::scoped_lock lock(mutex_);
    if (try_read_piece(index, piece)) return;
    fetch_image();
    if (!try_read_piece(index, piece)) {
      throw_error(ErrorCode::kCorrupt, "the copy of table {:016x} in {} is damaged", reference_.content_hash,
                  file_.value().get_path().string());
    }
  }

 private:
  bool try_read_piece(size_t index, MutableByteSpan piece) const try {
    if (!file_) return false;
    file_->read_at(index * kTablePieceBytes, piece);
    return hash_bytes(piece, chained_hashes_.at(index)) == chained_hashes_.at(index + 1);
  } catch (const Error&) {
    return false;
  }

  void fetch_image() {
    file_.reset();
    File file = File::create_temporary(cache_.choose_directory_());
    uint64_t size = 0;
    cache_.read_file_(reference_, [&](uint64_t, const ByteSource& source) {
      size = 0;
      chained_hashes_ = {0};
      read_segment_stream(get_unlimited_budget(), 2, source, [&](BlockView& block) {
        const ByteSpan piece = view_bytes(std::span(block.get_words(0), block.get_row_count()));
        file.write_at(size, piece);
        size += piece.size();
        chained_hashes_.push_back(hash_bytes(piece, chained_hashes_.back()));
      });
    });
    if (size != get_image_size(reference_) || chained_hashes_.back() != reference_.content_hash)
      throw_error(ErrorCode::kCorrupt, "the file of table {:016x} has another image", reference_.content_hash);
    file_ = std::move(file);
  }

  const TableCache& cache_;
  TableReference reference_;
  std::mutex mutex_;  // Guards the members below.
  std::optional<File> file_;
  std::vector<uint64_t> chained_hashes_;  // The seed of each piece's hash, and then the image's hash.
};

std::shared_ptr<const StoredTable> TableCache::open_table(const TableReference& reference) {
  const std::shared_ptr<Entry> entry = use_entry(reference);
  const std::scoped_lock lock(entry->mutex);
  if (!entry->file) entry->file = std::make_shared<ImageFile>(*this, reference);
  std::shared_ptr<const StoredTable> table = entry->table.lock();
  if (!table) {
    table = std::make_shared<const StoredTable>(reference, std::bind_front(&ImageFile::read_piece, entry->file));
    entry->table = table;
  }
  if (keeps_mappings_) entry->kept_table = table;
  return table;
}

}  // namespace tercet
