#pragma once

namespace tercet {

// The function of a scan that reads one key range of the ordered segments, so that no other stage gains by sharing it.
inline constexpr const char* kWindowScanFunction = "sort.route_window";

}  // namespace tercet
