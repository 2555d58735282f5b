#include "cli/files/ingest_digests.h"

#include <malloc.h>

#include <atomic>
#include <map>
#include <ranges>

#include "base/error.h"
#include "catalog/digest_name.h"
#include "cli/terminal.h"
#include "record/checksum.h"
#include "record/earlier_schema_view.h"
#include "record/negated_view.h"

namespace tercet {
namespace {

// Wide records need the largest buffers per thread.
constexpr size_t kMaxNarrowWordCount = 32;
constexpr size_t kMaxWideThreadCount = 6;

InputFiles add_files(InputFiles listing, std::span<const TrackedFile> files) {
  listing.files.append_range(files | std::views::transform(&TrackedFile::input));
  return listing;
}

// Thread-safe.
void add_records(FileRecords& records, size_t count, BlockChecksums checksums) {
  std::atomic_ref(records.count) += count;
  std::atomic_ref(records.multiset_checksum) += checksums.multiset_checksum;
  std::atomic_ref(records.ingest_checksum) += checksums.ingest_checksum;
  std::atomic_ref(records.checksum) += checksums.keyed_checksum;
}

bool has_value_in_all_rows(Block& block, size_t first_word, std::span<const Word> value) {
  for (size_t index = 0; index < value.size(); ++index) {
    const std::span words(block.get_words(first_word + index), block.get_row_count());
    if (std::ranges::any_of(words, [&](Word word) { return word != value[index]; })) return false;
  }
  return true;
}

// Thread-safe. Returns the checksums of the negated rows.
std::vector<uint64_t> add_negated_records(FileRecords& records, Block& block, const ChecksumKey& key) {
  EarlierSchemaView view(block, records.word_count);
  NegatedView negated_view(view, records.word_count);
  std::vector<uint64_t> checksums = list_keyed_checksums(negated_view, records.word_count, key);
  std::atomic_ref(records.negated_count) += block.get_row_count();
  std::atomic_ref(records.negated_checksum) += std::ranges::fold_left(checksums, uint64_t{0}, std::plus());
  return checksums;
}

// The checksums of the records that a block cancels, in each schema, the latest first.
using CancelledRecords = std::vector<std::vector<uint64_t>>;

// `checksums` are those of all columns. Returns no records unless `block` has only retractions.
CancelledRecords add_block(TrackedFile& file, Block& block, BlockChecksums checksums, const Schema& schema,
                           const ChecksumKey& key) {
  add_records(file.records, block.get_row_count(), checksums);
  const bool may_cancel_file =
      file.is_retraction() || has_value_in_all_rows(block, file.records.word_count - 1, std::array<Word, 1>{0});
  CancelledRecords cancelled_records;
  if (may_cancel_file) cancelled_records.push_back(add_negated_records(file.records, block, key));
  bool has_defaults = true;
  for (FileRecords& records : file.earlier_records | std::views::reverse) {
    EarlierSchemaView view(block, records.word_count);
    add_records(records, block.get_row_count(), compute_block_checksums(view, records.word_count, key));
    if (!may_cancel_file) continue;
    cancelled_records.push_back(add_negated_records(records, block, key));
    has_defaults &=
        has_value_in_all_rows(block, records.word_count - 1, schema.default_values[records.added_column_count]);
    if (!has_defaults) std::atomic_ref(records.omits_values) = true;
  }
  return cancelled_records;
}

void clear_records(TrackedFile& file, std::span<const size_t> word_counts) {
  file.earlier_records.clear();
  file.scattered_checksums.clear();
  file.cancelled_checksums.clear();
  file.cancelled_first_checksums.clear();
  for (uint32_t count = 0; count < word_counts.size(); ++count) {
    file.records = {.added_column_count = count, .word_count = word_counts[count]};
    if (count + 1 < word_counts.size()) file.earlier_records.push_back(file.records);
  }
}

void finish_records(FileRecords& records, const InputReport& report, size_t file_index) {
  const EndRecords& ends = report.end_records[records.added_column_count][file_index];
  records.first_checksum = ends.first_checksum;
  records.last_checksum = ends.last_checksum;
  records.samples = ends.samples;
  // A sum over only some blocks would depend on their boundaries.
  if (records.negated_count != records.count) {
    records.negated_count = records.negated_checksum = 0;
    records.omits_values = false;
  }
}

std::string read_unterminated_text(const TrackedFile& file) {
  if (!file.status || file.records.count != 1 || file.has_terminator) return "";
  std::string text = file.read_leading_text();
  if (file.has_changed()) text.resize(std::min<uint64_t>(text.size(), file.status->size));
  return text.ends_with('\n') ? "" : text;
}

constexpr size_t kScatteredRecordCount = 12;
constexpr size_t kCancelledRecordCount = 128;

// Up to kScatteredRecordCount evenly spaced rows of a block.
class SampledView final : public BlockView {
 public:
  explicit SampledView(Block& block)
      : row_count_(std::min(block.get_row_count(), kScatteredRecordCount)), columns_(block.get_word_count()) {
    for (const auto& [word, column] : std::views::enumerate(columns_)) {
      const Word* words = block.get_words(word);
      for (size_t row = 0; row < row_count_; ++row) column.words[row] = words[row * block.get_row_count() / row_count_];
    }
  }

