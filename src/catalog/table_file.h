// The replicated file of a stored table: a segment with one word per row, which holds the table's image.
#pragma once

#include "catalog/replica_reader.h"
#include "record/stored_table.h"

namespace tercet {

// Starts the error of a task that cannot fetch a table.
inline constexpr std::string_view kUnreadableTableMessage = "a stored table cannot be read";

// From a worker to the leader.
struct LocateTableRequest {
  static constexpr std::string_view kMethod = "table.locate";
  struct Response {
    uint64_t epoch = 0;
    SegmentId id = 0;
    std::vector<ReplicaSource> sources;
  };
  uint64_t content_hash = 0;
};

// Appends the segment `id` to `file`.
SegmentInfo encode_table_file(SegmentId id, ByteSpan image, Bytes& file);

// Keeps the images of the most recently used tables in unnamed local files. Thread-safe.
class TableCache {
 public:
  // Passes the file of a table to a consumer, as ReplicaReader does.
  using FileReader = std::function<void(const TableReference&, const ReplicaReader::Consumer&)>;

  // Unless `keeps_mappings`, a table is mapped only while it is used, and so counts only then as resident memory.
  TableCache(std::function<Path()> choose_directory, FileReader read_file, bool keeps_mappings)
      : choose_directory_(std::move(choose_directory)),
        read_file_(std::move(read_file)),
        keeps_mappings_(keeps_mappings) {}

  std::shared_ptr<const StoredTable> open_table(const TableReference& reference);

 private:
  class ImageFile;

  struct Entry {
    TableReference reference;
    std::mutex mutex;  // Guards the members below.
    std::shared_ptr<ImageFile> file;
    std::weak_ptr<const StoredTable> table;
    std::shared_ptr<const StoredTable> kept_table;
  };

  std::shared_ptr<Entry> use_entry(const TableReference& reference);

  std::function<Path()> choose_directory_;
  FileReader read_file_;
  bool keeps_mappings_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Entry>> entries_;  // The most recently used first.
};

}  // namespace tercet
