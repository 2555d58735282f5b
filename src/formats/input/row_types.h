// Some rows with a flow's fields repeat the traffic of other rows: Zeek's conn_long log has the running counters of
// open connections, and a firewall's DELETE event can have the total of its UPDATE events. A row's *type* is the name
// of its log or event.
#pragma once

#include <mutex>

#include "formats/input/mapper.h"

namespace tercet {

enum class RowAction : uint8_t { kStore, kSkip, kUndecided };

class RowTypeRule {
 public:
  // Selects the field of `table` that has the type, if any.
  RowTypeRule(Table& table, const FlowFormat& format, const InputOptions& options);

  // `type` is a row's value of the field, or empty.
  RowAction choose_action(std::string_view type) const { return type.empty() ? file_action_ : classify_type(type); }
  std::string_view resolve_type(std::string_view type) const { return type.empty() ? file_type_ : type; }
  // Returns what --store-type or --skip-type says about `type`.
  std::optional<RowAction> find_requested_action(std::string_view type) const;
  // Throws kInvalidInput naming the options that decide `type`.
  [[noreturn]] void reject_type(std::string_view type) const;

  std::optional<size_t> field_index;

 private:
  RowAction classify_type(std::string_view type) const;

  const FlowFormat& format_;
  const InputOptions& options_;
  std::vector<std::string> interim_types_;
  std::vector<std::string> undecided_types_;
  std::string file_type_;  // Of the rows without one.
  RowAction file_action_ = RowAction::kStore;
};

// Suricata's flow and netflow events report the same traffic. A file is read for only one of them, and this compares
// the files of an ingest. Thread-safe.
class EventTypeRegistry {
 public:
  // Receives the FlowFormat::flow_event_type of stored rows. Throws kInvalidInput if it differs from an earlier one.
  void add_type(std::string_view type);

 private:
  std::mutex mutex_;
  std::string_view type_;
};

// Returns the reason under which a skipped row of `type` is counted.
std::string describe_skipped_type(std::string_view type);

// Returns the value of the #path line, if `head` starts with the header of a Zeek log, and otherwise an empty string.
std::string find_zeek_log_name(std::string_view head);

// Returns a mapper that counts each row of the Zeek log `table` as skipped.
std::unique_ptr<RecordMapper> create_skipping_mapper(Table& table);

}  // namespace tercet
