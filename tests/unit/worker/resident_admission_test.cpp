#include <gtest/gtest.h>

#include "task/window_scan.h"
#include "worker/admission_queue.h"

namespace tercet {
namespace {

// Task 1 runs, and task 2 fits beside it only by evicting the resident outputs.
class ResidentAdmissionTest : public testing::Test {
 protected:
  void SetUp() override {
    add_part_task(1, "a");
    add_part_task(2, "a");
    ASSERT_EQ(admit_task(), 1);
    ASSERT_EQ(admit_task(), std::nullopt);
  }
  void add_part_task(TaskId id, const std::string& batch_id) {
    TaskAssignment assignment{.batch_id = batch_id, .order = id, .thread_count = 1};
    assignment.attempts = {{.name = {.id = id}, .memory_bytes = 30}};
    assignment.parts.emplace_back();
    queue_.add_task(assignment, now_);
  }
  std::optional<TaskId> admit_task() { return queue_.admit_task(now_, 60); }

  Clock::time_point now_;
  AdmissionQueue queue_{{.task_bytes = 100}, 2};
};

TEST_F(ResidentAdmissionTest, TaskWaitsForTheExporterOnlyUntilATimeout) {
  ASSERT_TRUE(queue_.try_reserve_part_bytes(1, 20));
  queue_.remove_task(1, now_);
  EXPECT_EQ(admit_task(), std::nullopt);
  now_ += 6s;
  EXPECT_EQ(admit_task(), 2);
}

TEST_F(ResidentAdmissionTest, ResidentOutputsDelayNoOtherBatch) {
  add_part_task(3, "b");
  EXPECT_EQ(admit_task(), 2);
  EXPECT_EQ(admit_task(), 3);
}

TEST(WindowAdmissionTest, WindowScansRunInTurnAndPartsOvertakeThem) {
  AdmissionQueue queue({.task_bytes = 100}, 2);
  for (const TaskId id : {1, 2, 3}) {
    TaskAssignment assignment{.batch_id = "a", .order = id, .thread_count = 1};
    assignment.attempts = {{.name = {.id = id}, .memory_bytes = 10}};
    if (id < 3) assignment.attempts[0].function = kWindowScanFunction;
    queue.add_task(assignment, {});
  }
  EXPECT_EQ(queue.admit_task({}), 1);
  EXPECT_EQ(queue.admit_task({}), 3);
  EXPECT_EQ(queue.admit_task({}), std::nullopt);
  queue.remove_task(1, {});
  EXPECT_EQ(queue.admit_task({}), 2);
}

}  // namespace
}  // namespace tercet
