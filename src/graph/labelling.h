#pragma once

#include "graph/device.h"
#include "graph/row_buffer.h"

namespace tercet {

// Calls `visit(root, device)` for each row.
void visit_members(const RowSource& members, size_t width, auto visit) {
  std::vector<Word> member(2 * width);
  members([&](BlockView& block) {
    const RowReader reader(block, member.size());
    for (size_t row = 0, row_count = block.get_row_count(); row < row_count; ++row) {
      reader.copy_words(row, 0, member.size(), member.data());
      visit(member.data(), member.data() + width);
    }
  });
}

using LabelConsumer = std::function<void(const Word* device, const Word* label)>;

// Reads (root, device) rows, and passes each device to `consume` with the smallest device of its root. `max_root_count`
// sizes a table of at most `memory_bytes`. If the roots do not fit it, the rows are divided among spill files.
void label_members(const GraphContext& context, const RowSource& members, uint64_t max_root_count, size_t memory_bytes,
                   const LabelConsumer& consume);
// Returns the memory that label_members needs besides its table.
size_t get_labelling_overhead_bytes(size_t width);

// Divides distinct devices into ranges of about equal size. The ranges do not depend on the order of the devices.
class DeviceRanges {
 public:
  DeviceRanges(const GraphContext& context, size_t range_count);
  static size_t get_memory_bytes(size_t width, size_t range_count);

  void add_device(const Word* device);
  // Must follow the last add_device, and precede find_range.
  void choose_splitters();
  size_t find_range(const Word* device) const;

 private:
  const GraphContext& context_;
  size_t range_count_;
  Reservation reservation_;
  std::vector<std::pair<uint64_t, std::vector<Word>>> sample_;  // A heap of the devices with the lowest ranks.
  std::vector<Word> splitters_;
};

}  // namespace tercet
