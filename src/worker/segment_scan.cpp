#include "worker/segment_scan.h"

namespace tercet {
namespace {

class SegmentCursor final : public ScanCursor {
 public:
  explicit SegmentCursor(std::shared_ptr<SegmentScan::State> scan)
      : scan_(std::move(scan)),
        plan_{.block_kind = scan_->kind, .claim_segment = [this] { return claim_segment(); }, .counters = counters_},
        reader_(scan_->task.get_memory(), scan_->task.get_schema().get_word_count(), plan_) {}
  ~SegmentCursor() override {
    if (segment_ != nullptr) scan_->record_interruption(*segment_);
  }

  const ScannedBlock* read_next_block() override {
    scan_->task.check_cancelled();
    BlockView* block = reader_.read_next_block();
    if (block == nullptr) return nullptr;
    block_ = {block, reader_.get_segment_id(), reader_.get_first_row()};
    return &block_;
  }

 private:
  std::optional<ScanSegment> claim_segment() {
    const auto segments = scan_->task.get_segments();
    const size_t index = scan_->next_segment_index++;
    segment_ = index < segments.size() ? &segments[index] : nullptr;
    if (segment_ == nullptr) return std::nullopt;
    return ScanSegment{*segment_, scan_->storage.get_segment_path(segment_->id)};
  }

  std::shared_ptr<SegmentScan::State> scan_;
  ScanCounters counters_;
  ReadPlan plan_;
  SegmentReader reader_;
  const SegmentInfo* segment_ = nullptr;
  ScannedBlock block_;
};

}  // namespace

SegmentScan::SegmentScan(TaskContext& task, const StorageNode& storage, BlockKind kind,
                         std::function<void(const SegmentInfo&)> record_interruption)
    : state_(std::make_shared<State>(task, storage, kind, std::move(record_interruption))) {}

std::unique_ptr<ScanCursor> SegmentScan::open_cursor() { return std::make_unique<SegmentCursor>(state_); }

}  // namespace tercet
