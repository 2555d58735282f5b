#include "coordinator/storage/position_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "catalog/dataset_replication.h"
#include "rpc/client.h"

namespace tercet {
namespace {

constexpr const char* kFileName = "acknowledged_position";
constexpr Duration kPositionCallTimeout = 3s;

}  // namespace

PositionFile::PositionFile(const Path& data_directory)
    : directory_(data_directory, O_RDONLY | O_DIRECTORY), path_(data_directory / kFileName) {
  try {
    Bytes record(sizeof(CommitRecordHeader));
    File::open_for_reading(path_).read_at(0, record);
    ByteSpan stream = record;
    position_ = take_commit_record(stream).header.position;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kNotFound) return;
    spdlog::warn("position_ignored path={} error={}", path_.string(), error.what());
  }
}

void PositionFile::store_position(const HistoryPosition& position) {
  if (position.generation == position_.generation && position.sequence == position_.sequence) return;
  position_ = position;
  Bytes record;
  append_commit_record(record, position, {});
  try {
    directory_.check_path();  // A backup can have replaced the directory of a running coordinator.
    File(path_, O_WRONLY | O_CREAT).write_at(0, record);
  } catch (const Error& error) {
    spdlog::warn("position_not_stored path={} error={}", path_.string(), error.what());
  }
}

void add_position_handler(RpcServer& server, const ProcessConfig& config) {
  server.add_handler<ReadCommitLogRequest>(
      HandlerKind::kBlocking, [&config](auto, ByteSpan, const Responder& responder) {
        const auto file = std::make_shared<File>(File::open_for_reading(config.data_directory / kFileName));
        responder.send_response(EmptyMessage{}, {.extents = {{file, 0, file->get_size()}}});
      });
}

std::vector<HistoryPosition> read_acknowledged_positions(const ProcessConfig& config) {
  RpcClient client(config.credentials, 0);
  std::vector<HistoryPosition> positions;
  for (const std::string& address : config.coordinator_addresses) {
    try {
      PendingCall call = client.start_call(address, ReadCommitLogRequest{}, {.timeout = kPositionCallTimeout});
      call.read_response<EmptyMessage>();
      Bytes record(call.get_remaining_payload_size());
      call.read_payload(record);
      ByteSpan stream = record;
      positions.push_back(take_commit_record(stream).header.position);
    } catch (const Error& error) {
      spdlog::info("position_not_read address={} error={:?}", address, std::string_view(error.what()));
    }
  }
  return positions;
}

}  // namespace tercet
