// Collectors omit the JSON keys of unset values. This tells those from keys that are misspelled, renamed or lost.
#pragma once

#include <atomic>

#include "formats/input/flow_row_reader.h"

namespace tercet {

// Thread-safe.
class AbsentKeyCheck {
 public:
  explicit AbsentKeyCheck(const FlowBinding& binding)
      : format_name_(binding.format.name), keys_(binding.checked_keys), observations_(keys_.size()) {}

  // Receives each row that is stored. Throws kInvalidInput if it lacks a key that every record has.
  void check_row(FlowRowReader& reader);
  // Adds a note for each column that got a default value. Throws kInvalidInput if no row had an unknown key.
  void finish_file(std::set<std::string>& notes) const;

 private:
  struct Observation {
    std::atomic<bool> was_present = false;
    std::atomic<bool> was_absent = false;
  };

  std::string_view format_name_;
  std::span<const CheckedKey> keys_;
  std::vector<Observation> observations_;  // By index in keys_.
};

}  // namespace tercet
