#include "coordinator/scheduling/scheduler.h"

#include <ranges>
#include <thread>

#include "base/failpoint.h"
#include "coordinator/scheduling/scanned_copies.h"
#include "coordinator/scheduling/scheduler_core.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr Duration kTickInterval = 50ms;
// A pass costs time in proportion to the cluster, so a large one pauses between passes to batch its events.
constexpr auto kMaxUnpausedPassDuration = 200us;
constexpr int kPauseFactor = 4;
constexpr auto kMinPausePerWorker = 25us;
constexpr Duration kMaxPause = 25ms;
constexpr Duration kSurplusDeletionInterval = 300ms;
// A leader that resumes plans knows all of its predecessor's scan tasks after this time.
constexpr Duration kTaskAdoptionDuration = 20s;

class StorageReplicaDirectory final : public ReplicaDirectory {
 public:
  explicit StorageReplicaDirectory(StorageService& storage) : storage_(storage) {}
  std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId> groups) const override {
    return storage_.list_replicas(groups);
  }
  void report_bad_replica(GroupId group, WorkerId worker) override { storage_.report_bad_replica(group, worker); }
  SegmentPlacement place_output_segment(const std::string& job_id, WorkerId writer) override {
    return storage_.place_output_segment(job_id, writer);
  }

 private:
  StorageService& storage_;
};

SchedulerTime read_time(const WorkerSessions& sessions) {
  return {.now = Clock::now(), .unix_ms = get_unix_milliseconds(), .heartbeat_timeout = sessions.get_timeout()};
}

}  // namespace

Scheduler::Scheduler(WorkerSessions& sessions, Membership& membership, StorageService& storage)
    : sessions_(sessions),
      membership_(membership),
      storage_(storage),
      replicas_(std::make_unique<StorageReplicaDirectory>(storage)),
      core_(std::make_unique<SchedulerCore>(sessions.get_epoch(), *replicas_, read_time(sessions))) {}

Scheduler::~Scheduler() = default;

void Scheduler::start_serving(RpcServer& server) {
  server.add_handler<ReadParametersRequest>(
      HandlerKind::kBlocking, [this](const ReadParametersRequest& request, ByteSpan, const Responder& responder) {
        serve_parameters(request, responder);
      });
  std::thread(&Scheduler::run_passes, this).detach();
}

void Scheduler::update_graph(auto update) {
  {
    const std::scoped_lock lock(mutex_);
    core_->set_time(read_time(sessions_));
    update(core_->get_graph());
  }
  sessions_.get_signal().notify_change();
}

void Scheduler::add_plan(PlanDefinition definition) {
  update_graph([&](TaskGraph& graph) { graph.add_plan(std::move(definition)); });
}

void Scheduler::close_plan(const std::string& plan_id) {
  update_graph([&](TaskGraph& graph) { graph.close_plan(plan_id); });
}

void Scheduler::remove_plan(const std::string& plan_id) {
  update_graph([&](TaskGraph& graph) { graph.remove_plan(plan_id); });
}

void Scheduler::add_stage(const std::string& plan_id, StageDefinition definition) {
  update_graph([&](TaskGraph& graph) { graph.add_stage(plan_id, std::move(definition)); });
}

void Scheduler::release_stage(const std::string& plan_id, StageId id) {
  update_graph([&](TaskGraph& graph) { graph.release_stage(graph.get_stage(plan_id, id)); });
}

void Scheduler::cancel_stage(const std::string& plan_id, StageId id) {
  update_graph([&](TaskGraph& graph) { graph.cancel_stage(graph.get_stage(plan_id, id)); });
}

void Scheduler::grant_input_permits(const std::string& plan_id, StageId id, std::span<const AttemptId> attempt_ids) {
  update_graph([&](TaskGraph& graph) { graph.grant_input_permits(graph.get_stage(plan_id, id), attempt_ids); });
}

void Scheduler::acknowledge_part(const std::string& plan_id, StageId id, StagePartIndex index) {
  update_graph([&](TaskGraph& graph) { graph.acknowledge_part(graph.get_stage(plan_id, id), index); });
}

void Scheduler::invalidate_part(const std::string& plan_id, StageId id, StagePartIndex index, AttemptId attempt_id) {
  update_graph([&](TaskGraph& graph) { graph.invalidate_part(graph.get_stage(plan_id, id), index, attempt_id); });
}

StageStatus Scheduler::get_stage_status(const std::string& plan_id, StageId id) {
  const std::scoped_lock lock(mutex_);
  return core_->get_stage_status(core_->get_graph().get_stage(plan_id, id));
}

