// Finds the published parts that machines have lost for good while a batch ran.
#pragma once

#include "client/export/dispatcher.h"

namespace tercet {

class LossCheck {
 public:
  // `down_seconds` is the leader's, by machine. `export_seconds` is the duration of the batch's export.
  LossCheck(ExportDispatcher& dispatcher, std::map<std::string, double> down_seconds, double export_seconds);

  // Waits until all machines of the export answer at one time. Returns whether one lacks a part, or stays absent.
  // All calls together wait for one timeout.
  bool has_lost_parts(const ExportTarget& target);

 private:
  ExportDispatcher& dispatcher_;
  std::map<std::string, double> down_seconds_;
  double timeout_seconds_;
  Clock::time_point start_time_ = Clock::now();
};

}  // namespace tercet
