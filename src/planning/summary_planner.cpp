#include "planning/summary_planner.h"

#include <ranges>

#include "base/memory_cap.h"
#include "base/message.h"
#include "planning/time_pruning.h"
#include "task/slice_output.h"

namespace tercet {
namespace {

// From this many workers on, two holders of some day would often be down together.
constexpr size_t kMinThreeCopyWorkerCount = 32;
// After this many rounds with a lost summary, a job reads no more, so that it ends.
constexpr uint32_t kMaxLossCount = 2;
// A slice with records on more days is not kept.
constexpr size_t kMaxSetDayCount = 1024;

std::vector<JobIndex> list_jobs(const SummaryDemand& demand) {
  std::vector<JobIndex> jobs = demand.other_jobs;
  jobs.push_back(demand.job->index);
  return jobs;
}

// All summaries of a slice have the same holders, so that a failure costs few days rather than a part of each.
std::vector<WorkerId> choose_holders(const std::map<WorkerId, SummaryHost>& hosts, uint64_t seed) {
  std::vector<WorkerId> candidates;
  for (const auto& [id, host] : hosts) {
    if (host.accepts_summaries) candidates.push_back(id);
  }
  std::vector<WorkerId> holders;
  std::set<std::string_view> domains;
  while (!candidates.empty() && holders.size() < get_summary_copy_count(hosts.size())) {
    const auto best = std::ranges::min_element(candidates, {}, [&](WorkerId id) {
      return std::pair(domains.contains(hosts.at(id).failure_domain), mix_bits(seed + id));
    });
    holders.push_back(*best);
    domains.insert(hosts.at(*best).failure_domain);
    candidates.erase(best);
  }
  return holders;
}

SummaryReport merge_reports(std::span<const SummaryReport> reports) {
  SummaryReport total;
  for (const SummaryReport& report : reports) {
    total.slice_counts.insert_range(report.slice_counts);
    total.lost_ids.append_range(report.lost_ids);
    for (const auto& [index, written] : report.written_summaries) {
      total.written_summaries[index].partition_count += written.partition_count;
      total.written_summaries[index].size += written.size;
    }
  }
  std::ranges::sort(total.lost_ids);
  return total;
}

bool has_too_many_days(const std::map<Word, uint64_t>& counts) {
  return counts.size() == kMaxSliceCountSize ||
         (counts.size() > kMaxSetDayCount &&
          get_day_index(counts.rbegin()->first) - get_day_index(counts.begin()->first) > DayIndex{kMaxSetDayCount});
}

// Returns a set without entries. Both its extents are empty if it cannot be kept.
SummarySet describe_slice(const RecordExtent& slice, const std::map<Word, uint64_t>& counts) {
  if (has_too_many_days(counts)) return {};
  std::vector<RecordCell> days;
  for (const Word time : counts | std::views::keys) days.push_back({.days = get_day_range({time, time})});
  return {.extent = normalize_extent(intersect_extents(slice, days)), .empty_extent = subtract_extent(slice, days)};
}

}  // namespace

size_t get_summary_copy_count(size_t worker_count) { return worker_count < kMinThreeCopyWorkerCount ? 2 : 3; }

void SummaryRound::restrict_scan(StageSpec& scan, std::span<const uint32_t> demand_indexes) const {
  scan.slicing = {std::vector<RecordExtent>(decision_.slices.size()), count_boundaries_};
  for (const uint32_t demand_index : demand_indexes) {
    for (const uint32_t index : get_series(demand_index).slice_indexes)
      scan.slicing.slices[index] = decision_.slices[index];
  }
}

uint64_t get_max_summary_index_bytes() {
  constexpr uint64_t kMaxIndexBytes = 64 * kMiB;
  constexpr uint64_t kIndexMemoryDivisor = 8;
  return std::min(kMaxIndexBytes, get_usable_memory_bytes().value_or(UINT64_MAX) / kIndexMemoryDivisor);
}

ByteSpan SummaryRound::get_tag(uint32_t demand_index, uint32_t slice_index) const {
  if (const auto tag = tags_.find({demand_index, slice_index}); tag != tags_.end()) return tag->second;
  const auto tag = common_tags_.find(demand_index);
  return tag == common_tags_.end() ? ByteSpan() : ByteSpan(tag->second);
}

SummaryParameters SummaryRound::get_task_parameters(std::span<const uint32_t> demand_indexes,
                                                    std::vector<StageId> counted_scans) const {
  SummaryParameters parameters{.numbering = {static_cast<uint32_t>(decision_.slices.size())},
                               .writer_id = writer_id_,
                               .first_set_index = first_set_index_,
                               .holder_lists = decision_.holder_lists,
                               .counted_scans = std::move(counted_scans)};
  for (const uint32_t index : demand_indexes) parameters.series[index] = get_series(index);
  return parameters;
}

SummaryPlanner::SummaryPlanner(PlanContext& context)
    : context_(context), reuse_(context.get_reuse_context()), cells_(reuse_.get_snapshot()) {}

const SummaryPlanner::JobFilter& SummaryPlanner::get_filter(const JobSpec& job) {
  if (!filters_.contains(&job)) {
    const DatasetProfile dataset{.schema = reuse_.get_snapshot().schema};
    filters_.emplace(&job, JobFilter{DayFilter(dataset.schema, job, reuse_.get_snapshot().summary.bounds),
                                     TimePruner(dataset).get_job_bounds(job)});
  }
  return filters_.at(&job);
}

std::vector<std::vector<Bytes>> SummaryPlanner::list_kept_tags(std::span<const SummaryDemand> demands) {
  return decode_message<std::vector<std::vector<Bytes>>>(reuse_.record_decision([&] {
    SummaryCoverFinder finder(reuse_, cells_, demands.size());
    std::vector<std::vector<Bytes>> tags;
    for (const SummaryDemand& demand : demands) {
      const SummaryCover cover = finder.find_cover(demand, get_filter(*demand.job).days, /*may_use_kept=*/true);
      tags.emplace_back();
      for (const SummaryEntry* entry : cover.kept_summaries | std::views::values) {
        if (tags.back().empty() || tags.back().back() != entry->tag) tags.back().push_back(entry->tag);
      }
    }
    return encode_message(tags);
  }));
}

SummaryDecision SummaryPlanner::decide_round(std::span<const SummaryDemand> demands) {
  SummaryCoverFinder finder(reuse_, cells_, demands.size());
  std::vector<SummaryCover> covers;
  std::set<RecordExtent> slices;
  for (const SummaryDemand& demand : demands) {
    covers.push_back(
        finder.find_cover(demand, get_filter(*demand.job).days, usages_[demand.job->index].loss_count < kMaxLossCount));
    slices.insert_range(covers.back().slices);
  }
  if (slices.empty()) slices.emplace();  // A scan without slices would read everything.
  SummaryDecision decision{.slices = {std::from_range, slices}};
  const auto add_holder_list = [&](std::span<const WorkerId> holders) {
    decision.holder_lists.emplace_back();
    for (const WorkerId id : holders) {
      if (finder.get_hosts().contains(id)) decision.holder_lists.back().push_back(finder.get_hosts().at(id).address);
    }
  };
  for (const RecordExtent& slice : slices) {
    decision.slice_holders.push_back(
        choose_holders(finder.get_hosts(), hash_bytes(encode_message(slice), reuse_.get_writer_id())));
    add_holder_list(decision.slice_holders.back());
  }
  std::map<std::vector<WorkerId>, uint32_t> list_indexes;
  for (const auto& [demand, cover] : std::views::zip(demands, covers)) {
    SummarySeries& series = decision.series.emplace_back(demand.kernel_version);
    uint64_t& record_count = decision.kept_record_counts.emplace_back();
    std::vector<ByteSpan> tags;
    for (const auto& [set, entry] : cover.kept_summaries) {
      const auto [list, is_new] = list_indexes.try_emplace(set->holders, decision.holder_lists.size());
      if (is_new) add_holder_list(set->holders);
      series.kept_summaries.push_back(
          {{set->id.writer_id, entry->index}, entry->partition_count, list->second, set->id.index, entry->size});
      record_count += entry->record_count;
      tags.emplace_back(entry->tag);
    }
    decision.merged_tags.push_back(demand.merge_tags ? demand.merge_tags(tags) : Bytes());
    for (const RecordExtent& slice : cover.slices)
      series.slice_indexes.push_back(std::ranges::lower_bound(decision.slices, slice) - decision.slices.begin());
    std::ranges::sort(series.slice_indexes);
  }
  return decision;
}

SummaryRound SummaryPlanner::plan_round(std::vector<SummaryDemand> demands) {
  SummaryRound round;
  round.decision_ =
      decode_message<SummaryDecision>(reuse_.record_decision([&] { return encode_message(decide_round(demands)); }));
  round.writer_id_ = reuse_.get_writer_id();
  round.count_boundaries_ = reuse_.get_count_boundaries();
  round.first_set_index_ = std::exchange(next_index_, next_index_ + round.decision_.slices.size());
  for (const RecordExtent& slice : round.decision_.slices)
    round.record_counts_.push_back(cells_.estimate_record_count(slice));
  for (const auto& [demand, series] : std::views::zip(demands, round.decision_.series)) {
    if (demand.unkept_reason.empty())
      series.first_new_index = std::exchange(next_index_, next_index_ + series.slice_indexes.size());
  }
  round.partition_counts_.assign(demands.size(), 1);
  round.demands_ = std::move(demands);
  return round;
}

uint64_t SummaryPlanner::record_scan(const SummaryDemand& demand, const RecordExtent& slice,
                                     const std::map<Word, uint64_t>& counts) {
  const WordBounds bounds = get_filter(*demand.job).time_bounds;
  std::map<DayIndex, uint64_t> day_counts;
  // Such a slice counts as its last day, which bounds the memory for each job.
  const bool is_one_count = has_too_many_days(counts);
  for (const auto& [time, count] : counts) {
    if (bounds.minimum <= time && time <= bounds.maximum)
      day_counts[get_day_index(is_one_count ? counts.rbegin()->first : time)] += count;
  }
  uint64_t record_count = 0;
  for (const auto& [day, count] : day_counts) {
    record_count += count;
    const RecordExtent extent = intersect_extents(slice, RecordExtent{{.days = {day, day}}});
    for (const JobIndex job : list_jobs(demand)) {
      // Of two extents that different rounds have scanned, one contains the other, except after some losses.
      auto& scanned = usages_[job].scanned_counts[day];
      std::erase_if(scanned, [&](const auto& other) { return subtract_extent(other.first, extent).empty(); });
      if (std::ranges::none_of(scanned,
                               [&](const auto& other) { return subtract_extent(extent, other.first).empty(); }))
        scanned[extent] = count;
    }
  }
  return record_count;
}

std::set<uint32_t> SummaryPlanner::finish_round(const SummaryRound& round, std::span<const SummaryReport> reports) {
  SummaryReport report = merge_reports(reports);
  const SummaryDecision& decision = round.decision_;
  for (const WrittenSummary& written : report.written_summaries | std::views::values)
    reuse_.add_written_bytes(written.size);
  SummaryUpdate update{.lost_ids = report.lost_ids};
  for (uint32_t index = 0; index < decision.slices.size(); ++index) {
    SummarySet& set =
        update.added_sets.emplace_back(describe_slice(decision.slices[index], report.slice_counts[index]));
    set.id = {round.writer_id_, round.first_set_index_ + index};
    set.dataset_id = reuse_.get_snapshot().history.dataset_id;
    set.sequence = reuse_.get_snapshot().sequence;
    set.holders = decision.slice_holders[index];
  }
  std::set<uint32_t> lost_demands;
  std::set<JobIndex> lost_jobs;
  uint64_t free_index_bytes = get_max_summary_index_bytes();
  for (uint32_t demand_index = 0; demand_index < round.demands_.size(); ++demand_index) {
    const SummaryDemand& demand = round.demands_[demand_index];
    const SummarySeries& series = decision.series[demand_index];
    for (const KeptSummary& kept : series.kept_summaries) {
      update.used_ids.push_back(kept.id);
      if (!std::ranges::binary_search(report.lost_ids, kept.id)) continue;
      lost_demands.insert(demand_index);
      lost_jobs.insert_range(list_jobs(demand));
    }
    // The index would evict the sets that exceed its memory, with the summaries of every job.
    uint64_t entry_bytes = 0;
    for (const uint32_t slice_index : series.slice_indexes) {
      const size_t tag_bytes = round.get_tag(demand_index, slice_index).size();
      if (series.first_new_index && tag_bytes <= SummaryRound::kMaxTagBytes)
        entry_bytes += sizeof(SummaryEntry) + tag_bytes + demand.job->name.size();
    }
    const bool fits_index = entry_bytes <= free_index_bytes;
    if (fits_index) free_index_bytes -= entry_bytes;
    uint64_t record_count = decision.kept_record_counts[demand_index];
    for (uint32_t index = series.first_new_index.value_or(0); const uint32_t slice_index : series.slice_indexes) {
      SummaryEntry entry{
          .index = index++,
          .partition_count = round.partition_counts_[demand_index],
          .record_count = record_scan(demand, decision.slices[slice_index], report.slice_counts[slice_index]),
          .job_name = demand.job->name,
          .kind = demand.job->kind};
      record_count += entry.record_count;
      const ByteSpan tag = round.get_tag(demand_index, slice_index);
      SummarySet& set = update.added_sets[slice_index];
      const WrittenSummary& written = report.written_summaries[entry.index];
      if (!series.first_new_index || written.partition_count != entry.partition_count || set.extent.empty() ||
          tag.size() > SummaryRound::kMaxTagBytes || !fits_index)
        continue;
      entry.tag.assign_range(tag);
      entry.key = compute_summary_key(demand, get_filter(*demand.job).days, set.extent);
      entry.size = written.size;
      set.entries.push_back(std::move(entry));
    }
    for (const JobIndex job : list_jobs(demand)) {
      JobUsage& usage = usages_[job];
      usage.record_count = std::max(usage.record_count, record_count);  // A later round can have a narrower filter.
      usage.has_used_summaries |= !series.kept_summaries.empty();
      if (!demand.unkept_reason.empty()) usage.unkept_reason = demand.unkept_reason;
      if (!fits_index) usage.unkept_reason = "its summaries exceed the leader's memory for their index";
    }
  }
  for (const JobIndex job : lost_jobs) ++usages_[job].loss_count;
  std::erase_if(update.added_sets,
                [](const SummarySet& set) { return set.entries.empty() && set.empty_extent.empty(); });
  for (SummarySet& set : update.added_sets) std::ranges::stable_sort(set.entries, {}, &SummaryEntry::key);
  reuse_.update_summaries(std::move(update));
  return lost_demands;
}

void SummaryPlanner::report_reuse(JobIndex job) {
  const JobUsage usage = std::exchange(usages_[job], {});
  uint64_t scanned_count = 0;
  for (const uint64_t count : usage.scanned_counts | std::views::values | std::views::join | std::views::values)
    scanned_count = std::min(scanned_count + count, usage.record_count);
  const std::string reason = scanned_count < usage.record_count ? ""
                             : !usage.unkept_reason.empty()     ? usage.unkept_reason
                             : usage.record_count == 0          ? "its time range has no records"
                             : usage.loss_count > 0             ? "its summaries were lost or damaged"
                             : usage.has_used_summaries
                                 ? "its summaries lack keys or values that the result now depends on"
                                 : "no summary with its fields, filters, seed and tables covers the current records";
  context_.add_report_field(job, "reuse", format_reuse(usage.record_count - scanned_count, scanned_count, reason));
}

}  // namespace tercet
