#include "task/scan_driver.h"

#include <deque>
#include <mutex>
#include <ranges>

#include "base/parallel.h"
#include "record/codec.h"
#include "storage/scan_file.h"
#include "task/scan_selection.h"

namespace tercet {
namespace {

// A scan that is larger than the page cache would evict each page before the next scan needs it. So only its start, up
// to this share of the available memory, is cached. See journal/segment-format.md.
constexpr double kCacheableMemoryShare = 0.25;

// One task of a scan. Its first exception ends it alone, except that a SegmentError propagates.
class Participant {
 public:
  // Appends the consumer's filters to `scan_filters`.
  Participant(const ScanTask& task, size_t scan_thread_count, std::vector<std::string>& scan_filters)
      : context_(task.context), slots_(context_.get_thread_count()) {
    for (size_t index = 0; index < scan_thread_count; ++index) ++slots_[index % slots_.size()].user_count;
    run_step([&] {
      consumer_ = task.create_consumer(context_);
      declaration_ = consumer_->declare_scan();
      check_invariant(!declaration_.filters.empty(), "a scan declares no filter");
      selector_ = RangeSelector(declaration_, context_.get_schema().get_word_count());
      driver_memory_ = {context_.get_memory(),
                        slots_.size() * get_scan_driver_thread_bytes(context_.get_schema(), declaration_.filters)};
    });
    first_filter_index_ = scan_filters.size();
    scan_filters.append_range(declaration_.filters);
    if (!is_active()) check_filters(scan_filters);
  }

  bool is_active() const { return is_active_; }
  std::exception_ptr get_error() const { return error_; }
  const ScanDeclaration& get_declaration() const { return declaration_; }
  const RangeSelector& get_selector() const { return selector_; }
  std::optional<WordLimit> get_word_limit() const { return consumer_->get_word_limit(); }
  auto list_filter_indexes() const {
    return std::views::iota(first_filter_index_, first_filter_index_ + declaration_.filters.size());
  }
  // Returns false if the bounds of `block`, which `filters` have started, show that the task needs none of its rows.
  bool selects_block(const BlockView& block, const FilterSet& filters) const {
    return is_active() && may_be_within_limit(block, get_word_limit()) &&
           std::ranges::any_of(list_filter_indexes(), [&](size_t index) { return filters.can_select_rows(index); });
  }

  // Returns whether the task selects any row of `block`.
  bool add_block(size_t thread_index, const SegmentInfo& segment, ScannedBlock block, FilterSet& filters) {
    const auto has_rows = [&](size_t index) { return filters.count_rows(index) > 0; };
    // The block lacks the task's words if select_words excluded the task. Its limit can only have narrowed since.
    if (!selects_block(*block.block, filters) || !selector_.selects_segment(segment)) return false;
    std::tie(block.begin_row, block.end_row) = selector_.find_rows(*block.block);
    if (block.begin_row == block.end_row || std::ranges::none_of(list_filter_indexes(), has_rows)) return false;
    use_slot(thread_index, [&](Slot& slot) {
      open_thread(slot);
      ScanFilters own_filters(filters, first_filter_index_);
      slot.thread->add_block(block, own_filters);
    });
    return true;
  }

  void finish_thread(size_t thread_index) {
    use_slot(thread_index, [&](Slot& slot) {
      if (--slot.user_count > 0) return;
      if (!slot.thread && declaration_.is_selective && ++idle_slot_count_ < slots_.size()) return;
      open_thread(slot);
      slot.thread->finish_scan();
      slot.thread.reset();
    });
  }

  void finish_scan() {
    driver_memory_ = {};
    run_step([&] { consumer_->finish_scan(); });
  }

  // Fails the task unless its filters compile. An inactive task's filters are then cleared in `scan_filters`.
  void check_filters(std::span<std::string> scan_filters) {
    run_step([&] { const FilterSet filters(get_unlimited_budget(), context_.get_schema(), declaration_.filters); });
    if (is_active()) return;
    for (const size_t index : list_filter_indexes()) scan_filters[index].clear();
  }

