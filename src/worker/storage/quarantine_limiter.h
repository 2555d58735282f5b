#pragma once

#include <atomic>
#include <optional>

#include "base/file.h"

namespace tercet {

// Measures the quarantine directory, and deletes its files early if the disk is needed.
class QuarantineLimiter {
 public:
  explicit QuarantineLimiter(Path directory) : directory_(std::move(directory)) {}

  // Thread-safe. The quarantine may take half of the space beyond `headroom_bytes`. With nullopt, it has no limit.
  void set_headroom(std::optional<uint64_t> headroom_bytes) { headroom_bytes_ = headroom_bytes.value_or(kNoLimit); }
  // Thread-safe. Returns the last measured size.
  uint64_t get_size() const { return size_; }
  // Measures the size and applies the limit, unless it has done so recently.
  void apply_limit();

 private:
  static constexpr uint64_t kNoLimit = UINT64_MAX;

  bool is_limit_exceeded(uint64_t size) const;

  const Path directory_;
  std::atomic<uint64_t> headroom_bytes_ = kNoLimit;
  std::atomic<uint64_t> size_ = 0;
  Clock::time_point due_time_;
};

}  // namespace tercet
