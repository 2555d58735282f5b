#include "cli/files/tracked_file.h"

#include <sys/stat.h>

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

Duration convert_to_duration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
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
          .change_time = object.modification_unix_ms,
          .hash = hash_bytes(view_bytes(object.etag), object.size),
          .is_settled = true};
}

}  // namespace

std::optional<FileStatus> read_file_status(const std::string& path) {
  if (is_object_url(path)) return find_input_object(path).transform(make_object_status);
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  const std::array<int64_t, 6> fields = {static_cast<int64_t>(status.st_ino),
                                         status.st_size,
                                         status.st_mtim.tv_sec,
                                         status.st_mtim.tv_nsec,
                                         status.st_ctim.tv_sec,
                                         status.st_ctim.tv_nsec};
  // File times advance once per kernel tick, and on some file systems once per second or two.
  const Duration resolution = status.st_ctim.tv_nsec == 0 ? 2000ms : 20ms;
  return FileStatus{.size = static_cast<uint64_t>(status.st_size),
                    .modification_time = convert_to_duration(status.st_mtim).count(),
                    .change_time = convert_to_duration(status.st_ctim).count(),
                    .hash = hash_bytes(view_bytes(fields)),
                    .is_settled = convert_to_duration(status.st_ctim) + resolution < Duration(get_unix_milliseconds())};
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

RegistryKey hash_key_text(const std::string& text) {
  return {hash_bytes(view_bytes(text), 0), hash_bytes(view_bytes(text), 1)};
}

RegistryKey make_text_sizes_key() { return hash_key_text("text sizes"); }

RegistryKey make_sample_key(const FileVersion& version) {
  const uint64_t complete_count = version.record_count - (version.is_last_record_complete ? 0 : 1);
  const size_t sample_count = std::bit_width(std::max<uint64_t>(complete_count, 1) - 1);
  const std::span samples(version.record_samples);
  return hash_samples(version.first_record_checksum,
                      samples.first(std::min({sample_count, samples.size(), kMaxKeySampleCount})));
}

RegistryKey make_device_names_key() { return hash_key_text("device names"); }

TrackedFile::TrackedFile(InputFile file, bool is_retraction)
    : input(std::move(file)),
      identity((is_retraction ? '-' : '+') + input.canonical_path),
      status(read_file_status(input.canonical_path)) {
  for (const auto& [name, value, is_logged, is_string] : input.partition_fields)
    identity += '\0' + name + (value ? '=' + *value : "");
}

RegistryKey TrackedFile::make_status_key() const {
  return hash_key_text(format_text("status {} {}", status.value().hash, identity));
}
RegistryKey TrackedFile::make_content_key() const {
  return hash_key_text(format_text("content {} {}", records.count, records.checksum));
}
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
  version.ingest_id = ingest_id;
  version.is_size_exact = is_size_exact;
  version.is_last_record_complete = is_last_record_complete();
  version.is_appended = is_appended();
  return version;
}

std::vector<RegistryEntry> TrackedFile::make_entries(const std::string& ingest_id) const {
  std::vector<RegistryEntry> entries;
  for (TrackedFile copy : copies) {
    copy.stored_record_count = stored_record_count;
    entries.append_range(copy.make_entries(ingest_id));
  }
  if (status && status->is_settled) entries.push_back({.key = make_status_key()});
  if (records.count == 0) return entries;
  entries.push_back({.key = make_content_key()});
  if (!status) return entries;
  FileVersion version = make_version(ingest_id);
  entries.emplace_back(make_path_key(), version).version->scattered_checksums = scattered_checksums;
  if (copies.empty() && input.canonical_path.size() <= kMaxRegistryPathBytes) version.path = input.canonical_path;
  entries.push_back({make_first_record_key(), std::move(version)});
  return entries;
}

InputFileDigest TrackedFile::make_digest() const {
  return {.name = format_digest_name({shorten_path(input.path), records.ingest_checksum}),
          .record_count = records.count,
          .checksum = records.multiset_checksum,
          .keyed_checksum = records.checksum};
}

bool TrackedFile::has_changed() const {
  return read_file_status(input.canonical_path).value_or(FileStatus()).hash != status.value().hash;
}

void sample_files(std::span<TrackedFile> files) {
  const auto sample_file = [&](size_t index) {
    TrackedFile& file = files[index];
    if (!file.status) return;
    file.sample_hash = hash_file_sample(file.input.path, file.status->size);
    file.has_terminator = has_terminator_before(file.input.path, file.status->size);
  };
  if (std::ranges::any_of(files, [](const TrackedFile& file) { return is_object_url(file.input.path); }))
    return run_object_requests(files.size(), sample_file);
  for (size_t index = 0; index < files.size(); ++index) sample_file(index);
}

std::vector<TrackedFile*> sort_by_record_count(std::span<TrackedFile> files) {
  std::vector<TrackedFile*> sorted_files;
  for (TrackedFile& file : files) sorted_files.push_back(&file);
  std::ranges::stable_sort(sorted_files, {}, [](const TrackedFile* file) { return file->records.count; });
  return sorted_files;
}

}  // namespace tercet
