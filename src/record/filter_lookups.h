// Lookups in filters, such as `customer(dst_addr) = 'x'`. The leader replaces each with the addresses that it selects,
// as `dst_addr <<= @'...'`, so that a filter remains self-contained text and workers need no table to evaluate it.
// A lookup in a stored table instead becomes `@'REFERENCE' COLUMNS in (LABELS)`, which the workers evaluate.
#pragma once

#include <set>

#include "record/filter.h"
#include "record/prefix_table.h"

namespace tercet {

// A batch's filter is part of every scan task's assignment.
inline constexpr size_t kMaxExpandedBatchFilterBytes = 256 * kKiB;

// Returns `where` with a reference to its stored table in each lookup. Throws kInvalidInput if `tables` lacks one.
std::string resolve_stored_lookups(std::string_view where, const TableReferences& tables);
// Parses such a reference, which includes the table's name. Throws kInvalidInput.
std::pair<std::string, TableReference> parse_table_reference(const std::string& text);

class LookupExpander {
 public:
  explicit LookupExpander(const PrefixTables& tables) : tables_(tables) {}

  // Returns `where` without lookups in `tables`. Throws kInvalidInput if one is invalid, or if the result exceeds
  // `max_size`.
  std::string expand_filter(std::string_view where, size_t max_size = kMaxExpandedFilterBytes);

  struct Lookup {
    std::string table_name;
    std::set<std::string> labels;
    auto operator<=>(const Lookup&) const = default;
  };

 private:
  std::string replace_lookups(std::string_view where, size_t max_size);
  const std::string& get_address_set(const Lookup& lookup);

  const PrefixTables& tables_;
  std::map<std::string, PrefixIndex> indexes_;
  std::map<Lookup, std::string> address_sets_;
  std::map<std::string, std::string, std::less<>> filters_;  // Every job repeats the batch's filter.
  size_t added_bytes_ = 0;
};

}  // namespace tercet
