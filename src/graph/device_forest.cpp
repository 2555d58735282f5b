#include <cstring>

#include "graph/contraction.h"

namespace tercet {
namespace {

// A state word is 0 in an empty slot. Otherwise its low bits hold the slot index of the parent, or in a root the
// set's weight plus its number of slots.
constexpr Word kIsRoot = Word{1} << 63;
constexpr Word kIsOccupied = Word{1} << 62;
constexpr Word kHasPin = Word{1} << 61;
constexpr Word kIsLinkTarget = Word{1} << 60;
constexpr Word kHasLeaf = Word{1} << 59;
constexpr Word kValueMask = kHasLeaf - 1;

constexpr size_t kBatchWordCount = 64;  // Rows of one word per device whose slots are prefetched together.
constexpr size_t kPrefetchSlotCount = 32;
constexpr size_t kSpareSlotCount = 8;

// The load factor is at most 0.8.
constexpr size_t get_slot_count(size_t device_count) { return device_count + device_count / 4 + kSpareSlotCount; }

}  // namespace

// The operations on the slots, compiled for a constant or a variable width.
template <class Width>
class DeviceForest::Table {
 public:
  Table(DeviceForest& forest, Width width)
      : forest_(forest),
        width_(width),
        slots_(forest.slots_.data()),
        slot_count_(forest.slot_count_),
        seed_(forest.context_.seed) {}

  size_t add_rows(BlockView& block, size_t row) {
    const size_t stride = 2 * width_ + 1;
    const RowReader reader(block, stride);
    const size_t batch_capacity = divide_rounding_up(kBatchWordCount, width_);
    std::vector<Word> batch(batch_capacity * stride);
    std::array<std::array<size_t, 2>, kBatchWordCount> indexes;
    for (const size_t row_count = block.get_row_count(); row < row_count && !forest_.is_full();) {
      size_t batch_size = std::min(batch_capacity, row_count - row);
      for (size_t offset = 0; offset < batch_size; ++offset) {
        Word* words = &batch[offset * stride];
        reader.copy_words(row + offset, 0, stride, words);
        for (size_t side = 0; side < 2; ++side) {
          indexes[offset][side] = get_device_slot(compute_rank(words + side * width_, width_, seed_), slot_count_);
          __builtin_prefetch(&get_state(indexes[offset][side]), 1);
          __builtin_prefetch(&get_state(indexes[offset][side]) + 6, 1);
        }
      }
      for (size_t offset = 0; offset < batch_size; ++offset) {
        insert_row(&batch[offset * stride], indexes[offset]);
        if (forest_.is_full()) batch_size = offset + 1;
      }
      for (size_t offset = 0; offset < batch_size; ++offset) {
        for (const size_t index : indexes[offset]) prefetch_parent(get_parent(index));
      }
      for (size_t offset = 0; offset < batch_size; ++offset) {
        unite_sets(indexes[offset][0], indexes[offset][1], get_row_weight(batch[offset * stride + 2 * width_]));
      }
      row += batch_size;
    }
    return row;
  }

