#include "client/export/bucket_staging.h"

#include <deque>
#include <mutex>
#include <ranges>

#include "base/stored_record.h"
#include "client/export/entries.h"

namespace tercet {
namespace {

constexpr std::string_view kIdName = "id";
constexpr std::string_view kUploadsPrefix = "uploads/";
constexpr std::string_view kPartsPrefix = "parts/";

std::string read_etag(const ObjectUpload& upload) {
  return get_object_client().find_object(upload.url).value_or(ObjectInfo()).etag;
}

// `name` is relative to the export's directory.
std::string get_upload_record_url(const BucketStaging& staging, const Path& name) {
  return staging.get_url() / kUploadsPrefix / get_hidden_path(name);
}

class BucketStager final : public PartStager {
 public:
  BucketStager(BucketStaging staging, const ExportTarget& target, uint64_t task_id, uint32_t index)
      : staging_(std::move(staging)), part_name_(format_part_name(index, target)), task_id_(task_id), index_(index) {}

  FileDestination add_part_file(const PartFile& file) override {
    return file.is_of_kept_day() ? add_temporary_file() : add_file(shorten_partition(file.partition) + part_name_);
  }

  void stage_part(PartFiles files, uint64_t, uint32_t report_hash) override {
    for (const auto& [file, name, upload] : std::views::zip(files, names_, uploads_)) {
      if (file.is_of_kept_day()) get_object_client().complete_upload(upload);
      if (file.is_in_gap) file.version = read_etag(upload);
      file.source = name;
    }
    const Bytes record =
        encode_stored_record(StagedUploads{index_, report_hash, std::move(files), {std::from_range, uploads_}});
    get_object_client().write_object(get_part_record_url(), view_text(record));
    remove_late_writes();
  }

  FileDestination add_temporary_file() override {
    return add_file(staging_.get_url().filename() / format_text("files/{:016x}-{}", task_id_, names_.size()));
  }

  void stage_merged_file(const PartFile&, PartFile& merged_file) override {
    get_object_client().complete_upload(uploads_.back());
    merged_file.source = names_.back();
    merged_file.version = read_etag(uploads_.back());
    remove_late_writes();
  }

  // The removal of the area aborts the uploads.
  void discard_files() noexcept override {
    try {
      remove_late_writes();
    } catch (const std::exception&) {
      return;  // The next export removes them.
    }
  }

 private:
  FileDestination add_file(const std::string& name) {
    names_.push_back(name);
    return uploads_.emplace_back(staging_.create_upload(staging_.get_url().parent_path() / name));
  }

  std::string get_part_record_url() const { return staging_.get_url() / kPartsPrefix / std::to_string(index_); }

  // A task can outlast its export, whose removal of the area then misses the task's writes. It holds no lock, so it
  // aborts no upload but its own: a repair may be uploading to the same key.
  void remove_late_writes() const {
    if (staging_.has_area()) return;
    for (const ObjectUpload& upload : uploads_) get_object_client().abort_upload(upload);
    std::vector urls = {get_part_record_url()};
    for (const Path name : names_) {
      urls.push_back(get_upload_record_url(staging_, name));
      if (is_staging_name(*name.begin())) urls.push_back(staging_.get_url().parent_path() / name);
    }
    get_object_client().delete_objects(urls);
  }

  BucketStaging staging_;
  std::string part_name_;
  uint64_t task_id_;
  uint32_t index_;
  std::vector<std::string> names_;  // Relative to the export's directory.
  std::deque<ObjectUpload> uploads_;
};

}  // namespace

void BucketStaging::create_area(const BucketAttempt& attempt, const std::function<void()>& verify_lock) const {
  if (has_area()) return;
  const ObjectUpload upload = upload_text(
      url_ / kIdName, format_owner_id({.staging_salt = attempt.staging_salt, .part_salt = attempt.part_salt}));
  verify_lock();  // So a successor finds the upload's record.
  get_object_client().complete_upload(upload);
}

bool BucketStaging::has_area() const { return get_object_client().find_object(url_ / kIdName).has_value(); }

std::optional<BucketAttempt> BucketStaging::read_salts() const {
  return get_object_client().read_object(url_ / kIdName).transform([](const ObjectContent& id) {
    return parse_owner_id(id.bytes);
  });
}

void BucketStaging::remove_area(const std::function<void()>& verify_lock, bool keeps_assembly) const {
  ObjectClient& client = get_object_client();
  verify_lock();
  std::vector<std::string> urls = {url_ / kIdName};
  if (!keeps_assembly) urls.push_back(url_ / kAssemblyName);
  client.delete_objects(urls);
  urls.assign_range(client.list_objects(url_ / "", SIZE_MAX) | std::views::transform(&ObjectInfo::url));
  if (keeps_assembly) std::erase(urls, (url_ / kAssemblyName).native());
  const std::string prefix = url_ / kUploadsPrefix;
  std::vector<ObjectUpload> uploads;
  std::mutex mutex;
  run_object_requests(urls.size(), [&](size_t index) {
    if (!urls[index].starts_with(prefix)) return;
    const Path record = urls[index].substr(prefix.size());
    if (!record.has_filename()) return;
    const auto open_uploads =
        client.list_uploads(url_.parent_path() / record.parent_path() / record.stem().native().substr(1));
    const std::lock_guard lock(mutex);
    uploads.append_range(open_uploads);
  });
  // So `id` was deleted and the uploads were listed under the lock, and no successor uses what is removed below.
  verify_lock();
  run_object_requests(uploads.size(), [&](size_t index) { client.abort_upload(uploads[index]); });
  client.delete_objects(urls);
}

ObjectUpload BucketStaging::create_upload(const std::string& url) const {
  const Path name = url.substr(url_.parent_path().native().size() + 1);
  get_object_client().write_object(get_upload_record_url(*this, name), "");
  return get_object_client().create_upload(url);
}

ObjectUpload BucketStaging::upload_text(const std::string& url, std::string_view text) const {
  ObjectUpload upload = create_upload(url);
  get_object_client().upload_part(upload, view_bytes(text));
  return upload;
}

std::unique_ptr<PartStager> BucketStaging::create_stager(const ExportTarget& target, uint64_t task_id,
                                                         uint32_t index) const {
  return std::make_unique<BucketStager>(*this, target, task_id, index);
}

std::vector<StagedUploads> BucketStaging::read_parts() const {
  const std::vector<ObjectInfo> objects = get_object_client().list_objects(url_ / kPartsPrefix, SIZE_MAX);
  std::vector<std::optional<ObjectContent>> records(objects.size());
  run_object_requests(objects.size(),
                      [&](size_t index) { records[index] = get_object_client().read_object(objects[index].url); });
  std::vector<StagedUploads> parts;
  for (const std::optional<ObjectContent>& record : records) {
    if (record) parts.push_back(decode_stored_record<StagedUploads>(view_bytes(record->bytes)));
  }
  return parts;
}

void BucketStaging::write_assembly(const BucketAssembly& assembly) const {
  get_object_client().write_object(url_ / kAssemblyName, view_text(encode_stored_record(assembly)));
}

std::optional<BucketAssembly> BucketStaging::read_assembly() const {
  return get_object_client().read_object(url_ / kAssemblyName).transform([](const ObjectContent& record) {
    return decode_stored_record<BucketAssembly>(view_bytes(record.bytes));
  });
}

}  // namespace tercet
