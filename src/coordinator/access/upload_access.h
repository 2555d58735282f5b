// What a role token may do with uploads, beyond the permission of the route. The capability that opening an upload
// returns proves its ownership to any leader, also once it has expired for the workers.
#pragma once

#include "base/hash.h"
#include "catalog/dataset_upload.h"
#include "rpc/audit_log.h"
#include "rpc/signing_key.h"

namespace tercet {

// Returns `handle()` if `caller` may make the request, with a new capability if the response has that field.
template <class Request>
Request::Response serve_upload_request(const SigningKey& key, const Caller& caller, Request& request,
                                       const auto& handle) {
  if constexpr (std::same_as<Request, CommitUploadRequest>) {
    request.token_name = caller.token_name;
    if (!request.conditions.replaced_ingest_id.empty() && !caller.is_administrator())
      deny_request(caller.token_name, "dataset.replace-ingest", request.ingest.dataset, "it needs the role admin");
  }
  // Each token has its own follower IDs.
  if constexpr (std::same_as<Request, ReportFollowerRequest>)
    request.follower_id = hash_bytes(view_bytes(caller.token_name), request.follower_id);
  UploadId upload = 0;
  if constexpr (requires { request.upload; }) {
    upload = request.upload;
    if (caller.has_role_token() && upload != 0) {
      const std::optional<Capability> capability = key.verify_capability(caller, request.capability);
      if (!capability || capability->kind != CapabilityKind::kWriteUpload || capability->resource_id != upload)
        deny_request(caller.token_name, "dataset.ingest", std::to_string(upload), "it did not open this upload");
    }
  }
  typename Request::Response response = handle();
  if constexpr (requires { response.upload; }) upload = response.upload;
  if constexpr (requires { response.capability; }) {
    if (caller.has_role_token() && upload != 0)
      response.capability =
          key.sign_capability(caller, {CapabilityKind::kWriteUpload, upload, get_unix_milliseconds()});
  }
  return response;
}

}  // namespace tercet
