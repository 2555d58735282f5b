#include "cli/files/follower.h"

#include <unistd.h>

#include <csignal>
#include <ranges>

#include "base/failpoint.h"
#include "base/feature_version_source.h"
#include "base/hash.h"
#include "cli/files/bad_files.h"
#include "cli/files/table_sources.h"
#include "cli/terminal.h"
#include "client/ingest_uploader.h"

namespace tercet {
namespace {

// Each commit's lookups read up to the whole ingest index, so a backlog needs large commits.
constexpr size_t kMaxCommitFileCount = 16'384;
constexpr uint64_t kMaxCommitBytes = 4 * kGiB;  // Bounds the work that a failure repeats.
constexpr int kScansPerInterval = 4;
constexpr unsigned kStopTimeoutSeconds = 5;

std::atomic<bool> is_stop_requested = false;

// A commit in progress may finish and print its receipt. Ending the process at any point is safe too.
void handle_stop_signals() {
  std::signal(SIGALRM, [](int) { ::_exit(0); });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int) {
      if (!is_stop_requested.exchange(true)) ::alarm(kStopTimeoutSeconds);
    });
  }
}

// A restarted follower has the same ID, and so replaces its earlier report.
uint64_t make_follower_id(std::span<const std::string> paths) {
  uint64_t id = get_host_hash();
  for (const std::string& path : paths) id = hash_bytes(view_bytes(std::filesystem::absolute(path).native()), id);
  return id;
}

enum class FileState : uint8_t {
  kUnfinished,
  kFinished,
  kStored,
  kInvalid,
  kUnreadable,  // Unlike an invalid file, it is tried again without a change.
  kReloaded,    // It is refused for a stored first record, and tried again with each new file of its table.
  kWithheld,    // It may belong to the reload of such a file, and is tried again once that is stored.
};

struct FollowedFile {
  InputFile input;
  FileStatus status;
  std::optional<Clock::time_point> observation_time;  // The end of the listing that first saw `status`.
  FileState state = FileState::kUnfinished;

  bool is_pending() const { return state == FileState::kFinished || state == FileState::kUnreadable; }
  TrackedFile track_file(bool is_retraction) const {
    TrackedFile file(input, is_retraction);
    file.status = status;
    file.may_grow = false;
    return file;
  }
  bool has_changed() const { return track_file(/*is_retraction=*/false).has_changed(); }
};

class Follower {
 public:
  Follower(CommandContext& context, IngestRequest request, Duration interval,
           std::function<InputOptions()> resolve_options, std::function<void(const IngestOutcome&)> print_receipt)
      : context_(context),
        request_(std::move(request)),
        interval_(interval),
        resolve_options_(std::move(resolve_options)),
        print_receipt_(std::move(print_receipt)) {}

  bool has_listed_files() const { return !paths_.empty(); }

  void store_finished_files() {
    list_files();
    check_history();
    std::vector<FollowedFile*> batch;
    uint64_t batch_bytes = 0;
    for (FollowedFile& file : files_ | std::views::values) {
      if (!file.is_pending()) continue;
      batch.push_back(&file);
      batch_bytes += file.input.size.value_or(0);
      if (batch.size() < kMaxCommitFileCount && batch_bytes < kMaxCommitBytes) continue;
      store_files(add_reloaded_files(std::exchange(batch, {})));
      batch_bytes = 0;
    }
    store_files(add_reloaded_files(std::move(batch)));
    send_report();
  }

