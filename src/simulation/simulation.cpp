#include <ranges>

#include "coordinator/scheduling/scheduler_core.h"
#include "protocol/export_protocol.h"
#include "simulation/model_disks.h"
#include "simulation/model_storage.h"
#include "simulation/model_worker.h"

namespace tercet::simulation {
namespace {

// After the last plan: enough for a worker to start a session, and for the leader to discard what it offers.
constexpr int kCleanupStepCount = 3;

class Simulation {
 public:
  explicit Simulation(const Scenario& scenario)
      : scenario_(scenario), storage_(scenario), uplinks_(scenario.rack_count), connections_(scenario.worker_count) {
    for (WorkerId id = 0; id < scenario.worker_count; ++id) {
      workers_.emplace_back(id, scenario.machine, exchange_, uplinks_[get_rack_index(id)]);
    }
    for (const PlanModel& model : scenario.plans) add_plan(model);
    for (const InjectedFault& fault : scenario.faults) {
      fault_changes_.emplace(fault.start_seconds, std::pair(fault, true));
      fault_changes_.emplace(fault.start_seconds + fault.duration_seconds, std::pair(fault, false));
    }
    start_leader();
  }

  SimulationResult run_scenario() {
    run_plans();
    record_batch_usage();
    record_utilization();
    SimulationResult result = result_;
    if (!result.failure.empty()) return result;
    add_repair_plans();
    run_plans();
    result.repair_seconds = result_.seconds - result.seconds;
    result.failure = result_.failure;
    if (result.failure.empty()) check_workers_are_empty();
    return result;
  }

 private:
  struct Connection {
    double contact_seconds = 0;
    std::vector<AddressedCommand> undelivered_commands;
  };

  size_t get_rack_index(WorkerId id) const { return id % scenario_.rack_count; }

  void add_plan(const PlanModel& model, const ModelPlan* repaired_plan = nullptr) {
    plans_.emplace_back(
        model,
        PlanDefinition{.id = std::to_string(plans_.size()),
                       .batch_id = repaired_plan != nullptr ? model.batch_id + "-repair" : model.batch_id,
                       .priority = model.priority,
                       .order = static_cast<uint32_t>(plans_.size()),
                       .stall_timeout_seconds = scenario_.stall_timeout_seconds,
                       .snapshot = storage_.get_snapshot(model.dataset_index),
                       .signal = std::make_shared<ChangeSignal>()},
        repaired_plan);
    result_.plan_end_seconds.push_back(0);
  }

  void add_repair_plans() {
    const double timeout_seconds = std::max(kMinMachineAbsenceSeconds, kMachineAbsenceShare * result_.seconds);
    std::vector<const ModelPlan*> incomplete_plans;
    for (ModelPlan& plan : plans_) {
      while (!leader_ || !plan.check_for_loss(down_seconds_, timeout_seconds).has_value()) {
        apply_faults();
        run_step();
      }
      if (plan.check_for_loss(down_seconds_, timeout_seconds) == true) incomplete_plans.push_back(&plan);
    }
    for (const ModelPlan* plan : incomplete_plans) add_plan(plan->get_model(), plan);
  }

  void run_plans() {
    while (result_.failure.empty() && !std::ranges::all_of(plans_, &ModelPlan::is_finished)) {
      apply_faults();
      run_step();
      if (result_.seconds > scenario_.max_seconds) {
        result_.failure = format_text("the plans did not finish within max_seconds={}", scenario_.max_seconds);
      }
    }
  }

  SchedulerTime get_time() const {
    const auto elapsed = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(result_.seconds));
    return {.now = TimePoint() + elapsed,
            .unix_ms = elapsed.count(),
            .heartbeat_timeout = get_heartbeat_timeout(scenario_.worker_count)};
  }

  auto list_running_plans() {
    return plans_ | std::views::filter([](const ModelPlan& plan) { return plan.has_started() && !plan.is_finished(); });
  }

  void start_leader() {
    leader_ = std::make_unique<SchedulerCore>(++epoch_, storage_, get_time());
    for (ModelPlan& plan : list_running_plans()) plan.attach_leader(leader_->get_graph());
  }

