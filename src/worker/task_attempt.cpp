#include "worker/task_attempt.h"

#include <ranges>

#include "base/disk_full_error.h"
#include "base/failpoint.h"
#include "base/units.h"
#include "catalog/stored_batch.h"
#include "worker/part_checksum.h"
#include "worker/part_fragment.h"
#include "worker/storage/disk_set.h"
#include "worker/summary_store.h"

namespace tercet {
namespace {

// No plan reserves disk space for saved parts, so one takes at most this fraction of the free space.
constexpr uint64_t kSavedPartSpaceDivisor = 32;
// A request or its answer is lost with a session or a leader.
constexpr Duration kPermitRequestInterval = 250ms;

// Moves a finished part of `size` bytes to the disk, or returns false if the space is too scarce.
bool try_save_part(PartBuffer& part, uint64_t size, const DiskSet& disks) try {
  if (size > disks.measure_total_space().first.free_bytes / kSavedPartSpaceDivisor) return part.get_disk_bytes() > 0;
  part.move_to_disk();
  return true;
} catch (const DiskFullError&) {
  return false;
}

// Returns 0 if the disk cannot be read.
uint64_t measure_free_disk_bytes(const TaskEnvironment& environment) {
  environment.parts.close_released_files();
  return environment.disks.measure_total_space().first.free_bytes;
}

void check_free_disk_bytes(const TaskEnvironment& environment, uint64_t min_free_bytes) {
  if (min_free_bytes == 0) return;
  const uint64_t free_bytes = measure_free_disk_bytes(environment);
  if (free_bytes >= min_free_bytes) return;
  throw_error(ErrorCode::kResourceExhausted,
              "No space left on device: a task needs more than the {} of disk that are free in {}",
              format_byte_size(static_cast<double>(free_bytes)), environment.disks.choose_scratch_directory().string());
}

void describe_failure(const std::exception_ptr& failure, const TaskEnvironment& environment, AttemptStatus& status) {
  try {
    std::rethrow_exception(failure);
  } catch (const LostSourceError& error) {
    status.state = is_source_lost(error.get_code()) ? AttemptState::kSourceLost : AttemptState::kSourceUnreachable;
    status.failed_source = error.source;
    status.error_message = error.what();
  } catch (const DiskFullError& error) {
    status.state = AttemptState::kFailedTransiently;
    status.error_message = error.what();
    // If one disk was full, the space of the others was not insufficient.
    const uint64_t free_bytes = measure_free_disk_bytes(environment);
    status.insufficient_disk_bytes = std::min(free_bytes, environment.disks.measure_even_free_bytes());
  } catch (const MemoryLimitError& error) {
    status.state = AttemptState::kFailed;
    status.error_message = error.what();
  } catch (const std::exception& exception) {
    const Error error = convert_exception(exception);
    const bool is_permanent = error.get_code() == ErrorCode::kInternal || error.get_code() == ErrorCode::kInvalidInput;
    status.state = is_permanent ? AttemptState::kFailed : AttemptState::kFailedTransiently;
    status.error_message = error.what();
  }
}

// The exporter offsets ranks and divides partitions, so it needs their words.
bool is_page_stream(const PartAssignment& part) {
  const PartLayout& layout = part.layout;
  return !part.placement && !layout.has_rank && layout.partition_levels.empty() &&
         is_page_stream_supported(layout.schema);
}

std::unique_ptr<SegmentEncoder> create_part_writer(MemoryBudget& budget, AttemptId attempt_id,
                                                   const PartAssignment& part, size_t dictionary_bytes,
                                                   SegmentEncoder::Sink sink) {
  const PartLayout& layout = part.layout;
  if (is_page_stream(part)) {
    return std::make_unique<PageStreamWriter>(budget, attempt_id, layout.schema, layout.has_sign, dictionary_bytes,
                                              std::move(sink));
  }
  const SegmentId id = part.placement ? part.placement->id : attempt_id;
  return std::make_unique<SegmentWriter>(budget, id, layout.schema.get_word_count(), /*has_sample=*/false,
                                         std::move(sink));
}

}  // namespace

TaskAttempt::TaskAttempt(const TaskEnvironment& environment, const TaskAssignment& task,
                         const AttemptAssignment& assignment)
    : environment_(environment),
      task_(task),
      assignment_(assignment),
      budget_(assignment.memory_bytes),
      inputs_({.client = environment.client,
               .store = environment.outputs,
               .budget = budget_,
               .call_options = {Duration(task.fetch_timeout_ms), stop_source_.get_token()},
               .max_request_count = environment.max_request_count,
               .order_seed = mix_bits(assignment.name.id)},
              task.inputs ? std::span(*task.inputs) : std::span<const StageInput>()),
      status_{.name = assignment.name, .task_id = task.get_id()} {}

void TaskAttempt::prepare_attempt() {
  check_cancelled();
  check_free_disk_bytes(environment_, task_.min_free_disk_bytes);
  const AttemptName& name = assignment_.name;
  if (!assignment_.stage_parameters)
    fetched_parameters_ = environment_.fetch_parameters(name, stop_source_.get_token());
  status_.io.scratch_written_bytes += environment_.outputs.evict_outputs();
  const std::shared_ptr<AttemptOutput> output = environment_.outputs.create_output(name.id, name.parameter_hash);
  if (!name.omitted_partitions.empty()) evaluate_failpoint("task.before_partial_scan");
  output->omit_partitions(name.omitted_partitions);
  output_writer_ = std::make_unique<OutputWriter>(
      output, budget_, task_.is_interactive && task_.batch_id.starts_with(kQueryBatchPrefix));
  for (const PartAssignment& part : task_.parts) {
    // A failure after the input is read would be charged to the round budget.
    if (part.placement && !part.placement->may_use_reserve) environment_.storage.check_free_space();
    parts_.push_back({.file = std::make_shared<PartBuffer>(environment_.parts, name.id, parts_.size(), part)});
  }
  environment_.parts.close_released_files();
}

void TaskAttempt::start_scan_pass(uint32_t slice_index) {
  if (!output_writer_) prepare_attempt();
  slice_index_ = slice_index;
  output_writer_->start_slice(slice_index, std::max<size_t>(task_.slicing.slices.size(), 1));
}

void TaskAttempt::write_slice_counts(const SliceCounts& counts) {
  output_writer_->start_slice(0, 1);
  tercet::write_slice_counts(counts, open_output());
}

std::unique_ptr<SummaryTransport> TaskAttempt::open_summary_transport() {
  return environment_.summaries.open_transport(stop_source_.get_token());
}

void TaskAttempt::finish_outputs(const Coverage& coverage) {
  for (uint32_t index = 0; index < parts_.size(); ++index) status_.parts.push_back(finish_part(index));
  const WrittenOutput output = output_writer_->finish_output(coverage);
  for (const auto& [job, size] : output.written_bytes) status_.traffic[job].written_bytes += size;
  status_.io.scratch_written_bytes += output.scratch_written_bytes;
  evaluate_failpoint(task_.is_scan() ? "task.scan.before_report" : "task.round.before_report");
}

void TaskAttempt::append_part_checksums(Bytes& report) const {
  for (const auto& [assignment, part] : std::views::zip(task_.parts, parts_)) {
    if (assignment.needs_checksum) report.append_range(view_bytes(std::span(&part.checksum, 1)));
  }
}

AttemptPart TaskAttempt::finish_part(uint32_t output_index) {
  const SegmentInfo info = open_part(output_index).finish_segment();
  OpenPart& part = parts_[output_index];
  part.writer.reset();
  part.file->finish_file();
  if (const auto& placement = task_.parts[output_index].placement) {
    return {environment_.storage.store_segment(
        part.file->get_file()->get_path(), info, *placement, [this] { ++work_count_; }, stop_source_.get_token())};
  }
  const bool is_on_disk = !task_.parts[output_index].is_in_memory ||
                          (task_.must_save_output && try_save_part(*part.file, info.size, environment_.disks));
  status_.io.scratch_written_bytes += part.file->get_disk_bytes();
  status_.io.scratch_read_bytes += part.file->get_disk_bytes();
  environment_.parts.add_part(assignment_.name.id, output_index, part.file);
  return {.segment = {.info = info}, .is_on_disk = is_on_disk};
}

AttemptStatus TaskAttempt::end_attempt(const std::exception_ptr& error) {
  parts_.clear();
  output_writer_.reset();
  fetched_parameters_.reset();
  status_.state = AttemptState::kSucceeded;
  if (error) describe_failure(error, environment_, status_);
  for (const auto& [job, traffic] : inputs_.get_traffic()) status_.traffic[job].add_traffic(traffic);
  status_.io.scratch_read_bytes += inputs_.get_scratch_read_bytes();
  status_.work_count = get_work_count();
  return std::move(status_);
}

ByteSpan TaskAttempt::get_stage_parameters() const {
  return assignment_.stage_parameters ? *assignment_.stage_parameters : *fetched_parameters_;
}

// Long computations call it periodically, so each call also counts as progress.
void TaskAttempt::check_cancelled() const {
  if (is_cancelled()) throw Error(ErrorCode::kCancelled, "attempt cancelled");
  work_count_.fetch_add(1, std::memory_order_relaxed);
}

void TaskAttempt::permit_input() {
  const std::scoped_lock lock(permit_mutex_);
  has_input_permit_ = true;
  permit_condition_.notify_all();
}

void TaskAttempt::wait_for_input_permit() {
  for (check_cancelled(); !has_input_permit_; check_cancelled()) {
    environment_.request_input_permit(assignment_.name.id);
    std::unique_lock lock(permit_mutex_);
    permit_condition_.wait_for(lock, stop_source_.get_token(), kPermitRequestInterval,
                               [&] { return has_input_permit_.load(); });
  }
}

std::unique_ptr<ChunkReader> TaskAttempt::open_input(StageId stage, std::span<const PartitionRange> ranges) {
  for (const PartitionRange& range : ranges) {
    check_invariant(range.job == kSharedJob || std::ranges::binary_search(task_.ledger_jobs, range.job),
                    "the ledger has not opened this round for job {}", range.job);
  }
  wait_for_input_permit();
  return inputs_.open_reader(stage, ranges);
}

SegmentEncoder& TaskAttempt::open_part(size_t output_index) {
  const std::scoped_lock lock(mutex_);
  check_invariant(output_index < parts_.size(), "this round has no part output {}", output_index);
  OpenPart& part = parts_[output_index];
  if (!part.writer) {
    part.writer = create_part_writer(budget_, assignment_.name.id, task_.parts[output_index], part.dictionary_bytes,
                                     [this, &part](ByteSpan bytes) {
                                       check_cancelled();
                                       part.file->append_bytes(bytes);
                                       work_count_ += bytes.size();
                                     });
    if (const PartAssignment& assignment = task_.parts[output_index]; assignment.needs_checksum)
      part.writer = std::make_unique<ChecksummingEncoder>(std::move(part.writer), assignment.word_count, part.checksum);
  }
  return *part.writer;
}

void TaskAttempt::set_part_dictionary_bytes(size_t output_index, size_t size) {
  const std::scoped_lock lock(mutex_);
  parts_.at(output_index).dictionary_bytes = size;
}

bool TaskAttempt::can_open_part_fragments() const {
  return std::ranges::all_of(task_.parts, [](const PartAssignment& part) {
    return part.is_in_memory && !part.needs_checksum && is_page_stream(part);
  });
}

std::unique_ptr<PartFragment> TaskAttempt::open_part_fragment(size_t output_index, size_t dictionary_bytes,
                                                              const std::function<void()>& wait_for_turn) {
  auto& stream = dynamic_cast<PageStreamWriter&>(open_part(output_index));
  return std::make_unique<PageStreamFragment>(budget_, task_.parts[output_index].layout, stream,
                                              *parts_[output_index].file, dictionary_bytes, wait_for_turn);
}

File TaskAttempt::create_spill_file() { return File::create_temporary(environment_.disks.choose_scratch_directory()); }

// A spill file is written once and read once.
void TaskAttempt::record_spilled_bytes(JobIndex job, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  status_.traffic[job].spilled_bytes += size;
  status_.io.scratch_written_bytes += size;
  status_.io.scratch_read_bytes += size;
}

}  // namespace tercet
