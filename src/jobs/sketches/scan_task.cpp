#include <ranges>

#include "base/message.h"
#include "jobs/sketches/sharded_tables.h"
#include "jobs/sketches/tasks.h"

namespace tercet::statistics {
namespace {

class SketchScanThread final : public ScanThread {
 public:
  SketchScanThread(TaskContext& context, const ScanParameters& parameters, const TermEvaluator& terms,
                   std::shared_ptr<ShardedTables> tables)
      : tables_(std::move(tables)),
        input_(context.get_memory(), context.get_schema(), parameters),
        term_block_(context.get_memory(), terms),
        hasher_(context.get_memory(), terms.get_record_word_count(), terms.get_computed_word_count()),
        output_(context.open_output()) {
    for (const KeyGroup& group : parameters.groups) {
      hasher_.register_key({context.get_schema(), group.key.terms}, group.words,
                           derive_cipher_key(group.key.seed, group.key.function_index));
    }
  }

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    input_.start_block(*scanned.block, filters);
    term_block_.start_block(*scanned.block);
    hasher_.start_block(term_block_, input_.get_insertions().data());
    tables_->add_block(input_, hasher_, output_);
  }

  void finish_scan() override { tables_->finish_thread(output_); }

 private:
  std::shared_ptr<ShardedTables> tables_;
  BlockInput input_;
  TermBlock term_block_;
  KeyHasher hasher_;
  ChunkWriter& output_;
};

// Leaves the aggregations that need the slice, with its keys.
ScanParameters select_slice(ScanParameters parameters, uint32_t slice_index) {
  if (parameters.job_slices.empty()) return parameters;
  const std::vector<std::string> filters = std::exchange(parameters.filters, {});
  const std::vector<WeightSpec> weights = std::exchange(parameters.weights, {});
  for (KeyGroup& group : parameters.groups) {
    for (Aggregation& aggregation : std::exchange(group.aggregations, {})) {
      const std::vector<SliceScan>& slices = parameters.job_slices.at(aggregation.job);
      const auto slice = std::ranges::find(slices, slice_index, &SliceScan::slice_index);
      if (slice == slices.end()) continue;
      if (auto* netting = std::get_if<NettingSpec>(&aggregation.table)) {
        netting->max_hash = slice->max_hash;
        if (!slice->uses_bucket_filters) netting->bucket_filters.clear();
      }
      aggregation.filter_index = find_or_append(parameters.filters, filters[aggregation.filter_index]);
      aggregation.weight_index = find_or_append(parameters.weights, weights[aggregation.weight_index]);
      group.aggregations.push_back(std::move(aggregation));
    }
  }
  std::erase_if(parameters.groups, [](const KeyGroup& group) { return group.aggregations.empty(); });
  if (parameters.filters.empty()) parameters.filters.push_back(filters.at(0));  // The task has given up all its units.
  return parameters;
}

class SketchScan final : public ScanConsumer {
 public:
  explicit SketchScan(TaskContext& context)
      : context_(context),
        parameters_(
            select_slice(decode_message<ScanParameters>(context.get_stage_parameters()), context.get_slice_index())),
        terms_(context.get_memory(), context.get_schema(), parameters_.terms),
        shared_tables_(parameters_.shard_count > 0 ? create_tables(context.get_thread_count()) : nullptr) {}

  ScanDeclaration declare_scan() const override {
    ScanDeclaration declaration{.filters = parameters_.filters};
    for (const KeyGroup& group : parameters_.groups) {
      declaration.words.append_range(parameters_.terms.list_source_words(context_.get_schema(), group.words));
    }
    for (const WeightSpec& weight : parameters_.weights) {
      if (weight.word) declaration.words.push_back(*weight.word);
    }
    return declaration;
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    return std::make_unique<SketchScanThread>(context_, parameters_, terms_,
                                              shared_tables_ ? shared_tables_ : create_tables(1));
  }

 private:
  std::shared_ptr<ShardedTables> create_tables(size_t thread_count) const {
    return std::make_shared<ShardedTables>(context_.get_memory(), parameters_, thread_count);
  }

  TaskContext& context_;
  ScanParameters parameters_;
  TermEvaluator terms_;
  std::shared_ptr<ShardedTables> shared_tables_;
};

}  // namespace

size_t get_scan_overhead_bytes(const Schema& schema) {
  return ChunkWriter::kMemoryBytes + get_scan_driver_thread_bytes(schema, {}) +
         KeyHasher::get_memory_bytes(schema.get_word_count(), 0);
}

size_t get_term_overhead_bytes(const Schema& schema, const PrefixTables& tables, std::span<const ColumnTerm> terms,
                               size_t thread_count) {
  TermSet set;
  for (const ColumnTerm& term : terms | std::views::filter(is_computed_term)) set.add_term(schema, tables, term);
  return divide_rounding_up(TermEvaluator::get_memory_bytes(set), thread_count) +
         TermBlock::get_memory_bytes(schema, set) +
         KeyHasher::get_memory_bytes(schema.get_word_count(), set.computed_terms.size()) -
         KeyHasher::get_memory_bytes(schema.get_word_count(), 0);
}

std::unique_ptr<ScanConsumer> create_scan_consumer(TaskContext& context) {
  return std::make_unique<SketchScan>(context);
}

}  // namespace tercet::statistics
