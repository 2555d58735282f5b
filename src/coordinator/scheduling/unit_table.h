#pragma once

#include <set>

#include "protocol/worker_protocol.h"

namespace tercet {

// Records which attempts cover which units of a stage: ranges of segments in a scan, or tasks in a round.
//
// An attempt is running, then an output, then a *source*. Outputs never overlap. They become sources, which readers may
// use, once they cover every unit. A lost source leaves a *gap*, and a later attempt lies within one gap. So the
// outputs that fill a gap cover exactly its source's units, and a reader can use either that source or all of them.
class UnitTable {
 public:
  struct Attempt {
    WorkerId worker = 0;
    std::vector<uint32_t> units;
    double run_seconds = 0;  // Of an output.
  };
  // Ascending units, by the lost source of their gap, or by 0 before the stage has sources.
  using PendingUnits = std::map<AttemptId, std::set<uint32_t>>;
  struct Acceptance {
    bool is_accepted = false;
    std::map<AttemptId, WorkerId> displaced_outputs;  // Already removed from the table.
    std::vector<AttemptId> redundant_attempts;        // Running, although all their units have an output.
    AttemptId filled_gap = 0;                         // Set if `replacements` have just filled it.
    AttemptId replaced_source = 0;                    // Equals `filled_gap`, unless the source itself has returned.
    std::set<AttemptId> replacements;
  };

  explicit UnitTable(size_t unit_count) : units_(unit_count) {}

  // A unit is pending if it has no output or running attempt, and it is required or all outputs are.
  void set_unit_required(uint32_t unit, bool is_required);
  void set_outputs_required(bool are_required);

  // Returns whether an attempt that a worker offers can be used without wasting the work of others.
  bool can_adopt(std::span<const uint32_t> units, bool has_succeeded) const;
  void add_running_attempt(AttemptId id, WorkerId worker, std::vector<uint32_t> units);
  void set_running_units(AttemptId id, std::vector<uint32_t> units);
  // Ends a running attempt. It becomes an output if it covers more units than the outputs that it overlaps.
  Acceptance accept_attempt(AttemptId id, double run_seconds);
  void remove_attempt(AttemptId id);
  // Forgets all gaps. The table must have no attempt, and the stage no reader.
  void clear_sources();

  size_t get_unit_count() const { return units_.size(); }
  size_t get_covered_count() const { return covered_count_; }
  bool has_all_outputs() const { return covered_count_ == units_.size(); }
  bool has_sources() const { return has_sources_; }
  const PendingUnits& get_pending_units() const { return pending_units_; }
  const std::map<AttemptId, Attempt>& get_running_attempts() const { return running_attempts_; }
  const std::map<AttemptId, Attempt>& get_outputs() const { return outputs_; }
  // get_output and get_gap return 0 if there is none.
  AttemptId get_output(uint32_t unit) const { return units_[unit].output; }
  AttemptId get_gap(uint32_t unit) const { return units_[unit].gap; }
  bool has_gap(AttemptId source) const { return gaps_.contains(source); }
  // Returns the units of each gap, by its lost source.
  const std::map<AttemptId, std::vector<uint32_t>>& get_gaps() const { return gaps_; }
  bool is_unit_required(uint32_t unit) const { return units_[unit].is_required; }
  bool is_unit_running(uint32_t unit) const { return units_[unit].running_count > 0; }

 private:
  struct Unit {
    AttemptId output = 0;
    AttemptId gap = 0;
    uint16_t running_count = 0;
    bool is_required = false;
    bool is_pending = false;
  };
  void update_pending(uint32_t unit);
  bool is_within_one_gap(std::span<const uint32_t> units) const;
  bool are_covered(std::span<const uint32_t> units) const;
  void close_gap_if_filled(AttemptId gap, Acceptance& acceptance);

  std::vector<Unit> units_;
  std::map<AttemptId, Attempt> running_attempts_;
  std::map<AttemptId, Attempt> outputs_;
  std::map<AttemptId, std::vector<uint32_t>> gaps_;
  PendingUnits pending_units_;
  size_t covered_count_ = 0;
  bool are_outputs_required_ = false;
  bool has_sources_ = false;
};

}  // namespace tercet
