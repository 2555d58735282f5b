#pragma once

#include <cstdint>

namespace tercet {

// The counts of the keys with a hash of at most `max_hash`.
struct KeySample {
  uint64_t max_hash = UINT64_MAX;
  uint64_t key_count = 0;
  uint64_t live_key_count = 0;  // Those with a non-zero net count.

  bool is_complete() const { return max_hash == UINT64_MAX; }
  void add_key(bool is_live) {
    ++key_count;
    live_key_count += is_live ? 1 : 0;
  }
};

}  // namespace tercet
