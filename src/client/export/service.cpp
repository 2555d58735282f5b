#include "client/export/service.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "base/directory.h"
#include "base/hash.h"
#include "base/logging.h"
#include "base/object_url.h"
#include "base/parallel.h"
#include "client/export/access_guard.h"
#include "client/export/bucket_lock.h"
#include "client/export/lock.h"
#include "client/export/nested_exports.h"
#include "client/export/replaced_exports.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

constexpr Duration kMaxOutcomeWait = 500ms;
// Outcomes that a vanished client never collects are dropped after this long.
constexpr Duration kOutcomeLifetime = 10min;
constexpr size_t kDefaultMemoryBytes = 512 * kMiB;

size_t get_memory_bytes(const ProcessConfig& config) {
  return config.memory_bytes > 0 ? config.memory_bytes : kDefaultMemoryBytes;
}

// The client performs each step on a bucket, and its lock replaces the exporters' leases.
DirectoryInventory check_bucket_access(const ExportDirectoryRequest& request) {
  if (request.action == DirectoryAction::kLock) verify_bucket_lock(request.target.directory, request.target.owner_id);
  return {.directory_id = request.target.directory};
}

class ExportService {
 public:
  ExportService(const ProcessConfig& config, std::vector<Path> roots)
      : roots_(std::move(roots)),
        access_(std::make_shared<AccessControl>(config)),
        rpc_client_(config.credentials, kMiB),
        pool_(rpc_client_, config.thread_count, get_memory_bytes(config), roots_.has_bucket()),
        server_(config.address, config.credentials,
                {.blocking_thread_count = 8,
                 .memory_bytes = get_memory_bytes(config) / 4,
                 .max_request_bytes = get_memory_bytes(config) / 8,
                 .access = access_}) {
    add_version_probe(server_);
    server_.add_handler<PingExporterRequest>(HandlerKind::kInline, [this](auto, ByteSpan, Responder responder) {
      responder.send_response(PingExporterRequest::Response{has_directory_request(), file_system_id_});
    });
    server_.add_handler<RenewExportLeasesRequest>(HandlerKind::kInline,
                                                  [this](auto request, ByteSpan, Responder responder) {
                                                    leases_.renew_leases({std::from_range, request.owner_ids});
                                                    responder.send_response(RenewExportLeasesRequest::Response{});
                                                  });
    server_.add_handler<ExportPartsRequest>(HandlerKind::kBlocking,
                                            [this](auto request, ByteSpan, Responder responder) {
                                              for (const PartTask& task : request.tasks)
                                                start_task(responder.get_caller(), task);
                                              responder.send_response(wait_for_outcomes(request.tasks));
                                            });
    server_.add_handler<ReadLateRowsRequest>(HandlerKind::kBlocking,
                                             [this](auto request, ByteSpan, Responder responder) {
                                               roots_.confine_target(request.target);
                                               guard_.check_request(responder.get_caller(), request);
                                               responder.send_response(read_late_rows(request));
                                             });
    server_.add_handler<ExportDirectoryRequest>(
        HandlerKind::kBlocking, [this](auto request, ByteSpan, Responder responder) {
          roots_.confine_target(request.target);
          guard_.check_request(responder.get_caller(), request);
          const auto mutex = get_directory_mutex(request.target.directory);
          if (is_object_url(request.target.directory)) return responder.send_response(check_bucket_access(request));
          const auto directory_lock = update_lease(request.target, request.action);
          const std::lock_guard lock(*mutex);
          responder.send_response(apply_directory_action(request));
        });
    removal_thread_ = std::jthread(
        [this, config](const std::stop_token& token) { remove_replaced_exports(config, roots_, rpc_client_, token); });
  }

  ~ExportService() { stop_source_.request_stop(); }

 private:
  struct TaskState {
    std::optional<PartOutcome> outcome;
    Clock::time_point end_time;
  };

  ExportLeaseTable::LockPointer update_lease(const ExportTarget& target, DirectoryAction action) {
    if (action == DirectoryAction::kLock) return leases_.acquire_lease(target.directory, target.owner_id);
    if (action == DirectoryAction::kUnlock) leases_.release_lease(target.owner_id);
    return action > DirectoryAction::kUnlock ? leases_.verify_lease(target.directory, target.owner_id) : nullptr;
  }

