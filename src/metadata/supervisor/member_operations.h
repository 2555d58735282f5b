// Operations on etcd's membership and storage, on behalf of the member `config.index`. They throw on any failure.
#pragma once

#include "metadata/etcd_client.h"

namespace tercet {

struct ConfiguredMember {
  uint64_t id = 0;  // 0 if the member is not in the configuration.
  bool is_learner = false;
};

// Returns the configuration that member `source_index` has applied, by member index. Needs no quorum.
std::vector<ConfiguredMember> read_configuration(const ProcessConfig& config, EtcdClient& etcd, size_t source_index);

// Commits a write, which proves a quorum without this stopped member, and then this member's removal.
void remove_own_member(const ProcessConfig& config, EtcdClient& etcd, size_t source_index);
void add_own_learner(const ProcessConfig& config, EtcdClient& etcd, size_t source_index);
// If this running member is a learner whose log has all that `source_index` had committed, makes it a voter and returns
// true.
bool promote_own_learner(const ProcessConfig& config, EtcdClient& etcd, size_t source_index);

// Returns free space in this member's database to the file system if most of it is free, and clears an exceeded
// quota.
void maintain_own_database(const ProcessConfig& config, EtcdClient& etcd);

}  // namespace tercet
