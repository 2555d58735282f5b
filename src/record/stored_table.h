// A lookup table that the cluster stores. Jobs carry only its TableReference, and a process that searches it loads the
// pieces of its image that it uses.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "record/prefix_table.h"

namespace tercet {

// An image is hashed and stored in pieces of this size. Each piece's hash is the seed of the next one's.
inline constexpr size_t kTablePieceBytes = kMaxBlockRowCount * sizeof(Word);

struct TableImage {
  TableReference reference;
  uint64_t row_count = 0;
  Bytes bytes;  // The index, the offsets of the labels, and their text; see table_image.h.
};

// `text` is CSV for parse_lookup_table. Throws kInvalidInput naming the row.
TableImage build_table_image(std::string_view text);

// Thread-safe. It holds the pieces in anonymous memory, since the kernel would read a mapped file again unverified.
class StoredTable {
 public:
  // Fills `piece` with the verified piece number `index`.
  using PieceReader = std::function<void(size_t index, MutableByteSpan piece)>;

  StoredTable(const TableReference& reference, PieceReader read_piece);

  const PrefixIndex& get_index() const;
  std::string_view get_label(size_t index) const;
  std::optional<uint32_t> find_label(std::string_view label) const;

 private:
  // Only its written pages take memory, which the tasks reserve.
  struct Mapping {
    explicit Mapping(size_t size);
    Mapping(const Mapping&) = delete;
    ~Mapping();
    MutableByteSpan bytes;
  };

  // Makes `range`, which is within the mapping, readable.
  void load_range(ByteSpan range) const;

  PieceReader read_piece_;
  Mapping mapping_;
  ByteSpan index_image_;
  std::span<const uint32_t> label_offsets_;  // Of each label, and of the end.
  std::span<const char> label_text_;
  mutable std::vector<std::atomic<bool>> is_piece_loaded_;
  mutable std::mutex mutex_;  // Guards the loading of a piece, and `index_`.
  mutable std::optional<PrefixIndex> index_;
};

using TableLoader = std::function<std::shared_ptr<const StoredTable>(const TableReference&)>;

// Sets what open_stored_table calls in this process, before any job runs.
void set_table_loader(TableLoader loader);
// May wait for the network. Throws kUnavailable if no replica can be read.
std::shared_ptr<const StoredTable> open_stored_table(const TableReference& reference);

}  // namespace tercet
