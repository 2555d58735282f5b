#include "coordinator/jobs/memory_failure.h"

#include <atomic>
#include <cstdlib>
#include <mutex>

#include "base/memory_cap.h"

namespace tercet {
namespace {

constexpr const char* kVariableName = "TERCET_OUT_OF_MEMORY_BATCH";
// The variable's value is one of these prefixes, followed by the batch's name.
constexpr char kFirstFailurePrefix = '1';
constexpr char kRepeatedFailurePrefix = '2';
constexpr Duration kMinRestartInterval = 1s;  // While no batch runs.

Clock::time_point start_time;
std::atomic<bool> has_served = false;
std::string inherited_value;  // The variable's value at the start of the process.

std::mutex footprint_mutex;                   // Guards `footprints` and `environment_entry`.
std::list<BatchFootprint::Entry> footprints;  // The newest first.
std::array<char, 256> environment_entry;      // The environment refers to it, so that execv passes on its content.

std::string format_batch_name(const BatchSummary& summary) {
  return format_text("{}/{}", summary.id, summary.submit_unix_ms);
}

// Leaves the variable's name untouched, since getenv compares it without the lock.
void write_variable_value(std::string_view value, size_t offset = 0) {
  const std::span output = std::span(environment_entry).subspan(std::string_view(kVariableName).size() + 1 + offset);
  output[value.copy(output.data(), output.size() - 1)] = '\0';
}

bool is_inherited_batch(std::string_view name) {
  return !inherited_value.empty() && std::string_view(inherited_value).substr(1) == name;
}

bool is_memory_failure(const std::exception_ptr& exception) {
  if (!exception) return false;
  try {
    std::rethrow_exception(exception);
  } catch (const std::bad_alloc&) {
    return true;
  } catch (const std::system_error& error) {  // A thread's stack could not be mapped.
    return error.code() == std::errc::resource_unavailable_try_again;
  } catch (const std::exception& error) {
    return std::string_view(error.what()).contains("out of memory");  // See convert_exception.
  }
}

[[noreturn]] void handle_allocation_failure() {
  try {
    throw std::bad_alloc();
  } catch (const std::bad_alloc&) {
    restart_if_idle_and_fragmented();
    throw;
  }
}

}  // namespace

BatchFootprint::BatchFootprint(const BatchSummary& summary, uint64_t size) {
  // An uncaught exception does not unwind the stack, so nothing may allocate under the lock.
  std::list<Entry> entries = {{.name = format_batch_name(summary), .size = size}};
  entry_ = entries.begin();
  const std::scoped_lock lock(footprint_mutex);
  footprints.splice(footprints.begin(), entries);
}

BatchFootprint::~BatchFootprint() {
  const std::scoped_lock lock(footprint_mutex);
  footprints.erase(entry_);
}

void load_memory_failure() {
  start_time = Clock::now();
  std::format_to(environment_entry.data(), "{}=", kVariableName);
  if (const char* value = std::getenv(kVariableName)) inherited_value = value;
  write_variable_value(inherited_value);
  if (putenv(environment_entry.data()) != 0) throw std::bad_alloc();
}

void record_leader_start() {
  has_served = true;
  std::set_new_handler(handle_allocation_failure);
}

void restart_if_idle_and_fragmented() {
  if (const std::scoped_lock lock(footprint_mutex); !footprints.empty()) return;
  terminate_if_heap_fragmented();
}

bool try_record_memory_failure() {
  if (!is_memory_failure(std::current_exception())) return false;
  const std::scoped_lock lock(footprint_mutex);
  if (footprints.empty()) {
    write_variable_value({&kFirstFailurePrefix, 1});
    // Otherwise the cap is too small for the start itself.
    return has_served || !is_inherited_batch("") || Clock::now() - start_time >= kMinRestartInterval;
  }
  const std::string& name = std::ranges::max_element(footprints, {}, &BatchFootprint::Entry::size)->name;
  const char prefix = is_inherited_batch(name) ? kRepeatedFailurePrefix : kFirstFailurePrefix;
  write_variable_value({&prefix, 1});
  write_variable_value(name, 1);
  return true;
}

bool has_caused_memory_failure(const BatchSummary& summary) {
  return inherited_value.starts_with(kRepeatedFailurePrefix) && is_inherited_batch(format_batch_name(summary));
}

}  // namespace tercet
