#include "coordinator/scheduling/link_monitor.h"

#include <gmock/gmock.h>

#include <ranges>

#include "coordinator/empty_replica_directory.h"

namespace tercet {
namespace {

using testing::IsEmpty;
using LinkPredicate = std::function<bool(WorkerId, WorkerId)>;

// The parameter is the worker count.
class LinkMonitorTest : public testing::TestWithParam<WorkerId> {
 protected:
  LinkMonitorTest() {
    for (WorkerId id = 0; id < GetParam(); ++id) {
      workers_.start_session({.id = id}, 1, time_.now);
      workers_.set_responsive(id, true, time_.now);
    }
    monitor_.require_recent_survey();
  }

  // Answers the pending probes, and advances the time to the next survey.
  void finish_survey(const LinkPredicate& is_reachable, bool has_congested_link = false) {
    for (const AddressedCommand& command : graph_.take_commands()) {
      const auto& probe = std::get<LinkProbeCommand>(command.command);
      LinkProbeResult result{.worker = command.worker, .survey_id = probe.survey_id};
      for (const WorkerId peer : probe.peer_addresses | std::views::keys) {
        if (is_reachable(command.worker, peer)) result.reachable_peers.push_back(peer);
      }
      if (has_congested_link && command.worker == 0) result.congested_peers = {probe.peer_addresses.begin()->first};
      monitor_.record_probe_result(result);
    }
    monitor_.check_links();
    time_.now += 5s;
    monitor_.check_links();
  }

  std::vector<WorkerId> list_isolated_workers() const {
    const auto is_isolated = [&](WorkerId id) { return workers_.get_worker(id).is_isolated; };
    return {std::from_range, workers_.get_workers() | std::views::keys | std::views::filter(is_isolated)};
  }

  EmptyReplicaDirectory replicas_;
  SchedulerTime time_{.heartbeat_timeout = get_heartbeat_timeout(GetParam())};
  WorkerTable workers_;
  TaskGraph graph_{1, workers_, replicas_, time_};
  LinkMonitor monitor_{1, graph_, workers_};
};

TEST_P(LinkMonitorTest, SmallerSideIsIsolatedFromTheFirstSurveyUntilThePartitionEnds) {
  const WorkerId cut_count = GetParam() * 9 / 20;
  const std::vector expected_ids(std::from_range, std::views::iota(WorkerId{0}, cut_count));
  for (int survey_index = 0; survey_index < 10; ++survey_index) {
    finish_survey([&](WorkerId client, WorkerId server) { return (client < cut_count) == (server < cut_count); });
    ASSERT_EQ(list_isolated_workers(), expected_ids);
  }
  finish_survey([](WorkerId, WorkerId) { return true; });
  EXPECT_THAT(list_isolated_workers(), IsEmpty());
  EXPECT_THAT(graph_.take_commands(), IsEmpty());
}

TEST_P(LinkMonitorTest, FewSurveysSeparateTwoRacksThatBothReachAThird) {
  const auto is_reachable = [](WorkerId client, WorkerId server) { return client % 3 + server % 3 != 1; };
  for (int survey_index = 0; survey_index < 4; ++survey_index) finish_survey(is_reachable);
  std::set<WorkerId> remaining_racks;
  for (const auto& [id, worker] : workers_.get_workers()) {
    if (!worker.is_isolated) remaining_racks.insert(id % 3);
  }
  EXPECT_THAT(remaining_racks, testing::ElementsAre(testing::Lt(2), 2));
  EXPECT_LE(list_isolated_workers().size(), GetParam() / 3 + 1);
}

TEST_P(LinkMonitorTest, PartitionThatEndsDuringASurveyIsolatesNoFurtherWorker) {
  const WorkerId cut_count = GetParam() * 9 / 20;
  const auto are_on_one_side = [&](WorkerId client, WorkerId server) {
    return (client < cut_count) == (server < cut_count);
  };
  finish_survey(are_on_one_side);
  finish_survey(
      [&](WorkerId client, WorkerId server) { return client != cut_count || are_on_one_side(client, server); });
  EXPECT_THAT(list_isolated_workers(), testing::Each(testing::Lt(cut_count)));
}

TEST_P(LinkMonitorTest, WorkerThatWasPausedDuringASurveyIsNotIsolated) {
  workers_.set_responsive(0, false, time_.now);
  time_.now += 4s;
  workers_.set_responsive(0, true, time_.now);
  finish_survey([](WorkerId, WorkerId server) { return server != 0; });
  EXPECT_THAT(list_isolated_workers(), IsEmpty());
}

TEST_P(LinkMonitorTest, TimeoutsIsolateNoWorkerWhileTheNetworkStillDelivers) {
  const auto time_out_all_probes = [&](bool has_congested_link) {
    for (int index = 0; index < 20; ++index) {
      finish_survey([](WorkerId, WorkerId) { return false; }, has_congested_link);
      if (!list_isolated_workers().empty()) break;
      monitor_.require_recent_survey();
    }
    return list_isolated_workers();
  };
  EXPECT_THAT(time_out_all_probes(true), IsEmpty());
  EXPECT_THAT(time_out_all_probes(false), testing::Not(IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, LinkMonitorTest, testing::Values(5, 24, 45, 1000));

}  // namespace
}  // namespace tercet
