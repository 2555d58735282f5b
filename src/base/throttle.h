// Rate limits that give the processes of a local cluster the disks and links of separate machines. They are compiled
// only with the CMake option TERCET_FAILPOINTS. bench/throttles.py writes two files in TERCET_THROTTLE_DIRECTORY, at
// any time after the processes have started:
//   devices   An array of rates and counters. All processes map it, so they share each device, and a rate can change.
//   topology  Lines that assign devices, by index, to the loopback address of a process:
//               HOST disk DEVICE "PREFIX"             for the files whose path starts with PREFIX; the first match
//               counts HOST link SEND_DEVICE RECEIVE_DEVICE  for a machine's link, or a rack's uplink
// No read is served by the page cache. A transfer between two listed hosts passes the links that only one of them has.
// Threads share a device equally.
#pragma once

#include <stop_token>

#include "base/file.h"

namespace tercet {

enum class TransferDirection : uint8_t { kSend, kReceive };

#ifdef TERCET_FAILPOINTS
// Call it before the first thread starts.
void set_throttled_host(const std::string& host);
bool is_disk_throttled(const File& file);

// Each of these blocks for the time that the devices take.
void throttle_read(const File& file, uint64_t size);
void throttle_write(const File& file, uint64_t size);
// For a read into the page cache. throttle_read then ignores `file`, until reset_preload is called for its descriptor.
void throttle_preload(const File& file, uint64_t size);
void reset_preload(int descriptor);
// Only the client of a connection calls it, for both ends, so that no server's event loop blocks.
void throttle_transfer(int socket_descriptor, TransferDirection direction, uint64_t size,
                       const std::stop_token& stop_token);
#else
inline void set_throttled_host(const std::string& /*host*/) {}
inline bool is_disk_throttled(const File& /*file*/) { return false; }
inline void throttle_read(const File& /*file*/, uint64_t /*size*/) {}
inline void throttle_write(const File& /*file*/, uint64_t /*size*/) {}
inline void throttle_preload(const File& /*file*/, uint64_t /*size*/) {}
inline void reset_preload(int /*descriptor*/) {}
inline void throttle_transfer(int /*socket_descriptor*/, TransferDirection /*direction*/, uint64_t /*size*/,
                              const std::stop_token& /*stop_token*/) {}
#endif

}  // namespace tercet
