#include "jobs/reuse/sort_reuse.h"

#include <numeric>
#include <ranges>

#include "base/message.h"
#include "planning/job_fingerprint.h"
#include "planning/snapshot_cells.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

// Increment it when the order of a sort's rows, their checksum, or the layout of an exported file changes.
constexpr uint64_t kExportKernelVersion = 1;
// Days are sorted again if their late records exceed this share of the kept ones, since late rows are staged without
// compression.
constexpr double kMaxLateShare = 0.25;
constexpr double kNegligibleLateCount = 100'000;
// Bounds the size of a submission.
constexpr size_t kMaxExportedDayCount = 4096;

// What an export's rows depend on.
struct ExportOrigin {
  uint64_t job_hash = 0;
  uint64_t dataset_id = 0;
  uint64_t sequence = 0;
  uint64_t term_hash = 0;                      // See SnapshotHistory::find_term_hash.
  std::map<DayIndex, uint64_t> filter_hashes;  // As in DayFilter, with 0 for none.
  // By the first and last day of segment groups. The catalog has no counts by ingest, so the late records of some days
  // are counted as the difference between two origins.
  std::map<std::pair<DayIndex, DayIndex>, uint64_t> record_counts;
  std::map<DayIndex, uint64_t> day_counts;  // Exact, within the time bounds. Only for the report.

