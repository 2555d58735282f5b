#include "coordinator/storage/operation_runner.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "coordinator/jobs/memory_failure.h"

namespace tercet {
namespace {

constexpr Duration kPollInterval = 20ms;

}  // namespace

OperationRunner::Execution* OperationRunner::find_active_execution(const std::string& dataset) {
  for (auto& [key, execution] : executions_) {
    if (key.first == dataset && !execution.result && !execution.is_yielding) return &execution;
  }
  return nullptr;
}

bool OperationRunner::has_unrecorded_change(const std::string& dataset) const {
  return std::ranges::any_of(executions_, [&](const auto& entry) {
    const auto& [key, execution] = entry;
    return key.first == dataset && execution.result && *execution.result &&
           execution.last_sequence > catalog_.get_recoverable_sequence();
  });
}

void OperationRunner::yield_dataset(Lock& lock, const std::string& dataset, Duration duration,
                                    const std::stop_token& stop_token) {
  Execution* execution = find_active_execution(dataset);
  if (execution == nullptr) throw_error(ErrorCode::kInternal, "dataset \"{}\" has no running operation", dataset);
  execution->is_yielding = true;
  do {
    const ScopedUnlock unlock(lock);
    sleep_unless_stopped(duration, stop_token);
  } while (!stop_token.stop_requested() && find_active_execution(dataset) != nullptr);
  execution->is_yielding = false;
}

OperationRunner::DatasetVersion OperationRunner::get_version(const std::string& dataset) const {
  const Dataset* instance = catalog_.get_catalog().find_dataset(dataset);
  if (instance == nullptr) return {};
  return {.created_sequence = instance->created_sequence, .ingest_count = instance->ingests.ingest_count};
}

bool OperationRunner::discard_outdated_result(const ExecutionKey& key) {
  const auto entry = executions_.find(key);
  if (entry == executions_.end() || !entry->second.result) return false;
  const Execution& execution = entry->second;
  const DatasetVersion version = get_version(key.first);
  const bool was_dropped =
      execution.dependencies.has_dataset_instance && version.created_sequence != execution.version.created_sequence;
  const bool has_new_ingests =
      execution.dependencies.has_ingests && version.ingest_count != execution.version.ingest_count;
  if (was_dropped || has_new_ingests) executions_.erase(entry);
  if (was_dropped) {
    throw_error(ErrorCode::kConflict,
                "dataset \"{}\" was dropped after an equal request had finished; send the request again only if it is "
                "meant for a new dataset of that name",
                key.first);
  }
  return has_new_ingests;
}

void OperationRunner::start_operation(const ExecutionKey& key, Operation operation, ResultDependencies dependencies) {
  Execution& execution = executions_[key];
  execution.dependencies = dependencies;
  auto run_operation = [this, &execution, key, operation = std::move(operation)](const std::stop_token& stop_token) {
    Lock lock = catalog_.acquire_lock();
    try {
      catalog_.check_serving();
      execution.result = operation(lock, stop_token);
    } catch (const std::exception& exception) {
      spdlog::log(stop_token.stop_requested() ? spdlog::level::debug : spdlog::level::warn,
                  "dataset_operation_failed dataset={} operation={:?} error={:?}", key.first, key.second,
                  std::string_view(exception.what()));
      execution.result = std::unexpected(convert_exception(exception));
    }
    execution.last_index = catalog_.get_catalog().position.index;
    execution.last_sequence = catalog_.get_catalog().position.sequence;
    execution.version = get_version(key.first);
    execution.finish_time = Clock::now();
    catalog_.notify_progress();
  };
  try {
    evaluate_failpoint("operation.before_start");
    execution.thread = std::jthread(std::move(run_operation));
  } catch (...) {
    executions_.erase(key);  // It would never end, and block every operation on its dataset.
    restart_if_idle_and_fragmented();
    throw;
  }
}

std::optional<Json> OperationRunner::poll_operation(Lock& lock, const std::string& dataset, const std::string& key,
                                                    const Operation& operation, ResultDependencies dependencies) {
  const ExecutionKey execution_key(dataset, key);
  // Without this limit, a client that polls more slowly than ingests arrive would never get a result.
  if (discard_outdated_result(execution_key)) dependencies.has_ingests = false;
  const auto has_result = [&] { return executions_.contains(execution_key) && executions_.at(execution_key).result; };
  for (const auto deadline = Clock::now() + kRequestWaitTime / 2; !has_result();
       catalog_.wait_for_progress(lock, kPollInterval)) {
    if (Clock::now() > deadline) return std::nullopt;
    if (const auto background = executions_.find({dataset, ""}); background != executions_.end()) {
      background->second.thread.request_stop();
    }
    if (!executions_.contains(execution_key) && find_active_execution(dataset) == nullptr &&
        !has_unrecorded_change(dataset))
      start_operation(execution_key, operation, dependencies);
  }
  Execution& execution = executions_.at(execution_key);
  const auto result = *execution.result;
  execution.finish_time = Clock::now();
  if (result && !catalog_.wait_until_recorded(lock, execution.last_index)) return std::nullopt;
  if (has_result()) executions_.erase(execution_key);
  if (!result) throw Error(result.error());
  return *result;
}

bool OperationRunner::can_start_in_background(const std::string& dataset) const {
  return !executions_.contains({dataset, ""}) && std::ranges::none_of(executions_, [&](const auto& entry) {
    return entry.first.first == dataset && !entry.second.result;
  });
}

void OperationRunner::start_in_background(const std::string& dataset, Operation operation) {
  start_operation({dataset, ""}, std::move(operation));
}

void OperationRunner::discard_old_results() {
  for (auto& [key, execution] : executions_) {
    if (execution.result) execution.thread = {};
  }
  std::erase_if(executions_, [&](const auto& entry) {
    const auto& [key, execution] = entry;
    if (!execution.result) return false;
    const bool has_failed = !*execution.result && execution.result->error().get_code() != ErrorCode::kCancelled;
    return (key.second.empty() && !has_failed) ||
           Clock::now() - execution.finish_time > execution.dependencies.lifetime;
  });
}

}  // namespace tercet
