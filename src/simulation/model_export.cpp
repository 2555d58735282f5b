#include "simulation/model_export.h"

#include <ranges>

namespace tercet::simulation {

bool ModelExport::try_record_file(uint32_t part, WorkerId machine) {
  return machines_.try_emplace(part, machine).second;
}

std::vector<uint32_t> ModelExport::restore_returned_files(const DownSeconds& down_seconds) {
  std::vector<uint32_t> restored_parts;
  for (auto& [machine, parts] : absent_parts_) {
    if (down_seconds.contains(machine)) continue;
    for (const uint32_t part : std::exchange(parts, {})) {
      if (try_record_file(part, machine)) restored_parts.push_back(part);
    }
  }
  return restored_parts;
}

std::vector<uint32_t> ModelExport::verify_files(const DownSeconds& down_seconds) {
  for (const auto& [part, machine] : machines_) {
    if (down_seconds.contains(machine)) absent_parts_[machine].push_back(part);
  }
  std::erase_if(machines_, [&](const auto& file) { return down_seconds.contains(file.second); });
  return {std::from_range,
          std::views::iota(0U, part_count_) | std::views::filter([&](uint32_t part) { return !has_file(part); })};
}

std::optional<bool> ModelExport::check_for_loss(const DownSeconds& down_seconds, double timeout_seconds) {
  if (!unverified_holders_) unverified_holders_.emplace(std::from_range, machines_ | std::views::values);
  std::erase_if(*unverified_holders_, [&](WorkerId machine) { return !down_seconds.contains(machine); });
  for (const WorkerId machine : *unverified_holders_) has_loss_ |= down_seconds.at(machine) >= timeout_seconds;
  return has_loss_ || unverified_holders_->empty() ? std::optional(has_loss_) : std::nullopt;
}

}  // namespace tercet::simulation
