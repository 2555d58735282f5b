#include "coordinator/scheduling/worker_sessions.h"

#include <thread>

#include "base/program_version.h"

namespace tercet {
namespace {

constexpr Duration kTickInterval = 50ms;
// A worker receives and decodes a response outside its budgets. It polls again at once for the remaining commands.
constexpr size_t kMaxResponseParameterBytes = 512 * kKiB;

// Returns the first of `commands` whose parameters fit into a response, and at least one if there are any.
std::vector<WorkerCommand> select_commands(const std::deque<WorkerCommand>& commands) {
  std::vector<WorkerCommand> selected;
  size_t parameter_bytes = 0;
  for (const WorkerCommand& command : commands) {
    if (const auto* task = std::get_if<TaskAssignment>(&command))
      parameter_bytes += task->task_parameters.size() + task->batch_where.size();
    if (!selected.empty() && parameter_bytes > kMaxResponseParameterBytes) break;
    selected.push_back(command);
  }
  return selected;
}

void send_responses(std::span<const std::pair<Responder, PollRequest::Response>> responses) {
  for (const auto& [responder, response] : responses) responder.send_response(response);
}

}  // namespace

WorkerSessions::WorkerSessions(uint64_t epoch, Membership& membership, RpcServer& server)
    : epoch_(epoch), membership_(membership), heartbeat_timeout_(membership.expire_workers()) {
  server.add_handler<PollRequest>(
      HandlerKind::kInline,
      [this](PollRequest request, ByteSpan, const Responder& responder) { serve_poll(std::move(request), responder); });
  server.add_handler<ReportAttemptsRequest>(
      HandlerKind::kInline, [this](ReportAttemptsRequest request, ByteSpan, const Responder& responder) {
        serve_report(std::move(request), responder);
      });
  server.add_handler<LinkProbeResult>(HandlerKind::kInline,
                                      [this](LinkProbeResult result, ByteSpan, const Responder& responder) {
                                        responder.send_response(LinkProbeResult::Response{epoch_});
                                        const std::scoped_lock lock(mutex_);
                                        events_.emplace_back(std::move(result));
                                      });
  std::thread(&WorkerSessions::answer_due_polls, this).detach();
}

void WorkerSessions::serve_poll(PollRequest request, const Responder& responder) {
  const WorkerId worker = request.description.id;
  const uint64_t number = membership_.record_heartbeat(request.description, request.load);
  responder.watch_disconnect([this, worker, number] {
    membership_.record_disconnect(worker, number);
    has_new_disconnect_ = true;
  });
  const auto now = Clock::now();
  std::unique_lock lock(mutex_);
  if (request.session_id == 0) {
    // This poll is due at once, because the worker cannot report before it knows its session.
    const uint64_t id = generate_random_bits() | 1;
    sessions_[worker] = {.id = id,
                         .incarnation = request.description.incarnation,
                         .address = request.description.address,
                         .response_time = now};
    progress_.erase(worker);
    events_.emplace_back(SessionStarted{std::move(request.description), id, std::move(request.attempts)});
    signal_.notify_change();
  } else {
    const auto entry = sessions_.find(worker);
    if (entry == sessions_.end() || entry->second.id != request.session_id) {
      return responder.send_response(PollRequest::Response{epoch_});
    }
    Session& session = entry->second;
    // The worker has given up on a poll that was delayed for so long.
    if (request.received_command_count < session.acknowledged_count) return;
    while (session.acknowledged_count < request.received_command_count && !session.commands.empty()) {
      session.commands.pop_front();
      ++session.acknowledged_count;
    }
    session.response_time = now + poll_policy_.get_poll_interval();
    progress_[worker] = {worker,
                         request.load.served_bytes,
                         std::move(request.progress),
                         request.load.running_share,
                         request.load.is_disk_full(),
                         request.load.cpu_pool_id};
  }
  std::vector<PendingResponse> responses;
  sessions_.at(worker).held_poll = responder;
  collect_response(sessions_.at(worker), now, responses);
  lock.unlock();
  send_responses(responses);
}

void WorkerSessions::serve_report(ReportAttemptsRequest request, const Responder& responder) {
  {
    const std::scoped_lock lock(mutex_);
    const auto session = sessions_.find(request.worker);
    if (session == sessions_.end() || session->second.id != request.session_id) {
      throw_error(ErrorCode::kConflict, "session {:016x} has ended", request.session_id);
    }
    events_.emplace_back(AttemptsEnded{request.worker, std::move(request.attempts)});
  }
  signal_.notify_change();
  responder.send_response(ReportAttemptsRequest::Response{epoch_});
}

void WorkerSessions::collect_response(Session& session, Clock::time_point now,
                                      std::vector<PendingResponse>& responses) const {
  if (!session.held_poll || (session.commands.empty() && now < session.response_time)) return;
  responses.emplace_back(std::move(*session.held_poll),
                         PollRequest::Response{.epoch = epoch_,
                                               .session_id = session.id,
                                               .commands = select_commands(session.commands),
                                               .worker_count = membership_.count_contacted_workers()});
  session.held_poll.reset();
  session.response_time = now;
}

std::vector<WorkerEvent> WorkerSessions::take_events() {
  const std::scoped_lock lock(mutex_);
  for (auto& [worker, progress] : progress_) events_.emplace_back(std::move(progress));
  progress_.clear();
  return std::exchange(events_, {});
}

void WorkerSessions::send_commands(std::vector<AddressedCommand> commands) {
  std::vector<PendingResponse> responses;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [worker, session_id, command] : commands) {
      Session& session = sessions_.at(worker);
      if (session.id == session_id) session.commands.push_back(std::move(command));
    }
    const auto now = Clock::now();
    for (const AddressedCommand& command : commands) collect_response(sessions_.at(command.worker), now, responses);
  }
  send_responses(responses);
}

