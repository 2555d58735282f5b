#pragma once

#include "base/config.h"
#include "coordinator/membership.h"
#include "coordinator/scheduling/scheduler.h"

namespace tercet {

class QueryGate;
class StorageService;
class SummaryIndex;

struct LeaderServices {
  MetadataStore& store;
  Membership& membership;
  StorageService& storage;
  Scheduler& scheduler;
  SummaryIndex& summaries;
  QueryGate& query_gate;
  bool has_tls = false;
  DeclaredRates rates;
  std::string rpc_address;
};

using DatasetSnapshots = std::map<std::string, std::shared_ptr<const DatasetSnapshot>>;

}  // namespace tercet
