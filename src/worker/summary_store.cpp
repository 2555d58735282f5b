#include "worker/summary_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/failpoint.h"
#include "base/number.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kSyncInterval = 2s;

// A missing directory is empty.
std::vector<Path> list_directory(const Path& directory) {
  std::error_code error;
  return {std::filesystem::directory_iterator(directory, error), std::filesystem::directory_iterator()};
}

// Returns nullopt for an unfinished file.
std::optional<SummaryFileName> parse_file_name(uint64_t writer_id, const Path& path) {
  const std::string name = path.filename();
  const size_t separator = name.find('-');
  const auto index = try_parse_number<uint32_t>(name.substr(0, separator), 10);
  const auto partition_index = try_parse_number<uint32_t>(name.substr(separator + 1), 10);
  if (!index || !partition_index) return std::nullopt;
  return SummaryFileName{{writer_id, *index}, *partition_index};
}

ByteSource open_local_file(const Path& path) {
  return [file = std::make_shared<File>(File::open_for_reading(path)), offset = uint64_t{0}](
             MutableByteSpan output) mutable { file->read_at(std::exchange(offset, offset + output.size()), output); };
}

}  // namespace

class SummaryStore::Transport final : public SummaryTransport {
 public:
  Transport(SummaryStore& store, std::stop_token stop_token)
      : store_(store), options_{kPeerTimeout, std::move(stop_token)} {}

  std::vector<std::string> order_holders(std::vector<std::string> addresses) override {
    std::ranges::sort(addresses, {}, [&](const std::string& address) {
      return std::tuple(address != store_.address_, store_.peer_failures_.has_recent_failure(address),
                        hash_bytes(view_bytes(address), order_seed_));
    });
    return addresses;
  }

  ByteSource open_file(const std::string& address, const SummaryFileName& name) override {
    if (address == store_.address_) return open_local_file(store_.get_file_path(name));
    std::shared_ptr<PendingCall> call;
    contact_holder(address, [&] {
      call = std::make_shared<PendingCall>(store_.client_.start_call(address, ReadSummaryRequest{name}, options_));
      call->read_response<ReadSummaryRequest::Response>();
    });
    return [this, address, call](MutableByteSpan output) {
      if (output.size() > call->get_remaining_payload_size())
        throw_error(ErrorCode::kCorrupt, "a summary file ends within the next {} bytes", output.size());
      if (!output.empty()) contact_holder(address, [&] { call->read_payload(output); });
    };
  }

  std::vector<std::string> write_page(std::span<const std::string> addresses, const SummaryPageLocation& location,
                                      ByteSpan page) override {
    std::vector<std::string> stored_addresses(std::from_range, addresses);
    const auto run_step = [&](const std::string& address, const auto& step) {
      try {
        contact_holder(address, step);
      } catch (const std::exception& error) {
        spdlog::debug("summary_not_stored address={} error={:?}", address, std::string_view(error.what()));
        std::erase(stored_addresses, address);
      }
    };
    std::map<std::string, PendingCall> calls;
    for (const std::string& address : addresses) {
      run_step(address, [&] {
        if (address == store_.address_) return store_.write_page(location, page);
        calls.emplace(address, store_.client_.start_call(address, WriteSummaryRequest{location}, options_, page));
      });
    }
    for (auto& [address, call] : calls) run_step(address, [&] { call.read_response<WriteSummaryRequest::Response>(); });
    return stored_addresses;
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
                           const StorageNode& storage)
    : worker_(config.index),
      address_(config.address),
      directory_(config.data_directory / "summaries"),
      client_(client),
      leader_(leader),
      storage_(storage) {
  server.add_handler<WriteSummaryRequest>(
      HandlerKind::kBlocking, [this](const WriteSummaryRequest& request, ByteSpan page, const Responder& responder) {
        write_page(request.location, page);
        responder.send_response(EmptyMessage());
      });
  server.add_handler<ReadSummaryRequest>(
      HandlerKind::kBlocking, [this](const ReadSummaryRequest& request, ByteSpan, const Responder& responder) {
        const auto file = std::make_shared<const File>(File::open_for_reading(get_file_path(request.name)));
        responder.send_response(EmptyMessage(), {.extents = {{file, 0, file->get_size()}}});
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

Path SummaryStore::get_writer_directory(uint64_t writer_id) const {
  return directory_ / format_text("{:016x}", writer_id);
}

Path SummaryStore::get_file_path(const SummaryFileName& name) const {
  return get_writer_directory(name.id.writer_id) / format_text("{}-{}", name.id.index, name.partition_index);
}

void SummaryStore::write_page(const SummaryPageLocation& location, ByteSpan page) const {
  evaluate_failpoint("summary.before_write");
  storage_.check_free_space();
  const Path path = get_file_path(location.name);
  if (location.offset == 0 && !std::filesystem::exists(path.parent_path())) {
    std::filesystem::create_directory(directory_);
    std::filesystem::create_directory(path.parent_path());
  }
  File file(format_text("{}.{:016x}", path.string(), location.nonce),
            location.offset == 0 ? O_WRONLY | O_CREAT : O_WRONLY);
  file.write_at(location.offset, page);
  if (location.is_last) std::filesystem::rename(file.get_path(), path);
}

void SummaryStore::maintain_files(const std::stop_token& stop_token) {
  SyncSummariesRequest request{.worker = worker_};
  for (const Path& path : list_directory(directory_)) {
    if (const auto writer_id = try_parse_number<uint64_t>(path.filename().string(), 16))
      request.writer_digests[*writer_id] = writer_digests_[*writer_id];
  }
  writer_digests_ = request.writer_digests;
  if (writer_digests_.empty()) return;
  const SyncSummariesRequest::Response response = leader_.call_leader(request, {kPeerTimeout, stop_token});
  for (const auto& [writer_id, indexes] : response.live_indexes) {
    delete_unlisted_files(writer_id, indexes);
    writer_digests_[writer_id] = indexes.empty() ? 0 : hash_bytes(view_bytes(indexes));
  }
  // Each writer's files are verified once per interval on average.
  const uint64_t sync_count = std::max<uint64_t>(1, response.scrub_interval_seconds / (kSyncInterval / 1s));
  for (const auto& [writer_id, digest] : writer_digests_) {
    if (generate_random_bits() % sync_count == 0) scrub_files(writer_id, stop_token);
  }
}

void SummaryStore::delete_unlisted_files(uint64_t writer_id, std::span<const uint32_t> live_indexes) const {
  for (const Path& path : list_directory(get_writer_directory(writer_id))) {
    const std::optional<SummaryFileName> name = parse_file_name(writer_id, path);
    if (!name || !std::ranges::binary_search(live_indexes, name->id.index)) std::filesystem::remove(path);
  }
  if (live_indexes.empty()) std::filesystem::remove(get_writer_directory(writer_id));
}

void SummaryStore::scrub_files(uint64_t writer_id, const std::stop_token& stop_token) const {
  SummaryPage page(get_unlimited_budget());
  for (const Path& path : list_directory(get_writer_directory(writer_id))) {
    const std::optional<SummaryFileName> name = parse_file_name(writer_id, path);
    if (!name || stop_token.stop_requested()) continue;
    try {
      const ByteSource source = open_local_file(path);
      SummaryPageHeader header;
      for (uint64_t offset = 0; header.is_last == 0; offset += sizeof(header) + header.size)
        header = page.read_page(*name, offset, source);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kCorrupt) throw;
      spdlog::warn("summary_damaged path={:?} error={:?}", path.string(), std::string_view(error.what()));
      std::filesystem::remove(path);
    }
  }
}

}  // namespace tercet
