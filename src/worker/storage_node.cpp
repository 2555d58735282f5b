#include "worker/storage_node.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <thread>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/write_pacing.h"
#include "worker/storage/archive_files.h"
#include "worker/storage/mirrored_commit_log.h"
#include "worker/storage/segment_tasks.h"

namespace tercet {
namespace {

constexpr size_t kFilesPerRequest = 4096;
constexpr Duration kSyncTimeout = kMaxStorageSyncInterval + 3s;
constexpr Duration kPositionWriteInterval = 10s;
constexpr Duration kCleanupInterval = 5s;
constexpr Duration kDuplicateCheckInterval = 1s;
constexpr Duration kMaxDeletionTime = 10ms;  // Per response, since the next commit record waits for it.

// Delays retries exponentially, from 10 ms to 200 ms.
class Backoff {
 public:
  void reset_delay() { delay_ = 10ms; }
  void wait_before_retry(const std::stop_token& stop_token) {
    sleep_unless_stopped(std::exchange(delay_, std::min(2 * delay_, 200ms)), stop_token);
  }

 private:
  Duration delay_ = 10ms;
};

// Runs `function`, and logs a failure. Returns whether it succeeded.
bool try_local_operation(std::string_view name, const std::function<void()>& function) {
  try {
    function();
    return true;
  } catch (const std::exception& exception) {
    spdlog::warn("storage_operation_failed operation={} error={}", name, exception.what());
    return false;
  }
}

MirroredCommitLog::StoreList list_commit_logs(const DiskSet& disks) {
  MirroredCommitLog::StoreList stores;
  for (const std::shared_ptr<Disk>& disk : disks.list_disks()) stores.emplace_back(disk, &disk->commit_log);
  return stores;
}

// Lists the copies of each disk in turn.
class Inventory {
 public:
  explicit Inventory(DiskList disks = {}) : remaining_disks_(std::move(disks)) {}

  bool is_complete() const { return remaining_disks_.empty(); }
  std::vector<ReplicaReport> read_page() {
    std::vector<ReplicaReport> copies;
    while (!is_complete() && copies.size() < kFilesPerRequest) {
      const Disk& disk = *remaining_disks_.back();
      if (listing_ == std::filesystem::directory_iterator()) listing_ = disk.store.open_listing();
      copies.append_range(disk.mask_hidden_copies(disk.store.read_listing(listing_, kFilesPerRequest - copies.size())));
      if (listing_ != std::filesystem::directory_iterator()) break;
      copies.append_range(disk.mask_hidden_copies(disk.groups.list_groups()));
      remaining_disks_.pop_back();
    }
    return copies;
  }

 private:
  DiskList remaining_disks_;
  std::filesystem::directory_iterator listing_;
};

}  // namespace

struct StorageNode::State {
  State(const ProcessConfig& config, DiskSet& disk_set, uint64_t incarnation, size_t memory_bytes, RpcClient& client,
        LeaderConnection& leader_connection)
      : disks(disk_set),
        replicas(disks, config.index, incarnation),
        commit_log(disks.get_configured_count(), [this] { return list_commit_logs(disks); }),
        local{replicas, client, peer_failures, config.index, incarnation, memory_bytes},
        leader(leader_connection) {}

  // Runs `function` for each disk, and logs its failures. Returns whether there were none.
  bool try_on_disks(std::string_view name, const std::function<void(Disk&)>& function) const;
  std::shared_ptr<Disk> find_incoming_disk(const WriteSegmentRequest& request) const;
  ReplicaReceipt write_chunk(const WriteSegmentRequest& request, ByteSpan payload);
  void add_handlers(RpcServer& server);
  // Returns false if one has failed.
  bool delete_groups(std::span<const GroupDeletion> deletions);
  void run_sync_loop(const std::stop_token& stop_token);
  bool apply_response(const SyncStorageRequest::Response& response);
  void run_task_loop(const std::stop_token& stop_token);
  void run_assigned_tasks(const std::stop_token& stop_token);
  void run_duplicate_loop(const std::stop_token& stop_token);

