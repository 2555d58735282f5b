// Lets one etcd member prove that it has every key, which the checksums of its entries cannot show. Damage can hide a
// record of its database: the key then vanishes, has an earlier value, or returns after its deletion.
//  - Each transaction seals the list of its puts and deletions, which covers the history since the last compaction.
//  - Before each compaction, the leader seals the number of keys. Compacted history has one record for each key.
#pragma once

#include "metadata/etcd_client.h"

namespace tercet {

// Returns the key that every transaction of the writer `lane` puts.
std::string make_lane_key(size_t lane);
// Returns the content of that key for the lane's transaction number `version`, which consists of `operations`.
std::string describe_transaction(uint64_t version, const Json& operations);

Json make_key_count_read();
// Returns the operation that seals the result of a transaction whose first operation was make_key_count_read.
Json make_key_count_put(const Json& transaction_response);

// Throws kCorrupt if the member `member_index` lacks a record. Returns false if part of its history has no seals, as
// that of version 0.3.1 or earlier.
bool verify_key_seals(EtcdClient& etcd, size_t member_index);

}  // namespace tercet
