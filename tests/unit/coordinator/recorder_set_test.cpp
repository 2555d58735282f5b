#include "coordinator/storage/recorder_set.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <ranges>

namespace tercet {
namespace {

constexpr HistoryPosition kOldPosition{.index = 1, .sequence = 1};
constexpr HistoryPosition kNewPosition{.index = 2, .sequence = 2};

// One worker per machine, with the recorders that a leader chooses while all are up.
class WitnessModel {
 public:
  explicit WitnessModel(uint32_t worker_count) : workers_(worker_count) {
    for (WorkerId id = 0; id < worker_count; ++id) {
      WorkerDescription& description = workers_[id].description;
      description.id = id;
      description.name = description.machine = format_text("worker-{}", id);
      workers_[id].state = WorkerState::kUp;
      names_.insert(description.name);
    }
    ReplicaMap replicas;
    report_position(replicas, kOldPosition, [](WorkerId) { return true; });
    catalog_.recorders = plan_recorder_change(catalog_, replicas).value_or(SetRecorders{});
  }

  // Returns whether an ingest, or a change of the recorders, takes effect once exactly `witness_ids` have stored it.
  bool is_acknowledged(const std::set<WorkerId>& witness_ids, bool is_recorder_change) const {
    ReplicaMap replicas;
    report_position(replicas, kNewPosition, [&](WorkerId id) { return witness_ids.contains(id); });
    DatasetCatalog catalog = catalog_;
    catalog.position = kNewPosition;
    if (!is_recorder_change) {
      return find_recorded_position(catalog, replicas) == kNewPosition &&
             find_witnessed_index(catalog, replicas) >= kNewPosition.index;
    }
    catalog.recorder_change_index = kNewPosition.index;
    catalog.recorders = {.ids = {5, 6},
                         .previous_ids = catalog_.recorders.ids,
                         .previous_witness_count = catalog_.recorders.witness_count};
    const std::optional<SetRecorders> change = plan_recorder_change(catalog, replicas);
    return change && change->previous_ids.empty();
  }

  bool can_start_without(const std::set<WorkerId>& dead_ids) const {
    ReplicaMap replicas;
    report_position(replicas, kOldPosition, [&](WorkerId id) { return !dead_ids.contains(id); });
    DatasetCatalog catalog = catalog_;
    catalog.position = kOldPosition;
    return describe_missing_witnesses(catalog, replicas, names_).empty();
  }

 private:
  void report_position(ReplicaMap& replicas, const HistoryPosition& position,
                       const std::function<bool(WorkerId)>& has_reported) const {
    replicas.set_members(workers_);
    for (auto& [id, worker] : replicas.get_workers()) {
      if (!has_reported(id)) continue;
      replicas.set_incarnation(id, 1);
      worker.has_matching_history = true;
      worker.known_position = worker.commit_log.position = position;
    }
  }

  std::vector<WorkerInfo> workers_;
  std::set<std::string> names_;
  DatasetCatalog catalog_;
};

std::set<WorkerId> list_worker_ids(WorkerId begin_id, WorkerId end_id) {
  return {std::from_range, std::views::iota(begin_id, end_id)};
}

TEST(RecorderSetTest, NoColdStartServesIfAllWitnessesButOneOldMachineAreDead) {
  std::mt19937 random(1);
  for (const uint32_t worker_count : {8, 9, 12, 40, 200}) {
    const WitnessModel model(worker_count);
    size_t acknowledged_count = 0;
    for (int trial = 0; trial < 500; ++trial) {
      std::set<WorkerId> witness_ids;
      const auto output = std::inserter(witness_ids, witness_ids.end());
      std::ranges::sample(list_worker_ids(0, 5), output, random() % 6, random);
      std::ranges::sample(list_worker_ids(5, worker_count), output,
                          random() % (trial % 4 == 0 ? worker_count : 4 + worker_count / 16), random);
      if (!model.is_acknowledged(witness_ids, trial % 2 == 0)) continue;
      ++acknowledged_count;
      witness_ids.erase(std::next(witness_ids.begin(), random() % witness_ids.size()));  // It has an old disk.
      EXPECT_FALSE(model.can_start_without(witness_ids)) << "worker_count=" << worker_count << " trial=" << trial;
    }
    EXPECT_GT(acknowledged_count, 100);
  }
}

TEST(RecorderSetTest, AThousandMachinesStartWithoutFiftyThatIncludeTwoRecorders) {
  const WitnessModel model(1000);
  EXPECT_TRUE(model.can_start_without(list_worker_ids(3, 53)));
  EXPECT_FALSE(model.can_start_without(list_worker_ids(3, 54)));
  EXPECT_FALSE(model.can_start_without(list_worker_ids(2, 5)));
  EXPECT_TRUE(model.is_acknowledged(list_worker_ids(0, 4), false));
}

}  // namespace
}  // namespace tercet
