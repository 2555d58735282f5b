#include "formats/output/parquet_merger.h"

#include <numeric>
#include <ranges>

#include "formats/output/page_decoder.h"
#include "formats/output/parquet_reader.h"
#include "pages/block_encoder.h"
#include "record/value.h"
#include "sort/block_builder.h"

namespace tercet {
namespace {

// A row group that grows beyond either limit is split.
constexpr size_t kMaxMergedGroupBytes = kRowGroupBytes + kMiB;
constexpr size_t kMaxMergedGroupRowCount = 2 * kMaxRowGroupRowCount;

// A column's minimum or maximum in a row group. Readers answer MIN and MAX from these, so they must stay exact.
struct Extreme {
  std::vector<Word> value;
  bool is_exact = false;  // Otherwise `value` is only a bound.
};

// A row group of the old file, whose blocks are decoded column by column, on demand.
class SourceGroup final : public BlockView {
 public:
  SourceGroup(std::span<const OutputColumn> columns, size_t word_count)
      : columns_(columns), block_(get_unlimited_budget(), word_count) {
    for (size_t index = 0; index < columns.size(); ++index)
      column_indexes_.insert(column_indexes_.end(), columns[index].type.get_word_count(), index);
  }

  // The sign, which is the last column, has one page per block.
  void set_chunks(std::vector<ColumnChunk> chunks) {
    chunks_ = std::move(chunks);
    dictionaries_ = std::vector<std::vector<Word>>(chunks_.size());
    decoded_indexes_.assign(chunks_.size(), SIZE_MAX);
    page_offsets_.assign(chunks_.size(), {0});
    for (const auto& [chunk, offsets] : std::views::zip(chunks_, page_offsets_)) {
      for (const Page& sign_page : chunks_.back().data_pages) {
        size_t& offset = offsets.emplace_back(offsets.back());
        size_t row_count = 0;
        while (row_count < sign_page.value_count && offset < chunk.data_pages.size())
          row_count += chunk.data_pages[offset++].value_count;
        if (row_count != sign_page.value_count)
          throw_error(ErrorCode::kCorrupt, "a column has {} rows of a block of {}", row_count, sign_page.value_count);
      }
    }
  }

  std::span<const ColumnChunk> get_chunks() const { return chunks_; }
  size_t get_block_count() const { return chunks_.back().data_pages.size(); }
  std::span<const Page> get_pages(size_t column) const {
    const std::span offsets = std::span(page_offsets_[column]).subspan(block_index_);
    return std::span(chunks_[column].data_pages).subspan(offsets[0], offsets[1] - offsets[0]);
  }

  SourceGroup& select_block(size_t index) {
    block_index_ = index;
    return *this;
  }
  size_t get_row_count() const override { return chunks_.back().data_pages[block_index_].value_count; }
  const Word* get_words(size_t word) override {
    const size_t column = column_indexes_[word];
    if (std::exchange(decoded_indexes_[column], block_index_) != block_index_) {
      for (size_t row = 0; const Page& page : get_pages(column)) {
        decoder_.decode_page(columns_[column], page, decode_dictionary(column), block_, row);
        row += page.value_count;
      }
    }
    return block_.get_words(word);
  }

  std::span<const std::vector<Word>> decode_dictionaries() {
    for (size_t column = 0; column < columns_.size(); ++column) decode_dictionary(column);
    return dictionaries_;
  }

 private:
  std::span<const Word> decode_dictionary(size_t column) {
    if (dictionaries_[column].empty())
      decoder_.extend_dictionary(columns_[column], chunks_[column].dictionary_pages, dictionaries_[column]);
    return dictionaries_[column];
  }

  std::span<const OutputColumn> columns_;
  std::vector<size_t> column_indexes_;  // By word.
  std::vector<ColumnChunk> chunks_;
  std::vector<std::vector<Word>> dictionaries_;
  std::vector<std::vector<size_t>> page_offsets_;  // By column, then by block.
  size_t block_index_ = 0;
  std::vector<size_t> decoded_indexes_;  // The block that `block_` holds of each column.
  ColumnDecoder decoder_;
  Block block_;
};

// Builds the new file's row groups from copied and from encoded blocks.
class GroupBuilder {
 public:
  GroupBuilder(std::span<const OutputColumn> columns, size_t word_count, SourceGroup& source, RowGroupWriter& writer)
      : columns_(columns),
        source_(source),
        writer_(writer),
        chunks_(columns.size()),
        codecs_(columns.size()),
        extremes_(columns.size()),
        encoder_(get_unlimited_budget(), word_count, columns, kMaxDictionaryBytes),
        lists_(get_unlimited_budget(), kMaxMergedGroupBytes + BlockEncoder::get_max_list_size(word_count)),
        block_(get_unlimited_budget(), word_count) {}

