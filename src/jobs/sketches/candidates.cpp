#include "jobs/sketches/candidates.h"

#include "base/message.h"

namespace tercet::statistics {
namespace {

// The nodes and allocations that hold one candidate, less its key.
constexpr size_t kCandidateOverheadBytes = 160;

struct Candidate {
  uint64_t hash = 0;
  HeavyKey key;
};

}  // namespace

size_t get_candidate_bytes(CandidateSpec spec) { return (spec.key_word_count + 2) * sizeof(Word) + sizeof(Int128); }

size_t get_candidate_memory_bytes(CandidateSpec spec) {
  return spec.count * (kCandidateOverheadBytes + 2 * get_candidate_bytes(spec));
}

Int128 send_candidates(CandidateSpec spec, NetTable& table, const PartialSink& sink) {
  const size_t max_partial_size = kMaxPartialBytes / get_candidate_bytes(spec) - 1;
  std::vector<Candidate> partial;
  Int128 total_weight = 0;
  for (size_t index = 0; index < table.get_entry_count(); ++index) {
    const auto [hash, weight, packed_key] = table.get_entry(index);
    total_weight += weight;
    partial.push_back({hash, {{std::from_range, packed_key}, weight}});
    if (partial.size() == max_partial_size || index + 1 == table.get_entry_count()) {
      sink(0, encode_message(std::exchange(partial, {})));
    }
  }
  table.reset_weights();
  return total_weight;
}

CandidateMerger::CandidateMerger(MemoryBudget& budget, CandidateSpec spec, std::span<Uint128> counters)
    : reservation_(budget, get_candidate_memory_bytes(spec)), spec_(spec), counters_(counters) {}

void CandidateMerger::add_to_counter(uint64_t hash, Int128 weight) {
  if (weight > 0) counters_[reduce_hash(hash, counters_.size())] += weight;
}

// Only a key that the first producer lists can be listed by all, so `sums_` needs no more than `spec_.count` keys.
void CandidateMerger::merge_partial(ByteSpan partial) {
  for (const auto& [hash, key] : decode_message<std::vector<Candidate>>(partial)) {
    const auto sum =
        sums_.size() < spec_.count ? sums_.try_emplace(key.packed_key, hash).first : sums_.find(key.packed_key);
    if (sum == sums_.end()) {
      add_to_counter(hash, key.weight);
    } else {
      ++sum->second.sender_count;
      sum->second.weight += key.weight;
    }
  }
}

std::optional<std::vector<HeavyKey>> CandidateMerger::certify_keys(uint64_t sender_count, Int128 threshold) && {
  const auto add_sums_to_counters = [&](bool are_complete) {
    for (const auto& [packed_key, sum] : sums_) {
      if ((sum.sender_count == sender_count) == are_complete) add_to_counter(sum.hash, sum.weight);
    }
  };
  add_sums_to_counters(false);
  if (std::ranges::max(counters_) >= static_cast<Uint128>(threshold)) {
    add_sums_to_counters(true);
    return std::nullopt;
  }
  // An incomplete sum is below the threshold, as its counter is.
  std::vector<HeavyKey> keys;
  for (const auto& [packed_key, sum] : sums_) {
    if (sum.weight >= threshold) keys.push_back({packed_key, sum.weight});
  }
  return keys;
}

}  // namespace tercet::statistics
