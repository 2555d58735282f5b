#include "coordinator/control_view.h"

#include "base/parallel.h"
#include "coordinator/storage/position_file.h"
#include "metadata/supervisor/protocol.h"

namespace tercet {
namespace {

constexpr Duration kProbeTimeout = 1s;

struct ReadLeaderEpochRequest {
  static constexpr std::string_view kMethod = "coordinator.read_epoch";
  struct Response {
    uint64_t epoch = 0;
  };
};

}  // namespace

ControlView::ControlView(const ProcessConfig& config, RpcServer& rpc_server, HttpServer& http_server)
    : config_(config), client_(config.credentials, kMiB) {
  rpc_server.add_handler<ReadLeaderEpochRequest>(HandlerKind::kInline, [this](auto, ByteSpan, Responder responder) {
    responder.send_response(ReadLeaderEpochRequest::Response{leader_epoch_});
  });
  add_position_handler(rpc_server, config);
  http_server.add_json_route("GET", "/control.json",
                             [this](const HttpRequest&, const Json&) { return describe_processes(); });
  // A leader replaces this route.
  http_server.add_route("POST", "/v1/query", [this](const HttpRequest&) { return redirect_to_leader("/v1/query"); });
}

HttpResponse ControlView::redirect_to_leader(std::string_view path) {
  std::vector<Json> coordinators(config_.coordinator_addresses.size());
  std::stop_source stop_source;
  run_in_parallel(coordinators.size(), [&](size_t index) {
    coordinators[index] = describe_coordinator(index, stop_source.get_token());
    if (coordinators[index]["leader_epoch"] != 0) stop_source.request_stop();
  });
  const Json& leader = *std::ranges::max_element(
      coordinators, {}, [](const Json& coordinator) { return coordinator["leader_epoch"].get<uint64_t>(); });
  if (leader["leader_epoch"] == 0 || leader_epoch_ != 0)
    throw Error(ErrorCode::kNotLeader, "no coordinator serves as the leader yet");
  return {.status = 307, .body = "{}", .location = leader["url"].get<std::string>().append(path)};
}

Json ControlView::describe_coordinator(size_t index, const std::stop_token& stop_token) {
  const std::string_view scheme = config_.credentials.certificate_path.empty() ? "http" : "https";
  Json document = {{"id", format_text("coordinator-{}", index)},
                   {"state", "down"},
                   {"url", format_text("{}://{}", scheme, config_.coordinator_http_addresses[index])},
                   {"leader_epoch", 0}};
  try {
    document["leader_epoch"] =
        client_.call_method(config_.coordinator_addresses[index], ReadLeaderEpochRequest{}, {kProbeTimeout, stop_token})
            .epoch;
    document["state"] = "up";
  } catch (const Error& error) {
    document["detail"] = error.what();
  }
  return document;
}

Json ControlView::describe_member(const MetadataMember& member) {
  try {
    const MemberStatus status =
        client_.call_method(member.supervisor_address, ReadMemberStatusRequest{}, {.timeout = kProbeTimeout});
    return {{"id", member.id}, {"state", status.is_serving ? "up" : "recovering"}, {"detail", status.detail}};
  } catch (const Error& error) {
    return {{"id", member.id}, {"state", "down"}, {"detail", error.what()}};
  }
}

Json ControlView::describe_processes() {
  const size_t coordinator_count = config_.coordinator_addresses.size();
  std::vector<Json> processes(coordinator_count + config_.metadata_members.size());
  run_in_parallel(processes.size(), [&](size_t index) {
    processes[index] = index < coordinator_count ? describe_coordinator(index)
                                                 : describe_member(config_.metadata_members[index - coordinator_count]);
  });
  return {{"id", config_.id}, {"cluster_id", config_.cluster_id}, {"processes", processes}};
}

}  // namespace tercet