  void start_group() {
    is_encoder_started_ = false;
    added_entries_.clear();
    for (const auto& [index, chunk] : std::views::enumerate(source_.get_chunks())) {
      chunks_[index].dictionary_pages = chunk.dictionary_pages;
      codecs_[index] = chunk.data_pages.front().codec;
      for (const bool is_greatest : {false, true}) {
        Extreme& extreme = extremes_[index][is_greatest];
        extreme = {std::vector<Word>(columns_[index].type.get_word_count(), is_greatest ? ~Word{0} : 0),
                   !chunk.bounds.empty()};
        const size_t size = chunk.bounds.size() / 2;
        std::ranges::copy(chunk.bounds.subspan(is_greatest ? size : 0, size),
                          view_mutable_bytes(extreme.value).begin());
      }
    }
  }

  void record_row(std::span<const Word> row, bool is_removed) {
    for (const auto& [column, extremes] : std::views::zip(columns_, extremes_)) {
      // The removed row is an insertion.
      load_value(column, [&](size_t word) { return column.is_sign && is_removed ? 1 : row[word]; });
      if (value_ < extremes[0].value) extremes[0].value = value_;
      if (value_ > extremes[1].value) extremes[1].value = value_;
      for (Extreme& extreme : extremes) extreme.is_exact &= !is_removed || value_ != extreme.value;
    }
  }

  void copy_block(const SourceGroup& source) {
    start_block(source.get_row_count());
    for (size_t column = 0; column < columns_.size(); ++column) {
      for (const Page& page : source.get_pages(column))
        size_ += sizeof(PageDescriptor) + chunks_[column].data_pages.emplace_back(page).size;
    }
  }

  void encode_block(BlockView& block) {
    start_block(block.get_row_count());
    if (!std::exchange(is_encoder_started_, true)) encoder_.continue_row_group(source_.decode_dictionaries(), codecs_);
    const ByteSpan list = lists_.subspan(lists_size_, encoder_.encode_block(block, &lists_[lists_size_]));
    lists_size_ += list.size();
    size_ += list.size();
    visit_pages(list, columns_.size(), [&](const Page& page) {
      if (page.kind == PageKind::kDictionary)
        chunks_[page.column].dictionary_pages.push_back(
            {page, added_entries_.emplace_back(std::from_range, page.bytes)});
      if (page.kind < PageKind::kDictionary) chunks_[page.column].data_pages.push_back(page);
    });
  }

  void write_group() {
    if (row_count_ == 0) return;
    std::vector<std::vector<Word>> bounds(columns_.size());
    for (size_t column = 0; column < columns_.size(); ++column) {
      if (!columns_[column].has_statistics()) continue;
      for (const bool is_greatest : {false, true}) bounds[column].append_range(compute_extreme(column, is_greatest));
      chunks_[column].bounds = view_bytes(bounds[column]);
    }
    writer_.append_row_group(chunks_);
    for (ColumnChunk& chunk : chunks_) chunk.data_pages.clear();
    size_ = lists_size_ = row_count_ = 0;
  }

 private:
  void start_block(size_t row_count) {
    if (size_ >= kMaxMergedGroupBytes || row_count_ >= kMaxMergedGroupRowCount) {
      for (Extreme& extreme : std::views::join(extremes_)) extreme.is_exact = false;
      write_group();
    }
    row_count_ += row_count;
  }

  // Sets value_ to the words that statistics have for a row's value.
  void load_value(const OutputColumn& column, const auto& get_word) {
    value_.resize(column.type.get_word_count());
    for (size_t offset = 0; offset < value_.size(); ++offset) value_[offset] = get_word(column.first_word + offset);
    if (column.is_sign) value_[0] = encode_i32(value_[0] == 0 ? -1 : 1);
  }

  // Decodes the column's pages until one reaches the bound.
  std::vector<Word> compute_extreme(size_t column_index, bool is_greatest) {
    const Extreme& bound = extremes_[column_index][is_greatest];
    if (bound.is_exact) return bound.value;
    const OutputColumn& column = columns_[column_index];
    std::vector<const Word*> words(column.type.get_word_count());
    for (size_t offset = 0; offset < words.size(); ++offset)
      words[offset] = block_.get_words(column.first_word + offset);
    std::vector<Word> dictionary;
    decoder_.extend_dictionary(column, chunks_[column_index].dictionary_pages, dictionary);
    std::vector<Word> extreme;
    for (const Page& page : chunks_[column_index].data_pages) {
      decoder_.decode_page(column, page, dictionary, block_, 0);
      const size_t row = find_extreme_row(words, page.value_count, is_greatest);
      load_value(column, [&](size_t word) { return block_.get_words(word)[row]; });
      if (extreme.empty() || (is_greatest ? value_ > extreme : value_ < extreme)) extreme = value_;
      if (extreme == bound.value) break;
    }
    return extreme;
  }

