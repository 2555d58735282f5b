#pragma once

#include <array>

#include "record/block.h"

namespace tercet {

using ChecksumKey = std::array<uint64_t, 2>;

// Returns the sum modulo 2^64 of a hash of each row's first `word_count` words. The sum over blocks depends only
// on the multiset of records.
uint64_t compute_multiset_checksum(BlockView& block, size_t word_count);
// Likewise, but slower: it mixes each word fully, so that no fixed change of the next word cancels a change of it.
uint64_t compute_ingest_checksum(BlockView& block, size_t word_count);
// Likewise, but the hash is SipHash-2-4, so records with a given checksum cannot be constructed without `key`.
uint64_t compute_keyed_checksum(BlockView& block, size_t word_count, const ChecksumKey& key);
// The list_*_checksums functions return the checksum of each row.
std::vector<uint64_t> list_multiset_checksums(BlockView& block, size_t word_count);
std::vector<uint64_t> list_ingest_checksums(BlockView& block, size_t word_count);
std::vector<uint64_t> list_keyed_checksums(BlockView& block, size_t word_count, const ChecksumKey& key);

}  // namespace tercet
