#include "simulation/model_exchange.h"

#include "exchange/partition_set.h"

namespace tercet::simulation {

std::shared_ptr<const ModelExchange::Sources> ModelExchange::resolve_sources(
    const std::shared_ptr<const std::vector<StageInput>>& inputs) {
  if (inputs == resolved_inputs_) return resolved_sources_;
  auto sources = std::make_shared<Sources>();
  for (const OutputSource& source : inputs->at(0).sources) {
    if (!source.is_placeholder()) sources->push_back(&outputs_.at(source.attempt_id));
  }
  resolved_inputs_ = inputs;
  resolved_sources_ = sources;
  return sources;
}

// A stage's extent size assumes one output per worker. Each further output ends with a run that is half full.
double ModelExchange::compute_overhead_seconds(size_t source_count) const {
  if (source_count <= scenario_.worker_count) return 0;
  const double further_share = 1 - scenario_.worker_count / static_cast<double>(source_count);
  return further_share / 2 / scenario_.machine.disk_operations_per_second;
}

ModelReader::ModelReader(ModelExchange& exchange, const TaskAssignment& task, double input_bytes,
                         double disk_seconds_per_byte)
    : exchange_(exchange),
      stage_(task.inputs->at(0).stage),
      partition_{task.attempts[0].name.stage, task.attempts[0].name.units.at(0)},
      expected_coverage_(task.inputs->at(0).coverage),
      bytes_per_record_(input_bytes / static_cast<double>(expected_coverage_.record_count)),
      disk_seconds_per_byte_(disk_seconds_per_byte),
      disk_seconds_per_source_(exchange.compute_overhead_seconds(task.inputs->at(0).sources.size())),
      placeholders_(task.inputs->at(0).list_placeholders()) {
  const std::shared_ptr<const ModelExchange::Sources> sources = exchange.resolve_sources(task.inputs);
  if (sources->empty()) return;
  unread_sources_.resize(sources->size());
  const auto offset = static_cast<ptrdiff_t>(mix_bits(task.get_id()) % sources->size());
  std::ranges::rotate_copy(*sources, sources->begin() + offset, unread_sources_.begin());
}

std::optional<double> ModelReader::try_read_source(const ModelOutput& source, ServingState& own_machine) {
  ServingState& machine = *source.machine;
  const bool crosses_racks = machine.uplink != own_machine.uplink;
  if (!machine.is_running || machine.is_partitioned != own_machine.is_partitioned) {
    progress_.unreachable_sources.push_back(source.id);
  } else if (!source.exists) {
    progress_.lost_sources.push_back(source.id);
  } else if (machine.link_bytes <= 0 || (machine.disk_seconds <= 0 && !source.is_resident) ||
             (crosses_racks && machine.uplink->sendable_bytes <= 0)) {
    progress_.awaited_source = source.id;
  } else if (!crosses_racks || own_machine.uplink_receivable_bytes > 0) {
    const double size = bytes_per_record_ * static_cast<double>(source.coverage.record_count);
    machine.link_bytes -= size;
    if (!source.is_resident) machine.disk_seconds -= size * disk_seconds_per_byte_ + disk_seconds_per_source_;
    machine.served_bytes += size;
    if (crosses_racks) {
      machine.uplink->sendable_bytes -= size;
      machine.uplink->sent_bytes += size;
      own_machine.uplink_receivable_bytes -= size;
    }
    if (!contains_partition(source.omitted_partitions, partition_)) coverage_.add_coverage(source.coverage);
    return size;
  }
  return std::nullopt;
}

double ModelReader::read_sources(ServingState& own_machine, double max_bytes) {
  progress_ = {};
  double read_bytes = 0;
  for (size_t index = unread_sources_.size(); index > 0 && read_bytes < max_bytes; --index) {
    const std::optional<double> size = try_read_source(*unread_sources_[index - 1], own_machine);
    if (!size) continue;
    read_bytes += *size;
    unread_sources_[index - 1] = unread_sources_.back();
    unread_sources_.pop_back();
  }
  if (read_bytes >= max_bytes) progress_.awaited_source = 0;
  return read_bytes;
}

void ModelReader::replace_source(const SourceReplacement& replacement) {
  if (replacement.stage != stage_) return;
  if (std::erase(placeholders_, replacement.lost_id) == 0 &&
      std::erase(unread_sources_, &exchange_.get_output(replacement.lost_id)) == 0) {
    return;
  }
  for (const OutputSource& source : replacement.sources) {
    unread_sources_.push_back(&exchange_.get_output(source.attempt_id));
  }
  progress_ = {};
}

InputProgress ModelReader::get_progress() const {
  InputProgress progress = progress_;
  progress.placeholders = placeholders_;
  return progress;
}

bool ModelReader::is_finished() const {
  if (!unread_sources_.empty() || !placeholders_.empty()) return false;
  check_invariant(coverage_ == expected_coverage_, "a reader of stage {} covers {} records; expected {}", stage_,
                  coverage_.record_count, expected_coverage_.record_count);
  return true;
}

}  // namespace tercet::simulation
