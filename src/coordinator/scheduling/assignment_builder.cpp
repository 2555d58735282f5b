#include "coordinator/scheduling/assignment_builder.h"

namespace tercet {
namespace {

// Short stages for which a plan waits run first. A scan of the records precedes the tasks that write parts, which then
// use the remaining memory and threads, so that the scan's reads overlap their transfers and writes.
uint64_t compute_order(const Stage& stage) {
  const bool scans_records = stage.is_scan() && stage.get_definition().block_kind == BlockKind::kRecords;
  const uint64_t rank = stage.has_parts() ? 2 : scans_records ? 1 : 0;
  return rank << 62 | uint64_t{stage.get_plan().order} << 32 | stage.get_definition().id;
}

AttemptAssignment build_attempt(AttemptId id, const Stage& stage) {
  const StageDefinition& definition = stage.get_definition();
  AttemptAssignment attempt{.name = {.id = id,
                                     .plan_id = stage.get_plan().id,
                                     .stage = definition.id,
                                     .parameter_hash = definition.parameter_hash},
                            .function = definition.function,
                            .memory_bytes = definition.memory_bytes};
  if (definition.parameters->size() <= kMaxInlineParameterBytes) attempt.stage_parameters = *definition.parameters;
  return attempt;
}

}  // namespace

TaskAssignment build_assignment(TaskId id, std::span<const Stage* const> stages, const ScheduledWorker& worker,
                                const std::vector<uint32_t>& units, ReplicaDirectory& replicas) {
  const Stage& first_stage = *stages[0];
  const PlanDefinition& plan = first_stage.get_plan();
  const StageDefinition& definition = first_stage.get_definition();
  TaskAssignment task{.batch_id = plan.batch_id,
                      .priority = plan.priority,
                      .order = compute_order(first_stage),
                      .is_interactive = plan.is_interactive,
                      .thread_count = definition.thread_count,
                      .schema = plan.snapshot->schema};
  for (const Stage* stage : stages) {
    task.attempts.push_back(build_attempt(id + task.attempts.size(), *stage));
    task.is_recovery |= stage->is_recovery();
  }
  if (definition.is_scan) {
    task.scan_units = first_stage.get_scan_input()->describe_units(units);
    task.batch_where = plan.batch_where;
    task.slicing = definition.slicing;
    return task;
  }
  task.attempts[0].name.units = units;
  task.task_parameters = definition.task_parameters[units[0]];
  task.must_save_output = first_stage.needs_saved_outputs();
  task.needs_input_permit = first_stage.needs_input_permits();
  task.ledger_jobs = definition.jobs;
  for (const PartDefinition& part : definition.parts) {
    const bool is_stored = !part.stored_job_id.empty();
    task.parts.push_back({.word_count = part.word_count,
                          .expected_bytes = part.expected_bytes,
                          .is_in_memory = !is_stored && !part.is_export_deferred,
                          .layout = part.layout,
                          .needs_checksum = part.needs_checksum});
    if (is_stored)
      task.parts.back().placement = replicas.place_output_segment(part.stored_job_id, worker.description.id);
  }
  return task;
}

}  // namespace tercet
