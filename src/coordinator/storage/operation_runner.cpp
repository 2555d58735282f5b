#include "coordinator/storage/operation_runner.h"

#include <spdlog/spdlog.h>

namespace tercet {
namespace {

constexpr Duration kResultLifetime = 10s;
constexpr Duration kPollInterval = 20ms;

}  // namespace

bool OperationRunner::is_dataset_busy(const std::string& dataset) const {
  return std::ranges::any_of(executions_,
                             [&](const auto& entry) { return entry.first.first == dataset && !entry.second.result; });
}

void OperationRunner::start_operation(const ExecutionKey& key, Operation operation) {
  Execution& execution = executions_[key];
  execution.thread = std::jthread([this, &execution, key,
                                   operation = std::move(operation)](const std::stop_token& stop_token) {
    Lock lock = catalog_.acquire_lock();
    try {
      catalog_.check_serving();
      execution.result = operation(lock, stop_token);
    } catch (const std::exception& exception) {
      spdlog::log(stop_token.stop_requested() ? spdlog::level::debug : spdlog::level::warn,
                  "dataset_operation_failed dataset={} operation={} error={}", key.first, key.second, exception.what());
      execution.result = std::unexpected(convert_exception(exception));
    }
    execution.last_index = catalog_.get_catalog().position.index;
    execution.finish_time = Clock::now();
    catalog_.notify_progress();
  });
}

std::optional<Json> OperationRunner::poll_operation(Lock& lock, const std::string& dataset, const std::string& key,
                                                    const Operation& operation) {
  const ExecutionKey execution_key(dataset, key);
  const auto has_result = [&] { return executions_.contains(execution_key) && executions_.at(execution_key).result; };
  for (const auto deadline = Clock::now() + kRequestWaitTime / 2; !has_result();
       catalog_.wait_for_progress(lock, kPollInterval)) {
    if (Clock::now() > deadline) return std::nullopt;
    if (const auto background = executions_.find({dataset, ""}); background != executions_.end()) {
      background->second.thread.request_stop();
    }
    if (!executions_.contains(execution_key) && !is_dataset_busy(dataset)) start_operation(execution_key, operation);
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
  return !executions_.contains({dataset, ""}) && !is_dataset_busy(dataset);
}

void OperationRunner::start_in_background(const std::string& dataset, Operation operation) {
  start_operation({dataset, ""}, std::move(operation));
}

void OperationRunner::discard_old_results() {
  std::erase_if(executions_, [&](const auto& entry) {
    const auto& [key, execution] = entry;
    if (!execution.result) return false;
    const bool has_failed = !*execution.result && execution.result->error().get_code() != ErrorCode::kCancelled;
    return (key.second.empty() && !has_failed) || Clock::now() - execution.finish_time > kResultLifetime;
  });
}

}  // namespace tercet
