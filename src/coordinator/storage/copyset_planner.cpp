#include "coordinator/storage/copyset_planner.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>
#include <random>
#include <ranges>
#include <set>

namespace tercet {
namespace {

constexpr size_t kCopysetsPerWorker = 2;
constexpr size_t kMaxWidth = kDefaultReplicaCount;
constexpr uint32_t kVacant = UINT32_MAX;

// The penalties for two workers of one copyset.
constexpr int64_t kSameMachinePenalty = 1'000'000;
constexpr int64_t kSameRackPenalty = 10'000;
constexpr int64_t kNeighborPenalty = 100;
// Machines within 1/6 of the host list are neighbors, so no copyset lies within a third of the list.
constexpr size_t kNeighborhoodCount = 6;

constexpr size_t kSwapAttemptCount = 8;
constexpr size_t kMaxPassCountWithoutGain = 24;

struct Slot {
  size_t row = 0;
  size_t column = 0;
};

// Assigns members, by their index, to the slots of a table.
class SlotAssigner {
 public:
  SlotAssigner(std::span<const CopysetMember> members, size_t row_count, uint64_t seed)
      : members_(members), slot_counts_(members.size()), column_counts_(members.size()), random_(seed) {
    std::map<uint32_t, size_t> machine_ranks;
    std::set<uint32_t> domains;
    for (const CopysetMember& member : members) {
      machine_ranks_.push_back(machine_ranks.try_emplace(member.machine, machine_ranks.size()).first->second);
      domains.insert(member.domain);
    }
    width_ = std::min(kMaxWidth, machine_ranks.size());
    neighbor_distance_ = domains.size() == machine_ranks.size() ? machine_ranks.size() / kNeighborhoodCount : 0;
    conflict_penalty_ = domains.size() >= width_ ? kSameRackPenalty : kSameMachinePenalty;
    rows_.assign(row_count, std::vector<uint32_t>(width_, kVacant));
  }

  size_t get_width() const { return width_; }
  uint32_t get_member(Slot slot) const { return rows_[slot.row][slot.column]; }

  std::vector<Slot> list_slots() const {
    std::vector<Slot> slots;
    for (size_t column = 0; column < width_; ++column) {
      for (size_t row = 0; row < rows_.size(); ++row) slots.push_back({row, column});
    }
    return slots;
  }

  // Returns kVacant if worker `id` is not a member.
  uint32_t find_member(WorkerId id) const {
    const auto member = std::ranges::lower_bound(members_, id, {}, &CopysetMember::id);
    return member == members_.end() || member->id != id ? kVacant : static_cast<uint32_t>(member - members_.begin());
  }

  // Returns the slot's previous member.
  uint32_t set_member(Slot slot, uint32_t member) {
    count_slot(slot, -1);
    const uint32_t previous = std::exchange(rows_[slot.row][slot.column], member);
    count_slot(slot, 1);
    return previous;
  }

  // Fills a vacant slot, unless `member` would share a machine or, avoidably, a rack with its copyset.
  void keep_member(Slot slot, uint32_t member) {
    if (member != kVacant && get_penalty(slot, member) < conflict_penalty_) set_member(slot, member);
  }

  void fill_vacant_slots() {
    std::vector<Slot> slots = list_slots();
    std::erase_if(slots, [&](Slot slot) { return get_member(slot) != kVacant; });
    fill_evenly(slots);
    swap_members(slots);
    for (const Slot slot : slots) {
      if (get_current_penalty(slot) >= kNeighborPenalty) assign_best_member(slot, [](uint32_t) { return true; });
    }
    balance_members();
  }

  // Gives the slot to the eligible member that suits it best, if one is on another machine than the others.
  void assign_best_member(Slot slot, const std::function<bool(uint32_t)>& is_eligible) {
    uint32_t best_member = set_member(slot, kVacant);
    std::optional<std::tuple<int64_t, int, int64_t, uint64_t>> best_cost;
    for (uint32_t member = 0; member < members_.size(); ++member) {
      if (!is_eligible(member)) continue;
      const int64_t penalty = get_penalty(slot, member);
      const std::tuple cost(penalty / kSameRackPenalty, slot_counts_[member], penalty, random_());
      if (penalty < kSameMachinePenalty && (!best_cost || cost < *best_cost)) {
        best_cost = cost;
        best_member = member;
      }
    }
    set_member(slot, best_member);
  }

 private:
  static uint64_t get_pair_key(uint32_t left, uint32_t right) {
    return uint64_t{std::min(left, right)} << 32 | std::max(left, right);
  }

  void count_slot(Slot slot, int change) {
    const uint32_t member = get_member(slot);
    if (member == kVacant) return;
    slot_counts_[member] += change;
    column_counts_[member][slot.column] += change;
    for (size_t column = 0; column < width_; ++column) {
      const uint32_t other = rows_[slot.row][column];
      if (column != slot.column && other != kVacant) pair_counts_[get_pair_key(member, other)] += change;
    }
  }

