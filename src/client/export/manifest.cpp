#include "client/export/manifest.h"

#include <ranges>

#include "base/hash.h"
#include "base/message.h"
#include "client/export/bucket_attempt.h"
#include "client/export/partition_writer.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnmatchedRetractions, count, examples)

namespace {

std::string format_checksum(uint64_t checksum) { return format_text("{:016x}", checksum); }

// Covers all that a later export relies on. That of release 0.4.0, whose files can have another encoding than their
// manifest states, lacks `addresses` and so never matches.
std::string compute_manifest_checksum(const Json& manifest) {
  const Json& state = manifest.at(kIncrementalMember);
  uint64_t hash = hash_bytes(view_bytes(
      format_json(Json::array({manifest.at("export_id"), manifest.at("format"), manifest.value("addresses", Json()),
                               state.at("origin"), state.at("unmatched"), state.at("order_word_count")}))));
  for (Json part : manifest.at("parts")) {
    part.erase("machine");
    hash = hash_bytes(view_bytes(format_json(part)), hash);
  }
  return format_checksum(hash);
}

PartFile parse_part_file(const Json& part) {
  const std::string source = part.at("file");
  return {.record_count = part.at("record_count"),
          .size = part.at("size_bytes"),
          .partition = part.value("partition", source.substr(0, source.rfind('/') + 1)),
          .partition_words = part.at("partition_key"),
          .retraction_count = part.at("retraction_count"),
          .checksum = std::stoull(part.at("checksum").get<std::string>(), nullptr, 16),
          .version = part.at(kFileVersionMember),
          .source = source,
          .lower_bound = part.at("lower_bound"),
          .content_hash = get_content_hash(part)};
}

// Returns the least prefix of a position that exceeds all positions of a partition. A time bin is below UINT64_MAX.
std::vector<Word> get_partition_end(std::vector<Word> words) {
  while (words.size() > 1 && words.back() == UINT64_MAX) words.pop_back();
  ++words.back();
  return words;
}

// Adds the gap from `first` up to `next`, which is null after the export's last file.
void add_gap(GapBounds& bounds, const PartFile& first, const PartFile* next) {
  if (!bounds.empty() && bounds.back() == first.get_position()) {
    bounds.pop_back();
  } else {
    bounds.push_back(first.get_position());
  }
  const bool ends_partition = next == nullptr || next->partition_words != first.partition_words;
  bounds.push_back(ends_partition ? get_partition_end(first.partition_words) : next->get_position());
}

}  // namespace

ExportContent collect_parts(const PartListing& job, const std::vector<DirectorySite>& sites) {
  ExportContent content{.result = job.result};
  content.result["part_count"] = job.part_count;
  const std::map<uint32_t, size_t> site_indexes = locate_parts(sites);
  check_invariant(site_indexes.size() == job.part_count, "{} parts are exported; expected part_count={}",
                  site_indexes.size(), job.part_count);
  for (const auto& [index, site_index] : site_indexes) {
    for (const PartFile& file : sites[site_index].inventory.parts.at(index))
      content.files.push_back({index, site_index, file});
  }
  return content;
}

Json build_manifest(const PartListing& job, const ExportTarget& target, const std::vector<DirectorySite>& sites,
                    const ExportContent& content, bool is_repair) {
  Json parts = Json::array();
  uint64_t record_count = 0;
  std::set<std::string_view> partitions;
  for (const auto& [index, site_index, file] : content.files) {
    const std::string directory = shorten_partition(file.partition);
    Json& part = parts.emplace_back(Json{{"file", directory + format_part_name(index, target)},
                                         {"record_count", file.record_count},
                                         {"size_bytes", file.size}});
    if (file.content_hash != 0) part[kContentHashMember] = format_checksum(file.content_hash);
    if (!sites[site_index].machine.empty()) part["machine"] = sites[site_index].machine;
    if (directory != file.partition) part["partition"] = file.partition;
    if (content.origin) {
      part.update({{"retraction_count", file.retraction_count},
                   {"checksum", format_checksum(file.checksum)},
                   {kFileVersionMember, file.version},
                   {"partition_key", file.partition_words},
                   {"lower_bound", file.lower_bound}});
    }
    record_count += file.record_count;
    partitions.insert(file.partition);
  }
  const Json& result = content.result;
  check_input(partitions.size() <= kMaxPartitionCount, "partition_by needs more than {} directories",
              kMaxPartitionCount);
  check_invariant(result.value("record_count", record_count) == record_count,
                  "the {} exported parts hold {} records, but the job's result is {}", parts.size(), record_count,
                  format_json(result));
  const PartLayout& layout = job.layout.value();
  Json manifest = {{"format_version", kExportManifestVersion}, {"export_id", job.export_id}};
  manifest.update(job.provenance);
  manifest["generation"] = choose_generation(job, sites, is_repair);
  if (!layout.partition_levels.empty()) manifest["range_count"] = result.at("part_count");
  manifest.update({{"format", get_format_name(target.format)},
                   {"schema", format_schema(get_file_schema(layout))},
                   {"has_sign", layout.has_sign},
                   {"record_count", record_count},
                   {"retraction_count", layout.has_sign ? result.value("retraction_count", Json()) : Json(0)},
                   {"part_count", parts.size()},
                   {"checksum", result.value("checksum", Json())}});
  if (target.has_text_addresses) manifest["addresses"] = "text";
  if (const std::string salt = parse_owner_id(target.owner_id).part_salt; !salt.empty())
    manifest[kPartSaltMember] = salt;
  manifest["parts"] = std::move(parts);
  if (!content.origin) return manifest;
  manifest[kIncrementalMember] = {{"result", result},
                                  {"origin", *content.origin},
                                  {"unmatched", content.unmatched},
                                  {"order_word_count", job.reuse.value().order_words.size()}};
  manifest[kIncrementalMember]["checksum"] = compute_manifest_checksum(manifest);
  return manifest;
}

