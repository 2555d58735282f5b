#pragma once

#include "record/block.h"

namespace tercet {

// Planner statistics of a set of records, built at ingest. They ignore signs, and only steer the choice of a plan.
struct RecordSummary {
  std::vector<WordBounds> bounds;       // Per word; empty until a block is added.
  std::vector<Bytes> column_registers;  // Per column: a HyperLogLog of its values; empty for u8, u16 and timestamp.
  Bytes pair_registers;                 // A HyperLogLog of the unordered pairs of the first two columns.

  // Returns the summary, without bounds, of a hypothetical link log with these distinct counts.
  static RecordSummary assume_graph(double device_count, double link_count);

  void add_block(const Schema& schema, BlockView& block);
  void merge_summary(const RecordSummary& other);
  // For the summary of an earlier or later schema of the same dataset: adds the defaults, or removes the later columns.
  void convert_to_schema(const Schema& schema);
  // Estimates the number of distinct values in the union of `column_indexes`, which have one type. The standard
  // error is about 5%. Returns infinity for a column without registers.
  double estimate_value_count(std::span<const size_t> column_indexes) const;
  // Returns infinity if the first two columns cannot form a link.
  double estimate_pair_count() const;
};

}  // namespace tercet
