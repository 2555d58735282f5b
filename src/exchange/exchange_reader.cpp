#include "exchange/exchange_reader.h"

#include <random>
#include <ranges>

#include "base/failpoint.h"

namespace tercet {
namespace {

constexpr size_t kMinReadBytes = 64 * kKiB;
// Later fetches overtake one for this long. The reader then waits for it, which detects a silent producer.
constexpr Duration kMaxOvertakeTime = 1s;
constexpr Duration kCancellationCheckInterval = 50ms;

}  // namespace

ExchangeReader::ExchangeReader(InputEnvironment environment, const StageInput& input,
                               std::span<const PartitionRange> ranges, size_t order_seed)
    : environment_(std::move(environment)), input_(input), ranges_(ranges.begin(), ranges.end()) {
  plan_deliveries(order_seed);
  start_fetches();
}

void ExchangeReader::plan_deliveries(size_t order_seed) {
  const size_t source_count = input_.sources.size();
  unstarted_sources_.assign_range(std::views::iota(size_t{0}, source_count));
  // In one common order, the readers that a slow producer has delayed would reach each later producer all at once.
  std::ranges::shuffle(unstarted_sources_, std::minstd_rand(order_seed));
  if (source_count == 0) return;
  // The coverage check must reject these two faults.
  if (evaluate_failpoint("exchange.duplicate_delivery")) unstarted_sources_.push_back(unstarted_sources_.back());
  if (evaluate_failpoint("exchange.drop_delivery")) unstarted_sources_.pop_back();
}

void ExchangeReader::access_source(const Fetch& fetch, auto function) {
  try {
    function();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kCancelled) throw;
    throw SourceError(error, input_.sources[fetch.source_index].attempt_id);
  }
}

void ExchangeReader::start_fetches() {
  while (!unstarted_sources_.empty() && fetches_.size() < environment_.max_request_count) {
    Fetch& fetch = fetches_.emplace_back(unstarted_sources_.back());
    unstarted_sources_.pop_back();
    const AttemptId id = input_.sources[fetch.source_index].attempt_id;
    fetch.local_output = environment_.find_local_output(id);
    if (fetch.local_output || (environment_.prefetched_input && environment_.prefetched_input->has_source(id)))
      continue;
    access_source(fetch, [&] { begin_call(fetch); });
  }
}

// A new TLS connection takes two round trips before its request. Waiting on all fetches at once overlaps these, and
// keeps a busy producer from delaying the others.
void ExchangeReader::move_ready_fetch_to_front() {
  std::vector<pollfd> events(fetches_.size());
  while (!environment_.call_options.stop_token.stop_requested()) {
    const bool is_front_due = !fetches_.front().call || Clock::now() - fetches_.front().start_time > kMaxOvertakeTime;
    std::ranges::transform(fetches_, events.begin(), [](const Fetch& fetch) {
      return fetch.call ? fetch.call->get_awaited_event() : pollfd{.fd = -1};
    });
    poll(events.data(), events.size(), is_front_due ? 0 : kCancellationCheckInterval.count());
    auto ready_fetch = is_front_due ? fetches_.begin() : fetches_.end();
    for (size_t index = 0; index < fetches_.size(); ++index) {
      Fetch& fetch = fetches_[index];
      if (events[index].revents == 0) continue;
      if (!fetch.call->is_request_sent()) {
        access_source(fetch, [&] { fetch.call->advance_request(); });
      } else if (ready_fetch == fetches_.end()) {
        ready_fetch = fetches_.begin() + index;
      }
    }
    if (ready_fetch == fetches_.end()) continue;
    std::rotate(fetches_.begin(), ready_fetch, ready_fetch + 1);
    return;
  }
}

void ExchangeReader::begin_call(Fetch& fetch) {
  const OutputSource& source = input_.sources[fetch.source_index];
  fetch.call = environment_.client.begin_call(source.address, FetchChunksRequest{source.attempt_id, ranges_},
                                              environment_.call_options);
}

std::optional<StoredChunks> ExchangeReader::find_stored_chunks(const Fetch& fetch) {
  if (fetch.call) return std::nullopt;
  if (const auto& output = fetch.local_output) {
    return StoredChunks{output->get_progress().coverage.value_or(Coverage()), output->find_extents(ranges_)};
  }
  return environment_.prefetched_input->wait_for_source(input_.sources[fetch.source_index].attempt_id,
                                                        environment_.call_options.stop_token);
}

