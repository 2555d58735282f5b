#include "coordinator/scheduling/task_graph.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr uint32_t kMaxPermanentFailureCount = 3;
// A long task may fail again long after its first failure, so a stall also takes several failures.
constexpr uint32_t kMinStallFailureCount = 5;
// With the placer's margins, no worker then receives twice the mean.
constexpr double kMinRelativeSpeed = 0.7;
constexpr double kMaxRelativeSpeed = 1.3;
// A round with fewer tasks per thread measures mostly their granularity.
constexpr size_t kMinMeasuredTasksPerThread = 4;

}  // namespace

void TaskGraph::add_stage(ScheduledPlan& plan, StageDefinition definition) {
  const StageId id = definition.id;
  plan.stages.try_emplace(id, std::move(definition), plan.definition.snapshot->segments);
  for (auto entry = plan.unclaimed_attempts.begin(); entry != plan.unclaimed_attempts.end();) {
    if (entry->second.second.name.stage != id) {
      ++entry;
      continue;
    }
    auto [worker, status] = std::move(entry->second);
    entry = plan.unclaimed_attempts.erase(entry);
    adopt_attempt(worker, std::move(status));
  }
}

void TaskGraph::discard_stage_attempts(const ScheduledPlan& plan, Stage& stage) {
  for (auto& [worker, units] : std::exchange(stage.prefetched_tasks, {})) {
    send_cancellation(worker, {plan.definition.id, stage.definition.id, std::move(units)});
  }
  while (!stage.get_attempts().empty()) discard_attempt(stage.get_attempts().begin()->first);
}

void TaskGraph::remove_plan(const std::string& plan_id) {
  ScheduledPlan& plan = plans.at(plan_id);
  for (auto& [id, stage] : plan.stages | std::views::reverse) discard_stage_attempts(plan, stage);
  for (const auto& [id, attempt] : plan.unclaimed_attempts) send_action(attempt.first, id, AttemptAction::kDiscard);
  std::erase_if(attempts_, [&](auto& entry) {
    if (entry.second.plan == &plan) mark_ended(entry.second);
    return entry.second.plan == &plan;
  });
  plans.erase(plan_id);
}

WorkerSession& TaskGraph::start_session(const WorkerDescription& worker, std::vector<AttemptStatus> attempts) {
  if (sessions.contains(worker.id)) end_session(worker.id);
  WorkerSession& session = sessions.try_emplace(worker.id, epoch_, worker).first->second;
  for (AttemptStatus& status : attempts) adopt_attempt(worker.id, std::move(status));
  return session;
}

void TaskGraph::end_session(WorkerId worker) {
  std::vector<AttemptId> ids;
  for (const auto& [id, location] : attempts_) {
    if (location.worker == worker) ids.push_back(id);
  }
  for (const AttemptId id : ids) {
    Stage& stage = *attempts_.at(id).stage;
    if (stage.get_attempts().contains(id)) ++stage.usage.retry_count;
    discard_attempt(id);
    forget_attempt(id);
  }
  for (auto& [id, plan] : plans) {
    std::erase_if(plan.unclaimed_attempts, [&](const auto& entry) { return entry.second.first == worker; });
  }
  sessions.erase(worker);
  for (auto& [id, session] : sessions) session.unreachable_peers.erase(worker);
}

void TaskGraph::adopt_attempt(WorkerId worker, AttemptStatus status) {
  const AttemptName& name = status.name;
  if (const auto plan = plans.find(name.plan_id); plan != plans.end()) {
    const auto stage = plan->second.stages.find(name.stage);
    if (stage == plan->second.stages.end()) {
      const AttemptId id = name.id;
      plan->second.unclaimed_attempts[id] = {worker, std::move(status)};
      return;
    }
    if (!stage->second.is_cancelled && stage->second.definition.parameter_hash == name.parameter_hash &&
        stage->second.add_attempt(name.id, worker, name.units)) {
      track_attempt(name.id, {&plan->second, &stage->second, worker});
      // It may wait for a producer that is gone; the fetch timeout ends that wait.
      if (status.state != AttemptState::kRunning) apply_status(worker, std::move(status), true);
      return;
    }
  }
  send_action(worker, name.id, AttemptAction::kDiscard);
}

void TaskGraph::start_attempt(ScheduledPlan& plan, Stage& stage, WorkerSession& session, TaskAssignment assignment) {
  const AttemptId id = epoch_ << 32 | ++attempt_count_;
  assignment.name.id = id;
  stage.add_attempt(id, session.description.id, assignment.name.units);
  track_attempt(id, {&plan, &stage, session.description.id});
  session.add_command(std::move(assignment));
}

