#include "metadata/supervisor/commit_evidence.h"

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kWorkerCallTimeout = 1s;
constexpr size_t kWorkerCallThreadCount = 32;

}  // namespace

CommitEvidence collect_commit_evidence(const ProcessConfig& config, RpcClient& client, const LogPosition& end) {
  // The list is read again, because workers can be added while this process runs.
  const std::vector<WorkerEndpoint> workers = read_process_config(config.path).workers;
  std::mutex mutex;
  std::set<std::string> silent_domains;
  std::map<uint64_t, bool> contradictions_by_generation;
  std::map<uint64_t, std::set<uint64_t>> cluster_ids_by_generation;
  CommitEvidence evidence;
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::min(workers.size(), kWorkerCallThreadCount), [&](size_t) {
    for (size_t index = next_index++; index < workers.size(); index = next_index++) {
      try {
        const auto [commit, generation] =
            client.call_method(workers[index].address, ReadCommitPositionRequest{}, {.timeout = kWorkerCallTimeout});
        const std::scoped_lock lock(mutex);
        evidence.has_commit_record |= commit.index > 0;
        contradictions_by_generation[generation] |=
            commit.cluster_id == end.cluster_id && (commit.term > end.term || commit.index > end.index);
        std::set<uint64_t>& cluster_ids = cluster_ids_by_generation[generation];
        if (commit.index > 0) cluster_ids.insert(commit.cluster_id);
      } catch (const Error&) {
        const std::scoped_lock lock(mutex);
        ++evidence.silent_worker_count;
        silent_domains.insert(workers[index].rack.empty() ? workers[index].machine : workers[index].rack);
      }
    }
  });
  // A recovery can keep a rolled-back log, and a worker that missed it still has a position in the lost one.
  evidence.is_contradicted = !contradictions_by_generation.empty() && contradictions_by_generation.rbegin()->second;
  if (!cluster_ids_by_generation.empty()) {
    const std::set<uint64_t>& cluster_ids = cluster_ids_by_generation.rbegin()->second;
    evidence.is_abandoned = !cluster_ids.empty() && !cluster_ids.contains(end.cluster_id);
  }
  // Every commit record is in two racks, or without racks on two machines, so the workers of one may be silent.
  evidence.is_complete = silent_domains.size() <= 1;
  return evidence;
}

}  // namespace tercet
