#include "simulation/model_storage.h"

#include <random>

#include "coordinator/storage/copyset_planner.h"

namespace tercet::simulation {
namespace {

constexpr size_t kReplicaCount = 3;
constexpr size_t kCopysetsPerWorker = 2;
// Group sizes are uniform within this share around their mean.
constexpr double kGroupSizeVariation = 0.5;
// The default of `repair_bytes_per_second` while jobs run, as a share of the link or disk rate.
constexpr double kRepairRateShare = 1.0 / 3;

}  // namespace

Coverage compute_range_coverage(const GroupRange& range) {
  const GroupInfo& group = range.group;
  const uint64_t begin = range.first_member;
  const uint64_t end = begin + range.member_count;
  return {
      .unit_count = range.member_count,
      .record_count = group.record_count * end / group.member_count - group.record_count * begin / group.member_count,
      .id_hash_sum = mix_bits(group.id << 32 | end) - mix_bits(group.id << 32 | begin)};
}

ModelStorage::ModelStorage(const Scenario& scenario) : scenario_(scenario) {
  check_input(scenario.rack_count >= kReplicaCount && scenario.worker_count % scenario.rack_count == 0,
              "rack_count={} must be at least {} and divide worker_count={}", scenario.rack_count, kReplicaCount,
              scenario.worker_count);
  std::mt19937_64 generator(scenario.seed);
  // Worker w is in rack w % rack_count. Each replica's column is a permutation that moves workers to another rack.
  const size_t rack_size = scenario.worker_count / scenario.rack_count;
  copysets_.resize(kCopysetsPerWorker * scenario.worker_count);
  for (size_t layer = 0; layer < kCopysetsPerWorker; ++layer) {
    std::vector<size_t> rack_offsets(scenario.rack_count);
    std::ranges::iota(rack_offsets, 0);
    std::ranges::shuffle(rack_offsets, generator);
    for (size_t replica = 0; replica < kReplicaCount; ++replica) {
      for (size_t rack = 0; rack < scenario.rack_count; ++rack) {
        std::vector<size_t> positions(rack_size);
        std::ranges::iota(positions, 0);
        std::ranges::shuffle(positions, generator);
        for (size_t index = 0; index < rack_size; ++index) {
          copysets_[layer * scenario.worker_count + rack * rack_size + index].push_back(
              positions[index] * scenario.rack_count + (rack + rack_offsets[replica]) % scenario.rack_count);
        }
      }
    }
  }
  add_further_copies();

  GroupId last_id = 0;
  std::uniform_real_distribution<double> size_factors(1 - kGroupSizeVariation, 1 + kGroupSizeVariation);
  for (const DatasetModel& dataset : scenario.datasets) {
    auto snapshot = std::make_shared<DatasetSnapshot>();
    for (size_t index = 0; index < dataset.group_count; ++index) {
      const double record_count = size_factors(generator) * dataset.record_count / dataset.group_count;
      GroupInfo group{.id = ++last_id,
                      .member_count = dataset.members_per_group,
                      .record_count = static_cast<uint64_t>(record_count)};
      group.digest = compute_range_coverage({group, 0, group.member_count}).id_hash_sum;
      snapshot->groups.push_back(group);
    }
    snapshots_.push_back(std::move(snapshot));
  }
}

// Follows ReplicaMap::choose_workers.
void ModelStorage::add_further_copies() {
  std::vector<WorkerId> fallback_order(scenario_.worker_count);
  std::ranges::iota(fallback_order, 0);
  std::ranges::sort(fallback_order, {}, mix_bits);
  const uint32_t replica_count = scenario_.replica_count != 0
                                     ? std::min(scenario_.replica_count, scenario_.rack_count)
                                     : choose_default_replica_count(scenario_.worker_count, scenario_.rack_count);
  const auto get_rack = [&](WorkerId worker) { return worker % scenario_.rack_count; };
  for (size_t index = 0; index < copysets_.size(); ++index) {
    for (size_t offset = 0; copysets_[index].size() < replica_count; ++offset) {
      const WorkerId worker = fallback_order[(index + offset) % fallback_order.size()];
      if (!std::ranges::contains(copysets_[index], get_rack(worker), get_rack)) copysets_[index].push_back(worker);
    }
  }
}

std::vector<std::vector<WorkerId>> ModelStorage::list_replicas(std::span<const GroupId> groups) const {
  std::vector<std::vector<WorkerId>> replicas;
  replicas.reserve(groups.size());
  for (const GroupId group : groups) replicas.push_back(copysets_[group % copysets_.size()]);
  return replicas;
}

void ModelStorage::replace_worker(WorkerId worker, const std::set<WorkerId>& lost_workers) {
  std::vector<WorkerId> substitutes;
  for (WorkerId id = worker % scenario_.rack_count; id < scenario_.worker_count; id += scenario_.rack_count) {
    if (!lost_workers.contains(id)) substitutes.push_back(id);
  }
  for (size_t index = 0; !substitutes.empty() && index < copysets_.size(); ++index)
    std::ranges::replace(copysets_[index], worker, substitutes[mix_bits(index) % substitutes.size()]);
}

double estimate_replica_repair_seconds(const Scenario& scenario) {
  std::map<size_t, double> dataset_bytes;
  for (const PlanModel& plan : scenario.plans) {
    double& size = dataset_bytes[plan.dataset_index];
    for (const StepModel& step : plan.steps) size = std::max(size, step.scan.input_bytes);
  }
  double copyset_bytes = 0;
  for (const auto& [index, size] : dataset_bytes) copyset_bytes += size / kCopysetsPerWorker / scenario.worker_count;
  const MachineModel& machine = scenario.machine;
  return static_cast<double>(StorageSettings().repair_grace_seconds) +
         copyset_bytes / (kRepairRateShare * std::min(machine.link_bytes_per_second, machine.disk_bytes_per_second));
}

void ModelStorage::report_bad_replica(GroupId group, WorkerId worker) {
  throw_error(ErrorCode::kInternal, "group {} was reported as damaged on worker {}", group, worker);
}

SegmentPlacement ModelStorage::place_output_segment(const std::string& job_id, WorkerId writer) {
  throw_error(ErrorCode::kInternal, "worker {} was asked to store output of job {}", writer, job_id);
}

}  // namespace tercet::simulation
