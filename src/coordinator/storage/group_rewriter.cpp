#include "coordinator/storage/group_rewriter.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "storage/secondary_times.h"

namespace tercet {
namespace {

constexpr Duration kProgressTimeout = 60s;
constexpr Duration kMeasurementTimeout = 10s;
constexpr Duration kFullDiskTimeout = 5s;
// The reservations of finished steps end within this time.
constexpr Duration kBookingTimeout = DiskSpaceLedger::kReportDelay + 2s;
// Bounds the search for workers with space, which a blocked step repeats in each poll.
constexpr size_t kMaxSkippedWorkerCount = 8;
constexpr size_t kRunningStepsPerWorker = 4;
constexpr Duration kPollInterval = 10ms;
constexpr size_t kStepsPerPollInterval = 500;
// Thousands of assemblies that start at once end at once, and their messages would delay commits.
constexpr size_t kStartsPerPollInterval = 4;
constexpr size_t kMinStartsPerPoll = 16;
// How long an assembly waits for its slower replicas, which would otherwise have to copy the group.
constexpr Duration kSlowReplicaTimeout = 5s;
// A new segment that lacks its second copy for this long is written again elsewhere.
constexpr Duration kSecondCopyTimeout = 5s;

// The dispatcher ends a copy that stalls.
bool is_copy_advancing(ReplicaMap& replicas, const GroupState& group) {
  return group.copy_target && replicas.get_worker(*group.copy_target).failure_count == 0;
}

}  // namespace

GroupRewriter::GroupRewriter(const RewriteServices& services, Lock& lock, std::stop_token stop_token,
                             const Dataset& dataset, RewriteLimits limits)
    : services_(services),
      lock_(lock),
      stop_token_(std::move(stop_token)),
      limits_(std::move(limits)),
      word_count_(dataset.schema.get_word_count()),
      time_word_(find_time_word(dataset.schema).value_or(0)),
      layout_(choose_segment_layout(dataset.schema, list_sort_key_words(dataset.schema, dataset.get_sort_key()))),
      default_words_(dataset.schema.list_default_words()) {
  services_.placement.refresh_copysets();
}

GroupRewriter::~GroupRewriter() {
  for (Step& step : steps_) set_booked_sizes(step, {});
}

GroupPlacement GroupRewriter::get_current_placement(const DatasetGroup& group) const {
  return {.copyset_index = services_.replicas.get_copyset_index(group.info.id, group.placement),
          .copyset_count = static_cast<uint32_t>(services_.replicas.get_copyset_table().copysets.size()),
          .replica_count = group.placement.replica_count};
}

void GroupRewriter::queue_rewrite(std::vector<RewriteInput> inputs, const DeletionRule& rule,
                                  const GroupPlacement& placement, std::vector<GroupId> replaced) {
  RewriteTask task{
      .word_count = word_count_, .time_word = time_word_, .layout = layout_, .rule = rule, .inputs = std::move(inputs)};
  steps_.push_back({.task = std::move(task), .placement = placement, .replaced = std::move(replaced)});
}

void GroupRewriter::measure_expired_times(const Schema& schema) {
  measured_schema_ = schema;
  // Without any entry, the times would count as unknown.
  expired_times_.try_emplace(list_time_source_words(schema).at(1));
}

std::optional<TimeMaxima> GroupRewriter::get_expired_times() const {
  return measured_schema_ ? std::optional(expired_times_) : std::nullopt;
}

void GroupRewriter::abandon_stalled_measurement() {
  const auto is_measurement = [](const Step& step) { return std::holds_alternative<MeasureTimesTask>(step.task); };
  const auto is_stalled = [&](const Step& step) {
    return is_measurement(step) && step.state == StepState::kWaiting &&
           (step.start_count > 0 || list_up_holders(std::get<MeasureTimesTask>(step.task).source.info.id).empty());
  };
  if (Clock::now() - progress_time_ < kMeasurementTimeout || std::ranges::none_of(steps_, is_stalled)) return;
  spdlog::warn("expired_times_not_measured error={:?}", last_error_);
  measured_schema_.reset();
  steps_.remove_if(is_measurement);
}

void GroupRewriter::delete_rows(const DatasetGroup& group, const DeletionRule& rule) {
  const GroupId id = group.info.id;
  if (measured_schema_) steps_.push_back({.task = MeasureTimesTask{group, *measured_schema_, rule.watermark.value()}});
  if (rule.deletes_all_rows(group)) {
    deleted_groups_.push_back(id);
    last_deleted_sequence_ = std::max(last_deleted_sequence_, group.ingest_sequences.last);
  } else if (rule.filter && !rule.match_counts) {
    steps_.push_back({.task = MatchTask{.source = group, .rule = rule}});
  } else if (group.info.is_single_segment()) {
    queue_rewrite({{.group = id, .member = group.get_single_member()}}, rule, get_current_placement(group), {id});
  } else {
    steps_.push_back({.task = AssembleTask{.sources = {group}, .rule = rule},
                      .placement = get_current_placement(group),
                      .replaced = {id}});
  }
}

void GroupRewriter::invert_last_step() {
  auto* rewrite = std::get_if<RewriteTask>(&steps_.back().task);
  (rewrite != nullptr ? rewrite->is_inverted : std::get<AssembleTask>(steps_.back().task).is_inverted) = true;
}

void GroupRewriter::separate_rows(const DatasetGroup& group, const DeletionRule& rule) {
  if (rule.deletes_all_rows(group)) return;
  delete_rows(group, rule);
  steps_.back().keeps_matches = std::holds_alternative<MatchTask>(steps_.back().task);
  if (steps_.back().keeps_matches) return;
  // Only the first step replaces the group, which stays if it has no row to delete.
  steps_.push_back({.task = steps_.back().task, .placement = steps_.back().placement});
  invert_last_step();
}

void GroupRewriter::merge_segments(std::span<const DatasetGroup> segments) {
  std::vector<RewriteInput> inputs;
  std::vector<GroupId> replaced;
  uint32_t replica_count = 0;
  for (const DatasetGroup& segment : segments) {
    inputs.push_back({.group = segment.info.id, .member = segment.get_single_member()});
    replaced.push_back(segment.info.id);
    replica_count = std::max(replica_count, segment.placement.replica_count);
  }
  queue_rewrite(std::move(inputs), {}, services_.placement.choose_placement(replica_count), std::move(replaced));
  steps_.back().is_merge = true;
  steps_.back().has_unhealthy_input = std::ranges::any_of(segments, [&](const DatasetGroup& segment) {
    return services_.replicas.get_group(segment.info.id).health != GroupHealth::kHealthy;
  });
}

void GroupRewriter::merge_groups(std::vector<DatasetGroup> groups) {
  Step& step = steps_.emplace_back(Step{.placement = get_current_placement(groups.front()), .is_merge = true});
  for (const DatasetGroup& group : groups) step.replaced.push_back(group.info.id);
  step.task = AssembleTask{.sources = std::move(groups)};
}

void GroupRewriter::split_group(const DatasetGroup& group, uint32_t slice_count, bool keeps_copyset) {
  deleted_groups_.push_back(group.info.id);
  for (uint32_t index = 0; index < slice_count; ++index) {
    steps_.push_back({.task = AssembleTask{.sources = {group}, .slice_index = index, .slice_count = slice_count},
                      .placement = keeps_copyset
                                       ? get_current_placement(group)
                                       : services_.placement.choose_placement(group.placement.replica_count)});
  }
}

void GroupRewriter::import_part(const SegmentInfo& part, std::optional<Word> inserted_time, uint32_t replica_count) {
  if (part.record_count == 0) return;
  const GroupMember member{.info = part, .runs = {{.sequence = 0, .row_count = part.record_count}}};
  queue_rewrite({{.group = part.id, .member = member}}, {}, services_.placement.choose_placement(replica_count), {});
  std::get<RewriteTask>(steps_.back().task).inserted_time = inserted_time;
}

WorkerList GroupRewriter::list_up_holders(GroupId id) {
  WorkerList holders;
  if (const GroupState* group = services_.replicas.find_group(id)) {
    std::ranges::copy_if(group->holders, std::back_inserter(holders),
                         [&](WorkerId holder) { return services_.replicas.get_worker(holder).is_up; });
  }
  if (holders.empty()) last_error_ = format_text("no worker that holds group {:016x} is up", id);
  return holders;
}

WorkerList GroupRewriter::list_assemblers(const AssembleTask& task) {
  std::map<WorkerId, size_t> source_counts;
  for (const DatasetGroup& source : task.sources) {
    for (const WorkerId holder : list_up_holders(source.info.id)) ++source_counts[holder];
  }
  WorkerList assemblers;
  for (const auto& [holder, count] : source_counts) {
    if (count == task.sources.size() && !services_.replicas.get_worker(holder).is_stalled) assemblers.push_back(holder);
  }
  return assemblers;
}

WorkerSizes GroupRewriter::estimate_remaining_writes(const Step& step) {
  ReplicaMap& replicas = services_.replicas;
  WorkerSizes sizes;
  WorkerList holders;
  uint64_t size = 0;
  if (step.state == StepState::kFinished) {
    if (!step.output) return {};
    size = step.output->info.size;
    holders = list_up_holders(step.output->info.id);
  } else if (const auto* rewrite = std::get_if<RewriteTask>(&step.task)) {
    for (const RewriteInput& input : rewrite->inputs) size += input.member.info.size;
  } else if (const auto* assembly = std::get_if<AssembleTask>(&step.task)) {
    for (const DatasetGroup& source : assembly->sources) size += source.info.size / assembly->slice_count;
    holders = list_assemblers(*assembly);
    for (const WorkerId holder : holders) {
      // Hard links cannot cross disks.
      if (assembly->sources.size() > 1 && replicas.get_worker(holder).disks.size() > 1) sizes[holder] = size;
    }
  } else {
    return {};
  }
  const auto choose_targets = [&](const ReplicaMap::WorkerPredicate& has_space) {
    WorkerList targets = holders;
    // A full worker is a writer only as the last choice, and the commit waits for no further copy on one.
    for (const bool is_selective : {true, false}) {
      const auto is_usable = [&](const StorageWorker& worker) {
        return worker.is_keeping_copies() && !replicas.is_backing_off(worker) &&
               (!is_selective || worker.has_free_space()) && has_space(worker);
      };
      const size_t count = is_selective ? step.placement.replica_count : kAcknowledgedCopyCount;
      targets = replicas.choose_workers(step.placement.copyset_index, {}, count, is_usable, targets);
    }
    return targets;
  };
  WorkerList targets;
  // Like an ingest, a change needs space only in two domains: its segments go elsewhere once a worker is full.
  if (!step.is_merge && std::holds_alternative<RewriteTask>(step.task)) {
    size_t skipped_count = 0;
    targets = choose_targets([&](const StorageWorker& worker) {
      return step.booked_sizes.contains(worker.id) ||
             !services_.disk_space.find_worker_without_space({{worker.id, size}}, limits_) ||
             ++skipped_count > kMaxSkippedWorkerCount;
    });
  }
  if (replicas.count_distinct(targets, &StorageWorker::domain, &StorageWorker::is_up) < kAcknowledgedCopyCount)
    targets = choose_targets([](const StorageWorker&) { return true; });
  for (const WorkerId target : targets | std::views::drop(holders.size())) sizes[target] = size;
  return sizes;
}

// A copy's target changes if a worker fails, so this is repeated until the commit.
bool GroupRewriter::try_book_space(Step& step) {
  WorkerSizes sizes = estimate_remaining_writes(step);
  WorkerSizes new_sizes = sizes;
  std::erase_if(new_sizes, [&](const auto& entry) { return step.booked_sizes.contains(entry.first); });
  std::optional<WorkerId> full_worker = services_.disk_space.find_worker_without_space(new_sizes, limits_);
  // The output of such a merge also has the copy that its input lacks.
  if (step.has_unhealthy_input && limits_.purpose == RewritePurpose::kBackground) {
    for (const auto& [worker, size] : new_sizes) {
      if (!services_.disk_space.has_space_for_copy(worker, size, CopyPurpose::kSameDomainSubstitute))
        full_worker = worker;
    }
  }
  step.is_blocked = full_worker.has_value();
  step.is_booked = !step.is_blocked;
  if (!full_worker) {
    set_booked_sizes(step, std::move(sizes));
    return true;
  }
  last_error_ =
      format_text("the new segments would take the disk space that worker-{} keeps free for ingests", *full_worker);
  if (step.output) services_.replicas.replicate_staged_group(step.output->info.id, 0);  // Ends its further copies.
  return false;
}

void GroupRewriter::set_booked_sizes(Step& step, WorkerSizes sizes) {
  for (const auto& [worker, size] : sizes) {
    uint64_t& booked_size = step.booked_sizes[worker];
    if (size > booked_size) services_.disk_space.reserve_copy(worker, size - booked_size);
    booked_size -= std::min(booked_size, size);
  }
  for (const auto& [worker, size] : std::exchange(step.booked_sizes, std::move(sizes))) {
    if (step.start_count == 0) {
      services_.disk_space.cancel_copy(worker, size);
    } else if (size > 0) {
      services_.disk_space.release_copy(worker, size, Clock::now());
    }
  }
}

void GroupRewriter::drop_blocked_merges() {
  steps_.remove_if([&](Step& step) {
    if (!step.is_merge || !step.is_blocked) return false;
    if (step.output) services_.replicas.get_group(step.output->info.id).is_staged = false;
    set_booked_sizes(step, {});
    return true;
  });
}

// A rewrite may use a disk's reserve, so when all disks are full it still finds a writer.
std::optional<WorkerId> GroupRewriter::choose_writer(const Step& step, std::span<const WorkerId> holders) {
  ReplicaMap& replicas = services_.replicas;
  for (const bool is_selective : {true, false}) {
    const auto is_usable = [&](const StorageWorker& worker) {
      return worker.is_keeping_copies() && !replicas.is_backing_off(worker) &&
             (!is_selective || (worker.has_free_space() && worker.failure_count == 0));
    };
    const WorkerList candidates =
        replicas.choose_workers(step.placement.copyset_index, holders, step.start_count + 1, is_usable);
    if (!candidates.empty()) return candidates[step.start_count % candidates.size()];
  }
  return std::nullopt;
}

void GroupRewriter::start_attempts(Step& step, RewriteTask task) {
  ReplicaMap& replicas = services_.replicas;
  for (RewriteInput& input : task.inputs) {
    const WorkerList holders = list_up_holders(input.group);
    if (holders.empty()) return;
    const auto first = static_cast<ptrdiff_t>((mix_bits(input.member.info.id) + step.start_count) % holders.size());
    std::ranges::rotate_copy(holders, holders.begin() + first, std::back_inserter(input.holders));
    for (const WorkerId holder : holders) task.addresses[holder] = replicas.get_worker(holder).info.description.address;
  }
  const std::optional<WorkerId> writer = choose_writer(step, task.inputs.front().holders);
  if (!writer) return;
  task.default_words = default_words_;
  task.retry_count = step.start_count;
  task.has_found_full_disk = step.has_found_full_disk;
  task.placement = {upload_->allocate_id(),
                    services_.placement.list_peer_addresses(step.placement.copyset_index, *writer)};
  if (task.placement.peer_addresses.empty()) {
    for (const auto& [holder, address] : task.addresses) {
      if (replicas.get_worker(holder).domain == replicas.get_worker(*writer).domain) continue;
      task.placement.peer_addresses.push_back(address);
    }
  }
  step.attempts = {services_.dispatcher.queue_attempt(*writer, std::move(task))};
}

void GroupRewriter::start_attempts(Step& step, AssembleTask task) {
  const WorkerList assemblers = list_assemblers(task);
  if (assemblers.empty()) return;
  task.id = upload_->allocate_id();
  for (const WorkerId holder : assemblers) {
    step.attempts.push_back(services_.dispatcher.queue_attempt(holder, task));
  }
}

template <class Task>
void GroupRewriter::start_attempts(Step& step, Task task) {
  const GroupId id = task.source.info.id;
  const WorkerList holders = list_up_holders(id);
  if (holders.empty()) return;
  const WorkerId holder = holders[(mix_bits(id) + step.start_count) % holders.size()];
  step.attempts = {services_.dispatcher.queue_attempt(holder, std::move(task))};
}

void GroupRewriter::collect_attempts(Step& step) {
  const StorageTaskResult* success = nullptr;
  std::vector<ReplicaReceipt> receipts;
  bool is_running = false;
  for (const auto& attempt : step.attempts) {
    if (!attempt->result) {
      is_running = true;
    } else if (attempt->result->error) {
      last_error_ = *attempt->result->error;
      step.has_found_full_disk |= attempt->result->error_code == ErrorCode::kResourceExhausted;
    } else {
      success = &*attempt->result;
      receipts.append_range(success->receipts);
    }
  }
  if (success != nullptr && !step.success_time) step.success_time = Clock::now();
  if (is_running && (success == nullptr || Clock::now() - *step.success_time < kSlowReplicaTimeout)) return;
  step.state = StepState::kWaiting;
  if (success != nullptr) finish_step(step, *success, receipts);
  // The first attempt may have advanced for the whole timeout, which its retries then need anew.
  if (step.start_count == 1) progress_time_ = Clock::now();
  step.attempts.clear();
}

void GroupRewriter::finish_step(Step& step, const StorageTaskResult& result, std::span<const ReplicaReceipt> receipts) {
  step.state = StepState::kFinished;
  step.success_time = Clock::now();
  step.output = result.group;
  if (step.output) {
    step.output->placement = step.placement;
    services_.replicas.stage_group(step.output->info, step.placement, receipts);
  }
  if (step.was_finished) return;
  step.was_finished = true;
  last_deleted_sequence_ = std::max(last_deleted_sequence_, result.last_deleted_sequence);
  merge_time_maxima(expired_times_, result.expired_times);
  progress_time_ = Clock::now();
  if (result.is_source_unchanged) step.replaced.clear();
  if (!result.match_counts.empty()) {
    auto [source, rule] = std::get<MatchTask>(step.task);
    rule.match_counts = result.match_counts;
    step.keeps_matches ? separate_rows(source, rule) : delete_rows(source, rule);
  }
  for (const GroupMember& member : result.split_members) {
    const auto& assembly = std::get<AssembleTask>(step.task);
    const DeletionRule rule{assembly.rule.sequences, assembly.rule.watermark, assembly.rule.filter};
    queue_rewrite({{.group = assembly.sources.front().info.id, .member = member}}, rule, step.placement, {});
    if (assembly.is_inverted) invert_last_step();
  }
}

bool GroupRewriter::check_output(Step& step) {
  ReplicaMap& replicas = services_.replicas;
  if (!step.output || replicas.is_durable(step.output->info.id)) {
    step.success_time = Clock::now();
    return true;
  }
  last_error_ = format_text("the new group {:016x} has no second copy", step.output->info.id);
  GroupState& group = replicas.get_group(step.output->info.id);
  const bool is_rewrite = std::holds_alternative<RewriteTask>(step.task);
  if (replicas.count_up_copies(group) == 0 || (is_rewrite && Clock::now() - *step.success_time > kSecondCopyTimeout)) {
    group.is_staged = false;
    step.output.reset();
    step.state = StepState::kWaiting;
  } else if (!is_rewrite && is_copy_advancing(replicas, group)) {
    progress_time_ = Clock::now();  // The copy of a large group can take longer than the timeout.
  }
  return false;
}

bool GroupRewriter::replicate_outputs() {
  ReplicaMap& replicas = services_.replicas;
  bool is_complete = true;
  size_t copy_count = 0;
  const auto replicate_group = [&](const DatasetGroup& output) {
    const GroupState& group = replicas.get_group(output.info.id);
    copy_count += group.holders.size();
    if (replicas.replicate_staged_group(output.info.id, output.placement.replica_count)) return;
    if (is_copy_advancing(replicas, group)) progress_time_ = Clock::now();
    if (!std::exchange(is_complete, false)) return;
    last_error_ = format_text("the new group {:016x} has {} of {} copies", output.info.id,
                              replicas.count_up_copies(group), replicas.get_required_copy_count(group));
  };
  for (const Step& step : steps_) {
    if (step.output) replicate_group(*step.output);
  }
  std::ranges::for_each(staged_groups_, replicate_group);
  if (copy_count > peak_copy_count_) progress_time_ = Clock::now();
  peak_copy_count_ = std::max(peak_copy_count_, copy_count);
  return is_complete;
}

bool GroupRewriter::advance_steps() {
  services_.catalog.check_serving();
  // The steps book their space before any of them starts, so that a change that cannot fit writes nothing.
  for (Step& step : steps_) {
    if (step.state == StepState::kWaiting && !step.is_booked) try_book_space(step);
  }
  drop_blocked_merges();
  if (steps_.empty() && staged_groups_.empty()) return true;
  if (!upload_) {
    upload_.emplace(services_.uploads, lock_);
    return false;
  }
  upload_->check_open();
  services_.placement.refresh_workers();
  if (evaluate_failpoint("rewrite.expire_timeout")) progress_time_ -= kProgressTimeout;
  // One attempt can outlast the timeout, and the dispatcher ends those that stall. So running attempts may finish.
  const auto is_overdue = [&] { return Clock::now() - progress_time_ > kProgressTimeout; };
  auto running_count = static_cast<size_t>(std::ranges::count(steps_, StepState::kRunning, &Step::state));
  const size_t interval_count = 1 + steps_.size() / kStepsPerPollInterval;
  const size_t max_running_count =
      std::min(kRunningStepsPerWorker * services_.replicas.get_worker_count(),
               running_count + std::max(kMinStartsPerPoll, kStartsPerPollInterval * interval_count));
  const bool has_blocked_step = std::ranges::any_of(steps_, &Step::is_blocked);
  for (Step& step : steps_) {
    if (step.state == StepState::kRunning) collect_attempts(step);
  }
  abandon_stalled_measurement();
  bool is_complete = true;
  for (Step& step : steps_) {
    if (step.state == StepState::kFinished && check_output(step) && try_book_space(step)) continue;
    is_complete = false;
    if (step.state != StepState::kWaiting || running_count >= max_running_count || is_overdue()) continue;
    if (has_blocked_step) continue;
    // A worker can have the space for a merged group in total, but on none of its disks.
    step.is_blocked = step.is_merge && step.has_found_full_disk && std::holds_alternative<AssembleTask>(step.task);
    if (step.is_blocked || !try_book_space(step)) continue;
    std::visit([&](const auto& task) { start_attempts(step, task); }, step.task);
    if (step.attempts.empty()) continue;
    step.state = StepState::kRunning;
    step.success_time.reset();
    ++step.start_count;
    ++running_count;
  }
  drop_blocked_merges();
  // The further copies come last, so that on full disks they cannot take the space that the steps need.
  if (is_complete && replicate_outputs()) return true;
  if (is_overdue() && !std::ranges::contains(steps_, StepState::kRunning, &Step::state)) {
    throw_error(ErrorCode::kIo, "cannot rewrite the dataset's segments, so it is unchanged: {}", last_error_);
  }
  const ScopedUnlock unlock(lock_);
  const bool is_stopped = !sleep_unless_stopped(kPollInterval * interval_count, stop_token_);
  if (is_stopped) throw Error(ErrorCode::kCancelled, "the rewrite was cancelled");
  return false;
}

bool GroupRewriter::is_out_of_space() const {
  const auto has_found_full_disk = [](const Step& step) {
    return step.has_found_full_disk && step.state != StepState::kFinished;
  };
  const auto idle_duration = Clock::now() - progress_time_;
  return (idle_duration > kFullDiskTimeout && std::ranges::any_of(steps_, has_found_full_disk)) ||
         (idle_duration > kBookingTimeout && std::ranges::any_of(steps_, &Step::is_blocked) &&
          !std::ranges::contains(steps_, StepState::kRunning, &Step::state));
}

void GroupRewriter::describe_change(ReplaceGroups& change) const {
  change.removed.append_range(deleted_groups_);
  change.added.append_range(staged_groups_);
  for (const Step& step : steps_) {
    change.removed.append_range(step.replaced);
    if (step.output) change.added.push_back(*step.output);
  }
}

}  // namespace tercet
