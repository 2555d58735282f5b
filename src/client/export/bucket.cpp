#include "client/export/bucket.h"

#include <mutex>
#include <ranges>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "client/export/bucket_lock.h"
#include "client/export/bucket_staging.h"
#include "client/export/entries.h"
#include "client/export/manifest.h"
#include "client/export/markers.h"
#include "formats/export_layout.h"

namespace tercet {
namespace {

// Gives each write of a manifest another ETag, so the condition of a late write never holds again.
constexpr const char* kPublicationIdMember = "publication_id";

// By the path relative to the export's directory.
using ObjectListing = std::map<std::string, ObjectInfo>;

Json parse_manifest_text(const std::string& text) {
  const Json manifest = Json::parse(text, nullptr, false);
  return manifest.is_object() ? manifest : Json();
}

std::optional<uint64_t> find_object_size(const ObjectListing& objects, const std::string& name) {
  const auto entry = objects.find(name);
  return entry == objects.end() ? std::nullopt : std::optional(entry->second.size);
}

// Up to release 0.4.0, only the parts of an incremental export have an ETag.
void omit_overwritten_parts(const Json& manifest, ObjectListing& objects) {
  for (const Json& part : manifest.at("parts")) {
    const auto entry = objects.find(get_manifest_string(part, "file"));
    const std::string etag = get_manifest_string(part, kFileVersionMember);
    if (entry != objects.end() && !etag.empty() && entry->second.etag != etag) objects.erase(entry);
  }
}

bool has_assembly(const ObjectListing& objects, const BucketStaging& area) {
  return objects.contains(area.get_url().filename() / kAssemblyName);
}

// Returns whether `name` is in the top directory, or in a partition with one of `level_names`. A directory with a
// manifest is another export.
bool is_export_entry(const Path& name, const std::set<std::string>& level_names, const ObjectListing& objects) {
  for (Path partition = name.parent_path(); !partition.empty(); partition = partition.parent_path()) {
    if (!partition.filename().native().contains('=') || objects.contains(partition / kExportManifestName)) return false;
  }
  return !name.has_parent_path() || level_names.contains(get_level_name(name));
}

// Returns the URLs of the export's objects whose file name satisfies `has_name`.
std::set<std::string> select_export_urls(const ObjectListing& objects, const std::set<std::string>& level_names,
                                         bool (*has_name)(const std::string&)) {
  std::set<std::string> urls;
  for (const auto& [name, object] : objects) {
    if (is_export_entry(name, level_names, objects) && has_name(Path(name).filename())) urls.insert(object.url);
  }
  return urls;
}

class ExportBucket final : public ExportStore {
 public:
  explicit ExportBucket(ExportTarget target) : ExportStore(std::move(target)), area_(staging_) {}

  std::unique_ptr<StoreLock> acquire_lock() const override {
    return std::make_unique<BucketLock>(directory_, [this] { return choose_salts(); });
  }

  std::string prepare_staging() const override {
    verify_lock();
    area_.create_area(parse_owner_id(target_.owner_id), [this] { verify_lock(); });
    return directory_;
  }

  DirectoryInventory read_inventory() const override {
    if (target_.owner_id.empty()) return open_attempt(choose_salts()).read_inventory();
    ObjectListing objects = list_objects();
    const Json manifest = read_listed_manifest(objects);
    if (is_own_manifest(manifest)) omit_overwritten_parts(manifest, objects);
    DirectoryInventory inventory;
    for (const BucketStaging& area : list_areas(objects)) {
      const std::optional<BucketAssembly> assembly = has_assembly(objects, area) ? area.read_assembly() : std::nullopt;
      if (assembly) record_generation(parse_manifest_text(assembly->manifest), inventory);
      if (area.get_url() == staging_) add_staged_parts(objects, assembly.value_or(BucketAssembly()), inventory);
      // An area whose removal was interrupted may be this export's.
      if (!inventory.has_temporary_files) inventory.has_temporary_files = !area.has_area();
    }
    add_published_export(
        manifest, std::bind_front(find_object_size, std::cref(objects)),
        [&](const std::string& name) { return objects.at(name).etag; }, inventory);
    return inventory;
  }

  Json read_manifest() const override { return parse_manifest_text(read_text(kExportManifestName)); }

  Json read_own_manifest() const override {
    if (target_.owner_id.empty()) return open_attempt(choose_salts()).read_own_manifest();
    const std::optional<BucketAssembly> assembly = area_.read_assembly();
    const Json manifest = assembly ? parse_manifest_text(assembly->manifest) : read_manifest();
    return is_own_manifest(manifest) ? manifest : Json();
  }

