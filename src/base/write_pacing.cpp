#include "base/write_pacing.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "base/failpoint.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kSampleInterval = 100ms;
// Of the kernel's threshold for background writeback. The rest absorbs the writes between two samples.
constexpr double kMaxDirtyFraction = 0.8;
// A multiple of any cached page's size, so that truncation never clears a part of a page that a socket still holds.
constexpr off_t kTruncationStepBytes = 4 * kMiB;

std::atomic<bool> is_pacing_enabled = false;

bool is_dirty_limit_exceeded() {
  uint64_t dirty_page_count = 0;
  std::ifstream counters("/proc/vmstat");
  std::string name;
  for (uint64_t value = 0; counters >> name >> value;) {
    if (name == "nr_dirty") dirty_page_count = value;
    if (name == "nr_dirty_background_threshold") return dirty_page_count > kMaxDirtyFraction * value;
  }
  return false;
}

bool is_writeback_imminent() {
  static std::atomic<Clock::time_point> sample_time;
  static std::atomic<bool> is_imminent = false;
  if (const Clock::time_point now = Clock::now(); now - sample_time.load() >= kSampleInterval) {
    sample_time = now;
    is_imminent = is_dirty_limit_exceeded() || evaluate_failpoint("file.writeback_imminent");
  }
  return is_imminent;
}

}  // namespace

void set_write_pacing(bool is_enabled) { is_pacing_enabled = is_enabled; }
bool is_write_pacing_enabled() { return is_pacing_enabled; }

bool should_pace_write(int descriptor) {
  return is_pacing_enabled && is_thread_priority_lowered() &&
         (is_writeback_imminent() || (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0);
}

void truncate_in_steps(int descriptor) {
  if (!is_pacing_enabled) return;
  off_t size = lseek(descriptor, 0, SEEK_END) / kTruncationStepBytes * kTruncationStepBytes;
  while (size > 0 && ftruncate(descriptor, size) == 0) size -= kTruncationStepBytes;
}

}  // namespace tercet
