#include "formats/input/input_reader.h"

#include <malloc.h>

#include <boost/algorithm/string/join.hpp>
#include <cmath>
#include <condition_variable>
#include <future>
#include <mutex>
#include <ranges>

#include "base/parallel.h"
#include "base/text_encoding.h"
#include "formats/export_layout.h"
#include "formats/input/connection_registry.h"
#include "formats/input/input_files.h"
#include "formats/input/readers.h"
#include "formats/input/row_types.h"
#include "formats/input/table_formats.h"
#include "record/checksum.h"
#include "record/earlier_schema_view.h"

namespace tercet {
namespace {

// Bounds the estimated memory of the open streams; one stream may always open.
constexpr size_t kStreamMemoryLimit = 192 * kMiB;
// Bounds the files with a header but no rows that stay open during the search for a schema.
constexpr size_t kMaxLeadingFileCount = 256;

struct OpenFile {
  size_t index = 0;
  std::unique_ptr<Table> table;
  std::shared_ptr<RecordMapper> mapper;  // Null without content.
  size_t next_stream_index = 0;

  bool has_content() const { return table->get_stream_count() > 0 || table->has_known_fields; }
};

struct Stream {
  std::shared_ptr<OpenFile> file;
  size_t index = 0;
  size_t memory_size = 0;
  std::mutex mutex;  // Guards the rest.
  ChunkStream read_chunk;
  size_t chunk_count = 0;
  bool is_finished = false;
};

// Orders errors as one thread would meet them: by file, stream and chunk.
using Position = std::array<size_t, 3>;

// Passes an error of the consumer through the handlers that add a file's name.
struct ConsumerFailure {
  std::exception_ptr exception;
};

// Finds the first, sampled and last records of a chunk, whose rows can span several blocks.
class ChunkEnds {
 public:
  ChunkEnds(size_t word_count, size_t hashed_word_count, const ChecksumKey& key)
      : row_(get_unlimited_budget(), word_count), hashed_word_count_(hashed_word_count), key_(key) {
    row_.set_row_count(1);
  }

  // Notes the rows of `block` from `first_row` on.
  void add_rows(Block& block, size_t first_row) {
    if (first_row == block.get_row_count()) return;
    const size_t first_index = record_count_;
    record_count_ += block.get_row_count() - first_row;
    if (first_index == 0) {
      copy_row(block, first_row);
      ends_.first_checksum = compute_checksum();
    }
    for (size_t index = std::bit_ceil(first_index); index < record_count_; index *= 2) {
      copy_row(block, first_row + index - first_index);
      ends_.samples.push_back(static_cast<uint32_t>(compute_checksum()));
    }
    copy_row(block, block.get_row_count() - 1);
  }

  // Starts the next chunk. Returns nullopt if this one had no records.
  std::optional<EndRecords> finish_chunk() {
    if (std::exchange(record_count_, 0) == 0) return std::nullopt;
    ends_.last_checksum = compute_checksum();
    return std::exchange(ends_, {});
  }

 private:
  void copy_row(Block& block, size_t row) {
    for (size_t word = 0; word < row_.get_word_count(); ++word)
      *row_.get_mutable_words(word) = block.get_words(word)[row];
  }
  uint64_t compute_checksum() {
    EarlierSchemaView view(row_, hashed_word_count_);
    return compute_keyed_checksum(view, hashed_word_count_, key_);
  }

  Block row_;
  size_t hashed_word_count_;
  ChecksumKey key_;
  size_t record_count_ = 0;
  EndRecords ends_;
};

}  // namespace

// A thread keeps to its own stream while it lasts, then opens another. When none is left or memory is short, it shares
// an open one: one thread at a time takes a chunk, and all decode theirs in parallel.
struct InputReader::State {
  InputOptions options;  // Has a schema once the first file is open.
  InputFiles input;
  std::optional<uint64_t> total_size = 0;  // Unknown with a pipe.
  bool is_schema_inferred = false;
  MappingDescription first_mapping;
  uint64_t estimated_record_count = 0;
  std::atomic<uint64_t> progress_bytes = 0;
  ExporterRegistry exporters;
  EventTypeRegistry event_types;
  std::shared_ptr<ConnectionRegistry> connections = std::make_shared<ConnectionRegistry>();
  DeviceNameRegistry device_names;

