#include "client/export/partition_writer.h"

#include "record/checksum.h"
#include "record/codec.h"

namespace tercet {
namespace {

constexpr std::string_view kEmptyValueName = "__HIVE_DEFAULT_PARTITION__";

// Escapes the characters that Hive does.
std::string escape_path_name(std::string_view text) {
  if (text.empty()) return std::string(kEmptyValueName);
  std::string name;
  for (const unsigned char character : text) {
    const bool is_escaped = character < 0x20 || std::string_view("\"#%'*/:=?\\\x7F{[]^").contains(character) ||
                            (name.empty() && text == kEmptyValueName);
    name += is_escaped ? format_text("%{:02X}", character) : std::string(1, character);
  }
  return name;
}

std::string format_partition(const PartLayout& layout, std::span<const Word> words) {
  std::string path;
  for (const auto& [term, labels] : layout.partition_levels) {
    const auto& [name, type] = layout.schema.columns.at(term.column_index);
    const Json value = term.kind == TermKind::kLookup
                           ? Json(labels.at(words[0]))
                           : format_term_value(layout.schema, {}, term, words.first(type.get_word_count()));
    // Readers skip a directory whose name starts with an underscore.
    path += format_text("{}={}/", name.starts_with('_') ? "%5F" + name.substr(1) : name,
                        escape_path_name(value.is_string() ? value.get<std::string>() : format_json(value)));
    words = words.subspan(type.get_word_count());
  }
  return path;
}

}  // namespace

Schema get_file_schema(const PartLayout& layout) {
  const std::vector<Column>& columns = layout.schema.columns;
  check_input(layout.partition_levels.size() < columns.size(), "a layout with {} partition levels has {} columns",
              layout.partition_levels.size(), columns.size());
  return {.columns = {columns.begin() + std::ssize(layout.partition_levels), columns.end()}};
}

PartitionWriter::PartitionWriter(const PartLayout& layout, const std::optional<ReuseRules>& reuse,
                                 RecordWriter& file_writer, PartStager& stager)
    : layout_(layout),
      reuse_(reuse),
      file_writer_(file_writer),
      stager_(stager),
      file_block_(get_unlimited_budget(), get_file_schema(layout).get_word_count()),
      partition_words_(layout.schema.get_first_word(layout.partition_levels.size())) {}

void PartitionWriter::start_file() {
  close_file();
  check_input(files_.size() < kMaxPartitionCount, "partition_by needs more than {} directories", kMaxPartitionCount);
  PartFile& file = files_.emplace_back(PartFile{.partition = format_partition(layout_, partition_words_)});
  if (reuse_) {
    file.partition_words = partition_words_;
    file.is_in_gap = gap_bound_count_ % 2 == 1;
    file.has_late_rows = !file.is_in_gap && reuse_->is_kept_day(file.get_day());
  }
  get_writer().open_file(stager_.add_part_file(file));
}

void PartitionWriter::close_file() {
  if (files_.empty()) return;
  files_.back().size = get_writer().finish_file();
}

std::vector<Word> PartitionWriter::get_ordered_row(BlockView& block, size_t row) const {
  return {std::from_range, reuse_.value().order_words | std::views::transform([&](uint32_t word) {
                             return block.get_words(partition_words_.size() + word)[row];
                           })};
}

size_t PartitionWriter::count_gap_bounds(BlockView& block, size_t row) const {
  std::vector<Word> position = partition_words_;
  position.append_range(get_ordered_row(block, row));
  const GapBounds& bounds = reuse_.value().gap_bounds;
  return std::ranges::upper_bound(bounds, position) - bounds.begin();
}

BlockView& PartitionWriter::select_rows(BlockView& block, size_t begin, size_t end) {
  for (size_t word = 0; word < file_block_.get_word_count(); ++word) {
    const Word* words = block.get_words(partition_words_.size() + word);
    // A block's arrays are aligned.
    if (begin > 0) std::copy(words + begin, words + end, file_block_.get_mutable_words(word));
    projection_.set_words(word, begin > 0 ? file_block_.get_words(word) : words);
  }
  projection_.set_row_count(end - begin);
  return projection_;
}

BlockView& PartitionWriter::summarize_rows(BlockView& rows, UnmatchedAction action) {
  PartFile& file = files_.back();
  const size_t word_count = file_block_.get_word_count();
  const std::span signs(rows.get_words(word_count - 1), rows.get_row_count());
  BlockView* remaining = &rows;
  size_t retraction_count = count_zero_words(signs);
  if (retraction_count > 0 && action != UnmatchedAction::kNone && !file.has_late_rows) {
    UnmatchedRetractions retraction{.count = 1, .examples = {std::vector<Word>(word_count)}};
    std::vector<size_t> insertion_rows;
    for (size_t row = 0; row < signs.size(); ++row) {
      if (signs[row] != 0) {
        insertion_rows.push_back(row);
        continue;
      }
      copy_record(rows, row, retraction.examples[0]);
      add_unmatched_retractions(file.unmatched, retraction);
    }
    if (action == UnmatchedAction::kDrop) {
      for (size_t word = 0; word < word_count; ++word) {
        const Word* words = rows.get_words(word);
        for (Word* output = file_block_.get_mutable_words(word); const size_t row : insertion_rows)
          *output++ = words[row];
      }
      file_block_.set_row_count(insertion_rows.size());
      remaining = &file_block_;
      retraction_count = 0;
    }
  }
  file.retraction_count += retraction_count;
  file.checksum += compute_multiset_checksum(*remaining, word_count);
  return *remaining;
}

void PartitionWriter::append_block(BlockView& block) {
  for (size_t begin = 0, end = 0; begin < block.get_row_count(); begin = end) {
    end = block.get_row_count();
    bool is_new_file = files_.empty();
    for (size_t word = 0; word < partition_words_.size(); ++word) {
      const Word* words = block.get_words(word);
      is_new_file |= std::exchange(partition_words_[word], words[begin]) != words[begin];
      end = std::upper_bound(words + begin + 1, words + end, words[begin]) - words;
    }
    if (reuse_ && !reuse_->gap_bounds.empty()) {
      const size_t bound_count = count_gap_bounds(block, begin);
      is_new_file |= std::exchange(gap_bound_count_, bound_count) != bound_count;
      end = *std::ranges::partition_point(std::views::iota(begin + 1, end),
                                          [&](size_t row) { return count_gap_bounds(block, row) == bound_count; });
    }
    if (is_new_file) start_file();
    if (reuse_) {
      if (is_new_file) files_.back().lower_bound = get_ordered_row(block, begin);
      files_.back().last_row = get_ordered_row(block, end - 1);
    }
    BlockView& selected = select_rows(block, begin, end);
    BlockView& rows = reuse_ ? summarize_rows(selected, reuse_->unmatched_action) : selected;
    get_writer().append_block(rows);
    files_.back().record_count += rows.get_row_count();
  }
}

PageConsumer& PartitionWriter::get_page_consumer() {
  return page_decoder_.emplace(list_output_columns(layout_.schema, layout_.has_sign), layout_.schema.get_word_count(),
                               [this](BlockView& block) { append_block(block); });
}

PartFiles PartitionWriter::finish_files() {
  close_file();
  return std::move(files_);
}

}  // namespace tercet
