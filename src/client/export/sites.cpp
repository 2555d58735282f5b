#include "client/export/sites.h"

#include "client/export/entries.h"

namespace tercet {
namespace {

// An export ID is INSTANCE.INDEX, and then .REVISION if the job was planned again.
std::string_view remove_revision(std::string_view export_id) {
  return export_id.substr(0, export_id.find('.', export_id.find('.') + 1));
}

bool has_own_manifest(const PartListing& job, const std::vector<DirectorySite>& sites) {
  return std::ranges::any_of(
      sites, [&](const DirectorySite& site) { return site.inventory.generations.contains(job.export_id); });
}

// Returns the generation of the export of `job`, or a lower bound if no site has its manifest.
int64_t get_min_generation(const PartListing& job, const std::vector<DirectorySite>& sites) {
  int64_t generation = job.provenance.at("submit_unix_ms");
  for (const DirectorySite& site : sites) {
    const auto entry = site.inventory.generations.find(job.export_id);
    if (entry != site.inventory.generations.end()) generation = std::max(generation, entry->second);
  }
  return generation;
}

// For a repair whose export ID no site has. It ignores assemblies, which may be committed exports of later batches.
int64_t choose_repair_generation(const PartListing& job, const std::vector<DirectorySite>& sites) {
  const int64_t submit_unix_ms = job.provenance.at("submit_unix_ms");
  int64_t generation = submit_unix_ms;
  for (const DirectorySite& site : sites) {
    const PublishedExport& published = site.inventory.published;
    if (published.export_id.empty()) continue;
    const int64_t increment = published.submit_unix_ms == submit_unix_ms ? 0 : 1;
    generation = std::max(generation, site.inventory.generations.at(published.export_id) + increment);
  }
  return generation;
}

}  // namespace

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

int64_t choose_generation(const PartListing& job, const std::vector<DirectorySite>& sites, bool is_repair) {
  int64_t generation = get_min_generation(job, sites);
  const bool is_repeat = has_own_manifest(job, sites);
  if (is_repair) return is_repeat ? generation : choose_repair_generation(job, sites);
  // Only the time can order this export after one that the user has deleted.
  if (!is_repeat) generation = std::max(generation, get_unix_milliseconds());
  for (const DirectorySite& site : sites) {
    for (const auto& [export_id, other_generation] : site.inventory.generations) {
      if (export_id != job.export_id) generation = std::max(generation, other_generation + 1);
    }
  }
  return generation;
}

void set_publication_number(Json& manifest, const std::vector<DirectorySite>& sites) {
  if (!has_machine_parts(manifest) && sites[0].absent_machines.empty()) return;
  int64_t number = get_unix_milliseconds();  // Orders it after a manifest that only absent machines have.
  for (const DirectorySite& site : sites) number = std::max(number, site.inventory.max_publication_number + 1);
  manifest[kPublicationNumberMember] = number;
}

std::optional<std::string> find_replacing_job(const PartListing& job, const std::vector<DirectorySite>& sites) {
  const int64_t generation = get_min_generation(job, sites);
  for (const DirectorySite& site : sites) {
    const PublishedExport& published = site.inventory.published;
    if (published.export_id.empty() || remove_revision(published.export_id) == remove_revision(job.export_id) ||
        site.inventory.has_assembly)
      continue;
    // A repair that computes a job whole has its own export ID, but the original's submit_unix_ms.
    if (job.provenance.at("submit_unix_ms") == published.submit_unix_ms) continue;
    if (site.inventory.generations.at(published.export_id) > generation) return published.job_id;
  }
  return std::nullopt;
}

bool has_same_submission(const PartListing& job, const Json& manifest) {
  return std::ranges::all_of(std::array{"submit_unix_ms", "name"}, [&](const char* name) {
    return manifest.contains(name) && job.provenance.contains(name) && manifest[name] == job.provenance[name];
  });
}

}  // namespace tercet
