// Operations on etcd's membership and storage, on behalf of the member `config.index`. They throw on any failure.
#pragma once

#include <map>
#include <set>

#include "metadata/etcd_client.h"

namespace tercet {

struct ConfiguredMember {
  uint64_t id = 0;  // 0 if the member is not in the configuration.
  bool is_learner = false;
};

// Returns the configuration that member `source_index` has applied, by member index. Needs no quorum.
std::vector<ConfiguredMember> read_configuration(const ProcessConfig& config, EtcdClient& etcd, size_t source_index);

// Returns the peer URLs of that configuration by member ID, including those that `config` no longer lists.
std::map<uint64_t, std::string> read_peer_urls(EtcdClient& etcd, size_t source_index);

// Commits a write, which proves a quorum without this stopped member, and then this member's removal. etcd allows only
// one learner, so this also removes each member that has not finished joining, unless it is in `reachable_peer_urls`.
void remove_own_member(const ProcessConfig& config, EtcdClient& etcd, size_t source_index,
                       const std::set<std::string>& reachable_peer_urls);
void add_own_learner(const ProcessConfig& config, EtcdClient& etcd, size_t source_index);
// If this running member is a learner whose log has all that `source_index` had committed, makes it a voter and returns
// true.
bool promote_own_learner(const ProcessConfig& config, EtcdClient& etcd, size_t source_index);

// Stores this member's address in the configuration of a cluster that has no other member.
void update_own_address(const ProcessConfig& config, EtcdClient& etcd);
// Ends the alarm of a quota that was exceeded under version 0.1.0, which had one.
void clear_quota_alarms(const ProcessConfig& config, EtcdClient& etcd);

}  // namespace tercet
