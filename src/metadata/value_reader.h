// The layout in etcd, beside the keys of leader_lease.h and key_seal.h:
//   value/KEY                   sealed: 'i' and the value; or 'c' and a ChunkedValue
//   chunk/BLOB_ID INDEX KEY     one chunk of a large value, written before the value/ entry that refers to it
//   sealed                      exists once no entry is left that version 0.1.0 wrote without a seal
// A *sealed* entry starts with 'V' and a checksum of its key and its content. etcd's database has no checksums.
#pragma once

#include <optional>

#include "metadata/etcd_client.h"

namespace tercet {

inline const std::string kValuePrefix = "value/";
inline const std::string kChunkPrefix = "chunk/";
inline const std::string kSealedMarkerKey = "sealed";
inline constexpr char kInlineTag = 'i';
inline constexpr char kChunkedTag = 'c';
inline constexpr size_t kValueChunkBytes = 512 * kKiB;  // Also the most value bytes in one transaction.

struct ChunkedValue {
  std::string blob_id;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// Returns the operation that puts a sealed entry.
Json make_sealed_put(std::string_view stored_key, std::string_view content);
// Returns what follows the seal, or nothing if `stored_value` has no intact one.
std::optional<std::string> try_unseal_value(std::string_view stored_key, std::string_view stored_value);
// Like try_unseal_value, but throws kCorrupt.
std::string unseal_value(const std::string& stored_key, std::string_view stored_value);
std::optional<ChunkedValue> parse_chunked_value(std::string_view content);
std::string make_chunk_key(const std::string& blob_id, size_t index, const std::string& key);
// Returns the blob ID and the key.
std::pair<std::string, std::string> parse_chunk_key(const std::string& chunk_key);
// Calls `function` on a few threads.
void run_for_each_chunk(size_t value_size, const std::function<void(size_t index, size_t offset)>& function);

// Reads and verifies entries. Each method throws kCorrupt, naming the key, for a damaged one.
class ValueReader {
 public:
  using ValueVisitor = std::function<void(const std::string& key, Bytes value)>;
  using EntryVisitor = std::function<void(const std::string& stored_key, const Json& entry)>;

  // `send_request` answers a "kv/range" request, with a header. Every read uses the revision of the first one.
  explicit ValueReader(std::function<Json(Json request)> send_request, uint64_t revision = 0)
      : send_request_(std::move(send_request)), revision_(revision) {}

  uint64_t get_read_revision() const { return revision_; }
  // scan_entries and visit_values advance `range` past each visited entry, so a call can continue after an exception.
  void scan_entries(KeyRange& range, bool is_keys_only, const EntryVisitor& visit);
  void visit_values(KeyRange& range, const ValueVisitor& visit);
  // Returns what follows the seal.
  std::string unseal_entry(const std::string& stored_key, const Json& entry);
  // Verifies every entry of etcd. It reads each page and chunk at the latest revision, so no compaction interrupts it.
  void verify_all_entries();

 private:
  Json read_range(Json request);
  void verify_entry(const std::string& stored_key, const Json& entry);
  Bytes read_whole_value(const std::string& stored_key, const Json& entry);

  std::function<Json(Json)> send_request_;
  uint64_t revision_;
  bool is_revision_fixed_ = true;
  std::optional<bool> has_sealed_marker_;
};

}  // namespace tercet
