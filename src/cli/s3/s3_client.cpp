// ObjectClient on AWS's SDK. The SDK's logging stays off, since it would print signed headers.
#include <aws/core/Aws.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/http/HttpResponse.h>
#include <aws/core/utils/HashingUtils.h>
#include <aws/core/utils/StringUtils.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/AbortMultipartUploadRequest.h>
#include <aws/s3/model/CompleteMultipartUploadRequest.h>
#include <aws/s3/model/CopyObjectRequest.h>
#include <aws/s3/model/CreateMultipartUploadRequest.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/DeleteObjectsRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListMultipartUploadsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <aws/s3/model/ListPartsRequest.h>
#include <aws/s3/model/PutObjectRequest.h>
#include <aws/s3/model/UploadPartCopyRequest.h>
#include <aws/s3/model/UploadPartRequest.h>

#include <ranges>
#include <spanstream>

#include "base/error.h"
#include "cli/s3/s3_retry.h"
#include "formats/objects/object_client.h"

namespace tercet {
namespace {

namespace model = Aws::S3::Model;
using Aws::Http::HttpResponseCode;
using Sdk = Aws::S3::S3Client;

// S3's limit for one listing or deletion.
constexpr size_t kMaxKeyCount = 1000;

Aws::S3::S3ClientConfiguration read_configuration() {
  Aws::S3::S3ClientConfiguration config;
  const auto read_setting = [&](const char* variable, const char* profile_key) {
    const char* const value = std::getenv(variable);
    return value != nullptr && *value != '\0' ? value
                                              : Aws::Config::GetCachedConfigValue(config.profileName, profile_key);
  };
  config.endpointOverride =
      read_setting(std::getenv("AWS_ENDPOINT_URL_S3") ? "AWS_ENDPOINT_URL_S3" : "AWS_ENDPOINT_URL", "endpoint_url");
  config.useVirtualAddressing = config.endpointOverride.empty();
  config.caFile = read_setting("AWS_CA_BUNDLE", "ca_bundle");
  // libcurl's default is a path in the build environment.
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt"}) {
    if (config.caFile.empty() && std::filesystem::exists(path)) config.caFile = path;
  }
  config.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(/*maxRetries=*/0);
  config.maxConnections = 256;
  config.disableExpectHeader = true;  // It costs each write a round trip.
  config.connectTimeoutMs = 3000;
  config.requestTimeoutMs = 15'000;  // Without a transferred byte.
  // TLS or the signed SHA-256 protects a request's body, and many servers lack the SDK's default of trailing checksums.
  config.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  config.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return config;
}

std::string get_bucket(const std::string& url) {
  return url.substr(kObjectScheme.size(), url.find('/', kObjectScheme.size()) - kObjectScheme.size());
}

std::string get_key(const std::string& url) {
  const size_t offset = url.find('/', kObjectScheme.size());
  return offset == url.npos ? "" : url.substr(offset + 1);
}

template <class Request>
Request make_request(const std::string& url) {
  Request request;
  request.SetBucket(get_bucket(url));
  if constexpr (requires { request.GetKey(); }) request.SetKey(get_key(url));
  if constexpr (requires { request.GetPrefix(); }) request.SetPrefix(get_key(url));
  if constexpr (requires { request.GetEncodingType(); }) request.SetEncodingType(model::EncodingType::url);
  return request;
}

// XML cannot hold every key, so a listing percent-encodes them, unless the server ignores the request for that.
std::string decode_key(const auto& page, const std::string& key) {
  return page.GetEncodingType() == model::EncodingType::url ? Aws::Utils::StringUtils::URLDecode(key.c_str()) : key;
}

// XML 1.0 lacks U+FFFE, U+FFFF and most control characters, and normalizes the others.
bool is_xml_text(const std::string& text) {
  return std::ranges::none_of(text, [](unsigned char byte) { return byte < ' '; }) && !text.contains("\uFFFE") &&
         !text.contains("\uFFFF");
}

template <class Request>
Request make_part_request(const ObjectUpload& upload) {
  if (upload.part_etags.size() == kMaxUploadPartCount)
    throw Error(ErrorCode::kResourceExhausted, upload.url + " exceeds the limit of 10,000 parts of 5 MiB");
  return make_request<Request>(upload.url)
      .WithUploadId(upload.upload_id)
      .WithPartNumber(static_cast<int>(upload.part_etags.size() + 1));
}

// The SDK only reads the stream.
std::shared_ptr<Aws::IOStream> make_body(const void* bytes, size_t size) {
  return std::make_shared<std::spanstream>(std::span(static_cast<char*>(const_cast<void*>(bytes)), size), std::ios::in);
}

std::string format_range(uint64_t offset, uint64_t size) {
  return "bytes=" + std::to_string(offset) + '-' + std::to_string(offset + size - 1);
}

bool has_status(const auto& outcome, HttpResponseCode status) {
  return !outcome.IsSuccess() && outcome.GetError().GetResponseCode() == status;
}

// Returns whether the key or the upload is absent.
bool is_absent(const auto& outcome) {
  return has_status(outcome, HttpResponseCode::NOT_FOUND) &&
         outcome.GetError().GetErrorType() != Aws::S3::S3Errors::NO_SUCH_BUCKET;
}

bool is_upload_lost(const auto& outcome) {
  return is_absent(outcome) || (!outcome.IsSuccess() && outcome.GetError().GetExceptionName() == "InvalidPart");
}

auto take_result(auto outcome, const std::string& action, const std::string& url) {
  if (outcome.IsSuccess()) return outcome.GetResultWithOwnership();
  const Aws::S3::S3Error& error = outcome.GetError();
  std::string message = "cannot " + action + ' ' + url + ": ";
  if (!error.GetExceptionName().empty()) message += error.GetExceptionName() + ": ";
  message += error.GetMessage();
  const bool is_refused = has_status(outcome, HttpResponseCode::FORBIDDEN);
  if (is_refused)
    message += " (check the credentials, such as AWS_ACCESS_KEY_ID or AWS_PROFILE, and their permissions)";
  if (has_status(outcome, HttpResponseCode::REQUEST_NOT_MADE)) message += " (check AWS_ENDPOINT_URL and AWS_REGION)";
  const bool is_invalid = is_refused || error.GetErrorType() == Aws::S3::S3Errors::NO_SUCH_BUCKET;
  throw Error(is_invalid ? ErrorCode::kInvalidInput : ErrorCode::kIo, message);
}

void check_unchanged(const auto& outcome, const std::string& url) {
  if (is_absent(outcome) || has_status(outcome, HttpResponseCode::PRECONDITION_FAILED))
    throw Error(ErrorCode::kUnavailable, url + " has changed or is missing");
}

class S3Client final : public ObjectClient {
 public:
  std::vector<ObjectInfo> list_objects(const std::string& prefix, size_t max_count) override {
    auto request = make_request<model::ListObjectsV2Request>(prefix);
    const std::string bucket_url = std::string(kObjectScheme) + request.GetBucket() + '/';
    std::vector<ObjectInfo> objects;
    while (objects.size() < max_count) {
      request.SetMaxKeys(static_cast<int>(std::min(max_count - objects.size(), kMaxKeyCount)));
      const auto page = take_result(send_request(&Sdk::ListObjectsV2, request), "list", prefix);
      for (const model::Object& object : page.GetContents()) {
        objects.emplace_back(bucket_url + decode_key(page, object.GetKey()), object.GetSize(), object.GetETag(),
                             object.GetLastModified().Millis());
      }
      if (!page.GetIsTruncated()) break;
      request.SetContinuationToken(page.GetNextContinuationToken());
    }
    return objects;
  }

