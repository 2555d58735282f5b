// The model of the shuffle: outputs that their machines serve at a limited rate, and readers that keep what they have.
#pragma once

#include <unordered_map>

#include "simulation/scenario.h"

namespace tercet::simulation {

struct RackUplink {
  double sendable_bytes = 0;  // In this step. A read may overdraw it.
  double sent_bytes = 0;      // Cumulative.
};

// What other workers see of a machine.
struct ServingState {
  RackUplink* uplink = nullptr;
  double uplink_receivable_bytes = 0;  // The machine's share in this step. A read may overdraw it.
  bool is_running = true;
  bool is_partitioned = false;
  // What the machine can still serve in this step. A read may overdraw them.
  double link_bytes = 0;
  double disk_seconds = 0;
  double served_bytes = 0;  // Cumulative.
};

struct ModelOutput {
  AttemptId id = 0;
  ServingState* machine = nullptr;
  Coverage coverage;
  bool exists = false;
  std::vector<PartitionRange> omitted_partitions;
  bool is_resident = false;
};

class ModelExchange {
 public:
  using Sources = std::vector<const ModelOutput*>;

  explicit ModelExchange(const Scenario& scenario) : scenario_(scenario) {}

  // Returns the disk time that a read of one of `source_count` sources takes beyond that of its bytes.
  double compute_overhead_seconds(size_t source_count) const;
  // The reference stays valid.
  ModelOutput& get_output(AttemptId id) { return outputs_[id]; }
  // Tasks with the same `inputs` share the result.
  std::shared_ptr<const Sources> resolve_sources(const std::shared_ptr<const std::vector<StageInput>>& inputs);

 private:
  const Scenario& scenario_;
  std::unordered_map<AttemptId, ModelOutput> outputs_;
  std::shared_ptr<const std::vector<StageInput>> resolved_inputs_;
  std::shared_ptr<const Sources> resolved_sources_;
};

// Reads one task's share of every source.
class ModelReader {
 public:
  // `disk_seconds_per_byte` is the cost of a read to a producer's disk at its nominal speed.
  ModelReader(ModelExchange& exchange, const TaskAssignment& task, double input_bytes, double disk_seconds_per_byte);

  // Reads whole sources until it has `max_bytes` or more, or until no unread source can serve. Returns the bytes read.
  double read_sources(ServingState& own_machine, double max_bytes);
  void replace_source(const SourceReplacement& replacement);
  // Throws kInternal if the reader is at its end without having read each input unit exactly once.
  bool is_finished() const;
  InputProgress get_progress() const;

 private:
  // Returns nullopt, and records why, if the source cannot be read now.
  std::optional<double> try_read_source(const ModelOutput& source, ServingState& own_machine);

  ModelExchange& exchange_;
  const StageId stage_;
  const Partition partition_;  // Its job is the ID of the reader's stage.
  const Coverage expected_coverage_;
  const double bytes_per_record_;
  const double disk_seconds_per_byte_;
  const double disk_seconds_per_source_;
  ModelExchange::Sources unread_sources_;  // Read from the back.
  std::vector<AttemptId> placeholders_;
  Coverage coverage_;
  InputProgress progress_;
};

}  // namespace tercet::simulation
