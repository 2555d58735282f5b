#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>

namespace tercet {

enum class DiskState : uint8_t {
  kUp,
  kFull,      // Its free space is below the reserve.
  kReadOnly,  // It refuses writes, but its copies count.
  kFailed,    // Its copies do not count.
};

inline constexpr std::array kDiskStateNames = {"up", "full", "read_only", "failed"};

// One disk of a worker.
struct DiskStatus {
  std::string path;
  DiskState state = DiskState::kUp;
  std::string error;         // For kReadOnly and kFailed.
  bool was_emptied = false;  // Since the worker started, it has found an empty directory in place of this disk.
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;

  const char* get_state_name() const { return kDiskStateNames.at(static_cast<size_t>(state)); }
};

// Returns the samples of a metric, by the name of the state.
inline std::map<std::string, double> count_disk_states(std::span<const DiskStatus> disks) {
  std::map<std::string, double> counts;
  for (const char* name : kDiskStateNames) counts[name] = 0;
  for (const DiskStatus& disk : disks) ++counts[disk.get_state_name()];
  return counts;
}

}  // namespace tercet