  void poll_cancellation() {
    run_step([] {});
  }

  void record_failure(std::exception_ptr error) {
    if (is_active_.exchange(false)) error_ = std::move(error);
  }

 private:
  // A task with fewer threads than the scan shares each ScanThread among several of the scan's.
  struct Slot {
    std::mutex mutex;
    std::unique_ptr<ScanThread> thread;
    size_t user_count = 0;
  };

  template <class Step>
  void run_step(Step step) {
    if (!is_active()) return;
    try {
      context_.check_cancelled();
      step();
    } catch (const SegmentError&) {
      record_failure(std::current_exception());
      throw;
    } catch (...) {
      record_failure(std::current_exception());
    }
  }

  template <class Use>
  void use_slot(size_t thread_index, Use use) {
    Slot& slot = slots_[thread_index % slots_.size()];
    const std::scoped_lock lock(slot.mutex);
    run_step([&] { use(slot); });
  }

  void open_thread(Slot& slot) {
    if (!slot.thread) slot.thread = consumer_->open_thread(&slot - slots_.data());
  }

  TaskContext& context_;
  std::unique_ptr<ScanConsumer> consumer_;
  ScanDeclaration declaration_;
  RangeSelector selector_;
  size_t first_filter_index_ = 0;
  Reservation driver_memory_;
  std::vector<Slot> slots_;
  std::atomic<size_t> idle_slot_count_ = 0;  // Those that have finished without a block.
  std::atomic<bool> is_active_ = true;
  std::exception_ptr error_;
};

class SharedScan {
 public:
  SharedScan(const Schema& schema, std::deque<Participant>& participants, std::span<const std::string> filters,
             BlockKind block_kind, const ScanEnvironment& environment)
      : word_count_(schema.get_word_count()),
        participants_(participants),
        restriction_(environment.row_restriction),
        segments_(environment.segments),
        batch_filter_(budget_, schema, {&environment.batch_filter, 1}),
        filters_(budget_, schema, filters),
        plan_{.block_kind = block_kind,
              .claim_segment = std::bind_front(&SharedScan::claim_segment, this),
              .select_words = std::bind_front(&SharedScan::select_words, this),
              .counters = environment.counters,
              .read_ahead_budget = &environment.read_buffer_budget,
              .cacheable_bytes = static_cast<int64_t>(kCacheableMemoryShare * read_available_memory_bytes()),
              .default_words = schema.list_default_words(),
              .probes = list_probes(schema, batch_filter_, filters_, filters)},
        deferral_(!plan_.probes.empty()) {
    uint64_t cache_bytes = 0;
    for (const Participant& participant : participants_) {
      participant.get_selector().add_range(plan_);
      needs_ingest_sequences_ |= participant.get_declaration().needs_ingest_sequences && restriction_ != nullptr;
      cache_bytes = std::max(cache_bytes, participant.get_declaration().boundary_cache_bytes);
    }
    if (cache_bytes == 0 || !environment.get_boundary_cache) return;
    boundary_cache_ = environment.get_boundary_cache(cache_bytes, !plan_.boundary);
    plan_.boundary_cache = boundary_cache_.get();
  }

  void scan_on_thread(size_t thread_index) {
    try {
      pass_blocks(thread_index);
    } catch (const SegmentError& error) {
      fail_participants();
      if (!is_segment_intact(error.segment)) {
        const std::scoped_lock lock(segment_mutex_);
        damaged_segments_.push_back(error.segment.info.id);
      }
    } catch (...) {
      fail_participants();
    }
    for (Participant& participant : participants_) participant.finish_thread(thread_index);
  }

  const std::vector<SegmentId>& get_damaged_segments() const { return damaged_segments_; }

 private:
  void fail_participants() {
    for (Participant& participant : participants_) participant.record_failure(std::current_exception());
  }

  bool has_active_participant() const { return std::ranges::any_of(participants_, &Participant::is_active); }