 private:
  void list_files() {
    std::vector<std::string> paths = paths_;
    if (!has_listed_files()) {
      const InputOptions options = resolve_options_();
      paths = options.paths;
      is_retraction_ = options.is_retraction;
    }
    const Clock::time_point start_time = Clock::now();
    std::set<std::string> listing_errors;
    InputFiles listing = list_input_files(paths, /*allows_empty_input=*/true, &listing_errors);
    paths_ = std::move(paths);
    std::map<std::string, FollowedFile> files;
    for (InputFile& input : listing.files) {
      if (!input.size) listing_errors.insert(input.path + " is not a regular file");
      const std::optional<FileStatus> status = read_file_status(input.canonical_path);
      if (!status) continue;
      const auto known = files_.find(input.path);
      FollowedFile& file = files[input.path];
      if (known != files_.end() && known->second.status.hash == status->hash) file = std::move(known->second);
      file.input = std::move(input);
      file.status = *status;
      // Only this process's clock counts, since a file server's can differ from it.
      const Duration min_duration = status->is_settled ? interval_ : std::max<Duration>(interval_, 2s);
      if (file.state == FileState::kUnfinished && file.observation_time &&
          start_time - *file.observation_time >= min_duration)
        file.state = FileState::kFinished;
    }
    files_ = std::move(files);
    // With one time per listing, the files that appear together are compared with each other.
    const Clock::time_point end_time = Clock::now();
    for (FollowedFile& file : files_ | std::views::values)
      file.observation_time = file.observation_time.value_or(end_time);
    for (const std::string& message : listing_errors) {
      if (!listing_errors_.contains(message)) print_warning("bad file: " + message);
    }
    listing_errors_ = std::move(listing_errors);
  }

  // A restore, a recovery or a drop that removes stored files also removes the marker that was written after them.
  void check_history() {
    if (!marker_) return;
    RegistryView registry(context_.get_cluster(), request_.dataset);
    registry.fetch_entries({&marker_key_, 1});
    const RegistryMatch* match = registry.find_entry(marker_key_);
    if (match != nullptr && match->version.value().checksum == *marker_) return;
    marker_.reset();
    for (FollowedFile& file : files_ | std::views::values) {
      if (file.state >= FileState::kStored) file.state = FileState::kFinished;
    }
  }

  void write_marker() {
    check_history();
    RegistryView registry(context_.get_cluster(), request_.dataset);
    registry.fetch_entries({&marker_key_, 1});
    if (registry.get_position().created_sequence == 0) return;  // Files without records create no dataset.
    const uint64_t marker = generate_random_bits();
    registry.write_entries(std::array{RegistryEntry{marker_key_, FileVersion{.checksum = marker}}});
    marker_ = marker;
  }

  void release_withheld_files(const std::string& table_directory) {
    for (FollowedFile& file : files_ | std::views::values) {
      if (file.state == FileState::kWithheld && file.input.table_directory == table_directory)
        file.state = FileState::kFinished;
    }
  }

  // Returns `files`, and the refused files of their tables that can show them to be reloaded too.
  std::vector<FollowedFile*> add_reloaded_files(std::vector<FollowedFile*> files) {
    std::set<std::string_view> directories;
    for (const FollowedFile* file : files) directories.insert(file->input.table_directory);
    for (FollowedFile& file : files_ | std::views::values) {
      if (file.state == FileState::kReloaded && directories.contains(file.input.table_directory))
        files.push_back(&file);
    }
    return files;
  }

  // Stores `files` in one commit, without those that change or that an error concerns.
  void store_files(std::vector<FollowedFile*> files) {
    for (size_t error_count = 0; !is_stop_requested;) {
      std::erase_if(files, [](const FollowedFile* file) {
        return (!file->is_pending() && file->state != FileState::kReloaded) || file->has_changed();
      });
      if (files.empty()) return;
      try {
        return commit_files(files);
      } catch (const ReloadError& error) {
        std::erase_if(files, [&](FollowedFile* file) {
          const auto entry = error.get_files().find(file->input.path);
          if (entry == error.get_files().end()) return false;
          if (file->state != FileState::kReloaded) report_bad_file(*file, make_moved_rows_error(entry->first));
          file->state = entry->second ? FileState::kReloaded : FileState::kWithheld;
          return true;
        });
      } catch (const Error& error) {
        if (std::ranges::any_of(files, &FollowedFile::has_changed)) continue;
        evaluate_failpoint("follow.before_find_bad_files");
        const std::vector<InputFile> inputs(std::from_range, files | std::views::transform(&FollowedFile::input));
        const bool is_invalid = error.get_code() == ErrorCode::kInvalidInput;
        // With many bad files, one commit attempt for each would take quadratic time.
        BadFiles bad_files = find_bad_files(inputs, error, resolve_options_(), /*checks_each_file=*/++error_count == 2);
        if (std::ranges::any_of(files, &FollowedFile::has_changed)) continue;  // The reads saw different versions.
        const bool may_be_too_large = error.get_code() == ErrorCode::kResourceExhausted && files.size() > 1;
        if (bad_files.empty() && !is_invalid && !may_be_too_large) throw;
        // The leader has refused the files, after they were compared with each other.
        if (bad_files.empty() && files.size() > 1) {
          const auto middle = files.begin() + std::ssize(files) / 2;
          store_files({files.begin(), middle});
          return store_files({middle, files.end()});
        }
        // Another ingest may have created the dataset with another schema, which the next attempt uses.
        if (bad_files.empty() && error_count == 1) continue;
        if (bad_files.empty()) bad_files.emplace(0, error);
        for (const auto& [index, file_error] : bad_files | std::views::reverse) {
          report_bad_file(*files[index], file_error);
          files.erase(files.begin() + static_cast<ptrdiff_t>(index));
        }
      }
    }
  }

