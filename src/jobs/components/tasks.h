// The messages between a components plan and its tasks.
#pragma once

#include "graph/link_sketch.h"
#include "task/scan_consumer.h"

namespace tercet {

inline constexpr size_t kMaxSharedGraphCount = 32;  // Jobs per scan: a netted link has two bits for each.
// Holds the (root, device) rows of the components that a round has completed.
inline constexpr uint32_t kMemberPartition = 0xFFFF0000;
// Holds the net record count of each filter of a scan, as one vector<int64_t> per thread.
inline constexpr uint32_t kRecordCountPartition = 0xFFFF0001;

struct GraphParameters {
  std::vector<uint32_t> link_words;  // The words of both columns.
  std::vector<WordBounds> bounds;    // Per word of a device.
  uint64_t seed = 0;
  bool has_membership = false;
  bool counts_records = false;

  size_t get_width() const { return bounds.size(); }
};

// Returns the index of an unordered pair of groups.
constexpr uint32_t get_pair_index(uint32_t first, uint32_t second) {
  return std::max(first, second) * (std::max(first, second) + 1) / 2 + std::min(first, second);
}
constexpr uint32_t get_pair_count(uint32_t group_count) { return get_pair_index(0, group_count); }

struct LinkScanParameters {
  GraphParameters graph;
  std::vector<std::string> filters;  // One per job; filter i is bit i of a link's mask.
  uint64_t cache_bytes = 0;
  // The link scan routes a link to the partition of its devices' groups, through buffers of this total size.
  uint32_t group_count = 1;
  uint64_t buffer_bytes = 0;
  bool hashes_links = false;  // Whether a hash of both devices chooses among the same partitions instead.
  // The sketch scan writes its devices to partition 0, and column c to partition 1 + c.
  LinkSketchShape shape;
  uint32_t first_column = 0;
  uint32_t column_count = 0;
};

// Returns the size of the last step's table for an estimated `device_count`.
constexpr uint64_t add_device_margin(uint64_t device_count) { return device_count * 5 / 4 + 64; }

// One job's work in one task: reads graph rows, then contracts or completes them.
struct MergeStep {
  PartitionRange input;
  uint64_t device_count = 0;      // Expected in the input.
  uint64_t max_device_count = 0;  // The size of the DeviceForest. With 0, the last step uses contract_ranges.
  uint64_t row_count = 0;         // Expected in the input of the last step.
  bool eliminates_devices = false;
  // The output is divided by owner among these partitions. With none, the step completes every component.
  uint32_t first_partition = 0;
  uint32_t partition_count = 0;
  bool sends_pins = false;
};

// The stage parameters of every round. A task's parameters are a vector<MergeStep>.
struct MergeParameters {
  GraphParameters graph;
  StageId input = 0;
  std::vector<StageId> member_inputs;  // Rounds that have written kMemberPartition.
  uint64_t member_root_count = 0;      // In those partitions.
  uint32_t part_count = 1;             // Of the membership.
  uint64_t buffer_bytes = 0;           // Of the output.
  uint64_t cache_bytes = 0;            // In the netting round.
  // In the sketch round.
  LinkSketchShape shape;
  std::vector<StageId> column_inputs;
};

// A task reports one of these per step.
struct MergeReport {
  ComponentSummary summary;
  uint64_t row_count = 0;     // Written.
  uint64_t link_count = 0;    // The rows among them that have two devices.
  uint64_t pinned_count = 0;  // Bounds the devices that the step owned and did not eliminate.
  SketchFailure sketch_failure = SketchFailure::kNone;
  std::optional<int64_t> net_record_count;  // From the first task that reads a scan, if it counts records.
};

std::unique_ptr<ScanConsumer> create_link_scan(TaskContext& context);
// Nets the links of the partition with the task's index, and runs one step for each filter of the scan.
Bytes net_links(TaskContext& context);
Bytes merge_graphs(TaskContext& context);
// Sorts the labelled devices of the PartitionRange in its parameters into a part.
Bytes sort_members(TaskContext& context);
std::unique_ptr<ScanConsumer> create_link_sketch_scan(TaskContext& context);
// Decodes the sketches, and runs the task's one step on the spanning forest that they yield.
Bytes decode_sketches(TaskContext& context);

// Returns the memory of one scan thread, less its cache and its buffers or sketches.
size_t get_link_scan_memory_bytes(const Schema& schema, std::span<const std::string> filters);
// Returns the memory of the netting phase, less its cache and sorter.
size_t get_netting_memory_bytes(size_t width);
std::vector<WordBounds> get_link_bounds(const GraphParameters& graph, size_t job_count);
// Returns the memory of a step, less its output and its DeviceForest or contract_ranges.
size_t get_step_memory_bytes(size_t width);
// Returns the least memory with which the last step can write the membership.
size_t get_labelling_memory_bytes(size_t width, size_t thread_count, size_t part_count);

}  // namespace tercet
