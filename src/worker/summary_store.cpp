#include "worker/summary_store.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <set>

#include "base/failpoint.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kSyncInterval = 2s;
// For a holder that has recently failed to answer this worker.
constexpr Duration kSuspectWriteTimeout = 250ms;

ByteSource read_extents(std::deque<FileExtent> extents) {
  return [extents = std::move(extents)](MutableByteSpan output) mutable {
    while (!output.empty()) {
      if (extents.empty()) throw_error(ErrorCode::kCorrupt, "a summary ends within the next {} bytes", output.size());
      FileExtent& extent = extents.front();
      const size_t size = std::min<uint64_t>(output.size(), extent.size);
      extent.file->read_at(std::exchange(extent.offset, extent.offset + size), output.first(size));
      output = output.subspan(size);
      extent.size -= size;
      if (extent.size == 0) extents.pop_front();
    }
  };
}

}  // namespace

class SummaryStore::Transport final : public SummaryTransport {
 public:
  Transport(SummaryStore& store, std::stop_token stop_token)
      : store_(store), options_{kPeerTimeout, std::move(stop_token)} {}

  std::vector<std::string> order_holders(std::vector<std::string> addresses) override {
    std::ranges::sort(addresses, {}, [&](const std::string& address) {
      return std::pair(address != store_.address_, hash_bytes(view_bytes(address), order_seed_));
    });
    std::ranges::stable_partition(
        addresses, [&](const std::string& address) { return !store_.peer_failures_.has_recent_failure(address); });
    return addresses;
  }

  SummaryStream read_partitions(const std::string& address, std::vector<SummaryPartitionName> names,
                                uint64_t max_bytes) override {
    const ReadSummariesRequest request{std::move(names), max_bytes};
    SummaryStream stream;
    if (std::vector<FileExtent> extents; address == store_.address_) {
      stream.sizes = store_.find_partitions(request, extents).sizes;
      stream.source = read_extents({std::from_range, extents});
      return stream;
    }
    std::shared_ptr<PendingCall> call;
    contact_holder(address, [&] {
      call = std::make_shared<PendingCall>(store_.client_.start_call(address, request, options_));
      stream.sizes = call->read_response<ReadSummariesRequest::Response>().sizes;
    });
    stream.source = [this, address, call](MutableByteSpan output) {
      if (output.size() > call->get_remaining_payload_size())
        throw_error(ErrorCode::kCorrupt, "a summary ends within the next {} bytes", output.size());
      if (!output.empty()) contact_holder(address, [&] { call->read_payload(output); });
    };
    return stream;
  }

  void write_pages(const std::string& address, uint64_t writer_id, ByteSpan pages) override {
    if (address == store_.address_) return store_.write_pages(writer_id, pages);
    CallOptions options = options_;
    if (store_.peer_failures_.has_recent_failure(address)) options.timeout = kSuspectWriteTimeout;
    contact_holder(address,
                   [&] { store_.client_.call_method(address, WriteSummariesRequest{writer_id}, options, pages); });
  }

 private:
  // A task waits only once for a holder that does not answer.
  void contact_holder(const std::string& address, const std::function<void()>& contact) {
    if (unreachable_addresses_.contains(address))
      throw_error(ErrorCode::kUnavailable, "{} did not answer an earlier request", address);
    try {
      contact();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable) throw;
      unreachable_addresses_.insert(address);
      store_.peer_failures_.record_failure(address);
      throw;
    }
  }

  SummaryStore& store_;
  const CallOptions options_;
  const uint64_t order_seed_ = generate_random_bits();
  std::set<std::string> unreachable_addresses_;
};

SummaryStore::SummaryStore(const ProcessConfig& config, RpcServer& server, RpcClient& client, LeaderConnection& leader,
                           const StorageNode& storage, DiskSet& disks)
    : worker_(config.index),
      address_(config.address),
      client_(client),
      leader_(leader),
      storage_(storage),
      // The locations take at most 1% of the cap.
      files_(disks, config.memory_bytes / (8 * kKiB)) {
  server.add_handler<WriteSummariesRequest>(
      HandlerKind::kBlocking, [this](const WriteSummariesRequest& request, ByteSpan pages, const Responder& responder) {
        write_pages(request.writer_id, pages);
        responder.send_response(EmptyMessage());
      });
  server.add_handler<ReadSummariesRequest>(
      HandlerKind::kBlocking, [this](const ReadSummariesRequest& request, ByteSpan, const Responder& responder) {
        ResponsePayload payload;
        const ReadSummariesRequest::Response response = find_partitions(request, payload.extents);
        responder.send_response(response, std::move(payload));
      });
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(kSyncInterval, stop_token)) {
      try {
        maintain_files(stop_token);
      } catch (const std::exception& error) {
        spdlog::debug("summary_maintenance_postponed error={:?}", std::string_view(error.what()));
      }
    }
  });
}

std::unique_ptr<SummaryTransport> SummaryStore::open_transport(std::stop_token stop_token) {
  return std::make_unique<Transport>(*this, std::move(stop_token));
}

void SummaryStore::write_pages(uint64_t writer_id, ByteSpan pages) {
  evaluate_failpoint("summary.before_write");
  storage_.check_free_space();
  files_.append_pages(writer_id, pages);
}

ReadSummariesRequest::Response SummaryStore::find_partitions(const ReadSummariesRequest& request,
                                                             std::vector<FileExtent>& extents) {
  ReadSummariesRequest::Response response;
  uint64_t free_bytes = request.max_bytes;
  for (const SummaryPartitionName& name : request.names) {
    uint64_t& size = response.sizes.emplace_back();
    try {
      const std::vector<FileExtent> pages = files_.find_pages(name);
      for (const FileExtent& page : pages) size += page.size;
      if (size > free_bytes) size = 0;
      if (size > 0) extents.append_range(pages);
      free_bytes -= size;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
  }
  return response;
}

void SummaryStore::maintain_files(const std::stop_token& stop_token) {
  SyncSummariesRequest request{.worker = worker_};
  for (const uint64_t writer_id : files_.list_writers()) request.writer_digests[writer_id] = writer_digests_[writer_id];
  writer_digests_ = request.writer_digests;
  if (writer_digests_.empty()) return;
  const SyncSummariesRequest::Response response = leader_.call_leader(request, {kPeerTimeout, stop_token});
  // Each writer's files are verified once per interval on average.
  const uint64_t sync_count = std::max<uint64_t>(1, response.scrub_interval_seconds / (kSyncInterval / 1s));
  for (auto& [writer_id, digest] : writer_digests_) {
    try {
      if (const auto live = response.live_indexes.find(writer_id); live != response.live_indexes.end()) {
        files_.delete_summaries(writer_id, live->second);
        digest = live->second.empty() ? 0 : hash_bytes(view_bytes(live->second));
      }
      if (digest != 0 && generate_random_bits() % sync_count == 0) files_.scrub_summaries(writer_id);
    } catch (const std::exception& error) {  // On a full disk, the other writers' files can still be deleted.
      spdlog::debug("summary_deletion_postponed error={:?}", std::string_view(error.what()));
    }
  }
}

}  // namespace tercet
