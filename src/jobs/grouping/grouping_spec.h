// A grouped job moves *rows*: key words, then value words. A value is an encoded i64, and rows with equal keys add up.
//
// The key of a *group row* is the group's terms. The key of an *item row* continues with an item of the group: a tuple
// of `distinct`, a value of the percentiles' column, or a time bin of `sum_per`. The values are the net count, the
// sums, and in a group row the distinct count. A sum is divided into *limbs*: sums of bit ranges of the column, narrow
// enough that the whole dataset cannot overflow one.
#pragma once

#include "planning/plan.h"
#include "record/literal.h"
#include "record/value.h"

namespace tercet {

using Row = std::span<const Word>;
using GroupSink = std::function<void(Row)>;

// A count or a sum in the output.
struct Figure {
  uint32_t first_value = 0;
  uint32_t limb_count = 1;
  bool is_sum = false;
};

struct RowLimit {
  Figure figure;
  uint32_t row_count = 0;
  uint32_t prefix_word_count = 0;  // Of `limit_per`.
};

struct GroupingSpec {
  JobIndex job = 0;
  std::vector<WordBounds> group_bounds;
  std::vector<WordBounds> item_bounds;
  std::vector<WordBounds> value_bounds;  // Of a group row.
  uint32_t limb_bit_count = 0;
  std::vector<Figure> figures;
  bool has_distinct_count = false;
  std::optional<RowLimit> limit;
  std::vector<Decimal> percentiles;
  uint64_t bin_count = 0;         // Of `sum_per`.
  uint64_t slice_rank_count = 0;  // See group_pieces.h. 0 if no group can be split.

  size_t get_key_word_count(bool has_items) const { return group_bounds.size() + (has_items ? item_bounds.size() : 0); }
  size_t get_value_count(bool has_items) const { return value_bounds.size() - (has_items && has_distinct_count); }
  std::vector<WordBounds> list_row_bounds(bool has_items) const;
  Int128 compute_figure(Figure figure, Row values) const {
    Uint128 total = 0;
    for (size_t limb = figure.limb_count; limb-- > 0;)
      total = (total << limb_bit_count) + decode_i64(values[figure.first_value + limb]);
    return static_cast<Int128>(total);
  }
};

// A bit range of a column's value. The highest limb of a column with negative values is signed.
struct Limb {
  uint32_t source_word = 0;
  uint32_t shift = 0;
  Word zero_word = 0;  // The encoding of 0 in the column's type.
  Word mask = 0;

  Word extract_value(Word word) const {
    return static_cast<Word>(static_cast<int64_t>(word - zero_word) >> shift) & mask;
  }
};

// How a scan derives rows from records.
struct RecordMapping {
  std::string where;
  TermSet terms;
  std::vector<uint32_t> key_words;  // In a TermBlock.
  std::vector<Limb> limbs;
};

struct GroupedJob {
  GroupingSpec spec;
  RecordMapping source;
  PrefixTables tables;
  std::vector<ColumnTerm> group_terms;
  std::vector<ColumnTerm> item_terms;
  size_t prefix_term_count = 0;  // Of `limit_per`.
  Word first_bin_time = 0;       // Of `sum_per`.
  Schema output_schema;
  bool has_parts = false;
};

// Returns whether a totals job with these unvalidated fields exports its rows.
bool has_totals_parts(const Json& fields);
// Parses a totals job or a grouped percentiles job. Throws kInvalidInput naming the field.
GroupedJob parse_grouped_job(const JobSpec& job, const DatasetProfile& dataset);

PlanningResult plan_grouped_jobs(std::span<const JobSpec> jobs, const DatasetProfile&, const ClusterProfile&);
TaskFunctionTable list_grouping_task_functions();

}  // namespace tercet
