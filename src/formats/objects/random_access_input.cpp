#include "formats/objects/random_access_input.h"

#include "base/error.h"

namespace tercet {

RandomAccessInput::RandomAccessInput(const Path& location) {
  if (is_object_url(location)) {
    object_ = get_object_client().find_object(location);
    if (!object_) throw_error(ErrorCode::kNotFound, "{} does not exist", location.native());
  } else {
    file_ = File::open_for_reading(location);
  }
}

void RandomAccessInput::read_at(uint64_t offset, MutableByteSpan output) const {
  if (!object_) return file_.read_at(offset, output);
  if (offset + output.size() > object_->size)
    throw_error(ErrorCode::kCorrupt, "{} ends before offset={}", object_->url, offset + output.size());
  if (!output.empty()) get_object_client().read_range(*object_, offset, output);
}

}  // namespace tercet