  void stop_leader() {
    for (ModelPlan& plan : list_running_plans()) plan.record_usage(leader_->get_graph(), result_);
    record_batch_usage();
    leader_.reset();
    for (ModelWorker& worker : workers_) worker.end_session();
  }

  void apply_faults() {
    for (; !replica_repairs_.empty() && replica_repairs_.front().first <= result_.seconds; replica_repairs_.pop_front())
      storage_.replace_worker(replica_repairs_.front().second, lost_workers_);
    while (!fault_changes_.empty() && fault_changes_.begin()->first <= result_.seconds) {
      const auto [fault, is_start] = fault_changes_.begin()->second;
      fault_changes_.erase(fault_changes_.begin());
      if (fault.kind == FaultKind::kLeaderCrash) {
        if (leader_) stop_leader();
        if (!is_start) start_leader();
        continue;
      }
      is_start ? workers_[fault.worker].start_fault(fault.kind) : workers_[fault.worker].end_fault(fault.kind);
      if (!fault.is_machine_loss()) continue;
      lost_workers_.insert(fault.worker);
      replica_repairs_.emplace_back(result_.seconds + estimate_replica_repair_seconds(scenario_), fault.worker);
    }
  }

  // The receiving machines of a rack share its uplink equally. One that starts within the step gets an even share.
  void start_step() {
    const double uplink_bytes = scenario_.uplink_bytes_per_second * scenario_.step_seconds;
    for (RackUplink& uplink : uplinks_) uplink.sendable_bytes = std::min(uplink.sendable_bytes, 0.0) + uplink_bytes;
    std::vector<uint32_t> receiver_counts(uplinks_.size());
    for (const auto [id, worker] : std::views::enumerate(workers_)) {
      receiver_counts[get_rack_index(id)] += worker.can_receive_input() ? 1 : 0;
    }
    const uint32_t rack_size = scenario_.worker_count / scenario_.rack_count;
    for (const auto [id, worker] : std::views::enumerate(workers_)) {
      const uint32_t share_count = worker.can_receive_input() ? receiver_counts[get_rack_index(id)] : rack_size;
      worker.start_step(scenario_.step_seconds, uplink_bytes / share_count);
    }
  }

  void run_step() {
    const TimePoint now = get_time().now;
    start_step();
    // The first readers of a step get a busy producer's capacity, so the order varies.
    const size_t first_index = mix_bits(scenario_.seed + ++step_count_) % workers_.size();
    for (size_t offset = 0; offset < workers_.size(); ++offset) {
      const WorkerId id = (first_index + offset) % workers_.size();
      for (const AttemptName& attempt : workers_[id].run_step(now, scenario_.step_seconds)) {
        std::ranges::find(plans_, attempt.plan_id, &ModelPlan::get_id)->record_export(attempt, id);
      }
    }
    result_.seconds += scenario_.step_seconds;
    update_down_seconds();
    if (!leader_) return;
    leader_->set_time(get_time());
    deliver_events();
    advance_plans();
    disks_.check_space(plans_, leader_->get_graph(), result_);
    deliver_commands(leader_->run_pass());
  }

  void update_down_seconds() {
    std::erase_if(down_seconds_, [&](const auto& entry) { return workers_[entry.first].is_running(); });
    for (WorkerId id = 0; id < workers_.size() && !scenario_.has_shared_exports; ++id) {
      if (!workers_[id].is_running()) down_seconds_[id] += scenario_.step_seconds;
    }
  }

  void deliver_events() {
    const double max_silence_seconds = convert_to_seconds(get_suspicion_timeout(get_time().heartbeat_timeout));
    std::vector<WorkerId> responsive_workers;
    for (WorkerId id = 0; id < workers_.size(); ++id) {
      Connection& connection = connections_[id];
      if (workers_[id].is_running()) {
        connection.contact_seconds = result_.seconds;
        deliver_commands(std::exchange(connection.undelivered_commands, {}));
        for (WorkerEvent& event : workers_[id].take_events()) leader_->apply_event(std::move(event));
      }
      if (result_.seconds - connection.contact_seconds <= max_silence_seconds) responsive_workers.push_back(id);
    }
    leader_->set_responsive_workers(responsive_workers, workers_.size());
  }

