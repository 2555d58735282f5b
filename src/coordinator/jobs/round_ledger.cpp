#include "coordinator/jobs/round_ledger.h"

#include <ranges>

namespace tercet {
namespace {

constexpr std::string_view kCheckpointSuffix = "/checkpoint";
constexpr size_t kMaxCheckpointsPerWrite = 32;

}  // namespace

RoundLedger::RoundLedger(MetadataStore& store, std::string key_prefix, bool is_resumed, bool is_durable)
    : store_(store), key_prefix_(std::move(key_prefix)), is_durable_(is_durable) {
  if (!is_resumed) return;
  store.read_prefix(key_prefix_, [&](const std::string& key, const Bytes& value) {
    if (key.ends_with(kCheckpointSuffix)) {
      auto checkpoint = decode_record<LedgerCheckpoint>(value);
      stored_checkpoints_[checkpoint.stage] = std::move(checkpoint.measurement);
    } else {
      auto entry = decode_record<LedgerEntry>(value);
      parameter_hashes_[entry.stage] = entry.parameter_hash;
      for (auto& [stage, result] : entry.earlier_results) {
        result.reports.reset();
        result_keys_.emplace(stage, key);
      }
      stored_results_.merge(entry.earlier_results);
    }
  });
}

void RoundLedger::open_stage(StageId stage, uint64_t parameter_hash) {
  if (const auto stored = parameter_hashes_.find(stage); stored != parameter_hashes_.end()) {
    if (stored->second == parameter_hash) return;
    throw_error(ErrorCode::kConflict, "stage {} has parameter_hash={:016x}, but the ledger has {:016x}", stage,
                parameter_hash, stored->second);
  }
  const std::scoped_lock lock(write_mutex_);
  if (is_closed_) throw Error(ErrorCode::kCancelled, "the batch has ended");
  const LedgerEntry entry{stage, parameter_hash, std::exchange(unwritten_results_, {})};
  if (is_durable_) store_.commit_writes({.puts = {{format_text("{}{}", key_prefix_, stage), encode_record(entry)}}});
}

std::optional<std::vector<Bytes>> RoundLedger::read_reports(StageId stage) const {
  const std::optional<Bytes> value = store_.read_value(result_keys_.at(stage));
  if (!value) throw Error(ErrorCode::kCancelled, "the batch has ended");
  auto entry = decode_record<LedgerEntry>(*value);
  return std::move(entry.earlier_results.at(stage).reports);
}

void RoundLedger::close_ledger() {
  const std::scoped_lock lock(write_mutex_);
  is_closed_ = true;
}

void RoundLedger::write_checkpoints(std::span<const LedgerCheckpoint> checkpoints) {
  const std::scoped_lock lock(write_mutex_);
  if (is_closed_) return;
  for (const auto chunk : std::views::chunk(checkpoints, kMaxCheckpointsPerWrite)) {
    WriteBatch writes;
    for (const LedgerCheckpoint& checkpoint : chunk) {
      writes.puts.emplace_back(format_text("{}{}{}", key_prefix_, checkpoint.stage, kCheckpointSuffix),
                               encode_record(checkpoint));
    }
    if (is_durable_) store_.commit_writes(writes);
  }
}

const StageResult* RoundLedger::find_result(StageId stage) const {
  return stored_results_.contains(stage) ? &stored_results_.at(stage) : nullptr;
}

StageMeasurement RoundLedger::get_checkpoint(StageId stage) const {
  StageMeasurement checkpoint =
      stored_checkpoints_.contains(stage) ? stored_checkpoints_.at(stage) : StageMeasurement();
  const StageResult* result = find_result(stage);
  if (result != nullptr && checkpoint.end_unix_ms == 0) return result->measurement;
  return checkpoint;
}

}  // namespace tercet
