#include "base/throttle.h"

#ifdef TERCET_FAILPOINTS
#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <fstream>
#include <iomanip>
#include <map>
#include <thread>

#include "base/error.h"

namespace tercet {
namespace {

// A thread reserves a device for this long at a time. An idle device keeps as much credit, to make up for late
// wake-ups.
constexpr int64_t kSliceNanoseconds = 20'000'000;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

int64_t divide_by_rate(int64_t amount, int64_t rate) { return rate == 0 ? 0 : amount * kNanosecondsPerSecond / rate; }

struct Device {
  std::atomic<int64_t> bytes_per_second;       // 0 for no limit.
  std::atomic<int64_t> operations_per_second;  // Likewise.
  std::atomic<int64_t> burst_bytes;            // The further credit that the device can gain while it is idle.
  std::atomic<int64_t> max_dirty_bytes;        // Of buffered writes that return before the device has written them.
  std::atomic<int64_t> dirty_nanoseconds;
  std::atomic<int64_t> reservation_end_nanoseconds;
  std::atomic<int64_t> total_bytes;

  // Returns the time that the writeback has used.
  int64_t write_dirty_bytes(int64_t max_nanoseconds) {
    int64_t pending = dirty_nanoseconds;
    while (!dirty_nanoseconds.compare_exchange_weak(pending, pending - std::min(pending, max_nanoseconds))) continue;
    return std::min(pending, max_nanoseconds);
  }

  // Returns the time at which the device has transferred `size` bytes. Writeback takes its idle time, and half the
  // rest.
  int64_t reserve_time(int64_t size, bool is_new_operation, int64_t now_nanoseconds) {
    int64_t duration = std::max(divide_by_rate(size, bytes_per_second),
                                divide_by_rate(is_new_operation ? 1 : 0, operations_per_second));
    duration += write_dirty_bytes(duration);
    total_bytes += size;
    const int64_t earliest_start = now_nanoseconds - kSliceNanoseconds - divide_by_rate(burst_bytes, bytes_per_second);
    int64_t previous_end = reservation_end_nanoseconds;
    int64_t start = 0;
    do {
      start = std::max(previous_end, earliest_start);
    } while (!reservation_end_nanoseconds.compare_exchange_weak(previous_end, start + duration));
    write_dirty_bytes(start - previous_end);
    return start + duration;
  }

