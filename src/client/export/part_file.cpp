#include "client/export/part_file.h"

namespace tercet {

std::vector<Word> PartFile::get_position() const {
  std::vector<Word> position = partition_words;
  position.append_range(lower_bound);
  return position;
}

uint64_t sum_part_files(const PartFiles& files, uint64_t PartFile::* member) {
  uint64_t sum = 0;
  for (const PartFile& file : files) sum += file.*member;
  return sum;
}

void add_unmatched_retractions(UnmatchedRetractions& total, const UnmatchedRetractions& added) {
  total.count += added.count;
  for (const std::vector<Word>& example : added.examples) {
    if (total.examples.size() < kMaxUnmatchedExampleCount && !std::ranges::contains(total.examples, example))
      total.examples.push_back(example);
  }
}

}  // namespace tercet
