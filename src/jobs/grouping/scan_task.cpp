#include "base/message.h"
#include "jobs/grouping/dense_table.h"
#include "jobs/grouping/tasks.h"
#include "task/scan_consumer.h"

namespace tercet {
namespace {

class GroupScanThread final : public ScanThread {
 public:
  GroupScanThread(TaskContext& context, const GroupScanParameters& parameters, const TermEvaluator& evaluator)
      : parameters_(parameters),
        sign_word_(context.get_schema().get_sign_word()),
        block_(context.get_memory(), evaluator),
        dense_table_(context.get_schema(), parameters.source),
        combiner_(context, parameters.output) {}

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    std::span<const uint16_t> rows = filters.select_rows(0);
    if (rows.empty()) return;
    block_.start_block(*scanned.block);
    if (parameters_.output.value_count > 0 && dense_table_.try_add_rows(block_, rows, combiner_)) return;
    key_words_.clear();
    for (const uint32_t word : parameters_.source.key_words) key_words_.push_back(block_.get_words(word));
    while (!rows.empty()) {
      const size_t count = std::min(rows.size(), RowCombiner::kBatchRowCount);
      add_rows(rows.first(count));
      rows = rows.subspan(count);
    }
  }

  void finish_scan() override { combiner_.flush_rows(); }

 private:
  void add_rows(std::span<const uint16_t> rows) {
    const std::span<Word* const> values = combiner_.find_values(key_words_, rows);
    if (parameters_.output.value_count == 0) return;
    const Word* sign_words = block_.get_words(sign_word_);
    const auto get_sign = [&](size_t index) { return 2 * sign_words[rows[index]] - 1; };
    for (size_t index = 0; index < rows.size(); ++index) values[index][0] += get_sign(index);
    for (size_t value = 1; const Limb limb : parameters_.source.limbs) {
      const Word* words = block_.get_words(limb.source_word);
      for (size_t index = 0; index < rows.size(); ++index)
        values[index][value] += limb.extract_value(words[rows[index]]) * get_sign(index);
      ++value;
    }
  }

  const GroupScanParameters& parameters_;
  size_t sign_word_;
  TermBlock block_;
  DenseTable dense_table_;
  RowCombiner combiner_;
  std::vector<const Word*> key_words_;
};

class GroupScan final : public ScanConsumer {
 public:
  explicit GroupScan(TaskContext& context)
      : context_(context),
        parameters_(decode_message<GroupScanParameters>(context.get_stage_parameters())),
        evaluator_(context.get_memory(), context.get_schema(), parameters_.source.terms) {}

  ScanDeclaration declare_scan() const override {
    const RecordMapping& source = parameters_.source;
    ScanDeclaration declaration{
        .block_kind = parameters_.output.value_count == 0 ? BlockKind::kSample : BlockKind::kRecords,
        .words = source.terms.list_source_words(context_.get_schema(), source.key_words),
        .filters = {source.where},
        .is_selective = true};
    for (const Limb limb : source.limbs) declaration.words.push_back(limb.source_word);
    return declaration;
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<GroupScanThread>(context_, parameters_, evaluator_);
  }

 private:
  TaskContext& context_;
  GroupScanParameters parameters_;
  TermEvaluator evaluator_;
};

}  // namespace

std::unique_ptr<ScanConsumer> create_group_scan(TaskContext& context) { return std::make_unique<GroupScan>(context); }

size_t get_group_scan_thread_bytes(const Schema& schema, const RecordMapping& source) {
  return get_scan_driver_thread_bytes(schema, {&source.where, 1}) + TermBlock::get_memory_bytes(schema, source.terms);
}

}  // namespace tercet
