#include "worker/table_loader.h"

#include "catalog/table_file.h"

namespace tercet {

void install_table_loader(DiskSet& disks, RpcClient& client, LeaderConnection& leader) {
  const auto read_table_file = [&, failures = std::make_shared<PeerFailures>()](
                                   const TableReference& reference, const ReplicaReader::Consumer& consume) {
    try {
      const auto [epoch, id, sources] = leader.call_leader(LocateTableRequest{reference.content_hash}, {kPeerTimeout});
      std::vector<std::pair<GroupId, WorkerId>> damaged_sources;  // The scrubber finds them too.
      ReplicaReader(client, *failures, {}, damaged_sources).read_file({.group = id, .member = id}, sources, consume);
    } catch (const Error& error) {
      throw_error(error.get_code(), "{}: {}", kUnreadableTableMessage, error.what());
    }
  };
  set_table_loader(std::bind_front(&TableCache::open_table,
                                   std::make_shared<TableCache>([&] { return disks.choose_scratch_directory(); },
                                                                read_table_file, /*keeps_mappings=*/false)));
}

}  // namespace tercet