void ExchangeReader::open_fetch(Fetch& fetch) {
  const std::optional<StoredChunks> chunks = find_stored_chunks(fetch);
  if (!chunks) {
    if (!fetch.call) begin_call(fetch);
    coverage_.add_coverage(fetch.call->read_response<FetchChunksRequest::Response>().coverage);
    unread_size_ = fetch.call->get_remaining_payload_size();
    return;
  }
  coverage_.add_coverage(chunks->coverage);
  const std::vector<FileExtent>& extents = chunks->extents;
  // Planted bugs that bypass the coverage check, to prove that the fault harness detects a wrong sum.
  const int copy_count = extents.empty()                               ? 0
                         : evaluate_failpoint("bug.duplicate_partial") ? 2
                         : evaluate_failpoint("bug.drop_partial")      ? 0
                                                                       : 1;
  for (int copy = 0; copy < copy_count; ++copy) local_extents_.append_range(extents);
  for (const FileExtent& extent : local_extents_) unread_size_ += extent.size;
}

// Makes `size` bytes available at `buffer_begin_`. Reading one header ahead leaves little to move after a large chunk.
void ExchangeReader::fill_buffer(size_t size) {
  const size_t available_size = buffer_end_ - buffer_begin_;
  if (available_size >= size) return;
  if (size > available_size + unread_size_ || size > get_framed_size(kMaxChunkBytes)) {
    throw_error(ErrorCode::kCorrupt, "a chunk of {} bytes exceeds its stream", size);
  }
  std::memmove(buffer_.data(), buffer_.data() + buffer_begin_, available_size);
  MutableByteSpan output(buffer_.data() + available_size,
                         std::min(unread_size_, std::max(kMinReadBytes, size - available_size + sizeof(ChunkHeader))));
  buffer_begin_ = 0;
  buffer_end_ = available_size + output.size();
  unread_size_ -= output.size();
  if (auto& call = fetches_.front().call) return call->read_payload(output);
  while (!output.empty()) {
    FileExtent& extent = local_extents_.front();
    const size_t read_size = std::min(extent.size, output.size());
    extent.file->read_at(extent.offset, output.first(read_size));
    output = output.subspan(read_size);
    extent.offset += read_size;
    extent.size -= read_size;
    if (extent.size == 0) local_extents_.pop_front();
  }
}

void ExchangeReader::parse_chunk() {
  ChunkHeader header;
  fill_buffer(sizeof(header));
  std::memcpy(&header, buffer_.data() + buffer_begin_, sizeof(header));
  const size_t framed_size = get_framed_size(header.size);
  fill_buffer(framed_size);
  const Fetch& fetch = fetches_.front();
  chunk_ = {header.partition, fetch.source_index, {buffer_.data() + buffer_begin_ + sizeof(header), header.size}};
  if (compute_chunk_checksum(input_.parameter_hash, chunk_.partition, chunk_.bytes) != header.checksum) {
    throw_error(ErrorCode::kCorrupt, "a chunk of stage {} has a wrong checksum", input_.stage);
  }
  buffer_begin_ += framed_size;
  JobTraffic& traffic = traffic_[header.partition.job];
  traffic.received_bytes += framed_size;
  if (!fetch.local_output) traffic.network_bytes += framed_size;
}

const Chunk* ExchangeReader::read_next_chunk() {
  if (environment_.call_options.stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "attempt cancelled");
  while (buffer_begin_ == buffer_end_ && unread_size_ == 0) {
    if (std::exchange(is_fetch_open_, false)) fetches_.pop_front();
    start_fetches();
    if (fetches_.empty()) {
      if (coverage_ != input_.coverage) {
        throw_error(ErrorCode::kCorrupt, "the producers of stage {} cover {} units and {} records; expected {} and {}",
                    input_.stage, coverage_.unit_count, coverage_.record_count, input_.coverage.unit_count,
                    input_.coverage.record_count);
      }
      finish_metering();
      return nullptr;
    }
    move_ready_fetch_to_front();
    access_source(fetches_.front(), [&] { open_fetch(fetches_.front()); });
    is_fetch_open_ = true;
  }
  if (buffer_.size() == 0)
    buffer_ = Array<uint8_t>(environment_.budget, get_framed_size(kMaxChunkBytes) + kMinReadBytes);
  access_source(fetches_.front(), [&] { parse_chunk(); });
  return &chunk_;
}

void ExchangeReader::finish_metering() {
  if (const auto record_traffic = std::exchange(environment_.record_traffic, nullptr)) record_traffic(traffic_);
}

}  // namespace tercet
