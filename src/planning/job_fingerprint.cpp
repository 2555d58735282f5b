#include "planning/job_fingerprint.h"

#include <ranges>

#include "base/hash.h"
#include "base/message.h"
#include "record/filter_graph.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

using enum FilterNode::Operation;

// Ignores the order of an object's members, and those that are null.
uint64_t hash_json(const Json& value, uint64_t seed) {
  if (!value.is_object()) return hash_bytes(view_bytes(format_json(value)), seed);
  uint64_t sum = seed;
  for (const auto& [name, member] : value.items()) {
    if (!member.is_null()) sum += hash_json(member, hash_bytes(view_bytes(name)));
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
  FilterReducer(const Schema& schema, const JobSpec& job) : time_word_(find_time_word(schema)) {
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
      if (!is_time_set(graph_.get_node(index))) continue;
      for (const Word time : graph_.get_node(index).boundaries)
        days.insert({get_day_index(time), get_day_index(time) + 1});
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
    return node.operation == kSet && node.word == time_word_ && node.word_count == 1;
  }

  static Conjunction reduce_time_set(std::span<const Word> boundaries, WordBounds times) {
    const auto begin = std::ranges::upper_bound(boundaries, times.minimum);
    const std::span inner_boundaries(begin, std::ranges::upper_bound(boundaries, times.maximum));
    const bool selects_first_time = (begin - boundaries.begin()) % 2 == 1;
    if (!inner_boundaries.empty())
      return std::set{hash_bytes(view_bytes(inner_boundaries), selects_first_time ? 2 : 1)};
    return selects_first_time ? Conjunction(std::in_place) : std::nullopt;
  }

  Conjunction reduce_node(size_t index, DayIndex day, std::span<const Conjunction> values) const {
    const FilterNode& node = graph_.get_node(index);
    if (is_time_set(node)) return reduce_time_set(node.boundaries, get_time_bounds({day, day}));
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
  FilterGraph graph_;
  FilterNodeIndex root_;
  std::vector<uint64_t> leaf_hashes_;  // By node.
};

}  // namespace

uint64_t hash_job_fields(const JobSpec& job) {
  uint64_t hash = hash_json(job.fields, hash_bytes(view_bytes(job.kind), job.seed));
  const std::string text = format_json(job.fields);
  for (const auto& [name, table] : job.tables) {
    if (text.contains(name)) hash = hash_bytes(encode_message(*table), hash_bytes(view_bytes(name), hash));
  }
  return hash;
}

DayFilter::DayFilter(const Schema& schema, const JobSpec& job) {
  const FilterReducer reducer(schema, job);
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
