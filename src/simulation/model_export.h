#pragma once

#include <set>

#include "simulation/scenario.h"

namespace tercet::simulation {

// For how long each machine whose exported parts are unreachable has been down.
using DownSeconds = std::map<WorkerId, double>;

// What the client knows of the parts of the jobs that share one shuffle. See JobExport and LossCheck.
class ModelExport {
 public:
  void add_parts(uint32_t part_count) { part_count_ += part_count; }
  // Returns false if the part has a file already.
  bool try_record_file(uint32_t part, WorkerId machine);
  bool has_file(uint32_t part) const { return machines_.contains(part); }
  bool has_all_files() const { return machines_.size() == part_count_; }

  // Sets aside the files of the machines that are down, and returns the parts without a file.
  std::vector<uint32_t> verify_files(const DownSeconds& down_seconds);
  // Records the files of the machines that have returned since, and returns their parts unless those have new files.
  std::vector<uint32_t> restore_returned_files(const DownSeconds& down_seconds);
  // Returns whether the published export has lost parts, or nullopt while a machine that was down at the first call
  // may return.
  std::optional<bool> check_for_loss(const DownSeconds& down_seconds, double timeout_seconds);

 private:
  uint32_t part_count_ = 0;
  std::map<uint32_t, WorkerId> machines_;  // By part.
  std::map<WorkerId, std::vector<uint32_t>> absent_parts_;
  std::optional<std::set<WorkerId>> unverified_holders_;
  bool has_loss_ = false;
};

}  // namespace tercet::simulation
