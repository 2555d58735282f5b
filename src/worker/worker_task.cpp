#include "worker/worker_task.h"

#include <ranges>

#include "base/failpoint.h"
#include "jobs/planner.h"
#include "worker/unit_segment_source.h"

namespace tercet {
namespace {

std::exception_ptr capture_exception(const auto& function) {
  try {
    function();
    return nullptr;
  } catch (const std::exception&) {
    return std::current_exception();
  }
}

}  // namespace

WorkerTask::WorkerTask(const TaskEnvironment& environment, TaskAssignment assignment)
    : environment_(environment), assignment_(std::move(assignment)), scan_units_(assignment_.scan_units) {
  for (const AttemptAssignment& attempt : assignment_.attempts)
    attempts_.emplace_back(environment, assignment_, attempt);
}

std::vector<AttemptStatus> WorkerTask::run_task() {
  const CpuWaitMeter::ThreadScope scope(&cpu_wait_meter_);
  start_time_ = Clock::now();
  environment_.boundary_caches.release_idle_caches(assignment_);
  std::vector<AttemptStatus> statuses = assignment_.is_scan() ? run_scan_attempts() : std::vector{run_round_attempt()};
  for (AttemptStatus& status : statuses) {
    status.run_seconds = get_run_seconds();
    status.cpu_wait_seconds = cpu_wait_meter_.measure_wait_seconds(status.run_seconds);
  }
  return statuses;
}

AttemptStatus WorkerTask::run_round_attempt() {
  TaskAttempt& attempt = attempts_[0];
  Bytes report;
  AttemptStatus status = attempt.end_attempt(capture_exception([&] {
    evaluate_failpoint("task.round.before_start");
    attempt.prepare_attempt();
    report = find_task_function(attempt.get_assignment().function)(attempt);
    attempt.append_part_checksums(report);
    report.shrink_to_fit();
    Coverage coverage;
    coverage.add_unit(attempt.get_task_index(), 0);
    attempt.finish_outputs(coverage);
  }));
  status.report = std::move(report);
  return status;
}

std::vector<AttemptStatus> WorkerTask::run_scan_attempts() {
  UnitSegmentSource source(assignment_, scan_units_, environment_.storage);
  ScanOutcome outcome{.errors = std::vector<std::exception_ptr>(attempts_.size())};
  std::vector<ScanTask> tasks;
  tasks.reserve(attempts_.size());
  for (TaskAttempt& attempt : attempts_) {
    tasks.push_back({attempt, [&, index = tasks.size()](TaskContext& context) {
                       if (outcome.errors[index]) std::rethrow_exception(outcome.errors[index]);
                       attempt.start_scan_pass(source.get_slice_index());
                       return find_scan_consumer(attempt.get_assignment().function)(context);
                     }});
  }
  ScanEnvironment environment{.segments = source,
                              .counters = scan_counters_,
                              .read_buffer_budget = environment_.read_buffer_budget,
                              .batch_filter = assignment_.batch_where,
                              .get_boundary_cache = std::bind_front(
                                  &BoundaryCaches::get_cache, &environment_.boundary_caches, std::cref(assignment_))};
  SliceCounts slice_counts;
  const std::exception_ptr scan_error = capture_exception([&] {
    evaluate_failpoint("task.scan.before_start");
    while (source.start_pass()) {
      const SliceSelector* selector = source.get_selector();
      environment.row_restriction = selector;
      outcome = run_scan(tasks, environment);
      if (source.get_error()) std::rethrow_exception(source.get_error());
      const size_t active_index = std::ranges::find(outcome.errors, nullptr) - outcome.errors.begin();
      if (active_index == tasks.size()) return;
      const auto& boundaries = assignment_.slicing.count_boundaries;
      if (!boundaries || selector == nullptr) continue;
      try {
        selector->count_records(attempts_[active_index].get_memory(), *boundaries,
                                slice_counts[source.get_slice_index()]);
      } catch (const SegmentError& error) {
        if (!is_segment_intact(error.segment)) outcome.damaged_segments.push_back(error.segment.info.id);
        throw;
      }
    }
  });
  scan_units_.close_queue();

  std::vector<AttemptStatus> statuses;
  for (TaskAttempt& attempt : attempts_) {
    std::exception_ptr error = scan_error ? scan_error : outcome.errors[statuses.size()];
    if (!error && !slice_counts.empty()) error = capture_exception([&] { attempt.write_slice_counts(slice_counts); });
    if (!error) error = capture_exception([&] { attempt.finish_outputs(source.get_coverage()); });
    AttemptStatus& status = statuses.emplace_back(attempt.end_attempt(error));
    status.name.units = scan_units_.list_units();
    if (error) status.bad_groups = source.list_bad_groups(outcome.damaged_segments);
    // The task gave up all its units before it claimed one.
    if (!error && status.name.units.empty()) status.state = AttemptState::kCancelled;
  }
  statuses[0].io.storage_read_bytes = scan_counters_.storage_read_bytes;
  return statuses;
}

TaskAttempt* WorkerTask::find_attempt(AttemptId id) {
  const auto attempt =
      std::ranges::find(attempts_, id, [](const TaskAttempt& other) { return other.get_assignment().name.id; });
  return attempt == attempts_.end() ? nullptr : &*attempt;
}

void WorkerTask::replace_source(const SourceReplacement& replacement) {
  if (assignment_.inputs && assignment_.attempts[0].name.plan_id == replacement.plan_id) {
    attempts_[0].get_inputs().replace_source(replacement);
  }
}

double WorkerTask::get_run_seconds() const {
  const Clock::time_point start_time = start_time_;
  return start_time == Clock::time_point() ? 0 : get_seconds_since(start_time);
}

TaskProgress WorkerTask::get_progress() {
  const std::chrono::duration<double> disk_wait = std::chrono::microseconds(scan_counters_.disk_wait_microseconds);
  TaskProgress progress{.id = assignment_.get_id(),
                        .run_seconds = get_run_seconds(),
                        .work_count = scan_counters_.scanned_record_count,
                        .input = attempts_[0].get_inputs().get_input_progress(),
                        .scanned_record_count = scan_counters_.scanned_record_count,
                        .disk_wait_seconds = disk_wait.count() / assignment_.thread_count};
  progress.cpu_wait_seconds = cpu_wait_meter_.measure_wait_seconds(progress.run_seconds);
  for (const TaskAttempt& attempt : attempts_) progress.work_count += attempt.get_work_count();
  scan_units_.describe_progress(progress);
  return progress;
}

std::vector<AttemptStatus> WorkerTask::describe_attempts(AttemptState state) const {
  std::vector<AttemptStatus> statuses;
  for (const AttemptAssignment& attempt : assignment_.attempts) {
    statuses.push_back({.name = attempt.name, .state = state, .task_id = assignment_.get_id()});
    if (assignment_.is_scan()) statuses.back().name.units = scan_units_.list_units();
  }
  return statuses;
}

}  // namespace tercet
