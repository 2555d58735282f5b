#include "coordinator/jobs/round_ledger.h"

#include "base/message.h"

namespace tercet {
namespace {

constexpr std::string_view kChargesKey = "charges";

struct LedgerEntry {
  StageId round = 0;
  uint64_t parameter_hash = 0;
  std::map<StageId, RoundLedger::RoundResult> earlier_results;
};

}  // namespace

RoundLedger::RoundLedger(MetadataStore& store, std::string key_prefix, bool is_resumed)
    : store_(store), key_prefix_(std::move(key_prefix)) {
  if (!is_resumed) return;
  store.read_prefix(key_prefix_, [&](const std::string& key, const Bytes& value) {
    if (key.ends_with(kChargesKey)) {
      charges_ = decode_message<decltype(charges_)>(value);
      return;
    }
    auto entry = decode_message<LedgerEntry>(value);
    parameter_hashes_[entry.round] = entry.parameter_hash;
    stored_results_.merge(entry.earlier_results);
  });
}

void RoundLedger::open_round(StageId round, uint64_t parameter_hash) {
  if (const auto stored = parameter_hashes_.find(round); stored != parameter_hashes_.end()) {
    if (stored->second == parameter_hash) return;
    throw_error(ErrorCode::kConflict, "stage {} has parameter_hash={:016x}, but the ledger has {:016x}", round,
                parameter_hash, stored->second);
  }
  const LedgerEntry entry{round, parameter_hash, std::exchange(unwritten_results_, {})};
  store_.commit_writes({.puts = {{std::format("{}{}", key_prefix_, round), encode_message(entry)}}});
}

void RoundLedger::close_round(StageId round, const RoundResult& result) { unwritten_results_[round] = result; }

const RoundLedger::RoundResult* RoundLedger::find_result(StageId round) const {
  return stored_results_.contains(round) ? &stored_results_.at(round) : nullptr;
}

void RoundLedger::raise_charge(JobIndex job, uint32_t round_count) {
  charges_[job] = round_count;
  store_.commit_writes({.puts = {{key_prefix_ + std::string(kChargesKey), encode_message(charges_)}}});
}

}  // namespace tercet
