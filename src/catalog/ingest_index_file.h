// A dataset's *ingest index* maps each remembered ingest ID, and the digest of each ingested file, to its ingest. It
// also holds the file registry. The newest entries are in the catalog. The others are in *shards*: immutable files, one
// per range of hashes, that the workers replicate as they do segments. These types are stored; see dataset_catalog.h.
#pragma once

#include <variant>

#include "base/file.h"
#include "base/hash.h"
#include "catalog/ingest_provenance.h"

namespace tercet {

inline constexpr size_t kIndexPageBytes = 32 * kKiB;

struct IngestRecord {
  std::string id;
  uint64_t sequence = 0;
  uint64_t upload = 0;
  int64_t commit_time = 0;  // Unix milliseconds.
  // The count and multiset checksum of the input, expired records included.
  uint64_t input_record_count = 0;
  uint64_t input_checksum = 0;
  uint64_t record_count = 0;
  bool is_undone = false;
  SinceVersion<6> since_version_6;
  std::optional<uint64_t> keyed_checksum;  // Of the input. No report has it, since known sums can be combined.
};

struct IngestedFile {
  InputFileDigest digest;
  std::string ingest_id;
};

// The content of an entry of the file registry.
struct RegistryValue {
  static constexpr FeatureVersion kSinceVersion = 6;
  std::optional<FileVersion> version;
};

// The keys of the file registry have ordinals from this one on, so they are never forgotten.
inline constexpr uint64_t kFirstRegistryOrdinal = uint64_t{1} << 63;

struct IndexKey {
  uint64_t hash = 0;     // Of the ingest ID or of the file's content.
  uint64_t ordinal = 0;  // The number of the dataset's earlier ingests.
  auto operator<=>(const IndexKey&) const = default;
};

struct IndexValue {
  uint64_t change_index = 0;  // Of the commit record that set it.
  std::variant<IngestRecord, IngestedFile, RegistryValue> content;
};

using IndexEntry = std::pair<IndexKey, IndexValue>;

uint64_t hash_ingest_id(const std::string& id, uint64_t seed);
uint64_t hash_file_digest(const InputFileDigest& digest, uint64_t seed);
constexpr IndexKey make_index_key(const RegistryKey& key, uint64_t seed) {
  return {.hash = mix_bits(key[0] ^ seed), .ordinal = key[1] | kFirstRegistryOrdinal};
}

// A shard's pages divide its hashes evenly, so a lookup reads one page.
struct ShardLayout {
  uint64_t first_hash = 0;
  uint64_t last_hash = UINT64_MAX;
  uint32_t page_count = 0;  // 0 for a shard without entries, which has no file.

  uint32_t get_page_index(uint64_t hash) const;
};

// Returns the file `id` of `entries`, which ascend by key, and sets `layout.page_count`.
Bytes encode_index_file(SegmentId id, std::span<const IndexEntry> entries, ShardLayout& layout);
// Returns the entries of consecutive pages, ascending by key. Throws kCorrupt.
std::vector<IndexEntry> decode_index_pages(SegmentId id, uint32_t first_page_index, ByteSpan pages);

// Checks every checksum of a segment or shard file, and returns its ID. Throws kCorrupt.
SegmentId verify_stored_file(const Path& path);

}  // namespace tercet