RoundUsage Scheduler::get_stage_usage(const std::string& plan_id, StageId id) {
  const std::scoped_lock lock(mutex_);
  return core_->get_graph().get_stage(plan_id, id).get_usage();
}

std::vector<Bytes> Scheduler::take_reports(const std::string& plan_id, StageId id) {
  const std::scoped_lock lock(mutex_);
  TaskGraph& graph = core_->get_graph();
  return graph.take_reports(graph.get_stage(plan_id, id));
}

std::vector<ScheduledPart> Scheduler::list_parts(const std::string& plan_id, StageId id, uint32_t output_index) {
  const std::scoped_lock lock(mutex_);
  return core_->get_graph().get_stage(plan_id, id).get_parts().get_parts(output_index);
}

std::vector<std::pair<uint32_t, ScheduledPart>> Scheduler::list_ready_parts(const std::string& plan_id, StageId id,
                                                                            uint32_t output_index) {
  const std::scoped_lock lock(mutex_);
  return core_->get_graph().get_stage(plan_id, id).get_parts().list_ready_parts(output_index);
}

bool Scheduler::has_low_budget_tasks() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(core_->get_graph().list_active_stages(), &Stage::is_retry_budget_low);
}

bool Scheduler::has_irreplaceable_attempts(WorkerId worker) {
  const std::scoped_lock lock(mutex_);
  return core_->has_irreplaceable_attempts(worker);
}

BatchUsage Scheduler::get_batch_usage(const std::string& batch_id) {
  const std::scoped_lock lock(mutex_);
  return core_->get_batch_usage(batch_id);
}

void Scheduler::remove_batch(const std::string& batch_id) {
  const std::scoped_lock lock(mutex_);
  core_->remove_batch(batch_id);
}

void Scheduler::serve_parameters(const ReadParametersRequest& request, const Responder& responder) {
  std::shared_ptr<const Bytes> parameters;
  {
    const std::scoped_lock lock(mutex_);
    const StageDefinition& stage = core_->get_graph().get_stage(request.plan_id, request.stage).get_definition();
    if (stage.parameter_hash != request.parameter_hash) {
      throw_error(ErrorCode::kNotFound, "stage {} has parameter_hash={:016x}, not {:016x}", request.stage,
                  stage.parameter_hash, request.parameter_hash);
    }
    parameters = stage.parameters;
  }
  responder.send_response(ReadParametersRequest::Response{sessions_.get_epoch(), hash_bytes(*parameters)},
                          {.bytes = parameters});
}

void Scheduler::run_passes() {
  std::vector<WorkerInfo> members;
  std::optional<uint64_t> membership_version;
  std::optional<bool> had_plans;
  Clock::time_point surplus_deletion_time = Clock::now() + kTaskAdoptionDuration;
  while (true) {
    evaluate_failpoint("scheduler.before_pass");
    const uint64_t signal_version = sessions_.get_signal().get_version();
    const auto start_time = Clock::now();
    if (const uint64_t version = membership_.get_version(); version != membership_version) {
      membership_version = version;
      members = membership_.list_workers();
    }
    std::unique_lock lock(mutex_);
    core_->set_time(read_time(sessions_));
    for (WorkerEvent& event : sessions_.take_events()) core_->apply_event(std::move(event));
    core_->set_responsive_workers(sessions_.list_responsive_workers(members), members.size());
    for (const WorkerInfo& member : members) core_->set_draining(member.description.id, member.is_draining);
    std::vector<AddressedCommand> commands = core_->run_pass();
    membership_.set_slow_link_workers(
        {std::from_range, std::views::keys(core_->get_graph().get_workers().get_slow_links())});
    const bool has_plans = !core_->get_graph().get_plans().empty();
    if (!has_plans) {
      surplus_deletion_time = start_time;
    } else if (start_time >= surplus_deletion_time) {
      surplus_deletion_time = start_time + kSurplusDeletionInterval;
      ScannedCopies copies(core_->get_graph().get_tasks());
      storage_.delete_surplus_copies(std::bind_front(&ScannedCopies::is_copy_scanned, &copies));
    }
    lock.unlock();
    sessions_.send_commands(std::move(commands));
    if (has_plans != had_plans) storage_.set_jobs_running(has_plans);
    had_plans = has_plans;

    if (const auto duration = Clock::now() - start_time; duration > kMaxUnpausedPassDuration) {
      const auto pause = std::max<Clock::duration>(kPauseFactor * duration, kMinPausePerWorker * std::ssize(members));
      std::this_thread::sleep_for(std::min<Clock::duration>(pause, kMaxPause));
    }
    sessions_.get_signal().wait_for_change(signal_version, kTickInterval);
  }
}

}  // namespace tercet
