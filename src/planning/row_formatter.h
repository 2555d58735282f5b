// Rows in a job's result.
#pragma once

#include "pages/output_column.h"
#include "planning/job.h"
#include "protocol/part.h"

namespace tercet {

// Formats the rows of a part as the objects of a result.
class RowFormatter {
 public:
  // `group_by` is that field of a grouped job. The columns of partition levels are omitted, as in an export's files.
  explicit RowFormatter(const PartLayout& layout, const Json& group_by = nullptr);
  Json format_row(std::span<const Word> row) const;

 private:
  Schema schema_;
  std::vector<OutputColumn> columns_;
  std::map<std::string, ColumnTerm> address_terms_;  // By column name. A masked address has its prefix length in JSON.
};

// Reads the field `limit`.
uint32_t read_row_limit(FieldReader& reader);
// Returns a result with `rows`. A preview keeps kMaxResultRowCount of them, and has `is_truncated`.
Json build_row_result(Json rows, bool is_preview);

}  // namespace tercet
