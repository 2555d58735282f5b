#include "task/summary_access.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"

namespace tercet {
namespace {

// A larger partition takes a request of its own.
constexpr uint64_t kMaxPrefetchedBytes = 128 * kKiB;
// A summary of up to this size is prefetched even before the task reaches its series.
constexpr uint64_t kMaxTinySummaryBytes = 2 * kKiB;
// The holder keeps a file open for each.
constexpr size_t kMaxRequestPartitionCount = 64;

void log_read_failure(const std::string& address, const Error& error) {
  spdlog::log(error.get_code() == ErrorCode::kCorrupt ? spdlog::level::warn : spdlog::level::debug,
              "summary_copy_unreadable address={} error={:?}", address, std::string_view(error.what()));
}

ByteSource read_bytes(Bytes bytes) {
  return [bytes = std::move(bytes), offset = size_t{0}](MutableByteSpan output) mutable {
    if (offset + output.size() > bytes.size())
      throw_error(ErrorCode::kCorrupt, "a summary ends after {} bytes", bytes.size());
    std::copy_n(bytes.data() + std::exchange(offset, offset + output.size()), output.size(), output.data());
  };
}

// Reads a partition's pages from one holder after another. The next holder continues where the last one failed.
class PageReader {
 public:
  // `prefetched_source` may be null.
  PageReader(TaskContext& context, SummaryTransport& transport, std::vector<std::string> holders,
             SummaryPartitionName name, uint16_t kernel_version, ByteSource prefetched_source)
      : context_(context),
        transport_(transport),
        holders_(std::move(holders)),
        name_(name),
        kernel_version_(kernel_version),
        source_(std::move(prefetched_source)) {}

  std::optional<SummaryPageHeader> try_read_page(SummaryPage& page) {
    while (source_ || opened_count_ < holders_.size()) {
      try {
        if (!source_) open_next_holder(page);
        return read_page(page, page_index_);
      } catch (const Error& error) {
        context_.check_cancelled();
        log_read_failure(holders_[std::max<size_t>(opened_count_, 1) - 1], error);
        source_ = nullptr;
      }
    }
    return std::nullopt;
  }

 private:
  void open_next_holder(SummaryPage& page) {
    SummaryStream stream = transport_.read_partitions(holders_[opened_count_++], {name_}, UINT64_MAX);
    if (stream.sizes.at(0) == 0)
      throw_error(ErrorCode::kNotFound, "summary {:016x}/{} is missing", name_.id.writer_id, name_.id.index);
    source_ = std::move(stream.source);
    for (uint32_t index = 0; index < page_index_;) read_page(page, index);
  }

  // Advances `page_index`.
  SummaryPageHeader read_page(SummaryPage& page, uint32_t& page_index) {
    if (page_index == 0) evaluate_failpoint("summary.before_open");
    const SummaryPageHeader header = page.read_page(name_.id.writer_id, source_);
    if (header.summary_index != name_.id.index || header.partition_index != name_.partition_index ||
        header.page_index != page_index || header.kernel_version != kernel_version_ ||
        header.nonce != nonce_.value_or(header.nonce)) {
      throw_error(ErrorCode::kCorrupt, "page {} of summary {:016x}/{} is of another summary, attempt or kernel version",
                  page_index, name_.id.writer_id, name_.id.index);
    }
    nonce_ = header.nonce;
    ++page_index;
    return header;
  }

