#include "record/filter_restriction.h"

#include <sstream>

#include "base/error.h"

namespace tercet {

std::string restrict_filter(std::string_view where, size_t column, std::span<const WordBounds> ranges) {
  std::string text = format_text("@{} '", column);
  for (const WordBounds range : ranges) text += format_text("{} {} ", range.minimum, range.maximum);
  return text.append("' ").append(where);
}

std::vector<ValueRange> parse_restriction_ranges(const std::string& text) {
  std::vector<ValueRange> ranges;
  std::istringstream stream(text);
  for (WordBounds range; !(stream >> std::ws).eof();) {
    stream >> range.minimum >> range.maximum;
    check_input(!stream.fail(), "{:.80?} is not a list of ranges", text);
    ranges.push_back({std::vector{range.minimum}, compute_successor({range.maximum})});
  }
  return ranges;
}

}  // namespace tercet
