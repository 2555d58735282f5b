#pragma once

#include "base/types.h"

namespace tercet {

struct ScanLoad {
  double seconds = 0;  // Until the worker has scanned what it has.
  double records_per_second = 1;

  double estimate_end_seconds(double added_record_count) const {
    return seconds + added_record_count / records_per_second;
  }
};

struct ScanItem {
  double record_count = 0;
  std::vector<uint32_t> candidates;  // Indexes of ScanLoads. Not empty.
};

// Returns the candidate that would finish `item` first.
uint32_t find_earliest_candidate(const ScanItem& item, std::span<const ScanLoad> loads);

// Chooses a candidate for each item so that the workers end at nearly the same time, and adds the items to `loads`.
std::vector<uint32_t> balance_scan(std::span<const ScanItem> items, std::span<ScanLoad> loads);

}  // namespace tercet
