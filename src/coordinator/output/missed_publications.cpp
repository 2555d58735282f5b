#include "coordinator/output/missed_publications.h"

#include <algorithm>

#include "base/hash.h"
#include "base/stored_record.h"
#include "planning/job.h"

namespace tercet {
namespace {

constexpr const char* kKeyPrefix = "exports/missed/";
// About 10,000 records. Beyond it, those with the lowest generations are dropped.
constexpr size_t kMaxStoredBytes = kMiB;
// Bounds a response, and the transaction that confirms it.
constexpr size_t kMaxListedCount = 64;

std::string get_record_key(const MissedPublication& publication) {
  return format_text("{}{:016x}", kKeyPrefix, hash_bytes(view_bytes(publication.owner + '/' + publication.directory)));
}

size_t estimate_record_bytes(const MissedPublicationRecord& record) {
  size_t size = 64 + record.publication.directory.size() + record.publication.owner.size();
  for (const std::string& machine : record.machines) size += sizeof(uint64_t) + machine.size();
  return size;
}

}  // namespace

MissedPublicationTable::MissedPublicationTable(MetadataStore& store, HttpServer& http_server, RpcServer& rpc_server)
    : store_(store) {
  store.read_prefix(kKeyPrefix, [&](const std::string& key, const Bytes& value) {
    records_[key] = decode_stored_record<MissedPublicationRecord>(value);
  });
  http_server.add_json_route("POST", "/v1/missed-publications", [this](const HttpRequest& request, const Json& body) {
    check_feature_enabled("a missed publication", MissedPublication::kSinceVersion);
    check_input(body.is_object(), "the body must be an object");
    FieldReader reader(body);
    const MissedPublication publication{reader.read_string("directory"),
                                        static_cast<int64_t>(reader.read_unsigned("generation")),
                                        request.caller.is_administrator() ? "" : request.caller.token_name};
    check_input(publication.directory.starts_with('/') && publication.directory.size() <= PATH_MAX,
                "field \"directory\" must be an absolute path of at most {} bytes", PATH_MAX);
    add_publication(publication, {std::from_range, reader.read_strings("machines")});
    return Json::object();
  });
  rpc_server.add_handler<ListMissedPublicationsRequest>(HandlerKind::kInline,
                                                        [this](auto request, ByteSpan, Responder responder) {
                                                          responder.send_response(list_publications(request.machine));
                                                        });
  rpc_server.add_handler<ConfirmMissedPublicationsRequest>(
      HandlerKind::kBlocking, [this](auto request, ByteSpan, Responder responder) {
        confirm_publications(request);
        responder.send_response(ConfirmMissedPublicationsRequest::Response{});
      });
}

void MissedPublicationTable::add_publication(const MissedPublication& publication, std::set<std::string> machines) {
  const std::scoped_lock lock(write_mutex_);
  const std::string key = get_record_key(publication);
  MissedPublicationRecord record{publication};
  if (const auto entry = records_.find(key); entry != records_.end()) {
    record.publication.generation = std::max(publication.generation, entry->second.publication.generation);
    machines.insert_range(entry->second.machines);
  }
  record.machines.assign_range(machines);
  check_input(estimate_record_bytes(record) <= kMaxStoredBytes / 2, "field \"machines\" exceeds {} bytes",
              kMaxStoredBytes / 2);
  write_records({{key, record}});

  size_t size = 0;
  for (const auto& [other_key, other] : records_) size += estimate_record_bytes(other);
  while (size > kMaxStoredBytes) {
    const auto oldest =
        std::ranges::min_element(records_, {}, [](const auto& entry) { return entry.second.publication.generation; });
    size -= estimate_record_bytes(oldest->second);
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

std::vector<MissedPublication> MissedPublicationTable::list_publications(const std::string& machine) {
  std::vector<MissedPublication> publications;
  for (const std::scoped_lock lock(read_mutex_); const auto& [key, record] : records_) {
    if (std::ranges::binary_search(record.machines, machine)) publications.push_back(record.publication);
    if (publications.size() == kMaxListedCount) break;
  }
  return publications;
}

void MissedPublicationTable::write_records(const Records& changes) {
  WriteBatch writes;
  for (const auto& [key, record] : changes) {
    if (record.machines.empty()) {
      writes.deleted_keys.push_back(key);
    } else {
      writes.puts.emplace_back(key, encode_stored_record(record));
    }
  }
  store_.commit_writes(writes);
  const std::scoped_lock lock(read_mutex_);
  for (const auto& [key, record] : changes) records_[key] = record;
  for (const std::string& key : writes.deleted_keys) records_.erase(key);
}

}  // namespace tercet
