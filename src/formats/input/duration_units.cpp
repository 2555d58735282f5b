#include "formats/input/duration_units.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>

#include "base/error.h"
#include "formats/input/header_inference.h"

namespace tercet {
namespace {

std::optional<arrow::TimeUnit::type> find_unit_suffix(std::string_view column_name) {
  const std::vector<std::string> words = split_words(column_name);
  if (contains_word({"s", "sec", "secs", "seconds"}, words.back())) return arrow::TimeUnit::SECOND;
  if (contains_word({"ms", "msec", "millis", "milliseconds"}, words.back())) return arrow::TimeUnit::MILLI;
  if (contains_word({"us", "usec", "micros", "microseconds"}, words.back())) return arrow::TimeUnit::MICRO;
  if (contains_word({"ns", "nsec", "nanos", "nanoseconds"}, words.back())) return arrow::TimeUnit::NANO;
  return std::nullopt;
}

}  // namespace

void cast_durations(FieldBatch& batch, std::span<const ColumnField> columns) {
  std::map<size_t, arrow::TimeUnit::type> units;  // By field index.
  for (const auto& [name, field_index] : columns) {
    const arrow::Array* array = batch.find_array(field_index);
    if (array == nullptr || array->type_id() != arrow::Type::DURATION) continue;
    const auto unit = find_unit_suffix(name);
    check_input(unit.has_value(),
                "column \"{}\" reads a {}, but its name has no unit; end the name with _s, _ms, _us or _ns, or convert "
                "the field to numbers",
                name, array->type()->ToString());
    check_input(units.try_emplace(field_index, *unit).first->second == unit,
                "column \"{}\" reads a duration that another column reads in another unit; duplicate the field", name);
    const auto durations = arrow::compute::Cast(*array, arrow::duration(*unit));
    check_input(durations.ok(), "a duration is not a whole number in the unit of column \"{}\": {}", name,
                durations.status().message());
    batch.arrays[field_index] = *durations;
  }
}

}  // namespace tercet