  std::optional<ScanSegment> claim_segment() {
    if (const std::scoped_lock lock(segment_mutex_); !first_segments_.empty()) {
      ScanSegment segment = std::move(first_segments_.front());
      first_segments_.pop_front();
      return segment;
    }
    return claim_new_segment();
  }

  std::optional<ScanSegment> claim_new_segment() {
    while (true) {
      std::ranges::for_each(participants_, &Participant::poll_cancellation);
      const std::scoped_lock lock(segment_mutex_);
      if (is_exhausted_ || !has_active_participant()) return std::nullopt;
      std::optional<ScanSegment> segment = segments_.claim_segment();
      is_exhausted_ = !segment;
      const auto selects_segment = [&](const auto& participant) {
        return participant.get_selector().selects_segment(segment->info);
      };
      if (!segment || std::ranges::any_of(participants_, selects_segment)) return segment;
      plan_.counters.scanned_record_count += segment->info.record_count;
    }
  }

  void select_words(BlockSummary& summary, std::span<uint8_t> uses) {
    if (restriction_ != nullptr && !restriction_->can_select_rows(summary)) return;
    const std::scoped_lock lock(filter_mutex_);
    batch_filter_.start_block(summary);
    if (!batch_filter_.can_select_rows(0)) return;
    filters_.start_block(summary);
    for (const Participant& participant : participants_) {
      if (!participant.selects_block(summary, filters_) || !participant.get_selector().may_select_rows(summary))
        continue;
      for (const uint32_t word : participant.get_declaration().words) mark_deferred_word(uses[word]);
      mark_deferred_word(uses.back());  // The sign.
      for (const size_t index : participant.list_filter_indexes()) filters_.mark_needed_words(index, uses);
      if (const std::optional<WordLimit> limit = participant.get_word_limit()) uses[limit->word] = kNeededWord;
    }
    if (uses.back() == kUnusedWord) return;
    for (const Participant& participant : participants_) participant.get_selector().mark_key_words(uses);
    batch_filter_.mark_needed_words(0, uses);
    if (restriction_ != nullptr) restriction_->mark_needed_words(summary, uses);
    deferral_.resolve_deferred_words(uses);
  }

  // Lets the reader decode only the rows that a selective consumer needs, if they are few. Returns false if there is
  // none.
  bool try_start_whole_block(SegmentReader& reader, BlockView& block, FilterSet& filters,
                             std::vector<uint16_t>& rows) const {
    filters.start_block(block);
    const Participant& participant = participants_.front();
    if (participants_.size() > 1 || !participant.get_declaration().is_selective) return true;
    const std::optional<WordLimit> limit = participant.get_word_limit();
    if (!may_be_within_limit(block, limit)) return false;
    if (!limit && filters.count_rows(0) > kMaxSparseWordCount) return true;
    if (!try_select_few_rows(block, filters.select_rows(0), limit, rows)) return true;
    if (rows.empty()) return false;
    reader.keep_rows(rows);
    filters.start_block(block);
    return true;
  }

  // A thread without a segment needs no buffers.
  bool try_claim_first_segment() {
    std::optional<ScanSegment> segment = claim_new_segment();
    const std::scoped_lock lock(segment_mutex_);
    if (segment) first_segments_.push_back(std::move(*segment));
    return segment.has_value();
  }

