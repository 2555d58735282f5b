// Heavy hitters in one scan. Producers net their own candidates exactly, and add all other keys to a Count-Min row. The
// heavy keys are certified if every producer had them as candidates, and the row excludes every other key.
//
// Candidates depend on how a scan is split, so they are an exception to the purity contract in exchange/task.h. That is
// safe because a producer's candidates and counters are in one partition, and the result is exact for any candidates.
#pragma once

#include <map>

#include "jobs/sketches/protocol.h"

namespace tercet::statistics {

inline constexpr uint32_t kMaxCandidateCount = 2048;
inline constexpr uint32_t kMaxCandidateKeyWordCount = 8;

// Returns an upper bound on the encoded size of a candidate.
size_t get_candidate_bytes(CandidateSpec spec);
// Returns the memory of a CandidateMerger, or that of choosing or sending the candidates in a producer.
size_t get_candidate_memory_bytes(CandidateSpec spec);

// Sends the entries of `table` to partition 0, and resets their weights. Returns the sum of the weights.
Int128 send_candidates(CandidateSpec spec, NetTable& table, const PartialSink& sink);

// Merges the candidates of all producers with the sum of their Count-Min rows.
class CandidateMerger {
 public:
  // `counters` is a whole row, whose size is a power of two.
  CandidateMerger(MemoryBudget& budget, CandidateSpec spec, std::span<Uint128> counters);

  // Throws kCorrupt.
  void merge_partial(ByteSpan partial);
  // Returns all keys with a net weight of at least `threshold`. If those are not certain, returns nullopt, and each
  // counter is then at least the sum of the positive net weights of its keys.
  std::optional<std::vector<HeavyKey>> certify_keys(uint64_t sender_count, Int128 threshold) &&;

 private:
  struct Sum {
    uint64_t hash = 0;
    uint64_t sender_count = 0;
    Int128 weight = 0;
  };

  void add_to_counter(uint64_t hash, Int128 weight);

  Reservation reservation_;
  CandidateSpec spec_;
  std::span<Uint128> counters_;
  std::map<std::vector<Word>, Sum> sums_;  // By packed key.
};

}  // namespace tercet::statistics
