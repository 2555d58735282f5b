// What a role token may do with batches, beyond the permission of the route.
#pragma once

#include "coordinator/jobs/batch_run.h"
#include "protocol/export_protocol.h"
#include "rpc/http.h"
#include "rpc/signing_key.h"

namespace tercet {

// Returns the token name that a BatchSubmission::owner denotes.
std::string_view get_owner_name(std::string_view owner);
// Returns the name of the token that submitted `batch`, or the batch that it repairs.
std::string_view get_batch_owner(const BatchRun& batch);
// Denies `request` unless its caller is an administrator, or submitted `batch`.
void check_batch_owner(const HttpRequest& request, const BatchRun& batch);
// Names the token `export_owner` in the export's manifest. For a role token, adds a capability to each part.
void grant_part_access(const SigningKey& key, const Caller& caller, std::string_view export_owner,
                       PartListing& listing);

}  // namespace tercet
