#include "coordinator/scheduling/partial_outputs.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "exchange/partition_set.h"

namespace tercet {
namespace {

bool may_read_any(const Stage& round, uint32_t task_index, std::span<const PartitionRange> partitions) {
  const std::optional<Partition>& first = round.get_definition().first_partition;
  return first ? contains_partition(partitions, {first->job, first->index + task_index}) : !partitions.empty();
}

auto list_pending_tasks(const Stage& round) {
  return round.get_units().get_pending_units() | std::views::reverse | std::views::values | std::views::join;
}

bool is_input_omitted(const Stage& round, uint32_t task_index) {
  return std::ranges::any_of(round.get_inputs(), [&](const Stage* input) {
    return std::ranges::any_of(input->get_omissions() | std::views::values,
                               [&](const auto& partitions) { return may_read_any(round, task_index, partitions); });
  });
}

}  // namespace

std::vector<PartitionRange> list_unneeded_partitions(const TaskGraph& graph, const Stage& scan) {
  const std::vector<const Stage*> consumers = graph.list_consumers(scan);
  if (std::ranges::none_of(consumers, [](const Stage* round) { return round->get_status().reported_count > 0; }))
    return {};
  std::map<Partition, bool> is_needed;
  for (const Stage* round : consumers) {
    if (round->is_stopped()) continue;
    const std::optional<Partition>& first = round->get_definition().first_partition;
    if (!first || !round->has_parts()) return {};
    const UnitTable& units = round->get_units();
    for (uint32_t index = 0; index < units.get_unit_count(); ++index) {
      is_needed.try_emplace(is_needed.end(), {first->job, first->index + index})->second |=
          units.is_unit_required(index) || units.is_unit_running(index);
    }
  }
  std::vector<PartitionRange> ranges;
  for (const auto& [partition, has_reader] : is_needed) {
    if (has_reader) continue;
    if (ranges.empty() || Partition{ranges.back().job, ranges.back().end} != partition)
      ranges.push_back({partition.job, partition.index, partition.index});
    ++ranges.back().end;
  }
  if (!ranges.empty()) spdlog::info("partitions_omitted plan={} range_count={}", scan.get_plan().id, ranges.size());
  return ranges;
}

bool has_running_reader(const TaskGraph& graph, const Stage& scan, std::span<const PartitionRange> partitions) {
  if (partitions.empty()) return false;
  return std::ranges::any_of(graph.list_consumers(scan), [&](const Stage* round) {
    return std::ranges::any_of(round->get_units().get_running_attempts() | std::views::values,
                               [&](const auto& reader) { return may_read_any(*round, reader.units[0], partitions); });
  });
}

std::optional<uint32_t> find_startable_task(const Stage& round) {
  for (const uint32_t task_index : list_pending_tasks(round)) {
    if (!is_input_omitted(round, task_index)) return task_index;
  }
  return std::nullopt;
}

void repeat_partial_inputs(TaskGraph& graph, const Stage& round) {
  for (const Stage* input : round.get_inputs()) {
    if (input->get_omissions().empty()) continue;
    if (std::ranges::any_of(graph.list_consumers(*input), [](const Stage* consumer) {
          return consumer->has_pending_units() && find_startable_task(*consumer);
        })) {
      continue;
    }
    std::vector<AttemptId> ids;
    for (const auto& [id, partitions] : input->get_omissions()) {
      if (std::ranges::any_of(list_pending_tasks(round),
                              [&](uint32_t task_index) { return may_read_any(round, task_index, partitions); })) {
        ids.push_back(id);
      }
    }
    if (!ids.empty()) spdlog::info("partial_outputs_repeated plan={} count={}", round.get_plan().id, ids.size());
    for (const AttemptId id : ids) graph.abandon_attempt(id);
  }
}

}  // namespace tercet
