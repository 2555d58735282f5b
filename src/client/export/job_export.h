// The export of one job: the state of each part, and the publication of the manifest.
#pragma once

#include "client/export/dispatcher.h"

namespace tercet {

class JobExport {
 public:
  JobExport(ExportDispatcher& dispatcher, ExportTarget target, bool is_stored);
  ~JobExport() { stop_source_.request_stop(); }

  // Takes the leader's latest description of the job, and starts the listed parts that are not staged or running.
  // Throws if the export cannot succeed.
  void update_job(const Json& job);
  // Ignores another job's outcome.
  void handle_outcome(const PartOutcome& outcome);
  // Appends the state of the job and its parts to the arrays of a request to the leader.
  void append_acknowledgements(Json& request);

  bool are_all_parts_staged() const;
  uint64_t get_staged_record_count() const { return staged_record_count_; }
  // Publishes and returns the manifest. Returns null, to be called again, if a machine failed and parts remain to be
  // staged again. `job` has the result.
  Json publish_manifest(const Json& job);
  // Cancels running parts and removes staged ones. Never throws.
  void discard_parts();

 private:
  enum class PartState : uint8_t { kWaiting, kRunning, kStaged, kUnreadable };
  struct Part {
    PartState state = PartState::kWaiting;
    uint64_t source_id = 0;
    uint64_t record_count = 0;
    uint64_t task_id = 0;
    bool is_listed = false;  // In the leader's latest description.
    bool is_remote = false;  // Staged in a directory that the client does not see.
    size_t failure_count = 0;
    Clock::time_point retry_time;
  };

  void open_directory();
  void update_part(const Json& description);
  void set_part_state(Part& part, PartState state);
  // Returns the directories, and sets the staged parts that are in none of them to kWaiting.
  std::vector<DirectorySite> verify_staged_parts();
  void record_stall(std::string reason);

  ExportDispatcher& dispatcher_;
  ExportTarget target_;
  bool is_stored_;
  std::optional<PartLayout> layout_;
  std::optional<size_t> part_count_;
  std::optional<File> lock_;
  DirectoryInventory initial_inventory_;
  std::map<uint32_t, Part> parts_;
  std::map<uint64_t, uint32_t> indexes_by_task_id_;
  bool has_remote_parts_ = false;
  size_t staged_part_count_ = 0;
  uint64_t staged_record_count_ = 0;

  std::optional<Error> output_error_;
  // The first retryable failure since a part was last staged, and the latest one's description.
  std::optional<Clock::time_point> stall_time_;
  std::string stall_reason_;
  std::stop_source stop_source_;
};

}  // namespace tercet
