#include "worker/task_runner.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "protocol/part.h"
#include "worker/resident_memory.h"

namespace tercet {
namespace {

// A prefetch thread has a buffer, a stack and a connection. They fit the worker's allowance for overhead.
size_t choose_prefetch_thread_count(uint64_t memory_cap_bytes) {
  return std::clamp<size_t>(memory_cap_bytes / (64 * kMiB), 1, 16);
}

}  // namespace

TaskRunner::TaskRunner(const ProcessConfig& config, const WorkerMemory& memory, RpcServer& server, RpcClient& client,
                       LeaderConnection& leader, StorageNode& storage)
    : leader_(leader),
      memory_cap_bytes_(config.memory_bytes),
      prefetcher_(client, part_files_, config.data_directory / "scratch",
                  choose_prefetch_thread_count(memory_cap_bytes_)),
      environment_{config.data_directory / "scratch",
                   std::clamp<size_t>(memory.client_bytes / (40 * kKiB), 4, 16),
                   client,
                   storage,
                   prefetcher_,
                   part_files_,
                   [this](AttemptId id) { return find_files(id).output; },
                   std::bind_front(&TaskRunner::fetch_parameters, this)},
      queue_(memory, config.thread_count) {
  std::filesystem::remove_all(environment_.scratch_directory);
  std::filesystem::create_directories(environment_.scratch_directory);
  std::thread(&TaskRunner::delete_files, this).detach();
  std::thread(&TaskRunner::admit_attempts, this).detach();
  add_handlers(server);
}

template <class Request>
void TaskRunner::add_output_handler(RpcServer& server, std::string_view failpoint) {
  server.add_handler<Request>(
      HandlerKind::kInline, [this, failpoint](const Request& request, ByteSpan, const Responder& responder) {
        evaluate_failpoint(failpoint);
        const auto output = find_files(request.attempt_id).output;
        if (!output) throw_error(ErrorCode::kNotFound, "attempt {:016x} has no output here", request.attempt_id);
        output->serve_request(request, responder);
      });
}

void TaskRunner::add_handlers(RpcServer& server) {
  add_output_handler<FetchChunksRequest>(server, "exchange.before_serve");
  add_output_handler<PrefetchChunksRequest>(server, "exchange.before_serve_prefetch");
  server.add_handler<ReadPartRequest>(
      HandlerKind::kInline, [this](const ReadPartRequest& request, ByteSpan, const Responder& responder) {
        evaluate_failpoint("part.before_serve");
        const auto file = find_files(request.attempt_id).part_file;
        if (!file) throw_error(ErrorCode::kNotFound, "attempt {:016x} has no part here", request.attempt_id);
        responder.send_response(get_file_location(*file),
                                {.extents = {{file, 0, request.has_payload ? file->get_size() : 0}}});
      });
}

AttemptOutcome TaskRunner::find_files(AttemptId id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return {};
  return {.output = entry->second.outcome.output, .part_file = entry->second.outcome.part_file};
}

std::shared_ptr<const Bytes> TaskRunner::fetch_parameters(const AttemptName& name, const std::stop_token& stop_token) {
  const std::scoped_lock lock(parameters_mutex_);
  if (cached_parameters_ && cached_parameter_hash_ == name.parameter_hash) return cached_parameters_;
  cached_parameters_.reset();
  PendingCall call = environment_.client.start_call(
      leader_.get_leader_address(), ReadParametersRequest{name.plan_id, name.stage, name.parameter_hash},
      {.stop_token = stop_token});
  const uint64_t checksum = call.read_response<ReadParametersRequest::Response>().checksum;
  auto parameters = std::make_shared<Bytes>(call.get_remaining_payload_size());
  call.read_payload(*parameters);
  if (hash_bytes(*parameters) != checksum) {
    throw_error(ErrorCode::kCorrupt, "the parameters of stage {} have a wrong checksum", name.stage);
  }
  cached_parameter_hash_ = name.parameter_hash;
  return cached_parameters_ = parameters;
}

void TaskRunner::execute_command(WorkerCommand command) {
  if (auto* prefetch = std::get_if<PrefetchAssignment>(&command))
    return prefetcher_.start_prefetch(std::move(*prefetch));
  if (auto* cancellation = std::get_if<PrefetchCancellation>(&command))
    return prefetcher_.cancel_prefetch(*cancellation);
  const std::scoped_lock lock(mutex_);
  if (auto* assignment = std::get_if<TaskAssignment>(&command)) {
    queue_.add_attempt(*assignment, Clock::now());
    Entry& entry = entries_[assignment->name.id];
    entry.outcome.status.name = assignment->name;
    entry.attempt = std::make_unique<TaskAttempt>(environment_, std::move(*assignment));
    entry.outcome.output = entry.attempt->get_output();
  } else {
    apply_action(std::get<AttemptCommand>(command));
  }
  start_admitted_attempts();
}

void TaskRunner::apply_action(AttemptCommand command) {
  const auto match = entries_.find(command.id);
  if (match == entries_.end()) return;
  Entry& entry = match->second;
  if (entry.attempt && !entry.is_started) {
    record_outcome(command.id, {.status = {.name = entry.outcome.status.name, .state = AttemptState::kCancelled}});
  } else if (command.action == AttemptAction::kStopInput) {
    if (entry.attempt) entry.attempt->stop_input();
  } else if (entry.attempt) {
    entry.is_discarded = true;
    entry.attempt->cancel_attempt();
  } else {
    discarded_files_.push_back(std::move(entry.outcome.part_file));
    entry.outcome.status.is_part_exported = true;
    if (command.action == AttemptAction::kDiscard) {
      discarded_files_.push_back(std::move(entry.outcome.output));
      entries_.erase(match);
    }
    discarded_condition_.notify_one();
  }
}

void TaskRunner::start_admitted_attempts() {
  while (const auto id = queue_.admit_attempt(Clock::now())) {
    Entry& entry = entries_.at(*id);
    entry.is_started = true;
    try {
      std::thread(&TaskRunner::run_attempt, this, std::ref(*entry.attempt)).detach();
    } catch (const std::system_error& error) {
      record_outcome(*id, {.status = {entry.outcome.status.name, AttemptState::kFailedTransiently, error.what()}});
    }
  }
}

void TaskRunner::run_attempt(TaskAttempt& attempt) {
  if (!attempt.get_assignment().is_interactive) lower_thread_priority();
  release_heap_pages(memory_cap_bytes_);
  release_program_pages(memory_cap_bytes_);
  AttemptOutcome outcome = attempt.run_attempt();
  AttemptStatus& status = outcome.status;
  // An attempt whose input was stopped normally runs here again, and reuses the copy.
  if (status.state != AttemptState::kCancelled) {
    for (const auto& [job, traffic] : prefetcher_.finish_task(status.name)) status.traffic[job].add_traffic(traffic);
  }
  spdlog::log(status.state <= AttemptState::kCancelled ? spdlog::level::debug : spdlog::level::warn,
              "attempt_ended id={:016x} plan={} stage={} function={} seconds={:.3f} error={:?}", status.name.id,
              status.name.plan_id, status.name.stage, attempt.get_assignment().function, status.run_seconds,
              status.error_message);
  const AttemptId id = status.name.id;
  const std::scoped_lock lock(mutex_);
  record_outcome(id, std::move(outcome));
  admission_condition_.notify_one();
}

// An attempt's thread cannot start the next attempt, which would inherit its priority.
void TaskRunner::admit_attempts() {
  for (std::unique_lock lock(mutex_);; admission_condition_.wait(lock)) start_admitted_attempts();
}

void TaskRunner::record_outcome(AttemptId id, AttemptOutcome outcome) {
  queue_.remove_attempt(id, Clock::now());
  Entry& entry = entries_.at(id);
  if (entry.is_discarded) outcome.status.state = AttemptState::kCancelled;
  const AttemptState state = outcome.status.state;
  ++ended_counts_[state == AttemptState::kSucceeded   ? "succeeded"
                  : state == AttemptState::kCancelled ? "cancelled"
                                                      : "failed"];
  for (const auto& [job, traffic] : outcome.status.traffic) total_traffic_.add_traffic(traffic);
  ended_attempts_.push_back(outcome.status);
  ended_condition_.notify_one();
  entry.attempt.reset();
  entry.outcome = std::move(outcome);
  if (state != AttemptState::kSucceeded) apply_action({id, AttemptAction::kDiscard});
}

std::vector<AttemptStatus> TaskRunner::restart_session() {
  prefetcher_.cancel_all_prefetches();
  const std::scoped_lock lock(mutex_);
  std::vector<AttemptStatus> statuses;
  for (const auto& [id, entry] : entries_) {
    if (!entry.is_discarded) statuses.push_back(entry.outcome.status);
  }
  return statuses;
}

std::vector<AttemptStatus> TaskRunner::take_ended_attempts() {
  std::unique_lock lock(mutex_);
  ended_condition_.wait(lock, [&] { return !ended_attempts_.empty(); });
  return std::exchange(ended_attempts_, {});
}

void TaskRunner::collect_metrics(MetricsPage& page) {
  const std::scoped_lock lock(mutex_);
  page.add_metric("active_attempts", "Queued and running task attempts.",
                  std::ranges::count_if(entries_, [](const auto& entry) { return entry.second.attempt != nullptr; }));
  page.add_metric("attempts_total", "Ended task attempts by outcome.", "outcome", ended_counts_);
  page.add_metric("exchange_written_bytes_total", "Bytes written for later rounds.", total_traffic_.written_bytes);
  page.add_metric("exchange_network_bytes_total", "Bytes fetched from other workers.", total_traffic_.network_bytes);
  page.add_metric("spilled_bytes_total", "Bytes written to spill files.", total_traffic_.spilled_bytes);
}

void TaskRunner::delete_files() {
  lower_thread_priority();
  while (true) {
    part_files_.delete_expired_files(Clock::now());
    std::vector<std::shared_ptr<const void>> files;
    std::unique_lock lock(mutex_);
    discarded_condition_.wait_for(lock, 1s, [&] { return !discarded_files_.empty(); });
    files.swap(discarded_files_);
  }
}

}  // namespace tercet
