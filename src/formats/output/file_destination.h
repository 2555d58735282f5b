#pragma once

#include "base/file.h"

namespace tercet {

struct ObjectUpload;

// A file to create or truncate, or an empty upload, which gains parts and stays open.
struct FileDestination {
  FileDestination(Path file_path) : path(std::move(file_path)) {}
  FileDestination(ObjectUpload& open_upload) : upload(&open_upload) {}

  Path path;
  ObjectUpload* upload = nullptr;
};

}  // namespace tercet
