// A lookup table that the cluster stores. Jobs carry only its TableReference, and a process that searches it maps its
// image from a local file.
#pragma once

#include <functional>

#include "base/file.h"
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

// Thread-safe.
class StoredTable {
 public:
  // `file` holds a verified image.
  explicit StoredTable(const File& file);

  const PrefixIndex& get_index() const { return index_; }
  std::string_view get_label(size_t index) const;
  std::optional<uint32_t> find_label(std::string_view label) const;

 private:
  struct Mapping {
    explicit Mapping(const File& file);
    Mapping(const Mapping&) = delete;
    ~Mapping();
    MutableByteSpan bytes;
  };

  Mapping mapping_;
  ByteSpan unread_bytes_ = mapping_.bytes;
  PrefixIndex index_;
  std::span<const uint32_t> label_offsets_;  // Of each label, and of the end.
  std::span<const char> label_text_;
};

using TableLoader = std::function<std::shared_ptr<const StoredTable>(const TableReference&)>;

// Sets what open_stored_table calls in this process, before any job runs.
void set_table_loader(TableLoader loader);
// May wait for the network. Throws kUnavailable if no replica can be read.
std::shared_ptr<const StoredTable> open_stored_table(const TableReference& reference);

}  // namespace tercet
