// Runs mock workers against a cluster's real coordinators and etcd. They hold the groups of model_catalog without any
// segment file, really store commit records and index shards, and accept tasks that never finish. Once the file
// DIRECTORY/start exists, clients commit ingests to them at a steady rate. Prints one JSON line of counters every 100
// ms.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <print>
#include <ranges>

#include "base/program_version.h"
#include "client/ingest_uploader.h"
#include "migrations/catalog_migration.h"
#include "modelled_group.h"
#include "protocol/worker_protocol.h"
#include "record/value.h"
#include "worker/leader_connection.h"
#include "worker/storage/commit_log_store.h"

namespace tercet {
namespace {

constexpr uint64_t kIncarnation = 1;
constexpr uint64_t kRecordBytes = 29;
constexpr Duration kSyncTimeout = kMaxStorageSyncInterval + 3s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kClientCount = 50;
constexpr uint64_t kCommitsPerRepeat = 20;  // One commit in this many repeats an ID of the modelled index.

struct MockOptions {
  Path cluster_directory;
  Path directory;
  uint32_t worker_count = 1000;
  uint32_t rack_count = 25;
  double commits_per_second = 100;
  uint64_t records_per_commit = 120'000;
};

struct Counters {
  std::mutex mutex;
  uint64_t session_count = 0;
  uint64_t task_count = 0;
  std::vector<double> commit_seconds;
};

class MockWorker {
 public:
  MockWorker(const ProcessConfig& config, const MockOptions& options, WorkerId id, Counters& counters)
      : options_(options),
        id_(id),
        counters_(counters),
        directory_(create_directory(options.directory / "workers" / std::to_string(id))),
        commit_log_(directory_),
        server_("127.0.0.1:0", config.credentials, {.blocking_thread_count = 1}),
        client_(config.credentials, 256 * kKiB),
        leader_(config, client_) {
    server_.add_handler<WriteSegmentRequest>(
        HandlerKind::kInline, [this](const WriteSegmentRequest& request, ByteSpan payload, const Responder& responder) {
          File(get_path(request.id), O_WRONLY | O_CREAT).write_at(request.offset, payload);
          if (request.offset + payload.size() == request.size) set_group(request.id, request.size);
          responder.send_response(get_receipt());
        });
    server_.add_handler<ReadCommitLogRequest>(
        HandlerKind::kInline, [this](ReadCommitLogRequest, ByteSpan, const Responder& responder) {
          responder.send_response(EmptyMessage{}, {.extents = {commit_log_.get_records()}});
        });
    server_.add_handler<ReadGroupFileRequest>(
        HandlerKind::kInline, [this](const ReadGroupFileRequest& request, ByteSpan, const Responder& responder) {
          const auto file = std::make_shared<File>(File::open_for_reading(get_path(request.group)));
          responder.send_response(EmptyMessage{}, {.extents = {{file, request.offset, request.size}}});
        });
  }

  std::string get_address() const { return server_.get_address(); }
  ReplicaReceipt get_receipt() const { return {id_, kIncarnation}; }
  CommitLogStore& get_commit_log() { return commit_log_; }

  void set_group(GroupId id, uint64_t size) {
    const std::scoped_lock lock(mutex_);
    if (size == 0) groups_.erase(id);
    if (size != 0) groups_[id] = size;
    changes_.push_back({id, size});
  }

  // Only a shard of the index has a file.
  void copy_group(GroupId id, uint64_t size, const Path& source) {
    std::error_code error;
    std::filesystem::create_hard_link(source, get_path(id), error);
    set_group(id, size);
  }

  void start_threads(const std::map<std::string, MockWorker*>& peers) {
    std::thread(&MockWorker::run_poll_loop, this).detach();
    std::thread(&MockWorker::run_sync_loop, this, std::cref(peers)).detach();
  }

 private:
  static Path create_directory(const Path& path) {
    std::filesystem::create_directories(path);
    return path;
  }

  Path get_path(GroupId id) const { return directory_ / format_stored_name(id); }

  WorkerDescription describe_worker() const {
    const std::string name = format_text("mock-{}", id_);
    return {.id = id_,
            .incarnation = kIncarnation,
            .name = name,
            .machine = name,
            .address = get_address(),
            .thread_count = 16,
            .memory_cap_bytes = 64'000'000'000,
            .file_system_id = id_,
            .machine_core_count = 16,
            .machine_memory_bytes = 64'000'000'000,
            .rack = std::to_string(id_ * options_.rack_count / options_.worker_count),
            .release = std::string(kProgramVersion.release),
            .feature_version = kProgramVersion.feature_version};
  }