  TaskContext& context_;
  SummaryTransport& transport_;
  const std::vector<std::string> holders_;
  const SummaryPartitionName name_;
  const uint16_t kernel_version_;
  ByteSource source_;
  size_t opened_count_ = 0;
  uint32_t page_index_ = 0;
  std::optional<uint64_t> nonce_;
};

}  // namespace

std::unique_ptr<SummaryTransport> TaskContext::open_summary_transport() {
  throw Error(ErrorCode::kInternal, "this task context has no access to summaries");
}

SummaryAccess::SummaryAccess(TaskContext& context, const SummaryParameters& parameters)
    : context_(context),
      parameters_(parameters),
      transport_(context.open_summary_transport()),
      reservation_(context.get_memory(), kPrefetchBytes + 2 * kWriteBatchBytes),
      input_page_(context.get_memory()),
      output_page_(context.get_memory()),
      header_{.nonce = generate_random_bits() | 1} {
  // Two scans of one slice have equal counts.
  for (const StageId scan : parameters.counted_scans) report_.slice_counts.merge(read_slice_counts(context, scan));
  uint64_t tiny_bytes = 0;
  for (const SummarySeries& series : parameters.series | std::views::values) {
    for (const KeptSummary& kept : series.kept_summaries) {
      if (kept.partition_count > 1 || kept.size > kMaxTinySummaryBytes || tiny_bytes + kept.size > kPrefetchBytes / 4)
        continue;
      tiny_bytes += kept.size;
      tiny_summaries_.push_back(&kept);
    }
  }
}

void SummaryAccess::prefetch_partitions(const SummarySeries& series, const KeptSummary& kept, uint32_t partition_index,
                                        const std::string& address) {
  std::vector<SummaryPartitionName> names;
  uint64_t expected_bytes = prefetched_bytes_;
  const auto try_add_partition = [&](const KeptSummary& other, uint32_t index) {
    const SummaryPartitionName name = other.get_partition_name(index);
    if (prefetched_.contains(name) || std::ranges::contains(names, name)) return true;
    const uint64_t size = other.size / other.partition_count;
    if (size > kMaxPrefetchedBytes || expected_bytes + size > kPrefetchBytes ||
        names.size() == kMaxRequestPartitionCount ||
        !std::ranges::contains(parameters_.holder_lists[other.holder_list_index], address))
      return false;
    names.push_back(name);
    expected_bytes += size;
    return true;
  };
  const auto is_earlier = [&](const KeptSummary& other) { return other.id != kept.id; };
  for (const KeptSummary& other : series.kept_summaries | std::views::drop_while(is_earlier)) {
    if (other.partition_count == kept.partition_count) try_add_partition(other, partition_index);
  }
  std::erase_if(tiny_summaries_, [&](const KeptSummary* other) { return try_add_partition(*other, 0); });
  if (names.size() < 2) return;
  try {
    const SummaryStream stream = transport_->read_partitions(address, names, kPrefetchBytes - prefetched_bytes_);
    for (const auto& [name, size] : std::views::zip(names, stream.sizes)) {
      Bytes bytes(size);
      stream.source(bytes);
      prefetched_bytes_ += size;
      prefetched_[name] = std::move(bytes);
    }
  } catch (const Error& error) {
    log_read_failure(address, error);
  }
}

bool SummaryAccess::read_partition(const SummarySeries& series, const KeptSummary& kept, uint32_t partition_index,
                                   const std::function<void(ByteSpan)>& consume) {
  evaluate_failpoint("summary.before_read");
  const SummaryPartitionName name = kept.get_partition_name(partition_index);
  std::vector<std::string> holders = transport_->order_holders(parameters_.holder_lists.at(kept.holder_list_index));
  if (!prefetched_.contains(name)) prefetch_partitions(series, kept, partition_index, holders.at(0));
  ByteSource source;
  if (auto node = prefetched_.extract(name); node && !node.mapped().empty()) {
    prefetched_bytes_ -= node.mapped().size();
    source = read_bytes(std::move(node.mapped()));
  }
  PageReader reader(context_, *transport_, std::move(holders), name, series.kernel_version, std::move(source));
  while (const std::optional<SummaryPageHeader> header = reader.try_read_page(input_page_)) {
    context_.check_cancelled();
    input_page_.visit_chunks(consume);
    if (header->is_last != 0) return true;
  }
  report_.lost_ids.push_back(kept.id);
  return false;
}

void SummaryAccess::start_partition(const SummarySeries& series, uint32_t slice_index, uint32_t partition_index) {
  output_page_.finish_page(0, {});  // Discards the chunks of a partition that was not finished.
  is_kept_ = series.first_new_index.has_value();
  if (!series.first_new_index) return;
  const auto position = std::ranges::find(series.slice_indexes, slice_index);
  check_invariant(position != series.slice_indexes.end(), "slice_index={} is not in the series", slice_index);
  header_ = {
      .nonce = header_.nonce + 2,
      .set_index = parameters_.first_set_index + slice_index,
      .summary_index = static_cast<uint32_t>(*series.first_new_index + (position - series.slice_indexes.begin())),
      .partition_index = partition_index,
      .kernel_version = series.kernel_version};
}

void SummaryAccess::write_chunk(ByteSpan chunk) {
  // Stands for a kernel that computes a wrong summary.
  if (evaluate_failpoint("summary.omit_chunk")) return;
  while (is_kept_ && !output_page_.try_append_chunk(chunk)) finish_page(false);
}

void SummaryAccess::finish_partition() {
  if (is_kept_) finish_page(true);
}

const SummaryReport& SummaryAccess::get_report() {
  send_pages();
  return report_;
}

void SummaryAccess::finish_page(bool is_last) {
  header_.is_last = is_last ? 1 : 0;
  const ByteSpan page = output_page_.finish_page(parameters_.writer_id, header_);
  ++header_.page_index;
  if (unsent_pages_.size() + page.size() > kWriteBatchBytes) send_pages();
  unsent_pages_.reserve(kWriteBatchBytes);
  unsent_pages_.append_range(page);
}

void SummaryAccess::send_pages() {
  std::vector<SummaryPageView> pages = split_summary_pages(unsent_pages_);
  std::ranges::stable_sort(pages, {}, [](const SummaryPageView& page) { return page.header.set_index; });
  const auto list_holders = [&](const SummaryPageView& page) {
    return parameters_.holder_lists.at(page.header.set_index - parameters_.first_set_index) |
           std::views::filter([&](const std::string& address) { return !failed_holders_.contains(address); });
  };
  std::map<std::string, std::vector<ByteSpan>> holder_pages;
  for (const SummaryPageView& page : pages) {
    for (const std::string& address : list_holders(page)) holder_pages[address].push_back(page.bytes);
  }
  for (const auto& [address, spans] : holder_pages) {
    request_pages_.clear();
    request_pages_.reserve(kWriteBatchBytes);
    for (const ByteSpan span : spans) request_pages_.append_range(span);
    try {
      transport_->write_pages(address, parameters_.writer_id, request_pages_);
    } catch (const std::exception& error) {
      spdlog::debug("summaries_not_stored address={} error={:?}", address, std::string_view(error.what()));
      failed_holders_.insert(address);
    }
    context_.check_cancelled();
  }
  for (const SummaryPageView& page : pages) {
    if (list_holders(page).empty()) continue;
    WrittenSummary& written = report_.written_summaries[page.header.summary_index];
    written.partition_count += page.header.is_last;
    written.size += page.bytes.size();
  }
  unsent_pages_.clear();
}

}  // namespace tercet
