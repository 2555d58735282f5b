#include "record/filter.h"

#include <array>
#include <ranges>

#include "record/boundary_matcher.h"
#include "record/filter_graph.h"
#include "record/filter_kernels.h"
#include "record/term_matcher.h"

namespace tercet {
namespace {

using enum FilterNode::Operation;

// Above this many words in its boundaries, a table lookup per row is faster than vector passes over the block.
constexpr size_t kMaxScannedWordCount = 48;
constexpr size_t kNodeOverheadBytes = 344;
// A scan holds an expression's text in its decoded parameters, its declaration, its driver and the parser's token.
constexpr size_t kTextCopyCount = 4;
// A word that spans fewer than 2^8 or 2^16 values in a block is narrowed once for all its sets; 16-bit offsets serve
// only sets of up to this size.
constexpr size_t kMaxShortBoundaryCount = 24;
constexpr size_t kMaxTestedValueCount = 32;
constexpr size_t kNarrowColumnCount = 6;
using NarrowColumn = std::array<uint16_t, kMaxBlockRowCount>;

// What the bounds of the current block imply for a node.
enum class Outcome : uint8_t { kNoRow, kEveryRow, kUndecided };

// An input of an intersection. Negations are folded into it, so they need no bitmap.
struct Operand {
  FilterNodeIndex index = 0;
  bool is_negated = false;
};

// A node, with the fields that every block reads in one cache line.
struct NodeState {
  const FilterNode* node = nullptr;
  std::span<const Word> boundaries;  // Only of a set of one word.
  std::span<const Operand> operands;
  const RowBitmap* bitmap = nullptr;  // Null until it is evaluated for the current block.
  uint32_t word = 0;
  std::optional<uint16_t> row_count;
  FilterNode::Operation operation = kAnd;
  Outcome outcome = Outcome::kUndecided;
  bool are_words_marked = false;
  bool has_few_values = false;
};

// Most comparisons of wide values end within their first two words.
bool is_large_set(const FilterNode& node) {
  return node.operation == kSet &&
         node.boundaries.size() / node.word_count * std::min(2U, node.word_count) > kMaxScannedWordCount;
}

// Calls `visit(first, last)` for each range of a set of one word, as offsets from `bounds.minimum` within `bounds`.
void visit_offset_ranges(std::span<const Word> boundaries, WordBounds bounds, auto visit) {
  for (size_t index = 0; index < boundaries.size(); index += 2) {
    const Word first = std::max(boundaries[index], bounds.minimum);
    const Word last = std::min(index + 1 < boundaries.size() ? boundaries[index + 1] - 1 : ~Word{0}, bounds.maximum);
    if (first <= last) visit(first - bounds.minimum, last - bounds.minimum);
  }
}

// Returns whether `node` is a set of one word with so few values that a block can be asked for each.
bool has_few_values(const FilterNode& node) {
  if (node.operation != kSet || node.word_count != 1 || node.boundaries.size() % 2 != 0) return false;
  Word count = 0;
  visit_offset_ranges(node.boundaries, {}, [&](Word first, Word last) { count += last - first + 1; });
  return count <= kMaxTestedValueCount;
}

// Returns the values of a set for which has_few_values holds.
auto list_values(std::span<const Word> boundaries) {
  return std::views::chunk(boundaries, 2) |
         std::views::transform([](auto range) { return std::views::iota(range[0], range[1]); }) | std::views::join;
}

// Sets the bits [first, last].
void set_bit_range(std::span<uint64_t> bits, size_t first, size_t last) {
  for (size_t index = first / 64; index <= last / 64; ++index) {
    bits[index] |= (index == first / 64 ? ~uint64_t{0} << first % 64 : ~uint64_t{0}) &
                   (index == last / 64 ? ~uint64_t{0} >> (63 - last % 64) : ~uint64_t{0});
  }
}

struct CompiledFilters {
  FilterGraph graph;
  std::vector<FilterNodeIndex> roots;
  std::map<const FilterNode*, LargeSetMatcher> large_sets;
  std::map<const FilterNode*, TermMatcher> terms;
  size_t word_count;

  CompiledFilters(const Schema& schema, std::span<const std::string> expressions)
      : word_count(schema.get_word_count()) {
    for (const std::string& expression : expressions) roots.push_back(parse_filter(schema, expression, graph));
  }

