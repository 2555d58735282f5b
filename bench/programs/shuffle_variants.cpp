// Usage: shuffle_variants NEW_DIRECTORY
// Compares a pull and a push shuffle on the exchange's run buffers, files and sockets, with all workers in this
// process. The chunks are synthetic. Scans and exports are paced at one disk's rate, and a loss is known at once.
#include <print>
#include <random>
#include <ranges>

#include "base/parallel.h"
#include "exchange/input_reader.h"
#include "exchange/output_writer.h"

namespace tercet {
namespace {

constexpr uint32_t kWorkerCount = 8;
constexpr uint32_t kPartCount = 8 * kWorkerCount * (kWorkerCount - 1);
constexpr uint32_t kUnitCount = kWorkerCount * (kWorkerCount - 1);
constexpr size_t kChunksPerUnit = 5 * kPartCount;
constexpr size_t kChunkBytes = 8 * kKiB;
constexpr size_t kChunksPerPush = 32;
constexpr double kDiskBytesPerSecond = 125.0 * kMiB;

using Indexes = std::vector<uint32_t>;

struct PushChunksRequest {
  static constexpr std::string_view kMethod = "exchange.push";
  using Response = EmptyMessage;
  Indexes parts;  // Of the payload's chunks.
};

struct Traffic {
  std::atomic<uint64_t> scanned_bytes = 0;
  std::atomic<uint64_t> network_bytes = 0;
  std::atomic<uint64_t> written_bytes = 0;
};

void wait_for_disk(Clock::time_point start_time, uint64_t size) {
  if (size % kMiB == 0)
    std::this_thread::sleep_until(start_time + std::chrono::duration<double>(size / kDiskBytesPerSecond));
}

struct VariantWorker {
  VariantWorker(const Path& directory, const Credentials& credentials)
      : server(std::make_unique<RpcServer>("127.0.0.1:0", credentials, RpcServerOptions{.memory_bytes = 21 * kMiB})),
        client(credentials, 8 * kMiB),
        store(*server, {.directory = directory, .memory_cap_bytes = 512 * kMiB}) {
    server->add_handler<PushChunksRequest>(
        HandlerKind::kBlocking, [this](const PushChunksRequest& request, ByteSpan payload, const Responder& responder) {
          write_chunks(request.parts, payload);
          responder.send_response(EmptyMessage{});
        });
  }
  ~VariantWorker() { server.reset(); }

  void open_output(AttemptId id) {
    writer = &output.emplace(store.create_output(id, 0), get_unlimited_budget()).open_writer();
    writer->use_run_buffer(
        {.memory_bytes = 80 * kMiB, .partitions = {{0, 0, kPartCount}}, .expected_bytes = UINT64_MAX});
  }

  void write_chunks(const Indexes& parts, ByteSpan payload) {
    const std::scoped_lock lock(mutex);
    for (size_t index = 0; index < parts.size(); ++index)
      writer->write_chunk({0, parts[index]}, payload.subspan(index * kChunkBytes, kChunkBytes));
  }

  std::unique_ptr<RpcServer> server;
  RpcClient client;
  OutputStore store;
  std::mutex mutex;
  std::optional<OutputWriter> output;
  ChunkWriter* writer = nullptr;
};

class VariantRun {
 public:
  VariantRun(const Path& directory, bool is_push) : is_push_(is_push) {
    const Credentials credentials{generate_random_id()};
    for (uint32_t index = 0; index < kWorkerCount; ++index)
      workers_.emplace_back(directory / std::to_string(index), credentials);
    for (uint32_t part = 0; part < kPartCount; ++part) owners_.push_back(part % kWorkerCount);
    std::ranges::generate(payload_, std::mt19937(generate_random_bits()));
  }

  // The last worker is lost, with its exported parts, when half of all parts have been exported.
  void run_shuffle(bool has_fault) {
    const Indexes all_parts(std::from_range, std::views::iota(0U, kPartCount));
    scan_units(kUnitCount, all_parts);
    if (!has_fault) return reduce_parts(all_parts);
    reduce_parts({std::from_range, all_parts | std::views::take(kPartCount / 2)});
    workers_.pop_back();
    sources_.pop_back();
    Indexes lost_parts;
    Indexes pending_parts;
    for (const uint32_t part : all_parts) {
      const bool is_lost = owners_[part] == workers_.size();
      if (is_lost) owners_[part] = lost_parts.size() % workers_.size();
      if (is_lost) lost_parts.push_back(part);
      if (is_lost || part >= kPartCount / 2) pending_parts.push_back(part);
    }
    is_push_ ? scan_units(kUnitCount, lost_parts) : scan_units(kUnitCount / kWorkerCount, all_parts);
    reduce_parts(pending_parts);
  }

  Traffic traffic;