  std::mutex mutex;  // Guards the rest.
  std::condition_variable condition;
  std::deque<std::shared_ptr<OpenFile>> pending_files;  // Open, with streams yet to open.
  std::deque<std::shared_ptr<Stream>> streams;
  std::map<size_t, std::pair<std::weak_ptr<OpenFile>, std::shared_ptr<RecordMapper>>>
      unfinished_files;  // By file index.
  size_t next_file_index = 0;
  size_t opening_file_count = 0;
  size_t stream_memory_size = 0;
  std::optional<Position> error_position;
  std::exception_ptr error;
  InputReport report;
  std::vector<std::pair<Position, Position>> end_positions;  // Of the chunks of `report.end_records`.
  std::set<std::string> unstored_keys;
  bool has_sampled_counters = false;

  Error name_file_in_error(size_t file_index, const std::exception& exception) const {
    const std::string& path = input.files[file_index].path;
    // Arrow and Parquet throw their own exceptions for some damaged files.
    const Error original = convert_exception(exception);
    const ErrorCode code = original.get_code() == ErrorCode::kInternal ? ErrorCode::kInvalidInput : original.get_code();
    return {code, format_text("{}: {}{}", path == "-" ? "stdin" : path, original.what(),
                              get_encoding_advice(original.what()))};
  }

  bool is_known_header(std::span<const std::string> names) const {
    static const Schema kEdgeSchema = *find_builtin_schema("edge");
    if (has_all_columns(names, options.schema ? *options.schema : kEdgeSchema, options)) return true;
    return (!options.schema && has_all_columns(names, get_flow_schema(), options)) ||
           find_flow_format(names) != nullptr;
  }

  std::shared_ptr<OpenFile> open_file(size_t index) {
    std::unique_ptr<Table> table = open_table(
        input.files[index], options, [this](auto names) { return is_known_header(names); }, progress_bytes,
        device_names);
    check_input(
        !input.files[index].may_have_denied_log || options.assumes_plain_files || table->format_name != "Parquet",
        "the credentials may list this partition but not the _delta_log above it, so the object can be a "
        "removed file of a Delta Lake table; allow s3:ListBucket and s3:GetObject for _delta_log, or pass "
        "--plain-files if there is no such table");
    const bool is_iceberg_file =
        table->is_iceberg_file || (table->has_field_ids && has_iceberg_file_name(table->file_name));
    // The log of a Delta Lake table that was converted from Iceberg lists its current files.
    check_input(
        !is_iceberg_file || !input.files[index].table_directory.empty(),
        "this is a data file of an Iceberg table, so it can have deleted, replaced or uncommitted rows; export "
        "the table as Parquet files to another directory, with an Iceberg reader such as Spark, and ingest those");
    return std::make_shared<OpenFile>(index, std::move(table));
  }

  void attach_mapper(OpenFile& file) const {
    if (!file.has_content()) return;
    file.mapper = create_mapper(*file.table, *options.schema, options);
  }

  void resolve_schema(Table& table) {
    if (!options.schema) {
      options.schema = infer_schema(table, options);
      is_schema_inferred = options.schema != get_flow_schema() && options.schema != find_builtin_schema("edge");
      options.has_inferred_types = options.schema != get_flow_schema();
    }
    if (!options.kept_fields.empty()) options.schema = add_kept_columns(*options.schema, table, options);
  }

