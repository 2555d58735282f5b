// Graph contraction over a keyed exchange.
//
// A graph is a multiset of rows (key, other, tag). Contraction *eliminates* a device once all its rows are in one
// union-find table: the device then survives only as a unit of weight in its component. What remains of each local
// component is sent on as a star around its lowest-ranked device, keyed by the leaves. A component of which nothing
// remains is complete, and its weight is its size. Every step preserves components and their sizes.
#pragma once

#include <memory>

#include "base/page_pool.h"
#include "graph/device.h"
#include "graph/row_buffer.h"

namespace tercet {

enum class GraphRowKind : uint8_t {
  kLink,    // Joins `key` to `other`, which is ranked lower or is the same device.
  kPin,     // States that `key` is the `other` of a link, which may have been sent to another owner.
  kMember,  // States that the eliminated device `other` is in the component of `key`.
};

// `weight` is a number of eliminated devices that belong to the key's component.
constexpr Word make_row_tag(GraphRowKind kind, uint64_t weight = 0) { return weight << 2 | static_cast<Word>(kind); }
constexpr GraphRowKind get_row_kind(Word tag) { return static_cast<GraphRowKind>(tag & 3); }
constexpr uint64_t get_row_weight(Word tag) { return tag >> 2; }

// Brings all rows with one key together.
class KeyedExchange {
 public:
  virtual ~KeyedExchange() = default;
  virtual void send_row(uint64_t key_rank, const Word* key, const Word* other, Word tag) = 0;
};

// Sends every row of `block` unchanged, and with `sends_pins` a pin for each link.
void forward_rows(const GraphContext& context, BlockView& block, bool sends_pins, KeyedExchange& exchange);

// The share of the devices that remains after a round across workers, as measured on the slowest graphs tried.
inline constexpr double kContractionRatio = 0.75;

inline constexpr size_t kLargestComponentCount = 10;

// A component of size 1 is an isolated device.
struct ComponentSummary {
  uint64_t component_count = 0;
  uint64_t device_count = 0;
  uint64_t isolated_device_count = 0;
  std::vector<uint64_t> largest_sizes;  // Descending.

  void add_component(uint64_t size);
  void merge_summary(const ComponentSummary& other);
};

struct CompletedComponents {
  ComponentSummary summary;
  // If set, contraction tracks membership, and this receives each device of a complete component together with a
  // device that identifies the component.
  std::function<void(const Word* root, const Word* device)> add_member;
};

// Which devices have all their rows in a table.
enum class Elimination : uint8_t {
  kNone,
  kUnpinned,  // Those that are neither pinned nor the `other` of a link. Requires that every sender has sent pins.
  kAll,
};

// A union-find table of devices. Its output depends only on the multiset of its rows.
class DeviceForest {
 public:
  DeviceForest(const GraphContext& context, size_t max_device_count, CompletedComponents& completed);
  static size_t get_memory_bytes(size_t width, size_t device_count);
  static size_t get_device_capacity(size_t width, size_t memory_bytes);

  // Empties the table and uses only as much of it as `device_count` needs.
  void reset_table(uint64_t device_count);
  // Adds the rows from `first_row` until the table is full, and returns the index of the first row not added.
  size_t add_rows(BlockView& block, size_t first_row);
  // Adds all rows; whenever the table is full, sends it on without eliminating a device.
  void stream_rows(BlockView& block, size_t first_row, bool sends_pins, KeyedExchange& exchange);
  // Eliminates devices, sends on what remains and empties the table.
  void contract_devices(Elimination elimination, bool sends_pins, KeyedExchange& exchange);
  // Completes every component and empties the table, which must hold the whole graph.
  void complete_components();

  // Returns whether the rows have more devices than reset_table allowed.
  bool is_full() const { return device_count_ > device_limit_; }
  size_t get_max_device_count() const { return max_device_count_; }
  // Returns the number of devices in the table that have a pin row.
  uint64_t get_pinned_count() const { return pinned_count_; }

 private:
  template <class Width>
  class Table;

  const GraphContext& context_;
  CompletedComponents& completed_;
  size_t max_device_count_;
  ScratchArray<Word> slots_;  // Each is a state word and a device.
  size_t slot_count_ = 0;

  size_t device_limit_ = 0;
  size_t device_count_ = 0;
  uint64_t pinned_count_ = 0;
  std::unique_ptr<RowFile> members_;
};

}  // namespace tercet
