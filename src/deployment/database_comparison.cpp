#include "deployment/database_comparison.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"

namespace tercet {
namespace {

// The file format of bbolt, and the "key" and "meta" buckets of etcd 3.4.
constexpr size_t kPageHeaderSize = 16;
constexpr size_t kPageFlagsOffset = 8;
constexpr size_t kElementCountOffset = 10;
constexpr size_t kPageSizeOffset = 24;
constexpr size_t kRootBucketOffset = 32;
constexpr size_t kTransactionIdOffset = 64;
constexpr size_t kElementSize = 16;
constexpr size_t kBucketHeaderSize = 16;
constexpr uint16_t kBranchPageFlag = 1;
constexpr size_t kRevisionKeySize = 17;  // A tombstone's key has one more byte.

struct BoltBranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t page_id;
};

struct BoltLeafElement {
  uint32_t flags;
  uint32_t key_offset;
  uint32_t key_size;
  uint32_t value_size;
};

using BoltBucket = std::map<std::string_view, std::string_view>;

std::string_view skip_bytes(std::string_view bytes, size_t offset) {
  if (offset > bytes.size()) throw_error(ErrorCode::kCorrupt, "offset={} exceeds size={}", offset, bytes.size());
  return bytes.substr(offset);
}

template <typename Field>
Field read_field(std::string_view bytes, size_t offset = 0) {
  skip_bytes(bytes, offset + sizeof(Field));
  Field field{};
  std::memcpy(&field, &bytes[offset], sizeof(Field));
  return field;
}

BoltBucket read_bucket(std::string_view file, std::string_view header) {
  std::set<uint64_t> page_ids;
  const auto get_page = [&](uint64_t page_id) {
    if (!page_ids.insert(page_id).second) throw_error(ErrorCode::kCorrupt, "page_id={} is referenced twice", page_id);
    return skip_bytes(file, page_id * read_field<uint32_t>(file, kPageSizeOffset));
  };
  const auto root_page_id = read_field<uint64_t>(header);
  std::vector pages = {root_page_id == 0 ? skip_bytes(header, kBucketHeaderSize) : get_page(root_page_id)};
  BoltBucket bucket;
  while (!pages.empty()) {
    const std::string_view page = pages.back();
    pages.pop_back();
    for (size_t index = 0; index < read_field<uint16_t>(page, kElementCountOffset); ++index) {
      const std::string_view element = skip_bytes(page, kPageHeaderSize + index * kElementSize);
      if (read_field<uint16_t>(page, kPageFlagsOffset) == kBranchPageFlag) {
        pages.push_back(get_page(read_field<BoltBranchElement>(element).page_id));
      } else {
        const auto leaf = read_field<BoltLeafElement>(element);
        const std::string_view entry = skip_bytes(element, leaf.key_offset);
        bucket[entry.substr(0, leaf.key_size)] = skip_bytes(entry, leaf.key_size).substr(0, leaf.value_size);
      }
    }
  }
  return bucket;
}

// Returns the first field of a KeyValue message, which follows a tag byte and a varint size.
std::string_view parse_record_key(std::string_view message) {
  size_t size = 0;
  for (size_t index = 0; index < sizeof(size); ++index) {
    const auto byte = read_field<uint8_t>(message, 1 + index);
    size |= size_t{byte & 0x7fU} << (7 * index);
    if (byte < 0x80) return skip_bytes(message, 2 + index).substr(0, size);
  }
  throw Error(ErrorCode::kCorrupt, "a record's key size is not a valid varint");
}

// Parses the big-endian start of a revision key or a raft index. An absent value is 0.
uint64_t parse_counter(std::string_view bytes) {
  return bytes.empty() ? 0 : std::byteswap(read_field<uint64_t>(bytes));
}

struct DatabaseRecords {
  uint64_t applied_index = 0;
  uint64_t compacted_revision = 0;
  uint64_t revision = 0;
  std::set<std::string> revision_keys;
  std::set<std::string> live_revision_keys;  // Neither overwritten nor deleted.
};

DatabaseRecords read_database_records(const Path& etcd_directory) {
  const std::string file = read_file(etcd_directory / "member/snap/db");
  const std::string_view meta_page =
      std::ranges::max({std::string_view(file), skip_bytes(file, read_field<uint32_t>(file, kPageSizeOffset))}, {},
                       [](std::string_view page) { return read_field<uint64_t>(page, kTransactionIdOffset); });
  BoltBucket root = read_bucket(file, skip_bytes(meta_page, kRootBucketOffset));
  BoltBucket meta = read_bucket(file, root["meta"]);
  DatabaseRecords records;
  records.applied_index = parse_counter(meta["consistent_index"]);
  records.revision = records.compacted_revision = parse_counter(meta["scheduledCompactRev"]);
  const BoltBucket messages = read_bucket(file, root["key"]);
  std::set<std::string_view> keys;
  for (const auto& [revision_key, message] : messages | std::views::reverse) {
    records.revision = std::max(records.revision, parse_counter(revision_key));
    records.revision_keys.emplace(revision_key);
    if (keys.insert(parse_record_key(message)).second && revision_key.size() == kRevisionKeySize) {
      records.live_revision_keys.emplace(revision_key);
    }
  }
  return records;
}

bool is_record_missing(std::span<const DatabaseRecords> databases, size_t index) {
  const DatabaseRecords& own = databases[index];
  uint64_t applied_revision = 0;  // Exceeds own.revision if the last records are the missing ones.
  for (const DatabaseRecords& database : databases) {
    if (database.applied_index <= own.applied_index) applied_revision = std::max(applied_revision, database.revision);
  }
  return std::ranges::any_of(databases[(index + 1) % databases.size()].revision_keys, [&](const std::string& key) {
    const uint64_t revision = parse_counter(key);
    if (revision > applied_revision || own.revision_keys.contains(key)) return false;
    return std::ranges::all_of(databases, [&](const DatabaseRecords& other) {
      if (&other == &own) return true;
      if (revision > own.compacted_revision) return other.revision_keys.contains(key);
      return other.revision >= own.compacted_revision && other.live_revision_keys.contains(key);
    });
  });
}

}  // namespace

std::vector<bool> find_incomplete_databases(std::span<const Path> etcd_directories) {
  if (etcd_directories.size() < 3) return {};
  std::vector<DatabaseRecords> databases;
  try {
    for (const Path& directory : etcd_directories) databases.push_back(read_database_records(directory));
  } catch (const Error&) {
    return {};  // The supervisors replace a database on which etcd exits.
  }
  const uint64_t min_revision = std::ranges::min(databases | std::views::transform(&DatabaseRecords::revision));
  std::vector<bool> results;
  for (size_t index = 0; index < databases.size(); ++index) {
    if (databases[index].compacted_revision > min_revision) return {};
    results.push_back(is_record_missing(databases, index));
  }
  return results;
}

}  // namespace tercet
