#include "client/registry_view.h"

#include <ranges>

#include "client/ingest_uploader.h"

namespace tercet {

ReadRegistryRequest::Response RegistryView::read_registry(const ReadRegistryRequest& request) {
  ReadRegistryRequest::Response response = call_upload_route(cluster_, request);
  if (!position_) position_ = response.position;
  untracked_commit_time_ = response.untracked_commit_time;
  has_forgotten_ingests_ = response.has_forgotten_ingests;
  return response;
}

void RegistryView::fetch_entries(std::span<const RegistryKey> keys) {
  for (const auto chunk : keys | std::views::chunk(kMaxRegistryRequestSize))
    matches_.merge(read_registry({.dataset = dataset_, .keys = {chunk.begin(), chunk.end()}}).matches);
}

const RegistryMatch* RegistryView::find_entry(const RegistryKey& key) const {
  const auto entry = matches_.find(key);
  return entry == matches_.end() ? nullptr : &entry->second;
}

std::map<size_t, IngestedFile> RegistryView::fetch_ingested_files(std::span<const InputFileDigest> digests) {
  std::map<size_t, IngestedFile> files;
  for (const auto chunk : digests | std::views::chunk(kMaxRegistryRequestSize)) {
    const auto response = read_registry({.dataset = dataset_, .digests = {chunk.begin(), chunk.end()}});
    for (const auto& [index, file] : response.files) files[chunk.data() - digests.data() + index] = file;
  }
  return files;
}

void RegistryView::write_entries(std::span<const RegistryEntry> entries) {
  for (const auto chunk : entries | std::views::chunk(kMaxRegistryRequestSize))
    call_upload_route(cluster_, WriteRegistryRequest{dataset_, get_position(), {chunk.begin(), chunk.end()}});
}

}  // namespace tercet
