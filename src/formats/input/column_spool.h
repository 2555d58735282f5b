#pragma once

#include <arrow/type_fwd.h>

#include <functional>
#include <memory>
#include <vector>

namespace tercet {

// Returns one batch with the columns of all `groups`, or null if all are null. Throws if their row counts differ.
std::shared_ptr<arrow::RecordBatch> join_columns(const std::vector<std::shared_ptr<arrow::RecordBatch>>& groups);

// Joins groups of columns that are decoded one after another, through temporary files under TMPDIR.
class ColumnSpool {
 public:
  // Calls `read_batch` until it returns null. Every group must have batches of the same row counts.
  void append_columns(const std::shared_ptr<arrow::Schema>& schema,
                      std::move_only_function<std::shared_ptr<arrow::RecordBatch>()> read_batch);
  // Returns the next batch with the columns of all groups, or null at the end.
  std::shared_ptr<arrow::RecordBatch> read_rows();

 private:
  std::vector<std::shared_ptr<arrow::RecordBatchReader>> groups_;
};

}  // namespace tercet
