#include "graph/contraction.h"

namespace tercet {
namespace {

void add_size(std::vector<uint64_t>& largest_sizes, uint64_t size) {
  if (largest_sizes.size() == kLargestComponentCount) {
    if (size <= largest_sizes.back()) return;
    largest_sizes.pop_back();
  }
  largest_sizes.insert(std::ranges::upper_bound(largest_sizes, size, std::greater{}), size);
}

}  // namespace

void ComponentSummary::add_component(uint64_t size) {
  if (size == 1) {
    ++isolated_device_count;
    return;
  }
  ++component_count;
  device_count += size;
  add_size(largest_sizes, size);
}

void ComponentSummary::merge_summary(const ComponentSummary& other) {
  component_count += other.component_count;
  device_count += other.device_count;
  isolated_device_count += other.isolated_device_count;
  for (const uint64_t size : other.largest_sizes) add_size(largest_sizes, size);
}

void forward_rows(const GraphContext& context, BlockView& block, bool sends_pins, KeyedExchange& exchange) {
  const RowReader reader(block, context.get_row_word_count());
  std::vector<Word> words(context.get_row_word_count());
  dispatch_width(context.width, [&](auto width) {
    for (size_t row = 0, row_count = block.get_row_count(); row < row_count; ++row) {
      reader.copy_words(row, 0, 2 * width + 1, words.data());
      const Word* other = &words[width];
      exchange.send_row(compute_rank(words.data(), width, context.seed), words.data(), other, words[2 * width]);
      if (sends_pins && get_row_kind(words[2 * width]) == GraphRowKind::kLink &&
          !is_same_device(words.data(), other, width)) {
        exchange.send_row(compute_rank(other, width, context.seed), other, other, make_row_tag(GraphRowKind::kPin));
      }
    }
  });
}

}  // namespace tercet
