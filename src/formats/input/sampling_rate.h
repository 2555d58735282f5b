// Decides, for any input with a sampling rate field, whether its counters are multiplied by that rate.
//
// An option decides if it is set. Otherwise the writer of the rows does: a collector that does not scale its counters
// gets them multiplied, and Tercet's own output is stored as written. If the writer is unknown, or can be either, a
// rate other than 0 and 1 is an error that names both options.
#pragma once

#include "formats/input/mapper.h"

namespace tercet {

struct SamplingRule {
  std::vector<size_t> field_indexes;  // The first one with a rate applies. Empty if counters are stored as written.
  bool is_undecided = false;
  std::string refusal;  // The error for a rate that is undecided.

  // Returns 1 for an unset or zero rate. Throws kInvalidInput if `text` is invalid, or undecided and above 1.
  Word parse_rate(std::string_view text, const FieldParser& parser) const {
    return is_null(text) ? 1 : parse_present_rate(text, parser);
  }

 private:
  Word parse_present_rate(std::string_view text, const FieldParser& parser) const;
};

// What the caller knows about the counters that it stores.
struct CounterOrigin {
  std::vector<std::string> column_names;  // Of the counters.
  std::string_view unapplied_rate_name;   // The field of a rate that the file's collector does not apply, if any.
  bool may_be_output = false;             // An export of the schema would have the same fields and notations.
};

// Selects the rate fields of `table`, and adds a note to `description` if counters are multiplied.
SamplingRule select_sampling_rule(Table& table, const CounterOrigin& origin, const InputOptions& options,
                                  MappingDescription& description);

// Returns true if a numeric column or field of this name counts packets or bytes.
bool is_counter_name(std::string_view name);

// Returns the word of a numeric `kind` times `rate`. Throws kInvalidInput if the type does not hold the product.
Word scale_counter(TypeKind kind, Word word, Word rate);

}  // namespace tercet
