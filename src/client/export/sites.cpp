#include "client/export/sites.h"

namespace tercet {

std::map<uint32_t, size_t> locate_parts(const std::vector<DirectorySite>& sites) {
  std::map<uint32_t, size_t> site_indexes;
  for (size_t site_index = 0; site_index < sites.size(); ++site_index) {
    const DirectoryInventory& inventory = sites[site_index].inventory;
    const bool has_current_manifest = inventory.published.manifest_hash == sites[0].inventory.published.manifest_hash;
    for (const auto& [index, files] : inventory.parts) {
      const bool is_published = has_current_manifest && std::ranges::binary_search(inventory.published_indexes, index);
      if (is_published || !site_indexes.contains(index)) site_indexes[index] = site_index;
    }
  }
  return site_indexes;
}

bool is_export_published(const PartListing& job, const Json& manifest, const std::vector<DirectorySite>& sites) {
  const PublishedExport& expected = sites[0].inventory.published;
  if (expected.export_id != job.export_id || !manifest.contains("parts")) return false;
  std::map<std::string, std::span<const uint32_t>> indexes_by_machine;
  for (const DirectorySite& site : sites) {
    const PublishedExport& actual = site.inventory.published;
    if (site.inventory.has_assembly ||
        (actual.export_id == job.export_id && actual.manifest_hash != expected.manifest_hash))
      return false;
    indexes_by_machine[site.machine] = site.inventory.published_indexes;
  }
  return std::ranges::all_of(manifest["parts"], [&](const Json& part) {
    return std::ranges::binary_search(indexes_by_machine[part.value("machine", "")], get_part_index(part));
  });
}

bool has_obsolete_files(const PartListing& job, const std::vector<DirectorySite>& sites) {
  return std::ranges::any_of(sites, [&](const DirectorySite& site) {
    const std::string& export_id = site.inventory.published.export_id;
    return site.inventory.has_temporary_files || (!export_id.empty() && export_id != job.export_id);
  });
}

std::optional<std::string> find_replacing_job(const PartListing& job, const std::vector<DirectorySite>& sites) {
  for (const DirectorySite& site : sites) {
    const PublishedExport& published = site.inventory.published;
    const bool is_own = published.export_id == job.export_id;
    if (!is_own && published.submit_unix_ms > job.provenance.at("submit_unix_ms").get<int64_t>() &&
        !site.inventory.has_assembly)
      return published.job_id;
  }
  return std::nullopt;
}

}  // namespace tercet
