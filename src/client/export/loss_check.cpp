#include "client/export/loss_check.h"

#include <ranges>

#include "base/failpoint.h"
#include "client/export/manifest.h"

namespace tercet {
namespace {

// A repair scans the input again, so a machine that may be restarting gets about as long as that would take.
constexpr double kAbsenceShare = 0.05;
constexpr double kMinAbsenceSeconds = 15;
constexpr Duration kAbsencePollInterval = 500ms;

}  // namespace

LossCheck::LossCheck(ExportDispatcher& dispatcher, std::map<std::string, double> down_seconds, double export_seconds)
    : dispatcher_(dispatcher),
      down_seconds_(std::move(down_seconds)),
      timeout_seconds_(evaluate_failpoint("export.expire_absence")
                           ? 0
                           : std::max(kMinAbsenceSeconds, kAbsenceShare * export_seconds)) {}

bool LossCheck::has_lost_parts(const ExportTarget& target) {
  const Json manifest = open_export_store(target)->read_own_manifest();
  const PartPlacement placement = manifest.is_null() ? PartPlacement() : make_publish_request(manifest).placement;
  for (PartPlacement unverified = placement; !unverified.empty();) {
    unverified = placement;  // The caller needs all machines at one time.
    const std::vector<DirectorySite> sites = dispatcher_.list_sites(target);
    if (sites[0].inventory.published.export_id != target.export_id) return false;
    for (const DirectorySite& site : sites) {
      const auto indexes = unverified.extract(site.machine);
      if (indexes && !std::ranges::includes(site.inventory.published_indexes, indexes.mapped())) return true;
    }
    for (const std::string& machine : std::views::keys(unverified)) {
      if (down_seconds_[machine] + get_seconds_since(start_time_) >= timeout_seconds_) return true;
    }
    if (!unverified.empty()) std::this_thread::sleep_for(kAbsencePollInterval);
  }
  return false;
}

}  // namespace tercet
