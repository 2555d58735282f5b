#pragma once

#include <optional>

#include "metadata/etcd_client.h"

namespace tercet {

// Verifies every entry of the serving member `config.index`, and compares its keys with those of the other members that
// answer. Throws kCorrupt if this member must be replaced, and any other Error if the audit must be repeated. Returns
// the index of a member that differs from both others. `is_rebuilt` means that this member started on an empty
// directory.
std::optional<size_t> audit_own_member(const ProcessConfig& config, bool is_rebuilt);

// Each member evaluates a transaction's comparisons by itself, so one with a damaged entry skips the transaction, and
// its revision stays behind. Throws kCorrupt if the member `config.index` is behind all others that answer.
void check_own_revision(const ProcessConfig& config, EtcdClient& etcd);

}  // namespace tercet
