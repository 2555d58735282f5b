// Builds `_manifest.json`, and reads from one what the next incremental export needs. These functions perform no I/O.
#pragma once

#include "client/export/sites.h"

namespace tercet {

struct ExportFile {
  uint32_t index = 0;  // In its name.
  size_t site_index = 0;
  PartFile file;
};

struct ExportContent {
  std::vector<ExportFile> files;  // In the order of their rows.
  Json result;                    // Of the job, with `part_count`.
  // Both only of an incremental export. Its `origin` is empty if no later export can keep its files.
  std::optional<std::string> origin;
  std::map<DayIndex, UnmatchedRetractions> unmatched;
};

// Returns the content of an export that consists of the job's parts.
ExportContent collect_parts(const PartListing& job, const std::vector<DirectorySite>& sites);
Json build_manifest(const PartListing& job, const ExportTarget& target, const std::vector<DirectorySite>& sites,
                    const ExportContent& content, bool is_repair);
// Sets each part's `machine` to that of a site that has assembled or published it. Returns false if one has no site.
bool try_locate_manifest_parts(Json& manifest, const std::vector<DirectorySite>& sites);
// Sets each part's `version` to `get_version(file)`, if `manifest` is that of an incremental export.
void set_file_versions(Json& manifest, const std::function<std::string(const std::string&)>& get_version);
PublishRequest make_publish_request(const Json& manifest);

// Returns nothing unless `manifest` is that of an incremental export, and unaltered. The content has no `result`. A
// file that no site has in its original state has the site_index sites.size().
std::optional<ExportContent> find_reusable_content(const Json& manifest, const std::vector<DirectorySite>& sites);
// Returns whether the export's files have the only encoding that a merge reads and writes.
bool can_merge_late_rows(const Json& manifest);
PreviousExport describe_previous_export(const Json& manifest, const ExportContent& content, size_t site_count);

}  // namespace tercet
