#include "metadata/upgrade_check.h"

#include <atomic>
#include <ranges>

#include "base/parallel.h"
#include "base/program_version.h"
#include "metadata/process_probe.h"
#include "rpc/client.h"

namespace tercet {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr size_t kMaxProbeThreadCount = 16;
// The first release that runs beside another. It does not answer ReadFeatureVersionsRequest.
constexpr std::string_view kFirstRollingRelease = "0.4.0";
constexpr FeatureVersion kFirstRollingVersion = 6;

std::atomic<bool> is_leader = false;

struct ReadFeatureVersionsRequest {
  static constexpr std::string_view kMethod = "process.read_feature_versions";
  struct Response {
    FeatureVersion program_version = 0;
    std::optional<FeatureVersion> cluster_version;  // Set by the leader.
  };
};

// As `Request`, but written for a version that every release reads, and that raises none.
template <class Request>
struct OldestVersionRequest : Request {};

template <class Request>
Bytes encode_rpc_message(const OldestVersionRequest<Request>& request) {
  Bytes output;
  MessageWriter{output, kFirstRollingVersion}(kFirstRollingVersion, static_cast<const Request&>(request));
  return output;
}

void check_process(RpcClient& client, const std::string& id, const std::string& address,
                   FeatureVersion required_version) {
  std::string release;
  ReadFeatureVersionsRequest::Response versions{.program_version = kFirstRollingVersion};
  try {
    release = client.call_method(address, OldestVersionRequest<ReadVersionRequest>{}, {kProbeTimeout}).release;
    if (release == kProgramVersion.release) return;
    if (release != kFirstRollingRelease)
      versions = client.call_method(address, OldestVersionRequest<ReadFeatureVersionsRequest>{}, {kProbeTimeout});
  } catch (const Error&) {
    return;
  }
  check_input(versions.program_version >= required_version,
              "version={} cannot run beside {}, which has version={}; upgrade one release at a time, or stop the whole "
              "cluster first",
              kProgramVersion.release, id, release);
  check_input(versions.cluster_version.value_or(required_version) >= required_version,
              "version={} cannot start before the upgrade to version={} is finalized; start that version, and run its "
              "`tercet cluster finalize`",
              kProgramVersion.release, release);
}

}  // namespace

void add_upgrade_probe(RpcServer& server) {
  server.add_handler<ReadFeatureVersionsRequest>(HandlerKind::kInline, [](auto, ByteSpan, const Responder& responder) {
    responder.send_response(ReadFeatureVersionsRequest::Response{
        kProgramVersion.feature_version, is_leader ? std::optional(get_cluster_feature_version()) : std::nullopt});
  });
}

void publish_cluster_feature_version() { is_leader = true; }

void check_upgrade_order(const ProcessConfig& config) {
  const FeatureVersion required_version = kProgramVersion.feature_version - 1;
  if (required_version <= kFirstRollingVersion) return;
  std::vector<std::pair<std::string, std::string>> peers;  // IDs and addresses.
  for (const auto& [index, address] : std::views::enumerate(config.coordinator_addresses))
    peers.emplace_back(format_text("coordinator-{}", index), address);
  for (const MetadataMember& member : config.metadata_members) peers.emplace_back(member.id, member.supervisor_address);
  for (const WorkerEndpoint& worker : config.workers) peers.emplace_back(worker.id, worker.address);
  RpcClient client(config.credentials, 0);
  std::atomic<size_t> next_index = 0;
  // The threads' stacks would stay mapped, and count toward a worker's cap.
  run_in_parallel(config.workers.empty() ? 1 : std::min(peers.size(), kMaxProbeThreadCount), [&](size_t) {
    for (size_t index = next_index++; index < peers.size(); index = next_index++)
      check_process(client, peers[index].first, peers[index].second, required_version);
  });
}

}  // namespace tercet
