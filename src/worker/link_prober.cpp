#include "worker/link_prober.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "rpc/socket.h"
#include "rpc/tcp_status.h"

namespace tercet {
namespace {

// Exceeds a jumbo frame, so that a link which drops only large packets fails too.
constexpr size_t kProbePaddingBytes = 10 * kKiB;
constexpr Duration kDelayResolution = 10ms;
constexpr int kWaitsPerTimeout = 8;

struct ProbeLinkRequest {
  static constexpr std::string_view kMethod = "link.probe";
  using Response = EmptyMessage;
  Bytes padding;
};

TcpStatus read_status(const PendingCall& call) { return read_tcp_status(call.get_awaited_event().fd); }

// One probe of each peer of a command, all at once.
class ProbeSet {
 public:
  ProbeSet(RpcClient& client, const LinkProbeCommand& command) : client_(client), command_(command) {
    for (const WorkerId peer : command.peer_addresses | std::views::keys) advance_probe(peer);
  }

  const std::map<WorkerId, PendingCall>& get_pending_calls() const { return calls_; }
  const std::vector<WorkerId>& get_answered_peers() const { return answered_peers_; }
  // Returns a time since which the probe of `peer` has written nothing.
  Clock::time_point get_write_time(WorkerId peer) const { return write_times_.at(peer); }

  // Returns false if no probe has advanced within `timeout`.
  bool advance_probes(Duration timeout) {
    const std::vector peers(std::from_range, calls_ | std::views::keys);
    std::vector events(std::from_range,
                       calls_ | std::views::values | std::views::transform(&PendingCall::get_awaited_event));
    if (poll(events.data(), events.size(), static_cast<int>(timeout.count())) == 0) return false;
    for (const auto& [peer, event] : std::views::zip(peers, events)) {
      if (event.revents != 0) advance_probe(peer);
    }
    return true;
  }

 private:
  void advance_probe(WorkerId peer) try {
    if (!calls_.contains(peer)) {
      calls_.emplace(peer,
                     client_.begin_call(command_.peer_addresses.at(peer), ProbeLinkRequest{Bytes(kProbePaddingBytes)},
                                        {Duration(command_.timeout_ms)}));
    } else if (!calls_.at(peer).is_request_sent()) {
      calls_.at(peer).advance_request();
    } else {
      calls_.at(peer).read_response<EmptyMessage>();
      answered_peers_.push_back(peer);
      calls_.erase(peer);
    }
    write_times_[peer] = Clock::now();
  } catch (const std::exception& exception) {
    spdlog::debug("link_probe_failed error={:?}", std::string_view(exception.what()));
    calls_.erase(peer);
  }

  RpcClient& client_;
  const LinkProbeCommand& command_;
  std::map<WorkerId, PendingCall> calls_;
  std::map<WorkerId, Clock::time_point> write_times_;
  std::vector<WorkerId> answered_peers_;
};

}  // namespace

LinkProber::LinkProber(const ProcessConfig& config, RpcServer& server, const RpcClient& fetch_client,
                       LeaderConnection& leader)
    : client_(config.credentials, 0), fetch_client_(fetch_client), leader_(leader), worker_id_(config.index) {
  server.add_handler<ProbeLinkRequest>(
      HandlerKind::kInline,
      [](const ProbeLinkRequest&, ByteSpan, const Responder& responder) { responder.send_response(EmptyMessage{}); });
}

void LinkProber::start_probes(LinkProbeCommand command) {
  ThreadPool& pool = command.measures_delays ? delay_pool_ : survey_pool_;
  pool.submit_task([this, command = std::move(command), submit_time = Clock::now()] {
    // Commands can arrive faster than a lossy link carries their reports.
    if (command.measures_delays && Clock::now() - submit_time > kHeartbeatInterval) return;
    try {
      LinkProbeResult result{.worker = worker_id_, .survey_id = command.survey_id};
      command.measures_delays ? measure_delays(command, result) : find_reachable_peers(command, result);
      leader_.call_leader(result, {std::max(Duration(command.timeout_ms), get_heartbeat_timeout(0))});
    } catch (const std::exception& exception) {
      spdlog::info("link_report_failed error={:?}", std::string_view(exception.what()));
    }
  });
}

void LinkProber::find_reachable_peers(const LinkProbeCommand& command, LinkProbeResult& result) {
  const Duration timeout(command.timeout_ms);
  ProbeSet probes(client_, command);
  const Duration wait_time = timeout / kWaitsPerTimeout;
  std::set<WorkerId> delayed_peers;  // The network has held their packets for `wait_time`.
  // The timeout counts waits, so that a pause of this process fails no probe.
  for (int wait_count = 0; !probes.get_pending_calls().empty() && wait_count < kWaitsPerTimeout;) {
    wait_count = probes.advance_probes(wait_time) ? 0 : wait_count + 1;
    for (const auto& [peer, call] : probes.get_pending_calls()) {
      if (Clock::now() - probes.get_write_time(peer) >= wait_time && read_status(call).has_unacknowledged_packets)
        delayed_peers.insert(peer);
    }
  }
  result.reachable_peers = probes.get_answered_peers();
  const auto is_delivering = [&](WorkerId peer) {
    const auto call = probes.get_pending_calls().find(peer);
    if (call == probes.get_pending_calls().end()) return std::ranges::contains(result.reachable_peers, peer);
    return read_status(call->second).min_round_trip_time >= wait_time ||
           fetch_client_.has_received_from(command.peer_addresses.at(peer), timeout - wait_time);
  };
  std::ranges::copy_if(delayed_peers, std::back_inserter(result.congested_peers), is_delivering);
}

void LinkProber::measure_delays(const LinkProbeCommand& command, LinkProbeResult& result) {
  const Clock::time_point start_time = Clock::now();
  const uint64_t start_bytes = get_transferred_bytes();
  ProbeSet probes(client_, command);
  Clock::time_point sample_time = Clock::now();
  const Clock::time_point deadline = sample_time + Duration(command.timeout_ms);
  while (!probes.get_pending_calls().empty() && sample_time < deadline) {
    const Clock::time_point previous_time = std::exchange(sample_time, Clock::now());
    for (const auto& [peer, call] : probes.get_pending_calls()) {
      const TcpStatus status = read_status(call);
      ProbeDelay& delay = result.delays[peer];
      if (status.min_round_trip_time) delay.round_trip_us = status.min_round_trip_time->count();
      // Those packets were in flight throughout this interval, however late this thread has run.
      if (!status.has_unacknowledged_packets) continue;
      delay.delay_ms += (sample_time - std::max(previous_time, probes.get_write_time(peer))) / 1ms;
    }
    probes.advance_probes(kDelayResolution);
  }
  // A refused connection measures no link.
  std::erase_if(result.delays, [&](const auto& entry) {
    return !probes.get_pending_calls().contains(entry.first) &&
           !std::ranges::contains(probes.get_answered_peers(), entry.first);
  });
  result.seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  result.transferred_bytes = get_transferred_bytes() - start_bytes;
}

}  // namespace tercet
