#include "coordinator/scheduling/scheduler.h"

#include <spdlog/spdlog.h>

#include "coordinator/scheduling/task_placer.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr Duration kMaxPassInterval = 25ms;
constexpr auto kPassIntervalPerWorker = 25us;
// How long a new leader waits for the workers to offer their finished tasks before it assigns any.
constexpr Duration kAdoptionTimeout = 2s;

}  // namespace

Scheduler::Scheduler(uint64_t epoch, Membership& membership, StorageService& storage)
    : epoch_(epoch), membership_(membership), storage_(storage), graph_(epoch, storage) {}

void Scheduler::start_serving(RpcServer& server) {
  server.add_handler<PollRequest>(
      HandlerKind::kInline,
      [this](PollRequest request, ByteSpan, const Responder& responder) { serve_poll(std::move(request), responder); });
  server.add_handler<ReportAttemptsRequest>(
      HandlerKind::kInline, [this](ReportAttemptsRequest request, ByteSpan, const Responder& responder) {
        serve_report(std::move(request), responder);
      });
  server.add_handler<ReadParametersRequest>(
      HandlerKind::kInline, [this](const ReadParametersRequest& request, ByteSpan, const Responder& responder) {
        serve_parameters(request, responder);
      });
  std::thread(&Scheduler::run_placement, this).detach();
}

void Scheduler::update_graph(const std::function<void()>& update) {
  {
    const std::scoped_lock lock(mutex_);
    update();
  }
  signal_.notify_change();
}

void Scheduler::add_plan(PlanDefinition definition) {
  update_graph([&] {
    graph_.plans[definition.id] = {.definition = definition, .is_feeding_exporter = definition.has_streamed_parts};
  });
}

void Scheduler::close_plan(const std::string& plan_id) {
  update_graph([&] { graph_.plans.at(plan_id).is_feeding_exporter = false; });
}

void Scheduler::remove_plan(const std::string& plan_id) {
  update_graph([&] { graph_.remove_plan(plan_id); });
}

void Scheduler::add_stage(const std::string& plan_id, StageDefinition definition) {
  for (const PartDefinition& part : definition.parts) {
    definition.part_word_count = part.word_count;
    definition.stored_job_id = part.stored_job_id;
    definition.is_export_deferred = part.is_export_deferred;
  }
  update_graph([&] { graph_.add_stage(graph_.plans.at(plan_id), std::move(definition)); });
}

void Scheduler::release_stage(const std::string& plan_id, StageId id) {
  update_graph([&] { get_stage(plan_id, id).is_released = true; });
}

void Scheduler::cancel_stage(const std::string& plan_id, StageId id) {
  update_graph([&] {
    Stage& stage = get_stage(plan_id, id);
    stage.is_cancelled = true;
    graph_.discard_stage_attempts(graph_.plans.at(plan_id), stage);
  });
}

void Scheduler::lift_part_limit(const std::string& plan_id, StageId id) {
  update_graph([&] { get_stage(plan_id, id).has_part_limit = false; });
}

void Scheduler::acknowledge_part(const std::string& plan_id, StageId id, uint32_t index) {
  update_graph([&] {
    Stage& stage = get_stage(plan_id, id);
    stage.set_part_delivered(index, true);
    if (const AttemptId output = stage.get_output(index)) {
      graph_.send_action(stage.get_attempts().at(output).worker, output, AttemptAction::kDeletePart);
    }
  });
}

void Scheduler::invalidate_part(const std::string& plan_id, StageId id, uint32_t index, AttemptId attempt_id) {
  update_graph([&] {
    Stage& stage = get_stage(plan_id, id);
    const AttemptId output = stage.get_output(index);
    if (attempt_id != 0 && attempt_id != output) return;
    // The exporter may be unable to reach that worker at all, so the next attempt goes elsewhere.
    if (attempt_id != 0) {
      graph_.sessions.at(stage.get_attempts().at(output).worker).start_quarantine();
      stage.delay_retries();
    }
    stage.has_failed_attempt = true;
    stage.set_part_delivered(index, false);
    graph_.discard_attempt(output);
  });
}

StageStatus Scheduler::get_stage_status(const std::string& plan_id, StageId id) {
  return inspect_stage(plan_id, id, [](const Stage& stage) {
    const size_t task_count = stage.coverage.unit_count;
    return StageStatus{.failure = stage.failure,
                       .task_count = task_count,
                       .reported_count = stage.get_reported_count(),
                       .has_all_reports = stage.has_all_reports(),
                       .is_settled = stage.is_settled(),
                       .is_cancelled = stage.is_cancelled,
                       .progress = task_count == 0 ? 1 : static_cast<double>(stage.get_reported_count()) / task_count,
                       .retry_count = stage.usage.retry_count};
  });
}

RoundUsage Scheduler::get_stage_usage(const std::string& plan_id, StageId id) {
  return inspect_stage(plan_id, id, [](const Stage& stage) { return stage.usage; });
}

std::vector<Bytes> Scheduler::list_reports(const std::string& plan_id, StageId id) {
  return inspect_stage(plan_id, id, [](const Stage& stage) {
    std::vector<Bytes> reports;
    for (const Stage::Task& task : stage.get_tasks()) reports.push_back(task.report);
    return reports;
  });
}

