// Keeps a disk's queue short while small ingests wait for their fsyncs. A disk serves requests in order, so an fsync
// takes as long as several passes through all the bytes in flight; see journal/design/ingest-latency.md.
#pragma once

#include <atomic>

#include "base/types.h"

namespace tercet {

// The most that a paced thread has in flight.
inline constexpr size_t kPacedWriteBytes = 64 * kKiB;

// Process-wide. Pacing is off by default, because it costs bulk writes part of the disk's throughput.
void set_write_pacing(bool is_enabled);
bool is_write_pacing_enabled();

// Returns whether the calling thread must write to `descriptor` in pieces, and wait for the disk after each. That
// applies to threads with a lowered priority: always for direct I/O, and for cached writes once the kernel is about to
// start its own writeback, which would fill the queue. Failpoint: file.writeback_imminent.
bool should_pace_write(int descriptor);

// To be called before a file's last descriptor is closed. While pacing is enabled, frees the file's blocks in steps,
// since a file system that discards them would block the disk for the whole file. Ignores errors.
void truncate_in_steps(int descriptor);

// Counts paced bytes for the process's metrics.
inline std::atomic<uint64_t> total_paced_bytes = 0;

}  // namespace tercet