  size_t get_row_count() const override { return row_count_; }
  const Word* get_words(size_t word) override { return columns_[word].words.data(); }

 private:
  struct SampledColumn {
    alignas(64) std::array<Word, 128> words{};  // The least capacity of a block.
  };

  size_t row_count_;
  std::vector<SampledColumn> columns_;
};

// The lowest checksums of all blocks are a uniform sample.
void merge_lowest_checksums(std::vector<uint64_t>& lowest, std::span<const uint64_t> checksums, size_t max_count) {
  const uint64_t limit = lowest.size() == max_count ? lowest.back() : UINT64_MAX;
  std::ranges::copy_if(checksums, std::back_inserter(lowest), [&](uint64_t checksum) { return checksum <= limit; });
  std::ranges::sort(lowest);
  lowest.resize(std::min(lowest.size() - std::ranges::unique(lowest).size(), max_count));
  if (lowest.capacity() > 4 * max_count) lowest.shrink_to_fit();
}

// Sets `cancelled_checksums`, and with a registry `cancelled_first_checksums`. Thread-safe.
class CancelledRecordSampler {
 public:
  explicit CancelledRecordSampler(RegistryView* registry) : registry_(registry) {}

  void add_records(TrackedFile& file, CancelledRecords records) {
    std::unique_lock lock(mutex_);
    merge_lowest_checksums(file.cancelled_checksums, records.front(), kCancelledRecordCount);
    if (registry_ == nullptr) return;
    // Only a file with more records than its sample needs the listing of the index.
    pending_records_[&file].push_back(std::move(records));
    if (std::atomic_ref(file.records.negated_count) <= kCancelledRecordCount) return;
    const std::vector<CancelledRecords> blocks = std::move(pending_records_.extract(&file).mapped());
    const std::span<const uint64_t> first_records = registry_->fetch_first_records();
    lock.unlock();
    std::vector<uint64_t> checksums;
    for (const CancelledRecords& block : blocks) {
      for (const std::vector<uint64_t>& schema_checksums : block) {
        for (const auto [checksum, latest_checksum] : std::views::zip(schema_checksums, block.front())) {
          if (std::ranges::binary_search(first_records, checksum)) checksums.push_back(latest_checksum);
        }
      }
    }
    lock.lock();
    file.cancelled_first_checksums.insert_range(checksums);
  }

