#include "coordinator/output/missed_publications.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "base/parallel.h"
#include "base/stored_record.h"
#include "coordinator/status_routes.h"
#include "planning/job.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

constexpr Duration kRecoveryCheckInterval = 1s;
// Holds 400 directories that 75 machines have missed, or 5,000 that one has.
constexpr size_t kMaxTableBytes = 4 * kMiB;
// Bounds a response, and its confirmation.
constexpr size_t kPageRecordCount = 64;

uint64_t get_record_key(const MissedPublication& publication) {
  return hash_bytes(view_bytes(publication.owner + '/' + publication.directory));
}

size_t estimate_record_bytes(const MissedPublicationRecord& record) {
  size_t size = 192 + 64 * record.publication.witness_addresses.size() + record.publication.directory.size() +
                record.publication.owner.size();
  for (const std::string& machine : record.machines) size += 112 + 2 * machine.size();
  return size;
}

// A caller names machines, so it cannot make an exporter connect to another address.
std::vector<std::string> list_witness_addresses(const ProcessConfig& config, std::span<const std::string> machines) {
  check_input(machines.size() <= kMaxPublicationWitnessCount, "field \"witnesses\" has more than {} machines",
              kMaxPublicationWitnessCount);
  std::vector<std::string> addresses;
  for (const WorkerEndpoint& exporter : reload_config(config).exporters) {
    if (std::ranges::contains(machines, exporter.machine)) addresses.push_back(exporter.address);
  }
  return addresses;
}

}  // namespace

MissedPublicationTable::MissedPublicationTable(const ProcessConfig& config, StorageService& storage,
                                               HttpServer& http_server, RpcServer& rpc_server)
    : storage_(storage) {
  load_records();
  load_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(kRecoveryCheckInterval, stop_token)) {
      try {
        const std::scoped_lock lock(write_mutex_);
        load_records();
      } catch (const std::exception& exception) {
        spdlog::warn("missed_publications_not_loaded error={:?}", std::string_view(exception.what()));
      }
    }
  });
  // The directory is a query parameter, since JSON cannot hold a name that is not UTF-8.
  http_server.add_json_route(
      "POST", "/v1/missed-publications", [this, config](const HttpRequest& request, const Json& body) {
        check_feature_enabled("a missed publication", MissedPublication::kSinceVersion);
        check_input(body.is_object(), "the body must be an object");
        FieldReader reader(body);
        const MissedPublication publication{
            request.parameters.contains("directory") ? request.parameters.at("directory") : "",
            static_cast<int64_t>(reader.read_unsigned("generation")),
            static_cast<int64_t>(reader.read_unsigned("publication_number")),
            reader.read_unsigned("manifest_hash"),
            list_witness_addresses(config, reader.read_strings("witnesses")),
            request.caller.is_administrator() ? "" : request.caller.token_name};
        check_input(publication.directory.starts_with('/') && publication.directory.size() <= PATH_MAX &&
                        !publication.directory.contains('\0'),
                    "parameter \"directory\" must be an absolute path of at most {} bytes", PATH_MAX);
        add_publication(publication, {std::from_range, reader.read_strings("machines")});
        log_audit_event(request.caller.token_name, request.action, publication.directory);
        return Json::object();
      });
  rpc_server.add_handler<ListMissedPublicationsRequest>(
      HandlerKind::kInline,
      [this](auto request, ByteSpan, Responder responder) { responder.send_response(list_publications(request)); });
  rpc_server.add_handler<ConfirmMissedPublicationsRequest>(
      HandlerKind::kBlocking, [this](auto request, ByteSpan, Responder responder) {
        confirm_publications(request);
        responder.send_response(ConfirmMissedPublicationsRequest::Response{});
      });
}

void MissedPublicationTable::add_publication(const MissedPublication& publication, std::set<std::string> machines) {
  const std::scoped_lock lock(write_mutex_);
  load_records();
  const uint64_t key = get_record_key(publication);
  MissedPublicationRecord record{publication};
  if (const auto entry = records_.find(key); entry != records_.end()) machines.insert_range(entry->second.machines);
  record.machines.assign_range(machines);
  check_input(estimate_record_bytes(record) <= kMaxTableBytes / 4, "field \"machines\" needs more than {} bytes",
              kMaxTableBytes / 4);
  write_records({{key, record}});
  evict_records();
}

void MissedPublicationTable::evict_records() {
  std::map<std::string, size_t> owner_bytes;
  for (const auto& [key, record] : records_) owner_bytes[record.publication.owner] += estimate_record_bytes(record);
  while (std::ranges::fold_left(std::views::values(owner_bytes), size_t{0}, std::plus()) > kMaxTableBytes) {
    const auto owner = std::ranges::max_element(owner_bytes, {}, [](const auto& entry) { return entry.second; });
    const auto oldest = std::ranges::min_element(records_, {}, [&](const auto& entry) {
      const MissedPublication& publication = entry.second.publication;
      return std::pair(publication.owner != owner->first, publication.publication_number);
    });
    owner->second -= estimate_record_bytes(oldest->second);
    spdlog::warn("missed_publication_evicted directory={:?}", oldest->second.publication.directory);
    write_records({{oldest->first, {}}});
  }
}

void MissedPublicationTable::confirm_publications(const ConfirmMissedPublicationsRequest& request) {
  const std::scoped_lock lock(write_mutex_);
  Records changes;
  for (const MissedPublication& publication : request.publications) {
    const auto entry = records_.find(get_record_key(publication));
    if (entry == records_.end() || entry->second.publication != publication) continue;
    std::erase(changes.insert(*entry).first->second.machines, request.machine);
  }
  if (!changes.empty()) write_records(changes);
}

ListMissedPublicationsRequest::Response MissedPublicationTable::list_publications(
    const ListMissedPublicationsRequest& request) {
  ListMissedPublicationsRequest::Response response;
  const std::scoped_lock lock(read_mutex_);
  for (auto entry = machine_keys_.lower_bound({request.machine, request.start_key});
       entry != machine_keys_.end() && entry->first == request.machine; ++entry) {
    if (response.publications.size() == kPageRecordCount) {
      response.next_key = entry->second;
      break;
    }
    response.publications.push_back(records_.at(entry->second).publication);
  }
  return response;
}

void MissedPublicationTable::load_records() {
  std::optional<uint64_t> generation = generation_;
  const auto encoded_records = storage_.read_missed_publications(generation);
  if (!encoded_records) return;
  while (!records_.empty()) apply_record(records_.begin()->first, {});
  for (const auto& [key, bytes] : *encoded_records)
    apply_record(key, decode_stored_record<MissedPublicationRecord>(bytes));
  generation_ = generation;
}

void MissedPublicationTable::write_records(const Records& changes) {
  std::map<uint64_t, Bytes> encoded_records;
  for (const auto& [key, record] : changes)
    encoded_records[key] = record.machines.empty() ? Bytes() : encode_stored_record(record);
  storage_.write_missed_publications(generation_.value(), encoded_records);
  for (const auto& [key, record] : changes) apply_record(key, record);
  spdlog::info("missed_publications_changed count={}", records_.size());
}

void MissedPublicationTable::apply_record(uint64_t key, const MissedPublicationRecord& record) {
  const std::scoped_lock lock(read_mutex_);
  if (const auto earlier = records_.extract(key)) {
    for (const std::string& machine : earlier.mapped().machines) machine_keys_.erase({machine, key});
  }
  for (const std::string& machine : record.machines) machine_keys_.emplace(machine, key);
  if (!record.machines.empty()) records_[key] = record;
}

}  // namespace tercet