  std::optional<ObjectInfo> find_object(const std::string& url) override {
    auto outcome = send_request(&Sdk::HeadObject, make_request<model::HeadObjectRequest>(url));
    if (is_absent(outcome)) return std::nullopt;
    const auto result = take_result(std::move(outcome), "read", url);
    return ObjectInfo(url, result.GetContentLength(), result.GetETag(), result.GetLastModified().Millis());
  }

  std::optional<ObjectContent> read_object(const std::string& url) override {
    auto request = make_request<model::GetObjectRequest>(url);
    Aws::Utils::DateTime server_time = Aws::Utils::DateTime::Now();
    request.SetHeadersReceivedEventHandler([&](const Aws::Http::HttpRequest*, Aws::Http::HttpResponse* response) {
      if (response->HasHeader("date")) server_time = {response->GetHeader("date"), Aws::Utils::DateFormat::RFC822};
    });
    auto outcome = send_request(&Sdk::GetObject, request);
    if (is_absent(outcome)) return std::nullopt;
    const auto result = take_result(std::move(outcome), "read", url);
    return ObjectContent{
        {std::istreambuf_iterator(result.GetBody()), {}}, result.GetETag(), server_time - result.GetLastModified()};
  }

  void read_range(const ObjectInfo& object, uint64_t offset, MutableByteSpan output) override {
    auto outcome = send_request(&Sdk::GetObject, make_request<model::GetObjectRequest>(object.url)
                                                     .WithIfMatch(object.etag)
                                                     .WithRange(format_range(offset, output.size())));
    check_unchanged(outcome, object.url);
    const auto result = take_result(std::move(outcome), "read", object.url);
    if (result.GetContentLength() != std::ssize(output) ||
        !result.GetBody().read(reinterpret_cast<char*>(output.data()), std::ssize(output)))
      throw Error(ErrorCode::kIo, object.url + ": the response differs from " + format_range(offset, output.size()));
  }

