#pragma once

namespace tercet {

// The function of a scan that reads one key range of the ordered segments, so that no other stage gains by sharing it.
inline constexpr const char* kWindowScanFunction = "sort.route_window";
// Its BoundaryCache takes at most this share of the task memory, also between two such scans.
inline constexpr double kMaxBoundaryCacheShare = 0.12;

}  // namespace tercet