void TaskGraph::track_attempt(AttemptId id, const AttemptLocation& location) {
  attempts_[id] = location;
  WorkerSession& session = sessions.at(location.worker);
  ++session.running_count;
  const StageDefinition& stage = location.stage->definition;
  if (!stage.is_scan) session.round_thread_counts[location.plan->definition.batch_id] += stage.thread_count;
}

void TaskGraph::mark_ended(AttemptLocation& location) {
  if (!std::exchange(location.is_running, false)) return;
  WorkerSession& session = sessions.at(location.worker);
  --session.running_count;
  const StageDefinition& stage = location.stage->definition;
  const std::string& batch_id = location.plan->definition.batch_id;
  if (stage.is_scan) return;
  session.round_thread_counts[batch_id] -= stage.thread_count;
  if (session.round_thread_counts[batch_id] == 0) session.round_thread_counts.erase(batch_id);
}

void TaskGraph::forget_attempt(AttemptId id) {
  if (auto node = attempts_.extract(id)) mark_ended(node.mapped());
}

void TaskGraph::send_action(WorkerId worker, AttemptId id, AttemptAction action) {
  sessions.at(worker).add_command(AttemptCommand{id, action});
}

void TaskGraph::send_cancellation(WorkerId worker, PrefetchCancellation cancellation) {
  if (sessions.contains(worker)) sessions.at(worker).add_command(std::move(cancellation));
}

void TaskGraph::cancel_other_prefetch(const ScheduledPlan& plan, Stage& stage, uint32_t unit, WorkerId worker) {
  const auto has_unit = [&](const auto& entry) { return std::ranges::binary_search(entry.second, unit); };
  auto& tasks = stage.prefetched_tasks;
  if (const auto own = tasks.find(worker); own != tasks.end() && has_unit(*own)) return;
  const auto owner = std::ranges::find_if(tasks, has_unit);
  if (owner == tasks.end()) return;
  std::erase(owner->second, unit);
  send_cancellation(owner->first, {plan.definition.id, stage.definition.id, {unit}});
}

// Frees the prefetch threads that wait for a silent worker.
void TaskGraph::cancel_prefetch_source(const ScheduledPlan& plan, StageId producer, AttemptId id) {
  for (const auto& [consumer_id, consumer] : plan.stages) {
    if (consumer.prefetched_tasks.empty() || consumer.definition.inputs[0] != producer || consumer.has_all_reports())
      continue;
    for (const WorkerId worker : consumer.prefetched_tasks | std::views::keys) {
      send_cancellation(worker, {plan.definition.id, consumer_id, {}, {id}});
    }
  }
}

// A running attempt stays in `attempts_` until its worker reports the traffic that it caused.
void TaskGraph::discard_attempt(AttemptId id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end() || !entry->second.stage->get_attempts().contains(id)) return;
  const auto [plan, stage, worker, is_running] = entry->second;
  const bool had_all_outputs = stage->has_all_outputs();
  stage->remove_attempt(id);
  send_action(worker, id, AttemptAction::kDiscard);
  cancel_prefetch_source(*plan, stage->definition.id, id);
  if (is_running) return;
  attempts_.erase(entry);
  if (stage->definition.part_word_count > 0) plan->definition.signal->notify_change();
  if (!had_all_outputs || stage->has_all_outputs()) return;
  for (const auto& [consumer_id, consumer] : plan->stages) {
    if (!std::ranges::contains(consumer.definition.inputs, stage->definition.id)) continue;
    for (const auto& [reader_id, reader] : consumer.get_attempts()) {
      if (!reader.is_accepted) send_action(reader.worker, reader_id, AttemptAction::kStopInput);
    }
  }
}

void TaskGraph::apply_status(WorkerId worker, AttemptStatus status, bool is_adopted) {
  const AttemptId id = status.name.id;
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) {
    const auto plan = plans.find(status.name.plan_id);
    if (plan != plans.end() && plan->second.unclaimed_attempts.contains(id)) {
      plan->second.unclaimed_attempts[id].second = std::move(status);
    }
    return;
  }
  if (!entry->second.is_running || entry->second.worker != worker) return;
  mark_ended(entry->second);
  const AttemptLocation location = entry->second;
  Stage& stage = *location.stage;
  batch_usages[location.plan->definition.batch_id].io.add_counters(status.io);
  const bool is_current = stage.get_attempts().contains(id);
  if (is_current && status.state == AttemptState::kSucceeded) {
    const bool had_all_reports = stage.has_all_reports();
    for (const AttemptId redundant_id : stage.accept_attempt(status, is_adopted)) discard_attempt(redundant_id);
    if (stage.has_started_prefetch && !had_all_reports && stage.has_all_reports()) update_relative_speeds(stage);
    const uint32_t unit = status.name.units[0];
    if (stage.get_output(unit) == id) cancel_other_prefetch(*location.plan, stage, unit, worker);
    if (stage.definition.is_scan || (!stage.has_all_reports() && stage.definition.part_word_count == 0)) return;
  } else {
    stage.record_retry(status);
    attempts_.erase(entry);
    if (is_current) {
      stage.remove_attempt(id);
      apply_failure(location, status);
    }
  }
  location.plan->definition.signal->notify_change();
}

