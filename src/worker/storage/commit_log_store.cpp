#include "worker/storage/commit_log_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/scope/scope_fail.hpp>

#include "base/failpoint.h"
#include "worker/storage/disk_root.h"

namespace tercet {
namespace {

// The file starts with one record that holds etcd's LogPosition and is overwritten in place.
constexpr uint64_t kStreamOffset = 4096;
constexpr std::string_view kInodeTagPrefix = "\ninode=";
// Gets a new inode before each append: a restore with rsync keeps the position file if only the records have changed.
// It needs no fsync, since a power loss leaves the previous file or an empty one.
constexpr const char* kAppendTagName = "append_tag";
constexpr Duration kVerificationInterval = 10min;
// How long after a failed append the worker asks not to be a recorder.
constexpr Duration kAppendFailureBackoff = 60s;

template <class T>
Bytes encode_record(const T& value) {
  Bytes record;
  append_commit_record(record, {}, encode_message(value));
  return record;
}

// Returns the default value if the file is absent or damaged. Another format is an error.
template <class T>
T read_record(const Path& path) {
  try {
    Bytes record = encode_record(T{});
    File::open_for_reading(path).read_at(0, record);
    ByteSpan stream = record;
    return decode_message<T>(take_commit_record(stream).body);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kInvalidInput) throw;
    if (error.get_code() != ErrorCode::kNotFound)
      spdlog::warn("record_ignored path={} error={}", path.string(), error.what());
    return {};
  }
}

// Identifies the inode of `file` by its number and birth time, which no copy keeps. Device numbers change at a reboot.
std::string read_inode_tag(const File& file) {
  struct statx status{};
  statx(file.get_descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status);
  return format_text("{}{}:{}:{}", kInodeTagPrefix, status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

// Replaces the file by a new one that has `content` and then its own inode tag.
void write_tagged_file(const File& directory, const Path& name, Bytes content, bool is_durable) {
  replace_root_file(directory, name, is_durable, [&](File& file) {
    content.append_range(view_bytes(read_inode_tag(file)));
    file.write_at(0, content);
  });
}

bool is_at_path(const File& file) try {
  file.check_path();
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

CommitLogStore::FileOrigin CommitLogStore::read_file_origin(const Path& path) {
  try {
    const std::string content = read_file(path);
    if (!content.contains(kInodeTagPrefix)) return FileOrigin::kUnknown;
    return content.ends_with(read_inode_tag(File::open_for_reading(path))) ? FileOrigin::kOriginal
                                                                           : FileOrigin::kCopied;
  } catch (const Error& error) {
    return error.get_code() == ErrorCode::kNotFound ? FileOrigin::kUnknown : FileOrigin::kCopied;
  }
}

CommitLogStore::CommitLogStore(const Path& data_directory)
    : directory_(data_directory, O_RDONLY | O_DIRECTORY),
      log_path_(data_directory / "commit_records"),
      partial_log_path_(data_directory / "commit_records.partial"),
      position_path_(data_directory / "catalog_position"),
      reserved_space_(directory_),
      log_position_(read_record<LogPosition>(log_path_)),
      known_position_(read_record<HistoryPosition>(position_path_)),
      position_origin_(read_file_origin(position_path_)) {
  if (read_file_origin(data_directory / kAppendTagName) == FileOrigin::kCopied) position_origin_ = FileOrigin::kCopied;
  try_write_unless_read_only(data_directory, [&] { std::filesystem::remove(partial_log_path_); });
  if (!std::filesystem::exists(log_path_)) return;
  log_.file = std::make_shared<File>(File::open_for_reading(log_path_));
  is_log_read_only_ = true;
  log_.status.size = std::max(log_.file->get_size(), kStreamOffset) - kStreamOffset;
  discard_damaged_records();
}

void CommitLogStore::reopen_log() {
  directory_.check_path();
  const auto file = std::make_shared<File>(log_path_, O_RDWR);
  file->set_size(kStreamOffset + log_.status.size);
  // The last process may have died between a write and its fsync.
  file->sync_data();
  sync_directory(directory_.get_path());
  log_.file = file;
  is_log_read_only_ = false;
}

void CommitLogStore::verify_new_records(Copy& copy, bool is_gap_allowed) {
  CommitRecordHeader header;
  Bytes piece;
  while (copy.status.size - copy.complete_size >= sizeof(header)) {
    const uint64_t offset = kStreamOffset + copy.complete_size;
    const auto throw_damaged = [&] { throw_error(ErrorCode::kCorrupt, "damaged commit record at offset {}", offset); };
    copy.file->read_at(offset, view_mutable_bytes(std::span(&header, 1)));
    if (!is_header_valid(header)) throw_damaged();
    if (header.body_size > copy.status.size - copy.complete_size - sizeof(header)) return;
    uint64_t hash = 0;
    for (uint64_t size = 0; size < header.body_size; size += piece.size()) {
      piece.resize(std::min<uint64_t>(kCommitRecordPieceBytes, header.body_size - size));
      copy.file->read_at(offset + sizeof(header) + size, piece);
      hash = hash_commit_record_body(piece, hash);
    }
    if (hash != header.body_hash) throw_damaged();
    if (!is_gap_allowed && copy.complete_size > 0 && header.position.index != copy.status.position.index + 1) {
      throw_error(ErrorCode::kCorrupt, "the commit record with index={} does not follow index={}",
                  header.position.index, copy.status.position.index);
    }
    if (copy.complete_size == 0) copy.status.checkpoint_hash = header.position.history_hash;
    copy.status.position = header.position;
    copy.complete_size += sizeof(header) + header.body_size;
  }
}

void CommitLogStore::discard_damaged_records() {
  verification_time_ = Clock::now();
  if (!log_.file) return;
  Copy copy{.file = log_.file, .status = {.size = log_.status.size}};
  try {
    // Records that were stored after a gap are the evidence that makes `cluster recover` report their loss.
    verify_new_records(copy, /*is_gap_allowed=*/true);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kInvalidInput) throw;
    spdlog::warn("commit_records_truncated size={} error={}", copy.complete_size, error.what());
  }
  // If no other copy has the discarded records, the position makes `cluster recover` report their loss.
  if (const HistoryPosition& position = log_.status.position;
      copy.complete_size < log_.complete_size &&
      std::tie(position.generation, position.index) > std::tie(known_position_.generation, known_position_.index)) {
    if (!try_write_unless_read_only(directory_.get_path(), [&] { write_known_position(position); }))
      known_position_ = position;
  }
  copy.status.size = copy.complete_size;
  is_log_read_only_ |= copy.complete_size < log_.status.size;
  log_ = std::move(copy);
  if (is_log_read_only_) try_write_unless_read_only(directory_.get_path(), [&] { reopen_log(); });
}

void CommitLogStore::describe_history(SyncStorageRequest& request) {
  const std::scoped_lock lock(mutex_);
  if (Clock::now() - verification_time_ >= kVerificationInterval || evaluate_failpoint("commit_record.verify_now")) {
    discard_damaged_records();
  }
  request.known_position = known_position_;
  request.is_directory_copied = position_origin_ == FileOrigin::kCopied;
  request.commit_log = log_.status;
  request.partial_commit_log = partial_log_.status;
  request.can_record = is_at_path(directory_) && reserved_space_.try_reserve_bytes(log_.status.size) &&
                       (!append_failure_time_ || Clock::now() - *append_failure_time_ > kAppendFailureBackoff);
}

ReadCommitPositionRequest::Response CommitLogStore::get_log_position() const {
  const std::scoped_lock lock(mutex_);
  return {log_position_, (log_.complete_size > 0 ? log_.status.position : known_position_).generation};
}

HistoryPosition CommitLogStore::get_known_position() const {
  const std::scoped_lock lock(mutex_);
  return known_position_;
}

FileExtent CommitLogStore::get_records() {
  const std::scoped_lock lock(mutex_);
  discard_damaged_records();
  if (log_.complete_size == 0) throw_error(ErrorCode::kNotFound, "{} holds no commit record", log_path_.string());
  return {log_.file, kStreamOffset, log_.complete_size};
}

FileExtent CommitLogStore::get_appended_bytes() const {
  const std::scoped_lock lock(mutex_);
  return {log_.file, kStreamOffset, log_.status.size};
}

void CommitLogStore::append_chunk(const CommitLogChunk& chunk) {
  const std::scoped_lock lock(mutex_);
  append_failure_time_.reset();
  const boost::scope::scope_fail record_failure([this] { append_failure_time_ = Clock::now(); });
  evaluate_failpoint("commit_record.before_write");
  directory_.check_path();
  reserved_space_.release_bytes(chunk.bytes.size());
  if (position_origin_ == FileOrigin::kUnknown) write_known_position(known_position_);
  if (position_origin_ != FileOrigin::kCopied) renew_append_tag();
  const bool is_replacement = chunk.checkpoint_hash != log_.status.checkpoint_hash;
  if (!is_replacement && is_log_read_only_) reopen_log();
  Copy copy = is_replacement ? std::exchange(partial_log_, {}) : log_;
  if (is_replacement && chunk.offset == 0) {
    copy = {std::make_shared<File>(create_root_file(directory_, partial_log_path_.filename(), O_RDWR | O_TRUNC)),
            {chunk.checkpoint_hash}};
  }
  check_invariant(chunk.checkpoint_hash == copy.status.checkpoint_hash && chunk.offset == copy.status.size,
                  "commit records at offset={} do not continue size={}", chunk.offset, copy.status.size);
  // A failed fsync leaves the pages cached but clean, so a restart would read the chunk and take it for durable.
  boost::scope::scope_fail discard_chunk([file = copy.file, size = kStreamOffset + chunk.offset] {
    std::ignore = ftruncate(file->get_descriptor(), static_cast<off_t>(size));
  });
  copy.file->write_at(kStreamOffset + chunk.offset, chunk.bytes);
  copy.status.size += chunk.bytes.size();
  verify_new_records(copy, /*is_gap_allowed=*/false);
  if (is_replacement && !chunk.is_last) {
    partial_log_ = std::move(copy);
    return;
  }
  copy.file->write_at(0, encode_record(chunk.log_position));
  copy.file->sync_data();
  discard_chunk.set_active(false);
  if (is_replacement) {
    std::filesystem::rename(partial_log_path_, log_path_);
    // The old copy has lost its name, so it must not be appended to even if the next call fails.
    log_ = {};
    sync_directory(log_path_.parent_path());
  }
  log_ = std::move(copy);
  is_log_read_only_ = false;
  log_position_ = chunk.log_position;
  evaluate_failpoint("commit_record.after_write");
}

void CommitLogStore::delete_records() {
  const std::scoped_lock lock(mutex_);
  directory_.check_path();
  log_ = partial_log_ = {};
  log_position_ = {};
  std::filesystem::remove(log_path_);
  std::filesystem::remove(partial_log_path_);
}

void CommitLogStore::store_known_position(const HistoryPosition& position) {
  const std::scoped_lock lock(mutex_);
  evaluate_failpoint("catalog_position.before_write");
  reserved_space_.release_bytes(sizeof(position));
  write_known_position(position);
}

void CommitLogStore::renew_append_tag() const {
  write_tagged_file(directory_, kAppendTagName, {}, /*is_durable=*/false);
}

void CommitLogStore::write_known_position(const HistoryPosition& position) {
  if (position_origin_ == FileOrigin::kCopied) renew_append_tag();
  write_tagged_file(directory_, position_path_.filename(), encode_record(position), /*is_durable=*/true);
  position_origin_ = FileOrigin::kOriginal;
  known_position_ = position;
}

}  // namespace tercet
