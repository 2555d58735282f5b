// A group of components jobs that share their scan and their rounds.
#pragma once

#include "jobs/components/tasks.h"
#include "planning/plan.h"

namespace tercet {

enum class ComponentsMethod : uint8_t {
  kSingle,           // One worker nets the links and completes the components.
  kForests,          // Net links by pair of device groups; merge the spanning forests.
  kTwoLevelForests,  // kForests with a middle round that merges the forests by pair of four blocks.
  kContraction,      // kForests with middle rounds that eliminate devices.
  kSketches,
};

// Sizes that follow from the dataset and the cluster. Counts are upper estimates, and steer only cost.
struct GraphProfile {
  GraphParameters graph;
  Schema schema;
  ColumnType device_type;
  ClusterProfile cluster;
  double record_count = 0;
  double device_count = 0;
  double link_count = 0;

  // Returns the size of a link on the network.
  double get_link_bytes() const;
  // Returns the number of link rows after each worker has combined its repeated links.
  double get_routed_row_count() const;
  // Returns the number of tasks that `row_count` rows justify, given that each sends a request to every worker.
  uint32_t choose_task_count(double row_count) const;
  uint32_t choose_group_count() const;
  // Returns the memory of a task that runs on every thread of a worker and leaves room for other plans.
  uint64_t get_shared_task_bytes() const;
  // Returns the number of devices in the table of a step that has `memory_bytes` in all.
  uint64_t get_device_capacity(uint64_t memory_bytes) const;
  uint64_t get_buffer_bytes(uint32_t partition_count) const;
  // Returns the most partitions whose buffers fit a task.
  uint32_t get_max_partition_count() const;
  // These return among how many tasks, or threads of one task, the membership should be sorted.
  uint32_t choose_part_count() const;
  uint32_t choose_sort_thread_count() const;
  // Returns the number of sketch columns that one scan can hold; 0 if sketches do not fit.
  uint32_t get_pass_column_count(const LinkSketchShape& shape, const std::string& where) const;
};

struct ComponentsPlan {
  GraphProfile profile;
  ComponentsMethod method = ComponentsMethod::kForests;
  bool is_forced = false;    // By the "plan" field.
  uint32_t round_count = 0;  // At most; includes the fallback, but not the round that sorts the parts.
  std::vector<JobIndex> jobs;
  std::vector<std::string> filters;
  // With kSketches, which has one job.
  LinkSketchShape shape;
  std::optional<ComponentsMethod> fallback_method;
  uint32_t part_count = 1;  // Of the membership. Several parts are sorted in a round of their own.
};

inline constexpr size_t kSketchCacheBytes = 512 * kKiB;
// Below this, one worker merges the devices in less time than another round takes.
inline constexpr double kMinContractedDeviceCount = 200000;

void run_components_plan(const ComponentsPlan& plan, PlanContext& context);

}  // namespace tercet
