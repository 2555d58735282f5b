#include "coordinator/storage/table_store.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "coordinator/storage/file_replication.h"
#include "rpc/audit_log.h"

#include "base/memory_cap.h"

namespace tercet {
namespace {

constexpr Duration kReplicaTimeout = 20s;
constexpr Duration kPollInterval = 100ms;

}  // namespace

TableStore::TableStore(const ProcessConfig& config, CatalogService& catalog, ReplicaMap& replicas,
                       PlacementService& placement, UploadTable& uploads, StoredFileReader& files, uint64_t epoch,
                       RpcServer& server)
    : catalog_(catalog),
      replicas_(replicas),
      placement_(placement),
      uploads_(uploads),
      files_(files),
      client_(config.credentials, kMiB),
      cache_([directory = config.data_directory] { return directory; },
             std::bind_front(&TableStore::read_table_file, this), /*keeps_mappings=*/!get_usable_memory_bytes()) {
  set_table_loader(std::bind_front(&TableCache::open_table, &cache_));
  server.add_handler<LocateTableRequest>(
      HandlerKind::kBlocking, [this, epoch](auto request, ByteSpan, Responder responder) {
        const SegmentId id = get_file_id(request.content_hash);
        responder.send_response(LocateTableRequest::Response{epoch, id, files_.list_sources(id)});
      });
}

std::map<std::string, TableVersion> TableStore::list_tables(uint64_t sequence) {
  std::map<std::string, TableVersion> tables;
  Lock lock = catalog_.acquire_lock();
  const DatasetCatalog& catalog = catalog_.get_catalog();
  for (const auto& [name, table] : catalog.tables) {
    if (table.added_sequence <= sequence && sequence < table.removed_sequence) tables.emplace(name, table);
  }
  if (sequence > catalog.position.sequence) catalog_.wait_until_durable(lock);
  return tables;
}

// Of several files with one content, the newest is the least likely to be lost.
SegmentId TableStore::get_file_id(uint64_t content_hash) {
  const Lock lock = catalog_.acquire_lock();
  const TableVersion* newest = nullptr;
  for (const auto& [name, table] : catalog_.get_catalog().tables) {
    if (table.reference.content_hash == content_hash &&
        (newest == nullptr || table.added_sequence > newest->added_sequence))
      newest = &table;
  }
  if (newest == nullptr)
    throw_error(ErrorCode::kInvalidInput, "no stored table has content_hash={:016x}", content_hash);
  return newest->file.info.id;
}

void TableStore::read_table_file(const TableReference& reference, const ReplicaReader::Consumer& consume) {
  for (const auto deadline = Clock::now() + kReplicaTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      return files_.read_file(get_file_id(reference.content_hash), consume);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable || Clock::now() > deadline)
        throw_error(error.get_code(), "cannot read a stored table: {}", error.what());
    }
  }
}

PlacedFile TableStore::write_file(Lock& lock, SegmentId id, ByteSpan image) {
  const PlacementOffer offer = placement_.offer_placements(1).front();
  PlacedFile file{.placement = offer.placement};
  file.placement.replica_count = kDefaultReplicaCount;
  std::vector<ReplicaReceipt> receipts;
  {
    const ScopedUnlock unlock(lock);
    Bytes bytes;
    file.info = encode_table_file(id, image, bytes);
    receipts = replicate_file(client_, id, bytes, offer.addresses);
  }
  replicas_.stage_group(make_single_segment_group(file.info), file.placement, receipts);
  for (const auto deadline = Clock::now() + kReplicaTimeout;
       !replicas_.replicate_staged_group(id, kDefaultReplicaCount);) {
    if (receipts.empty() || Clock::now() > deadline)
      throw_error(ErrorCode::kConflict, "a table needs workers with free space on 2 machines, but {} have stored it",
                  receipts.size());
    catalog_.wait_for_progress(lock, kPollInterval);
  }
  return file;
}

std::optional<uint64_t> TableStore::find_change(Lock& lock, uint64_t request_hash) {
  const DatasetCatalog& catalog = catalog_.get_catalog();
  const auto receipt = std::ranges::find(catalog.receipts, request_hash, &OperationReceipt::request_hash);
  if (receipt == catalog.receipts.end()) return std::nullopt;
  const uint64_t sequence = receipt->sequence;
  if (!catalog_.wait_until_recorded(lock, catalog.position.index))
    throw Error(ErrorCode::kUnavailable, "too few workers have recorded the change of the table");
  return sequence;
}

std::optional<uint64_t> TableStore::find_change(uint64_t request_hash) {
  Lock lock = catalog_.lock_for_serving();
  return find_change(lock, request_hash);
}

uint64_t TableStore::commit_change(Lock& lock, SetTable change, uint64_t request_hash, std::string_view token_name) {
  if (const auto sequence = find_change(lock, request_hash)) return *sequence;
  catalog_.check_serving();
  if (!change.version && catalog_.get_catalog().find_table(change.name) == nullptr)
    throw_error(ErrorCode::kNotFound, "table \"{:.80}\" does not exist", change.name);
  change.time = catalog_.get_log().get_retention_time();
  catalog_.append_change(change);
  const uint64_t sequence = catalog_.get_catalog().position.sequence;
  catalog_.append_change(OperationReceipt{.request_hash = request_hash, .sequence = sequence});
  spdlog::info("{} table={} sequence={}", change.version ? "table_stored" : "table_dropped", change.name, sequence);
  log_audit_event(token_name, change.version ? "table.put" : "table.drop", change.name);
  find_change(lock, request_hash);
  evaluate_failpoint("table.after_commit");
  return sequence;
}

uint64_t TableStore::put_table(const std::string& name, const TableImage& image, uint64_t request_hash,
                               std::string_view token_name) {
  Lock lock = catalog_.lock_for_serving();
  LeaderUpload upload(uploads_, lock);
  const PlacedFile file = write_file(lock, upload.allocate_id(), image.bytes);
  upload.check_open();
  return commit_change(lock, {name, TableVersion{image.reference, image.row_count, file}}, request_hash, token_name);
}

uint64_t TableStore::drop_table(const std::string& name, uint64_t request_hash, std::string_view token_name) {
  Lock lock = catalog_.lock_for_serving();
  return commit_change(lock, {name}, request_hash, token_name);
}

}  // namespace tercet