  void contract_devices(Elimination elimination, bool sends_pins, KeyedExchange& exchange) {
    const Word keeping_flags = elimination == Elimination::kNone       ? kIsOccupied
                               : elimination == Elimination::kUnpinned ? kHasPin | kIsLinkTarget
                                                                       : 0;
    const auto is_eliminated = [&, keeping_flags](size_t index) { return (get_state(index) & keeping_flags) == 0; };
    // A root has the lowest rank of its set, so it is eliminated only if the whole set is.
    const auto send_member = [&](size_t root, const Word* device) {
      if (is_eliminated(root)) return forest_.completed_.add_member(get_device(root), device);
      exchange.send_row(get_rank(root), get_device(root), device, make_row_tag(GraphRowKind::kMember));
    };
    const bool has_members = static_cast<bool>(forest_.completed_.add_member);
    const auto needs_visit = [&](size_t index) {
      const bool is_sent = !is_eliminated(index) || has_members;
      return static_cast<size_t>(get_state(index) != 0) & static_cast<size_t>(is_sent);
    };
    const auto visit_device = [&](size_t index) {
      const size_t root = find_root(index);
      if (is_eliminated(index)) return send_member(root, get_device(index));
      --get_state(root);
      if (index == root) return;
      get_state(root) |= kHasLeaf;
      exchange.send_row(get_rank(index), get_device(index), get_device(root), make_row_tag(GraphRowKind::kLink));
    };
    if (has_members || elimination != Elimination::kAll) visit_slots(needs_visit, visit_device);
    if (forest_.members_) visit_members(send_member);
    visit_slots([&](size_t index) { return (get_state(index) & kIsRoot) != 0; },
                [&](size_t root) {
                  const uint64_t weight = get_state(root) & kValueMask;
                  const bool has_leaf = (get_state(root) & kHasLeaf) != 0;
                  // A pin shows that a link in another table refers to the device.
                  const bool is_mentioned = has_leaf || (get_state(root) & kHasPin) != 0;
                  const GraphRowKind kind = has_leaf && sends_pins ? GraphRowKind::kPin : GraphRowKind::kLink;
                  if (is_eliminated(root)) {
                    forest_.completed_.summary.add_component(weight);
                  } else if (weight > 0 || !is_mentioned || kind == GraphRowKind::kPin) {
                    exchange.send_row(get_rank(root), get_device(root), get_device(root), make_row_tag(kind, weight));
                  }
                });
  }

 private:
  Word& get_state(size_t index) const { return slots_[index * (width_ + 1)]; }
  Word* get_device(size_t index) const { return &get_state(index) + 1; }
  uint64_t get_rank(size_t index) const { return compute_rank(get_device(index), width_, seed_); }

  // A root is its own parent.
  size_t get_parent(size_t index) const {
    const Word state = get_state(index);
    const Word root_mask = -(state >> 63);
    return (index & root_mask) | (state & kValueMask & ~root_mask);
  }
  void prefetch_parent(size_t index) const { __builtin_prefetch(&get_state(get_parent(index)), 1); }

  // Visits the slots for which `is_selected` holds. Listing them first avoids a branch per slot and allows prefetching.
  template <class Visit>
  void visit_slots(auto is_selected, Visit visit) {
    std::array<size_t, 4 * kPrefetchSlotCount> indexes;
    for (size_t index = 0; index < slot_count_;) {
      size_t count = 0;
      for (const size_t end = std::min(index + indexes.size(), slot_count_); index < end; ++index) {
        indexes[count] = index;
        count += is_selected(index);
      }
      for (size_t offset = 0; offset < count; ++offset) prefetch_parent(indexes[offset]);
      for (size_t offset = 0; offset < count; ++offset) prefetch_parent(get_parent(indexes[offset]));
      for (size_t offset = 0; offset < count; ++offset) visit(indexes[offset]);
    }
  }

  template <class Visit>
  void visit_members(Visit visit) {
    std::vector<Word> devices(2 * width_);
    forest_.members_->visit_blocks([&](BlockView& block) {
      const RowReader reader(block, devices.size());
      for (size_t row = 0; row < block.get_row_count(); ++row) {
        reader.copy_words(row, 0, devices.size(), devices.data());
        const size_t first_index = get_device_slot(compute_rank(devices.data(), width_, seed_), slot_count_);
        visit(find_root(insert_device(devices.data(), first_index)), devices.data() + width_);
      }
    });
  }

  // Returns the slot of `device`, probing from `index`.
  size_t insert_device(const Word* device, size_t index) {
    for (; get_state(index) != 0; index = index + 1 == slot_count_ ? 0 : index + 1) {
      if (is_same_device(get_device(index), device, width_)) {
        prefetch_parent(index);
        return index;
      }
    }
    get_state(index) = kIsOccupied | kIsRoot | 1;
    std::copy_n(device, width_, get_device(index));
    ++forest_.device_count_;
    return index;
  }

