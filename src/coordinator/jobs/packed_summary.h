#pragma once

#include "coordinator/jobs/batch_records.h"

namespace tercet {

// A BatchSummary without its ID, in one allocation of a fifth of its size. This form is never stored.
class PackedSummary {
 public:
  PackedSummary() = default;
  explicit PackedSummary(BatchSummary summary);

  int64_t get_submit_unix_ms() const { return submit_unix_ms_; }
  BatchSummary unpack_summary(const std::string& id) const;

 private:
  Bytes bytes_;
  int64_t submit_unix_ms_ = 0;
};

}  // namespace tercet
