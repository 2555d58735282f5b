#include "coordinator/access/batch_access.h"

#include "rpc/audit_log.h"

namespace tercet {

std::string_view get_owner_name(std::string_view owner) { return owner.empty() ? kClusterTokenName : owner; }

std::string_view get_batch_owner(const BatchRun& batch) {
  return get_owner_name(batch.get_table().get_submission().owner);
}

void check_batch_owner(const HttpRequest& request, const BatchRun& batch) {
  const Caller& caller = request.caller;
  if (caller.is_administrator() || caller.token_name == get_batch_owner(batch)) return;
  const std::string& id = batch.get_table().get_submission().id;
  deny_request(caller.token_name, request.action, id,
               format_text("batch \"{}\" belongs to token \"{}\"", id, get_batch_owner(batch)));
}

void grant_part_access(const SigningKey& key, const Caller& caller, std::string_view export_owner,
                       PartListing& listing) {
  if (listing.provenance.is_object() && export_owner != kClusterTokenName)
    listing.provenance[kExportOwnerMember] = export_owner;
  if (!caller.has_role_token()) return;
  const int64_t now_unix_ms = get_unix_milliseconds();
  for (ReadyPart& part : listing.parts) {
    part.capability = key.sign_capability(
        caller, part.segment_id != 0 ? Capability{CapabilityKind::kReadStoredPart, part.segment_id, now_unix_ms}
                                     : Capability{CapabilityKind::kReadStreamedPart, part.attempt_id, now_unix_ms});
  }
}

}  // namespace tercet