  // Replaces the first probe positions in `indexes` with the slots that the row joins.
  void insert_row(const Word* row, std::array<size_t, 2>& indexes) {
    auto& [key, other] = indexes;
    key = insert_device(row, key);
    const GraphRowKind kind = get_row_kind(row[2 * width_]);
    if (kind == GraphRowKind::kLink) {
      other = insert_device(row + width_, other);
      get_state(other) |= other != key ? kIsLinkTarget : 0;
      return;
    }
    other = key;
    if (kind == GraphRowKind::kPin) {
      forest_.pinned_count_ += (get_state(key) & kHasPin) == 0;
      get_state(key) |= kHasPin;
      return;
    }
    if (!forest_.members_) forest_.members_ = std::make_unique<RowFile>(forest_.context_);
    forest_.members_->append_row(row, row + width_, 0);
  }

  // With path splitting.
  size_t find_root(size_t index) {
    while ((get_state(index) & kIsRoot) == 0) {
      const size_t parent = get_state(index) & kValueMask;
      const Word parent_state = get_state(parent);
      if ((parent_state & kIsRoot) != 0) return parent;
      get_state(index) = (get_state(index) & ~kValueMask) | (parent_state & kValueMask);
      index = parent;
    }
    return index;
  }

  // Linking by random rank keeps the expected depth logarithmic.
  void unite_sets(size_t first, size_t second, uint64_t weight) {
    first = find_root(first);
    second = find_root(second);
    if (first != second) {
      const bool is_first_lower =
          is_ranked_lower(get_rank(first), get_device(first), get_rank(second), get_device(second), width_);
      const size_t difference = (first ^ second) & -size_t{is_first_lower};
      first ^= difference;
      second ^= difference;
      weight += get_state(first) & kValueMask;
      get_state(first) = (get_state(first) & ~(kIsRoot | kValueMask)) | second;
    }
    get_state(second) += weight;
  }

  DeviceForest& forest_;
  Width width_;
  Word* slots_;
  size_t slot_count_;
  uint64_t seed_;
};

DeviceForest::DeviceForest(const GraphContext& context, size_t max_device_count, CompletedComponents& completed)
    : context_(context),
      completed_(completed),
      max_device_count_(max_device_count),
      slots_(context.budget, get_slot_count(max_device_count) * (context.width + 1)) {
  reset_table(max_device_count);
}

size_t DeviceForest::get_memory_bytes(size_t width, size_t device_count) {
  return get_slot_count(device_count) * (width + 1) * sizeof(Word) + 2 * RowFile::get_page_bytes(width);
}

size_t DeviceForest::get_device_capacity(size_t width, size_t memory_bytes) {
  return (memory_bytes - get_memory_bytes(width, 0)) / ((width + 1) * sizeof(Word)) * 4 / 5;
}

void DeviceForest::reset_table(uint64_t device_count) {
  members_.reset();
  device_count_ = 0;
  pinned_count_ = 0;
  device_limit_ = std::min<uint64_t>(std::max<uint64_t>(device_count, 16), max_device_count_);
  // Probes are shorter at a lower load factor, where memory allows it.
  slot_count_ = std::min(device_limit_ * 3 / 2 + kSpareSlotCount, get_slot_count(max_device_count_));
}

size_t DeviceForest::add_rows(BlockView& block, size_t first_row) {
  if (device_count_ == 0) std::memset(slots_.data(), 0, slot_count_ * (context_.width + 1) * sizeof(Word));
  return dispatch_width(context_.width, [&](auto width) { return Table(*this, width).add_rows(block, first_row); });
}

void DeviceForest::stream_rows(BlockView& block, size_t first_row, bool sends_pins, KeyedExchange& exchange) {
  while ((first_row = add_rows(block, first_row)) < block.get_row_count()) {
    contract_devices(Elimination::kNone, sends_pins, exchange);
  }
}

void DeviceForest::contract_devices(Elimination elimination, bool sends_pins, KeyedExchange& exchange) {
  context_.check_cancelled();
  if (device_count_ == 0) return;
  dispatch_width(context_.width,
                 [&](auto width) { Table(*this, width).contract_devices(elimination, sends_pins, exchange); });
  reset_table(device_limit_);
}

void DeviceForest::complete_components() {
  struct UnusedExchange final : KeyedExchange {
    void send_row(uint64_t, const Word*, const Word*, Word) override {
      throw Error(ErrorCode::kInternal, "Elimination::kAll left a row");
    }
  } exchange;
  contract_devices(Elimination::kAll, false, exchange);
}

}  // namespace tercet