  size_t get_graph_bytes() const {
    size_t size = graph.get_node_count() * kNodeOverheadBytes;
    for (size_t index = 0; index < graph.get_node_count(); ++index) {
      const FilterNode& node = graph.get_node(index);
      size += node.boundaries.capacity() * sizeof(Word) + 2 * node.children.size() * sizeof(Operand) +
              (is_large_set(node) ? LargeSetMatcher::get_memory_bytes(node.boundaries, node.word_count) : 0);
    }
    return size;
  }
};

std::shared_ptr<const CompiledFilters> compile_filters(const Schema& schema, std::span<const std::string> expressions) {
  auto filters = std::make_shared<CompiledFilters>(schema, expressions);
  for (size_t index = 0; index < filters->graph.get_node_count(); ++index) {
    const FilterNode& node = filters->graph.get_node(index);
    if (is_large_set(node)) filters->large_sets.try_emplace(&node, node.boundaries, node.word_count);
    if (node.operation == kTerm) filters->terms.try_emplace(&node, schema, node);
  }
  return filters;
}

}  // namespace

struct FilterSet::State {
  const std::shared_ptr<const CompiledFilters> compiled;
  const FilterGraph& graph = compiled->graph;
  const std::span<const FilterNodeIndex> roots = compiled->roots;
  Reservation graph_reservation;
  Array<RowBitmap> bitmaps;
  Array<uint16_t> rows;
  Array<NarrowColumn> narrow_columns;
  std::vector<size_t> narrow_words;  // The word in each of `narrow_columns`.
  std::vector<Operand> operands;
  std::vector<NodeState> nodes;
  std::vector<uint32_t> set_words;  // Those of the sets of one word.
  std::vector<WordBounds> word_bounds;
  RowBitmap no_row{};
  RowBitmap every_row{};
  BlockView* block = nullptr;
  size_t group_count = 0;
  const RowBitmap* listed_bitmap = nullptr;  // The one whose rows are in `rows`.
  size_t listed_row_count = 0;