  void advance_plans() {
    for (auto [plan, end_seconds] : std::views::zip(plans_, result_.plan_end_seconds)) {
      if (plan.is_finished() || result_.seconds < plan.get_model().submit_seconds) continue;
      if (!plan.has_started() && !disks_.try_start_plan(plan)) continue;
      if (!plan.has_started()) plan.attach_leader(leader_->get_graph());
      plan.advance_plan(leader_->get_graph(), down_seconds_, result_);
      end_seconds = result_.seconds;
    }
  }

  void deliver_commands(std::vector<AddressedCommand> commands) {
    for (AddressedCommand& command : commands) {
      ModelWorker& worker = workers_[command.worker];
      if (command.session_id != worker.get_session_id()) continue;
      if (!worker.is_running()) {
        connections_[command.worker].undelivered_commands.push_back(std::move(command));
        continue;
      }
      const auto* task = std::get_if<TaskAssignment>(&command.command);
      if (task != nullptr && task->is_scan()) ++result_.scan_task_count;
      const std::array<uint64_t, 4> fields{step_count_, command.worker, command.command.index(),
                                           task != nullptr ? task->scan_units.size() : 0};
      result_.trace_hash = hash_bytes(view_bytes(fields), result_.trace_hash);
      if (const auto* probe = std::get_if<LinkProbeCommand>(&command.command)) worker.probe_links(*probe, workers_);
      worker.execute_command(std::move(command.command));
    }
  }

  void record_batch_usage() {
    if (!leader_) return;
    for (const std::string& batch_id :
         std::set(std::from_range, std::views::transform(scenario_.plans, &PlanModel::batch_id))) {
      const BatchUsage usage = leader_->get_batch_usage(batch_id);
      result_.storage_read_bytes += static_cast<double>(usage.io.storage_read_bytes);
      result_.slow_workers.append_range(usage.slow_workers);
    }
  }

  void record_utilization() {
    const double machine_seconds = result_.seconds * scenario_.worker_count;
    for (const ModelWorker& worker : workers_) {
      const ResourceAmounts& used = worker.get_used_resources();
      result_.cpu_utilization += used.cpu_seconds / scenario_.machine.thread_count / machine_seconds;
      result_.disk_utilization += used.disk_seconds / machine_seconds;
      result_.link_utilization += used.link_bytes / scenario_.machine.link_bytes_per_second / machine_seconds;
    }
    const double uplink_bytes = scenario_.uplink_bytes_per_second * result_.seconds * scenario_.rack_count;
    for (const RackUplink& uplink : uplinks_) result_.uplink_utilization += uplink.sent_bytes / uplink_bytes;
  }

  void check_workers_are_empty() {
    for (int step = 0; step < kCleanupStepCount; ++step) run_step();
    for (const auto [id, worker] : std::views::enumerate(workers_)) {
      check_invariant(!worker.is_running() || worker.is_empty(), "worker {} keeps an attempt after the last plan", id);
    }
  }

  const Scenario& scenario_;
  ModelStorage storage_;
  ModelDisks disks_{scenario_};
  ModelExchange exchange_{scenario_};
  std::vector<RackUplink> uplinks_;
  std::deque<ModelWorker> workers_;
  std::vector<Connection> connections_;  // By worker.
  std::set<WorkerId> lost_workers_;
  std::deque<std::pair<double, WorkerId>> replica_repairs_;  // Each one's end time and lost worker.
  DownSeconds down_seconds_;
  std::deque<ModelPlan> plans_;
  std::multimap<double, std::pair<InjectedFault, bool>> fault_changes_;  // By time: a fault, and whether it starts.
  std::unique_ptr<SchedulerCore> leader_;
  uint64_t epoch_ = 0;
  uint64_t step_count_ = 0;
  SimulationResult result_;
};

}  // namespace

SimulationResult run_simulation(const Scenario& scenario) { return Simulation(scenario).run_scenario(); }

}  // namespace tercet::simulation
