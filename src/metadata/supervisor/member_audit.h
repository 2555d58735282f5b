#pragma once

#include <optional>

#include "metadata/etcd_client.h"

namespace tercet {

struct AuditResult {
  std::optional<size_t> outvoted_index;  // Of a member that differs from both others.
  bool is_complete = true;               // False if neither another member nor the key seals exclude a missing key.
};

// Verifies every entry of the serving member `config.index`, and compares its keys with those of the other members that
// answer, or else with its key seals. Throws kCorrupt if this member must be replaced, and any other Error if the audit
// must be repeated. `is_rebuilt` means that this member started on an empty directory.
AuditResult audit_own_member(const ProcessConfig& config, bool is_rebuilt);

// Each member evaluates a transaction's comparisons by itself, so one with a damaged entry skips the transaction, and
// its revision stays behind. Throws kCorrupt if the member `config.index` is behind all others that answer.
void check_own_revision(const ProcessConfig& config, EtcdClient& etcd);

}  // namespace tercet