  [[noreturn]] void run_poll_loop() {
    PollRequest request{.description = describe_worker(),
                        .load = {.free_disk_bytes = 8'000'000'000'000, .total_disk_bytes = 12'000'000'000'000}};
    std::map<AttemptId, AttemptStatus> attempts;
    for (Clock::time_point contact_time = Clock::now();;) {
      request.attempts.assign_range(attempts | std::views::values |
                                    std::views::take(request.session_id == 0 ? attempts.size() : 0));
      request.progress.clear();
      for (const auto& [id, attempt] : attempts) {
        if (id == attempt.task_id)
          request.progress.push_back({.id = id, .work_count = static_cast<uint64_t>(get_unix_milliseconds())});
      }
      request.contact.silence_ms = std::chrono::duration_cast<Duration>(Clock::now() - contact_time).count();
      try {
        const Duration timeout = get_heartbeat_timeout(request.contact.worker_count) - kHeartbeatInterval;
        const auto response = leader_.call_leader(request, {timeout, leader_.get_epoch_stop_token()});
        contact_time = Clock::now();
        const std::scoped_lock lock(counters_.mutex);
        if (response.session_id != request.session_id) request.received_command_count = 0;
        if (response.session_id != request.session_id && response.session_id != 0) ++counters_.session_count;
        if (response.session_id != 0) request.contact = {response.epoch, response.worker_count};
        request.session_id = response.session_id;
        request.received_command_count += response.commands.size();
        for (const WorkerCommand& command : response.commands) apply_command(command, attempts);
      } catch (const Error&) {
        std::this_thread::sleep_for(kRetryDelay);
      }
    }
  }

  void apply_command(const WorkerCommand& command, std::map<AttemptId, AttemptStatus>& attempts) {
    if (const auto* action = std::get_if<AttemptCommand>(&command)) attempts.erase(action->id);
    const auto* task = std::get_if<TaskAssignment>(&command);
    if (task == nullptr) return;
    ++counters_.task_count;
    for (const AttemptAssignment& attempt : task->attempts) {
      AttemptStatus& status = attempts[attempt.name.id] = {.name = attempt.name, .task_id = task->get_id()};
      for (const ScanUnit& unit : task->scan_units) status.name.units.push_back(unit.index);
    }
  }

  [[noreturn]] void run_sync_loop(const std::map<std::string, MockWorker*>& peers) {
    for (SyncStorageRequest request{.worker = id_, .incarnation = kIncarnation, .is_waiting_allowed = true};;) {
      try {
        ++request.request_number;
        request.epoch = leader_.get_epoch();
        commit_log_.describe_history(request);
        const auto response = leader_.call_leader(request, {kSyncTimeout, leader_.get_epoch_stop_token()});
        if (!response.is_accepted) throw Error(ErrorCode::kConflict, "the leader's catalog disagrees");
        if (response.chunk) commit_log_.append_chunk(*response.chunk);
        if (response.is_position_urgent) commit_log_.store_known_position(response.position);
        if (response.is_commit_log_obsolete) commit_log_.delete_records();
        for (const GroupDeletion& deletion : response.deletions) {
          set_group(deletion.id, 0);
          std::filesystem::remove(get_path(deletion.id));
        }
        if (response.has_task) run_storage_tasks(peers);
        const std::scoped_lock lock(mutex_);
        request.replicas = std::exchange(changes_, {});
        request.inventory_id = response.inventory_id;
        request.is_inventory_complete = response.inventory_id != 0;
        if (!request.is_inventory_complete) continue;
        for (const auto& [id, size] : groups_) request.replicas.push_back({id, size});
      } catch (const Error&) {
        std::this_thread::sleep_for(kRetryDelay);
      }
    }
  }

  void run_storage_tasks(const std::map<std::string, MockWorker*>& peers) {
    for (NextStorageTaskRequest request{.worker = id_, .incarnation = kIncarnation};;) {
      const auto response = leader_.call_leader(request, {kSyncTimeout});
      if (!response.task) return;
      StorageTaskResult& result = request.result = {.task_id = response.task_id, .receipts = {get_receipt()}};
      if (const auto* copy = std::get_if<CopyTask>(&*response.task)) {
        copy_group(copy->id, copy->size, peers.at(copy->sources[0].address)->get_path(copy->id));
      }
      if (const auto* assembly = std::get_if<AssembleTask>(&*response.task)) {
        result.group = summarize_groups(assembly->id, assembly->sources);
      }
      if (const auto* rewrite = std::get_if<RewriteTask>(&*response.task)) {
        const std::vector inputs(std::from_range, rewrite->inputs | std::views::transform(&RewriteInput::member));
        const GroupInfo total = summarize_members(rewrite->placement.id, inputs).info;
        GroupMember output{total.get_segment(), total.time_bounds};
        for (const GroupMember& input : inputs) output.runs.append_range(input.runs);
        result.group = summarize_members(total.id, {&output, 1});
        MockWorker& peer = *peers.at(rewrite->placement.peer_addresses.at(0));
        peer.set_group(total.id, total.size);
        result.receipts.push_back(peer.get_receipt());
      }
      if (result.group) set_group(result.group->info.id, result.group->info.size);
    }
  }

