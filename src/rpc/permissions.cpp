#include "rpc/permissions.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

namespace tercet {
namespace {

using RoleSet = unsigned;

constexpr RoleSet make_role_set(Role role) { return 1U << std::to_underlying(role); }

constexpr RoleSet kCluster = make_role_set(Role::kCluster);
constexpr RoleSet kAdmin = kCluster | make_role_set(Role::kAdmin);
constexpr RoleSet kRead = kAdmin | make_role_set(Role::kRead);
constexpr RoleSet kIngest = kAdmin | make_role_set(Role::kIngest);

struct Permission {
  std::string_view operation;
  RoleSet roles = kCluster;
  std::string_view action = operation;
};

constexpr auto kPermissions = std::to_array<Permission>({
    {"GET /health", kRead | kIngest, "status.read"},
    {"GET /openapi.json", kRead | kIngest, "status.read"},
    {"GET /", kRead, "status.read"},
    {"GET /control.json", kRead, "status.read"},
    {"GET /metrics", kRead, "status.read"},
    {"GET /v1/cluster", kRead, "status.read"},
    {"GET /v1/storage", kRead, "status.read"},
    {"PUT /v1/storage/settings", kAdmin, "settings.set"},
    {"POST /v1/recover", kAdmin, "cluster.recover"},
    {"POST /v1/finalize", kAdmin, "cluster.finalize"},
    {"POST /v1/workers/{index}/drain", kAdmin, "worker.drain"},
    {"DELETE /v1/workers/{index}/drain", kAdmin, "worker.cancel-drain"},
    {"DELETE /v1/workers/{index}", kAdmin, "worker.remove"},
    {"GET /v1/tokens", kAdmin, "token.list"},
    {"PUT /v1/tokens/{name}", kAdmin, "token.create"},
    {"DELETE /v1/tokens/{name}", kAdmin, "token.revoke"},

    {"GET /v1/datasets", kRead, "dataset.list"},
    {"GET /v1/datasets/{name}", kRead, "dataset.read"},
    {"GET /v1/datasets/{name}/schema", kRead, "dataset.read"},
    {"GET /v1/datasets/{name}/segments", kRead, "dataset.read"},
    {"POST /v1/datasets/{name}/add-column", kAdmin, "dataset.add-column"},
    {"POST /v1/datasets/{name}/compact", kAdmin, "dataset.compact"},
    {"POST /v1/datasets/{name}/delete", kAdmin, "dataset.delete"},
    {"POST /v1/datasets/{name}/drop", kAdmin, "dataset.drop"},
    {"POST /v1/datasets/{name}/expire", kAdmin, "dataset.expire"},
    {"POST /v1/datasets/{name}/replace", kAdmin, "dataset.replace"},
    {"POST /v1/datasets/{name}/set-sort-key", kAdmin, "dataset.set-sort-key"},
    {"POST /v1/datasets/{name}/undo", kAdmin, "dataset.undo"},
    {"GET /v1/tables", kRead, "table.list"},
    {"PUT /v1/tables/{name}", kAdmin, "table.put"},
    {"DELETE /v1/tables/{name}", kAdmin, "table.drop"},
    {"GET /v1/summaries", kRead, "summary.list"},
    {"DELETE /v1/summaries", kAdmin, "summary.clear"},
    {"DELETE /v1/summaries/{name}", kAdmin, "summary.clear"},

    // coordinator/access/upload_access.h limits these to the caller's own uploads.
    {"POST /v1/uploads/abort", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/admit", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/commit", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/describe", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/extend", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/list-devices", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/list-first-records", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/list-ingests", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/list-untracked", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/open", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/read-registry", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/report-follower", kIngest, "dataset.ingest"},
    {"POST /v1/uploads/write-registry", kIngest, "dataset.ingest"},

    {"POST /v1/plan", kRead, "batch.plan"},
    {"POST /v1/query", kRead, "batch.submit"},
    {"PUT /v1/batches/{batch_id}", kRead, "batch.submit"},
    {"GET /v1/batches", kRead, "batch.list"},
    {"GET /v1/batches/{batch_id}", kRead, "batch.read"},
    {"GET /v1/batches/{batch_id}/results", kRead, "batch.read"},
    {"GET /v1/jobs/{job_id}", kRead, "job.read"},
    {"GET /v1/jobs/{job_id}/parts", kRead, "job.read"},
    {"GET /v1/jobs/{job_id}/rows", kRead, "job.read"},
    // coordinator/access/batch_access.h limits these to the caller's own batches.
    {"DELETE /v1/batches/{batch_id}", kRead, "batch.delete"},
    {"POST /v1/batches/{batch_id}/cancel", kRead, "batch.cancel"},
    {"POST /v1/batches/{batch_id}/parts", kRead, "batch.export"},
    {"POST /v1/jobs/{job_id}/cancel", kRead, "job.cancel"},
    {"POST /v1/jobs/{job_id}/publish", kRead, "job.publish"},
    {"DELETE /v1/jobs/{job_id}/output", kRead, "job.delete-output"},
    // The exporters remove only the caller's own exports.
    {"POST /v1/missed-publications", kRead, "export.replace"},

    // The handlers of these methods require a capability.
    {"segment.write", kIngest},
    {"segment.read", kRead},
    {"part.read", kRead},
    {"part.relay", kRead},
    // client/export/access_guard.h limits these to the caller's own exports.
    {"export.directory", kRead},
    {"export.parts", kRead},
    {"export.read_late_rows", kRead},
    {"export.renew_leases", kRead},
    // For `cluster status`.
    {"export.ping", kRead},
    {"metadata.read_status", kRead},
    {"process.find_foreign_directory", kRead},
    {"process.read_version", kRead},

    {"access.check_token", kCluster},
    {"access.report_denial", kCluster},
    {"archive.delete", kCluster},
    {"archive.list", kCluster},
    {"archive.read", kCluster},
    {"archive.write", kCluster},
    {"commit.read_log", kCluster},
    {"commit.read_position", kCluster},
    {"coordinator.read_epoch", kCluster},
    {"exchange.read", kCluster},
    {"export.confirm_missed_publications", kCluster},
    {"export.list_missed_publications", kCluster},
    {"group.read_file", kCluster},
    {"link.probe", kCluster},
    {"link.report", kCluster},
    {"metadata.force_start", kCluster},
    {"metadata.read_peer_address", kCluster},
    {"metadata.read_run_id", kCluster},
    {"metadata.reset", kCluster},
    {"metadata.retry", kCluster},
    {"metadata.verify", kCluster},
    {"part.relayed_piece", kCluster},
    {"process.probe", kCluster},
    {"process.probe_address", kCluster},
    {"process.read_feature_versions", kCluster},
    {"storage.next_task", kCluster},
    {"storage.report_disk_failure", kCluster},
    {"storage.sync", kCluster},
    {"summary.read", kCluster},
    {"summary.sync", kCluster},
    {"summary.write", kCluster},
    {"table.locate", kCluster},
    {"task.poll", kCluster},
    {"task.read_parameters", kCluster},
    {"task.report", kCluster},
});

const Permission* find_permission(std::string_view operation) {
  const auto* permission = std::ranges::find(kPermissions, operation, &Permission::operation);
  return permission == kPermissions.end() ? nullptr : permission;
}

}  // namespace

bool is_permitted(Role role, std::string_view operation) {
  const Permission* permission = find_permission(operation);
  return ((permission != nullptr ? permission->roles : kCluster) & make_role_set(role)) != 0;
}

std::string_view get_action_name(std::string_view operation) {
  const Permission* permission = find_permission(operation);
  return permission != nullptr ? permission->action : operation;
}

void report_missing_permission(std::string_view operation) {
  if (find_permission(operation) == nullptr) spdlog::warn("permission_missing operation={:?}", operation);
}

}  // namespace tercet