  State(MemoryBudget& budget, std::shared_ptr<const CompiledFilters> filters)
      : compiled(std::move(filters)),
        graph_reservation(budget, compiled->get_graph_bytes()),
        bitmaps(budget, graph.get_node_count()),
        rows(budget, kMaxBlockRowCount),
        narrow_columns(budget, kNarrowColumnCount),
        nodes(graph.get_node_count()),
        word_bounds(compiled->word_count) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      const FilterNode& node = graph.get_node(index);
      nodes[index] = {.node = &node, .word = node.word, .operation = node.operation};
      if (node.operation == kSet && node.word_count == 1) {
        nodes[index].boundaries = node.boundaries;
        nodes[index].has_few_values = has_few_values(node);
        if (!std::ranges::contains(set_words, node.word)) set_words.push_back(node.word);
      }
      for (const FilterNodeIndex child : node.children) {
        const FilterNode& child_node = graph.get_node(child);
        operands.push_back(child_node.operation == kNot ? Operand{child_node.children[0], true}
                                                        : Operand{child, node.operation == kNot});
      }
    }
    for (size_t offset = 0; NodeState& state : nodes) {
      state.operands = std::span(operands).subspan(offset, state.node->children.size());
      offset += state.operands.size();
    }
  }

  // Decides every node from the block's bounds where possible. Operands precede their nodes.
  void decide_nodes() {
    for (const uint32_t word : set_words) word_bounds[word] = block->get_bounds(word);
    for (NodeState& state : nodes) {
      state.outcome = compute_outcome(state);
      state.bitmap = std::array<const RowBitmap*, 3>{&no_row, &every_row, nullptr}[std::to_underlying(state.outcome)];
      state.row_count.reset();
      state.are_words_marked = false;
    }
  }

  Outcome compute_outcome(const NodeState& state) const {
    if (state.operation == kLess || state.operation == kMask) return Outcome::kUndecided;
    if (state.operation == kTerm) {
      const std::optional<bool> result = compiled->terms.at(state.node).try_decide_block(*block);
      return !result ? Outcome::kUndecided : *result ? Outcome::kEveryRow : Outcome::kNoRow;
    }
    if (state.operation == kSet) {
      const auto count_below = [&](Word WordBounds::* bound) {
        if (!state.boundaries.empty()) {
          return count_boundaries(state.boundaries, 1, [&](size_t) { return word_bounds[state.word].*bound; });
        }
        return count_boundaries(state.node->boundaries, state.node->word_count,
                                [&](size_t offset) { return block->get_bounds(state.word + offset).*bound; });
      };
      const size_t below_minimum = count_below(&WordBounds::minimum);
      if (below_minimum != count_below(&WordBounds::maximum)) {
        const auto may_contain_value = [&](Word value) { return block->may_contain_value(state.word, value); };
        const bool is_absent =
            state.has_few_values && std::ranges::none_of(list_values(state.boundaries), may_contain_value);
        return is_absent ? Outcome::kNoRow : Outcome::kUndecided;
      }
      return below_minimum % 2 == 1 ? Outcome::kEveryRow : Outcome::kNoRow;
    }
    Outcome outcome = Outcome::kEveryRow;
    for (const auto [index, is_negated] : state.operands) {
      if (nodes[index].outcome == (is_negated ? Outcome::kEveryRow : Outcome::kNoRow)) return Outcome::kNoRow;
      if (nodes[index].outcome == Outcome::kUndecided) outcome = Outcome::kUndecided;
    }
    return outcome;
  }

  void mark_needed_words(FilterNodeIndex index, std::span<uint8_t> is_needed) {
    NodeState& state = nodes[index];
    if (state.outcome != Outcome::kUndecided || state.are_words_marked) return;
    state.are_words_marked = true;
    for (const Operand& operand : state.operands) mark_needed_words(operand.index, is_needed);
    std::ranges::fill(is_needed.subspan(state.word, state.node->word_count), 1);
    for (const TermCondition& condition : state.node->conditions) {
      for (const uint32_t word : condition.source_words) is_needed[word] = 1;
    }
    if (state.operation == kLess)
      std::ranges::fill(is_needed.subspan(state.node->other_word, state.node->word_count), 1);
  }

  const RowBitmap& get_bitmap(FilterNodeIndex index) {
    NodeState& state = nodes[index];
    if (state.bitmap == nullptr) state.bitmap = &evaluate_node(state, bitmaps[index]);
    return *state.bitmap;
  }

  // Returns `result`, or the bitmap of the only undecided operand.
  const RowBitmap& evaluate_node(const NodeState& state, RowBitmap& result) {
    if (!state.operands.empty()) {
      const RowBitmap* intersection = &every_row;
      for (const auto [index, is_negated] : state.operands) {
        if (nodes[index].outcome != Outcome::kUndecided) continue;
        const RowBitmap& operand = get_bitmap(index);
        if (intersection == &every_row && !is_negated) {
          intersection = &operand;
        } else {
          intersect_bitmaps(intersection->data(), operand.data(), is_negated, group_count, result.data());
          intersection = &result;
        }
      }
      return *intersection;
    }
    result = {};
    const FilterNode& node = *state.node;
    if (node.operation == kSet) {
      if (!match_narrow_set(state, result)) match_set(node, result);
    } else if (node.operation == kTerm) {
      compiled->terms.at(&node).match_rows(*block, result);
    } else if (node.operation == kMask) {
      match_masked_words(block->get_words(node.word), group_count, node.boundaries[0], node.boundaries[1],
                         result.data());
    } else {
      for (size_t offset = node.word_count; offset-- > 0;) {
        match_less_words(block->get_words(node.word + offset), block->get_words(node.other_word + offset), group_count,
                         result.data());
      }
    }
    if (group_count > 0) result[group_count - 1] &= every_row[group_count - 1];
    return result;
  }

  // Returns false if the word or the set is too large for narrow matching, or every narrow column is in use.
  bool match_narrow_set(const NodeState& state, RowBitmap& result) {
    const WordBounds bounds = word_bounds[state.word];
    const bool has_byte_offsets = bounds.maximum - bounds.minimum <= UINT8_MAX;
    const size_t column = std::ranges::find(narrow_words, state.word) - narrow_words.begin();
    if (state.boundaries.empty() || bounds.maximum - bounds.minimum > UINT16_MAX || column == kNarrowColumnCount ||
        (!has_byte_offsets && state.boundaries.size() > kMaxShortBoundaryCount)) {
      return false;
    }
    const bool is_new_column = column == narrow_words.size();
    if (is_new_column) narrow_words.push_back(state.word);
    if (has_byte_offsets) {
      uint8_t* offsets = view_mutable_bytes(narrow_columns[column]).data();
      if (is_new_column) store_byte_offsets(block->get_words(state.word), group_count, bounds.minimum, offsets);
      std::array<uint64_t, 4> table{};
      visit_offset_ranges(state.boundaries, bounds, [&](Word first, Word last) { set_bit_range(table, first, last); });
      match_byte_table(offsets, group_count, table.data(), result.data());
    } else {
      uint16_t* offsets = narrow_columns[column].data();
      if (is_new_column) store_short_offsets(block->get_words(state.word), group_count, bounds.minimum, offsets);
      visit_offset_ranges(state.boundaries, bounds, [&](Word first, Word last) {
        match_short_range(offsets, group_count, first, last, result.data());
      });
    }
    return true;
  }

  void match_set(const FilterNode& node, RowBitmap& result) {
    const std::vector<Word>& boundaries = node.boundaries;
    if (node.word_count == 1 && boundaries.size() > 2 && boundaries.size() % 2 == 0 &&
        boundaries.back() - boundaries[0] < kMatchTableBitCount) {
      std::array<uint64_t, kMatchTableWordCount> table{};
      visit_offset_ranges(boundaries, {boundaries[0]},
                          [&](Word first, Word last) { set_bit_range(table, first, last); });
      match_word_table(block->get_words(node.word), group_count, boundaries[0], table.data(), result.data());
    } else if (is_large_set(node)) {
      compiled->large_sets.at(&node).match_rows(*block, node.word, result);
    } else if (node.word_count == 1) {
      visit_offset_ranges(boundaries, {}, [&](Word first, Word last) {
        match_word_range(block->get_words(node.word), group_count, first, last, result.data());
      });
    } else {
      for (const auto boundary : std::views::chunk(boundaries, node.word_count)) {
        const RowBitmap rows = match_at_least(*block, node.word, boundary, {every_row.data(), group_count});
        for (size_t group = 0; group < result.size(); ++group) result[group] ^= rows[group];
      }
    }
  }
};

