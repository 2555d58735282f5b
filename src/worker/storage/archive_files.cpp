#include "worker/storage/archive_files.h"

#include <fcntl.h>

#include <boost/scope/scope_fail.hpp>

#include "base/number.h"
#include "catalog/batch_archive.h"
#include "worker/storage/disk_root.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryName = "batches";

Path get_archive_directory(const Disk& disk) { return disk.directory / kDirectoryName; }

Path get_archive_path(const Disk& disk, uint64_t content_hash) {
  return get_archive_directory(disk) / format_text("{:016x}", content_hash);
}

void write_chunk(const DiskSet& disks, const WriteArchiveRequest& request) {
  const auto writable_disks = disks.list_writable_disks();
  const Disk& disk = *writable_disks[request.content_hash % writable_disks.size()].first;
  const Path path = disk.store.get_incoming_path(request.content_hash, request.attempt_id);
  const boost::scope::scope_fail remove_file([&] {
    std::error_code error;
    fs::remove(path, error);
  });
  if (request.offset == 0) disk.store.check_free_space(request.size);
  File file(path, O_WRONLY | (request.offset == 0 ? O_CREAT : 0));
  file.write_with_writeback(request.offset, request.chunk);
  if (request.offset + request.chunk.size() < request.size) return;
  file.sync_data();
  create_root_directory(disk.root, kDirectoryName);
  // Another write can have created the directory without having synced its name.
  if (fs::is_empty(get_archive_directory(disk))) sync_directory(disk.directory);
  fs::rename(path, get_archive_path(disk, request.content_hash));
  sync_directory(get_archive_directory(disk));
}

FileExtent open_archive(const DiskSet& disks, uint64_t content_hash) {
  for (const std::shared_ptr<Disk>& disk : disks.list_disks()) {
    const Path path = get_archive_path(*disk, content_hash);
    if (std::error_code error; !fs::exists(path, error)) continue;
    const auto file = std::make_shared<File>(File::open_for_reading(path));
    return {file, 0, file->get_size()};
  }
  throw_error(ErrorCode::kNotFound, "no disk has the batch archive with content_hash={:016x}", content_hash);
}

std::vector<uint64_t> list_archives(const DiskSet& disks) {
  std::vector<uint64_t> content_hashes;
  for (const std::shared_ptr<Disk>& disk : disks.list_disks()) {
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(get_archive_directory(*disk), error)) {
      if (const auto hash = try_parse_number<uint64_t>(entry.path().filename().native(), 16))
        content_hashes.push_back(*hash);
    }
  }
  std::ranges::sort(content_hashes);
  return content_hashes;
}

// A file that remains, as on a read-only disk, is listed again.
void delete_archives(const DiskSet& disks, std::span<const uint64_t> content_hashes) {
  std::error_code error;
  for (const std::shared_ptr<Disk>& disk : disks.list_disks()) {
    for (const uint64_t content_hash : content_hashes) fs::remove(get_archive_path(*disk, content_hash), error);
  }
}

}  // namespace

void add_archive_handlers(RpcServer& server, DiskSet& disks) {
  server.add_handler<WriteArchiveRequest>(HandlerKind::kBlocking,
                                          [&](const auto& request, ByteSpan, const Responder& responder) {
                                            write_chunk(disks, request);
                                            responder.send_response(EmptyMessage{});
                                          });
  server.add_handler<ReadArchiveRequest>(
      HandlerKind::kBlocking, [&](const auto& request, ByteSpan, const Responder& responder) {
        responder.send_response(EmptyMessage{}, {.extents = {open_archive(disks, request.content_hash)}});
      });
  server.add_handler<ListArchivesRequest>(HandlerKind::kBlocking, [&](auto, ByteSpan, const Responder& responder) {
    responder.send_response(ListArchivesRequest::Response{list_archives(disks)});
  });
  server.add_handler<DeleteArchivesRequest>(HandlerKind::kBlocking,
                                            [&](const auto& request, ByteSpan, const Responder& responder) {
                                              delete_archives(disks, request.content_hashes);
                                              responder.send_response(EmptyMessage{});
                                            });
}

}  // namespace tercet
