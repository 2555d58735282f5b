#pragma once

#include "jobs/sort/sort_spec.h"
#include "jobs/top/tasks.h"

namespace tercet {

struct TopJob {
  SortJob sort;
  Schema schema;
  uint32_t limit = 0;  // A preview computes one row more than it returns.
  bool is_descending = false;
  bool is_preview = false;

  const SortOutput& get_output() const { return sort.spec.outputs.front(); }
  Word get_inversion_mask() const { return is_descending ? ~Word{0} : 0; }
  size_t get_key_word_count() const { return sort.spec.get_word_count() - (sort.spec.is_net ? 1 : 0); }
};

// Throws kInvalidInput naming the field.
TopJob parse_top_job(JobSpec job, const DatasetProfile& dataset);
// Ends the job with the rows of the complete `report`.
void finish_top_job(PlanContext& context, const TopJob& job, const TopReport& report);

}  // namespace tercet
