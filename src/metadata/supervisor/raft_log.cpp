// A log file is a sequence of frames: a little-endian word with the size in its low 56 bits and the padding in bits
// 56 to 58, then a protobuf record {1: type, 2: CRC-32C of all data so far, 3: data}.
#include "metadata/supervisor/raft_log.h"

#include <fcntl.h>
#include <nmmintrin.h>
#include <sys/stat.h>

#include <array>
#include <cstring>
#include <mutex>
#include <optional>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/format.h"
#include "base/units.h"

namespace tercet {
namespace {

constexpr size_t kReadBytes = 64 * kKiB;

enum RecordType : uint8_t {
  kMetadataRecord = 1,
  kEntryRecord = 2,
  kStateRecord = 3,
  kChecksumRecord = 4,
  kSnapshotRecord = 5
};

// The integer fields 1 to 4 of a protobuf message, and its last bytes field.
struct ProtobufFields {
  std::array<uint64_t, 5> integers{};
  ByteSpan bytes;
};

std::optional<uint64_t> read_varint(ByteSpan& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const uint8_t byte = input.front();
    input = input.subspan(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  return {};
}

std::optional<ProtobufFields> parse_protobuf(ByteSpan input) {
  ProtobufFields fields;
  while (!input.empty()) {
    const auto tag = read_varint(input);
    const auto value = read_varint(input);
    if (!tag || !value || *tag >> 3 >= fields.integers.size()) return {};
    if ((*tag & 7) == 0) {
      fields.integers[*tag >> 3] = *value;
    } else if ((*tag & 7) == 2 && *value <= input.size()) {
      fields.bytes = input.first(*value);
      input = input.subspan(*value);
    } else {
      return {};
    }
  }
  return fields;
}

uint32_t extend_crc32c(uint32_t checksum, ByteSpan bytes) {
  uint64_t state = ~checksum;
  for (uint64_t word = 0; bytes.size() >= sizeof(word); bytes = bytes.subspan(sizeof(word))) {
    std::memcpy(&word, bytes.data(), sizeof(word));
    state = _mm_crc32_u64(state, word);
  }
  for (const uint8_t byte : bytes) state = _mm_crc32_u8(state, byte);
  return ~static_cast<uint32_t>(state);
}

void apply_record(uint64_t type, const ProtobufFields& data, RaftLogSummary& summary) {
  LogPosition& end = summary.end;
  if (type == kMetadataRecord) {
    summary.member_id = data.integers[1];
    end.cluster_id = data.integers[2];
  } else if (type == kEntryRecord) {
    end = {end.cluster_id, data.integers[2], data.integers[3]};  // An entry truncates those with a higher index.
  } else if (type == kStateRecord) {
    summary.current_term = data.integers[1];
  } else if (type == kSnapshotRecord && std::tie(data.integers[2], data.integers[1]) > std::tie(end.term, end.index)) {
    end = {end.cluster_id, data.integers[2], data.integers[1]};
  }
}

// Where the intact records of a file end.
struct LogTail {
  uint64_t offset = 0;
  uint32_t checksum = 0;
};

// Applies the records after `tail` to `summary`, and returns their end.
LogTail scan_log_file(const Path& path, RaftLogSummary& summary, LogTail tail = {}) {
  const File file = File::open_for_reading(path);
  const uint64_t file_size = file.get_size();
  Bytes buffer;
  uint64_t buffer_offset = 0;
  const auto read_bytes = [&](uint64_t offset, uint64_t size) {
    if (offset + size > buffer_offset + buffer.size()) {
      buffer_offset = offset;
      buffer.resize(std::clamp<uint64_t>(kReadBytes, size, file_size - offset));
      file.read_at(offset, buffer);
    }
    return ByteSpan(buffer).subspan(offset - buffer_offset, size);
  };
  for (uint64_t header = 0; tail.offset + sizeof(header) <= file_size;) {
    std::memcpy(&header, read_bytes(tail.offset, sizeof(header)).data(), sizeof(header));
    const uint64_t offset = tail.offset + sizeof(header);
    const uint64_t size = header & ((uint64_t{1} << 56) - 1);
    if (size == 0 || size > file_size - offset) break;
    const auto record = parse_protobuf(read_bytes(offset, size));
    if (!record) break;
    const uint32_t checksum =
        record->integers[1] == kChecksumRecord ? record->integers[2] : extend_crc32c(tail.checksum, record->bytes);
    const auto data = parse_protobuf(record->bytes);
    if (checksum != record->integers[2] || !data) break;
    apply_record(record->integers[1], *data, summary);
    tail = {.offset = offset + size + (header >> 56 & 7), .checksum = checksum};
  }
  return tail;
}

using FileVersion = std::tuple<Path, ino_t, time_t, int64_t>;

FileVersion read_file_version(const Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) throw_error(ErrorCode::kIo, "{}: {}", path.string(), std::strerror(errno));
  return {path, status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

struct CachedScan {
  FileVersion version;
  RaftLogSummary summary;  // Includes the preceding file.
  LogTail tail;
};

std::set<Path> list_log_files(const Path& etcd_directory) {
  std::set<Path> paths;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(etcd_directory / "member/wal", missing_directory)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  return paths;
}

void append_varint(Bytes& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(value | 0x80);
  output.push_back(value);
}

// Encodes `integers` as the fields 1, 2 and so on, and `bytes`, unless empty, as the next field.
Bytes encode_protobuf(std::initializer_list<uint64_t> integers, ByteSpan bytes = {}) {
  Bytes output;
  uint8_t field = 1;
  for (const uint64_t value : integers) {
    output.push_back(field++ << 3);
    append_varint(output, value);
  }
  if (bytes.empty()) return output;
  output.push_back(field << 3 | 2);
  append_varint(output, bytes.size());
  output.append_range(bytes);
  return output;
}

void append_record(File& file, LogTail& tail, RecordType type, ByteSpan data) {
  tail.checksum = extend_crc32c(tail.checksum, data);
  Bytes record = encode_protobuf({type, tail.checksum}, data);
  const uint64_t padding_size = -record.size() % sizeof(uint64_t);
  const std::array header = {record.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56)};
  record.resize(record.size() + padding_size);
  file.write_at(tail.offset + sizeof(header), record);
  file.write_at(tail.offset, view_bytes(header));
  tail.offset += sizeof(header) + record.size();
}

// Returns a raft entry {1: type, 2: term, 3: index, 4: change}, with the change {1: ID, 2: type, 3: member, 4: JSON}.
Bytes encode_promotion_entry(uint64_t member_id, uint64_t term, uint64_t index) {
  constexpr uint64_t kConfigurationEntryType = 1;
  constexpr uint64_t kAddVoterChangeType = 0;
  const std::string context = format_text(R"({{"id":{},"isPromote":true}})", member_id);
  return encode_protobuf({kConfigurationEntryType, term, index},
                         encode_protobuf({0, kAddVoterChangeType, member_id}, view_bytes(context)));
}

}  // namespace

RaftLogSummary read_raft_log(const Path& etcd_directory) {
  // Every status request calls this, and two files can hold a million records.
  static std::mutex mutex;
  static std::vector<CachedScan> cache;
  const std::scoped_lock lock(mutex);
  std::vector<CachedScan> scans = std::exchange(cache, {});  // A failed scan is not cached.
  const std::set<Path> paths = list_log_files(etcd_directory);
  RaftLogSummary summary;
  // The last file can hold no entry, or only the record of an older snapshot.
  for (size_t index = 0; const Path& path : paths | std::views::drop(std::max<size_t>(paths.size(), 2) - 2)) {
    const FileVersion version = read_file_version(path);
    if (index == scans.size() || scans[index].version != version) {
      scans.resize(index);
      scans.push_back({version, summary});
    }
    CachedScan& scan = scans[index++];
    scan.tail = scan_log_file(path, scan.summary, scan.tail);  // An append within one clock tick keeps the version.
    summary = scan.summary;
  }
  cache = std::move(scans);
  return summary;
}

void prepare_sole_member_log(const Path& etcd_directory) {
  RaftLogSummary summary = read_raft_log(etcd_directory);
  if (summary.end.index == 0) return;
  const uint64_t term = std::max(summary.current_term, summary.end.term);
  const uint64_t index = summary.end.index + 1;
  const Bytes promotion = encode_promotion_entry(summary.member_id, summary.end.term, index);
  const Path path = *list_log_files(etcd_directory).rbegin();
  LogTail tail = scan_log_file(path, summary);
  File file(path, O_RDWR);
  file.set_size(tail.offset);
  append_record(file, tail, kEntryRecord, promotion);
  append_record(file, tail, kStateRecord, encode_protobuf({term, 0, index}));
  file.sync_data();
}

}  // namespace tercet
