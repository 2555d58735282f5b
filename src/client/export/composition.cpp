#include "client/export/composition.h"

#include <ranges>

#include "client/export/partition_writer.h"
#include "record/value.h"

namespace tercet {
namespace {

// A partition has either new files, or kept and late ones. The files that fill a gap count as kept.
struct PartitionFiles {
  std::vector<ExportFile> new_files;
  std::vector<ExportFile> kept_files;
  std::vector<ExportFile> late_files;
};

Json format_examples(const Schema& schema, const UnmatchedRetractions& unmatched) {
  Json examples = Json::array();
  for (std::span<const Word> words : unmatched.examples) {
    Json& example = examples.emplace_back(Json::object());
    for (const auto& [name, type] : schema.columns) {
      example[name] = format_json_value(type, words.first(type.get_word_count()));
      words = words.subspan(type.get_word_count());
    }
  }
  return examples;
}

void check_staged_totals(const ExportContent& staged, UnmatchedAction action) {
  uint64_t record_count = 0;
  uint64_t dropped_count = 0;
  uint64_t checksum = 0;
  for (const ExportFile& part : staged.files) {
    record_count += part.file.record_count;
    checksum += part.file.checksum;
    if (action == UnmatchedAction::kDrop) dropped_count += part.file.unmatched.count;
  }
  check_invariant(staged.result.at("record_count") == record_count + dropped_count &&
                      (dropped_count > 0 || staged.result.at("checksum") == format_text("{:016x}", checksum)),
                  "the staged parts have record_count={} and checksum={:016x}, but the job's result is {}",
                  record_count + dropped_count, checksum, format_json(staged.result));
}

class ExportComposer {
 public:
  ExportComposer(const PartListing& job, const std::vector<DirectorySite>& sites, const MergeResults& results)
      : job_(job), rules_(job.reuse.value()), sites_(sites), results_(results) {}

  Composition compose_export(const Json& previous_manifest) {
    add_kept_files(previous_manifest);
    if (!composition_.lost_days.empty()) return std::move(composition_);
    ExportContent staged = collect_parts(job_, sites_);
    check_staged_totals(staged, rules_.unmatched_action);
    for (ExportFile& part : staged.files) {
      PartitionFiles& partition = partitions_[part.file.partition_words];
      (part.file.has_late_rows ? partition.late_files : partition.new_files).push_back(std::move(part));
    }
    for (auto& [words, partition] : partitions_) {
      shorten_lower_bounds(partition.new_files);
      if (rules_.is_kept_day(get_day_index(words.at(0)))) {
        partition.kept_files.append_range(std::exchange(partition.new_files, {}));
        std::ranges::stable_sort(partition.kept_files, {},
                                 [](const ExportFile& part) -> const auto& { return part.file.lower_bound; });
      }
      if (partition.late_files.empty()) continue;
      // The job may have been planned for another directory, which has the same export in another encoding.
      if (can_merge_late_rows(previous_manifest)) {
        merge_late_rows(partition);
      } else {
        add_lost_day(get_day_index(words.at(0)));
      }
    }
    if (composition_.pending_merges.empty() && composition_.lost_days.empty()) composition_.content = build_content();
    return std::move(composition_);
  }

 private:
  void add_kept_files(const Json& manifest) {
    if (rules_.kept_days.empty()) return;
    std::optional<ExportContent> previous = find_reusable_content(manifest, sites_);
    if (!previous || manifest.at("export_id") != rules_.previous_export_id) {
      for (const DayIndex day : rules_.kept_days) add_lost_day(day);
      return;
    }
    // A file in a gap is replaced even if its machine has returned.
    bool has_lost_file = false;
    for (ExportFile& part : previous->files) {
      if (find_gap(part.file) != nullptr) {
        part.site_index = sites_.size();
      } else if (part.site_index == sites_.size() && rules_.is_kept_day(part.file.get_day())) {
        has_lost_file = true;
      }
    }
    if (has_lost_file) {
      composition_.lost_days = describe_previous_export(manifest, *previous, sites_.size()).days;
      return;
    }
    for (ExportFile& part : previous->files) {
      if (!rules_.is_kept_day(part.file.get_day()) || part.site_index == sites_.size()) continue;
      PartitionFiles& partition = partitions_[part.file.partition_words];
      partition.kept_files.push_back(std::move(part));
    }
    unmatched_ = std::move(previous->unmatched);
    std::erase_if(unmatched_, [&](const auto& entry) { return !rules_.is_kept_day(entry.first); });
  }

  void add_lost_day(DayIndex day) { composition_.lost_days.push_back({.day = day, .is_intact = false}); }

  // Returns the start of the gap that `file` is in, or nullptr.
  const std::vector<Word>* find_gap(const PartFile& file) const {
    const size_t count = std::ranges::upper_bound(rules_.gap_bounds, file.get_position()) - rules_.gap_bounds.begin();
    return count % 2 == 1 ? &rules_.gap_bounds[count - 1] : nullptr;
  }

  // `files` are the staged ones of one partition.
  void shorten_lower_bounds(std::span<ExportFile> files) const {
    for (size_t index = files.size(); index-- > 0;) {
      PartFile& file = files[index].file;
      std::vector<Word>& bound = file.lower_bound;
      const std::vector<Word>* gap = find_gap(file);
      if (index > 0 && find_gap(files[index - 1].file) == gap) {
        const size_t equal_count = std::ranges::mismatch(bound, files[index - 1].file.last_row).in1 - bound.begin();
        bound.resize(std::min(equal_count + 1, bound.size()));
      } else if (gap != nullptr && *gap > file.partition_words) {
        bound.assign_range(*gap | std::views::drop(file.partition_words.size()));
      } else {
        bound.clear();
      }
    }
  }