  void pass_blocks(size_t thread_index) {
    if (!try_claim_first_segment()) return;
    FilterSet batch_filter(budget_, batch_filter_);
    FilterSet filters(budget_, filters_);
    SegmentReader reader(budget_, word_count_, plan_);
    std::vector<uint16_t> restricted_rows;
    std::vector<uint64_t> sequences;
    while (has_active_participant()) {
      BlockView* const block = reader.read_next_block();
      if (block == nullptr) return;
      deferral_.record_read_block();
      batch_filter.start_block(*block);
      const size_t selected_count = batch_filter.count_rows(0);
      if (selected_count == 0) continue;
      if (selected_count < block->get_row_count() || restriction_ != nullptr) {
        std::span<const uint16_t> rows = batch_filter.select_rows(0);
        if (restriction_ != nullptr) rows = restriction_->restrict_rows(reader, *block, rows, restricted_rows);
        if (rows.empty()) continue;
        if (const uint64_t* all_sequences = needs_ingest_sequences_ ? reader.get_ingest_sequences() : nullptr)
          sequences.assign_range(std::views::transform(rows, [&](uint16_t row) { return all_sequences[row]; }));
        if (rows.size() < block->get_row_count()) reader.keep_rows(rows);
        filters.start_block(*block);
      } else if (!try_start_whole_block(reader, *block, filters, restricted_rows)) {
        continue;
      }

      const ScannedBlock scanned{.block = block,
                                 .segment_id = reader.get_segment().id,
                                 .first_row = reader.get_first_row(),
                                 .ingest_sequences = sequences.data()};
      bool is_selected = false;
      for (Participant& participant : participants_) {
        is_selected |= participant.add_block(thread_index, reader.get_segment(), scanned, filters);
      }
      if (is_selected) deferral_.record_selected_block();
    }
  }

  MemoryBudget budget_;  // Unlimited, since the participants have reserved the driver's memory.
  size_t word_count_;
  std::deque<Participant>& participants_;
  const RowRestriction* restriction_;
  bool needs_ingest_sequences_ = false;

  std::mutex segment_mutex_;  // Guards the next four members.
  SegmentSource& segments_;
  std::deque<ScanSegment> first_segments_;  // Claimed, but not yet by a reader.
  bool is_exhausted_ = false;
  std::vector<SegmentId> damaged_segments_;

  std::mutex filter_mutex_;  // Guards the next two, which see only bounds. Each thread evaluates its own copies.
  FilterSet batch_filter_;
  FilterSet filters_;

  std::shared_ptr<BoundaryCache> boundary_cache_;
  ReadPlan plan_;
  DeferralPolicy deferral_;
};

}  // namespace

bool is_segment_intact(const ScanSegment& segment) {
  try {
    const SegmentInfo info = verify_segment_file(segment.path);
    return info.id == segment.info.id && info.size == segment.info.size &&
           info.record_count == segment.info.record_count;
  } catch (const Error&) {
    return false;
  }
}

size_t get_scan_driver_thread_bytes(const Schema& schema, std::span<const std::string> filters) {
  return SegmentReader::get_memory_bytes(schema.get_word_count(), schema.list_default_words().size()) +
         FilterSet::get_memory_bytes(schema, filters);
}

ScanOutcome run_scan(std::span<const ScanTask> tasks, const ScanEnvironment& environment) {
  size_t thread_count = 0;
  for (const ScanTask& task : tasks) thread_count = std::max(thread_count, task.context.get_thread_count());
  std::vector<std::string> filters;
  std::deque<Participant> participants;
  for (const ScanTask& task : tasks) participants.emplace_back(task, thread_count, filters);

  ScanOutcome outcome;
  try {
    const auto first = std::ranges::find_if(participants, &Participant::is_active);
    if (first != participants.end()) {
      const BlockKind block_kind = first->get_declaration().block_kind;
      for (const Participant& participant : participants) {
        check_invariant(!participant.is_active() || participant.get_declaration().block_kind == block_kind,
                        "the tasks of a shared scan declare different block kinds");
      }
      const Schema& schema = tasks[0].context.get_schema();
      std::optional<SharedScan> scan;
      try {
        scan.emplace(schema, participants, filters, block_kind, environment);
      } catch (const Error&) {  // One task's filter can need a table that is lost.
        if (participants.size() == 1) throw;
        for (Participant& participant : participants) participant.check_filters(filters);
        scan.emplace(schema, participants, filters, block_kind, environment);
      }
      run_in_parallel(thread_count, std::bind_front(&SharedScan::scan_on_thread, &*scan));
      outcome.damaged_segments = scan->get_damaged_segments();
    }
  } catch (...) {
    for (Participant& participant : participants) participant.record_failure(std::current_exception());
  }
  for (Participant& participant : participants) {
    participant.finish_scan();
    outcome.errors.push_back(participant.get_error());
  }
  return outcome;
}

}  // namespace tercet
