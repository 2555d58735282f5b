#include "jobs/sort/range_output.h"

#include <ranges>

#include "base/failpoint.h"

namespace tercet {
namespace {

// A fragment ends its row groups, so small fragments enlarge the export.
constexpr uint64_t kMinFragmentRowCount = 1 << 20;
constexpr uint64_t kMaxFragmentRowCount = 4 << 20;
constexpr size_t kPreferredFragmentsPerThread = 4;
// Shared encoders already keep two threads busy.
constexpr size_t kMinParallelism = 3;

// Unwinds a thread whose predecessor has failed.
struct PredecessorFailure : std::exception {};

size_t count_ranges(const PartParameters& parameters) {
  return std::max(parameters.range_count, parameters.refined_range_count);
}

// Returns 0 if the threads should share the encoders.
size_t choose_fragment_count(const PartParameters& parameters, size_t thread_count) {
  const size_t range_count = count_ranges(parameters);
  if (evaluate_failpoint("sort.force_fragments")) return divide_rounding_up(2 * range_count, size_t{3});
  const uint64_t row_count = parameters.expected_row_count;
  const size_t count =
      std::min({std::max(row_count / kMaxFragmentRowCount, kPreferredFragmentsPerThread * thread_count),
                row_count / kMinFragmentRowCount, range_count});
  if (std::min(count, thread_count) < kMinParallelism) return 0;
  return count < thread_count || count == range_count ? count : count / thread_count * thread_count;
}

// Fragments have neither ranks nor partitions.
void append_report(PartReport& total, const PartReport& report) {
  total.output.add_totals(report.output);
  total.removed.add_totals(report.removed);
  total.unmatched.count += report.unmatched.count;
  std::vector<std::vector<Word>>& examples = total.unmatched.examples;
  for (const std::vector<Word>& example : report.unmatched.examples) {
    if (examples.size() < kMaxUnmatchedExampleCount && !std::ranges::contains(examples, example))
      examples.push_back(example);
  }
  if (total.first_record.empty()) total.first_record = report.first_record;
  if (!report.last_record.empty()) total.last_record = report.last_record;
}

}  // namespace

size_t get_fragment_memory_bytes(const Schema& schema, const PartParameters& parameters, size_t thread_count,
                                 size_t free_bytes) {
  const SortSpec& spec = parameters.spec;
  if (!spec.partition_words.empty() || std::ranges::any_of(spec.outputs, &SortOutput::has_rank)) return 0;
  const size_t size = std::min(thread_count, choose_fragment_count(parameters, thread_count)) *
                      (SortedOutputs::get_memory_bytes(schema, spec) + parameters.dictionary_bytes +
                       spec.outputs.size() * PartFragment::kBufferBytes);
  return size <= free_bytes ? size : 0;
}

RangeOutput::RangeOutput(TaskContext& context, const PartParameters& parameters, size_t free_bytes)
    : context_(context),
      parameters_(parameters),
      fragment_bytes_(
          context.can_open_part_fragments()
              ? get_fragment_memory_bytes(context.get_schema(), parameters, context.get_thread_count(), free_bytes)
              : 0),
      fragment_count_(fragment_bytes_ > 0 ? choose_fragment_count(parameters, context.get_thread_count()) : 0),
      reports_(parameters.spec.outputs.size()) {
  if (fragment_count_ > 0) return;
  fragment_count_ = count_ranges(parameters);
  shared_outputs_.emplace(context, parameters.spec, parameters.dictionary_bytes,
                          [&](size_t output_index, size_t dictionary_bytes) -> BlockWriter& {
                            context.set_part_dictionary_bytes(output_index, dictionary_bytes);
                            return context.open_part(output_index);
                          });
}

void RangeOutput::write_ranges(const RangeWriter& write_range) {
  try {
    for (size_t index = started_fragment_count_++; index < fragment_count_ && !failure_.stop_requested();
         index = started_fragment_count_++) {
      write_fragment(index, write_range);
      const std::scoped_lock lock(mutex_);
      ++finished_fragment_count_;
      turn_condition_.notify_all();
    }
  } catch (const PredecessorFailure&) {
    return;
  } catch (...) {
    failure_.request_stop();
    throw;
  }
}

void RangeOutput::write_fragment(size_t fragment_index, const RangeWriter& write_range) {
  const auto write_fragment_ranges = [&](const OutputGetter& get_outputs) {
    const size_t range_count = count_ranges(parameters_);
    for (const size_t range : std::views::iota(fragment_index * range_count / fragment_count_,
                                               (fragment_index + 1) * range_count / fragment_count_))
      write_range(range, get_outputs);
  };
  if (shared_outputs_) {
    return write_fragment_ranges([&, &outputs = *shared_outputs_]() -> SortedOutputs& {
      wait_for_turn(fragment_index);
      return outputs;
    });
  }
  std::vector<std::unique_ptr<PartFragment>> fragments;  // By output.
  SortedOutputs outputs(
      context_, parameters_.spec, parameters_.dictionary_bytes,
      [&](size_t output_index, size_t dictionary_bytes) -> BlockWriter& {
        return *fragments.emplace_back(context_.open_part_fragment(
            output_index, dictionary_bytes, [this, fragment_index] { wait_for_turn(fragment_index); }));
      });
  write_fragment_ranges([&]() -> SortedOutputs& { return outputs; });
  const std::vector<PartReport> reports = outputs.finish_parts();
  evaluate_failpoint("sort.before_fragment_commit");
  for (const auto& [fragment, total, report] : std::views::zip(fragments, reports_, reports)) {
    fragment->commit_fragment();
    append_report(total, report);
  }
}

void RangeOutput::wait_for_turn(size_t fragment_index) {
  std::unique_lock lock(mutex_);
  if (!turn_condition_.wait(lock, failure_.get_token(), [&] { return finished_fragment_count_ == fragment_index; }))
    throw PredecessorFailure();
  context_.check_cancelled();
}

std::vector<PartReport> RangeOutput::finish_parts() {
  return shared_outputs_ ? shared_outputs_->finish_parts() : reports_;
}

}  // namespace tercet