bool try_locate_manifest_parts(Json& manifest, const std::vector<DirectorySite>& sites) {
  std::map<uint32_t, size_t> site_indexes;
  for (const auto& [site_index, site] : std::views::enumerate(sites)) {
    for (const uint32_t index : site.inventory.published_indexes) site_indexes.try_emplace(index, site_index);
    for (const uint32_t index : site.inventory.assembled_indexes) site_indexes.try_emplace(index, site_index);
  }
  for (Json& part : manifest.at("parts")) {
    const auto entry = site_indexes.find(get_part_index(part));
    if (entry == site_indexes.end()) return false;
    part["machine"] = sites[entry->second].machine;
    if (sites[entry->second].machine.empty()) part.erase("machine");
  }
  return true;
}

void set_file_versions(Json& manifest, const std::function<std::string(const std::string&)>& get_version) {
  for (Json& part : manifest["parts"]) part[kFileVersionMember] = get_version(part["file"]);
  if (manifest.contains(kIncrementalMember))
    manifest[kIncrementalMember]["checksum"] = compute_manifest_checksum(manifest);
}

PublishRequest make_publish_request(const Json& manifest) {
  PublishRequest request{.export_id = manifest.at("export_id")};
  if (manifest.contains(kIncrementalMember)) request.result = manifest[kIncrementalMember].at("result");
  std::map<std::string, std::set<uint32_t>> placement;
  for (const Json& part : manifest.at("parts")) {
    request.export_bytes += part.at("size_bytes").get<uint64_t>();
    if (part.contains("machine")) placement[part["machine"]].insert(get_part_index(part));
  }
  for (const auto& [machine, indexes] : placement) request.placement[machine].assign_range(indexes);
  return request;
}

std::optional<ExportContent> find_reusable_content(const Json& manifest, const std::vector<DirectorySite>& sites) {
  ExportContent content;
  try {
    const Json& state = manifest.at(kIncrementalMember);
    if (state.at("checksum") != compute_manifest_checksum(manifest)) return std::nullopt;
    content = {.origin = state.at("origin").get<std::string>(), .unmatched = state.at("unmatched")};
    for (const Json& part : manifest["parts"])
      content.files.push_back({.site_index = sites.size(), .file = parse_part_file(part)});
  } catch (const Json::exception&) {
    return std::nullopt;
  }
  const uint64_t manifest_hash = hash_manifest(manifest);
  for (const auto& [site_index, site] : std::views::enumerate(sites) | std::views::reverse) {
    if (site.inventory.published.manifest_hash != manifest_hash) continue;
    for (const uint32_t position : site.inventory.intact_positions) content.files.at(position).site_index = site_index;
  }
  return content;
}

bool can_merge_late_rows(const Json& manifest) {
  return manifest.at("format") == "parquet" && !manifest.contains("addresses");
}

PreviousExport describe_previous_export(const Json& manifest, const ExportContent& content, size_t site_count) {
  std::map<DayIndex, ExportedDay> days;
  for (const auto& [day, unmatched] : content.unmatched)
    days[day] = {.selected_count = -static_cast<int64_t>(unmatched.count), .accepts_late_rows = false};
  // Two files can hold copies of one record unless a bound without the sign separates them.
  const size_t order_word_count = manifest[kIncrementalMember]["order_word_count"];
  const auto may_share_record = [&](const ExportFile& left, const ExportFile& right) {
    return left.file.partition_words == right.file.partition_words && right.file.lower_bound.size() == order_word_count;
  };
  for (const auto parts : std::views::chunk_by(content.files, may_share_record)) {
    const PartFile& first = parts.front().file;
    ExportedDay& day = days[first.get_day()];
    day.accepts_late_rows &= can_merge_late_rows(manifest);
    // A day's unmatched retractions, if it has any, include those in its files. Their positions are unknown.
    const bool has_unmatched = content.unmatched.contains(first.get_day());
    if (std::ranges::contains(parts, site_count, &ExportFile::site_index)) {
      add_gap(day.gap_bounds, first, parts.end() == content.files.end() ? nullptr : &parts.end()->file);
      day.is_intact = !has_unmatched;
      continue;
    }
    for (const auto& [index, site_index, file] : parts)
      day.selected_count += file.record_count - file.retraction_count * (has_unmatched ? 1 : 2);
  }
  PreviousExport previous{.export_id = manifest["export_id"], .origin = content.origin.value()};
  size_t gap_word_count = 0;
  for (auto& [index, day] : days) {
    day.is_intact &= gap_word_count + count_gap_words(day.gap_bounds) <= kMaxGapWordCount;
    if (!day.is_intact) day.gap_bounds.clear();
    gap_word_count += count_gap_words(day.gap_bounds);
    previous.days.emplace_back(std::move(day)).day = index;
  }
  return previous;
}

}  // namespace tercet
