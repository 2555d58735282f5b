#include "worker/part_sender.h"

#include <spdlog/spdlog.h>

namespace tercet {
namespace {

// The smallest worker has room for the few copies that encoding makes.
constexpr uint64_t kPieceBytes = 128 * kKiB;

}  // namespace

void PartSender::send_piece(RelayPartRequest request) {
  pool_.submit_task([this, request = std::move(request)] {
    try {
      leader_.call_leader(read_piece(request), {get_heartbeat_timeout(0)});
    } catch (const std::exception& exception) {
      spdlog::info("part_relay_failed error={:?}", std::string_view(exception.what()));
    }
  });
}

RelayedPiece PartSender::read_piece(const RelayPartRequest& request) try {
  const uint64_t id = request.part.attempt_id;
  const std::shared_ptr<File> file =
      request.is_stored ? std::make_shared<File>(File::open_for_reading(replicas_.get_member_path(id, id)))
                        : parts_.open_part(request.part);
  const uint64_t size = file->get_size();
  RelayedPiece piece{request.request_id, Bytes(std::min(kPieceBytes, size - std::min(size, request.offset)))};
  file->read_at(request.offset, piece.bytes);
  return piece;
} catch (const std::exception& exception) {
  return {.request_id = request.request_id,
          .error_code = convert_exception(exception).get_code(),
          .error_message = exception.what()};
}

}  // namespace tercet
