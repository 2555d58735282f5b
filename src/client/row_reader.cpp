#include "client/row_reader.h"

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "client/export/job_export.h"
#include "client/export/part_reader.h"
#include "client/export/partition_writer.h"
#include "rpc/http.h"

namespace tercet {
namespace {

constexpr Duration kPollInterval = 200ms;
// Workers hold a streamed part in memory until it is acknowledged.
constexpr Duration kAcknowledgementInterval = 10ms;
constexpr Duration kKeepAliveInterval = 500ms;

// Passes consecutive parts to a sink. After a failure it reads the part again, and skips the delivered rows.
class RowReader {
 public:
  RowReader(ClusterClient& cluster, RowSink& sink, bool is_stored)
      : rpc_client_(cluster.get_rpc_client()), sink_(sink), is_stored_(is_stored) {}

  // Returns whether `job` has other parts than before, as under a new plan. The first part is then the next.
  bool update_job(const PartListing& job) {
    relay_address_ = job.relay_address;
    if (job.export_id == export_id_) return false;
    layout_ = job.layout.value();
    if (std::exchange(export_id_, job.export_id).empty())
      sink_.set_columns(list_output_columns(get_file_schema(layout_), layout_.has_sign, layout_.has_rank ? 1 : 0));
    report_hashes_.clear();
    part_start_ = {};
    return true;
  }

  uint32_t get_next_part_index() const { return report_hashes_.size(); }
  uint64_t get_row_count() const { return delivered_.row_count; }
  bool is_stopped() const { return stop_source_.stop_requested(); }

  // Reads the next part from the replica that has failed least often, and returns that replica's failure.
  std::optional<Error> read_next_part(const ReadyPart& part) {
    if (part.replicas.empty())
      return Error(ErrorCode::kUnavailable, format_text("every replica of segment {} is down", part.segment_id));
    const auto count_failures = [&](const PartReplica& replica) { return failure_counts_[replica.address]; };
    PartTask task = make_part_task(layout_, part, is_stored_);
    task.worker_address = std::ranges::min(part.replicas, {}, count_failures).address;
    if (failure_counts_[task.worker_address] > 0) task.relay_address = relay_address_;
    RowPrefix position = part_start_;
    const auto consume_block = [&](BlockView& block) { deliver_block(block, position); };
    const Schema& schema = layout_.schema;
    std::optional<PageDecoder> decoder;
    const auto create_decoder = [&]() -> PageConsumer& {
      return decoder.emplace(list_output_columns(schema, layout_.has_sign), schema.get_word_count(), consume_block);
    };
    bool is_fetching = true;
    try {
      read_part(rpc_client_, task, stop_source_.get_token(), {consume_block, create_decoder}, is_fetching);
    } catch (const Error& error) {
      if (is_stopped()) return std::nullopt;
      if (!is_fetching && error.get_code() != ErrorCode::kCorrupt) throw;
      ++failure_counts_[task.worker_address];
      return error;
    }
    part_start_ = position;
    report_hashes_.push_back(part.report_hash);
    if (!is_stopped() && !sink_.finish_part()) stop_source_.request_stop();
    return std::nullopt;
  }

  // Throws unless the delivered rows are those of the verified `job`.
  void check_result(const PartListing& job) const {
    check_invariant(get_next_part_index() == job.part_count && part_start_ == delivered_ &&
                        job.result.value("record_count", get_row_count()) == get_row_count(),
                    "read {} rows in {} parts, but the job's result is {}", get_row_count(), get_next_part_index(),
                    format_json(job.result));
    check_report_hashes(job, report_hashes_);
  }

 private:
  // Identifies the job's first `row_count` rows.
  struct RowPrefix {
    uint64_t row_count = 0;
    uint64_t hash = 0;
    bool operator==(const RowPrefix&) const = default;
  };

  // `position` has the rows before `block`, and gains those of `block`.
  void deliver_block(BlockView& block, RowPrefix& position) {
    const size_t first_word = layout_.schema.get_first_word(layout_.partition_levels.size());
    std::vector<Word> row(layout_.schema.get_sign_word() + (layout_.has_sign ? 1 : 0) - first_word);
    std::vector<const Word*> words(row.size());
    for (size_t word = 0; word < row.size(); ++word) words[word] = block.get_words(first_word + word);
    for (size_t index = 0, row_count = block.get_row_count(); index < row_count && !is_stopped(); ++index) {
      for (size_t word = 0; word < row.size(); ++word) row[word] = words[word][index];
      position = {position.row_count + 1, mix_bits(position.hash) + hash_bytes(view_bytes(row))};
      if (position.row_count > delivered_.row_count) {
        delivered_ = position;
        if (!sink_.append_row(row)) stop_source_.request_stop();
      } else if (position.row_count == delivered_.row_count) {
        check_invariant(position == delivered_, "part {} differs from the rows that were read from its earlier copy",
                        get_next_part_index());
      }
    }
  }

