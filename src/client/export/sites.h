// What the directories of one export hold, taken together. These functions perform no I/O.
#pragma once

#include "client/export/store.h"
#include "protocol/export_protocol.h"

namespace tercet {

// The directory that an export's path names on the client or on an exporter. A list starts with the client's.
struct DirectorySite {
  std::string machine;  // Empty for the client's directory, unless that is on one exporter's own disk.
  bool is_on_client = false;
  DirectoryInventory inventory;
  std::vector<std::string> absent_machines;  // Only in the client's: those whose exporters the list omits.
};

// Returns, for each part that a site has, the index of such a site. A published part stays where it is.
std::map<uint32_t, size_t> locate_parts(const std::vector<DirectorySite>& sites);

// Returns whether the client's `manifest` is that of `job`, each part is on the machine that it names, and no site has
// another version of it.
bool is_export_published(const PartListing& job, const Json& manifest, const std::vector<DirectorySite>& sites);

// Returns whether a site has temporary files or another export, as after its machine was down.
bool has_obsolete_files(const PartListing& job, const std::vector<DirectorySite>& sites);

// Returns the manifest's `generation`, which exceeds that of every export that it replaces. A repair does not raise it.
int64_t choose_generation(const PartListing& job, const std::vector<DirectorySite>& sites, bool is_repair);

// Gives `manifest` a `publication_number` above those of all sites, if a machine has one of its parts or is absent.
void set_publication_number(Json& manifest, const std::vector<DirectorySite>& sites);

// Returns the ID of a job whose export has replaced that of `job`, which has succeeded. A repair replaces none.
std::optional<std::string> find_replacing_job(const PartListing& job, const std::vector<DirectorySite>& sites);

// Returns whether `manifest` has the rows of `job`: it is that of the job, of its repair, or of the job that it
// repairs.
bool has_same_submission(const PartListing& job, const Json& manifest);

}  // namespace tercet
