#include <gtest/gtest.h>

#include <random>

#include "coordinator/jobs/stage_meter.h"
#include "coordinator/scheduling/usage_meter.h"

namespace tercet {
namespace {

constexpr std::array<uint64_t, 4> kTaskBytes = {10, 200, 3000, 40'000};
const RoundSpec kShuffle{.jobs = {0}, .full_shuffle_jobs = {0}};

AttemptTraffic make_traffic(uint64_t size) { return {{0, {.received_bytes = size}}}; }

// One shuffle under random progress, losses, checkpoints and failovers, with the bytes that it really repeated.
class FaultyShuffle {
 public:
  explicit FaultyShuffle(uint64_t seed) : random_(seed) {
    start_leader();
    while (!std::ranges::all_of(tasks_, &Task::is_reported)) run_step();
  }

  uint64_t measure_retry_bytes() { return measure_stage().jobs.at(0).retry_bytes; }

  uint64_t discarded_bytes = 0;
  uint64_t max_charged_bytes = 0;  // The whole inputs of the discarded attempts that a checkpoint had listed.

 private:
  struct Task {
    AttemptId id = 0;  // 0 without an attempt.
    bool has_permit = false;
    uint64_t read_bytes = 0;
    bool is_reported = false;
  };

  AttemptStatus describe_attempt(uint32_t index) const {
    return {.name = {.id = tasks_[index].id, .units = {index}}, .traffic = make_traffic(tasks_[index].read_bytes)};
  }

  StageMeasurement measure_stage() {
    RoundUsage usage = usage_meter_->measure_usage();
    usage.jobs[0].input_bytes = std::ranges::fold_left(kTaskBytes, uint64_t{0}, std::plus());
    usage.end_unix_ms = std::ranges::all_of(tasks_, &Task::is_reported) ? 1 : 0;
    stage_meter_->update_usage(usage);
    return stage_meter_->build_ledger_measurement();
  }

  void discard_attempt(uint32_t index) {
    discarded_bytes += tasks_[index].read_bytes;
    max_charged_bytes += tasks_[index].has_permit ? kTaskBytes[index] : 0;
    tasks_[index] = {};
  }

  void start_leader() {
    usage_meter_ = std::make_unique<UsageMeter>(StageDefinition{
        .task_parameters = std::vector<Bytes>(tasks_.size()), .unmeasured_attempts = checkpoint_.unmeasured_attempts});
    stage_meter_ = std::make_unique<StageMeter>(kShuffle, checkpoint_, nullptr);
    for (uint32_t index = 0; index < tasks_.size(); ++index) {
      if (random_() % 3 == 0) discard_attempt(index);  // Its worker died with the leader.
      usage_meter_->set_lost_traffic(tasks_[index].id, std::nullopt);
      if (tasks_[index].is_reported) usage_meter_->record_result(0, describe_attempt(index), true);
    }
  }

  void write_checkpoint() {
    checkpoint_ = measure_stage();
    for (const auto& [id, attempt] : checkpoint_.unmeasured_attempts) usage_meter_->grant_permit(id);
    for (Task& task : tasks_) task.has_permit |= checkpoint_.unmeasured_attempts.contains(task.id);
  }

  void run_step() {
    const uint32_t index = random_() % tasks_.size();
    Task& task = tasks_[index];
    const uint64_t action = random_() % 20;
    if (action == 0) return start_leader();
    if (action < 4) return write_checkpoint();
    if (task.is_reported) return;
    if (task.id == 0) {
      task.id = ++last_id_;
      usage_meter_->track_attempt(task.id, index, InputPermit::kWithheld);
    } else if (action == 4) {
      usage_meter_->set_lost_traffic(task.id, make_traffic(random_() % (task.read_bytes + 1)));
      discard_attempt(index);
    } else if (action == 5) {
      usage_meter_->record_unused_attempt(describe_attempt(index));
      discard_attempt(index);
    } else if (!task.has_permit) {
      usage_meter_->track_attempt(task.id, index, InputPermit::kWithheld);
      usage_meter_->request_permit(task.id, action % 2 == 0);
    } else {
      task.read_bytes += kTaskBytes[index] / 2;
      task.is_reported = task.read_bytes == kTaskBytes[index];
      if (task.is_reported) usage_meter_->record_result(0, describe_attempt(index), true);
    }
  }

  std::mt19937_64 random_;
  std::array<Task, kTaskBytes.size()> tasks_;
  AttemptId last_id_ = 0;
  StageMeasurement checkpoint_;
  std::unique_ptr<UsageMeter> usage_meter_;
  std::unique_ptr<StageMeter> stage_meter_;
};

TEST(RetryBoundTest, ChargesEachDiscardedAttemptBetweenItsTrafficAndItsWholeInput) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    FaultyShuffle shuffle(seed);
    ASSERT_GE(shuffle.measure_retry_bytes(), shuffle.discarded_bytes) << "seed=" << seed;
    ASSERT_LE(shuffle.measure_retry_bytes(), shuffle.max_charged_bytes) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace tercet
