#include "task/summary_access.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"

namespace tercet {
namespace {

// Reads a file's pages from one holder after another. The next holder continues where the last one failed.
class PageReader {
 public:
  PageReader(TaskContext& context, SummaryTransport& transport, std::vector<std::string> holders, SummaryFileName name,
             uint16_t kernel_version)
      : context_(context),
        transport_(transport),
        holders_(transport.order_holders(std::move(holders))),
        name_(name),
        kernel_version_(kernel_version) {}

  std::optional<SummaryPageHeader> try_read_page(SummaryPage& page) {
    for (; holder_index_ < holders_.size(); ++holder_index_) {
      try {
        if (!source_) {
          evaluate_failpoint("summary.before_open");
          source_ = transport_.open_file(holders_[holder_index_], name_);
          for (uint64_t offset = 0; offset < offset_;) read_page(page, offset);
        }
        return read_page(page, offset_);
      } catch (const Error& error) {
        context_.check_cancelled();
        spdlog::log(error.get_code() == ErrorCode::kCorrupt ? spdlog::level::warn : spdlog::level::debug,
                    "summary_copy_unreadable address={} error={:?}", holders_[holder_index_],
                    std::string_view(error.what()));
        source_ = nullptr;
      }
    }
    return std::nullopt;
  }

 private:
  // Advances `offset`.
  SummaryPageHeader read_page(SummaryPage& page, uint64_t& offset) {
    const SummaryPageHeader header = page.read_page(name_, offset, source_);
    if (header.kernel_version != kernel_version_ || header.nonce != nonce_.value_or(header.nonce)) {
      throw_error(ErrorCode::kCorrupt, "a summary page with kernel_version={} and nonce={:016x} is of another file",
                  header.kernel_version, header.nonce);
    }
    nonce_ = header.nonce;
    offset += sizeof(header) + header.size;
    return header;
  }

  TaskContext& context_;
  SummaryTransport& transport_;
  const std::vector<std::string> holders_;
  const SummaryFileName name_;
  const uint16_t kernel_version_;
  size_t holder_index_ = 0;
  ByteSource source_;
  uint64_t offset_ = 0;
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
      input_page_(context.get_memory()),
      output_page_(context.get_memory()) {
  // Two scans of one slice have equal counts.
  for (const StageId scan : parameters.counted_scans) report_.slice_counts.merge(read_slice_counts(context, scan));
}

bool SummaryAccess::read_partition(const SummarySeries& series, const KeptSummary& kept, uint32_t partition_index,
                                   const std::function<void(ByteSpan)>& consume) {
  evaluate_failpoint("summary.before_read");
  PageReader reader(context_, *transport_, parameters_.holder_lists.at(kept.holder_list_index),
                    {kept.id, partition_index}, series.kernel_version);
  while (const std::optional<SummaryPageHeader> header = reader.try_read_page(input_page_)) {
    context_.check_cancelled();
    input_page_.visit_chunks(consume);
    if (header->is_last != 0) return true;
  }
  report_.lost_ids.push_back(kept.id);
  return false;
}

void SummaryAccess::start_partition(const SummarySeries& series, uint32_t slice_index, uint32_t partition_index) {
  holders_.clear();
  send_page(false);  // Discards the chunks of a partition that was not finished.
  if (!series.first_new_index) return;
  const auto position = std::ranges::find(series.slice_indexes, slice_index);
  check_invariant(position != series.slice_indexes.end(), "slice_index={} is not in the series", slice_index);
  const auto index = static_cast<uint32_t>(*series.first_new_index + (position - series.slice_indexes.begin()));
  location_ = {.name = {{parameters_.writer_id, index}, partition_index}, .nonce = generate_random_bits()};
  kernel_version_ = series.kernel_version;
  holders_ = parameters_.holder_lists.at(slice_index);
}

void SummaryAccess::write_chunk(ByteSpan chunk) {
  while (!holders_.empty() && !output_page_.try_append_chunk(chunk)) send_page(false);
}

void SummaryAccess::finish_partition() {
  send_page(true);
  if (holders_.empty()) return;
  WrittenSummary& written = report_.written_summaries[location_.name.id.index];
  ++written.partition_count;
  written.size += location_.offset;
}

void SummaryAccess::send_page(bool is_last) {
  location_.is_last = is_last;
  const ByteSpan page = output_page_.finish_page(
      location_.name, location_.offset,
      {.nonce = location_.nonce, .kernel_version = kernel_version_, .is_last = static_cast<uint16_t>(is_last)});
  if (holders_.empty()) return;
  holders_ = transport_->write_page(holders_, location_, page);
  context_.check_cancelled();
  location_.offset += page.size();
}

}  // namespace tercet
