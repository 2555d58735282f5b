#include "coordinator/scheduling/link_delay_monitor.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "coordinator/empty_replica_directory.h"

namespace tercet {
namespace {

using testing::IsEmpty;
using ProbeModel = std::function<ProbeDelay(WorkerId, WorkerId)>;

constexpr ProbeDelay kFastProbe{.delay_ms = 0, .round_trip_us = 100};
constexpr ProbeDelay kSlowProbe{.delay_ms = 210, .round_trip_us = 100};
constexpr ProbeDelay kSilentProbe{.delay_ms = 250};

// The parameters are the worker count and the rack count.
class LinkDelayMonitorTest : public testing::TestWithParam<std::pair<WorkerId, WorkerId>> {
 protected:
  LinkDelayMonitorTest() {
    for (WorkerId id = 0; id < GetParam().first; ++id) {
      workers_.start_session({.id = id, .machine = std::to_string(id), .rack = std::to_string(get_rack(id))}, 1,
                             time_.now);
      workers_.set_responsive(id, true, time_.now);
    }
  }

  static WorkerId get_rack(WorkerId id) { return id % GetParam().second; }
  static bool crosses_first_uplink(WorkerId client, WorkerId server) {
    return (get_rack(client) == 0) != (get_rack(server) == 0);
  }
  static std::set<WorkerId> list_first_rack() {
    return {std::from_range, std::views::iota(WorkerId{0}, GetParam().first) | std::views::stride(GetParam().second)};
  }

  // Returns the outcome of a probe whose handshake and whose data each need two packets.
  ProbeDelay draw_lossy_probe(double loss_share) {
    std::bernoulli_distribution is_lost(1 - (1 - loss_share) * (1 - loss_share));
    if (is_lost(generator_)) return kSilentProbe;
    return is_lost(generator_) ? kSlowProbe : kFastProbe;
  }

  // Returns the workers that were slow at any time.
  std::set<WorkerId> run_probes(Duration duration, const ProbeModel& model, uint64_t bytes_per_second = 0) {
    std::set<WorkerId> slow_ids;
    for (const TimePoint end_time = time_.now + duration; time_.now < end_time; time_.now += 100ms) {
      slow_ids.insert_range(monitor_.check_delays(true) | std::views::keys);
      for (const AddressedCommand& command : graph_.take_commands()) {
        const auto& probe = std::get<LinkProbeCommand>(command.command);
        LinkProbeResult result{.worker = command.worker,
                               .survey_id = probe.survey_id,
                               .seconds = 1,
                               .transferred_bytes = bytes_per_second};
        for (const WorkerId peer : probe.peer_addresses | std::views::keys)
          result.delays[peer] = model(command.worker, peer);
        monitor_.record_probe_result(result);
      }
    }
    return slow_ids;
  }

  std::mt19937_64 generator_{1};
  EmptyReplicaDirectory replicas_;
  SchedulerTime time_{.now = TimePoint() + 1h};
  WorkerTable workers_;
  TaskGraph graph_{1, workers_, replicas_, time_};
  LinkDelayMonitor monitor_{1000, graph_};
};

TEST_P(LinkDelayMonitorTest, LossyUplinkIsSlowUntilItRecovers) {
  for (const double loss_share : {0.1, 0.25, 0.4}) {
    const auto model = [&](WorkerId client, WorkerId server) {
      return crosses_first_uplink(client, server) ? draw_lossy_probe(loss_share) : kFastProbe;
    };
    EXPECT_EQ(run_probes(6s, model), list_first_rack());
    run_probes(20s, [](WorkerId, WorkerId) { return kFastProbe; });
    EXPECT_THAT(monitor_.check_delays(false), IsEmpty());
  }
}

TEST_P(LinkDelayMonitorTest, FewLossesOnABusyUplinkNeverIsolateAnotherRack) {
  const auto model = [&](WorkerId client, WorkerId server) {
    return crosses_first_uplink(client, server) ? draw_lossy_probe(0.1) : kFastProbe;
  };
  for (int trial_index = 0; trial_index < 20; ++trial_index) {
    ASSERT_EQ(run_probes(10s, model, 100'000'000), list_first_rack());
    ASSERT_TRUE(monitor_.check_delays(false).at(0).is_uplink);
    run_probes(20s, [](WorkerId, WorkerId) { return kFastProbe; });
  }
}

TEST_P(LinkDelayMonitorTest, SlowMachineDoesNotMakeItsRackSlow) {
  const auto model = [](WorkerId client, WorkerId server) {
    return client == 3 || server == 3 ? kSlowProbe : kFastProbe;
  };
  EXPECT_THAT(run_probes(20s, model), testing::ElementsAre(3));
}

TEST_P(LinkDelayMonitorTest, NoLinkIsSlowIfAllLosePackets) {
  EXPECT_THAT(run_probes(60s, [&](WorkerId, WorkerId) { return draw_lossy_probe(0.2); }), IsEmpty());
}

TEST_P(LinkDelayMonitorTest, UplinkThatIsDistantOrCutOrBusyIsNotSlow) {
  const auto run_with_uplink = [&](ProbeDelay delay, uint64_t bytes_per_second) {
    const auto model = [&](WorkerId client, WorkerId server) {
      return crosses_first_uplink(client, server) ? delay : kFastProbe;
    };
    return run_probes(10s, model, bytes_per_second);
  };
  EXPECT_THAT(run_with_uplink({.delay_ms = 150, .round_trip_us = 50'000}, 0), IsEmpty());
  EXPECT_THAT(run_with_uplink(kSilentProbe, 0), IsEmpty());
  EXPECT_THAT(run_with_uplink({.delay_ms = 400, .round_trip_us = 50'000}, 100'000'000), IsEmpty());
  EXPECT_EQ(run_with_uplink({.delay_ms = 400, .round_trip_us = 50'000}, 0), list_first_rack());
}

INSTANTIATE_TEST_SUITE_P(Clusters, LinkDelayMonitorTest,
                         testing::Values(std::pair(6U, 3U), std::pair(45U, 5U), std::pair(1000U, 25U)));

}  // namespace
}  // namespace tercet