  void write_object(const std::string& url, std::string_view bytes) override {
    auto request = make_request<model::PutObjectRequest>(url);
    if (!bytes.empty()) request.SetBody(make_body(bytes.data(), bytes.size()));
    take_result(send_request(&Sdk::PutObject, request), "write", url);
  }

  std::optional<std::string> try_replace_object(const std::string& url, std::string_view bytes,
                                                const std::string& expected_etag) override {
    auto request = make_request<model::PutObjectRequest>(url);
    request.SetBody(make_body(bytes.data(), bytes.size()));
    expected_etag.empty() ? request.SetIfNoneMatch("*") : request.SetIfMatch(expected_etag);
    auto outcome = send_request(&Sdk::PutObject, request);
    if (!is_absent(outcome) && !has_status(outcome, HttpResponseCode::PRECONDITION_FAILED))
      return take_result(std::move(outcome), "write", url).GetETag();
    // A retry fails its condition if the first attempt took effect.
    const std::optional<ObjectContent> current = read_object(url);
    return current && current->bytes == bytes ? std::optional(current->etag) : std::nullopt;
  }

  bool try_copy_object(const std::string& source_url, const std::string& url) override {
    auto outcome = send_request(&Sdk::CopyObject, make_request<model::CopyObjectRequest>(url).WithCopySource(
                                                      source_url.substr(kObjectScheme.size())));
    if (is_absent(outcome)) return false;
    take_result(std::move(outcome), "write", url);
    return true;
  }

  void delete_object(const std::string& url) override {
    take_result(send_request(&Sdk::DeleteObject, make_request<model::DeleteObjectRequest>(url)), "delete", url);
  }

  void delete_objects(const std::vector<std::string>& urls) override {
    std::vector<std::string> keys;
    for (const std::string& url : urls) {
      if (is_xml_text(url)) {
        keys.push_back(get_key(url));
      } else {
        delete_object(url);
      }
    }
    for (const auto chunk : std::views::chunk(keys, kMaxKeyCount)) delete_keys(urls[0], {std::from_range, chunk});
  }

  ObjectUpload create_upload(const std::string& url) override {
    const auto request = make_request<model::CreateMultipartUploadRequest>(url);
    return {url, take_result(send_request(&Sdk::CreateMultipartUpload, request), "write", url).GetUploadId()};
  }

  void upload_part(ObjectUpload& upload, ByteSpan bytes) override {
    auto request = make_part_request<model::UploadPartRequest>(upload);
    if (!bytes.empty()) request.SetBody(make_body(bytes.data(), bytes.size()));
    upload.part_etags.push_back(take_result(send_request(&Sdk::UploadPart, request), "write", upload.url).GetETag());
  }

  void copy_part(ObjectUpload& upload, const ObjectInfo& source, uint64_t offset, uint64_t size) override {
    auto request = make_part_request<model::UploadPartCopyRequest>(upload);
    request.WithCopySource(source.url.substr(kObjectScheme.size())).SetCopySourceIfMatch(source.etag);
    // S3 accepts a range only for a source of more than 5 MB.
    if (size < source.size) request.SetCopySourceRange(format_range(offset, size));
    auto outcome = send_request(&Sdk::UploadPartCopy, request);
    check_unchanged(outcome, source.url);
    upload.part_etags.push_back(take_result(std::move(outcome), "copy", source.url).GetCopyPartResult().GetETag());
  }