  void verify_source(const PartFile& file) const override {
    const std::string url = resolve_source(file.source);
    if (const std::optional<ObjectInfo> object = client_.find_object(url); !object || object->etag != file.version)
      throw_error(ErrorCode::kUnavailable, "{} has changed or is missing", url);
  }

  std::unique_ptr<PartStager> create_stager(uint64_t task_id, uint32_t index, bool) const override {
    return area_.create_stager(target_, task_id, index);
  }

  // Every process sees the same bucket, so the indexes are those of all parts.
  void assemble_export(const Json& manifest, const std::set<uint32_t>&,
                       std::span<const FileLink> links) const override {
    verify_lock();
    BucketAssembly assembly = area_.read_assembly().value_or(BucketAssembly());
    assembly.manifest = format_json(manifest);
    for (const StagedUploads& part : area_.read_parts()) {
      for (const ObjectUpload& upload : part.uploads) assembly.uploads[upload.url] = upload;
    }
    std::mutex mutex;
    run_object_requests(links.size(), [&](size_t index) {
      if (links[index].file.source == links[index].name) return;
      const ObjectUpload upload = copy_object(links[index]);
      const std::lock_guard lock(mutex);
      assembly.uploads[upload.url] = upload;
    });
    area_.write_assembly(assembly);
  }

  void publish_export(const std::set<uint32_t>&) const override {
    evaluate_failpoint("export.before_manifest");
    const std::optional<BucketAssembly> assembly = area_.read_assembly();
    if (!assembly) {
      verify_lock();
      // A predecessor's late deletion can remove it from a continued area. The caller then assembles again.
      throw_error(ErrorCode::kUnavailable, "{} is missing", (staging_ / kAssemblyName).native());
    }
    // Until its upload is aborted, a predecessor's late completion can add a part. So the next listing has them all.
    remove_replaced_areas(parse_manifest_text(assembly->manifest));
    replace_objects(*assembly);
    evaluate_failpoint("export.after_manifest");
    remove_staging();
  }

  void remove_staging() const override { remove_area(area_); }

  void remove_abandoned_files() const override {
    const ObjectListing objects = list_objects(kStagingPrefix);
    for (const BucketStaging& area : list_areas(objects)) {
      if (area.get_url() != staging_ && !has_assembly(objects, area)) remove_area(area);
    }
  }

 private:
  void verify_lock() const { verify_bucket_lock(directory_, target_.owner_id); }

  void remove_area(const BucketStaging& area, bool keeps_assembly = false) const {
    area.remove_area([this] { verify_lock(); }, keeps_assembly);
  }

  // The store has the names of `attempt`, and holds no lock.
  ExportBucket open_attempt(BucketAttempt attempt) const {
    attempt.lock_id = "unlocked";
    ExportTarget target = target_;
    target.owner_id = format_owner_id(attempt);
    return ExportBucket(std::move(target));
  }

  // Continues this export's staging area, or else keeps its published parts. No deletion of those parts can be in
  // flight, since one is sent only after both the area's `id` and the manifest are gone.
  BucketAttempt choose_salts() const {
    for (const BucketStaging& area : list_areas(list_objects(kStagingPrefix))) {
      const std::optional<BucketAttempt> attempt = area.read_salts();
      if (attempt && open_attempt(*attempt).staging_ == area.get_url()) return *attempt;
    }
    const Json manifest = read_manifest();
    return {
        .staging_salt = generate_name_salt(),
        .part_salt = is_own_manifest(manifest) ? get_manifest_string(manifest, kPartSaltMember) : generate_name_salt()};
  }

  // Returns an empty string if the object is absent.
  std::string read_text(std::string_view name) const {
    return client_.read_object(directory_ / name).value_or(ObjectContent()).bytes;
  }

  // These two spare the request for an object that `objects` lacks.
  std::string read_listed_text(const ObjectListing& objects, std::string_view name) const {
    return objects.contains(std::string(name)) ? read_text(name) : "";
  }
  Json read_listed_manifest(const ObjectListing& objects) const {
    return parse_manifest_text(read_listed_text(objects, kExportManifestName));
  }