  const MockOptions& options_;
  WorkerId id_;
  Counters& counters_;
  Path directory_;
  CommitLogStore commit_log_;
  RpcServer server_;
  RpcClient client_;
  LeaderConnection leader_;
  std::mutex mutex_;
  std::map<GroupId, uint64_t> groups_;  // To their sizes.
  std::vector<ReplicaReport> changes_;
};

// Commits one segment of the dataset's last time, or checks that a repeat of an indexed ID is recognized.
void commit_ingest(ClusterClient& cluster, const MockOptions& options, const Dataset& dataset,
                   const std::map<std::string, MockWorker*>& workers, bool is_repeat) {
  const std::string id =
      is_repeat ? format_text("file-{}", generate_random_bits() % dataset.ingests.ingest_count) : generate_random_id();
  CommitUploadRequest request{.ingest = {.dataset = "flows",
                                         .ingest_id = id,
                                         .schema = dataset.schema,
                                         .estimated_record_count = options.records_per_commit}};
  const OpenUploadRequest::Response upload = call_upload_route(cluster, request.ingest);
  check_invariant((upload.upload == 0) == is_repeat, "the ingest index is wrong about ID {}", id);
  if (!is_repeat) {
    const uint64_t record_count = request.input_record_count = options.records_per_commit;
    request.upload = upload.upload;
    request.summary = dataset.summaries.back().summary;
    request.provenance.files = {{.name = id, .record_count = record_count, .checksum = generate_random_bits()}};
    const SegmentInfo info{
        .id = make_segment_id(upload.upload, 0), .size = record_count * kRecordBytes, .record_count = record_count};
    const Word time = dataset.totals.time_bounds.maximum;
    UploadedGroup& group =
        request.groups.emplace_back(make_single_segment_group(info, {time, time}), upload.offers[0].placement);
    for (const std::string& address : upload.offers[0].addresses | std::views::take(upload.copy_count)) {
      workers.at(address)->set_group(info.id, info.size);
      group.receipts.push_back(workers.at(address)->get_receipt());
    }
  }
  while (!call_upload_route(cluster, request).is_finished) {
  }
}

// A commit is timed from its scheduled start, so a stall counts for every commit that it delays.
void start_clients(const MockOptions& options, const Dataset& dataset,
                   const std::map<std::string, MockWorker*>& workers, Counters& counters) {
  const Clock::time_point start_time = Clock::now();
  for (size_t client_index = 0; client_index < kClientCount; ++client_index) {
    std::thread([&, start_time, client_index] {
      ClusterClient cluster(options.cluster_directory);
      for (uint64_t index = client_index;; index += kClientCount) {
        const auto scheduled_time = start_time + Duration(std::llround(1000.0 * index / options.commits_per_second));
        std::this_thread::sleep_until(scheduled_time);
        commit_ingest(cluster, options, dataset, workers, index % kCommitsPerRepeat == 0);
        const std::scoped_lock lock(counters.mutex);
        counters.commit_seconds.push_back(get_seconds_since(scheduled_time));
      }
    }).detach();
  }
}

[[noreturn]] void run_mock_workers(const MockOptions& options) {
  const ProcessConfig config = read_process_config(options.cluster_directory / "config/worker-0.json");
  const Bytes checkpoint(std::from_range, view_bytes(read_file(options.directory / "catalog")));
  const DatasetCatalog catalog = replay_history(checkpoint);
  Counters counters;
  std::deque<MockWorker> workers;
  std::map<std::string, MockWorker*> workers_by_address;
  for (WorkerId id = 0; id < options.worker_count; ++id) {
    MockWorker& worker = workers.emplace_back(config, options, id, counters);
    workers_by_address[worker.get_address()] = &worker;
  }
  catalog.visit_groups([&](const GroupInfo& info, const GroupPlacement& placement) {
    for (const CopysetSlot& slot : catalog.copyset_table.copysets[placement.copyset_index]) {
      workers.at(slot.worker).copy_group(info.id, info.size, options.directory / "files" / format_stored_name(info.id));
    }
  });
  // `cluster recover` installs the catalog from this copy.
  workers[0].get_commit_log().append_chunk(
      {.checkpoint_hash = catalog.position.history_hash, .bytes = checkpoint, .is_last = true});
  for (MockWorker& worker : workers) worker.start_threads(workers_by_address);
  for (;; std::this_thread::sleep_for(100ms)) {
    if (std::filesystem::remove(options.directory / "start")) {
      start_clients(options, catalog.get_dataset("flows"), workers_by_address, counters);
    }
    const std::scoped_lock lock(counters.mutex);
    std::println("{}", format_json({{"session_count", counters.session_count},
                                    {"task_count", counters.task_count},
                                    {"commit_seconds", std::exchange(counters.commit_seconds, {})}}));
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace tercet

int main(int argument_count, char** arguments) try {
  tercet::MockOptions options;
  CLI::App app("Runs mock workers and ingest clients against a cluster's coordinators");
  app.add_option("cluster", options.cluster_directory)->required();
  app.add_option("directory", options.directory, "A copy of the output of model_catalog")->required();
  app.add_option("--workers", options.worker_count);
  app.add_option("--racks", options.rack_count);
  app.add_option("--commits-per-second", options.commits_per_second);
  app.add_option("--records-per-commit", options.records_per_commit);
  CLI11_PARSE(app, argument_count, arguments);
  tercet::run_mock_workers(options);
} catch (const std::exception& exception) {
  std::fputs(exception.what(), stderr);
  return 1;
}
