#include "worker/link_prober.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace tercet {
namespace {

// Exceeds a jumbo frame, so that a link which drops only large packets fails too.
constexpr size_t kProbePaddingBytes = 10 * kKiB;

struct ProbeLinkRequest {
  static constexpr std::string_view kMethod = "link.probe";
  using Response = EmptyMessage;
  Bytes padding;
};

}  // namespace

LinkProber::LinkProber(const ProcessConfig& config, RpcServer& server, LeaderConnection& leader)
    : client_(config.credentials, 0), leader_(leader), worker_id_(config.index), pool_(1, 1) {
  server.add_handler<ProbeLinkRequest>(
      HandlerKind::kInline,
      [](const ProbeLinkRequest&, ByteSpan, const Responder& responder) { responder.send_response(EmptyMessage{}); });
}

void LinkProber::start_probes(LinkProbeCommand command) {
  pool_.submit_task([this, command = std::move(command)] {
    try {
      leader_.call_leader(LinkProbeResult{worker_id_, command.survey_id, find_reachable_peers(command)},
                          {Duration(command.timeout_ms)});
    } catch (const std::exception& exception) {
      spdlog::info("link_report_failed error={:?}", std::string_view(exception.what()));
    }
  });
}

std::vector<WorkerId> LinkProber::find_reachable_peers(const LinkProbeCommand& command) {
  const ProbeLinkRequest request{Bytes(kProbePaddingBytes)};
  std::map<WorkerId, PendingCall> calls;
  std::vector<WorkerId> reachable_peers;
  const auto advance_probe = [&](WorkerId peer) {
    try {
      if (!calls.contains(peer)) {
        calls.emplace(peer,
                      client_.begin_call(command.peer_addresses.at(peer), request, {Duration(command.timeout_ms)}));
      } else if (!calls.at(peer).is_request_sent()) {
        calls.at(peer).advance_request();
      } else {
        calls.at(peer).read_response<EmptyMessage>();
        reachable_peers.push_back(peer);
        calls.erase(peer);
      }
    } catch (const std::exception& exception) {
      spdlog::debug("link_probe_failed error={:?}", std::string_view(exception.what()));
      calls.erase(peer);
    }
  };
  std::ranges::for_each(command.peer_addresses | std::views::keys, advance_probe);
  while (!calls.empty()) {
    const std::vector peers(std::from_range, calls | std::views::keys);
    std::vector events(std::from_range,
                       calls | std::views::values | std::views::transform(&PendingCall::get_awaited_event));
    // The timeout applies to each wait, so that a pause of this process fails no probe.
    if (poll(events.data(), events.size(), static_cast<int>(command.timeout_ms)) == 0) break;
    for (const auto& [peer, event] : std::views::zip(peers, events)) {
      if (event.revents != 0) advance_probe(peer);
    }
  }
  return reachable_peers;
}

}  // namespace tercet
