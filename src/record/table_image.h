// An *image* is a sequence of arrays that is used where it is loaded. Each array follows its size in bytes, and both
// are padded to 64 bytes.
#pragma once

#include <cstring>

#include "base/error.h"
#include "base/types.h"

namespace tercet {

inline constexpr size_t kImageAlignment = 64;

inline size_t get_padded_image_size(size_t size) { return divide_rounding_up(size, kImageAlignment) * kImageAlignment; }

inline void append_image_array(Bytes& image, ByteSpan array) {
  const uint64_t size = array.size();
  for (const ByteSpan bytes : {view_bytes(std::span(&size, 1)), array}) {
    image.append_range(bytes);
    image.resize(get_padded_image_size(image.size()));
  }
}

// Consumes the array at the start of `image`.
template <class T>
std::span<const T> take_image_array(ByteSpan& image) {
  uint64_t size = 0;
  check_invariant(image.size() >= kImageAlignment, "a table's image lacks an array");
  std::memcpy(&size, image.data(), sizeof(size));
  image = image.subspan(kImageAlignment);
  check_invariant(get_padded_image_size(size) <= image.size(), "an array of {} bytes exceeds its table's image", size);
  const std::span array(reinterpret_cast<const T*>(image.data()), size / sizeof(T));
  image = image.subspan(get_padded_image_size(size));
  return array;
}

}  // namespace tercet
