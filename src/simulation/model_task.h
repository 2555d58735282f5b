#pragma once

#include "simulation/model_exchange.h"
#include "worker/scan_unit_queue.h"

namespace tercet::simulation {

// An amount of each of a machine's resources, at their nominal speeds.
struct ResourceAmounts {
  double cpu_seconds = 0;
  double disk_seconds = 0;
  double link_bytes = 0;  // Received.
};

double compute_disk_seconds(const MachineModel& machine, double size, double extent_bytes = kMiB);

// A task that consumes resources instead of processing data. Its stages' parameters are encoded StageWork.
class ModelTask {
 public:
  struct StageWork {
    StageModel stage;
    double record_count = 0;                     // Of the dataset.
    std::map<JobIndex, double> partition_bytes;  // The size of one partition of a scan's output, by its job.
  };

  ModelTask(TaskAssignment assignment, const MachineModel& machine, ModelExchange& exchange);

  // Works until one of the resources that it needs is used up, and subtracts what it has used from `resources`.
  void use_resources(ResourceAmounts& resources, ServingState& own_machine);
  void add_run_time(double seconds);
  void cancel_attempt(AttemptId id);
  void replace_source(const SourceReplacement& replacement);

  const TaskAssignment& get_assignment() const { return assignment_; }
  ScanUnitQueue& get_scan_units() { return scan_units_; }
  bool is_reading() const { return reader_ && !reader_->is_finished(); }
  bool uses_disk() const { return assignment_.is_scan() || spill_seconds_per_byte_ > 0; }
  bool is_cancelled() const { return works_.empty(); }
  bool has_ended() const { return is_finished_ || is_cancelled(); }
  const Coverage& get_coverage() const { return coverage_; }
  // Returns the part of a scan attempt's output that is in its buffer, and whether that is all of it.
  std::pair<double, bool> get_buffered_output(AttemptId id) const;
  TaskProgress get_progress() const;
  std::vector<AttemptStatus> list_statuses() const;

 private:
  void scan_records(ResourceAmounts& resources);
  void receive_input(ResourceAmounts& resources, ServingState& own_machine);
  void compute_output(ResourceAmounts& resources);

  const TaskAssignment assignment_;
  const MachineModel& machine_;
  std::map<AttemptId, StageWork> works_;  // Excludes cancelled attempts.
  ScanUnitQueue scan_units_;
  std::optional<ModelReader> reader_;
  Coverage coverage_;  // Of the claimed units.
  double scanned_record_count_ = 0;
  double input_bytes_ = 0;
  double spill_seconds_per_byte_ = 0;  // Of the input, for each of the write and the read.
  double unwritten_spill_seconds_ = 0;
  double cpu_seconds_ = 0;
  double run_seconds_ = 0;
  double disk_wait_seconds_ = 0;
  double disk_wait_share_ = 0;  // Of the current step.
  bool is_finished_ = false;
};

}  // namespace tercet::simulation
