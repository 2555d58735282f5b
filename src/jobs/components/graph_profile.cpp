#include <cmath>

#include "jobs/components/components_plan.h"
#include "jobs/components/task_support.h"

namespace tercet {
namespace {

constexpr uint64_t kPreferredBufferBytes = 32 * kKiB;
constexpr uint64_t kMinBufferBytes = kKiB;

}  // namespace

double GraphProfile::get_link_bytes() const {
  double bit_count = 4;
  for (const auto [minimum, maximum] : graph.bounds) bit_count += 2 * std::bit_width(maximum - minimum);
  return bit_count / 8;
}

// A worker's cache combines all repeats only if it is several times larger than the set of links.
double GraphProfile::get_routed_row_count() const {
  const double slot_count = get_shared_task_bytes() / 2.0 / LinkCache::get_memory_bytes(graph.get_width(), 1000) * 1000;
  const double miss_rate = std::min(1.0, link_count / slot_count);
  return std::min(record_count, link_count * cluster.worker_count * cluster.thread_count + miss_rate * record_count);
}

uint32_t GraphProfile::choose_task_count(double row_count) const {
  const double task_row_count =
      std::min(std::max(32768.0, 4096.0 * cluster.worker_count), cluster.memory_cap_bytes / 2.0 / get_link_bytes());
  const double max_count = std::min(cluster.worker_count * cluster.thread_count, get_max_partition_count());
  return static_cast<uint32_t>(std::clamp(std::ceil(row_count / task_row_count), 1.0, max_count));
}

uint32_t GraphProfile::choose_group_count() const {
  const uint32_t task_count = choose_task_count(record_count);
  // With a worker for each task of two groups, one loss repeats a share of the shuffle instead of a whole round.
  uint32_t group_count = cluster.worker_count >= get_pair_count(2) ? 2 : std::min(task_count, 2U);
  while (get_pair_count(group_count + 1) <= task_count) ++group_count;
  // A task of two different groups receives 2 / g^2 of the links, and a worker may run only such tasks.
  const double shuffled_bytes = get_routed_row_count() * get_link_bytes();
  const auto can_exceed_load_bound = [&] {
    const uint64_t worker_task_count = divide_rounding_up(get_pair_count(group_count), cluster.worker_count);
    const uint64_t squared_count = uint64_t{group_count} * group_count;
    return cluster.worker_count > 2 && worker_task_count * cluster.worker_count >= squared_count &&
           2 * shuffled_bytes * worker_task_count / squared_count > cluster.memory_cap_bytes;
  };
  while (can_exceed_load_bound() && get_pair_count(group_count + 1) <= get_max_partition_count()) ++group_count;
  return group_count;
}

uint64_t GraphProfile::get_shared_task_bytes() const {
  return std::max<uint64_t>(cluster.task_memory_bytes / 2 / cluster.thread_count,
                            std::min<uint64_t>(cluster.task_memory_bytes, 10 * kMiB));
}

uint32_t GraphProfile::get_max_partition_count() const {
  return get_shared_task_bytes() / 5 /
         std::max(kMinBufferBytes, RowBuffer::get_min_memory_bytes(LinkCache::get_row_word_count(graph.get_width())));
}

uint64_t GraphProfile::get_buffer_bytes(uint32_t partition_count) const {
  return std::min(get_shared_task_bytes() / 5, partition_count * kPreferredBufferBytes);
}

uint64_t GraphProfile::get_device_capacity(uint64_t memory_bytes) const {
  const size_t width = graph.get_width();
  const uint64_t output_bytes = ChunkWriter::kMemoryBytes + get_buffer_bytes(get_max_partition_count());
  return DeviceForest::get_device_capacity(width, memory_bytes - get_step_memory_bytes(width) - output_bytes);
}

uint32_t GraphProfile::choose_part_count() const {
  uint32_t count = std::min<double>(choose_task_count(device_count), 1 + device_count / kMinContractedDeviceCount);
  while (count > 1 && get_labelling_memory_bytes(graph.get_width(), 1, count) > get_shared_task_bytes()) count /= 2;
  return count;
}

uint32_t GraphProfile::choose_sort_thread_count() const {
  uint32_t count = std::min(choose_task_count(device_count), cluster.thread_count);
  while (count > 1 && get_labelling_memory_bytes(graph.get_width(), count, 1) > get_shared_task_bytes()) --count;
  return count;
}

uint32_t GraphProfile::get_pass_column_count(const LinkSketchShape& shape, const std::string& where) const {
  const size_t width = graph.get_width();
  const double fixed_bytes = LinkSketch::get_memory_bytes(width, shape, 0);
  const double column_bytes = LinkSketch::get_memory_bytes(width, shape, 1) - fixed_bytes;
  // The scan and the decoder must both fit.
  const double other_bytes =
      std::max(get_link_scan_memory_bytes(schema, {&where, 1}) + kSketchCacheBytes + kRowBufferBytes,
               get_step_memory_bytes(width) + ChunkWriter::kMemoryBytes + get_buffer_bytes(1) +
                   DeviceForest::get_memory_bytes(width, 2 * size_t{shape.max_device_count}));
  const double max_count = std::floor((cluster.task_memory_bytes - other_bytes - fixed_bytes) / column_bytes);
  if (max_count < 1) return 0;
  const double pass_count = std::ceil(shape.column_count / std::max(1.0, std::floor(max_count / 2)));
  return static_cast<uint32_t>(std::ceil(shape.column_count / pass_count));
}

}  // namespace tercet
