// Fetches one part from one worker, and decodes it.
#pragma once

#include "client/export/part_pool.h"
#include "protocol/export_protocol.h"

namespace tercet {

// Returns a task without a target and a worker_address.
PartTask make_part_task(const PartLayout& layout, const ReadyPart& part, bool is_stored);

// A part is either a segment or a page stream, so only one of these is called.
struct PartConsumer {
  std::function<void(BlockView&)> consume_block;
  std::function<PageConsumer&()> get_page_consumer;
};

// Passes on each block once its checksum is verified. Sets `is_fetching` while an exception would be the worker's
// failure, as kCorrupt always is.
void read_part(RpcClient& client, const PartTask& task, const std::stop_token& stop_token, const PartConsumer& consumer,
               bool& is_fetching);

}  // namespace tercet
