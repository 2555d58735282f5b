#pragma once

#include <string>

#include "base/feature_version.h"
#include "base/types.h"

namespace tercet {

// A member's record in etcd. docs/internals/formats.md says how to change it.
struct StoredWorker {
  WorkerId id = 0;
  uint64_t incarnation = 0;
  std::string name;
  std::string machine;
  std::string address;
  std::string data_directory;
  int32_t pid = 0;
  uint32_t thread_count = 0;
  uint64_t memory_cap_bytes = 0;
  uint64_t file_system_id = 0;
  uint32_t machine_core_count = 0;
  uint64_t machine_memory_bytes = 0;
  bool is_draining = false;
  SinceVersion<3> since_version_3;
  std::string rack;
  SinceVersion<4> since_version_4;
  int64_t down_milliseconds = 0;  // Of its current outage.
  SinceVersion<6> since_version_6;
  std::string release;  // Of its last run.
};

}  // namespace tercet