  ObjectListing list_objects(std::string_view name_prefix = {}) const {
    const std::string prefix = directory_ / "";
    ObjectListing objects;
    for (const ObjectInfo& object : client_.list_objects(prefix + std::string(name_prefix), SIZE_MAX))
      objects[object.url.substr(prefix.size())] = object;
    return objects;
  }

  std::vector<BucketStaging> list_areas(const ObjectListing& objects) const {
    std::set<std::string> top_names;
    for (const std::string& name : std::views::keys(objects)) top_names.insert(name.substr(0, name.find('/')));
    std::vector<BucketStaging> areas;
    for (const std::string& name : top_names | std::views::filter(is_staging_name)) {
      // As in is_staging_directory. All three kinds of name start with an underscore, and none of an area does.
      const std::string prefix = name + "/_";
      if (const auto entry = objects.lower_bound(prefix); entry == objects.end() || !entry->first.starts_with(prefix))
        areas.emplace_back(directory_ / name);
    }
    return areas;
  }

  // Keeps the area of a later export than `manifest`. If a marker shows that its uploads may be completing, only its
  // assembly stays, whose generation lets a repair replace this export.
  void remove_replaced_areas(const Json& manifest) const {
    const ObjectListing objects = list_objects(kStagingPrefix);
    for (const BucketStaging& area : list_areas(objects)) {
      if (area.get_url() == staging_) continue;
      const std::optional<BucketAssembly> assembly = has_assembly(objects, area) ? area.read_assembly() : std::nullopt;
      const bool is_later = assembly && is_later_export(parse_manifest_text(assembly->manifest), manifest);
      if (!is_later || client_.find_object(directory_ / kIncompleteMarkerName)) remove_area(area, is_later);
    }
  }

  // An upload may have been completed by an interrupted publication, or aborted by the bucket's lifecycle rule.
  void add_staged_parts(const ObjectListing& objects, const BucketAssembly& assembly,
                        DirectoryInventory& inventory) const {
    const std::vector<StagedUploads> parts = area_.read_parts();
    std::vector uploads(std::from_range, std::views::values(assembly.uploads));
    for (const StagedUploads& part : parts) uploads.append_range(part.uploads);
    std::set<std::string> open_ids;
    std::mutex mutex;
    run_object_requests(uploads.size(), [&](size_t index) {
      if (!client_.is_upload_open(uploads[index])) return;
      const std::lock_guard lock(mutex);
      open_ids.insert(uploads[index].upload_id);
    });

    inventory.has_temporary_files = true;
    const auto is_complete = [&](const PartFile& file, const ObjectUpload& upload) {
      return open_ids.contains(upload.upload_id) || find_object_size(objects, file.source) == file.size;
    };
    for (const StagedUploads& part : parts) {
      if (!std::equal(part.files.begin(), part.files.end(), part.uploads.begin(), part.uploads.end(), is_complete))
        continue;
      inventory.parts[part.index] = part.files;
      if (part.report_hash != 0) inventory.report_hashes[part.index] = part.report_hash;
    }
    const auto find_size = [&](const Json& part) -> std::optional<uint64_t> {
      const std::string name = part.at("file");
      const auto entry = assembly.uploads.find(directory_ / name);
      if (entry != assembly.uploads.end() && open_ids.contains(entry->second.upload_id))
        return part.at("size_bytes").get<uint64_t>();
      return find_object_size(objects, name);
    };
    add_assembly(parse_manifest_text(assembly.manifest), find_size, inventory);
  }

  // The server copies the bytes. Equal part sizes keep the ETag, unless the bucket encrypts with its own keys.
  ObjectUpload copy_object(const FileLink& link) const {
    const ObjectInfo source{resolve_source(link.file.source), link.file.size, link.file.version};
    ObjectUpload upload = area_.create_upload(directory_ / link.name);
    for (uint64_t offset = 0; offset < source.size; offset += kUploadPartBytes)
      client_.copy_part(upload, source, offset, std::min(kUploadPartBytes, source.size - offset));
    return upload;
  }

