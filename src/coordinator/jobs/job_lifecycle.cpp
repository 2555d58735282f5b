#include "coordinator/jobs/job_lifecycle.h"

#include "base/failpoint.h"

namespace tercet {
namespace {

constexpr std::array<std::string_view, 4> kOutcomeNames = {"succeeded", "failed", "refused", "aborted"};
// A streaming job waits this many stall timeouts for a client to reattach.
constexpr double kExporterTimeoutFactor = 10;
// After this long, the client of a committed export no longer delays a cancellation.
constexpr double kPublisherSilenceSeconds = 10;

}  // namespace

JobState get_next_state(JobState state, JobEvent event) {
  using enum JobState;
  switch (event) {
    case JobEvent::kPartsVerified:
      return state == kRunning ? kDelivering : state;
    case JobEvent::kPartsDelivered:
      return state == kDelivering ? kPublishing : state;
    case JobEvent::kPartLost:
      return state == kPublishing ? kDelivering : state;
    case JobEvent::kOutcomeDecided:
      return std::max(state, kEnding);
    case JobEvent::kOutcomeStored:
      return state == kEnding ? kEnded : state;
  }
  std::unreachable();
}

std::string get_outcome_name(OutcomeKind kind) { return std::string(kOutcomeNames.at(std::to_underlying(kind))); }

OutcomeKind parse_outcome_name(std::string_view name) {
  const auto* entry = std::ranges::find(kOutcomeNames, name);
  check_invariant(entry != kOutcomeNames.end(), "a stored report has state={}", name);
  return static_cast<OutcomeKind>(entry - kOutcomeNames.begin());
}

void JobLifecycle::end_job(JobOutcome outcome) {
  if (has_outcome()) return;
  outcome_ = committed_outcome_.value_or(std::move(outcome));
  apply_event(JobEvent::kOutcomeDecided);
}

void JobLifecycle::commit_result(Json result) { committed_outcome_ = JobOutcome{.result = std::move(result)}; }

void JobLifecycle::end_with_error(OutcomeKind kind, std::string_view message) {
  end_job({.kind = kind, .error = format_text("job \"{}\": {}", spec_->name, message)});
}

void JobLifecycle::check_round_budget(std::string_view round_name) {
  if (get_used_round_count() < spec_->round_budget) return;
  const std::string cause =
      has_retry_charge() ? format_text("retries repeated its full shuffle {} times, so ", charged_round_count_) : "";
  end_with_error(OutcomeKind::kAborted,
                 format_text("{}round \"{}\" would be round {}, past the budget of rounds={}", cause, round_name,
                             get_used_round_count() + 1, spec_->round_budget));
}

void JobLifecycle::open_round(std::string_view round_name) {
  check_round_budget(round_name);
  if (!has_outcome()) ++opened_round_count_;
}

void JobLifecycle::charge_retries(uint64_t repeated_shuffle_count, std::string_view last_failure) {
  if (state_ >= JobState::kPublishing || repeated_shuffle_count <= charged_round_count_) return;
  charged_round_count_ = std::min<uint64_t>(repeated_shuffle_count, spec_->round_budget - opened_round_count_);
  if (charged_round_count_ == repeated_shuffle_count) return;
  end_with_error(
      OutcomeKind::kAborted,
      format_text("retries repeated its full shuffle {} times, which is past the budget of rounds={}{}{}",
                  repeated_shuffle_count, spec_->round_budget, last_failure.empty() ? "" : ": ", last_failure));
}

void JobLifecycle::check_timeouts(const JobTimes& times) {
  const double exporter_timeout_seconds = kExporterTimeoutFactor * times.stall_timeout_seconds;
  if (times.exporter_silence_seconds > exporter_timeout_seconds ||
      (times.exporter_silence_seconds > 0 && evaluate_failpoint("job.expire_client"))) {
    end_with_error(OutcomeKind::kAborted,
                   format_text("no client has fetched its parts for {} seconds", exporter_timeout_seconds));
  }
  if (!committed_outcome_ && spec_->deadline_seconds > 0 &&
      (times.elapsed_seconds > spec_->deadline_seconds || evaluate_failpoint("job.expire_deadline"))) {
    end_with_error(OutcomeKind::kAborted, format_text("it passed deadline_seconds={}", spec_->deadline_seconds));
  }
}

void JobLifecycle::cancel_job(const JobTimes& times) {
  if (committed_outcome_ && state_ == JobState::kPublishing &&
      times.exporter_silence_seconds < kPublisherSilenceSeconds)
    return;
  end_with_error(OutcomeKind::kAborted, "cancelled");
}

}  // namespace tercet
