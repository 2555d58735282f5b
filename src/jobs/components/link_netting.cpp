// The first round of the exact plans: brings each link's events together, for all the jobs of a scan at once.
#include "base/message.h"
#include "jobs/components/task_support.h"
#include "jobs/task_sorter.h"
#include "record/value.h"
#include "sort/block_builder.h"

namespace tercet {
namespace {

// The netted row's last word has a bit for each job in which the link is live, and above them one for each job that
// selected any of its events.
constexpr size_t kSelectedShift = kMaxSharedGraphCount;

// Reads link rows in sorted order and writes one netted row per link.
void combine_masks(ExternalSorter& sorter, size_t width, RowFile& output) {
  std::vector<Word> link(2 * width + 2);
  std::vector<Word> next_link(link.size());
  std::array<int64_t, kMaxSharedGraphCount> net_counts{};
  bool has_one_mask = true;  // The usual case, which needs no count per job.
  Word selected_mask = 0;
  const auto add_counts = [&](const std::vector<Word>& row) {
    for (Word mask = row[2 * width]; mask != 0; mask &= mask - 1) {
      net_counts[std::countr_zero(mask)] += static_cast<int64_t>(row.back());
    }
  };
  const auto write_link = [&] {
    Word live_mask = static_cast<int64_t>(link.back()) > 0 ? selected_mask : 0;
    if (!has_one_mask) {
      add_counts(link);
      live_mask = 0;
      for (Word mask = selected_mask; mask != 0; mask &= mask - 1) {
        if (std::exchange(net_counts[std::countr_zero(mask)], 0) > 0) live_mask |= mask & -mask;
      }
    }
    if (selected_mask != 0) output.append_row(link.data(), &link[width], selected_mask << kSelectedShift | live_mask);
  };
  while (BlockView* block = sorter.read_next_block()) {
    const RowReader reader(*block, link.size());
    for (size_t row = 0, row_count = block->get_row_count(); row < row_count; ++row) {
      reader.copy_words(row, 0, link.size(), next_link.data());
      if (selected_mask != 0 && is_same_device(link.data(), next_link.data(), 2 * width)) {
        add_counts(next_link);
        has_one_mask = false;
        selected_mask |= next_link[2 * width];
        continue;
      }
      write_link();
      link.swap(next_link);
      has_one_mask = true;
      selected_mask = link[2 * width];
    }
  }
  write_link();
}

void net_partition(TaskContext& context, const MergeParameters& parameters, size_t job_count, RowFile& output) {
  MemoryBudget& budget = context.get_memory();
  const size_t width = parameters.graph.get_width();
  const size_t word_count = LinkCache::get_row_word_count(width);
  LinkCache cache(budget, width, parameters.graph.seed, parameters.cache_bytes);
  const auto sorter = create_task_sorter(context, kSharedJob, get_link_bounds(parameters.graph, job_count), 1,
                                         budget.get_available_bytes() - get_netting_memory_bytes(width));
  RowBuffer evicted_links(budget, word_count, kRowBufferBytes, [&](RowBuffer& rows) { sorter->add_block(rows); });
  const auto evict = [&](const Word* link, auto link_width) {
    evicted_links.append_row({link, 2 * link_width + 1}, {}, link[2 * link_width + 1]);
  };
  const uint32_t partition = context.get_task_index();
  read_row_chunks(context, parameters.input, {kSharedJob, partition, partition + 1}, word_count, [&](Block& block) {
    for (Word& count : std::span(block.get_mutable_words(word_count - 1), block.get_row_count())) {
      count = decode_i64(count);
    }
    cache.add_links(block, evict);
  });
  cache.flush_links(evict);
  evicted_links.flush_rows();
  combine_masks(*sorter, width, output);
}

uint64_t count_job_links(const GraphContext& graph, RowFile& links, size_t job_offset) {
  uint64_t link_count = 0;
  links.visit_blocks([&](BlockView& block) {
    for (const Word masks : std::span(block.get_words(2 * graph.width), block.get_row_count())) {
      link_count += masks >> (kSelectedShift + job_offset) & 1;
    }
  });
  return link_count;
}

// Passes on one job's live links, and the devices of its other links, as graph rows.
void select_job_rows(const GraphContext& graph, RowFile& links, size_t job_offset, const BlockConsumer& consume) {
  RowBuffer rows(graph.budget, graph.get_row_word_count(), kRowBufferBytes, consume);
  std::vector<Word> link(2 * graph.width);
  std::vector<uint16_t> selected_rows(kMaxBlockRowCount);
  links.visit_blocks([&](BlockView& block) {
    const RowReader reader(block, link.size());
    const Word* masks = block.get_words(link.size());
    size_t selected_count = 0;
    for (size_t row = 0, row_count = block.get_row_count(); row < row_count; ++row) {
      selected_rows[selected_count] = row;
      selected_count += masks[row] >> (kSelectedShift + job_offset) & 1;
    }
    dispatch_width(graph.width, [&](auto width) {
      const std::span<const Word> first(link.data(), width);
      const std::span<const Word> second(&link[width], width);
      for (const size_t row : std::span(selected_rows).first(selected_count)) {
        reader.copy_words(row, 0, 2 * width, link.data());
        swap_devices_if(is_ranked_lower(compute_rank(first.data(), width, graph.seed), first.data(),
                                        compute_rank(second.data(), width, graph.seed), second.data(), width),
                        link.data(), width);
        const bool is_live = (masks[row] >> job_offset & 1) != 0;
        rows.append_row(first, is_live ? second : first, make_row_tag(GraphRowKind::kLink));
        if (!is_live) rows.append_row(second, second, make_row_tag(GraphRowKind::kLink));
      }
    });
  });
  rows.flush_rows();
}

class LinkRouter final : public LinkScanThread {
 public:
  LinkRouter(TaskContext& context, const LinkScanParameters& parameters)
      : LinkScanThread(context, parameters),
        cache_(context.get_memory(), parameters.graph.get_width(), parameters.graph.seed, parameters.cache_bytes) {
    const uint32_t partition_count = get_pair_count(parameters.group_count);
    buffers_.reserve(partition_count);
    for (uint32_t index = 0; index < partition_count; ++index) {
      buffers_.push_back(make_output_buffer(context.get_memory(), get_writer(), {kSharedJob, index},
                                            LinkCache::get_row_word_count(parameters.graph.get_width()),
                                            parameters.buffer_bytes / partition_count));
    }
  }