void validate_filter(const Schema& schema, std::string_view where) {
  FilterGraph graph;
  parse_filter(schema, where, graph);
}

FilterSet::FilterSet(MemoryBudget& budget, const Schema& schema, std::span<const std::string> expressions)
    : state_(std::make_unique<State>(budget, compile_filters(schema, expressions))) {}
FilterSet::FilterSet(MemoryBudget& budget, const FilterSet& other)
    : state_(std::make_unique<State>(budget, other.state_->compiled)) {}
FilterSet::FilterSet(FilterSet&&) noexcept = default;
FilterSet::~FilterSet() = default;

size_t FilterSet::get_memory_bytes(const Schema& schema, std::span<const std::string> expressions) {
  const CompiledFilters filters(schema, expressions);
  const size_t state_bytes = filters.graph.get_node_count() * sizeof(RowBitmap) + kMaxBlockRowCount * sizeof(uint16_t) +
                             kNarrowColumnCount * sizeof(NarrowColumn);
  // The parser's temporary memory is freed before the state is allocated.
  size_t size = filters.get_graph_bytes() + std::max(filters.graph.get_peak_temporary_bytes(), state_bytes);
  for (const std::string& expression : expressions) size += kTextCopyCount * expression.size();
  return size + TermMatcher::get_memory_bytes(filters.graph);
}

std::vector<std::pair<uint32_t, Word>> FilterSet::list_tested_values() const {
  std::vector<std::pair<uint32_t, Word>> values;
  for (const NodeState& state : state_->nodes | std::views::filter(&NodeState::has_few_values)) {
    for (const Word value : list_values(state.boundaries)) values.emplace_back(state.word, value);
  }
  return values;
}

void FilterSet::start_block(BlockView& block) {
  State& state = *state_;
  const size_t row_count = block.get_row_count();
  state.block = &block;
  state.group_count = divide_rounding_up(row_count, 64);
  state.listed_bitmap = nullptr;
  state.narrow_words.clear();
  state.decide_nodes();
  state.every_row = {};
  std::fill_n(state.every_row.begin(), row_count / 64, ~uint64_t{0});
  if (row_count % 64 != 0) state.every_row[row_count / 64] = (uint64_t{1} << (row_count % 64)) - 1;
}

bool FilterSet::can_select_rows(size_t filter_index) const {
  return state_->nodes[state_->roots[filter_index]].outcome != Outcome::kNoRow;
}

void FilterSet::mark_needed_words(size_t filter_index, std::span<uint8_t> is_needed) {
  state_->mark_needed_words(state_->roots[filter_index], is_needed);
}

std::span<const uint64_t> FilterSet::get_bitmap(size_t filter_index) {
  return {state_->get_bitmap(state_->roots[filter_index]).data(), state_->group_count};
}

size_t FilterSet::count_rows(size_t filter_index) {
  NodeState& root = state_->nodes[state_->roots[filter_index]];
  if (root.outcome == Outcome::kNoRow) return 0;
  if (!root.row_count) root.row_count = count_set_bits(get_bitmap(filter_index).data(), state_->group_count);
  return *root.row_count;
}

std::span<const uint16_t> FilterSet::select_rows(size_t filter_index) {
  State& state = *state_;
  const RowBitmap& bitmap = state.get_bitmap(state.roots[filter_index]);
  if (&bitmap == &state.no_row) return {state.rows.data(), 0};
  if (std::exchange(state.listed_bitmap, &bitmap) != &bitmap) {
    state.listed_row_count = list_set_bits(bitmap.data(), state.group_count, state.rows.data());
  }
  return {state.rows.data(), state.listed_row_count};
}

void gather_words(const Word* words, std::span<const uint16_t> rows, Word* output) {
#pragma GCC unroll 8
  for (const uint16_t row : rows) *output++ = words[row];
}

}  // namespace tercet
