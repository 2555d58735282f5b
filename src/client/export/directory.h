// An export's directory in a file system.
#pragma once

#include "client/export/store.h"

namespace tercet {

// Returns the accessible assemblies of all exports.
std::vector<Path> list_assemblies(const Path& directory);

class ExportDirectory final : public ExportStore {
 public:
  explicit ExportDirectory(ExportTarget target);

  std::unique_ptr<StoreLock> acquire_lock() const override;
  std::string prepare_staging() const override;
  DirectoryInventory read_inventory() const override;
  Json read_manifest() const override;
  Json read_own_manifest() const override;
  void verify_source(const PartFile& file) const override;
  std::unique_ptr<PartStager> create_stager(uint64_t task_id, uint32_t index, bool is_partitioned) const override;
  void assemble_export(const Json& manifest, const std::set<uint32_t>& indexes,
                       std::span<const FileLink> links) const override;
  void publish_export(const std::set<uint32_t>& indexes) const override;
  void remove_staging() const override;
  void remove_abandoned_files() const override;

 private:
  bool has_valid_content(const Json& part, bool is_hash_required) const override;
  // Calls try_inherit_owner for the new entry `path`, with the target's exporter_user_ids.
  void inherit_owner(const Path& path) const;
  Path get_temporary_path(uint64_t task_id) const;
  void move_staged_parts(const std::set<uint32_t>& indexes) const;
  void link_file(const FileLink& link) const;
  Path locate_assembly() const;
  // Returns whether `keeps_assembly`, which receives an assembly's manifest, has kept one.
  bool remove_other_staging(const std::function<bool(const Json&)>& keeps_assembly) const;

  Path assembly_;
};

}  // namespace tercet
