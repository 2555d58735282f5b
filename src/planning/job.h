#pragma once

#include <set>

#include "base/error.h"
#include "record/prefix_table.h"
#include "task/task.h"

namespace tercet {

struct KeptRows;

// One job of a batch, with the common fields validated.
struct JobSpec {
  JobIndex index = 0;
  std::string name;
  std::string kind;
  std::string dataset;
  uint32_t round_budget = 3;
  std::string where;  // The job's own filter; empty selects every record.
  uint64_t seed = 0;
  double deadline_seconds = 0;    // 0 for none.
  int priority = 0;               // Higher runs first.
  bool has_parts = false;         // Whether the job has rows to export.
  Json fields;                    // An object with the fields that are particular to `kind`.
  std::string batch_where;        // The batch's filter for `dataset`. Scans apply it before any job's.
  uint64_t min_record_count = 0;  // If not 0, the plan calls PlanContext::record_selected_count.
  bool allows_expired = false;    // Whether the filters may start below the dataset's watermark.
  // The share of the dataset that remains after pruning by time. It depends on the layout, so it may size buffers and
  // tasks, but must not choose an estimator.
  double scanned_share = 1;
  PrefixTables tables;          // The batch's.
  bool is_incremental = false;  // Whether it may keep work for later batches, and use that of earlier ones.
  std::shared_ptr<const KeptRows> kept_rows;  // Set if an incremental sort keeps files.
  bool replaces_records = false;  // Whether the leader runs it to replace records of `dataset` with its output.

  bool has_filter() const { return !where.empty() || !batch_where.empty(); }
};

// Reads the members of a JSON object. Every failure throws kInvalidInput naming the field.
class FieldReader {
 public:
  explicit FieldReader(const Json& fields) : fields_(fields) {}

  // Returns `parse(value)`, and prefixes the message of its kInvalidInput with the field's name.
  template <class Parse>
  auto read_field(const std::string& name, Parse parse) {
    check_input(has_field(name), "field \"{}\" is required", name);
    try {
      return parse(fields_[name]);
    } catch (const Error& error) {
      throw_error(error.get_code(), "field \"{}\": {}", name, error.what());
    }
  }
  // A null value counts as absent.
  bool has_field(const std::string& name);
  // Without `default_value`, the field is required.
  std::string read_string(const std::string& name, std::optional<std::string> default_value = {});
  double read_number(const std::string& name, std::optional<double> default_value = {});
  uint64_t read_unsigned(const std::string& name, std::optional<uint64_t> default_value = {});
  bool read_boolean(const std::string& name, bool default_value);
  // Reads a number strictly between 0 and 1.
  double read_fraction(const std::string& name, std::optional<double> default_value = {});
  // Reads a non-empty array of strings.
  std::vector<std::string> read_strings(const std::string& name);
  // Returns the members that no call has asked for.
  Json get_unread_fields() const;
  void reject_unread_fields() const;

 private:
  const Json& fields_;
  std::set<std::string> read_names_;
};

}  // namespace tercet
