#pragma once

#include "coordinator/storage/catalog_service.h"
#include "rpc/monitoring.h"

namespace tercet {

// The metrics that show whether a dataset keeps up with its collectors. Its methods take the catalog's lock.
class IngestMetrics {
 public:
  explicit IngestMetrics(CatalogService& catalog) : catalog_(catalog) {}

  EmptyMessage record_follower(const ReportFollowerRequest& report);
  void collect_metrics(MetricsPage& page);

 private:
  struct Follower {
    ReportFollowerRequest report;
    Clock::time_point expiry_time;
  };

  void remove_expired_followers();

  CatalogService& catalog_;
  std::map<std::pair<std::string, uint64_t>, Follower> followers_;  // By dataset and ID.
};

}  // namespace tercet