  bool try_add_dirty_bytes(int64_t size) {
    reserve_time(0, false, Clock::now().time_since_epoch() / 1ns);  // Earlier idle time must not count for these bytes.
    const int64_t duration = divide_by_rate(size, bytes_per_second);
    if (dirty_nanoseconds + duration >= divide_by_rate(max_dirty_bytes, bytes_per_second)) return false;
    dirty_nanoseconds += duration;
    total_bytes += size;
    return true;
  }
};

struct Disk {
  Device* device = nullptr;
  std::string path_prefix;
};

struct Link {
  Device* send_device = nullptr;
  Device* receive_device = nullptr;
  bool operator==(const Link&) const = default;
};

struct Host {
  std::vector<Disk> disks;
  std::vector<Link> links;
};

using Topology = std::map<in_addr_t, Host>;

const char* throttle_directory = nullptr;
in_addr_t own_address = 0;
std::array<std::atomic<bool>, 1 << 16> preload_flags;

std::atomic<bool>& get_preload_flag(int descriptor) { return preload_flags[descriptor % preload_flags.size()]; }

Topology load_topology(const Path& directory) {
  const File file(directory / "devices", O_RDWR);
  const size_t device_count = file.get_size() / sizeof(Device);
  void* mapping = mmap(nullptr, file.get_size(), PROT_READ | PROT_WRITE, MAP_SHARED, file.get_descriptor(), 0);
  if (mapping == MAP_FAILED) throw_error(ErrorCode::kIo, "cannot map {}", file.get_path().string());
  std::ifstream input(directory / "topology");
  const auto read_device = [&] {
    size_t index = 0;
    input >> index;
    check_input(input && index < device_count, "the throttle topology needs a device index below {}", device_count);
    return static_cast<Device*>(mapping) + index;
  };
  Topology topology;
  for (std::string address, kind; input >> address >> kind;) {
    Host& host = topology[inet_addr(address.c_str())];
    if (kind == "disk") {
      Disk& disk = host.disks.emplace_back(read_device());
      input >> std::quoted(disk.path_prefix);
    } else {
      host.links.push_back({read_device(), read_device()});
    }
  }
  return topology;
}

// Returns null if the topology does not list `address`, or does not exist yet.
const Host* find_host(in_addr_t address) {
  static std::atomic<bool> has_topology = false;
  if (throttle_directory == nullptr) [[likely]] {
    return nullptr;
  }
  if (!has_topology && !std::filesystem::exists(Path(throttle_directory) / "topology")) return nullptr;
  has_topology = true;
  static const auto& topology = *new Topology(load_topology(throttle_directory));  // Threads can use it during exit.
  const auto entry = topology.find(address);
  return entry == topology.end() ? nullptr : &entry->second;
}

Device* find_disk(const File& file) {
  const Host* host = find_host(own_address);
  if (host == nullptr) return nullptr;
  const auto match = std::ranges::find_if(
      host->disks, [&](const Disk& disk) { return file.get_path().native().starts_with(disk.path_prefix); });
  return match == host->disks.end() ? nullptr : match->device;
}

void wait_for_devices(std::span<Device* const> devices, uint64_t size, const std::stop_token& stop_token = {}) {
  for (uint64_t offset = 0; offset < size && !stop_token.stop_requested();) {
    auto slice_size = static_cast<int64_t>(size - offset);
    for (const Device* device : devices) {
      const int64_t rate = device->bytes_per_second;
      if (rate > 0) slice_size = std::min(slice_size, rate / (kNanosecondsPerSecond / kSliceNanoseconds) + 1);
    }
    const int64_t now_nanoseconds = Clock::now().time_since_epoch() / 1ns;
    int64_t end_nanoseconds = now_nanoseconds;
    for (Device* device : devices) {
      end_nanoseconds = std::max(end_nanoseconds, device->reserve_time(slice_size, offset == 0, now_nanoseconds));
    }
    std::this_thread::sleep_for(std::chrono::nanoseconds(end_nanoseconds - now_nanoseconds));
    offset += slice_size;
  }
}

}  // namespace

void set_throttled_host(const std::string& host) {
  throttle_directory = std::getenv("TERCET_THROTTLE_DIRECTORY");
  own_address = inet_addr(host.c_str());
}

bool is_disk_throttled(const File& file) { return find_disk(file) != nullptr; }

void throttle_write(const File& file, uint64_t size) {
  Device* disk = find_disk(file);
  if (disk == nullptr) return;
  const bool is_direct = (fcntl(file.get_descriptor(), F_GETFL) & O_DIRECT) != 0;
  if (is_direct || !disk->try_add_dirty_bytes(static_cast<int64_t>(size))) wait_for_devices({&disk, 1}, size);
}

void throttle_read(const File& file, uint64_t size) {
  Device* disk = find_disk(file);
  if (disk != nullptr && !get_preload_flag(file.get_descriptor())) wait_for_devices({&disk, 1}, size);
}

void throttle_preload(const File& file, uint64_t size) {
  Device* disk = find_disk(file);
  if (disk == nullptr) return;
  get_preload_flag(file.get_descriptor()) = true;
  wait_for_devices({&disk, 1}, size);
}

void reset_preload(int descriptor) {
  if (throttle_directory != nullptr) get_preload_flag(descriptor) = false;
}

void throttle_transfer(int socket_descriptor, TransferDirection direction, uint64_t size,
                       const std::stop_token& stop_token) {
  const Host* sender = find_host(own_address);
  if (sender == nullptr) return;
  sockaddr_in peer{};
  socklen_t peer_size = sizeof(peer);
  getpeername(socket_descriptor, reinterpret_cast<sockaddr*>(&peer), &peer_size);
  const Host* receiver = peer.sin_family == AF_INET ? find_host(peer.sin_addr.s_addr) : nullptr;
  if (receiver == nullptr) return;
  if (direction == TransferDirection::kReceive) std::swap(sender, receiver);
  std::vector<Device*> devices;
  for (const Link& link : sender->links) {
    if (!std::ranges::contains(receiver->links, link)) devices.push_back(link.send_device);
  }
  for (const Link& link : receiver->links) {
    if (!std::ranges::contains(sender->links, link)) devices.push_back(link.receive_device);
  }
  wait_for_devices(devices, size, stop_token);
}

}  // namespace tercet
#endif
