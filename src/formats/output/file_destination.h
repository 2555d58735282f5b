#pragma once

#include "base/file.h"

namespace tercet {

struct ObjectUpload;

// A file to create or truncate, or an empty upload, which gains parts and stays open.
struct FileDestination {
  FileDestination(Path file_path, uint64_t* file_hash = nullptr)
      : path(std::move(file_path)), content_hash(file_hash) {}
  FileDestination(ObjectUpload& open_upload) : upload(&open_upload) {}

  Path path;
  ObjectUpload* upload = nullptr;
  uint64_t* content_hash = nullptr;  // If set, it receives the finished file's read_content_hash.
};

}  // namespace tercet