  // Returns the penalty of `member` beside the other members of the slot's copyset.
  int64_t get_penalty(Slot slot, uint32_t member) const {
    int64_t penalty = 0;
    for (size_t column = 0; column < width_; ++column) {
      const uint32_t other = rows_[slot.row][column];
      if (column == slot.column || other == kVacant) continue;
      const auto [low_rank, high_rank] = std::minmax(machine_ranks_[member], machine_ranks_[other]);
      if (low_rank == high_rank) {
        penalty += kSameMachinePenalty;
      } else if (members_[member].domain == members_[other].domain) {
        penalty += kSameRackPenalty;
      } else if (high_rank - low_rank <= neighbor_distance_) {
        penalty += kNeighborPenalty;
      }
      if (const auto pair = pair_counts_.find(get_pair_key(member, other)); pair != pair_counts_.end()) {
        penalty += pair->second - (get_member(slot) == member ? 1 : 0);
      }
    }
    return penalty;
  }

  int64_t get_current_penalty(Slot slot) const { return get_penalty(slot, get_member(slot)); }

  // Ignores the penalties. In a new table, each column of each block of N rows gets every member once.
  void fill_evenly(std::span<const Slot> slots) {
    using Candidate = std::tuple<int, int, uint64_t, uint32_t>;
    for (const auto column :
         slots | std::views::chunk_by([](Slot left, Slot right) { return left.column == right.column; })) {
      std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
      const auto add_candidate = [&](uint32_t member) {
        candidates.emplace(slot_counts_[member], column_counts_[member][column.front().column], random_(), member);
      };
      for (uint32_t member = 0; member < members_.size(); ++member) add_candidate(member);
      for (const Slot slot : column) {
        const uint32_t member = std::get<3>(candidates.top());
        candidates.pop();
        set_member(slot, member);
        add_candidate(member);
      }
    }
  }

  // Swaps the members of two slots unless that raises the penalty. Returns whether it fell.
  bool try_swap(Slot left, Slot right) {
    if (left.row == right.row) return false;
    const uint32_t left_member = set_member(left, kVacant);
    const uint32_t right_member = set_member(right, kVacant);
    const int64_t gain = get_penalty(left, left_member) + get_penalty(right, right_member) -
                         get_penalty(left, right_member) - get_penalty(right, left_member);
    set_member(left, gain >= 0 ? right_member : left_member);
    set_member(right, gain >= 0 ? left_member : right_member);
    return gain > 0;
  }

  // A local search. It swaps only within one column of one block of N rows, which keeps the table's balance.
  void swap_members(std::span<const Slot> slots) {
    const auto are_in_one_block = [&](Slot left, Slot right) {
      return left.column == right.column && left.row / members_.size() == right.row / members_.size();
    };
    int64_t lowest_penalty = INT64_MAX;
    for (size_t pass_count = 0; pass_count < kMaxPassCountWithoutGain && lowest_penalty > 0; ++pass_count) {
      int64_t total_penalty = 0;
      for (const auto block : slots | std::views::chunk_by(are_in_one_block)) {
        std::vector<Slot> penalized;
        for (const Slot slot : block) {
          const int64_t penalty = get_current_penalty(slot);
          total_penalty += penalty;
          if (penalty > 0) penalized.push_back(slot);
        }
        for (const Slot slot : penalized) {
          for (size_t attempt = 0; attempt < kSwapAttemptCount; ++attempt) {
            const std::span<const Slot> partners =
                attempt % 2 == 0 ? std::span<const Slot>(penalized) : std::span(block);
            if (try_swap(slot, partners[random_() % partners.size()])) break;
          }
        }
      }
      if (total_penalty < lowest_penalty) std::tie(lowest_penalty, pass_count) = std::pair(total_penalty, 0);
    }
  }

  // Gives `member` a slot of a member that has at least two more, if no machine or rack forbids it.
  bool take_slot(uint32_t member, std::span<const Slot> slots) {
    std::optional<std::tuple<int64_t, int, int, int64_t>> best_cost;
    Slot best_slot;
    for (const Slot slot : slots) {
      const uint32_t donor = get_member(slot);
      if (slot_counts_[donor] < slot_counts_[member] + 2) continue;
      const int64_t penalty = get_penalty(slot, member);
      if (penalty >= kSameRackPenalty && penalty / kSameRackPenalty > get_current_penalty(slot) / kSameRackPenalty) {
        continue;
      }
      const std::tuple cost(penalty / kNeighborPenalty, -slot_counts_[donor],
                            column_counts_[member][slot.column] - column_counts_[donor][slot.column], penalty);
      if (!best_cost || cost < *best_cost) std::tie(best_cost, best_slot) = std::pair(cost, slot);
    }
    if (best_cost) set_member(best_slot, member);
    return best_cost.has_value();
  }

  void balance_members() {
    const std::vector<Slot> slots = list_slots();
    const auto mean_count = static_cast<int>(slots.size() / members_.size());
    for (uint32_t member = 0; member < members_.size(); ++member) {
      while (slot_counts_[member] < mean_count && take_slot(member, slots)) {
      }
    }
  }

