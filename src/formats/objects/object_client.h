// The requests of S3 that Tercet uses. src/cli/s3/ implements them in a module that is loaded at the first use.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/object_url.h"
#include "base/types.h"

namespace tercet {

struct ObjectInfo {
  std::string url;
  uint64_t size = 0;
  std::string etag;
  int64_t modification_unix_ms = 0;
};

struct ObjectContent {
  std::string bytes;
  std::string etag;
  Duration age{};  // By the server's clock, with a resolution of 1 s.
};

// A multipart upload. Its object does not exist until it is completed.
struct ObjectUpload {
  std::string url;
  std::string upload_id;
  std::vector<std::string> part_etags;
};

// S3's minimum for each part but the last, and its maximum number of parts.
inline constexpr size_t kUploadPartBytes = 5 * kMiB;
inline constexpr size_t kMaxUploadPartCount = 10'000;

// Thread-safe. Each method retries throttled and failed requests, and then throws kIo. A missing bucket or refused
// credentials throw kInvalidInput.
class ObjectClient {
 public:
  virtual ~ObjectClient() = default;

  // Returns the first `max_count` objects whose URL starts with `prefix`.
  virtual std::vector<ObjectInfo> list_objects(const std::string& prefix, size_t max_count) = 0;
  virtual std::optional<ObjectInfo> find_object(const std::string& url) = 0;
  virtual std::optional<ObjectContent> read_object(const std::string& url) = 0;
  // Throws kUnavailable unless the object still has its ETag. So does copy_part.
  virtual void read_range(const ObjectInfo& object, uint64_t offset, MutableByteSpan output) = 0;

  virtual void write_object(const std::string& url, std::string_view bytes) = 0;
  // Writes only if the object has `expected_etag`, or is absent if that is empty. Returns the new ETag.
  virtual std::optional<std::string> try_replace_object(const std::string& url, std::string_view bytes,
                                                        const std::string& expected_etag) = 0;
  // Returns false, and writes nothing, if `source_url` is absent.
  virtual bool try_copy_object(const std::string& source_url, const std::string& url) = 0;
  // The objects need not exist. `urls` are in one bucket.
  virtual void delete_object(const std::string& url) = 0;
  virtual void delete_objects(const std::vector<std::string>& urls) = 0;

  virtual ObjectUpload create_upload(const std::string& url) = 0;
  virtual void upload_part(ObjectUpload& upload, ByteSpan bytes) = 0;
  virtual void copy_part(ObjectUpload& upload, const ObjectInfo& source, uint64_t offset, uint64_t size) = 0;
  virtual bool is_upload_open(const ObjectUpload& upload) = 0;
  // Does nothing if the upload is no longer open, as after a lost response.
  virtual void complete_upload(const ObjectUpload& upload) = 0;
  // Returns the open uploads of exactly this URL, without their parts.
  virtual std::vector<ObjectUpload> list_uploads(const std::string& url) = 0;
  // Does nothing if the upload is no longer open.
  virtual void abort_upload(const ObjectUpload& upload) = 0;
};

ObjectClient& get_object_client();

// Calls `send_request(index)` for each index below `count`, on enough threads to hide the latency.
void run_object_requests(size_t count, const std::function<void(size_t)>& send_request);

}  // namespace tercet

// The module's entry point. The client is never destroyed.
extern "C" tercet::ObjectClient* tercet_create_object_client();
