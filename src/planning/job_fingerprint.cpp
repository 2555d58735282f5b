#include "planning/job_fingerprint.h"

#include <ranges>

#include "base/hash.h"
#include "base/message.h"
#include "record/filter_graph.h"
#include "record/term.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

using enum FilterNode::Operation;

// Hashes the term that `text` resolves to, with its table. Returns `seed` if `text` is no term.
uint64_t hash_term(const Schema& schema, const PrefixTables& tables, std::string_view text, uint64_t seed) {
  try {
    const ColumnTerm term = parse_term(schema, tables, text);
    const uint64_t hash = hash_bytes(encode_message(term), seed);
    return term.kind == TermKind::kLookup ? hash_bytes(encode_message(*tables.at(term.table_name)), hash) : hash;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return seed;
  }
}

// Ignores the order of an object's members, and those that are null. Every string is resolved, so that no kind of job
// has to list the fields that hold terms.
uint64_t hash_field(const Schema& schema, const PrefixTables& tables, const Json& value, uint64_t seed) {
  if (value.is_array()) {
    for (const Json& element : value) seed = hash_field(schema, tables, element, seed);
    return mix_bits(seed + value.size());
  }
  if (!value.is_object()) {
    const uint64_t hash = hash_bytes(view_bytes(format_json(value)), seed);
    return value.is_string() ? hash_term(schema, tables, value.get<std::string>(), hash) : hash;
  }
  uint64_t sum = seed;
  for (const auto& [name, member] : value.items()) {
    if (!member.is_null()) sum += hash_field(schema, tables, member, hash_bytes(view_bytes(name)));
  }
  return mix_bits(sum);
}

// The hashes of the operands of a conjunction, which is true without any. nullopt is false.
using Conjunction = std::optional<std::set<uint64_t>>;

uint64_t hash_operands(const std::set<uint64_t>& operands) {
  return hash_bytes(encode_message(std::vector(std::from_range, operands)));
}

class FilterReducer {
 public:
  FilterReducer(const Schema& schema, const JobSpec& job, std::span<const WordBounds> word_bounds)
      : time_word_(find_time_word(schema)) {
    if (const std::optional<ColumnTerm> term = find_end_time_term(schema)) {
      const uint32_t word = term->list_source_words(schema)[1];
      const WordBounds bounds = word_bounds.empty()
                                    ? WordBounds{0, ~Word{0} >> (64 - schema.list_word_bit_counts()[word])}
                                    : word_bounds[word];
      // The word that encodes the duration 0, which is positive for a signed type.
      const Int128 zero_word = ~Word{0} - compute_end_time(*term, ~Word{0}, 0);
      duration_limits_ = {bounds.minimum - zero_word, bounds.maximum - zero_word};
    }
    root_ = graph_.add_and({parse_filter(schema, job.where, graph_), parse_filter(schema, job.batch_where, graph_)});
    for (size_t index = 0; index < graph_.get_node_count(); ++index) {
      FilterNode node = graph_.get_node(index);
      // An added column moves the sign word.
      for (uint32_t* word : {&node.word, &node.other_word}) {
        if (*word >= schema.get_sign_word()) *word = UINT32_MAX - (*word - schema.get_sign_word());
      }
      leaf_hashes_.push_back(hash_bytes(encode_message(node)));
    }
  }

  // Returns the days whose reduced filter can differ from the previous day's.
  std::set<DayIndex> list_change_days() const {
    std::set<DayIndex> days = {get_day_index(0)};
    for (size_t index = 0; index < graph_.get_node_count(); ++index) {
      const FilterNode& node = graph_.get_node(index);
      if (!is_time_set(node)) continue;
      for (const auto [time, offset] : std::views::cartesian_product(node.boundaries, get_offset_limits(node))) {
        const DayIndex day = get_day_index(add_offset(time, -offset));
        days.insert({day, day + 1});
      }
    }
    days.erase(get_day_index(~Word{0}) + 1);
    return days;
  }