  uint64_t find_filter_hash(DayIndex day) const {
    const auto next = filter_hashes.upper_bound(day);
    return next == filter_hashes.begin() ? 0 : std::prev(next)->second;
  }
  // Ignores the sequences of `extent`. A group of several days is assumed to be spread evenly.
  double count_records(std::span<const RecordCell> extent) const {
    double sum = 0;
    for (const auto& [days, count] : record_counts) {
      for (const RecordCell& cell : intersect_extents(extent, RecordExtent{{.days = {days.first, days.second}}}))
        sum += count * (cell.days.last - cell.days.first + 1.0) / (days.second - days.first + 1.0);
    }
    return sum;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportOrigin, job_hash, dataset_id, sequence, term_hash, filter_hashes,
                                   record_counts, day_counts)

std::optional<ExportOrigin> try_parse_origin(const std::string& text) {
  try {
    return Json::parse(text).get<ExportOrigin>();
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

std::vector<RecordCell> list_filter_changes(const ExportOrigin& previous, const ExportOrigin& current) {
  std::set<DayIndex> days(std::from_range, std::views::keys(previous.filter_hashes));
  days.insert_range(std::views::keys(current.filter_hashes));
  days.insert(get_day_range({}).last + 1);
  std::vector<RecordCell> cells;
  for (const auto [day, end_day] : std::views::pairwise(days)) {
    if (previous.find_filter_hash(day) != current.find_filter_hash(day)) cells.push_back({.days = {day, end_day - 1}});
  }
  return cells;
}

// Returns ReuseRules::order_words. The terms' words are constant within a partition.
std::vector<uint32_t> list_order_words(const SortSpec& spec) {
  std::vector<uint32_t> order_words;
  for (uint32_t word = 0; word < spec.get_word_count(); ++word) {
    const auto output_word = std::ranges::find(spec.output_words, word);
    if (output_word != spec.output_words.end()) {
      order_words.push_back(output_word - spec.output_words.begin());
    } else if (word >= spec.get_partition_word_count()) {
      return {};
    }
  }
  return order_words;
}

UnmatchedAction get_unmatched_action(UnmatchedPolicy policy) {
  if (policy == UnmatchedPolicy::kFail) return UnmatchedAction::kFail;
  return policy == UnmatchedPolicy::kDrop ? UnmatchedAction::kDrop : UnmatchedAction::kKeep;
}

// The records that a job selects by their time, divided in two.
struct RecordDivision {
  RecordExtent kept;  // What its scans must not read. It omits the records that its KeptRows exclude.
  RecordExtent scanned;
};

class ReusePlanner {
 public:
  ReusePlanner(const JobSpec& job, const SortJob& sort, const DatasetSnapshot& snapshot, const SnapshotCells& cells)
      : history_(snapshot.history),
        cells_(cells),
        filter_(snapshot.schema, job, snapshot.summary.bounds),
        origin_{.job_hash = hash_bytes(encode_message(snapshot.schema),
                                       hash_job_fields(snapshot.schema, job) + kExportKernelVersion),
                .dataset_id = snapshot.history.dataset_id,
                .sequence = snapshot.sequence,
                .term_hash = snapshot.history.find_term_hash(snapshot.sequence)} {
    const auto bin_milliseconds = static_cast<int64_t>(sort.layout.partition_levels.front().term.bin_milliseconds);
    period_day_count_ = bin_milliseconds / std::gcd(bin_milliseconds, Duration(std::chrono::days(1)).count());
    for (const auto& [day, hash] : filter_.get_hashes()) origin_.filter_hashes[day] = hash.value_or(0);
    const RecordExtent selected = filter_.list_selected_cells();
    for (const auto& [index, group] : std::views::enumerate(snapshot.groups)) {
      const RecordCell cell = snapshot.get_group_cell(index);
      if (do_extents_overlap(selected, {&cell, 1}))
        origin_.record_counts[{cell.days.first, cell.days.last}] += group.record_count;
    }
    rules_ = {.order_words = list_order_words(sort.spec)};
    for (const uint32_t word : sort.spec.partition_words) position_words_.push_back(sort.spec.source_words[word]);
    for (const uint32_t word : rules_.order_words)
      position_words_.push_back(sort.spec.source_words[sort.spec.output_words[word]]);
    if (sort.spec.is_net && !rules_.order_words.empty())
      rules_.unmatched_action = get_unmatched_action(sort.spec.outputs.front().unmatched_policy);
  }

  // Sets all members of `reuse` that do not depend on other jobs, given `previous`.
  RecordDivision divide_records(SortReuse& reuse) const {
    const PreviousExport& previous = reuse.previous;
    const std::optional<ExportOrigin> origin = try_parse_origin(previous.origin);
    reuse.rules = rules_;
    reuse.rules.previous_export_id = previous.export_id;
    reuse.reason = describe_mismatch(previous, origin);
    const RecordExtent selected = filter_.list_selected_cells();
    RecordDivision division;
    if (origin && reuse.reason.empty())
      division.kept =
          subtract_extent(filter_.list_selected_cells({0, origin->sequence}), list_changed_periods(previous, *origin));
    division.scanned = subtract_extent(selected, division.kept);
    const RecordExtent kept_periods = extend_to_periods(division.kept);
    for (const ExportedDay& day : previous.days) {
      if (!std::ranges::any_of(kept_periods, [&](const RecordCell& cell) { return cell.days.has_day(day.day); }))
        continue;
      reuse.rules.kept_days.push_back(day.day);
      reuse.kept_selected_count += day.selected_count;
      reuse.rules.gap_bounds.append_range(day.gap_bounds);
      if (!day.gap_bounds.empty()) division.scanned.append_range(extend_to_periods({{.days = {day.day, day.day}}}));
    }
    std::ranges::sort(reuse.rules.gap_bounds);
    std::ranges::sort(reuse.rules.kept_days);
    ExportOrigin next_origin = origin_;
    for (const auto& [day, count] : (origin ? *origin : origin_).day_counts) {
      if (!do_extents_overlap(division.kept, RecordExtent{{.days = {day, day}}})) continue;
      next_origin.day_counts[day] = count;
      reuse.reused_record_count += count;
    }
    reuse.rules.origin = format_json(next_origin);
    division.scanned = intersect_extents(selected, normalize_extent(division.scanned));
    division.kept = subtract_extent(division.kept, division.scanned);
    const double kept_count = origin ? origin->count_records(division.kept) : 0;
    reuse.scanned_record_count = std::llround(std::max(origin_.count_records(selected) - kept_count, 0.0));
    if (reuse.reason.empty() && reuse.reused_record_count == 0)
      reuse.reason = "no day of the previous export has both its input and its files unchanged";
    if (origin && !reuse.rules.gap_bounds.empty()) {
      reuse.kept_rows = {origin->sequence, reuse.rules.kept_days, position_words_, reuse.rules.gap_bounds};
      std::vector<RecordCell> exported_days;
      exported_days.reserve(reuse.rules.kept_days.size());
      for (const DayIndex day : reuse.rules.kept_days) exported_days.push_back({.days = {day, day}});
      // KeptRows lists no day without a file, although such a day can have records that cancel.
      division.kept = subtract_extent(division.kept, extend_to_periods(std::move(exported_days)));
    }
    return division;
  }

 private:
  std::string describe_mismatch(const PreviousExport& previous, const std::optional<ExportOrigin>& origin) const {
    if (previous.export_id.empty())
      return "the directory has no earlier incremental export with this encoding, or release 0.4.0 wrote it";
    if (previous.origin.empty())
      return "the previous export has unmatched retractions, and lacks columns that identify them";
    if (!origin) return "the previous export is of another release";
    if (origin->dataset_id != origin_.dataset_id) return "the previous export is of another dataset";
    if (origin->job_hash != origin_.job_hash) return "the previous export has other fields, tables or columns";
    if (origin->sequence > origin_.sequence) return "the previous export is of a later snapshot";
    if (origin->term_hash == 0 || origin->term_hash != history_.find_term_hash(origin->sequence))
      return "the previous export's snapshot is not in this cluster's history, as after a restore";
    return "";
  }

  // A *period* is the shortest run of days that consists of whole time bins.
  RecordExtent extend_to_periods(std::vector<RecordCell> cells) const {
    const auto get_first_day = [&](DayIndex day) {
      return day - (day % period_day_count_ + period_day_count_) % period_day_count_;
    };
    for (RecordCell& cell : cells)
      cell = {.days = {get_first_day(cell.days.first), get_first_day(cell.days.last) + period_day_count_ - 1}};
    return normalize_extent(cells);
  }

  RecordExtent list_changed_periods(const PreviousExport& previous, const ExportOrigin& origin) const {
    const RecordChanges changes = cells_.list_changes(origin.sequence);
    std::vector<RecordCell> changed = list_filter_changes(origin, origin_);
    changed.append_range(changes.removed);
    for (const ExportedDay& day : previous.days) {
      const RecordExtent period = extend_to_periods({{.days = {day.day, day.day}}});
      const auto can_merge_rows = [&] {
        return day.accepts_late_rows && !rules_.order_words.empty() &&
               origin_.count_records(period) <=
                   (1 + kMaxLateShare) * origin.count_records(period) + kNegligibleLateCount;
      };
      if (!day.is_intact || (do_extents_overlap(period, changes.added) && !can_merge_rows()))
        changed.append_range(period);
    }
    return extend_to_periods(std::move(changed));
  }

  const SnapshotHistory& history_;
  const SnapshotCells& cells_;
  DayFilter filter_;
  ExportOrigin origin_;
  int64_t period_day_count_;
  ReuseRules rules_;
  std::vector<uint32_t> position_words_;
};

bool is_within_limits(const PreviousExport& previous) {
  size_t gap_word_count = 0;
  for (const ExportedDay& day : previous.days) gap_word_count += count_gap_words(day.gap_bounds);
  return previous.days.size() <= kMaxExportedDayCount && gap_word_count <= kMaxGapWordCount;
}

std::optional<SortJob> try_parse_incremental_sort(const JobSpec& job, const Schema& schema) {
  if (!job.is_incremental || job.kind != "sort" || !job.has_parts) return std::nullopt;
  try {
    SortJob sort = parse_sort_job(job, {.schema = schema});
    if (sort.layout.partition_levels.empty() || sort.layout.partition_levels.front().term.kind != TermKind::kTimeBin ||
        !std::ranges::equal(sort.spec.terms.list_source_words(schema, std::span(sort.spec.source_words).first(1)),
                            std::views::single(find_time_word(schema))))
      return std::nullopt;
    const DayFilter validated_filter(schema, job);
    return sort;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return std::nullopt;  // Its planner reports that.
  }
}

}  // namespace

SortReuses plan_sort_reuse(std::span<const JobSpec> jobs, const std::string& dataset, const DatasetSnapshot& snapshot,
                           const PreviousExports& exports) {
  struct JobGroup : RecordDivision {
    std::vector<JobIndex> jobs;
  };
  const SnapshotCells cells(snapshot);
  SortReuses reuses;
  std::vector<JobGroup> groups;
  for (const JobSpec& job : jobs) {
    const std::optional<SortJob> sort =
        job.dataset == dataset ? try_parse_incremental_sort(job, snapshot.schema) : std::nullopt;
    if (!sort) continue;
    SortReuse& reuse = reuses[job.index];
    if (const auto entry = exports.find(job.name); entry != exports.end() && is_within_limits(entry->second))
      reuse.previous = entry->second;
    const RecordDivision division = ReusePlanner(job, *sort, snapshot, cells).divide_records(reuse);
    // A job's filter rejects whatever else its group scans.
    auto group = std::ranges::find_if(groups, [&](const JobGroup& other) {
      return !do_extents_overlap(other.scanned, division.kept) && !do_extents_overlap(other.kept, division.scanned);
    });
    if (group == groups.end()) group = groups.emplace(group);
    group->jobs.push_back(job.index);
    for (const auto member : {&RecordDivision::kept, &RecordDivision::scanned}) {
      ((*group).*member).append_range(division.*member);
      (*group).*member = normalize_extent((*group).*member);
    }
  }
  const double record_count = cells.estimate_record_count(RecordExtent{{.days = get_day_range({})}});
  for (const JobGroup& group : groups) {
    const auto has_gaps = [&](JobIndex index) { return reuses.at(index).kept_rows.has_value(); };
    const bool is_restricted =
        !cells.list_occupied_cells(group.kept).empty() || std::ranges::any_of(group.jobs, has_gaps);
    const auto counts = group.jobs | std::views::transform([&](JobIndex index) {
                          return static_cast<double>(reuses.at(index).scanned_record_count);
                        });
    const double extent_count = std::clamp(cells.estimate_record_count(group.scanned), std::ranges::max(counts),
                                           std::ranges::fold_left(counts, 0.0, std::plus()));
    for (const JobIndex index : group.jobs) {
      SortReuse& reuse = reuses.at(index);
      reuse.extent = group.scanned;
      reuse.is_restricted = is_restricted;
      if (!is_restricted) continue;
      reuse.extent_share = std::min((extent_count + 1) / (record_count + 1), 1.0);
      reuse.scanned_share = std::min((reuse.scanned_record_count + 1) / (extent_count + 1), 1.0);
    }
  }
  return reuses;
}

SortReuse revise_sort_reuse(const JobSpec& job, const DatasetSnapshot& snapshot, const SortReuse& reuse,
                            std::span<const ExportedDay> lost_days) {
  PreviousExport previous = reuse.previous;
  for (ExportedDay& day : previous.days) {
    // Only the first description has checked the files' content.
    const bool may_be_intact = day.is_intact && !reuse.has_lost_days;
    if (const auto lost = std::ranges::find(lost_days, day.day, &ExportedDay::day); lost != lost_days.end())
      day = *lost;
    day.is_intact &= may_be_intact;
  }
  SortReuse revised = plan_sort_reuse({&job, 1}, job.dataset, snapshot, {{job.name, previous}}).at(job.index);
  revised.has_lost_days = true;
  return revised;
}

void set_scanned_counts(SortReuse& reuse, const std::map<DayIndex, uint64_t>& day_counts) {
  ExportOrigin origin = try_parse_origin(reuse.rules.origin).value();
  reuse.scanned_record_count = 0;
  for (const auto& [day, count] : day_counts) {
    if (origin.find_filter_hash(day) == 0) continue;
    if (reuse.kept_rows && do_extents_overlap(reuse.extent, RecordExtent{{{day, day}, {0, 0}}}))
      reuse.reused_record_count -= std::exchange(origin.day_counts[day], 0);
    origin.day_counts[day] += count;
    reuse.scanned_record_count += count;
  }
  if (reuse.kept_rows && reuse.reused_record_count == 0)
    reuse.reason = "all days were scanned for the rows of missing files; the other files were kept";
  reuse.rules.origin = format_json(origin);
}

void restrict_sort_job(JobSpec& job, const SortReuse& reuse) {
  if (reuse.rules.unmatched_action != UnmatchedAction::kNone) job.fields["on_unmatched"] = "keep";
  if (!reuse.is_restricted) return;
  job.scanned_share = reuse.scanned_share;
  job.kept_rows = std::make_shared<KeptRows>(reuse.kept_rows.value_or(KeptRows()));
}

void restrict_dataset_profile(DatasetProfile& dataset, const SortReuse& reuse) {
  const bool has_unordered_records = dataset.ordered_record_count < dataset.record_count;
  for (uint64_t* count : {&dataset.record_count, &dataset.retraction_count, &dataset.stored_bytes,
                          &dataset.segment_count, &dataset.ordered_record_count, &dataset.sorted_run_count})
    *count = static_cast<uint64_t>(std::ceil(static_cast<double>(*count) * reuse.extent_share));
  // If the counts are equal, the plan reads no unordered segment.
  if (has_unordered_records) dataset.record_count = std::max(dataset.record_count, dataset.ordered_record_count + 1);
}

}  // namespace tercet