// The rates include waiting for the link. So workers whose equal links are the limit keep equal shares, however much
// their processors differ. See journal/shuffle-design.md.
void TaskGraph::update_relative_speeds(const Stage& stage) {
  const std::map<WorkerId, double> rates = stage.measure_task_rates();
  double total_rate = 0;
  size_t total_thread_count = 0;
  for (const auto& [worker, rate] : rates) {
    total_rate += rate;
    total_thread_count += sessions.at(worker).description.thread_count;
  }
  if (stage.has_failed_attempt || stage.get_tasks().size() < kMinMeasuredTasksPerThread * total_thread_count) return;
  for (const auto& [worker, rate] : rates) {
    WorkerSession& session = sessions.at(worker);
    const double thread_share = static_cast<double>(session.description.thread_count) / total_thread_count;
    session.relative_speed = std::clamp(rate / total_rate / thread_share, kMinRelativeSpeed, kMaxRelativeSpeed);
  }
}

void TaskGraph::apply_failure(const AttemptLocation& location, const AttemptStatus& status) {
  if (status.state == AttemptState::kCancelled) return;
  WorkerSession& session = sessions.at(location.worker);
  Stage& stage = *location.stage;
  const std::string cause = std::format("{}: {}", session.description.name, status.error_message);
  spdlog::warn("attempt_failed plan={} stage={} cause={:?}", location.plan->definition.id, stage.definition.id, cause);
  record_stall(*location.plan, stage, cause);
  stage.has_failed_attempt = true;
  if (status.state == AttemptState::kSourceUnreachable) {
    blame_unreachable_source(session, stage, status.failed_source);
  } else if (status.state == AttemptState::kSourceLost) {
    discard_attempt(status.failed_source);
  } else if (status.state == AttemptState::kFailed) {
    if (++stage.permanent_failure_count >= kMaxPermanentFailureCount) stage.failure = {false, status.error_message};
  } else if (status.bad_segments.empty()) {
    session.start_quarantine();
    // The part's other replicas may be dead but not yet expired, and each retry is charged to the round budget.
    if (!stage.definition.stored_job_id.empty())
      stage.retry_time = Clock::now() + get_heartbeat_timeout(sessions.size());
  }
  for (const SegmentId segment : status.bad_segments) storage_.report_bad_replica(segment, location.worker);
}

// One broken link moves the reader's tasks elsewhere. A second reader that fails implicates the producer, whose
// output is then recomputed on other workers.
void TaskGraph::blame_unreachable_source(WorkerSession& reader, Stage& reader_stage, AttemptId source) {
  const auto entry = attempts_.find(source);
  if (entry == attempts_.end()) return;
  const WorkerId producer = entry->second.worker;
  const auto now = Clock::now();
  reader.unreachable_peers[producer] = now + kQuarantineDuration;
  const size_t reader_count = std::ranges::count_if(sessions | std::views::values, [&](const WorkerSession& session) {
    const auto peer = session.unreachable_peers.find(producer);
    return peer != session.unreachable_peers.end() && peer->second > now;
  });
  if (reader_count < 2 && sessions.size() > 2) {
    reader_stage.delay_retries();
    return;
  }
  sessions.at(producer).start_quarantine();
  std::vector<AttemptId> output_ids;
  for (const auto& [id, attempt] : entry->second.stage->get_attempts()) {
    if (attempt.worker == producer && attempt.is_accepted) output_ids.push_back(id);
  }
  for (const AttemptId id : output_ids) discard_attempt(id);
}

void TaskGraph::record_stall(const ScheduledPlan& plan, Stage& stage, const std::string& cause) {
  const auto now = Clock::now();
  if (stage.failure_count++ == 0) stage.blocked_time = now;
  stage.retry_time = now + std::clamp<Clock::duration>((now - stage.blocked_time) / 8, 50ms, 500ms);
  const double timeout_seconds = plan.definition.stall_timeout_seconds;
  if (stage.failure_count >= kMinStallFailureCount && get_seconds_since(stage.blocked_time) > timeout_seconds) {
    stage.failure = {true, std::format("no progress for stall_timeout_seconds={}: {}", timeout_seconds, cause)};
    plan.definition.signal->notify_change();
  }
}

}  // namespace tercet
