#pragma once

#include "catalog/dataset_replication.h"

namespace tercet {

// A peer that does not answer within this time is skipped.
inline constexpr Duration kPeerTimeout = 3s;

// When each peer last failed to answer, so that later tasks try it last. Thread-safe.
class PeerFailures {
 public:
  void record_failure(const std::string& address);
  bool has_recent_failure(const std::string& address) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, Clock::time_point> failure_times_;
};

// Reads files of groups from the first replica that delivers them intact.
class ReplicaReader {
 public:
  // Receives the size and the bytes of a file, and throws kCorrupt if they are damaged.
  using Consumer = std::function<void(uint64_t size, const ByteSource& source)>;

  // Appends each damaged or missing replica to `damaged_sources`.
  ReplicaReader(RpcClient& client, PeerFailures& failures, std::stop_token stop_token,
                std::vector<std::pair<GroupId, WorkerId>>& damaged_sources)
      : client_(client), failures_(failures), stop_token_(std::move(stop_token)), damaged_sources_(damaged_sources) {}

  // Calls `consume` again, with the next source, after it has failed.
  void read_file(const ReadGroupFileRequest& request, std::vector<ReplicaSource> sources,
                 const Consumer& consume) const;

 private:
  RpcClient& client_;
  PeerFailures& failures_;
  std::stop_token stop_token_;
  std::vector<std::pair<GroupId, WorkerId>>& damaged_sources_;
};

}  // namespace tercet