  std::span<const OutputColumn> columns_;
  SourceGroup& source_;
  RowGroupWriter& writer_;
  // All three by column.
  std::vector<ColumnChunk> chunks_;
  std::vector<PageCodec> codecs_;
  std::vector<std::array<Extreme, 2>> extremes_;
  size_t size_ = 0;
  size_t row_count_ = 0;
  BlockEncoder encoder_;
  bool is_encoder_started_ = false;   // For the source's current row group.
  std::vector<Bytes> added_entries_;  // Dictionary pages, which outlast a split of the row group.
  ScratchArray<uint8_t> lists_;       // Of the encoded blocks.
  size_t lists_size_ = 0;
  ColumnDecoder decoder_;
  Block block_;
  std::vector<Word> value_;
};

class FileMerger {
 public:
  FileMerger(std::span<const OutputColumn> columns, std::span<const uint32_t> order_words, AddedRows& rows,
             RowGroupWriter& writer)
      : order_words_(order_words),
        rows_(rows),
        source_(columns, order_words.size()),
        group_(columns, order_words.size(), source_, writer),
        merged_(get_unlimited_budget(), order_words.size(), get_block_capacity(order_words.size()),
                std::bind_front(&GroupBuilder::encode_block, &group_)),
        row_indexes_(get_unlimited_budget(), kMaxBlockRowCount) {
    std::iota(row_indexes_.begin(), row_indexes_.end(), 0);
  }

  // A row belongs to the first block that does not end below it, or else to the file's last block.
  void merge_group(std::vector<ColumnChunk> chunks, bool is_last_group) {
    source_.set_chunks(std::move(chunks));
    group_.start_group();
    const size_t block_count = source_.get_block_count();
    const size_t final_index = is_last_group ? block_count - 1 : block_count;
    const auto ends_below_row = [&](size_t index) {
      return compare_row(source_.select_block(index).get_row_count() - 1, order_words_) < 0;
    };
    for (size_t index = 0; index < block_count; ++index) {
      size_t next_index = rows_.get_row().empty() ? block_count : index;
      if (next_index < final_index && ends_below_row(index))
        next_index = find_partition_point(index + 1, final_index, ends_below_row);
      for (; index < next_index; ++index) group_.copy_block(source_.select_block(index));
      if (index < block_count) merge_block(index, index == final_index);
    }
    group_.write_group();
  }

 private:
  static size_t find_partition_point(size_t begin, size_t end, const auto& is_before) {
    const auto indexes = std::views::iota(begin, end);
    return begin + static_cast<size_t>(std::ranges::partition_point(indexes, is_before) - indexes.begin());
  }

  // Compares a row of the selected block with the current added row.
  std::strong_ordering compare_row(size_t row, std::span<const uint32_t> words) {
    const std::span<const Word> added_row = rows_.get_row();
    for (const uint32_t word : words) {
      if (const auto order = source_.get_words(word)[row] <=> added_row[word]; order != 0) return order;
    }
    return std::strong_ordering::equal;
  }

  void merge_block(size_t index, bool is_final) {
    const size_t row_count = source_.select_block(index).get_row_count();
    size_t begin = 0;
    const auto copy_rows = [&](size_t end) {
      merged_.append_rows(source_, {row_indexes_.data() + begin, end - begin});
      begin = end;
    };
    while (!rows_.get_row().empty()) {
      copy_rows(find_partition_point(begin, row_count, [&](size_t row) { return compare_row(row, order_words_) < 0; }));
      if (begin == row_count && !is_final) break;
      const bool has_cancelled = rows_.can_cancel_row() && begin < row_count &&
                                 compare_row(begin, order_words_.first(order_words_.size() - 1)) == 0;
      if (has_cancelled) {
        group_.record_row(rows_.get_row(), /*is_removed=*/true);
        ++begin;
      } else if (rows_.can_insert_row()) {
        group_.record_row(rows_.get_row(), /*is_removed=*/false);
        merged_.append_copies(rows_.get_row(), 1);
      }
      rows_.advance_row(has_cancelled);
    }
    copy_rows(row_count);
    merged_.flush_rows();
  }

  std::span<const uint32_t> order_words_;
  AddedRows& rows_;
  SourceGroup source_;
  GroupBuilder group_;
  BlockBuilder merged_;
  Array<uint16_t> row_indexes_;
};

}  // namespace

uint64_t merge_parquet_file(const Path& source, const FileDestination& destination, const Schema& schema,
                            std::span<const uint32_t> order_words, AddedRows& rows) {
  const std::vector<OutputColumn> columns = list_output_columns(schema, /*has_sign=*/true);
  RowGroupReader reader(source, columns);
  const std::unique_ptr<RowGroupWriter> writer = create_row_group_writer(columns);
  writer->open_file(destination);
  FileMerger merger(columns, order_words, rows, *writer);
  for (size_t index = 0; index < reader.get_row_group_count(); ++index)
    merger.merge_group(reader.read_row_group(index), index + 1 == reader.get_row_group_count());
  return writer->finish_file();
}

}  // namespace tercet
