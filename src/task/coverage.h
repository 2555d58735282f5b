#pragma once

#include "base/hash.h"

namespace tercet {

// An additive digest of a set of input units: the segments of a scan, or the tasks of a round. The digests of a
// stage's outputs sum to that of its input exactly when no unit is missing or repeated, except with probability 2^-64.
struct Coverage {
  uint64_t unit_count = 0;
  uint64_t record_count = 0;
  uint64_t id_hash_sum = 0;

  void add_unit(uint64_t id, uint64_t unit_record_count) { add_coverage({1, unit_record_count, mix_bits(~id)}); }
  // Adds the units of `other` as scanned for one slice, so that they do not stand in for those of another.
  void add_slice(const Coverage& other, uint64_t slice_index) {
    add_coverage({other.unit_count, other.record_count, other.id_hash_sum * (2 * slice_index + 1)});
  }
  void add_coverage(const Coverage& other) {
    unit_count += other.unit_count;
    record_count += other.record_count;
    id_hash_sum += other.id_hash_sum;
  }
  bool operator==(const Coverage&) const = default;
};

}  // namespace tercet
