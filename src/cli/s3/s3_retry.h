// Classifies S3's responses and retries the transient failures. The SDK's own retries are off, since they see only
// the status, and S3 reports some failures in the body of a response with status 200.
#pragma once

#include <aws/core/http/HttpResponse.h>
#include <aws/s3/S3Client.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <thread>

namespace tercet {

// A response that is cut after its XML declaration parses as a result without elements.
template <class Result>
bool is_result_complete(const Result& result) {
  if constexpr (requires { result.GetCopyPartResult(); }) {
    return !result.GetCopyPartResult().GetETag().empty();
  } else if constexpr (requires { result.GetCopyObjectResultDetails(); }) {
    return !result.GetCopyObjectResultDetails().GetETag().empty();
  } else if constexpr (requires { result.GetLocation(); }) {
    return !result.GetETag().empty();
  } else if constexpr (requires { result.GetUploadId(); }) {
    return !result.GetUploadId().empty();
  } else if constexpr (requires { result.GetUploads(); }) {
    return !result.GetBucket().empty();
  } else if constexpr (requires { result.GetContents(); }) {
    return !result.GetName().empty();
  } else if constexpr (requires { result.GetDeleted(); }) {
    return !result.GetDeleted().empty() || !result.GetErrors().empty();
  } else {
    return true;
  }
}

// Replaces a success whose body is incomplete or has errors by an error. Returns whether a retry can succeed.
template <class Outcome>
bool classify_response(Outcome& outcome) {
  if (!outcome.IsSuccess()) {
    const Aws::S3::S3Error& error = outcome.GetError();
    // The SDK does not retry an error whose name it does not know, such as that of a MinIO that is starting. Status 409
    // reports a concurrent request for the key, and not a failed condition.
    return error.ShouldRetry() || Aws::Http::IsRetryableHttpResponseCode(error.GetResponseCode()) ||
           error.GetResponseCode() == Aws::Http::HttpResponseCode::CONFLICT ||
           error.GetExceptionName() == "Xml Parse Error";
  }
  const auto set_error = [&](const std::string& name, const std::string& message, bool is_transient) {
    Aws::S3::S3Error error(Aws::Client::AWSError(Aws::S3::S3Errors::UNKNOWN, name, message, is_transient));
    error.SetResponseCode(Aws::Http::HttpResponseCode::OK);
    outcome = Outcome(std::move(error));
    return is_transient;
  };
  if (!is_result_complete(outcome.GetResult())) return set_error("", "the response has status 200 and no result", true);
  if constexpr (requires { outcome.GetResult().GetErrors(); }) {
    if (const auto& errors = outcome.GetResult().GetErrors(); !errors.empty()) {
      const auto& error = errors.front();
      const std::string& code = error.GetCode();
      return set_error(code, error.GetKey() + ": " + error.GetMessage(),
                       code.starts_with("SlowDown") || code == "InternalError" || code == "ServiceUnavailable" ||
                           code == "RequestTimeout" || code == "OperationAborted");
    }
  }
  return false;
}

// Reports the process's first long wait, which a wrong endpoint would otherwise spend in silence.
inline void report_retries(const Aws::S3::S3Error& error) {
  static std::atomic_flag is_reported;
  if (is_reported.test_and_set()) return;
  std::fprintf(stderr, "warning: retrying an S3 request for about two minutes: %s\n", error.GetMessage().c_str());
}

// A server can restart within this time. This module cannot evaluate failpoints, so a test sets a variable.
inline std::chrono::seconds get_retry_timeout() {
#ifdef TERCET_FAILPOINTS
  if (std::getenv("TERCET_SHORTEN_S3_RETRIES") != nullptr) return std::chrono::seconds(3);
#endif
  return std::chrono::minutes(2);
}

// Calls `send_attempt` with exponential backoff and jitter. The timeout starts with the first failure, since one
// transfer can take longer.
auto retry_request(const auto& send_attempt) {
  constexpr std::chrono::seconds kSilentRetryTime(3);
  std::chrono::steady_clock::time_point first_failure_time;
  for (int retry_count = 0;; ++retry_count) {
    const auto start_time = std::chrono::steady_clock::now();
    auto outcome = send_attempt();
    if (!classify_response(outcome)) return outcome;
    const auto end_time = std::chrono::steady_clock::now();
    if (retry_count == 0) first_failure_time = end_time;
    // The last attempt starts after the timeout, so that a pause of this process does not fail a request.
    if (start_time - first_failure_time >= get_retry_timeout()) return outcome;
    if (end_time - first_failure_time >= kSilentRetryTime) report_retries(outcome.GetError());
    const int max_delay_ms = std::min(50 << std::min(retry_count, 6), 2000);
    std::random_device device;
    std::this_thread::sleep_for(
        std::chrono::milliseconds(std::uniform_int_distribution(max_delay_ms / 2, max_delay_ms)(device)));
  }
}

}  // namespace tercet
