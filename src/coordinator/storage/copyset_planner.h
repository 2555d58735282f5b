// Copysets (Cidon et al., 2013): N workers hold their groups in 2N fixed triples, so that a few simultaneous failures
// rarely cover all copies of a group, and each worker has about 12 peers to be repaired from. The table is stored in
// the catalog, and each change moves as few slots, and so as little data, as it can.
#pragma once

#include "catalog/catalog_change.h"

namespace tercet {

enum class Availability : uint8_t {
  kUp,
  kDown,  // Expected to return.
  kLost,  // Down for longer than `repair_grace_seconds`.
};

// A worker that is not being decommissioned.
struct CopysetMember {
  WorkerId id = 0;
  uint32_t machine = 0;
  uint32_t domain = 0;  // Its rack, or `machine` if it has none.
  Availability availability = Availability::kUp;
};

// Returns the number of copies of a new dataset. A large cluster gets a fourth, which doubles the workers that repeat a
// lost machine's scan. More copysets would do that too, but raise the risk of data loss; see
// journal/design/fourth-copy.md.
uint32_t choose_default_replica_count(size_t machine_count, size_t rack_count);

// Returns the `membership_hash` of a table for `members`.
uint64_t hash_membership(std::span<const CopysetMember> members);

// Returns `table` adapted to `members`, which ascend by ID; an empty table is built from scratch. In order of priority:
// a copyset's workers are on distinct machines, and in distinct racks; all workers own equally many slots; without
// racks, neighbors in the host list share no copyset; and two workers share at most one.
CopysetTable plan_copysets(const CopysetTable& table, std::span<const CopysetMember> members);

// Returns the index of the copyset of group `id` in a table of `copyset_count`. When the table grows, just enough
// groups move to fill the new copysets evenly (jump consistent hashing, Lamping and Veach, 2014).
uint32_t resolve_copyset(const GroupPlacement& placement, GroupId id, size_t copyset_count);

}  // namespace tercet
