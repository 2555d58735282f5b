// The results of a batch's jobs as one table. A job is an element of `jobs` in /v1/batches/ID/results?compact=1.
#pragma once

#include <functional>
#include <map>

#include "record/schema.h"

namespace tercet {

// Returns the size of a result's row with `columns`, as JSON text with long values.
uint64_t estimate_row_text_bytes(std::span<const Column> columns);

using JsonVisitor = std::function<void(const Json&)>;

// Visits each row of the job's result, as an object with only its own fields.
void visit_result_rows(const Json& job, const JsonVisitor& visit);
// Returns the names of those fields, even if the result has no row.
std::vector<std::string> list_result_fields(const Json& job);

struct ResultColumn {
  std::string name;
  bool has_numbers = false;  // These include strings, such as sums and "Infinity".
  bool has_other_values = false;

  bool is_numeric() const { return has_numbers && !has_other_values; }
};

// Produces one row at a time: every row repeats its job's fields, so the table can be far larger than the results.
class ResultTable {
 public:
  // On each call, `visit_jobs` visits the same jobs.
  ResultTable(const std::string& batch_id, std::function<void(const JsonVisitor&)> visit_jobs);

  const std::vector<ResultColumn>& get_columns() const { return columns_; }
  size_t get_row_count() const { return row_count_; }
  // Returns the size of the JSON text that the rows add to the results.
  uint64_t get_repeated_bytes() const { return repeated_bytes_; }
  // Each row is an object with every column, in order.
  void visit_rows(const JsonVisitor& visit) const;

 private:
  struct FieldColumns {
    std::string name;
    std::string number_name;  // If only some of the field's values are numbers: the column that has those alone.
  };

  std::function<void(const JsonVisitor&)> visit_jobs_;
  std::vector<ResultColumn> columns_;
  std::map<std::string, FieldColumns> columns_by_field_;
  Json empty_row_ = Json::object();
  size_t row_count_ = 0;
  uint64_t repeated_bytes_ = 0;
};

}  // namespace tercet
