#pragma once

#include "base/config.h"
#include "base/file.h"
#include "catalog/dataset_history.h"
#include "rpc/server.h"

namespace tercet {

// The newest position that this coordinator may have acknowledged, in its own data directory. It reveals a rollback of
// etcd while the workers that know of the lost changes are down. They hold the durable copies, so this one is not
// fsynced, and a file that cannot be read or written is only logged.
class PositionFile {
 public:
  explicit PositionFile(const Path& data_directory);

  const HistoryPosition& get_position() const { return position_; }
  void store_position(const HistoryPosition& position);

 private:
  File directory_;
  Path path_;
  HistoryPosition position_;
};

// Answers ReadCommitLogRequest with the file, which is one commit record without a body. A standby answers too.
void add_position_handler(RpcServer& server, const ProcessConfig& config);
// Returns the positions of the coordinators that answer. Those of release 0.4.0 do not.
std::vector<HistoryPosition> read_acknowledged_positions(const ProcessConfig& config);

}  // namespace tercet