  // Opens the files up to the first that has rows. That one determines the schema, or else the one with most fields.
  void open_first_files() {
    const auto run_for_file = [&](size_t index, auto&& action) {
      run_at_position({index, 0, 0}, action);
      if (error) std::rethrow_exception(error);
    };
    std::vector<std::shared_ptr<OpenFile>> files;
    size_t descriptor_count = 0;
    while (next_file_index < input.files.size() && descriptor_count < kMaxLeadingFileCount &&
           (files.empty() || files.back()->table->is_empty)) {
      const size_t index = next_file_index++;
      run_for_file(index, [&] { files.push_back(open_file(index)); });
      descriptor_count += files.back()->has_content() ? 1 : 0;
    }
    OpenFile& first = *std::ranges::max(files, {}, [](const auto& file) {
      return std::pair(!file->table->is_empty,
                       file->table->stored_field_count + (file->table->is_empty_interval ? 1 : 0));
    });
    run_for_file(first.index, [&] { resolve_schema(*first.table); });
    for (const auto& file : files) {
      run_for_file(file->index, [&] { attach_mapper(*file); });
      add_file(file);
    }
    first_mapping = first.mapper ? first.mapper->description : MappingDescription{first.table->format_name};
    if (const double row_size = first.table->estimated_row_size.value_or(0); row_size > 0) {
      estimated_record_count = std::llround(total_size.value_or(0) / row_size);
    }
  }

  // Runs `action` without the lock, and keeps its error if it is the earliest.
  template <class Action>
  void run_at_position(const Position& position, Action&& action) {
    std::exception_ptr failure;
    Position failure_position = position;
    try {
      return action();
    } catch (const ConsumerFailure& consumer_failure) {
      failure = consumer_failure.exception;
      failure_position = {};
    } catch (const std::exception& exception) {
      failure = std::make_exception_ptr(name_file_in_error(position[0], exception));
    }
    const std::scoped_lock lock(mutex);
    if (!error_position || failure_position < *error_position) error_position = failure_position, error = failure;
  }

  bool is_after_error(const Position& position) const { return error_position && position >= *error_position; }

  // Returns the stream to read next, or null when there is no more work.
  std::shared_ptr<Stream> acquire_stream() {
    std::unique_lock lock(mutex);
    while (true) {
      if (!pending_files.empty()) {
        const std::shared_ptr<OpenFile> file = pending_files.front();
        const size_t index = file->next_stream_index;
        if (index == file->table->get_stream_count() || is_after_error({file->index, index, 0})) {
          pending_files.pop_front();
          continue;
        }
        const size_t memory_size = file->table->estimate_stream_memory(index);
        if (streams.empty() || stream_memory_size + memory_size <= kStreamMemoryLimit) {
          ++file->next_stream_index;
          stream_memory_size += memory_size;
          return streams.emplace_back(std::make_shared<Stream>(file, index, memory_size));
        }
      } else if (next_file_index < input.files.size() && !error) {
        open_next_file(lock);
        continue;
      }
      if (!streams.empty()) {
        std::ranges::rotate(streams, streams.begin() + 1);
        return streams.back();
      }
      if (opening_file_count == 0) return nullptr;
      condition.wait(lock);
    }
  }

  void open_next_file(std::unique_lock<std::mutex>& lock) {
    const size_t index = next_file_index++;
    ++opening_file_count;
    lock.unlock();
    std::shared_ptr<OpenFile> file;
    run_at_position({index, 0, 0}, [&] {
      auto opened_file = open_file(index);
      attach_mapper(*opened_file);
      file = std::move(opened_file);
    });
    lock.lock();
    --opening_file_count;
    if (file) add_file(std::move(file));
    condition.notify_all();
    finish_closed_files(lock);
  }

  // Runs the checks at the end of each file that no thread reads any more, and frees its mapper.
  void finish_closed_files(std::unique_lock<std::mutex>& lock) {
    while (!error) {
      const auto entry =
          std::ranges::find_if(unfinished_files, [](const auto& other) { return other.second.first.expired(); });
      if (entry == unfinished_files.end()) return;
      const auto node = unfinished_files.extract(entry);
      RecordMapper& mapper = *node.mapped().second;
      lock.unlock();
      run_at_position({node.key(), 0, 0}, [&] { mapper.finish_file(); });
      lock.lock();
      report.notes.merge(mapper.description.notes);
      has_sampled_counters |= mapper.description.has_sampled_counters;
    }
  }

  void add_file(std::shared_ptr<OpenFile> file) {
    if (file->mapper) unfinished_files[file->index] = {file, file->mapper};
    pending_files.push_back(std::move(file));
  }

