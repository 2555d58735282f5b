#include "worker/admission_queue.h"

#include <gmock/gmock.h>

#include <random>

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AdmissionQueueTest : public testing::Test {
 protected:
  void add_task(TaskId id, const std::string& batch_id, uint64_t memory_bytes, TaskAssignment assignment = {}) {
    assignment.attempts = {{.name = {.id = id}, .memory_bytes = memory_bytes}};
    assignment.batch_id = batch_id;
    assignment.order = id;
    assignment.thread_count = 1;
    queue_.add_task(assignment, now_);
  }
  std::vector<TaskId> admit_tasks() {
    std::vector<TaskId> ids;
    while (const auto id = queue_.admit_task(now_)) ids.push_back(*id);
    return ids;
  }
  void finish_task(TaskId id, Duration run_time) { queue_.remove_task(id, now_ += run_time); }

  Clock::time_point now_;
  AdmissionQueue queue_{{.interactive_bytes = 10, .task_bytes = 100}, 2};
};

TEST_F(AdmissionQueueTest, SmallTaskDoesNotOvertakeLargeOne) {
  add_task(1, "a", 60);
  add_task(2, "a", 100);
  add_task(3, "a", 20);
  EXPECT_THAT(admit_tasks(), ElementsAre(1));
  finish_task(1, 1ms);
  EXPECT_THAT(admit_tasks(), ElementsAre(2));
}

TEST_F(AdmissionQueueTest, TaskWithAPlaceholderFollowsOthersAndLeavesMemoryForARecovery) {
  const TaskAssignment reader{
      .inputs = std::make_shared<std::vector<StageInput>>(1, StageInput{.sources = {{.attempt_id = 9}}}),
      .recovery_memory_bytes = 50};
  add_task(1, "a", 30, reader);
  add_task(2, "a", 30, reader);
  add_task(3, "a", 10);
  EXPECT_THAT(admit_tasks(), ElementsAre(3, 1));
  queue_.remove_placeholder(9, now_);
  EXPECT_THAT(admit_tasks(), ElementsAre(2));
}

TEST_F(AdmissionQueueTest, ScanBorrowsThePartMemoryOfABlockedReaderUntilItEnds) {
  add_task(1, "a", 50, {.parts = {{.expected_bytes = 40, .is_in_memory = true}}});
  EXPECT_THAT(admit_tasks(), ElementsAre(1));
  add_task(2, "a", 30, {.scan_units = {{}}});
  add_task(3, "a", 30, {.scan_units = {{}}});
  EXPECT_THAT(admit_tasks(), IsEmpty());
  const std::array<TaskId, 1> blocked_readers{1};
  EXPECT_EQ(queue_.admit_task(now_, 0, blocked_readers), 2);
  EXPECT_EQ(queue_.admit_task(now_, 0, blocked_readers), std::nullopt);
  EXPECT_FALSE(queue_.try_reserve_part_bytes(1, 21));
  finish_task(2, 1ms);
  EXPECT_THAT(admit_tasks(), IsEmpty());
  EXPECT_TRUE(queue_.try_reserve_part_bytes(1, 40));
  finish_task(1, 1ms);
  EXPECT_EQ(queue_.get_idle_bytes(), 60);
}

TEST_F(AdmissionQueueTest, RecoveryScanRunsWithoutTheOtherScansOfItsBatch) {
  add_task(1, "a", 10, {.scan_units = {{}}});
  add_task(2, "a", 10, {.is_recovery = true, .scan_units = {{}}, .lost_sources = {9}});
  EXPECT_THAT(admit_tasks(), ElementsAre(2));
  EXPECT_TRUE(queue_.is_blocked({.awaited_source = 9}));
  EXPECT_FALSE(queue_.is_blocked({.awaited_source = 8}));
  finish_task(2, 1ms);
  EXPECT_THAT(admit_tasks(), ElementsAre(1));
}

TEST_F(AdmissionQueueTest, InteractiveTaskRunsBesideFullMainPool) {
  add_task(1, "a", 100);
  EXPECT_THAT(admit_tasks(), ElementsAre(1));
  add_task(2, "b", 10, {.is_interactive = true});
  add_task(3, "c", 10, {.is_interactive = true});
  EXPECT_THAT(admit_tasks(), ElementsAre(2));
  EXPECT_THAT(admit_tasks(), IsEmpty());
}

TEST_F(AdmissionQueueTest, HigherPriorityRunsFirst) {
  add_task(1, "a", 100);
  add_task(2, "b", 100, {.priority = 1});
  EXPECT_THAT(admit_tasks(), ElementsAre(2));
}