  DiskSet& disks;
  ReplicaStore replicas;
  PeerFailures peer_failures;
  MirroredCommitLog commit_log;
  LocalStorage local;
  LeaderConnection& leader;
  StorageTaskControl task_control;
  std::atomic<uint64_t> last_task_id = 0;
  std::atomic<uint64_t> last_task_epoch = 0;  // Of the leader that assigned it.

  // Used by the sync thread.
  Clock::time_point position_write_time;
  Clock::time_point cleanup_time;

  std::mutex mutex;
  std::condition_variable_any task_condition;
  bool has_task = false;
  std::chrono::seconds scrub_interval = std::chrono::years(1);  // Until the leader sets it.

  std::jthread sync_thread;
  std::jthread task_thread;
  std::jthread duplicate_thread;
};

bool StorageNode::State::try_on_disks(std::string_view name, const std::function<void(Disk&)>& function) const {
  bool has_succeeded = true;
  for (const std::shared_ptr<Disk>& disk : disks.list_disks())
    has_succeeded &= try_local_operation(name, [&] { function(*disk); });
  return has_succeeded;
}

std::shared_ptr<Disk> StorageNode::State::find_incoming_disk(const WriteSegmentRequest& request) const {
  if (request.offset == 0) return replicas.choose_disk(request.id, request.size);
  for (const std::shared_ptr<Disk>& disk : disks.list_disks()) {
    std::error_code error;
    if (std::filesystem::exists(disk->store.get_incoming_path(request.id, request.attempt_id), error)) return disk;
  }
  throw_error(ErrorCode::kNotFound, "no disk has the bytes of segment {} before offset={}", request.id, request.offset);
}

ReplicaReceipt StorageNode::State::write_chunk(const WriteSegmentRequest& request, ByteSpan payload) {
  check_input(request.offset <= request.size && payload.size() <= request.size - request.offset,
              "{} bytes at offset={} exceed size={}", payload.size(), request.offset, request.size);
  const std::shared_ptr<Disk> disk = find_incoming_disk(request);
  SegmentStore& store = disk->store;
  const Path path = store.get_incoming_path(request.id, request.attempt_id);
  const bool is_last = request.offset + payload.size() == request.size;
  try {
    if (request.offset == 0 && !request.may_use_reserve) store.check_free_space(request.size);
    File file(path, O_WRONLY | (request.offset == 0 ? O_CREAT : 0));
    file.write_with_writeback(request.offset, payload);
    if (!is_last) return {local.worker};
    evaluate_failpoint("segment.before_sync");
    store.publish_file(path, request.id, request.size);
  } catch (const Error&) {
    std::filesystem::remove(path);
    throw;
  }
  evaluate_failpoint("segment.after_sync");
  return replicas.make_receipt(*disk);
}

void StorageNode::State::add_handlers(RpcServer& server) {
  server.add_handler<WriteSegmentRequest>(
      HandlerKind::kBlocking, [this](WriteSegmentRequest request, ByteSpan payload, Responder responder) {
        responder.check_capability(CapabilityKind::kWriteUpload, get_upload_id(request.id));
        request.may_use_reserve &= !responder.get_caller().has_role_token();
        responder.send_response(write_chunk(request, payload));
      });
  server.add_handler<ReadSegmentRequest>(HandlerKind::kInline, [this](ReadSegmentRequest request, ByteSpan,
                                                                      Responder responder) {
    responder.check_capability(CapabilityKind::kReadStoredPart, request.id);
    const auto file = std::make_shared<File>(File::open_for_reading(replicas.get_member_path(request.id, request.id)));
    responder.send_response(get_file_location(*file),
                            {.extents = {{file, 0, request.has_payload ? file->get_size() : 0}}});
  });
  server.add_handler<ReadGroupFileRequest>(
      HandlerKind::kBlocking, [this](ReadGroupFileRequest request, ByteSpan, Responder responder) {
        const std::shared_ptr<Disk> disk = replicas.locate_group(request.group);
        const GroupStore& groups = disk->groups;
        const auto file = std::make_shared<File>(
            File::open_for_reading(request.member ? groups.get_member_path(request.group, *request.member)
                                                  : groups.get_member_list_path(request.group)));
        const uint64_t size = file->get_size();
        const uint64_t offset = std::min(request.offset, size);
        responder.send_response(EmptyMessage{}, {.extents = {{file, offset, std::min(request.size, size - offset)}}});
      });
  server.add_handler<ReadCommitPositionRequest>(
      HandlerKind::kBlocking, [this](ReadCommitPositionRequest, ByteSpan, Responder responder) {
        responder.send_response(commit_log.find_newest_store()->get_log_position());
      });
  server.add_handler<ReadCommitLogRequest>(
      HandlerKind::kBlocking, [this](ReadCommitLogRequest, ByteSpan, Responder responder) {
        responder.send_response(EmptyMessage{}, {.extents = {commit_log.find_newest_store()->get_records()}});
      });
}

bool StorageNode::State::delete_groups(std::span<const GroupDeletion> deletions) {
  const Clock::time_point deadline = Clock::now() + kMaxDeletionTime;
  bool has_succeeded = true;
  for (const auto [id, is_orphan] : deletions) {
    has_succeeded &= try_local_operation("delete_segments", [&] { replicas.remove_group(id, is_orphan); });
    if (Clock::now() > deadline) break;
  }
  return has_succeeded;
}

// Returns false if a local operation failed. The leader repeats whatever the next request does not confirm.
bool StorageNode::State::apply_response(const SyncStorageRequest::Response& response) {
  bool is_applied = try_local_operation("write_commit_records", [&] {
    if (response.chunk) commit_log.append_chunk(*response.chunk);
  });
  is_applied &= delete_groups(response.deletions);
  if (response.quarantine_seconds != 0 && Clock::now() - cleanup_time >= kCleanupInterval) {
    cleanup_time = Clock::now();
    try_on_disks("delete_stale_files",
                 [&](Disk& disk) { disk.store.delete_stale_files(std::chrono::seconds(response.quarantine_seconds)); });
  }
  try_on_disks("resume_deferred_writes", &Disk::resume_deferred_writes);
  is_applied &= try_local_operation("store_catalog_position", [&] {
    const HistoryPosition known = commit_log.get_known_position();
    const bool is_recovered = response.position.generation > known.generation;
    for (const std::shared_ptr<Disk>& disk : is_recovered ? disks.list_disks() : DiskList())
      disk->restore_quarantined_copies();
    if (is_recovered || response.is_position_urgent || response.is_commit_log_obsolete ||
        (response.position.sequence > known.sequence && Clock::now() - position_write_time >= kPositionWriteInterval)) {
      position_write_time = Clock::now();
      commit_log.store_known_position(response.position);
    }
    if (response.is_commit_log_obsolete) commit_log.delete_records();
  });
  // A leader does not know its predecessor's task, whose rate limit must not delay its own tasks.
  const uint64_t task_id = last_task_id;
  const bool is_task_blocking = response.has_task && last_task_epoch < leader.get_epoch();
  task_control.unthrottled_task_id = is_task_blocking ? task_id : response.unthrottled_task_id;
  set_write_pacing(response.should_pace_writes);
  const std::scoped_lock lock(mutex);
  scrub_interval = std::chrono::seconds(response.scrub_interval_seconds);
  has_task |= response.has_task;
  if (has_task) task_condition.notify_one();
  return is_applied;
}

void StorageNode::State::run_sync_loop(const std::stop_token& stop_token) {
  SyncStorageRequest request{local.worker, local.incarnation};
  request.disk_set_version = disks.get_version();
  Inventory inventory;
  const auto set_headroom = [&](std::optional<uint64_t> headroom_bytes) {
    const uint64_t total_bytes = std::max<uint64_t>(disks.measure_total_space().first.total_bytes, 1);
    for (const std::shared_ptr<Disk>& disk : disks.list_disks()) {
      const double share = static_cast<double>(disk->measure_space().total_bytes) / static_cast<double>(total_bytes);
      disk->quarantine.set_headroom(headroom_bytes.transform(
          [&](uint64_t size) { return static_cast<uint64_t>(share * static_cast<double>(size)); }));
    }
  };
  Backoff backoff;
  while (!stop_token.stop_requested()) {
    SyncStorageRequest::Response response;
    try {
      ++request.request_number;
      request.epoch = leader.get_epoch();
      request.task_progress_count = task_control.progress_count;
      request.quarantine_bytes = 0;
      for (const std::shared_ptr<Disk>& disk : disks.list_disks())
        request.quarantine_bytes += disk->quarantine.get_size();
      request.disks = disks.describe_disks();
      commit_log.describe_history(request);
      request.is_waiting_allowed = !replicas.has_changes();
      std::stop_source cancellation;
      const auto cancel_call = [&] { cancellation.request_stop(); };
      const std::stop_callback on_stop(stop_token, cancel_call);
      const std::stop_callback on_new_leader(leader.get_epoch_stop_token(), cancel_call);
      response = leader.call_leader(request, {kSyncTimeout, cancellation.get_token()});
    } catch (const std::exception& exception) {
      spdlog::debug("storage_sync_failed error={}", exception.what());
    }
    set_headroom(std::nullopt);  // The response may restore quarantined files.
    if (!response.is_accepted) {
      backoff.wait_before_retry(stop_token);
      continue;
    }
    bool is_applied = apply_response(response);
    if (response.position.generation <= commit_log.get_known_position().generation)
      set_headroom(response.quarantine_headroom_bytes);
    // The changes come first: the listing is read later, so it is the newer report.
    const uint64_t reported_version = request.disk_set_version;
    replicas.take_changes(request, kFilesPerRequest);
    const uint64_t inventory_id = std::exchange(request.inventory_id, 0);
    if (response.inventory_id != 0 && request.disk_set_version == reported_version) {
      is_applied &= try_local_operation("list_segments", [&] {
        if (response.inventory_id != inventory_id || request.is_inventory_complete)
          inventory = Inventory(disks.list_disks());
        request.replicas.append_range(replicas.resolve_duplicates(inventory.read_page()));
        request.inventory_id = response.inventory_id;
        request.is_inventory_complete = inventory.is_complete();
      });
    }
    is_applied ? backoff.reset_delay() : backoff.wait_before_retry(stop_token);
  }
}

void StorageNode::State::run_assigned_tasks(const std::stop_token& stop_token) {
  NextStorageTaskRequest request{local.worker, local.incarnation};
  Backoff backoff;
  while (!stop_token.stop_requested()) {
    try {
      const auto response = leader.call_leader(request, {kSyncTimeout, stop_token});
      if (!response.task) return;
      last_task_epoch = response.epoch;
      last_task_id = response.task_id;
      request.result = run_storage_task(local, *response.task, response.task_id, task_control, stop_token);
      try_on_disks("free_deleted_group", [](Disk& disk) { disk.groups.free_deleted_group(); });
      try_on_disks("limit_quarantine", [](Disk& disk) { disk.quarantine.apply_limit(); });
    } catch (const std::exception&) {
      backoff.wait_before_retry(stop_token);
    }
  }
}

void StorageNode::State::run_task_loop(const std::stop_token& stop_token) {
  bool has_deleted_groups = false;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex);
    const Duration interval = scrub_interval;
    Duration wait_time = std::exchange(has_deleted_groups, false) ? 0s : 1s;
    for (const std::shared_ptr<Disk>& disk : disks.list_disks())
      wait_time = std::min(wait_time, std::max(disk->scrubber.get_delay(interval), 10ms));
    task_condition.wait_for(lock, stop_token, wait_time, [&] { return has_task; });
    const bool is_task_assigned = std::exchange(has_task, false);
    lock.unlock();
    if (is_task_assigned) run_assigned_tasks(stop_token);
    try_on_disks("free_deleted_group", [&](Disk& disk) { has_deleted_groups |= disk.groups.free_deleted_group(); });
    try_on_disks("limit_quarantine", [](Disk& disk) { disk.quarantine.apply_limit(); });
    try_on_disks("scrub", [&](Disk& disk) { disk.scrubber.scrub_due_files(interval); });
  }
}

