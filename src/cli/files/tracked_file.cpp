#include "cli/files/tracked_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/hash.h"
#include "catalog/digest_name.h"
#include "formats/input/byte_stream.h"
#include "formats/input/input_paths.h"

namespace tercet {
namespace {

constexpr size_t kMaxNameSize = kMaxInputFileNameBytes - kDigestNameSuffixBytes;

// The end of a path tells files apart best.
std::string shorten_path(const std::string& path) {
  constexpr std::string_view kEllipsis = "...";
  if (path.size() <= kMaxNameSize) return path == "-" ? "stdin" : path;
  return std::string(kEllipsis) + path.substr(path.size() - kMaxNameSize + kEllipsis.size());
}

Duration convert_to_duration(const statx_timestamp& time) {
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

std::optional<struct statx> read_inode(const std::string& path) {
  struct statx inode{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &inode) == 0) return inode;
  check_query_error(path, {errno, std::generic_category()});
  return std::nullopt;
}

// A file system reuses the numbers of deleted inodes.
uint64_t hash_inode(const struct statx& inode) {
  const statx_timestamp time = (inode.stx_mask & STATX_BTIME) != 0 ? inode.stx_btime : statx_timestamp();
  return hash_bytes(view_bytes(std::array<int64_t, 3>{static_cast<int64_t>(inode.stx_ino), time.tv_sec, time.tv_nsec}));
}

// Returns whether the first `size` bytes end as a line, a JSON value or a Parquet file does.
bool has_terminator_before(const std::string& path, uint64_t size) {
  const RandomAccessInput file = open_input(path);
  if (size == 0 || file.get_size() < size) return false;
  std::string head(std::min<uint64_t>(size, 4), '\0');
  uint8_t last = 0;
  file.read_at(0, view_mutable_bytes(head));
  file.read_at(size - 1, {&last, 1});
  return last == '\n' || head == "PAR1" || (head[0] == '{' && last == '}') || (head[0] == '[' && last == ']');
}

// Every format's first chunk has this many samples, unless the file ends before.
constexpr size_t kMaxKeySampleCount = 8;

RegistryKey hash_samples(uint64_t first_checksum, std::span<const uint32_t> samples) {
  std::string text = format_text("samples {}", first_checksum);
  for (const uint32_t sample : samples) text += format_text(" {}", sample);
  return hash_key_text(text);
}

FileStatus make_object_status(const ObjectInfo& object) {
  return {.size = object.size,
          .modification_time = object.modification_unix_ms,
          .hash = hash_bytes(view_bytes(object.etag), object.size),
          .is_settled = true};
}

}  // namespace

std::optional<FileStatus> read_file_status(const std::string& path) {
  if (is_object_url(path)) return find_input_object(path).transform(make_object_status);
  const std::optional<struct statx> inode = read_inode(path);
  if (!inode) return std::nullopt;
  const std::array<int64_t, 6> fields = {static_cast<int64_t>(inode->stx_ino),
                                         static_cast<int64_t>(inode->stx_size),
                                         inode->stx_mtime.tv_sec,
                                         inode->stx_mtime.tv_nsec,
                                         inode->stx_ctime.tv_sec,
                                         inode->stx_ctime.tv_nsec};
  // File times advance once per kernel tick, and on some file systems once per second or two.
  const Duration resolution = inode->stx_ctime.tv_nsec == 0 ? 2000ms : 20ms;
  return FileStatus{
      .size = inode->stx_size,
      .modification_time = convert_to_duration(inode->stx_mtime).count(),
      .inode_hash = hash_inode(*inode),
      .hash = hash_bytes(view_bytes(fields)),
      .is_settled = convert_to_duration(inode->stx_ctime) + resolution < Duration(get_unix_milliseconds())};
}

uint64_t get_host_hash() {
  static const uint64_t kHash = [] {
    std::array<char, 256> host_name{};
    ::gethostname(host_name.data(), host_name.size());
    return hash_bytes(view_bytes(host_name));
  }();
  return kHash;
}

uint64_t hash_parent_inode(const std::string& path) {
  return read_inode(Path(path).parent_path()).transform(hash_inode).value_or(0);
}

uint64_t hash_file_sample(const std::string& path, uint64_t size) {
  const RandomAccessInput file = open_input(path);
  if (file.get_size() < size) return 0;
  Bytes sample(std::min(size, kFileSampleBytes));
  file.read_at(0, sample);
  const uint64_t hash = hash_bytes(sample);
  if (size > sample.size()) file.read_at(size - sample.size(), sample);
  return hash_bytes(sample, hash);
}

RegistryKey make_text_sizes_key() { return hash_key_text("text sizes"); }

RegistryKey make_content_key(uint64_t record_count, uint64_t checksum) {
  return hash_key_text(format_text("content {} {}", record_count, checksum));
}

RegistryKey make_device_names_key() { return hash_key_text("device names"); }

TrackedFile::TrackedFile(InputFile file, bool is_retraction)
    : input(std::move(file)),
      identity((is_retraction ? '-' : '+') + input.canonical_path),
      status(read_file_status(input.canonical_path)) {
  for (const auto& [name, value, is_logged, is_string] : input.partition_fields)
    identity += '\0' + name + (value ? '=' + *value : "");
}

TrackedFile TrackedFile::make_sibling(const std::string& path) const {
  TrackedFile sibling = *this;
  sibling.identity.replace(1, input.canonical_path.size(), path);
  sibling.input.path = sibling.input.canonical_path = path;
  sibling.records = {};
  sibling.earlier_records.clear();
  return sibling;
}

RegistryKey TrackedFile::make_status_key() const {
  return hash_key_text(format_text("status {} {}", status.value().hash, identity));
}
RegistryKey TrackedFile::make_content_key() const { return tercet::make_content_key(records.count, records.checksum); }
RegistryKey TrackedFile::make_path_key() const { return hash_key_text("path " + identity); }
RegistryKey TrackedFile::make_first_record_key() const {
  return hash_key_text(format_text("first {}", records.first_checksum));
}

std::vector<RegistryKey> TrackedFile::list_sample_keys() const {
  std::vector<RegistryKey> keys;
  for (size_t count = 0; count <= std::min(records.samples.size(), kMaxKeySampleCount); ++count)
    keys.push_back(hash_samples(records.first_checksum, std::span(records.samples).first(count)));
  return keys;
}

RegistryKey TrackedFile::make_text_key(std::string_view text) const {
  return hash_key_text(format_text("text {} {}", identity.front(), text));
}

std::string TrackedFile::read_leading_text() const {
  constexpr size_t kMaxTextBytes = 4 * kKiB;
  std::atomic<uint64_t> progress_bytes = 0;
  return std::string(ByteStream::open_path(input.path, progress_bytes, /*may_be_compressed=*/!input.export_schema)
                         ->peek_bytes(kMaxTextBytes));
}

TrackedFile TrackedFile::make_view(size_t added_column_count) const {
  TrackedFile view = *this;
  view.records = get_records(added_column_count);
  view.earlier_records.resize(view.records.added_column_count);
  return view;
}

std::vector<TrackedFile> TrackedFile::list_earlier_views() const {
  std::vector<TrackedFile> views;
  views.reserve(earlier_records.size());
  for (size_t count = 0; count < earlier_records.size(); ++count) views.push_back(make_view(count));
  return views;
}

FileVersion FileRecords::make_version() const {
  return {.added_column_count = added_column_count,
          .record_count = count,
          .checksum = checksum,
          .first_record_checksum = first_checksum,
          .last_record_checksum = last_checksum,
          .record_samples = samples};
}

FileVersion TrackedFile::make_version(const std::string& ingest_id) const {
  FileVersion version = records.make_version();
  version.size = status.value().size;
  version.sample_hash = sample_hash;
  version.status_hash = status.value().hash;
  if (input.canonical_path.size() <= kMaxRegistryPathBytes) version.path = input.canonical_path;
  version.ingest_id = ingest_id;
  version.is_size_exact = is_size_exact;
  version.is_last_record_complete = is_last_record_complete();
  version.is_appended = stored_record_count > 0;
  version.omitted_record_count = stored_record_count;
  const uint64_t continued_checksum = stored_record_count > 0 ? stored_checksum : repeated_checksum;
  if (continued_checksum != 0) version.scattered_checksums = {continued_checksum};
  if (is_object_url(input.canonical_path)) return version;
  if (get_cluster_feature_version() < 7) version.scattered_checksums = {continued_checksum, status.value().inode_hash};
  version.host_hash = get_host_hash();
  version.inode_hash = status.value().inode_hash;
  version.directory_hash = hash_parent_inode(input.canonical_path);
  return version;
}

InputFileDigest TrackedFile::make_digest() const {
  return {.name = format_digest_name({shorten_path(input.path), records.ingest_checksum}),
          .record_count = records.count,
          .checksum = records.multiset_checksum,
          .keyed_checksum = records.checksum};
}

bool TrackedFile::has_changed() const {
  const auto has_other_status = [&](const std::string& path) {
    return read_file_status(path).value_or(FileStatus()).hash != status.value().hash;
  };
  return has_other_status(input.canonical_path) || (input.path != input.canonical_path && has_other_status(input.path));
}

void TrackedFile::check_same_version() const {
  if (!status || !has_changed()) return;
  const auto has_grown = [&](const std::string& path) {
    const std::optional<FileStatus> current = read_file_status(path);
    return current && current->inode_hash == status->inode_hash && current->size > status->size;
  };
  if (!may_grow || !has_grown(input.canonical_path) || !has_grown(input.path) ||
      hash_file_sample(input.path, status->size) != sample_hash)
    throw FileChangedError(input.path);
}

void sample_files(std::span<TrackedFile> files) {
  const auto sample_file = [&](size_t index) {
    TrackedFile& file = files[index];
    if (!file.status) return;
    try {
      file.sample_hash = hash_file_sample(file.input.path, file.status->size);
      file.has_terminator = has_terminator_before(file.input.path, file.status->size);
    } catch (const Error&) {
      if (file.has_changed()) throw FileChangedError(file.input.path);
      throw;
    }
  };
  if (std::ranges::any_of(files, [](const TrackedFile& file) { return is_object_url(file.input.path); }))
    return run_object_requests(files.size(), sample_file);
  for (size_t index = 0; index < files.size(); ++index) sample_file(index);
}

std::vector<TrackedFile*> sort_by_record_count(std::span<TrackedFile> files) {
  std::vector<TrackedFile*> sorted_files;
  for (TrackedFile& file : files) sorted_files.push_back(&file);
  std::ranges::stable_sort(sorted_files, {}, [](const TrackedFile* file) {
    return std::pair(file->records.count, file->status.value_or(FileStatus()).size);
  });
  return sorted_files;
}

}  // namespace tercet
