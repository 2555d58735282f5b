#include "metadata/supervisor/member_operations.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/failpoint.h"
#include "metadata/supervisor/etcd_process.h"
#include "metadata/supervisor/member_directory.h"

namespace tercet {
namespace {

constexpr Duration kReadTimeout = 1s;
constexpr Duration kWriteTimeout = 3s;

Json read_status(EtcdClient& etcd, size_t index) {
  return etcd.call_member(index, "maintenance/status", "{}", kReadTimeout);
}

std::string format_member_request(uint64_t id) { return format_json({{"ID", std::to_string(id)}}); }

}  // namespace

std::vector<ConfiguredMember> read_configuration(const ProcessConfig& config, EtcdClient& etcd, size_t source_index) {
  std::vector<ConfiguredMember> members(config.metadata_members.size());
  for (const Json& entry : etcd.read_local_membership(source_index, kReadTimeout)) {
    for (size_t index = 0; index < members.size(); ++index) {
      if (entry.at("peerURLs").at(0) == get_peer_url(config.metadata_members[index])) {
        members[index] = {entry.at("id"), entry.value("isLearner", false)};
      }
    }
  }
  return members;
}

std::map<uint64_t, std::string> read_peer_urls(EtcdClient& etcd, size_t source_index) {
  std::map<uint64_t, std::string> urls;
  for (const Json& entry : etcd.read_local_membership(source_index, kReadTimeout)) {
    urls[entry.at("id")] = entry.at("peerURLs").at(0);
  }
  return urls;
}

void remove_own_member(const ProcessConfig& config, EtcdClient& etcd, size_t source_index,
                       const std::set<std::string>& reachable_peer_urls) {
  etcd.call_member(source_index, "kv/deleterange", format_json(make_barrier_request()), kWriteTimeout);
  // After `cluster init --move-control`, the previous member has this name but another address.
  const MetadataMember& own_member = config.metadata_members[config.index];
  for (const Json& entry : etcd.read_local_membership(source_index, kReadTimeout)) {
    const std::string url = entry.at("peerURLs").at(0);
    const std::string name = entry.value("name", "");  // Empty until the member has registered.
    const bool is_abandoned = (name.empty() || entry.value("isLearner", false)) && !reachable_peer_urls.contains(url);
    if (url != get_peer_url(own_member) && name != own_member.id && !is_abandoned) continue;
    etcd.call_member(source_index, "cluster/member/remove", format_member_request(entry.at("id")), kWriteTimeout);
  }
}

void add_own_learner(const ProcessConfig& config, EtcdClient& etcd, size_t source_index) {
  const Json request = {{"peerURLs", {get_peer_url(config.metadata_members[config.index])}}, {"isLearner", true}};
  etcd.call_member(source_index, "cluster/member/add", format_json(request), kWriteTimeout);
}

// etcd itself would promote a learner that has 90% of the leader's log. The log is read from disk, because a learner
// that received a snapshot answers no client for several seconds.
bool promote_own_learner(const ProcessConfig& config, EtcdClient& etcd, size_t source_index) {
  const ConfiguredMember own_member = read_configuration(config, etcd, source_index)[config.index];
  if (!own_member.is_learner) return false;
  const uint64_t committed_index = get_integer_field(read_status(etcd, source_index), "raftIndex");
  const auto deadline = Clock::now() + kReadTimeout;
  while (read_raft_log(MemberDirectory(config.data_directory).get_etcd_path()).end.index < committed_index) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  evaluate_failpoint("metadata.before_promote");
  etcd.call_member(source_index, "cluster/member/promote", format_member_request(own_member.id), kWriteTimeout);
  spdlog::info("member_promoted log_index={}", committed_index);
  return true;
}

void update_own_address(const ProcessConfig& config, EtcdClient& etcd) {
  const Json request = {{"ID", read_status(etcd, config.index).at("header").at("member_id")},
                        {"peerURLs", {get_peer_url(config.metadata_members[config.index])}}};
  etcd.call_member(config.index, "cluster/member/update", format_json(request), kWriteTimeout);
}

void clear_quota_alarms(const ProcessConfig& config, EtcdClient& etcd) {
  const auto call_own_member = [&](std::string_view method, const Json& request) {
    return etcd.call_member(config.index, method, format_json(request), kWriteTimeout);
  };
  const Json response = call_own_member("maintenance/alarm", {{"action", "GET"}});
  for (const Json& alarm : get_array_field(response, "alarms")) {
    if (alarm.at("alarm") != "NOSPACE") continue;
    call_own_member("maintenance/alarm",
                    {{"action", "DEACTIVATE"}, {"memberID", alarm.at("memberID")}, {"alarm", "NOSPACE"}});
  }
}

}  // namespace tercet
