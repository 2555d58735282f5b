#include "client/registry_view.h"

#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "client/ingest_uploader.h"

namespace tercet {
namespace {

// Passes each page to `consume_page`. Returns false if the leader lacks the route.
template <class Request>
bool read_index_pages(ClusterClient& cluster, Request request, const auto& consume_page) try {
  do {
    typename Request::Response page = call_upload_route(cluster, request);
    request.first_hash = page.next_hash;
    consume_page(page);
  } while (request.first_hash != 0);
  return true;
} catch (const Error& error) {
  if (error.get_code() != ErrorCode::kNotFound) throw;
  return false;
}

// Returns 0 if `response` has no entry for `key`.
uint64_t hash_match(const ReadRegistryRequest::Response& response, const RegistryKey& key) {
  const auto entry = response.matches.find(key);
  return entry == response.matches.end() ? 0 : hash_bytes(encode_message(entry->second)) | 1;
}

}  // namespace

ReadRegistryRequest::Response RegistryView::read_registry(const ReadRegistryRequest& request) {
  ReadRegistryRequest::Response response = call_upload_route(cluster_, request);
  if (!position_) position_ = response.position;
  const bool is_later = response.position.change_index != position_->change_index;
  for (const RegistryKey& key : request.keys) {
    if (!position_->history || (is_later && response.matches.contains(key)))
      lookup_hashes_.emplace_back(key, hash_match(response, key));
  }
  untracked_commit_time_ = response.untracked_commit_time;
  has_forgotten_ingests_ = response.has_forgotten_ingests;
  for (auto& [key, match] : response.matches)
    match.is_undone |= !replaced_id_.empty() && match.version && match.version->ingest_id == replaced_id_;
  return response;
}

void RegistryView::fetch_entries(std::span<const RegistryKey> keys) {
  std::vector<RegistryKey> new_keys;
  std::ranges::copy_if(keys, std::back_inserter(new_keys), [&](const auto& key) { return !matches_.contains(key); });
  for (const auto chunk : new_keys | std::views::chunk(kMaxRegistryRequestSize))
    matches_.merge(read_registry({.dataset = dataset_, .keys = {chunk.begin(), chunk.end()}}).matches);
}

void RegistryView::fetch_lists(const std::map<RegistryKey, std::vector<RegistryKey>>& key_lists) {
  fetch_entries(std::vector(std::from_range, key_lists | std::views::values | std::views::join));
  for (const auto& [list_key, keys] : key_lists) {
    std::vector<const RegistryMatch*> matches;
    for (const RegistryKey& key : keys) {
      if (const RegistryMatch* match = find_entry(key)) matches.push_back(match);
    }
    lists_[list_key] = std::move(matches);
  }
}

std::span<const RegistryMatch* const> RegistryView::get_list(const RegistryKey& list_key) const {
  const auto entry = lists_.find(list_key);
  if (entry == lists_.end()) return {};
  return entry->second;
}

const RegistryMatch* RegistryView::find_entry(const RegistryKey& key) const {
  const auto entry = matches_.find(key);
  return entry == matches_.end() ? nullptr : &entry->second;
}

uint64_t RegistryView::get_counter(const RegistryKey& key) const {
  const RegistryMatch* match = find_entry(key);
  return match == nullptr ? 0 : match->version.value().record_count;
}

std::map<size_t, IngestedFile> RegistryView::fetch_ingested_files(std::span<const InputFileDigest> digests) {
  std::map<size_t, IngestedFile> files;
  for (const auto chunk : digests | std::views::chunk(kMaxRegistryRequestSize)) {
    const auto response = read_registry({.dataset = dataset_, .digests = {chunk.begin(), chunk.end()}});
    for (const auto& [index, file] : response.files) files[chunk.data() - digests.data() + index] = file;
  }
  return files;
}

const UntrackedFiles& RegistryView::fetch_untracked_files() {
  if (untracked_files_) return *untracked_files_;
  std::map<std::string, bool> are_undone;
  std::vector<IngestedFile> files;
  for (ListUntrackedIngestsRequest request{.dataset = dataset_}; untracked_commit_time_ != 0;) {
    auto response = call_upload_route(cluster_, request);
    are_undone.merge(response.are_undone);
    files.append_range(std::views::as_rvalue(response.files));
    request.first_hash = response.next_hash;
    if (request.first_hash == 0) break;
  }
  UntrackedFiles& untracked_files = untracked_files_.emplace();
  for (const IngestedFile& file : files) {
    if (const auto ingest = are_undone.find(file.ingest_id); ingest != are_undone.end())
      untracked_files.insert(
          {{file.digest.record_count, file.digest.checksum}, {file, ingest->second || file.ingest_id == replaced_id_}});
  }
  return untracked_files;
}

std::span<const uint64_t> RegistryView::fetch_first_records() {
  if (first_records_) return *first_records_;
  std::vector<uint64_t> checksums;
  read_index_pages(cluster_, ListFirstRecordsRequest{.dataset = dataset_},
                   [&](const auto& page) { checksums.append_range(page.checksums); });
  std::ranges::sort(checksums);
  checksums.resize(checksums.size() - std::ranges::unique(checksums).size());
  return first_records_.emplace(std::move(checksums));
}

const IngestListing* RegistryView::fetch_ingests(const std::string& required_ingest_id) {
  if (ingests_) return &*ingests_;
  IngestListing listing;
  std::set<std::string> retraction_ids;
  bool is_forgotten = false;
  const ListIngestsRequest request{.dataset = dataset_, .required_ingest_id = required_ingest_id};
  const bool has_route = read_index_pages(cluster_, request, [&](const auto& page) {
    is_forgotten = page.is_required_ingest_forgotten;
    for (const ListedIngest& ingest : page.ingests) listing.ingests[ingest.digest.ordinal] = ingest;
    listing.files.append_range(page.files);
    listing.growths.append_range(page.growths);
    retraction_ids.insert_range(page.retraction_ids);
  });
  if (!has_route || is_forgotten) return nullptr;
  std::erase_if(listing.files, [&](const ListedDigest& file) { return !listing.ingests.contains(file.ordinal); });
  std::ranges::sort(listing.files);
  for (const ListedDigest& file : listing.files) listing.file_record_counts[file.ordinal] += file.record_count;
  for (const ListedIngest& ingest : listing.ingests | std::views::values) {
    if (!ingest.is_undone && retraction_ids.contains(ingest.id)) listing.retractions.push_back(ingest.digest);
  }
  return &ingests_.emplace(std::move(listing));
}

void RegistryView::release_ingest_id(const std::string& ingest_id) {
  for (auto& [version, is_undone] : matches_ | std::views::values) {
    if (version && version->ingest_id == ingest_id) version->ingest_id = is_undone ? kUndoneIngestId : "";
  }
}

bool RegistryView::is_outdated(std::vector<RegistryKey> guard_keys) {
  if (lookup_hashes_.empty()) return false;
  std::ranges::sort(guard_keys);
  const auto is_guarded = [&](const RegistryKey& key) { return std::ranges::binary_search(guard_keys, key); };
  std::vector<std::pair<RegistryKey, uint64_t>> lookups;
  std::ranges::copy_if(lookup_hashes_, std::back_inserter(lookups),
                       [&](const auto& lookup) { return lookup.second != 0 || is_guarded(lookup.first); });
  std::ranges::sort(lookups);
  lookups.resize(lookups.size() - std::ranges::unique(lookups).size());
  for (const auto chunk : lookups | std::views::chunk(kMaxRegistryRequestSize)) {
    const auto response = call_upload_route(
        cluster_, ReadRegistryRequest{.dataset = dataset_, .keys = {std::from_range, chunk | std::views::keys}});
    // The leader's guard would miss the next changes, up to the index of the abandoned history.
    if (response.position.change_index < get_position().change_index) return true;
    for (const auto& [key, hash] : chunk) {
      const uint64_t current_hash = hash_match(response, key);
      if (current_hash != hash && (current_hash == 0 || is_guarded(key))) return true;
    }
  }
  return false;
}

void RegistryView::write_entries(std::span<const RegistryEntry> entries) {
  if (!entries.empty() && !lookup_hashes_.empty()) {
    evaluate_failpoint("registry.before_recheck");
    // The new entries can depend on any fetched one.
    std::vector<RegistryKey> keys(std::from_range, matches_ | std::views::keys);
    keys.append_range(entries | std::views::transform(&RegistryEntry::key));
    if (is_outdated(std::move(keys))) return;
    evaluate_failpoint("registry.after_recheck");
  }
  for (const auto chunk : entries | std::views::chunk(kMaxRegistryRequestSize))
    call_upload_route(cluster_, WriteRegistryRequest{dataset_, get_position(), {chunk.begin(), chunk.end()}});
}

}  // namespace tercet