  static void report_bad_file(FollowedFile& file, const Error& error) {
    const FileState state = error.get_code() == ErrorCode::kInvalidInput ? FileState::kInvalid : FileState::kUnreadable;
    const std::string_view message = error.what();
    if (std::exchange(file.state, state) != state)
      print_warning(
          format_text("bad file: {}{}", message.contains(file.input.path) ? "" : file.input.path + ": ", message));
  }

  void commit_files(std::span<FollowedFile* const> files) {
    send_report();
    request_.listed_files.emplace();
    for (const FollowedFile* file : files) request_.listed_files->push_back(file->track_file(is_retraction_));
    // The marker covers only the files that are still stored after it was written.
    for (bool has_marker = false;; has_marker = true) {
      const IngestOutcome outcome = ingest_files(context_.get_cluster(), request_, resolve_options_);
      if (outcome.receipt) {
        print_receipt_(outcome);
      } else {
        for (const std::string& note : outcome.report.notes) print_diagnostic("note: " + note);
        if (has_marker) break;
      }
      write_marker();
    }
    for (FollowedFile* file : files) {
      if (std::exchange(file->state, FileState::kStored) == FileState::kReloaded)
        release_withheld_files(file->input.table_directory);
    }
  }

  void send_report() {
    ReportFollowerRequest report{.dataset = request_.dataset,
                                 .follower_id = make_follower_id(paths_),
                                 .interval_milliseconds = static_cast<uint32_t>(interval_.count()),
                                 .bad_file_count = listing_errors_.size()};
    for (const FollowedFile& file : files_ | std::views::values) {
      report.backlog_file_count += file.state == FileState::kFinished ? 1 : 0;
      report.bad_file_count += file.state >= FileState::kInvalid ? 1 : 0;
    }
    call_upload_route(context_.get_cluster(), report);
  }

  CommandContext& context_;
  IngestRequest request_;
  Duration interval_;
  std::function<InputOptions()> resolve_options_;
  std::function<void(const IngestOutcome&)> print_receipt_;
  std::vector<std::string> paths_;
  bool is_retraction_ = false;
  std::map<std::string, FollowedFile> files_;  // By path.
  std::set<std::string> listing_errors_;
  RegistryKey marker_key_ = {generate_random_bits(), generate_random_bits()};
  std::optional<uint64_t> marker_;
};

}  // namespace

void follow_files(CommandContext& context, IngestRequest request, Duration interval,
                  const std::function<InputOptions()>& resolve_options,
                  const std::function<void(const IngestOutcome&)>& print_receipt) {
  context.get_cluster();  // Fails at once without a valid --cluster.
  handle_stop_signals();
  request.skips_stored_files = true;
  Follower follower(context, std::move(request), interval, resolve_options, print_receipt);
  while (!is_stop_requested) {
    try {
      follower.store_finished_files();
    } catch (const std::exception& exception) {
      const ErrorCode code = convert_exception(exception).get_code();
      if (code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied ||
          (code == ErrorCode::kInvalidInput && !follower.has_listed_files()))
        throw;
      print_warning(format_text("{}; the follower will try again", exception.what()));
      // A client reads only once whether its cluster is stopped.
      if (code == ErrorCode::kUnavailable) context.cluster.reset();
      if (code == ErrorCode::kConflict) forget_cluster_feature_version();
    }
    for (const auto deadline = Clock::now() + interval / kScansPerInterval;
         !is_stop_requested && Clock::now() < deadline;)
      std::this_thread::sleep_for(20ms);
  }
}

}  // namespace tercet