  // Returns the next chunk of `stream` and its position, or closes the stream.
  std::pair<Chunk, Position> take_chunk(Stream& stream) {
    const std::scoped_lock stream_lock(stream.mutex);
    const Position position = {stream.file->index, stream.index, stream.chunk_count++};
    if (stream.is_finished) return {};
    Chunk chunk;
    std::unique_lock lock(mutex);
    if (!is_after_error(position)) {
      lock.unlock();
      run_at_position(position, [&] {
        if (!stream.read_chunk) stream.read_chunk = stream.file->table->open_stream(stream.index);
        chunk = stream.read_chunk();
      });
      if (chunk) return {std::move(chunk), position};
      stream.read_chunk = nullptr;
      // The next stream may open on another thread, which does not reuse this thread's heap.
      if (stream.memory_size > kStreamMemoryLimit / 4) ::malloc_trim(0);
      lock.lock();
    }
    stream.is_finished = true;
    stream_memory_size -= stream.memory_size;
    std::erase_if(streams, [&](const auto& other) { return other.get() == &stream; });
    return {};
  }

  void merge_end_records(const Position& position, size_t added_column_count, const EndRecords& chunk_ends) {
    const std::scoped_lock lock(mutex);
    auto& [first_position, last_position] = end_positions[position[0]];
    EndRecords& ends = report.end_records[added_column_count][position[0]];
    if (position <= first_position) {
      first_position = position;
      ends.first_checksum = chunk_ends.first_checksum;
      ends.samples = chunk_ends.samples;
    }
    if (position >= last_position) last_position = position, ends.last_checksum = chunk_ends.last_checksum;
  }