  // Returns nullptr after adding the task to the pending ones.
  const MergeResult* find_result(const ExportFile& kept, std::vector<LateRowFile> late_files, RowInterval interval) {
    MergeSpec merge{sites_[kept.site_index].inventory.directory_id, kept.file, std::move(late_files),
                    std::move(interval)};
    if (const auto entry = results_.find(get_merge_key(merge)); entry != results_.end()) return &entry->second;
    composition_.pending_merges.push_back(std::move(merge));
    return nullptr;
  }

  // A late row belongs to the last file that does not start above it, or else to the first.
  void merge_late_rows(PartitionFiles& partition) {
    const ExportFile& first_late = partition.late_files.front();
    check_invariant(!rules_.order_words.empty() && !unmatched_.contains(first_late.file.get_day()),
                    "partition {:?} has late rows, but accepts none", first_late.file.partition);
    std::vector<ExportFile>& files = partition.kept_files;
    if (files.empty()) {
      files.push_back(
          {.site_index = first_late.site_index,
           .file = {.partition = first_late.file.partition, .partition_words = first_late.file.partition_words}});
    }
    const size_t pending_count = composition_.pending_merges.size();
    std::vector<RowInterval> intervals(files.size());
    for (size_t index = 1; index < files.size(); ++index) {
      std::vector<Word> bound(rules_.order_words.size());
      for (const auto [word, value] : std::views::zip(rules_.order_words, files[index].file.lower_bound))
        bound.at(word) = value;
      if (rules_.unmatched_action != UnmatchedAction::kNone) bound.back() = 0;  // A retraction must meet its record.
      intervals[index - 1].end_row = intervals[index].begin_row = bound;
    }

    std::vector<LateRowFile> late_files;
    uint64_t remaining_count = 0;
    uint64_t remaining_checksum = 0;
    for (const auto& [index, site_index, file] : partition.late_files) {
      late_files.push_back({.directory_id = sites_[site_index].inventory.directory_id, .source = file.source});
      remaining_count += file.record_count;
      remaining_checksum += file.checksum;
    }
    for (const auto& [kept, interval] : std::views::zip(files, intervals)) {
      const MergeResult* result = find_result(kept, late_files, interval);
      if (result == nullptr) continue;
      kept.file = result->file;
      // The previous file can end with further copies of this record.
      if (std::ranges::contains(kept.file.unmatched.examples, interval.begin_row)) add_lost_day(kept.file.get_day());
      remaining_count -= result->late_row_count;
      remaining_checksum -= result->late_checksum;
    }
    check_invariant(
        composition_.pending_merges.size() > pending_count || (remaining_count == 0 && remaining_checksum == 0),
        "the merges into partition {:?} differ from its late rows by record_count={} and checksum={:016x}",
        first_late.file.partition, remaining_count, remaining_checksum);
  }

  // Kept files are numbered after the job's own parts.
  ExportContent build_content() {
    ExportContent content{.origin = rules_.origin};
    uint32_t part_count = job_.part_count;
    PartFile total;
    const auto add_file = [&](ExportFile& part) {
      if (part.file.unmatched.count > 0)
        add_unmatched_retractions(unmatched_[part.file.get_day()], part.file.unmatched);
      total.record_count += part.file.record_count;
      total.retraction_count += part.file.retraction_count;
      total.checksum += part.file.checksum;
      if (part.file.record_count == 0) return;
      if (content.files.empty() || content.files.back().file.partition_words != part.file.partition_words)
        part.file.lower_bound.clear();
      content.files.push_back(std::move(part));
    };
    for (auto& [words, partition] : partitions_) {
      std::ranges::for_each(partition.new_files, add_file);
      for (ExportFile& part : partition.kept_files) {
        if (part.file.record_count > 0) part.index = part_count++;
        add_file(part);
      }
    }
    content.result = job_.result;
    content.result.update({{"record_count", total.record_count},
                           {"retraction_count", total.retraction_count},
                           {"part_count", part_count},
                           {"checksum", format_text("{:016x}", total.checksum)}});
    if (rules_.unmatched_action != UnmatchedAction::kNone) {
      report_unmatched_retractions(content.result);
    } else if (content.result.value("unmatched_count", uint64_t{0}) > 0) {
      content.origin = "";  // Their days are unknown.
    }
    content.unmatched = std::move(unmatched_);
    return content;
  }

  void report_unmatched_retractions(Json& result) const {
    UnmatchedRetractions total;
    for (const auto& [day, unmatched] : unmatched_) add_unmatched_retractions(total, unmatched);
    result["unmatched_count"] = total.count;
    result["unmatched_examples"] = format_examples(get_file_schema(job_.layout.value()), total);
    if (rules_.unmatched_action != UnmatchedAction::kFail) return;
    if (total.count > 0)
      throw Error(ErrorCode::kInvalidInput, describe_unmatched_retractions(total.count, result["unmatched_examples"]));
    result.erase("unmatched_count");
    result.erase("unmatched_examples");
  }

  const PartListing& job_;
  const ReuseRules& rules_;
  const std::vector<DirectorySite>& sites_;
  const MergeResults& results_;
  std::map<std::vector<Word>, PartitionFiles> partitions_;
  std::map<DayIndex, UnmatchedRetractions> unmatched_;
  Composition composition_;
};

}  // namespace

std::string get_merge_key(const MergeSpec& merge) {
  return format_text("{} {}{}", merge.directory_id, merge.file.partition, merge.file.source);
}

Composition compose_export(const PartListing& job, const std::vector<DirectorySite>& sites,
                           const Json& previous_manifest, const MergeResults& results) {
  return ExportComposer(job, sites, results).compose_export(previous_manifest);
}

}  // namespace tercet
