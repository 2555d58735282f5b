// A *batch archive* has the etcd entries of an ended batch, for `cluster recover`. The catalog lists the archives, and
// the recorders store them, each named by the hash of its content. The leader calls these methods of a worker.
#pragma once

#include "rpc/server.h"

namespace tercet {

// The chunks of one attempt arrive in order. The response to the last one means that the archive is durable.
struct WriteArchiveRequest {
  static constexpr std::string_view kMethod = "archive.write";
  using Response = EmptyMessage;
  uint64_t content_hash = 0;
  uint64_t attempt_id = 0;
  uint64_t size = 0;
  uint64_t offset = 0;
  Bytes chunk;
};

// The payload is the archive.
struct ReadArchiveRequest {
  static constexpr std::string_view kMethod = "archive.read";
  using Response = EmptyMessage;
  uint64_t content_hash = 0;
};

struct ListArchivesRequest {
  static constexpr std::string_view kMethod = "archive.list";
  struct Response {
    std::vector<uint64_t> content_hashes;  // Ascending.
  };
};

struct DeleteArchivesRequest {
  static constexpr std::string_view kMethod = "archive.delete";
  using Response = EmptyMessage;
  std::vector<uint64_t> content_hashes;
};

}  // namespace tercet
