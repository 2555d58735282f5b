#include "catalog/replica_reader.h"

namespace tercet {
namespace {

constexpr Duration kAvoidanceDuration = 30s;

}  // namespace

void PeerFailures::record_failure(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  failure_times_[address] = Clock::now();
}

bool PeerFailures::has_recent_failure(const std::string& address) const {
  const std::scoped_lock lock(mutex_);
  const auto failure = failure_times_.find(address);
  return failure != failure_times_.end() && Clock::now() - failure->second < kAvoidanceDuration;
}

void ReplicaReader::read_file(const ReadGroupFileRequest& request, std::vector<ReplicaSource> sources,
                              const Consumer& consume) const {
  std::ranges::stable_partition(
      sources, [&](const ReplicaSource& source) { return !failures_.has_recent_failure(source.address); });
  Error last_error(ErrorCode::kUnavailable, format_text("no worker that holds group {:016x} is up", request.group));
  for (const ReplicaSource& source : sources) {
    try {
      PendingCall call = client_.start_call(source.address, request, {kPeerTimeout, stop_token_});
      call.read_response<ReadGroupFileRequest::Response>();
      return consume(call.get_remaining_payload_size(), [&](MutableByteSpan output) {
        if (output.size() > call.get_remaining_payload_size()) {
          throw_error(ErrorCode::kCorrupt, "a file of group {:016x} at {} is truncated", request.group, source.address);
        }
        call.read_payload(output);
      });
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kCorrupt || error.get_code() == ErrorCode::kNotFound) {
        const std::pair replica(request.group, source.worker);
        if (!std::ranges::contains(damaged_sources_, replica)) damaged_sources_.push_back(replica);
      }
      if (error.get_code() == ErrorCode::kUnavailable) failures_.record_failure(source.address);
      if (error.get_code() == ErrorCode::kCancelled) throw;
      last_error = error;
    }
  }
  throw Error(last_error);
}

}  // namespace tercet