  // The old parts outlast the old manifest, so `_manifest.json` always lists one whole export.
  void replace_objects(const BucketAssembly& assembly) const {
    const ObjectListing objects = list_objects();
    Json manifest = parse_manifest_text(assembly.manifest);
    std::set<std::string> level_names = parse_level_names(read_listed_text(objects, kIncompleteMarkerName));
    level_names.insert(
        {get_level_name(get_first_file(manifest)), get_level_name(get_first_file(read_listed_manifest(objects)))});
    std::set<std::string> new_urls;
    bool has_missing_part = false;
    for (const Json& part : manifest.at("parts")) {
      const std::string name = part.at("file");
      new_urls.insert(directory_ / name);
      has_missing_part |= !objects.contains(name);
    }
    std::set<std::string> part_urls = select_export_urls(objects, level_names, is_part_name);
    part_urls.insert_range(new_urls);
    const std::set<std::string> old_marker_urls = select_export_urls(objects, level_names, is_marker_name);
    const bool needs_markers = has_missing_part || part_urls != new_urls || !old_marker_urls.empty();
    const std::string first_marker_url = directory_ / kIncompleteMarkerName;
    std::set<std::string> marker_urls;
    // The check follows the listing, so a client that loses the lock later deletes nothing of its successor's.
    verify_lock();
    if (needs_markers) {
      const std::string salt = generate_name_salt();
      for (const std::string& url : part_urls) marker_urls.insert(get_marker_name(url, salt));
      marker_urls.erase(first_marker_url);
      write_markers({std::from_range, marker_urls}, format_marker_content(level_names));
    }
    const ObjectListing completed_objects = complete_uploads(assembly, manifest);
    // A completion that was running during its upload's abort can end after the first listing.
    part_urls.merge(select_export_urls(completed_objects, level_names, is_part_name));
    std::erase_if(part_urls, [&](const std::string& url) { return new_urls.contains(url); });
    manifest[kPublicationIdMember] = generate_random_id();
    const auto old_manifest = objects.find(std::string(kExportManifestName));
    if (!client_.try_replace_object(directory_ / kExportManifestName, format_json(manifest, 1) + '\n',
                                    old_manifest == objects.end() ? "" : old_manifest->second.etag)) {
      verify_lock();
      // A predecessor's late write has replaced it. The caller then publishes again.
      throw_error(ErrorCode::kUnavailable, "{} has changed", (directory_ / kExportManifestName).native());
    }
    evaluate_failpoint("export.before_object_deletion");
    verify_lock();
    client_.delete_objects({std::from_range, part_urls});
    if (!needs_markers) return;
    // The source precedes the markers, so that a late copy of this client writes none again.
    client_.delete_object(get_marker_source_url(directory_, target_.owner_id));
    std::this_thread::sleep_for(kListingGracePeriod);  // MinIO's listing of even one page is no snapshot.
    marker_urls.insert_range(old_marker_urls);
    marker_urls.erase(first_marker_url);
    verify_lock();
    client_.delete_objects({std::from_range, marker_urls});
    client_.delete_objects({first_marker_url});
  }

  // Writes kIncompleteMarkerName, and then `urls`. They are copies of an object that a successor deletes, so a late
  // request writes no marker.
  void write_markers(const std::vector<std::string>& urls, const std::string& content) const {
    const std::string source_url = get_marker_source_url(directory_, target_.owner_id);
    client_.complete_upload(area_.upload_text(source_url, content));
    verify_lock();
    const auto copy_marker = [&](const std::string& url) {
      if (!client_.try_copy_object(source_url, url)) throw_export_conflict(directory_);
    };
    copy_marker(directory_ / kIncompleteMarkerName);
    run_object_requests(urls.size(), [&](size_t index) { copy_marker(urls[index]); });
  }

  // Also gives the files their ETags, which an open upload does not have. Returns the listing that follows the
  // completions.
  ObjectListing complete_uploads(const BucketAssembly& assembly, Json& manifest) const {
    const Json& parts = manifest["parts"];
    run_object_requests(parts.size(), [&](size_t index) {
      const auto entry = assembly.uploads.find(directory_ / parts[index]["file"].get<std::string>());
      if (entry != assembly.uploads.end()) client_.complete_upload(entry->second);
      evaluate_failpoint("export.after_install");
    });
    ObjectListing objects = list_objects();
    for (const Json& part : parts) {
      const std::string name = part["file"];
      if (find_object_size(objects, name) != part.at("size_bytes").get<uint64_t>())
        throw_error(ErrorCode::kIo, "{} is missing, or differs from size_bytes", (directory_ / name).native());
    }
    set_file_versions(manifest, [&](const std::string& name) { return objects.at(name).etag; });
    return objects;
  }

  ObjectClient& client_ = get_object_client();
  BucketStaging area_;
};

}  // namespace

std::unique_ptr<ExportStore> open_bucket_store(ExportTarget target) {
  return std::make_unique<ExportBucket>(std::move(target));
}

}  // namespace tercet