std::vector<ScheduledPart> Scheduler::list_parts(const std::string& plan_id, StageId id, uint32_t) {
  return inspect_stage(plan_id, id, [](const Stage& stage) {
    std::vector<ScheduledPart> parts;
    for (const Stage::Task& task : stage.get_tasks()) {
      ScheduledPart part{.attempt_id = stage.get_output(parts.size()), .segment = task.part};
      if (part.attempt_id != 0) {
        part.state = PartDelivery::kReady;
        part.worker = stage.get_attempts().at(part.attempt_id).worker;
      }
      if (task.is_part_delivered) part.state = PartDelivery::kDelivered;
      parts.push_back(std::move(part));
    }
    return parts;
  });
}

BatchUsage Scheduler::get_batch_usage(const std::string& batch_id) {
  const std::scoped_lock lock(mutex_);
  return graph_.batch_usages[batch_id];
}

void Scheduler::remove_batch(const std::string& batch_id) {
  const std::scoped_lock lock(mutex_);
  graph_.batch_usages.erase(batch_id);
}

void Scheduler::serve_poll(PollRequest request, const Responder& responder) {
  const WorkerId worker = request.description.id;
  const uint64_t number = membership_.record_heartbeat(request.description, request.load);
  responder.watch_disconnect([this, worker, number] { membership_.record_disconnect(worker, number); });
  if (request.session_id == 0) {
    return update_graph([&] {
      WorkerSession& session = graph_.start_session(request.description, std::move(request.attempts));
      has_new_session_ = true;
      session.hold_poll(0, responder, graph_.sessions.size());
    });
  }
  const std::scoped_lock lock(mutex_);
  const auto session = graph_.sessions.find(worker);
  if (session == graph_.sessions.end() || session->second.id != request.session_id) {
    session_expiry_.record_return(request.session_id, Clock::now());
    return responder.send_response(PollRequest::Response{epoch_});
  }
  session->second.hold_poll(request.received_command_count, responder, graph_.sessions.size());
}

void Scheduler::serve_report(ReportAttemptsRequest request, const Responder& responder) {
  update_graph([&] {
    const auto session = graph_.sessions.find(request.worker);
    if (session == graph_.sessions.end() || session->second.id != request.session_id) {
      throw_error(ErrorCode::kConflict, "session {:016x} has ended", request.session_id);
    }
    for (AttemptStatus& status : request.attempts) graph_.apply_status(request.worker, std::move(status));
  });
  responder.send_response(ReportAttemptsRequest::Response{epoch_});
}

void Scheduler::serve_parameters(const ReadParametersRequest& request, const Responder& responder) {
  const auto parameters = inspect_stage(request.plan_id, request.stage, [&](const Stage& stage) {
    return stage.definition.parameter_hash == request.parameter_hash ? stage.definition.parameters : nullptr;
  });
  if (!parameters) throw_error(ErrorCode::kNotFound, "stage {} has other parameters", request.stage);
  responder.send_response(ReadParametersRequest::Response{epoch_, hash_bytes(*parameters)}, {.bytes = parameters});
}

bool Scheduler::apply_membership() {
  std::map<WorkerId, WorkerInfo> workers;
  for (WorkerInfo& worker : membership_.list_workers()) workers[worker.description.id] = std::move(worker);
  std::vector<WorkerId> lost_workers;
  size_t up_count = 0;
  for (auto& [id, session] : graph_.sessions) {
    const WorkerInfo& worker = workers[id];
    if (worker.state == WorkerState::kDown || worker.description.incarnation != session.description.incarnation) {
      lost_workers.push_back(id);
    }
    session.is_up = worker.state == WorkerState::kUp;
    up_count += session.is_up ? 1 : 0;
  }
  for (const WorkerId id : lost_workers) graph_.end_session(id);
  return up_count == workers.size();
}

void Scheduler::end_silent_sessions(Clock::time_point now) {
  for (const WorkerId id : session_expiry_.take_silent_workers(graph_.sessions, graph_.heartbeat_timeout, now)) {
    spdlog::info("session_expired worker={}", graph_.sessions.at(id).description.name);
    graph_.end_session(id);
  }
}

void Scheduler::run_placement() {
  const auto start_time = Clock::now();
  Clock::time_point tick_time;
  Duration heartbeat_timeout{};
  uint64_t membership_version = 0;
  bool is_adoption_over = false;
  while (true) {
    const uint64_t version = signal_.get_version();
    const auto now = Clock::now();
    const bool is_tick = now >= tick_time;
    if (is_tick) {
      tick_time = now + kTickInterval;
      heartbeat_timeout = membership_.expire_workers();
    }
    Clock::duration min_interval{};
    {
      const std::scoped_lock lock(mutex_);
      min_interval = kPassIntervalPerWorker * std::ssize(graph_.sessions);
      graph_.heartbeat_timeout = heartbeat_timeout;
      const uint64_t previous_version = std::exchange(membership_version, membership_.get_version());
      if (std::exchange(has_new_session_, false) || previous_version != membership_version) {
        is_adoption_over |= apply_membership();
      }
      if (is_tick && !graph_.plans.empty()) end_silent_sessions(now);
      is_adoption_over |= now - start_time > kAdoptionTimeout;
      if (is_adoption_over) TaskPlacer(graph_, storage_).place_tasks(is_tick);
      for (auto& [id, session] : graph_.sessions) session.flush_commands(now);
      if (is_tick) storage_.set_jobs_running(!graph_.plans.empty());
    }
    // A pass costs time in proportion to the cluster, so a large one batches its events and commands.
    if (const auto pass_duration = Clock::now() - now; pass_duration > 200us) {
      std::this_thread::sleep_for(
          std::min<Clock::duration>(std::max(4 * pass_duration, min_interval), kMaxPassInterval));
    }
    signal_.wait_for_change(version, kTickInterval);
  }
}

}  // namespace tercet