 private:
  void scan_share(uint32_t index, uint32_t unit_count, const Indexes& routed_parts) {
    std::vector<PushChunksRequest> batches(workers_.size());
    std::deque<PendingCall> calls;
    const auto send_batch = [&](uint32_t target) {
      const PushChunksRequest request = std::exchange(batches[target], {});
      const ByteSpan payload = ByteSpan(payload_).first(request.parts.size() * kChunkBytes);
      if (target == index) return workers_[index].write_chunks(request.parts, payload);
      traffic.network_bytes += payload.size();
      calls.push_back(workers_[index].client.start_call(workers_[target].server->get_address(), request, {}, payload));
      for (; calls.size() > 4; calls.pop_front()) calls.front().read_response<EmptyMessage>();
    };
    std::mt19937 random(index);
    Indexes parts(std::from_range, std::views::iota(0U, kPartCount));
    const auto start_time = Clock::now();
    for (size_t chunk = 0; chunk < unit_count * kChunksPerUnit; ++chunk) {
      if (chunk % kPartCount == 0) std::ranges::shuffle(parts, random);
      wait_for_disk(start_time, chunk * kChunkBytes);
      traffic.scanned_bytes += kChunkBytes;
      const uint32_t part = parts[chunk % kPartCount];
      const uint32_t target = is_push_ ? owners_[part] : index;
      if (std::ranges::binary_search(routed_parts, part)) batches[target].parts.push_back(part);
      if (batches[target].parts.size() == kChunksPerPush) send_batch(target);
    }
    for (uint32_t target = 0; target < workers_.size(); ++target) send_batch(target);
    for (PendingCall& call : calls) call.read_response<EmptyMessage>();
  }

  void scan_units(uint32_t unit_count, const Indexes& routed_parts) {
    for (uint32_t index = 0; index < workers_.size(); ++index) {
      workers_[index].open_output(++last_id_);
      sources_[index].push_back({last_id_, workers_[index].server->get_address()});
    }
    run_in_parallel(workers_.size(),
                    [&](size_t index) { scan_share(index, unit_count / workers_.size(), routed_parts); });
    run_in_parallel(workers_.size(), [&](size_t index) {
      traffic.written_bytes += workers_[index].output.value().finish_output({}).scratch_written_bytes;
    });
  }

  void reduce_parts(const Indexes& parts) {
    run_in_parallel(workers_.size(), [&](size_t index) {
      const StageInput input{.sources = is_push_ ? sources_[index]
                                                 : std::vector(std::from_range, sources_ | std::views::join)};
      const auto start_time = Clock::now();
      uint64_t size = 0;
      for (const uint32_t part : parts) {
        if (owners_[part] != index) continue;
        AttemptInputs inputs({workers_[index].client, workers_[index].store, get_unlimited_budget(), {}, 16, part},
                             {&input, 1});
        size_t chunk_count = 0;
        for (const auto reader = inputs.open_reader(0, std::array{PartitionRange{0, part, part + 1}});
             reader->read_next_chunk() != nullptr; ++chunk_count) {
          wait_for_disk(start_time, size += kChunkBytes);
        }
        check_invariant(chunk_count == kUnitCount * kChunksPerUnit / kPartCount, "part {} has chunk_count={}", part,
                        chunk_count);
        traffic.network_bytes += inputs.get_traffic()[0].network_bytes;
      }
    });
  }

  const bool is_push_;
  Bytes payload_ = Bytes(kChunksPerPush * kChunkBytes);
  std::deque<VariantWorker> workers_;
  Indexes owners_;                                                // By part.
  std::vector<std::vector<OutputSource>> sources_{kWorkerCount};  // By worker.
  AttemptId last_id_ = 0;
};

}  // namespace
}  // namespace tercet

int main(int argument_count, char** arguments) try {
  using namespace tercet;
  check_input(argument_count == 2 && !std::filesystem::exists(arguments[1]), "usage: shuffle_variants NEW_DIRECTORY");
  for (int index = 0; index < 12; ++index) {
    const bool is_push = index % 2 == 1;
    const bool has_fault = index >= 6;
    VariantRun run(arguments[1], is_push);
    const auto start_time = Clock::now();
    const std::clock_t start_clock = std::clock();
    run.run_shuffle(has_fault);
    std::println("is_push={} has_fault={} seconds={:.2f} cpu_seconds={:.2f} scanned_mb={} network_mb={} scratch_mb={}",
                 is_push, has_fault, get_seconds_since(start_time), 1.0 * (std::clock() - start_clock) / CLOCKS_PER_SEC,
                 run.traffic.scanned_bytes / 1'000'000, run.traffic.network_bytes / 1'000'000,
                 run.traffic.written_bytes / 1'000'000);
  }
  std::filesystem::remove_all(arguments[1]);
} catch (const std::exception& exception) {
  std::fputs(exception.what(), stderr);
  return 1;
}