std::optional<WorkerId> WorkerSessions::try_send_command(const std::string& address, WorkerCommand command) {
  std::unique_lock lock(mutex_);
  const auto min_response_time = Clock::now() - get_timeout();
  const auto entry = std::ranges::find_if(sessions_, [&](const auto& candidate) {
    return candidate.second.address == address && candidate.second.response_time >= min_response_time;
  });
  if (entry == sessions_.end()) return std::nullopt;
  const AddressedCommand addressed_command{entry->first, entry->second.id, std::move(command)};
  lock.unlock();
  send_commands({addressed_command});
  return addressed_command.worker;
}

std::vector<WorkerId> WorkerSessions::list_responsive_workers(std::span<const WorkerInfo> members) {
  std::vector<WorkerId> workers;
  const std::scoped_lock lock(mutex_);
  const auto min_response_time = Clock::now() - poll_policy_.get_silence_timeout();
  for (const WorkerInfo& member : members) {
    const auto entry = sessions_.find(member.description.id);
    if (member.state != WorkerState::kUp || entry == sessions_.end()) continue;
    const Session& session = entry->second;
    if (session.incarnation != member.description.incarnation) continue;
    // The kernels of another release could return partial results that pass every check and merge wrongly.
    if (member.description.release != kProgramVersion.release) continue;
    if (session.held_poll || session.response_time >= min_response_time) workers.push_back(entry->first);
  }
  return workers;
}

void WorkerSessions::answer_due_polls() {
  while (true) {
    std::this_thread::sleep_for(kTickInterval);
    heartbeat_timeout_ = membership_.expire_workers();
    const double run_queue_length = read_run_queue_length();
    std::vector<PendingResponse> responses;
    {
      const std::scoped_lock lock(mutex_);
      const auto now = Clock::now();
      if (has_new_disconnect_.exchange(false)) poll_policy_.record_disconnect(now);
      poll_policy_.update_times(now, sessions_.size(), get_timeout(), run_queue_length);
      for (auto& [worker, session] : sessions_) collect_response(session, now, responses);
    }
    send_responses(responses);
  }
}

}  // namespace tercet
