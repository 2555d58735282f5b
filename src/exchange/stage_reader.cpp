#include "exchange/stage_reader.h"

#include <random>
#include <ranges>

#include "base/failpoint.h"
#include "base/resource_meter.h"

namespace tercet {
namespace {

constexpr size_t kMinReadBytes = 64 * kKiB;
constexpr size_t kBufferBytes = get_framed_size(kMaxChunkBytes) + kMinReadBytes;
static_assert(kBufferBytes <= ChunkReader::kMemoryBytes);
// Many large responses at once overflow the link's queue, and their connections then wait for retransmission timeouts.
// So the requests in flight exceed the minimum only as far as their responses fit kMaxRequestedBytes.
constexpr size_t kMinRequestCount = 4;
constexpr uint64_t kMaxRequestedBytes = 2 * kMiB;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

StageReader::StageReader(AttemptInputs& inputs, const StageInput& input, std::span<const PartitionRange> ranges)
    : inputs_(inputs),
      options_(inputs.options_),
      input_(input),
      ranges_(ranges.begin(), ranges.end()),
      request_limit_(std::min(kMinRequestCount, options_.max_request_count)) {
  for (const OutputSource& source : input.sources) {
    unfinished_addresses_[source.attempt_id] = source.address;
    if (!source.is_placeholder()) unstarted_ids_.push_back(source.attempt_id);
  }
  // In one common order, the readers that a slow producer has delayed would reach each later producer all at once.
  std::ranges::shuffle(unstarted_ids_, std::minstd_rand(options_.order_seed));
  // The coverage check must reject this fault.
  if (!unstarted_ids_.empty() && evaluate_failpoint("exchange.drop_delivery")) {
    unfinished_addresses_.erase(unstarted_ids_.back());
  }
  apply_replacements();
  start_streams();
}

StageReader::~StageReader() {
  inputs_.awaited_source_ = 0;
  inputs_.add_traffic(traffic_);
}

void StageReader::apply_replacements() {
  for (const SourceReplacement& replacement : inputs_.list_replacements(replacement_count_)) {
    ++replacement_count_;
    if (unfinished_addresses_.erase(replacement.lost_id) == 0) continue;
    std::erase_if(waiting_streams_,
                  [&](const SourceStream& stream) { return stream.get_source_id() == replacement.lost_id; });
    for (const OutputSource& source : replacement.sources) {
      unfinished_addresses_[source.attempt_id] = source.address;
      unstarted_ids_.push_back(source.attempt_id);
    }
  }
}

void StageReader::start_streams() {
  std::erase_if(retry_times_, [this, now = Clock::now()](const auto& entry) {
    if (entry.second <= now) unstarted_ids_.push_back(entry.first);
    return entry.second <= now;
  });
  const size_t max_stream_count = request_limit_ + std::ranges::count_if(waiting_streams_, &SourceStream::is_overdue);
  for (; !unstarted_ids_.empty() && waiting_streams_.size() < max_stream_count; unstarted_ids_.pop_front()) {
    const auto source = unfinished_addresses_.find(unstarted_ids_.front());
    if (source == unfinished_addresses_.end()) continue;
    try {
      waiting_streams_.emplace_back(inputs_, OutputSource{source->first, source->second}, ranges_);
    } catch (const Error& error) {
      schedule_retry(source->first, error);
    }
  }
}

// Waiting on all streams at once overlaps their TLS handshakes, and keeps a busy producer from delaying the others.
bool StageReader::open_next_stream() {
  apply_replacements();
  if (unfinished_addresses_.empty()) {
    if (coverage_ == input_.coverage) return false;
    throw_error(ErrorCode::kCorrupt, "the producers of stage {} cover {} units and {} records; expected {} and {}",
                input_.stage, coverage_.unit_count, coverage_.record_count, input_.coverage.unit_count,
                input_.coverage.record_count);
  }
  start_streams();
  inputs_.awaited_source_ =
      waiting_streams_.empty() ? unfinished_addresses_.begin()->first : waiting_streams_.front().get_source_id();
  std::vector events(std::from_range, waiting_streams_ | std::views::transform(&SourceStream::get_awaited_event));
  const bool has_local_stream = std::ranges::any_of(waiting_streams_, &SourceStream::is_local);
  {
    // The wait for a failed source is idle time.
    const IoScope io_scope(IoKind::kResponse, !inputs_.get_input_progress().has_failed_source());
    poll(events.data(), events.size(), has_local_stream ? 0 : kPollInterval.count());
  }
  auto stream = waiting_streams_.begin();
  for (const pollfd& event : events) {
    try {
      // Further streams still advance their handshakes, but their responses stay in the sockets.
      if ((open_stream_ && stream->is_request_sent()) || !stream->try_open(event.revents != 0)) {
        ++stream;
        continue;
      }
      open_stream_.emplace(std::move(*stream));
    } catch (const Error& error) {
      schedule_retry(stream->get_source_id(), error);
    }
    stream = waiting_streams_.erase(stream);
  }
  return true;
}

// A stream that fits the buffer is received whole before its first chunk is returned, so its loss needs no undoing.
void StageReader::start_reading() {
  ++chunk_.producer_index;
  const uint64_t size = open_stream_.value().get_remaining_size();
  if (size <= kBufferBytes) fill_buffer(size);
  delivery_count_ = 1;
  if (size == 0 || !open_stream_.value().is_local()) return;
  // Planted bugs that bypass the coverage check, to prove that the fault harness detects a wrong sum.
  if (evaluate_failpoint("bug.duplicate_partial")) delivery_count_ = 2;
  if (evaluate_failpoint("bug.drop_partial")) delivery_count_ = 0;
}

// Extends unparsed_bytes_ to at least `size` bytes. Reading one header ahead leaves little to move after a large chunk.
void StageReader::fill_buffer(size_t size) {
  const size_t kept_size = unparsed_bytes_.size();
  if (kept_size >= size) return;
  if (size > kBufferBytes) throw_error(ErrorCode::kCorrupt, "a chunk of {} bytes exceeds the limit", size);
  const MutableByteSpan buffer = buffer_.value();
  if (kept_size > 0) std::memmove(buffer.data(), unparsed_bytes_.data(), kept_size);
  const size_t end = std::min(kBufferBytes, std::max(kept_size + kMinReadBytes, size + sizeof(ChunkHeader)));
  SourceStream& stream = open_stream_.value();
  if (!traffic_.empty() && !stream.is_local()) evaluate_failpoint("exchange.during_read");
  inputs_.awaited_source_ = stream.get_source_id();
  const size_t read_size = stream.read_bytes(buffer.first(end).subspan(kept_size));
  inputs_.awaited_source_ = 0;
  if (!abandoned_ids_.contains(stream.get_source_id())) inputs_.progress_ += read_size;
  unparsed_bytes_ = buffer.first(kept_size + read_size);
  if (unparsed_bytes_.size() < size) throw_error(ErrorCode::kCorrupt, "a chunk of {} bytes exceeds its stream", size);
}

bool StageReader::parse_chunk() {
  const SourceStream& stream = open_stream_.value();
  if (unparsed_bytes_.empty() && stream.get_remaining_size() == 0) return false;
  ChunkHeader header;
  fill_buffer(sizeof(header));
  std::memcpy(&header, unparsed_bytes_.data(), sizeof(header));
  const size_t framed_size = get_framed_size(header.size);
  fill_buffer(framed_size);
  chunk_.partition = header.partition;
  chunk_.bytes = unparsed_bytes_.subspan(sizeof(header), header.size);
  const uint64_t seed = compute_checksum_seed(input_.parameter_hash, stream.get_source_id());
  if (compute_chunk_checksum(seed, chunk_.partition, chunk_.bytes) != header.checksum) {
    throw_error(ErrorCode::kCorrupt, "a chunk of stage {} has a wrong checksum", input_.stage);
  }
  unparsed_bytes_ = unparsed_bytes_.subspan(framed_size);
  received_bytes_ += framed_size;
  inputs_.record_chunk(header.partition.job, framed_size);
  JobTraffic& traffic = traffic_[header.partition.job];
  traffic.received_bytes += framed_size;
  if (!stream.is_local()) traffic.network_bytes += framed_size;
  return true;
}

void StageReader::finish_stream() {
  const SourceStream& stream = open_stream_.value();
  coverage_.add_coverage(stream.get_coverage());
  // The coverage check must reject this fault.
  if (chunk_.producer_index == 1 && evaluate_failpoint("exchange.duplicate_delivery")) {
    unstarted_ids_.push_back(stream.get_source_id());
  } else {
    unfinished_addresses_.erase(stream.get_source_id());
  }
  inputs_.awaited_source_ = 0;
  inputs_.record_success(stream.get_source_id());
  inputs_.add_traffic(traffic_);
  ++inputs_.progress_;
  traffic_.clear();
  open_stream_.reset();
  const uint64_t mean_stream_bytes = received_bytes_ / chunk_.producer_index + 1;
  request_limit_ =
      std::min(std::max(kMinRequestCount, kMaxRequestedBytes / mean_stream_bytes), options_.max_request_count);
}

void StageReader::abandon_stream(const Error& error) {
  const AttemptId id = open_stream_.value().get_source_id();
  open_stream_.reset();
  unparsed_bytes_ = {};
  abandoned_ids_.insert(id);
  schedule_retry(id, error);
  if (traffic_.empty()) return;
  if (!discard_handler_) {
    const bool is_replaced = error.get_code() == ErrorCode::kCancelled;
    throw LostSourceError(is_replaced ? Error(ErrorCode::kNotFound, "a partly read source was replaced") : error, id);
  }
  discard_handler_(chunk_.producer_index);
  for (JobTraffic& traffic : traffic_ | std::views::values) traffic = {.unused_bytes = traffic.received_bytes};
  inputs_.add_traffic(traffic_);
  traffic_.clear();
}

void StageReader::schedule_retry(AttemptId id, const Error& error) {
  check_cancelled();
  inputs_.record_failure(id, error);
  retry_times_[id] = Clock::now() + kRetryDelay;
}

void StageReader::check_cancelled() const {
  if (options_.call_options.stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "attempt cancelled");
}

const Chunk* StageReader::read_next_chunk() {
  while (pending_delivery_count_ == 0) {
    check_cancelled();
    const bool is_new_stream = !open_stream_;
    if (is_new_stream && !open_next_stream()) return nullptr;
    if (!open_stream_) continue;
    if (!buffer_ && open_stream_->get_remaining_size() > 0) buffer_.emplace(options_.budget, kBufferBytes);
    try {
      if (is_new_stream) start_reading();
      if (parse_chunk()) {
        pending_delivery_count_ = delivery_count_;
      } else {
        finish_stream();
      }
    } catch (const Error& error) {
      abandon_stream(error);
    }
  }
  --pending_delivery_count_;
  return &chunk_;
}

}  // namespace tercet
