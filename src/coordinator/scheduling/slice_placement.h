#pragma once

#include "coordinator/scheduling/scan_balancer.h"

namespace tercet {

// A worker builds and sends its tables once for each slice that it scans. So this leaves most items one candidate, such
// that each slice has few workers. The other items keep theirs, for balance_scan. Item i is in `slice_indexes[i]`.
void concentrate_slices(std::span<ScanItem> items, std::span<const uint32_t> slice_indexes,
                        std::vector<ScanLoad> loads);

}  // namespace tercet
