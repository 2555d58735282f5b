#include "catalog/dataset_history.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/hash.h"
#include "base/program_version.h"

namespace tercet {
namespace {

constexpr VersionedMagic kMagic("TCTCMT0");

std::string_view view_format(const uint64_t& format) { return view_text(view_bytes(std::span(&format, 1))); }

ByteSpan view_header(const CommitRecordHeader& header) { return view_bytes(std::span(&header, 1)); }

uint64_t hash_header(const CommitRecordHeader& header) {
  return hash_bytes(view_header(header).first(offsetof(CommitRecordHeader, header_hash)));
}

CommitRecordHeader read_header(ByteSpan stream) {
  CommitRecordHeader header;
  if (stream.size() >= sizeof(header)) std::memcpy(&header, stream.data(), sizeof(header));
  if (!is_header_valid(header) || header.body_size > stream.size() - sizeof(header)) {
    throw_error(ErrorCode::kCorrupt, "a commit record is truncated or damaged");
  }
  return header;
}

}  // namespace

uint64_t hash_commit_record_body(ByteSpan body, uint64_t hash_of_earlier_pieces) {
  uint64_t hash = hash_of_earlier_pieces;
  for (size_t offset = 0; offset < body.size(); offset += kCommitRecordPieceBytes) {
    hash = hash_bytes(body.subspan(offset, std::min(kCommitRecordPieceBytes, body.size() - offset)), hash);
  }
  return hash;
}

bool is_header_valid(const CommitRecordHeader& header) {
  if (header.header_hash != hash_header(header)) return false;
  const uint64_t newest_format = kMagic.make_magic(kProgramVersion.feature_version);
  check_input(kMagic.matches_magic(header.format) && header.get_version() >= kOldestFeatureVersion &&
                  header.get_version() <= kProgramVersion.feature_version,
              "a commit record has format={:?}, but this program reads format={:?}", view_format(header.format),
              view_format(newest_format));
  return true;
}

void reserve_commit_record(Bytes& stream, ByteSpan body) {
  const size_t size = stream.size() + sizeof(CommitRecordHeader) + body.size();
  if (size > stream.capacity()) stream.reserve(size + stream.size() / 2);
}

void append_commit_record(Bytes& stream, const HistoryPosition& position, ByteSpan body, FeatureVersion version) {
  CommitRecordHeader header{kMagic.make_magic(version), body.size(), hash_commit_record_body(body), position};
  header.header_hash = hash_header(header);
  for (const ByteSpan bytes : {view_header(header), body}) stream.insert(stream.end(), bytes.begin(), bytes.end());
}

CommitRecord take_commit_record(ByteSpan& stream) {
  CommitRecord record{read_header(stream)};
  record.body = stream.subspan(sizeof(record.header), record.header.body_size);
  if (hash_commit_record_body(record.body) != record.header.body_hash) {
    throw_error(ErrorCode::kCorrupt, "the commit record with index={} is damaged", record.header.position.index);
  }
  stream = stream.subspan(sizeof(record.header) + record.body.size());
  return record;
}

FeatureVersion get_first_record_version(ByteSpan stream) { return read_header(stream).get_version(); }

ByteSpan find_gapless_prefix(ByteSpan stream) {
  size_t size = 0;
  for (uint64_t index = read_header(stream).position.index; size < stream.size(); ++index) {
    const CommitRecordHeader header = read_header(stream.subspan(size));
    if (header.position.index != index) break;
    size += sizeof(header) + header.body_size;
  }
  return stream.first(size);
}

void replay_record(const CommitRecord& record, const HistoryPosition& position,
                   const std::function<void()>& apply_body) {
  const bool is_successor = hash_bytes(record.body, position.history_hash) == record.header.position.history_hash;
  if (is_successor) apply_body();
  if (!is_successor || position != record.header.position) {
    throw_error(ErrorCode::kCorrupt, "the commit record with index={} does not continue the catalog's history",
                record.header.position.index);
  }
}

}  // namespace tercet
