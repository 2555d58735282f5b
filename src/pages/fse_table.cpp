#include "pages/fse_table.h"

#include <bit>

#include "base/error.h"

namespace tercet {

FseTable::FseTable(uint32_t accuracy_log, std::vector<Symbol> symbols)
    : accuracy_log_(accuracy_log), symbols_(std::move(symbols)) {
  const uint32_t state_count = 1 << accuracy_log;
  std::array<uint8_t, 1 << kMaxAccuracyLog> state_symbols{};
  std::vector<uint16_t> next_indexes;  // In states_, by symbol.
  size_t position = 0;
  size_t first_state = 0;
  for (Symbol& symbol : symbols_) {
    const uint32_t count = symbol.state_count;
    const uint32_t max_bit_count = accuracy_log + 1 - std::bit_width(std::max(count - 1, 1U));
    symbol.bit_count_offset = (max_bit_count << 16) - (count << max_bit_count);
    symbol.state_offset = static_cast<int16_t>(first_state - count);
    for (size_t state = 0; state < count; ++state) {
      state_symbols[position] = next_indexes.size();
      position = (position + state_count / 2 + state_count / 8 + 3) & (state_count - 1);
    }
    next_indexes.push_back(first_state);
    first_state += count;
  }
  check_invariant(first_state == state_count, "the symbols have {} states, expected {}", first_state, state_count);
  for (size_t state = 0; state < state_count; ++state)
    states_[next_indexes[state_symbols[state]]++] = state_count + state;
}

uint8_t* FseTable::write_description(uint8_t* output) const {
  BitWriter writer(output);
  writer.add_bits(accuracy_log_ - 5, 4);
  uint32_t max_value = (1 << accuracy_log_) + 1;
  for (const Symbol& symbol : symbols_) {
    const uint32_t threshold = std::bit_floor(max_value);
    const uint32_t short_value_count = 2 * threshold - 1 - max_value;
    const uint32_t value = symbol.state_count + 1;
    writer.add_bits(value < threshold ? value : value + short_value_count,
                    std::bit_width(max_value) - (value < short_value_count ? 1 : 0));
    output = writer.flush_bits();
    max_value -= symbol.state_count;
  }
  return output;
}

}  // namespace tercet
