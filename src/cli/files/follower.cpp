#include "cli/files/follower.h"

#include <unistd.h>

#include <csignal>
#include <ranges>

#include "base/hash.h"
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
  std::array<char, 256> host_name{};
  ::gethostname(host_name.data(), host_name.size());
  uint64_t id = hash_bytes(view_bytes(host_name));
  for (const std::string& path : paths) id = hash_bytes(view_bytes(std::filesystem::absolute(path).native()), id);
  return id;
}

enum class FileState : uint8_t {
  kUnfinished,
  kFinished,
  kStored,
  kInvalid,
  kUnreadable,  // Unlike an invalid file, it is tried again without a change.
};

struct FollowedFile {
  InputFile input;
  uint64_t status_hash = 0;
  Clock::time_point observation_time = Clock::now();  // When `status_hash` was first seen.
  FileState state = FileState::kUnfinished;

  bool is_pending() const { return state == FileState::kFinished || state == FileState::kUnreadable; }
  bool has_changed() const { return read_file_status(input.path).value_or(FileStatus()).hash != status_hash; }
};

class Follower {
 public:
  Follower(ClusterClient& cluster, IngestRequest request, Duration interval,
           std::function<InputOptions()> resolve_options, std::function<void(const IngestOutcome&)> print_receipt)
      : cluster_(cluster),
        request_(std::move(request)),
        interval_(interval),
        resolve_options_(std::move(resolve_options)),
        print_receipt_(std::move(print_receipt)) {}

  bool has_listed_files() const { return !paths_.empty(); }

  void store_finished_files() {
    list_files();
    std::vector<FollowedFile*> batch;
    uint64_t batch_bytes = 0;
    for (FollowedFile& file : files_ | std::views::values) {
      if (!file.is_pending()) continue;
      batch.push_back(&file);
      batch_bytes += file.input.size.value_or(0);
      if (batch.size() < kMaxCommitFileCount && batch_bytes < kMaxCommitBytes) continue;
      store_files(std::exchange(batch, {}));
      batch_bytes = 0;
    }
    store_files(std::move(batch));
    send_report();
  }

 private:
  void list_files() {
    std::vector<std::string> paths = has_listed_files() ? paths_ : resolve_options_().paths;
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
      if (known != files_.end() && known->second.status_hash == status->hash) file = std::move(known->second);
      file.input = std::move(input);
      file.status_hash = status->hash;
      // The first test spares a backlog the wait, and the second allows for a file server whose clock is ahead.
      const bool is_finished =
          (status->is_settled && Duration(get_unix_milliseconds() - status->change_time) >= interval_) ||
          Clock::now() - file.observation_time >= std::max<Duration>(interval_, 2s);
      if (file.state == FileState::kUnfinished && is_finished) file.state = FileState::kFinished;
    }
    files_ = std::move(files);
    for (const std::string& message : listing_errors) {
      if (!listing_errors_.contains(message)) print_warning("bad file: " + message);
    }
    listing_errors_ = std::move(listing_errors);
  }

  // After an error that a file or their number can have caused, it tries each half of `files`.
  void store_files(std::vector<FollowedFile*> files) {
    std::erase_if(files, std::mem_fn(&FollowedFile::has_changed));
    if (files.empty() || is_stop_requested) return;
    send_report();
    request_.listed_files.emplace();
    for (const FollowedFile* file : files) request_.listed_files->push_back(file->input);
    IngestOutcome outcome;
    try {
      outcome = ingest_files(cluster_, request_, resolve_options_);
    } catch (const Error& error) {
      const std::string_view message = error.what();
      const bool is_invalid = error.get_code() == ErrorCode::kInvalidInput;
      const auto is_named = [&](const FollowedFile* file) { return message.contains(file->input.path); };
      const bool may_be_too_large = error.get_code() == ErrorCode::kResourceExhausted && files.size() > 1;
      if (!is_invalid && !may_be_too_large && std::ranges::none_of(files, is_named)) throw;
      if (files.size() > 1) {
        const auto middle = files.begin() + std::ssize(files) / 2;
        store_files({files.begin(), middle});
        store_files({middle, files.end()});
      } else if (!files[0]->has_changed()) {
        const FileState state = is_invalid ? FileState::kInvalid : FileState::kUnreadable;
        if (std::exchange(files[0]->state, state) != state)
          print_warning(format_text("bad file: {}{}", is_named(files[0]) ? "" : files[0]->input.path + ": ", message));
      }
      return;
    }
    for (FollowedFile* file : files) file->state = FileState::kStored;
    if (outcome.receipt) print_receipt_(outcome);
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
    call_upload_route(cluster_, report);
  }

  ClusterClient& cluster_;
  IngestRequest request_;
  Duration interval_;
  std::function<InputOptions()> resolve_options_;
  std::function<void(const IngestOutcome&)> print_receipt_;
  std::vector<std::string> paths_;
  std::map<std::string, FollowedFile> files_;  // By path.
  std::set<std::string> listing_errors_;
};

}  // namespace

void follow_files(ClusterClient& cluster, IngestRequest request, Duration interval,
                  const std::function<InputOptions()>& resolve_options,
                  const std::function<void(const IngestOutcome&)>& print_receipt) {
  handle_stop_signals();
  request.skips_stored_files = true;
  Follower follower(cluster, std::move(request), interval, resolve_options, print_receipt);
  while (!is_stop_requested) {
    try {
      follower.store_finished_files();
    } catch (const std::exception& exception) {
      const ErrorCode code = convert_exception(exception).get_code();
      if (code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied ||
          (code == ErrorCode::kInvalidInput && !follower.has_listed_files()))
        throw;
      print_warning(format_text("{}; the follower will try again", exception.what()));
    }
    for (const auto deadline = Clock::now() + interval / kScansPerInterval;
         !is_stop_requested && Clock::now() < deadline;)
      std::this_thread::sleep_for(20ms);
  }
}

}  // namespace tercet
