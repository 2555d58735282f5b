// The results of a batch's jobs as one table.
#pragma once

#include <functional>
#include <map>

#include "record/schema.h"

namespace tercet {

// Returns the size of a result's row with `columns`, as JSON text with long values.
uint64_t estimate_row_text_bytes(std::span<const Column> columns);

// Produces one row at a time: every row repeats its job's fields, so the table can be far larger than the results.
class ResultTable {
 public:
  using Visitor = std::function<void(const Json&)>;

  // On each call, `visit_jobs` visits the same objects with `name`, `parameters` and, after a success, `result`.
  explicit ResultTable(std::function<void(const Visitor&)> visit_jobs);

  std::vector<std::string> list_columns() const;
  size_t get_row_count() const { return row_count_; }
  // Returns the size of the JSON text that the rows add to the results.
  uint64_t get_repeated_bytes() const { return repeated_bytes_; }
  // Each row is an object with every column.
  void visit_rows(const Visitor& visit) const;

 private:
  std::function<void(const Visitor&)> visit_jobs_;
  std::map<std::string, std::string> columns_by_field_;
  Json null_row_ = {{"job", nullptr}, {"parameters", nullptr}};
  size_t row_count_ = 0;
  uint64_t repeated_bytes_ = 0;
};

}  // namespace tercet
