// The Parquet pages of one block, before they are arranged into a file. A *page list* is a sequence of descriptors,
// each followed by its bytes.
#pragma once

#include <cstring>

#include "base/error.h"
#include "base/types.h"

namespace tercet {

enum class PageKind : uint8_t {
  kPlain,
  kDelta,
  kIndexes,
  kDictionary,   // PLAIN values that extend the dictionary of the column's row group, before their first use.
  kBounds,       // The words of the minimum and then of the maximum of the row group so far. It replaces earlier ones.
  kRowGroupEnd,  // Without bytes, and last in its list.
};

enum class PageCodec : uint8_t { kNone, kSnappy, kZstd };

struct PageDescriptor {
  uint16_t column = 0;
  PageKind kind = PageKind::kPlain;
  PageCodec codec = PageCodec::kNone;  // Equal in all data and dictionary pages of a column's row group.
  uint32_t value_count = 0;
  uint32_t size = 0;
  uint32_t uncompressed_size = 0;
};

struct Page : PageDescriptor {
  ByteSpan bytes;
};

// A row group ends with the page list that brings its lists to this size.
inline constexpr size_t kRowGroupBytes = 4 * kMiB;

// The useful range of the memory for one file's dictionaries.
inline constexpr size_t kMinDictionaryBytes = 3 * kMiB / 2;
inline constexpr size_t kMaxDictionaryBytes = 4 * kMiB;

// Calls `visit(page)` for each page of `list`.
template <class Visit>
void visit_pages(ByteSpan list, size_t column_count, Visit visit) {
  while (!list.empty()) {
    PageDescriptor descriptor;
    std::memcpy(&descriptor, list.data(), std::min(sizeof(descriptor), list.size()));
    if (sizeof(descriptor) + descriptor.size > list.size() || descriptor.column >= column_count) {
      throw_error(ErrorCode::kCorrupt, "invalid page with column={} and size={}", descriptor.column, descriptor.size);
    }
    visit(Page{descriptor, list.subspan(sizeof(descriptor), descriptor.size)});
    list = list.subspan(sizeof(descriptor) + descriptor.size);
  }
}

// Receives page lists in its own memory.
class PageConsumer {
 public:
  virtual ~PageConsumer() = default;
  virtual void start_stream() {}
  // Returns room for any page list of the consumer's schema.
  virtual MutableByteSpan start_page_list() = 0;
  virtual void finish_page_list(size_t size) = 0;
};

}  // namespace tercet
