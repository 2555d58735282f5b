#include "coordinator/output/missed_publications.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "base/stored_record.h"
#include "planning/job.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

constexpr const char* kKeyPrefix = "exports/missed/";
// Holds 400 directories that 75 machines have missed, or 10,000 that one has.
constexpr size_t kMaxTableBytes = 4 * kMiB;
// Bounds a response, and the transaction that confirms it.
constexpr size_t kPageRecordCount = 64;

uint64_t get_record_key(const MissedPublication& publication) {
  return hash_bytes(view_bytes(publication.owner + '/' + publication.directory));
}

size_t estimate_record_bytes(const MissedPublicationRecord& record) {
  size_t size = 192 + record.publication.directory.size() + record.publication.owner.size();
  for (const std::string& machine : record.machines) size += 112 + 2 * machine.size();
  return size;
}

}  // namespace

MissedPublicationTable::MissedPublicationTable(MetadataStore& store, HttpServer& http_server, RpcServer& rpc_server)
    : store_(store) {
  store.read_prefix(kKeyPrefix, [&](const std::string&, const Bytes& value) {
    const auto record = decode_stored_record<MissedPublicationRecord>(value);
    apply_record(get_record_key(record.publication), record);
  });
  // The directory is a query parameter, since JSON cannot hold a name that is not UTF-8.
  http_server.add_json_route("POST", "/v1/missed-publications", [this](const HttpRequest& request, const Json& body) {
    check_feature_enabled("a missed publication", MissedPublication::kSinceVersion);
    check_input(body.is_object(), "the body must be an object");
    FieldReader reader(body);
    const MissedPublication publication{
        request.parameters.contains("directory") ? request.parameters.at("directory") : "",
        static_cast<int64_t>(reader.read_unsigned("generation")),
        static_cast<int64_t>(reader.read_unsigned("publication_number")),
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
  const uint64_t key = get_record_key(publication);
  MissedPublicationRecord record{publication};
  if (const auto entry = records_.find(key); entry != records_.end()) {
    const MissedPublication& earlier = entry->second.publication;
    record.publication.generation = std::max(publication.generation, earlier.generation);
    record.publication.publication_number = std::max(publication.publication_number, earlier.publication_number);
    machines.insert_range(entry->second.machines);
  }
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

void MissedPublicationTable::write_records(const Records& changes) {
  WriteBatch writes;
  for (const auto& [key, record] : changes) {
    const std::string etcd_key = format_text("{}{:016x}", kKeyPrefix, key);
    if (record.machines.empty()) {
      writes.deleted_keys.push_back(etcd_key);
    } else {
      writes.puts.emplace_back(etcd_key, encode_stored_record(record));
    }
  }
  store_.commit_writes(writes);
  for (const auto& [key, record] : changes) apply_record(key, record);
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