// Verifying the duplicates of a whole disk can take hours, so neither the disk's return nor the tasks wait for it.
void StorageNode::State::run_duplicate_loop(const std::stop_token& stop_token) {
  uint64_t checked_version = 0;
  do {
    const uint64_t version = disks.get_version();
    if (version == checked_version) continue;
    try_local_operation("quarantine_duplicates", [&] {
      for (const GroupId id : replicas.list_duplicates()) {
        if (stop_token.stop_requested()) return;
        replicas.quarantine_duplicates(id, [] {});
      }
      checked_version = version;
    });
  } while (sleep_unless_stopped(kDuplicateCheckInterval, stop_token));
}

StorageNode::StorageNode(const ProcessConfig& config, DiskSet& disks, uint64_t incarnation, size_t memory_bytes,
                         RpcServer& server, RpcClient& client, LeaderConnection& leader)
    : state_(std::make_unique<State>(config, disks, incarnation, memory_bytes, client, leader)) {
  state_->add_handlers(server);
  add_archive_handlers(server, disks);
  state_->sync_thread = std::jthread(std::bind_front(&State::run_sync_loop, state_.get()));
  state_->task_thread = std::jthread(std::bind_front(&State::run_task_loop, state_.get()));
  if (disks.get_configured_count() > 1)
    state_->duplicate_thread = std::jthread(std::bind_front(&State::run_duplicate_loop, state_.get()));
}

