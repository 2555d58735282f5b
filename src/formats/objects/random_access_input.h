#pragma once

#include "base/file.h"
#include "formats/objects/object_client.h"

namespace tercet {

// A local file, or one version of an object.
class RandomAccessInput {
 public:
  // Throws kNotFound if the file or object is absent.
  explicit RandomAccessInput(const Path& location);
  explicit RandomAccessInput(ObjectInfo object) : object_(std::move(object)) {}

  uint64_t get_size() const { return object_ ? object_->size : file_.get_size(); }
  // Fills `output`; throws kCorrupt if the input ends first.
  void read_at(uint64_t offset, MutableByteSpan output) const;
  // It is closed for an object.
  const File& get_file() const { return file_; }

 private:
  File file_;
  std::optional<ObjectInfo> object_;
};

}  // namespace tercet