  std::span<const CopysetMember> members_;
  std::vector<size_t> machine_ranks_;  // By member: its machine's position in the host list.
  size_t width_ = 0;
  size_t neighbor_distance_ = 0;
  int64_t conflict_penalty_ = 0;
  std::vector<std::vector<uint32_t>> rows_;
  std::vector<int> slot_counts_;
  std::vector<std::array<int, kMaxWidth>> column_counts_;
  boost::unordered_flat_map<uint64_t, int> pair_counts_;
  std::mt19937_64 random_;
};

const CopysetSlot* find_slot(const CopysetTable& table, Slot slot) {
  const bool has_slot = slot.row < table.copysets.size() && slot.column < table.copysets[slot.row].size();
  return has_slot ? &table.copysets[slot.row][slot.column] : nullptr;
}

// The table never shrinks. The substitute of a removed owner has its data, and so inherits its slot.
CopysetTable assign_owners(const CopysetTable& old_table, std::span<const CopysetMember> members, uint64_t hash) {
  const size_t row_count = std::max(old_table.copysets.size(), kCopysetsPerWorker * members.size());
  SlotAssigner assigner(members, row_count, hash);
  for (const Slot slot : assigner.list_slots()) {
    if (const CopysetSlot* old_slot = find_slot(old_table, slot)) {
      const uint32_t owner = assigner.find_member(old_slot->owner);
      assigner.keep_member(slot, owner != kVacant ? owner : assigner.find_member(old_slot->worker));
    }
  }
  assigner.fill_vacant_slots();
  CopysetTable table{.copysets = {row_count, std::vector<CopysetSlot>(assigner.get_width())}, .membership_hash = hash};
  for (const Slot slot : assigner.list_slots()) {
    const WorkerId owner = members[assigner.get_member(slot)].id;
    const CopysetSlot* old_slot = find_slot(old_table, slot);
    const bool is_unchanged =
        old_slot != nullptr && old_slot->owner == owner && assigner.find_member(old_slot->worker) != kVacant;
    table.copysets[slot.row][slot.column] = is_unchanged ? *old_slot : CopysetSlot{.owner = owner, .worker = owner};
  }
  return table;
}

// Each slot of a lost worker goes to a different substitute, so a repair adds no copyset.
void assign_substitutes(CopysetTable& table, std::span<const CopysetMember> members) {
  const auto get_availability = [&](WorkerId id) {
    return std::ranges::lower_bound(members, id, {}, &CopysetMember::id)->availability;
  };
  bool has_lost_worker = false;
  for (CopysetSlot& slot : table.copysets | std::views::join) {
    if (slot.worker != slot.owner && get_availability(slot.owner) == Availability::kUp) slot.worker = slot.owner;
    has_lost_worker |= get_availability(slot.worker) == Availability::kLost;
  }
  if (!has_lost_worker) return;
  SlotAssigner assigner(members, table.copysets.size(), table.membership_hash);
  const std::vector<Slot> slots = assigner.list_slots();
  for (const Slot slot : slots) assigner.set_member(slot, assigner.find_member(find_slot(table, slot)->worker));
  for (const Slot slot : slots) {
    if (members[assigner.get_member(slot)].availability != Availability::kLost) continue;
    assigner.assign_best_member(slot,
                                [&](uint32_t member) { return members[member].availability == Availability::kUp; });
    table.copysets[slot.row][slot.column].worker = members[assigner.get_member(slot)].id;
  }
}

}  // namespace

uint32_t choose_default_replica_count(size_t machine_count, size_t rack_count) {
  // With fewer machines, faults are too rare to justify the disk space.
  constexpr size_t kMinMachineCount = 500;
  return kDefaultReplicaCount + (machine_count >= kMinMachineCount && rack_count > kDefaultReplicaCount ? 1 : 0);
}

uint64_t hash_membership(std::span<const CopysetMember> members) {
  uint64_t hash = 0;
  for (const CopysetMember& member : members) {
    hash = hash_bytes(view_bytes(std::array{member.id, member.machine, member.domain}), hash);
  }
  return hash;
}

CopysetTable plan_copysets(const CopysetTable& table, std::span<const CopysetMember> members) {
  if (members.empty()) return table;
  const uint64_t hash = hash_membership(members);
  CopysetTable new_table = hash == table.membership_hash ? table : assign_owners(table, members, hash);
  assign_substitutes(new_table, members);
  return new_table;
}

uint32_t resolve_copyset(const GroupPlacement& placement, GroupId id, size_t copyset_count) {
  uint64_t index = placement.copyset_index;
  for (uint64_t count = placement.copyset_count; count < copyset_count; ++count) {
    id = mix_bits(id + 1);
    count = (count << 31) / ((id >> 33) + 1);
    if (count < copyset_count) index = count;
  }
  return static_cast<uint32_t>(index % std::max<size_t>(copyset_count, 1));
}

}  // namespace tercet