  bool is_upload_open(const ObjectUpload& upload) override {
    auto outcome = send_request(
        &Sdk::ListParts,
        make_request<model::ListPartsRequest>(upload.url).WithUploadId(upload.upload_id).WithMaxParts(kMaxKeyCount));
    if (is_upload_lost(outcome)) return false;
    // If a client disconnects during a completion, MinIO can drop the parts and keep the upload.
    const auto page = take_result(std::move(outcome), "list the upload of", upload.url);
    return page.GetParts().size() >= std::min(upload.part_etags.size(), kMaxKeyCount);
  }

  void complete_upload(const ObjectUpload& upload) override {
    model::CompletedMultipartUpload parts;
    for (int number = 1; const std::string& etag : upload.part_etags)
      parts.AddParts(model::CompletedPart().WithPartNumber(number++).WithETag(etag));
    auto outcome =
        send_request(&Sdk::CompleteMultipartUpload, make_request<model::CompleteMultipartUploadRequest>(upload.url)
                                                        .WithUploadId(upload.upload_id)
                                                        .WithMultipartUpload(parts));
    if (!is_upload_lost(outcome)) take_result(std::move(outcome), "complete the upload of", upload.url);
  }

  std::vector<ObjectUpload> list_uploads(const std::string& url) override {
    // The uploads of the key itself precede those of longer keys, and are far fewer than a page.
    const auto page =
        take_result(send_request(&Sdk::ListMultipartUploads, make_request<model::ListMultipartUploadsRequest>(url)),
                    "list the uploads of", url);
    std::vector<ObjectUpload> uploads;
    for (const model::MultipartUpload& upload : page.GetUploads()) {
      if (decode_key(page, upload.GetKey()) == get_key(url)) uploads.emplace_back(url, upload.GetUploadId());
    }
    return uploads;
  }

  void abort_upload(const ObjectUpload& upload) override {
    auto outcome =
        send_request(&Sdk::AbortMultipartUpload,
                     make_request<model::AbortMultipartUploadRequest>(upload.url).WithUploadId(upload.upload_id));
    if (!is_absent(outcome)) take_result(std::move(outcome), "abort the upload of", upload.url);
  }

 private:
  template <class Outcome, class Request>
  Outcome send_request(Outcome (Sdk::*operation)(const Request&) const, const Request& request) const {
    return retry_request([&] {
      if constexpr (std::derived_from<Request, Aws::AmazonStreamingWebServiceRequest>) {
        if (const std::shared_ptr<Aws::IOStream> body = request.GetBody()) {
          body->clear();
          body->seekg(0);
        }
      }
      return (client_.*operation)(request);
    });
  }

  // `keys` are in the bucket of `url`. A retry sends only those that failed.
  void delete_keys(const std::string& url, std::vector<std::string> keys) const {
    const auto send_attempt = [&] {
      model::Delete deletion;
      for (const std::string& key : keys) deletion.AddObjects(model::ObjectIdentifier().WithKey(key));
      auto request = make_request<model::DeleteObjectsRequest>(url).WithDelete(deletion);
      // Servers other than S3 require this checksum.
      using Aws::Utils::HashingUtils;
      request.SetAdditionalCustomHeaderValue(
          "content-md5", HashingUtils::Base64Encode(HashingUtils::CalculateMD5(request.SerializePayload())));
      auto outcome = client_.DeleteObjects(request);
      if (outcome.IsSuccess() && !outcome.GetResult().GetErrors().empty())
        keys.assign_range(std::views::transform(outcome.GetResult().GetErrors(), &model::Error::GetKey));
      return outcome;
    };
    take_result(retry_request(send_attempt), "delete", url);
  }

  Sdk client_{read_configuration()};
};

}  // namespace
}  // namespace tercet

tercet::ObjectClient* tercet_create_object_client() {
  Aws::SDKOptions options;
  options.httpOptions.installSigPipeHandler = true;
  Aws::InitAPI(options);
  return new tercet::S3Client;
}
