// The catalog's history is a stream of *commit records*: a checkpoint of the whole catalog, then one record per
// change. etcd and the workers store the same bytes.
#pragma once

#include <functional>

#include "base/feature_version.h"
#include "base/types.h"

namespace tercet {

struct HistoryPosition {
  uint64_t generation = 0;    // Raised by `cluster recover`.
  uint64_t index = 0;         // Counts all changes.
  uint64_t sequence = 0;      // Counts the changes to datasets.
  uint64_t history_hash = 0;  // Of every change up to `index`.
  uint64_t term_hash = 0;     // `history_hash` after the first change by the leader that made this one.
  bool operator==(const HistoryPosition&) const = default;
};

// Precedes each record's body. Stored as it is in memory, little-endian, and the same in all versions.
struct CommitRecordHeader {
  uint64_t format = 0;
  uint64_t body_size = 0;
  uint64_t body_hash = 0;
  HistoryPosition position;
  uint64_t header_hash = 0;

  // Returns the feature version of the body.
  FeatureVersion get_version() const { return VersionedMagic::get_version(format); }
};

// A body is hashed in pieces of this size, so that a worker can verify it in bounded memory.
inline constexpr size_t kCommitRecordPieceBytes = 64 * kKiB;

uint64_t hash_commit_record_body(ByteSpan body, uint64_t hash_of_earlier_pieces = 0);
// Throws kInvalidInput for an intact header of an unknown version, whose record must not be discarded as damaged.
bool is_header_valid(const CommitRecordHeader& header);
// Ensures that appending a record with `body` allocates nothing.
void reserve_commit_record(Bytes& stream, ByteSpan body);
void append_commit_record(Bytes& stream, const HistoryPosition& position, ByteSpan body,
                          FeatureVersion version = get_cluster_feature_version());

struct CommitRecord {
  CommitRecordHeader header;
  ByteSpan body;
};

// Removes the first record from `stream`. Throws kCorrupt, or as is_header_valid.
CommitRecord take_commit_record(ByteSpan& stream);
// Throws as take_commit_record, but does not verify the body.
FeatureVersion get_first_record_version(ByteSpan stream);
// Returns the records before the first missing index. Throws as get_first_record_version.
ByteSpan find_gapless_prefix(ByteSpan stream);
// Calls `apply_body`, which advances `position`. Throws kCorrupt unless `record` continues that history.
void replay_record(const CommitRecord& record, const HistoryPosition& position,
                   const std::function<void()>& apply_body);

}  // namespace tercet