  // Keeps a repeated request from overlapping its first delivery.
  std::shared_ptr<std::mutex> get_directory_mutex(const std::string& directory) {
    const std::lock_guard lock(mutex_);
    std::erase_if(directory_mutexes_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<std::mutex> mutex = directory_mutexes_[directory].lock();
    if (!mutex) directory_mutexes_[directory] = mutex = std::make_shared<std::mutex>();
    return mutex;
  }

  bool has_directory_request() {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(directory_mutexes_, [](const auto& entry) { return !entry.second.expired(); });
  }

  void start_task(const Caller& caller, PartTask task) {
    const uint64_t task_id = task.task_id;
    if (const std::lock_guard lock(mutex_); !tasks_.try_emplace(task_id).second) return;
    try {
      roots_.confine_target(task.target);
      guard_.check_task(caller, task);
      std::string directory_id = task.target.directory;
      if (!is_object_url(task.target.directory)) {
        leases_.verify_lease(task.target.directory, task.target.owner_id);
        directory_id = open_export_store(task.target)->prepare_staging();
      }
      pool_.submit_task(std::move(task), stop_source_.get_token(), [this, directory_id](PartOutcome outcome) {
        outcome.directory_id = directory_id;
        record_outcome(std::move(outcome));
      });
    } catch (const std::exception& exception) {
      const ErrorCode code = convert_exception(exception).get_code();
      // After an expired capability, the client repeats the task with a new one.
      record_outcome({task_id, code == ErrorCode::kUnavailable ? PartStatus::kSourceFailed : PartStatus::kOutputFailed,
                      code, exception.what()});
    }
  }

  void record_outcome(PartOutcome outcome) {
    if (outcome.status != PartStatus::kStaged) spdlog::warn("part_export_failed error={:?}", outcome.error_message);
    const std::lock_guard lock(mutex_);
    const Clock::time_point now = Clock::now();
    std::erase_if(tasks_, [&](const auto& entry) {
      return entry.second.outcome && now - entry.second.end_time > kOutcomeLifetime;
    });
    TaskState& state = tasks_[outcome.task_id];
    state = {std::move(outcome), now};
    condition_.notify_all();
  }

  std::vector<PartOutcome> wait_for_outcomes(const std::vector<PartTask>& tasks) {
    std::vector<PartOutcome> outcomes;
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kMaxOutcomeWait, [&] {
      for (const PartTask& task : tasks) {
        const auto entry = tasks_.find(task.task_id);
        if (entry != tasks_.end() && entry->second.outcome) outcomes.push_back(*tasks_.extract(entry).mapped().outcome);
      }
      return !outcomes.empty();
    });
    return outcomes;
  }

  ExportRoots roots_;
  uint64_t file_system_id_ = roots_.read_root_file_system_id();
  ExportLeaseTable leases_;
  std::jthread expiry_thread_{[this](const std::stop_token& token) {
    while (sleep_unless_stopped(kLeaseRetryInterval, token)) leases_.release_expired_locks();
  }};
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<std::mutex>> directory_mutexes_;  // Of the requests in progress.
  std::condition_variable condition_;
  std::map<uint64_t, TaskState> tasks_;
  std::stop_source stop_source_;
  std::shared_ptr<AccessControl> access_;
  ExportAccessGuard guard_{*access_, roots_};
  RpcClient rpc_client_;
  PartPool pool_;
  RpcServer server_;
  std::jthread removal_thread_;
};

}  // namespace

DirectoryInventory apply_directory_action(const ExportDirectoryRequest& request) {
  const std::unique_ptr<ExportStore> store = open_export_store(request.target);
  switch (request.action) {
    case DirectoryAction::kReadUserId:
      return {.user_id = geteuid()};
    case DirectoryAction::kReadInventory:
    case DirectoryAction::kLock:
      return store->read_inventory();
    case DirectoryAction::kUnlock:
      break;
    case DirectoryAction::kPrepareStaging: {
      std::string directory_id = store->prepare_staging();
      DirectoryInventory inventory = store->read_inventory();
      inventory.directory_id = std::move(directory_id);
      return inventory;
    }
    case DirectoryAction::kAssemble: {
      const Json manifest = parse_json(request.manifest, "the manifest");
      store->assemble_export(manifest, {std::from_range, request.indexes}, request.links);
      // After the assembly, so that of two concurrent exports at least one sees the other's.
      check_partitions_have_no_export(request.target.directory, manifest);
      break;
    }
    case DirectoryAction::kPublish:
      store->publish_export({std::from_range, request.indexes});
      break;
    case DirectoryAction::kRemoveStaging:
      store->remove_staging();
      break;
  }
  return {};
}

void run_exporter(const Path& config_path) {
  const ProcessConfig config = read_process_config(config_path);
  check_input(config.role == "exporter", "the configuration has role \"{}\"; expected \"exporter\"", config.role);
  configure_logging(config.id);
  if (config.memory_bytes > 0) limit_process_memory(config.memory_bytes);
  if (const std::string host = get_address_host(config.address); host.starts_with("127.")) set_source_host(host);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (!is_object_url(config.data_directory)) create_directories_durably(config.data_directory);
  std::vector<Path> roots = {config.data_directory};
  roots.append_range(
      parse_json(read_file(config_path), config_path.native()).value("export_prefixes", std::vector<std::string>()));
  const ExportService service(config, std::move(roots));
  spdlog::info("started address={} export_root={:?}", config.address, config.data_directory.string());
  int signal_number = 0;
  sigwait(&signals, &signal_number);
}

}  // namespace tercet