 private:
  auto make_eviction_handler() {
    const LinkScanParameters& parameters = get_parameters();
    return [this, seed = parameters.graph.seed, group_count = parameters.group_count,
            hashes_links = parameters.hashes_links](const Word* link, auto width) {
      const uint64_t first_hash = hash_device(link, width, seed);
      const uint64_t second_hash = hash_device(link + width, width, seed);
      const size_t partition =
          hashes_links
              ? scale_hash(mix_bits(first_hash + second_hash), get_pair_count(group_count))
              : get_pair_index(get_device_group(first_hash, group_count), get_device_group(second_hash, group_count));
      buffers_[partition].append_row({link, 2 * width + 1}, {}, encode_i64(static_cast<int64_t>(link[2 * width + 1])));
    };
  }

  void add_links(BlockView& links) override { cache_.add_links(links, make_eviction_handler()); }

  void finish_links() override {
    cache_.flush_links(make_eviction_handler());
    for (RowBuffer& buffer : buffers_) buffer.flush_rows();
  }

  LinkCache cache_;
  std::vector<RowBuffer> buffers_;
};

}  // namespace

size_t get_netting_memory_bytes(size_t width) {
  return ChunkReader::kMemoryBytes + get_block_bytes(LinkCache::get_row_word_count(width)) + kRowBufferBytes;
}

std::vector<WordBounds> get_link_bounds(const GraphParameters& graph, size_t job_count) {
  std::vector<WordBounds> bounds = graph.bounds;
  bounds.insert(bounds.end(), graph.bounds.begin(), graph.bounds.end());
  bounds.push_back({1, (Word{1} << job_count) - 1});
  bounds.emplace_back();
  return bounds;
}

std::unique_ptr<ScanConsumer> create_link_scan(TaskContext& context) {
  return std::make_unique<LinkScan<LinkRouter>>(context);
}

Bytes net_links(TaskContext& context) {
  const auto parameters = decode_message<MergeParameters>(context.get_stage_parameters());
  auto steps = decode_message<std::vector<MergeStep>>(context.get_task_parameters());
  const GraphContext graph = make_graph_context(context, parameters.graph, kSharedJob);
  RowFile links(graph);
  net_partition(context, parameters, steps.size(), links);
  // The rows are in sorted order, so every attempt fills and sends its table at the same points.
  std::vector<MergeReport> reports;
  StepRunner runner(context, parameters);
  for (MergeStep& step : steps) {
    step.device_count = std::min(step.device_count, 2 * count_job_links(graph, links, reports.size()));
    const auto read_input = [&](const BlockConsumer& consume) {
      select_job_rows(graph, links, reports.size(), consume);
    };
    reports.push_back(runner.run_step(step, read_input));
  }
  read_record_counts(context, parameters, reports);
  return encode_message(reports);
}

}  // namespace tercet
