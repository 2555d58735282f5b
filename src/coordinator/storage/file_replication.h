#pragma once

#include "catalog/catalog_change.h"
#include "catalog/replica_reader.h"

namespace tercet {

// Writes `file` to the first kDefaultReplicaCount of `addresses` that accept it, and returns their receipts.
inline std::vector<ReplicaReceipt> replicate_file(RpcClient& client, SegmentId id, ByteSpan file,
                                                  std::span<const std::string> addresses) {
  const auto read_chunk = [&](uint64_t offset) {
    return file.subspan(offset, std::min<uint64_t>(kSegmentChunkBytes, file.size() - offset));
  };
  std::vector<ReplicaReceipt> receipts;
  while (!addresses.empty() && receipts.size() < kDefaultReplicaCount) {
    const auto targets = addresses.first(std::min(addresses.size(), kDefaultReplicaCount - receipts.size()));
    addresses = addresses.subspan(targets.size());
    for (const auto& outcome :
         write_replicas(client, {.id = id, .size = file.size()}, targets, read_chunk, {kPeerTimeout})) {
      if (outcome) receipts.push_back(*outcome);
    }
  }
  return receipts;
}

}  // namespace tercet