  void read_streams(const BlockConsumer& consume_block, const std::function<void()>& on_chunk_taken) {
    Block block(get_unlimited_budget(), options.schema->get_word_count());
    size_t file_index = 0;  // Of the records in `block`.
    uint64_t record_count = 0;
    const auto flush_block = [&] {
      record_count += block.get_row_count();
      try {
        if (block.get_row_count() > 0) consume_block(block, file_index);
      } catch (...) {
        block.set_row_count(0);
        throw ConsumerFailure{std::current_exception()};
      }
      block.set_row_count(0);
    };
    ChunkContext context;
    std::vector<ChunkEnds> chunk_ends;
    for (const size_t word_count : list_schema_word_counts(*options.schema))
      chunk_ends.emplace_back(block.get_word_count(), word_count, options.checksum_key);
    while (const std::shared_ptr<Stream> stream = acquire_stream()) {
      const OpenFile& file = *stream->file;
      if (file.index != file_index) run_at_position({}, flush_block);
      file_index = file.index;
      MappingContext mapping{context, FieldParser(file.mapper->value_options), ExporterCache(exporters), event_types,
                             *connections};
      context.consume_batch = [&] {
        file.table->fill_constant_fields(context.batch);
        for (size_t begin = 0, end = 0; begin < context.batch.row_count; begin = end) {
          end = std::min(context.batch.row_count, begin + block.get_capacity() - block.get_row_count());
          const size_t first_row = block.get_row_count();
          file.mapper->map_rows(mapping, begin, end, block);
          for (ChunkEnds& ends : chunk_ends) ends.add_rows(block, first_row);
          if (block.get_row_count() == block.get_capacity()) flush_block();
        }
      };
      while (true) {
        auto [chunk, position] = take_chunk(*stream);
        if (!chunk) break;
        on_chunk_taken();
        run_at_position(position, [&] { chunk(context); });
        for (size_t index = 0; index < chunk_ends.size(); ++index) {
          if (const auto ends = chunk_ends[index].finish_chunk()) merge_end_records(position, index, *ends);
        }
      }
    }
    std::unique_lock lock(mutex);
    if (error) return;
    lock.unlock();
    run_at_position({}, flush_block);
    lock.lock();
    report.record_count += record_count;
    for (const auto& [reason, count] : context.skipped_row_counts) report.skipped_row_counts[reason] += count;
    unstored_keys.merge(context.unstored_keys);
  }
};

InputFiles list_input(InputOptions& options, bool allows_empty_input,
                      const std::optional<std::vector<InputFile>>& files) {
  validate_value_options(options.values);
  InputFiles input = files ? InputFiles{.files = *files} : list_input_files(options.paths, allows_empty_input);
  if (input.files.empty()) return input;
  if (const auto& schema = input.files[0].export_schema; schema && !options.schema) options.schema = *schema;
  const auto is_part = [](const InputFile& file) { return has_export_key(Path(file.path).filename()); };
  if (!options.removes_formula_guards.has_value() && std::ranges::all_of(input.files, is_part))
    options.removes_formula_guards = true;
  return input;
}

InputReader::InputReader(InputOptions options, std::optional<InputFiles> input)
    : state_(std::make_unique<State>(std::move(options))) {
  State& state = *state_;
  state.input = input ? std::move(*input) : list_input(state.options);
  for (const InputFile& file : state.input.files)
    state.total_size = state.total_size && file.size ? std::optional(*state.total_size + *file.size) : std::nullopt;
  state.report.end_records.assign(1 + (state.options.schema ? state.options.schema->default_values.size() : 0),
                                  std::vector<EndRecords>(state.input.files.size()));
  state.end_positions.resize(state.input.files.size(), {{SIZE_MAX}, {}});
  state.open_first_files();
}

InputReader::~InputReader() {
  constexpr size_t kMinTrimmedFileCount = 4096;
  const bool has_many_files = state_->input.files.size() >= kMinTrimmedFileCount;
  state_.reset();
  // The commit of these files allocates large arrays, which do not reuse the heaps of the threads.
  if (has_many_files) ::malloc_trim(0);
}

const Schema& InputReader::get_schema() const { return *state_->options.schema; }
bool InputReader::is_schema_inferred() const { return state_->is_schema_inferred; }

const MappingDescription& InputReader::get_mapping() const { return state_->first_mapping; }
uint64_t InputReader::estimate_record_count() const { return state_->estimated_record_count; }

std::optional<double> InputReader::get_progress() const {
  return state_->total_size.transform([&](double size) { return std::min(state_->progress_bytes / size, 1.0); });
}

InputReport InputReader::read_blocks(size_t thread_count, const BlockConsumer& consume_block) {
  // The other threads start with the second chunk, since they would cost more than an input of one chunk does.
  std::future<void> other_threads;
  const auto run_other_threads = [&] {
    run_in_parallel(thread_count - 1, [&](size_t) { state_->read_streams(consume_block, [] {}); });
  };
  size_t chunk_count = 0;
  state_->read_streams(consume_block, [&] {
    if (++chunk_count == 2 && thread_count > 1) other_threads = std::async(std::launch::async, run_other_threads);
  });
  if (other_threads.valid()) other_threads.get();
  std::unique_lock lock(state_->mutex);
  state_->finish_closed_files(lock);
  if (state_->error) std::rethrow_exception(state_->error);
  check_invariant(state_->unfinished_files.empty(), "{} input files are still open", state_->unfinished_files.size());
  state_->connections->check_rows();
  InputReport& report = state_->report;
  check_input(state_->options.applies_sampling_rate != true || state_->has_sampled_counters || report.record_count == 0,
              "--apply-sampling-rate would change no value, since no file has both a sampling rate and a counter; name "
              "these fields sampling_rate and bytes or packets, pass --scale-column NAME, or omit the option");
  if (!state_->unstored_keys.empty())
    report.notes.insert(describe_unstored_fields({std::from_range, state_->unstored_keys}));
  if (const auto& paths = state_->input.temporary_paths; !paths.empty())
    report.notes.insert(format_text("temporary files not read: {:.1000}", boost::join(paths, ", ")));
  if (const auto& paths = state_->input.obsolete_paths; !paths.empty())
    report.notes.insert(format_text("files not read, since _delta_log does not list them as current: {:.1000}",
                                    boost::join(paths, ", ")));
  if (const std::string& directory = state_->input.unverified_directory; !directory.empty())
    report.notes.insert(format_text(
        "the listing of {}/_delta_log/ is denied, so the input is read as plain files; if it is part of a Delta Lake "
        "table, removed files are read too",
        directory));
  report.device_names = state_->device_names.take_names();
  report.connections = state_->connections;
  report.exporter_names = state_->exporters.take_names();
  return std::move(report);
}

}  // namespace tercet
