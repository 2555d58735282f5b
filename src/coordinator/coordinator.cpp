#include "coordinator/coordinator.h"

#include <malloc.h>

#include "base/failpoint.h"
#include "coordinator/api/batch_routes.h"
#include "coordinator/api/device_name_routes.h"
#include "coordinator/api_fence.h"
#include "coordinator/control_view.h"
#include "coordinator/isolation_detector.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/leader_watchdog.h"
#include "coordinator/output/missed_publications.h"
#include "coordinator/output/part_relay.h"
#include "coordinator/status_routes.h"
#include "coordinator/storage/catalog_history.h"
#include "coordinator/storage_service.h"
#include "coordinator/summaries/summary_auditor.h"
#include "coordinator/summaries/summary_index.h"
#include "coordinator/summaries/summary_routes.h"
#include "metadata/process_probe.h"
#include "rpc/access_control.h"

namespace tercet {
namespace {

constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kExpiryInterval = 2s;

}  // namespace

void run_coordinator(const ProcessConfig& config, const std::function<void()>& restart_process) {
  // Each batch runs on new threads, and an arena per thread would keep their freed memory. Each arena keeps its own
  // peak size, and a small cap has no room for two.
  mallopt(M_ARENA_MAX, config.memory_bytes > 0 && config.memory_bytes < 256 * kMiB ? 1 : 2);
  // Until a handler is added, each request is told to try another coordinator.
  const size_t server_memory_bytes =
      config.memory_bytes > 0 ? std::min<size_t>(config.memory_bytes / 2, 512 * kMiB) : 512 * kMiB;
  const auto access = std::make_shared<AccessControl>(config);
  RpcServer rpc_server(config.address, config.credentials,
                       {.io_thread_count = 2,
                        .blocking_thread_count = 8,
                        .memory_bytes = server_memory_bytes,
                        .max_request_bytes = server_memory_bytes / 4,
                        .unknown_method_code = ErrorCode::kNotLeader,
                        .access = access});
  add_process_probes(rpc_server, config);
  HttpServer http_server(config.http_address, config.credentials,
                         {.max_thread_count = get_max_handler_count(),
                          .connection_memory_bytes = server_memory_bytes / 4,
                          .unknown_route_code = ErrorCode::kNotLeader,
                          .access = access});
  std::atomic<BatchService*> leader_batches = nullptr;
  add_standby_routes(http_server, leader_batches);
  ControlView control_view(config, rpc_server, http_server);

  IsolationDetector detector(rpc_server);
  CatalogFollower follower(config, [&](MetadataReader& reader, const DatasetCatalog& catalog) {
    detector.refresh_members(reader, catalog.removed_workers);
  });
  MetadataStore store(config, restart_process, [&](uint64_t epoch) { return detector.is_leader_isolated(epoch); });
  control_view.set_leader_epoch(store.get_epoch());
  Membership membership(store);
  WorkerSessions sessions(store.get_epoch(), membership, rpc_server);
  std::atomic<StorageService*> leader_storage = nullptr;
  add_api_fence(http_server, store, membership, leader_storage, config);
  store.seal_old_entries();
  evaluate_failpoint("leader.before_load");
  StorageService storage(config, store, membership, rpc_server, http_server, follower.take_history());
  leader_storage = &storage;
  start_leader_watchdog(config, store, storage);
  Scheduler scheduler(sessions, membership, storage);
  SummaryIndex summaries(store, membership, storage);
  QueryGate query_gate;
  PartRelay part_relay(sessions, membership, rpc_server);
  const bool has_tls = !config.credentials.certificate_path.empty();
  const LeaderServices services{store,      membership, storage,      scheduler,     summaries,
                                query_gate, has_tls,    config.rates, config.address};
  BatchService batches(services);
  record_leader_start();
  storage.start_collection();
  scheduler.start_serving(rpc_server);
  summaries.start_serving(rpc_server);
  start_summary_audits(batches);
  add_summary_routes(http_server, services);
  add_batch_routes(http_server, batches);
  MissedPublicationTable missed_publications(config, storage, http_server, rpc_server);
  add_device_name_routes(http_server, batches);
  add_cluster_route(http_server, config, services);
  leader_batches = &batches;
  http_server.set_unknown_route_code(ErrorCode::kNotFound);

  for (auto expiry_time = Clock::now();; std::this_thread::sleep_for(kMaintenanceInterval)) {
    evaluate_failpoint("leader.before_maintenance");
    membership.persist_changes();
    if (Clock::now() < expiry_time || !storage.is_serving()) continue;
    batches.expire_batches();
    summaries.expire_summaries();
    malloc_trim(0);
    expiry_time = Clock::now() + kExpiryInterval;
  }
}

}  // namespace tercet
