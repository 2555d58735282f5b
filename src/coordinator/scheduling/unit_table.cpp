#include "coordinator/scheduling/unit_table.h"

namespace tercet {

void UnitTable::update_pending(uint32_t unit) {
  Unit& state = units_[unit];
  const bool is_pending = state.output == 0 && state.running_count == 0 && (state.is_required || are_outputs_required_);
  if (state.is_pending == is_pending) return;
  state.is_pending = is_pending;
  std::set<uint32_t>& units = pending_units_[state.gap];
  if (is_pending) {
    units.insert(units.end(), unit);
  } else {
    units.erase(unit);
    if (units.empty()) pending_units_.erase(state.gap);
  }
}

void UnitTable::set_unit_required(uint32_t unit, bool is_required) {
  units_[unit].is_required = is_required;
  update_pending(unit);
}

void UnitTable::set_outputs_required(bool are_required) {
  if (are_outputs_required_ == are_required) return;
  are_outputs_required_ = are_required;
  if (has_all_outputs()) return;
  for (size_t unit = 0; unit < units_.size(); ++unit) update_pending(unit);
}

bool UnitTable::is_within_one_gap(std::span<const uint32_t> units) const {
  return std::ranges::all_of(units, [&](uint32_t unit) { return get_gap(unit) == get_gap(units[0]); });
}

bool UnitTable::are_covered(std::span<const uint32_t> units) const {
  return std::ranges::all_of(units, [&](uint32_t unit) { return get_output(unit) != 0; });
}

bool UnitTable::can_adopt(std::span<const uint32_t> units, bool has_succeeded) const {
  if (units.empty() || std::ranges::max(units) >= units_.size()) return false;
  if (!is_within_one_gap(units) || are_covered(units)) return false;
  const auto is_unassigned = [&](uint32_t unit) { return get_output(unit) == 0 && units_[unit].running_count == 0; };
  if (std::ranges::all_of(units, is_unassigned)) return true;
  const std::set<uint32_t> offered_units(units.begin(), units.end());
  const auto overlaps_partly = [&](const auto& entry) {
    const std::vector<uint32_t>& other_units = entry.second.units;
    const size_t count =
        std::ranges::count_if(other_units, [&](uint32_t unit) { return offered_units.contains(unit); });
    return count > 0 && count < other_units.size();
  };
  return has_succeeded && std::ranges::none_of(running_attempts_, overlaps_partly) &&
         std::ranges::none_of(outputs_, overlaps_partly);
}

void UnitTable::add_running_attempt(AttemptId id, WorkerId worker, std::vector<uint32_t> units) {
  running_attempts_[id].worker = worker;
  set_running_units(id, std::move(units));
}

void UnitTable::set_running_units(AttemptId id, std::vector<uint32_t> units) {
  for (const uint32_t unit : units) {
    ++units_.at(unit).running_count;
    update_pending(unit);
  }
  Attempt& attempt = running_attempts_.at(id);
  for (const uint32_t unit : attempt.units) {
    --units_[unit].running_count;
    update_pending(unit);
  }
  attempt.units = std::move(units);
}

UnitTable::Acceptance UnitTable::accept_attempt(AttemptId id, double run_seconds) {
  Attempt attempt = running_attempts_.at(id);
  attempt.run_seconds = run_seconds;
  Acceptance acceptance{.is_accepted = true};
  size_t displaced_unit_count = 0;
  bool has_concurrent_attempt = false;
  for (const uint32_t unit : attempt.units) {
    has_concurrent_attempt |= units_[unit].running_count > 1;
    const AttemptId other_id = get_output(unit);
    if (other_id == 0 || acceptance.displaced_outputs.contains(other_id)) continue;
    acceptance.displaced_outputs[other_id] = outputs_.at(other_id).worker;
    displaced_unit_count += outputs_.at(other_id).units.size();
  }
  if (attempt.units.size() <= displaced_unit_count || !is_within_one_gap(attempt.units)) {
    remove_attempt(id);
    return {};
  }

  for (const auto& [other_id, worker] : acceptance.displaced_outputs) remove_attempt(other_id);
  for (const uint32_t unit : attempt.units) units_[unit].output = id;
  remove_attempt(id);
  covered_count_ += attempt.units.size();
  has_sources_ |= has_all_outputs();
  close_gap_if_filled(get_gap(attempt.units[0]), acceptance);
  outputs_[id] = std::move(attempt);
  if (has_concurrent_attempt) {
    for (const auto& [other_id, other] : running_attempts_) {
      if (are_covered(other.units)) acceptance.redundant_attempts.push_back(other_id);
    }
  }
  return acceptance;
}

void UnitTable::close_gap_if_filled(AttemptId gap, Acceptance& acceptance) {
  if (gap == 0 || !are_covered(gaps_.at(gap))) return;
  for (const uint32_t unit : gaps_.at(gap)) {
    units_[unit].gap = 0;
    acceptance.replacements.insert(get_output(unit));
  }
  gaps_.erase(gap);
  acceptance.filled_gap = gap;
  // A source whose worker has returned fills its own gap.
  if (!acceptance.replacements.contains(gap)) acceptance.replaced_source = gap;
}

void UnitTable::remove_attempt(AttemptId id) {
  if (running_attempts_.contains(id)) {
    set_running_units(id, {});
    running_attempts_.erase(id);
    return;
  }
  std::vector<uint32_t> units = std::move(outputs_.at(id).units);
  outputs_.erase(id);
  covered_count_ -= units.size();
  const bool is_source = has_sources_ && get_gap(units[0]) == 0;
  for (const uint32_t unit : units) {
    units_[unit].output = 0;
    if (is_source) units_[unit].gap = id;
    update_pending(unit);
  }
  if (is_source) gaps_[id] = std::move(units);
}

void UnitTable::clear_sources() {
  if (!has_sources_) return;
  has_sources_ = false;
  gaps_.clear();
  pending_units_.clear();
  for (size_t unit = 0; unit < units_.size(); ++unit) {
    units_[unit] = {.is_required = units_[unit].is_required};
    update_pending(unit);
  }
}

}  // namespace tercet