TEST_F(AdmissionQueueTest, NewBatchesOvertakeBusyBatchButCannotStarveIt) {
  add_task(1, "nightly", 100);
  add_task(2, "nightly", 100);
  ASSERT_THAT(admit_tasks(), ElementsAre(1));
  finish_task(1, 1s);
  add_task(3, "nightly", 100);
  ASSERT_THAT(admit_tasks(), ElementsAre(2));
  now_ += 100ms;
  add_task(100, "100", 100);
  finish_task(2, 900ms);
  TaskId id = 100;
  for (; admit_tasks() == std::vector{id} && id < 1000; ++id) {
    add_task(id + 1, std::to_string(id + 1), 100);
    finish_task(id, 100ms);
  }
  EXPECT_GT(id, 100);
  EXPECT_LT(id, 125);
}

TEST_F(AdmissionQueueTest, WaitingPartsHoldBackTasksUntilTheyAreExported) {
  const TaskAssignment assignment{.parts = {{.expected_bytes = 40, .is_in_memory = true}}};
  add_task(1, "a", 30, assignment);
  add_task(2, "a", 30, assignment);
  ASSERT_THAT(admit_tasks(), ElementsAre(1));
  EXPECT_TRUE(queue_.try_reserve_part_bytes(1, 60));
  EXPECT_FALSE(queue_.try_reserve_part_bytes(1, 11));
  finish_task(1, 1ms);
  EXPECT_THAT(admit_tasks(), IsEmpty());
  queue_.release_part_bytes(60);
  EXPECT_THAT(admit_tasks(), ElementsAre(2));
  EXPECT_EQ(queue_.get_idle_bytes(), 30);
}

TEST_F(AdmissionQueueTest, PartsThatBlockOtherWorkMoveToTheDisk) {
  add_task(1, "a", 30);
  ASSERT_THAT(admit_tasks(), ElementsAre(1));
  ASSERT_TRUE(queue_.try_reserve_part_bytes(1, 60));
  finish_task(1, 1ms);
  add_task(2, "a", 50, {.parts = {{.is_in_memory = true}}});
  EXPECT_FALSE(queue_.select_preemption({}, now_ + 10s).spills_parts);
  add_task(3, "b", 10);
  EXPECT_TRUE(queue_.select_preemption({}, now_ + 2s).spills_parts);
}

TEST_F(AdmissionQueueTest, RecoveryStopsScansAndCancelsAReaderOnlyInADeadlock) {
  add_task(1, "a", 40);
  add_task(2, "a", 30);
  add_task(3, "a", 30, {.scan_units = {{}}});
  ASSERT_THAT(admit_tasks(), ElementsAre(1, 2, 3));
  add_task(4, "a", 50, {.is_recovery = true});
  const Preemption preemption = queue_.select_preemption(std::vector<TaskId>{1}, now_ + 2s);
  EXPECT_THAT(preemption.stopped_scans, ElementsAre(3));
  EXPECT_EQ(preemption.cancelled_reader, std::nullopt);
  EXPECT_EQ(queue_.select_preemption(std::vector<TaskId>{1, 2}, now_ + 2s).cancelled_reader, 2);
}

// A part that reuses a memory file reserves it before its task reads any input. Only finished parts can be spilled.
TEST_F(AdmissionQueueTest, RecoveryStartsWhateverMemoryABlockedReaderAndItsPartsHold) {
  std::mt19937 generator(1);
  const auto draw_size = [&](uint32_t max_size) -> uint32_t { return generator() % (max_size + 1); };
  const auto draw_parts = [&] {
    return std::vector<PartAssignment>{{.expected_bytes = draw_size(20), .is_in_memory = true}};
  };
  for (int iteration = 0; iteration < 1000; ++iteration) {
    SCOPED_TRACE(iteration);
    queue_ = AdmissionQueue({.task_bytes = 100}, 2);
    const int64_t finished_part_bytes = draw_size(20);
    add_task(1, "a", 10);
    add_task(2, "a", draw_size(40), {.parts = draw_parts()});
    ASSERT_THAT(admit_tasks(), ElementsAre(1, 2));
    ASSERT_TRUE(queue_.try_reserve_part_bytes(1, finished_part_bytes));
    finish_task(1, 1ms);
    ASSERT_TRUE(queue_.try_reserve_part_bytes(2, draw_size(40)));

    add_task(3, "a", draw_size(110), {.is_recovery = true, .parts = draw_parts()});
    if (!admit_tasks().empty()) continue;
    const Preemption preemption = queue_.select_preemption(std::vector<TaskId>{2}, now_ + 2s);
    if (preemption.spills_parts) queue_.release_part_bytes(finished_part_bytes);
    const bool is_deadlocked = admit_tasks().empty();
    ASSERT_EQ(preemption.cancelled_reader.has_value(), is_deadlocked);
  }
}

}  // namespace
}  // namespace tercet