StorageNode::~StorageNode() = default;

size_t StorageNode::get_disk_count() const { return state_->disks.get_configured_count(); }

StorageNode::ResolvedRange StorageNode::resolve_range(const GroupRange& range) const {
  const GroupInfo& group = range.group;
  check_invariant(uint64_t{range.first_member} + range.member_count <= group.member_count,
                  "first_member={} and member_count={} exceed the {} members of group {:016x}", range.first_member,
                  range.member_count, group.member_count, group.id);
  const std::shared_ptr<Disk> disk = state_->replicas.locate_group(group.id);
  const std::vector<GroupMember> members = group.is_single_segment()
                                               ? std::vector<GroupMember>{{group.get_segment(), group.time_bounds}}
                                               : disk->groups.read_verified_members(group);
  std::vector<LocalSegment> segments;
  for (const GroupMember& member : std::span(members).subspan(range.first_member, range.member_count)) {
    segments.push_back({.info = member.info,
                        .time_bounds = member.time_bounds,
                        .group = group.id,
                        .path = disk->groups.get_member_path(group.id, member.info.id),
                        .runs = member.runs});
  }
  return {disk->directory, std::move(segments)};
}

void StorageNode::check_free_space() const {
  state_->disks.list_writable_disks().front().first->store.check_free_space(0);
}

StoredSegment StorageNode::store_segment(const Path& path, const SegmentInfo& info, const SegmentPlacement& placement,
                                         const std::function<void()>& report_progress,
                                         const std::stop_token& stop_token) {
  return store_with_peer(state_->local, path, info, placement, report_progress, stop_token);
}

}  // namespace tercet
