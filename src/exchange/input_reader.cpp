#include "exchange/input_reader.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "exchange/stage_reader.h"

namespace tercet {

AttemptInputs::AttemptInputs(AttemptInputOptions options, std::span<const StageInput> inputs)
    : options_(std::move(options)),
      inputs_(inputs),
      stop_callback_(options_.call_options.stop_token, [this] { stop_fetches(); }) {
  for (const StageInput& input : inputs) placeholders_.append_range(input.list_placeholders());
}

std::unique_ptr<ChunkReader> AttemptInputs::open_reader(StageId stage, std::span<const PartitionRange> ranges) {
  const auto input = std::ranges::find(inputs_, stage, &StageInput::stage);
  check_invariant(input != inputs_.end(), "stage {} is not an input of this round", stage);
  return std::make_unique<StageReader>(*this, *input, ranges);
}

void AttemptInputs::replace_source(const SourceReplacement& replacement) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::contains(replacements_, replacement.lost_id, &SourceReplacement::lost_id)) return;
  replacements_.push_back(replacement);
  failed_sources_.erase(replacement.lost_id);
  std::erase(placeholders_, replacement.lost_id);
  watched_sources_[replacement.lost_id].request_stop();
}

InputProgress AttemptInputs::get_input_progress() const {
  InputProgress progress{.awaited_source = awaited_source_};
  const std::scoped_lock lock(mutex_);
  progress.placeholders = placeholders_;
  for (const auto& [id, code] : failed_sources_) {
    (is_source_lost(code) ? progress.lost_sources : progress.unreachable_sources).push_back(id);
  }
  return progress;
}

std::map<JobIndex, JobTraffic> AttemptInputs::get_traffic() const {
  const std::scoped_lock lock(mutex_);
  return traffic_;
}

std::vector<SourceReplacement> AttemptInputs::list_replacements(size_t first_index) const {
  const std::scoped_lock lock(mutex_);
  return {std::from_range, std::span(replacements_).subspan(first_index)};
}

std::stop_token AttemptInputs::watch_source(AttemptId id) {
  const std::scoped_lock lock(mutex_);
  const std::stop_token& attempt_token = options_.call_options.stop_token;
  return attempt_token.stop_requested() ? attempt_token : watched_sources_[id].get_token();
}

void AttemptInputs::record_failure(AttemptId id, const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (!watched_sources_[id].stop_requested() && failed_sources_.insert_or_assign(id, error.get_code()).second) {
    spdlog::info("fetch_failed source={:016x} error={:?}", id, std::string_view(error.what()));
  }
}

void AttemptInputs::record_success(AttemptId id) {
  const std::scoped_lock lock(mutex_);
  failed_sources_.erase(id);
}

void AttemptInputs::add_traffic(const std::map<JobIndex, JobTraffic>& traffic) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [job, job_traffic] : traffic) traffic_[job].add_traffic(job_traffic);
}

void AttemptInputs::record_chunk(JobIndex job, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  interim_traffic_[job].received_bytes += size;
}

std::map<JobIndex, JobTraffic> AttemptInputs::get_interim_traffic() const {
  const std::scoped_lock lock(mutex_);
  return interim_traffic_;
}

void AttemptInputs::stop_fetches() {
  const std::scoped_lock lock(mutex_);
  for (std::stop_source& source : watched_sources_ | std::views::values) source.request_stop();
}

}  // namespace tercet
