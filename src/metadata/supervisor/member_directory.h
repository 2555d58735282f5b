#pragma once

#include "metadata/supervisor/protocol.h"

namespace tercet {

// The data directory of a metadata process:
//   etcd/         etcd's own directory
//   generation    the generation that etcd/ belongs to, and its checksum
//   bootstrap     exists from the creation of a generation until the member first serves
//   relocated     the log's addresses are outdated, so it starts as the only member; exists until it serves
//   compared      the stopped database was compared with both others; exists until the member serves
//   replaced/     the previous etcd/, until the member serves again
//   before-N/     the etcd/ that `cluster recover` set aside when it began generation N
class MemberDirectory {
 public:
  explicit MemberDirectory(Path path) : path_(std::move(path)) {}

  Path get_etcd_path() const { return path_ / "etcd"; }
  // Returns 0 for a damaged file, as for an empty directory, so that every other log outranks this one.
  uint64_t read_generation() const;
  bool has_bootstrap_marker() const;
  void prepare_first_bootstrap() const;
  void prepare_relocation() const;
  bool is_relocated() const;
  void mark_compared() const;
  bool is_compared() const;
  // Frees the empty log file of 64 MB that etcd allocates in advance. etcd must be stopped.
  void remove_preallocated_logs() const;
  // prepare_bootstrap and prepare_join leave no etcd/. etcd must be stopped.
  void prepare_bootstrap(uint64_t generation) const;
  void prepare_join(uint64_t generation) const;
  void mark_serving() const;

 private:
  void replace_state(const std::string& backup_name, uint64_t generation) const;

  Path path_;
};

}  // namespace tercet