 private:
  RegistryView* registry_;
  std::mutex mutex_;
  std::map<const TrackedFile*, std::vector<CancelledRecords>> pending_records_;
};

}  // namespace

DigestingReader::DigestingReader(const InputOptions& options, std::span<TrackedFile> files, InputFiles listing)
    : InputReader(options, add_files(std::move(listing), files)), files_(files), key_(options.checksum_key) {
  // Otherwise glibc raises its mmap threshold, and each thread's heap keeps the Parquet pages that it has freed.
  // Segment chunks of 256 KiB and text chunks of 512 KiB stay in the heap.
  const bool is_parquet = get_mapping().format_name.contains("Parquet");
  mallopt(M_MMAP_THRESHOLD, is_parquet ? 300 * kKiB : 768 * kKiB);
  mallopt(M_TRIM_THRESHOLD, is_parquet ? 512 * kKiB : 2 * kMiB);
  if (is_parquet) mallopt(M_ARENA_MAX, 4);
}

BlockChecksums DigestingReader::compute_checksums(Block& block) const {
  return compute_block_checksums(block, get_schema().get_word_count(), key_);
}

size_t DigestingReader::choose_open_segment_bytes() const {
  if (get_schema().get_word_count() > kMaxNarrowWordCount) return 96 * kMiB;
  // Flows compress well.
  const std::vector<Column> flow_columns = find_builtin_schema("flow").value().columns;
  return std::ranges::equal(get_schema().columns | std::views::take(flow_columns.size()), flow_columns) ? 192 * kMiB
                                                                                                        : 128 * kMiB;
}

InputOptions DigestingReader::fix_schema(InputOptions options) const {
  options.schema = get_schema();
  options.kept_fields.clear();
  return options;
}

InputReport DigestingReader::read_new_records(size_t thread_count,
                                              const std::function<BlockChecksums(Block&)>& consume_block) {
  InputReport report;
  try {
    report = read_records(thread_count, consume_block);
  } catch (const Error&) {
    std::ranges::for_each(files_, &TrackedFile::check_same_version);  // The change may have caused the error.
    throw;
  }
  std::ranges::for_each(files_, &TrackedFile::check_same_version);
  return report;
}

InputReport DigestingReader::read_records(size_t thread_count,
                                          const std::function<BlockChecksums(Block&)>& consume_block) {
  if (get_schema().get_word_count() > kMaxNarrowWordCount) thread_count = std::min(thread_count, kMaxWideThreadCount);
  const std::vector<size_t> word_counts = list_schema_word_counts(get_schema());
  for (TrackedFile& file : files_) {
    clear_records(file, word_counts);
    if (file.stored_record_count > 0) thread_count = 1;  // One thread keeps the records in input order.
  }
  const TrackedFile* changed_file = nullptr;
  const auto remove_stored_rows = [&](TrackedFile& file, Block& block) {
    const size_t row_count = block.get_row_count();
    const size_t stored_count = std::min<uint64_t>(row_count, file.stored_record_count - file.records.count);
    block.set_row_count(stored_count);
    add_block(file, block, compute_checksums(block), get_schema(), key_);
    if (file.records.count == file.stored_record_count &&
        file.get_records(file.stored_added_column_count).checksum != file.stored_checksum)
      changed_file = &file;
    for (size_t word = 0; word < block.get_word_count(); ++word) {
      Word* words = block.get_mutable_words(word);
      std::copy(words + stored_count, words + row_count, words);
    }
    block.set_row_count(row_count - stored_count);
  };
  ProgressLine progress_line;
  std::mutex mutex;
  CancelledRecordSampler cancelled_sampler(registry_);
  std::atomic<uint64_t> record_count = 0;
  const auto start_time = Clock::now();
  InputReport report = read_blocks(thread_count, [&](Block& block, size_t file_index) {
    TrackedFile& file = files_[file_index];
    {
      SampledView sample(block);
      const std::vector<uint64_t> checksums = list_keyed_checksums(sample, block.get_word_count(), key_);
      const std::scoped_lock lock(mutex);
      merge_lowest_checksums(file.scattered_checksums, checksums, kScatteredRecordCount);
    }
    if (std::atomic_ref(file.records.count) < file.stored_record_count) remove_stored_rows(file, block);
    CancelledRecords cancelled_records = add_block(file, block, consume_block(block), get_schema(), key_);
    const uint64_t total_count = record_count += block.get_row_count();
    const auto fraction = get_progress();
    progress_line.show_text(format_text("ingest: {}{} records, {:.1f}M/s",
                                        fraction ? format_text("{:.0f}%, ", 100 * *fraction) : "", total_count,
                                        total_count / 1e6 / get_seconds_since(start_time)));
    if (!cancelled_records.empty()) cancelled_sampler.add_records(file, std::move(cancelled_records));
  });
  report.record_count = record_count;
  for (const auto& [index, file] : std::views::enumerate(files_)) {
    finish_records(file.records, report, index);
    for (FileRecords& records : file.earlier_records) finish_records(records, report, index);
    file.is_size_exact = file.status && !file.has_changed();
    file.unterminated_text = read_unterminated_text(file);
    if (file.records.count < file.stored_record_count) changed_file = &file;
  }
  if (changed_file != nullptr) throw FileChangedError(changed_file->input.path);
  report.end_records.clear();
  return report;
}

bool are_parts_of_one_table(const InputFile& left, const InputFile& right) {
  return (left.export_schema && left.export_schema == right.export_schema) ||
         (!left.table_directory.empty() && left.table_directory == right.table_directory);
}

void check_files_differ(std::span<const TrackedFile> files) {
  std::map<RegistryKey, const InputFile*> first_files;  // By content.
  for (const TrackedFile& file : files) {
    if (file.records.count == 0) continue;
    const auto [entry, is_new] = first_files.try_emplace(file.make_content_key(), &file.input);
    check_input(is_new || are_parts_of_one_table(file.input, *entry->second),
                "{} has the same {} records as {}; remove one of them, or pass --skip-stored to store them once",
                file.input.path, file.records.count, entry->second->path);
  }
}

std::vector<InputFileDigest> list_digests(std::span<const TrackedFile> files) {
  // The index keeps one entry per ingest and multiset checksum, so the entry of colliding files must match them all.
  std::map<uint64_t, std::set<uint64_t>> checksums;
  for (const TrackedFile& file : files) checksums[file.records.multiset_checksum].insert(file.records.checksum);
  std::vector<InputFileDigest> digests;
  for (const TrackedFile& file : files) {
    if (file.records.count == 0) continue;
    InputFileDigest& digest = digests.emplace_back(file.make_digest());
    if (checksums.at(digest.checksum).size() == 1) continue;
    digest.name = parse_digest_name(digest.name).path;
    digest.keyed_checksum.reset();
  }
  return digests;
}

}  // namespace tercet
