#include "coordinator/storage/position_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/error.h"

namespace tercet {

PositionFile::PositionFile(const Path& data_directory)
    : directory_(data_directory, O_RDONLY | O_DIRECTORY), path_(data_directory / "acknowledged_position") {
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

}  // namespace tercet
