#include "client/export/store.h"

#include <ranges>

#include "base/error.h"
#include "base/hash.h"
#include "base/object_url.h"
#include "client/export/bucket.h"
#include "client/export/bucket_attempt.h"
#include "client/export/directory.h"
#include "client/export/entries.h"
#include "formats/export_layout.h"
#include "protocol/missed_publication.h"

namespace tercet {
namespace {

std::string_view get_encoding_name(const ExportTarget& target) {
  return tercet::get_encoding_name(get_format_name(target.format), target.has_text_addresses);
}

std::vector<uint32_t> list_intact_positions(const Json& manifest, const auto& find_size, const auto& read_version,
                                            const auto& has_valid_content) {
  std::vector<uint32_t> positions;
  if (!manifest.contains(kIncrementalMember) || !manifest.contains("parts")) return positions;
  for (uint32_t position = 0; const Json& part : manifest["parts"]) {
    const std::string name = get_manifest_string(part, "file");
    if (part.contains("size_bytes") && part["size_bytes"].is_number_unsigned() &&
        find_size(name) == part["size_bytes"].get<uint64_t>() &&
        read_version(name) == get_manifest_string(part, kFileVersionMember) && has_valid_content(part))
      positions.push_back(position);
    ++position;
  }
  return positions;
}

// Returns the parts of `manifest` whose files are complete.
std::map<uint32_t, PartFiles> list_manifest_parts(const Json& manifest, const auto& find_size) {
  std::map<uint32_t, PartFiles> parts;
  for (uint32_t index = 0; index < manifest.value("range_count", 0U); ++index) parts.try_emplace(index);
  std::set<uint32_t> incomplete_indexes;
  for (const Json& part : manifest.at("parts")) {
    const uint32_t index = get_part_index(part);
    Path path = part["file"].get<std::string>();
    const uint64_t size = part.at("size_bytes");
    if (find_size(part) != size) incomplete_indexes.insert(index);
    parts[index].push_back({.record_count = part.at("record_count"),
                            .size = size,
                            .partition = part.value("partition", path.remove_filename().string()),
                            .content_hash = get_content_hash(part)});
  }
  for (const uint32_t index : incomplete_indexes) parts.erase(index);
  return parts;
}

}  // namespace

std::string shorten_partition(std::string_view partition) {
  std::string path;
  for (const auto level : std::views::split(partition, '/')) {
    std::string_view name(level);
    if (name.empty()) continue;
    const std::string suffix = name.size() > NAME_MAX ? format_text("~{:016x}", hash_bytes(view_bytes(name))) : "";
    if (!suffix.empty()) {
      size_t size = NAME_MAX - suffix.size();
      // Neither a UTF-8 sequence nor an escape is cut.
      while ((name[size] & 0xC0) == 0x80 || name.substr(size - 2, 2).contains('%')) --size;
      name = name.substr(0, size);
    }
    path.append(name).append(suffix) += '/';
  }
  return path;
}

std::string format_part_name(uint32_t index, const ExportTarget& target) {
  const auto format_name = get_format_name(target.format);
  const std::string salted_id = target.export_id + parse_owner_id(target.owner_id).part_salt;
  return format_text("part-{:06}-{}.{}", index, format_export_key(salted_id, get_encoding_name(target)), format_name);
}

uint32_t get_part_index(const Json& manifest_part) {
  const Path path = manifest_part.at("file").get<std::string>();
  const std::string name = path.filename();
  const auto is_level = [](const Path& level) { return level.native().contains('='); };
  check_input(is_part_name(name) && std::ranges::all_of(path.parent_path(), is_level),
              "the manifest's file {:?} is not a part", path.string());
  return std::stoul(name.substr(name.find('-') + 1));
}

uint64_t get_content_hash(const Json& manifest_part) {
  return std::strtoull(get_manifest_string(manifest_part, kContentHashMember).c_str(), nullptr, 16);
}

uint64_t hash_manifest(const Json& manifest) { return hash_bytes(view_bytes(format_json(manifest))); }

bool is_later_export(const Json& manifest, const Json& other_manifest) {
  return std::ranges::all_of(std::array{"generation", "submit_unix_ms"}, [&](const char* name) {
    return manifest.contains(name) && other_manifest.contains(name) && manifest[name] > other_manifest[name];
  });
}

void throw_export_conflict(const Path& directory) {
  throw_error(ErrorCode::kConflict, "another export is writing to {}", directory.string());
}

ExportStore::ExportStore(ExportTarget target) : target_(std::move(target)), directory_(target_.directory) {
  check_input(target_.format <= OutputFormat::kRaw, "unknown output format {}", std::to_underlying(target_.format));
  staging_ = get_staging_path(directory_, target_.export_id + parse_owner_id(target_.owner_id).staging_salt,
                              get_encoding_name(target_));
}

Path ExportStore::resolve_source(const std::string& source) const {
  const Path path = source;
  check_input(path.is_relative() && !std::ranges::contains(path, Path("..")), "source={:?} is outside the export",
              source);
  return directory_ / path;
}

Json ExportStore::read_reusable_manifest() const {
  const Json manifest = read_manifest();
  return has_own_format(manifest) ? manifest : Json();
}

bool ExportStore::has_own_format(const Json& manifest) const {
  return get_manifest_string(manifest, "format") == get_format_name(target_.format) &&
         (get_manifest_string(manifest, "addresses") == "text") == target_.has_text_addresses;
}

bool ExportStore::is_own_manifest(const Json& manifest) const {
  return get_manifest_string(manifest, "export_id") == target_.export_id && has_own_format(manifest) &&
         manifest.value("format_version", Json()) == kExportManifestVersion;
}

bool ExportStore::has_own_part_names(const Json& manifest) const {
  const std::string file = get_first_file(manifest);
  return is_own_manifest(manifest) &&
         (file.empty() || file.ends_with(format_part_name(get_part_index(manifest["parts"][0]), target_)));
}

void ExportStore::record_generation(const Json& manifest, DirectoryInventory& inventory) {
  int64_t& generation = inventory.generations[get_manifest_string(manifest, "export_id")];
  generation = std::max(generation, get_manifest_generation(manifest));
  if (get_cluster_feature_version() >= MissedPublication::kSinceVersion)
    inventory.max_publication_number = std::max(inventory.max_publication_number, get_publication_number(manifest));
}

void ExportStore::add_assembly(const Json& manifest, const SizeFinder& find_size, DirectoryInventory& inventory) const {
  inventory.has_assembly = has_own_part_names(manifest);
  if (!inventory.has_assembly) return;
  std::map<uint32_t, PartFiles> assembled_parts = list_manifest_parts(manifest, find_size);
  inventory.assembled_indexes.assign_range(std::views::keys(assembled_parts));
  inventory.parts.merge(assembled_parts);
}

void ExportStore::add_published_export(const Json& manifest,
                                       const std::function<std::optional<uint64_t>(const std::string&)>& find_size,
                                       const std::function<std::string(const std::string&)>& read_version,
                                       DirectoryInventory& inventory) const {
  if (manifest.is_null()) return;
  record_generation(manifest, inventory);
  inventory.published = {.export_id = get_manifest_string(manifest, "export_id"),
                         .job_id = get_manifest_string(manifest, "job_id"),
                         .manifest_hash = hash_manifest(manifest),
                         .batch_id = get_manifest_string(manifest, "batch_id")};
  if (manifest.contains("submit_unix_ms") && manifest["submit_unix_ms"].is_number_integer())
    inventory.published.submit_unix_ms = manifest["submit_unix_ms"];
  if (!is_own_manifest(manifest)) {
    if (!has_own_format(manifest)) return;
    inventory.intact_positions = list_intact_positions(manifest, find_size, read_version, [&](const Json& part) {
      return has_valid_content(part, /*is_hash_required=*/true);
    });
    return;
  }
  std::map<uint32_t, PartFiles> published_parts = list_manifest_parts(manifest, [&](const Json& part) {
    const std::optional<uint64_t> size = find_size(part["file"]);
    return size && has_valid_content(part, /*is_hash_required=*/false) ? size : std::nullopt;
  });
  inventory.published_indexes.assign_range(std::views::keys(published_parts));
  if (has_own_part_names(manifest)) inventory.parts.merge(published_parts);
}

std::unique_ptr<ExportStore> open_export_store(ExportTarget target) {
  if (is_object_url(target.directory)) return open_bucket_store(std::move(target));
  return std::make_unique<ExportDirectory>(std::move(target));
}

}  // namespace tercet