  Conjunction reduce_filter(DayIndex day) const {
    std::vector<Conjunction> values;
    for (size_t index = 0; index <= root_; ++index) values.push_back(reduce_node(index, day, values));
    return std::move(values[root_]);
  }

 private:
  bool is_time_set(const FilterNode& node) const {
    if (node.operation == kTerm)
      return node.conditions[0].term.kind == TermKind::kEndTime && node.conditions[0].source_words[0] == time_word_;
    return node.operation == kSet && node.word == time_word_ && node.word_count == 1;
  }

  // Returns the minimum and the maximum of the time that `node` compares, less the record's time.
  std::array<Int128, 2> get_offset_limits(const FilterNode& node) const {
    return node.operation == kTerm ? duration_limits_ : std::array<Int128, 2>();
  }

  static Word add_offset(Word time, Int128 offset) {
    return static_cast<Word>(std::clamp<Int128>(time + offset, 0, ~Word{0}));
  }

  Conjunction reduce_time_set(const FilterNode& node, WordBounds day_times) const {
    const auto [min_offset, max_offset] = get_offset_limits(node);
    const WordBounds times{add_offset(day_times.minimum, min_offset), add_offset(day_times.maximum, max_offset)};
    const std::span boundaries(node.boundaries);
    const auto begin = std::ranges::upper_bound(boundaries, times.minimum);
    const std::span inner_boundaries(begin, std::ranges::upper_bound(boundaries, times.maximum));
    const bool selects_first_time = (begin - boundaries.begin()) % 2 == 1;
    const uint64_t seed = (node.operation == kTerm ? 3 : 1) + (selects_first_time ? 1 : 0);
    if (!inner_boundaries.empty()) return std::set{hash_bytes(view_bytes(inner_boundaries), seed)};
    return selects_first_time ? Conjunction(std::in_place) : std::nullopt;
  }

  Conjunction reduce_node(size_t index, DayIndex day, std::span<const Conjunction> values) const {
    const FilterNode& node = graph_.get_node(index);
    if (is_time_set(node)) return reduce_time_set(node, get_time_bounds({day, day}));
    std::set<uint64_t> operands;
    if (node.operation == kNot) {
      const Conjunction& child = values[node.children[0]];
      if (child && child->empty()) return std::nullopt;
      if (child) operands.insert(hash_operands(*child));
    } else if (node.operation == kAnd) {
      for (const FilterNodeIndex child_index : node.children) {
        const Conjunction& child = values[child_index];
        if (!child) return std::nullopt;
        operands.insert_range(*child);
      }
    } else {
      check_invariant(node.children.empty(), "filter operation {} has children", std::to_underlying(node.operation));
      operands.insert(leaf_hashes_[index]);
    }
    return operands;
  }

  std::optional<uint32_t> time_word_;
  std::array<Int128, 2> duration_limits_{};
  FilterGraph graph_;
  FilterNodeIndex root_;
  std::vector<uint64_t> leaf_hashes_;  // By node.
};

}  // namespace

uint64_t hash_job_fields(const Schema& schema, const JobSpec& job) {
  return hash_field(schema, job.tables, job.fields, hash_bytes(view_bytes(job.kind), job.seed));
}

DayFilter::DayFilter(const Schema& schema, const JobSpec& job, std::span<const WordBounds> word_bounds) {
  const FilterReducer reducer(schema, job, word_bounds);
  for (const DayIndex day : reducer.list_change_days())
    hashes_[day] = reducer.reduce_filter(day).transform(hash_operands);
}

RecordExtent DayFilter::list_selected_cells(SequenceRange sequences) const {
  RecordExtent extent;
  bool is_selected = false;
  for (const auto& [day, hash] : hashes_) {
    if (hash && !is_selected) extent.push_back({{day, get_day_index(~Word{0})}, sequences});
    if (!hash && is_selected) extent.back().days.last = day - 1;
    is_selected = hash.has_value();
  }
  return extent;
}

}  // namespace tercet