  RpcClient& rpc_client_;
  RowSink& sink_;
  bool is_stored_;
  std::stop_source stop_source_;
  std::string export_id_;
  std::string relay_address_;
  PartLayout layout_;
  std::vector<uint32_t> report_hashes_;  // Of the finished parts.
  RowPrefix part_start_;                 // The rows of the finished parts.
  RowPrefix delivered_;
  std::map<std::string, size_t> failure_counts_;  // By worker address.
};

// Reads the listed parts that are next in order, and records their outcomes in `tracker`.
void read_ready_parts(const PartListing& job, RowReader& reader, PartTracker& tracker) {
  const Clock::time_point start_time = Clock::now();
  for (const ReadyPart* part : tracker.update_listing(job, start_time)) {
    if (part->index != reader.get_next_part_index()) return;
    tracker.start_task(part->index, 0);
    const uint64_t row_count = reader.get_row_count();
    const std::optional<Error> failure = reader.read_next_part(*part);
    if (!failure) {
      tracker.record_success(part->index);
    } else if (reader.get_row_count() > row_count) {
      tracker.record_failure(part->index, Clock::now());  // The worker may only have disconnected a slow sink.
    } else {
      tracker.record_source_failure(part->index, failure->get_code() != ErrorCode::kUnavailable, Clock::now());
    }
    if (reader.is_stopped() || Clock::now() - start_time > kAcknowledgementInterval) return;
  }
}

}  // namespace

void read_stored_rows(ClusterClient& cluster, const std::string& job_id, std::optional<int64_t> submit_unix_ms,
                      RowSink& sink) {
  std::string target = get_job_target(job_id, "parts");
  if (submit_unix_ms) target += format_text("?submit_unix_ms={}", *submit_unix_ms);
  const auto list_parts = [&] { return parse_export_message<PartListing>(cluster.call_api("GET", target)); };
  RowReader reader(cluster, sink, true);
  PartListing job = list_parts();
  reader.update_job(job);
  for (Clock::time_point progress_time = Clock::now(); reader.get_next_part_index() < job.part_count;) {
    const uint64_t row_count = reader.get_row_count();
    const std::optional<Error> failure = reader.read_next_part(job.parts.at(reader.get_next_part_index()));
    if (reader.is_stopped()) return;
    if (!failure || reader.get_row_count() > row_count) progress_time = Clock::now();
    if (!failure) continue;
    if (Clock::now() - progress_time >= get_export_stall_timeout())
      throw_export_stall(format_text("part {}: {}", reader.get_next_part_index(), failure->what()));
    std::this_thread::sleep_for(kPollInterval);
    job = list_parts();
    reader.update_job(job);
  }
  reader.check_result(job);
}

bool read_streamed_rows(ClusterClient& cluster, const std::string& batch_id, RowSink& sink) {
  const auto exchange_parts = [&](const PartExchangeRequest& request) {
    return parse_export_message<PartExchangeResponse>(cluster.call_api(
        "POST", format_text("/v1/batches/{}/parts", encode_url_component(batch_id)), format_export_message(request)));
  };
  // The leader aborts the job of a silent client, but the sink may block for any time.
  const std::jthread keep_alive_thread([&](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(kKeepAliveInterval, stop_token)) {
      try {
        exchange_parts({});
      } catch (const std::exception&) {
        continue;  // If the error lasts, the other thread gets it too.
      }
    }
  });
  RowReader reader(cluster, sink, false);
  PartTracker tracker;
  for (PartExchangeRequest request;;) {
    const PartExchangeResponse response = exchange_parts(request);
    const PartListing& job = response.jobs.at(0);
    if (job.state == ExportState::kSucceeded) reader.check_result(job);
    if (job.state > ExportState::kPublishing) return true;
    if (job.layout && reader.update_job(job)) tracker = {};
    const uint32_t part_index = reader.get_next_part_index();
    read_ready_parts(job, reader, tracker);
    if (reader.is_stopped()) return false;
    request = {.version = response.version};
    tracker.append_reports(job.job_id, response.epoch, request);
    if (job.state == ExportState::kPublishing) {
      reader.check_result(job);
      request_job_end(cluster, job.job_id, {.export_id = job.export_id});
    } else if (reader.get_next_part_index() == part_index) {
      request.wait_ms = kPollInterval.count();
    }
  }
}

}  // namespace tercet
