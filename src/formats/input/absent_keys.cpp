#include "formats/input/absent_keys.h"

#include <ranges>

namespace tercet {

void AbsentKeyCheck::check_row(FlowRowReader& reader) {
  for (auto [key, observation] : std::views::zip(keys_, observations_)) {
    const bool is_present = std::ranges::any_of(
        key.fields, [&](const auto& indexes) { return reader.read_untrimmed_field(indexes[0]).data() != nullptr; });
    check_input(is_present || key.kind != KeyKind::kRequired,
                "every record of a {} has this key; repair the record, or pass --set {}=VALUE for all records",
                format_name_, key.column_name);
    check_input(is_present || key.kind != KeyKind::kNumber,
                "the record's value can be 0 or lost; pass --optional {0} if the collector omits zeros, or repair the "
                "record, or pass --set {0}=VALUE for all records",
                key.column_name);
    std::atomic<bool>& flag = is_present ? observation.was_present : observation.was_absent;
    if (!flag) flag = true;  // Only the first write takes the cache line from the other threads.
  }
}

void AbsentKeyCheck::finish_file(std::set<std::string>& notes) const {
  for (const auto& [key, observation] : std::views::zip(keys_, observations_)) {
    if (!observation.was_absent) continue;
    check_input(observation.was_present || key.kind == KeyKind::kOptional,
                "no record of this {0} file has a key for the column {1}; pass --map {1}=FIELD or --set {1}=VALUE, "
                "or --optional {1} if it is unset in all records",
                format_name_, key.column_name);
    notes.insert(format_text("{} records have no key {}; stored as 0 or an empty string", format_name_, key.name));
  }
}

}  // namespace tercet
