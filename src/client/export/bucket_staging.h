// The staging area of an export to a bucket. A staged file is an open multipart upload to its final key, which no
// reader sees and which publication completes without a copy. The objects below the area's prefix are:
//
//   id                        The salts, as an owner ID without a lock ID. Exists while tasks may stage files.
//   uploads/DIR/_NAME.tmp     Empty. Precedes each upload to DIR/NAME, since MinIO lists uploads only by key.
//   parts/INDEX               The files and uploads of a staged part.
//   files/TASK_ID-N           Late rows and merged files, which must be readable before publication.
//   assembly                  The manifest, and the upload of each file.
#pragma once

#include "client/export/bucket_attempt.h"
#include "client/export/store.h"
#include "formats/objects/object_client.h"

namespace tercet {

// These two are stored; see docs/formats.md.
struct StagedUploads {
  static constexpr FeatureVersion kSinceVersion = 6;
  uint32_t index = 0;
  uint32_t report_hash = 0;
  PartFiles files;
  std::vector<ObjectUpload> uploads;  // By file.
};

struct BucketAssembly {
  static constexpr FeatureVersion kSinceVersion = 6;
  std::string manifest;
  std::map<std::string, ObjectUpload> uploads;  // By URL.
};

class BucketStaging {
 public:
  explicit BucketStaging(Path url) : url_(std::move(url)) {}

  const Path& get_url() const { return url_; }
  // `verify_lock` throws if the caller has lost the lock.
  void create_area(const BucketAttempt& attempt, const std::function<void()>& verify_lock) const;
  bool has_area() const;
  // Returns nothing once the area's removal has begun.
  std::optional<BucketAttempt> read_salts() const;
  // Aborts the recorded uploads, and deletes every object.
  void remove_area(const std::function<void()>& verify_lock, bool keeps_assembly) const;

  // `url` is below the export's directory.
  ObjectUpload create_upload(const std::string& url) const;
  // Unlike a plain write, its completion takes effect at most once, and not after the area's removal. So no late
  // request creates the object again.
  ObjectUpload upload_text(const std::string& url, std::string_view text) const;
  std::unique_ptr<PartStager> create_stager(const ExportTarget& target, uint64_t task_id, uint32_t index) const;
  std::vector<StagedUploads> read_parts() const;

  void write_assembly(const BucketAssembly& assembly) const;
  std::optional<BucketAssembly> read_assembly() const;

 private:
  Path url_;
};

}  // namespace tercet
