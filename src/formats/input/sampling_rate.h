// Decides, for any input with a sampling rate, whether its counters are multiplied by that rate, and multiplies them.
//
// An option decides if it is set. Otherwise the writer of the rows does: a collector that does not scale its counters
// gets them multiplied, and Tercet's own output is stored as written. If the writer is unknown, or can be either, a
// rate other than 0 and 1 is an error that names both options. So is a rate in a row with a column of unknown role.
#pragma once

#include <atomic>

#include "formats/input/counter_names.h"
#include "formats/input/mapper.h"

namespace tercet {

// Of `population` packets, `sample_size` were counted. The fraction is reduced.
struct SamplingRate {
  Word population = 1;
  Word sample_size = 1;

  bool operator==(const SamplingRate&) const = default;
  bool is_sampled() const { return population != sample_size; }
};

// A column whose values come from the file.
struct SampledColumn {
  std::string name;
  std::string field_name;
  TypeKind kind = TypeKind::kU64;
  size_t word_index = 0;
  std::optional<ColumnRole> role;  // By default, it follows from the names.
  std::optional<size_t>
      optional_field_index;  // If this field is unset, the column has its default, which is not scaled.
};

// What the caller knows about the values that it stores.
struct CounterOrigin {
  std::vector<SampledColumn> columns;
  std::string_view unapplied_rate_name;  // The field of a rate that the file's collector does not apply, if any.
  bool may_be_output = false;            // An export of the schema would have the same fields and notations.
};

// Thread-safe.
class SamplingRule {
 public:
  using FieldTexts = std::span<const std::span<const std::string_view>>;  // By field index, then row.

  SamplingRule() = default;
  // Selects the sampling fields of `table`, and adds a note to `description` if counters are multiplied.
  SamplingRule(Table& table, const CounterOrigin& origin, const InputOptions& options, MappingDescription& description);

  // Returns false if all values are stored as written.
  bool is_active() const { return !fields_.empty(); }
  // Returns the fields whose texts read_rate and scale_row need.
  std::vector<size_t> list_field_indexes() const;
  // Throws kInvalidInput if the row's rate is invalid, or undecided and not 1. `field_index` is the field at fault, or
  // else the one with the rate.
  SamplingRate read_rate(FieldTexts texts, size_t row, const FieldParser& parser, size_t& field_index) const;
  // Multiplies the counters of the record at `words`. Throws kInvalidInput for an overflow or a column of unknown role.
  void scale_row(SamplingRate rate, FieldTexts texts, size_t row, Word* words, size_t stride) const;
  // Returns the error for a rate that is undecided.
  const std::string& get_refusal() const { return refusal_; }
  // Adds the rates that only later JSON records had to `description`.
  void finish_file(MappingDescription& description) const;

 private:
  struct Field {
    size_t index = 0;
    size_t element_index = 0;  // In kElements.
    bool is_undecided = false;
    bool is_collector_rate = false;  // It is first, and a rate in it overrides the others.
    bool is_late = false;            // It receives the JSON keys that the first records lack.
  };

  void classify_columns(const CounterOrigin& origin, const InputOptions& options);
  std::string describe_scaling(std::string_view field_name) const;

  std::vector<Field> fields_;
  std::vector<SampledColumn> counters_;
  std::vector<std::string> unknown_names_;
  bool has_traffic_ = false;
  std::string counter_names_;
  std::string refusal_;
  std::shared_ptr<std::atomic<bool>> has_late_rate_ = std::make_shared<std::atomic<bool>>();
};

// Throws kInvalidInput unless --scale-column and --no-scale-column name distinct numeric columns of `schema`.
void validate_scaled_columns(const Schema& schema, const InputOptions& options);

}  // namespace tercet
