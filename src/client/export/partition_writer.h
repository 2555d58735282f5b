#pragma once

#include "client/export/directory.h"
#include "formats/output/page_decoder.h"
#include "protocol/part.h"

namespace tercet {

// Returns the columns of an export's files, which omit those of the partition levels.
Schema get_file_schema(const PartLayout& layout);

// Divides a part of a partitioned export into one file per partition. Its "file" is a directory for stage_part.
class PartitionWriter final : public RecordWriter {
 public:
  // `file_writer` has get_file_schema(layout).
  PartitionWriter(const PartLayout& layout, RecordWriter& file_writer);

  void open_file(const Path& path) override;
  void append_block(BlockView& block) override;
  PageConsumer& get_page_consumer() override;
  uint64_t finish_file() override;

 private:
  void start_partition();
  void finish_partition();

  const PartLayout& layout_;
  RecordWriter& file_writer_;
  Block file_block_;
  std::vector<Word> partition_words_;  // Of the last of `files_`.
  std::optional<PageDecoder> page_decoder_;
  Path directory_;
  PartFiles files_;
};

}  // namespace tercet
