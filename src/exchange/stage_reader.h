#pragma once

#include <list>

#include "exchange/source_stream.h"

namespace tercet {

// Pulls partitions from the sources of a stage, verifies them and meters them.
class StageReader final : public ChunkReader {
 public:
  StageReader(AttemptInputs& inputs, const StageInput& input, std::span<const PartitionRange> ranges);
  ~StageReader() override;

  void set_discard_handler(const DiscardHandler& handler) override { discard_handler_ = handler; }
  const Chunk* read_next_chunk() override;

 private:
  void apply_replacements();
  void start_streams();
  // Waits for a stream to open, for a short time. Returns false at the end of the input.
  bool open_next_stream();
  void start_reading();
  void fill_buffer(size_t size);
  // Returns false at the end of the open stream.
  bool parse_chunk();
  void finish_stream();
  void abandon_stream(const Error& error);
  void schedule_retry(AttemptId id, const Error& error);
  void check_cancelled() const;

  AttemptInputs& inputs_;
  const AttemptInputOptions& options_;
  const StageInput& input_;
  std::vector<PartitionRange> ranges_;
  DiscardHandler discard_handler_;

  std::map<AttemptId, std::string> unfinished_addresses_;
  size_t replacement_count_ = 0;  // Those that have been applied.
  // An unfinished source is in one of the members of this block.
  std::deque<AttemptId> unstarted_ids_;
  std::map<AttemptId, Clock::time_point> retry_times_;
  std::list<SourceStream> waiting_streams_;
  std::optional<SourceStream> open_stream_;

  std::set<AttemptId> abandoned_ids_;  // Reading these again is no progress until it succeeds.
  size_t request_limit_;
  Coverage coverage_;  // Of the finished sources.
  uint64_t received_bytes_ = 0;

  // Of the open stream.
  std::optional<ScratchArray<uint8_t>> buffer_;
  ByteSpan unparsed_bytes_;
  Chunk chunk_;
  int delivery_count_ = 1;  // Of each chunk. Only a planted bug changes it.
  int pending_delivery_count_ = 0;
  std::map<JobIndex, JobTraffic> traffic_;  // Empty until a chunk is returned.
};

}  // namespace tercet
