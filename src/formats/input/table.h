// What every file format provides: named fields, and rows in chunks that threads decode in parallel.
#pragma once

#include <arrow/type_fwd.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/types.h"
#include "record/ascii.h"

namespace tercet {

// The text of an explicit null, recognized by its address. An absent JSON key has a null data pointer. The array has
// one address in the whole program, which a string literal need not have.
inline constexpr char kNullCharacters[] = "null";
inline constexpr std::string_view kNullText = kNullCharacters;
inline bool is_null(std::string_view text) { return text.data() == nullptr || text.data() == kNullText.data(); }

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Removes spaces, tabs and line ends from both ends.
inline std::string_view trim_spaces(std::string_view text) {
  const auto is_space = [](char character) { return character == ' ' || (character >= '\t' && character <= '\r'); };
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

using WordList = std::initializer_list<std::string_view>;

// Ignores case.
inline bool contains_word(WordList words, std::string_view text) {
  return std::ranges::any_of(words, [&](std::string_view word) { return equals_ignoring_case(word, text); });
}

// Returns `name` in lower case without ASCII spaces and punctuation, the form in which names are compared.
std::string normalize_name(std::string_view name);

// Consecutive rows, by field. Only selected fields have values.
struct FieldBatch {
  static constexpr size_t kMaxTextRowCount = 512;

  size_t row_count = 0;
  std::vector<std::vector<std::string_view>> texts;
  std::vector<std::shared_ptr<arrow::Array>> arrays;  // Empty for a text format; null for a constant field.
  std::vector<uint64_t> line_numbers;                 // Empty for a typed format,
  uint64_t first_row_number = 0;                      // which has this instead.
  std::deque<std::string> text_storage;               // Backs the texts that are not in the input as they are.

  // Empties the batch and sizes it for kMaxTextRowCount rows.
  void reset_texts(const std::vector<bool>& is_field_selected);
  // Returns a field's values as text, which a typed format renders on first use.
  std::span<std::string_view> get_texts(size_t field_index);
  // Returns false for a field of a nested type, which has no text.
  bool has_texts(size_t field_index) const;
  const arrow::Array* find_array(size_t field_index) const {
    return arrays.empty() ? nullptr : arrays[field_index].get();
  }
  // Returns "line 7" or "row 7".
  std::string describe_row(size_t row) const;
};

using SkippedRowCounts = std::map<std::string, uint64_t, std::less<>>;  // By reason.

// One thread's state while it decodes chunks.
struct ChunkContext {
  FieldBatch batch;
  std::function<void()> consume_batch;
  SkippedRowCounts skipped_row_counts;
  std::set<std::string> unstored_keys;  // Of JSON records.

  void count_skipped_row(std::string_view reason) { ++skipped_row_counts[std::string(reason)]; }
};

// Decodes some rows into `batch`, calling `consume_batch` each time it is filled.
using Chunk = std::move_only_function<void(ChunkContext&)>;
// Returns the next chunk, or an empty one at the end. One thread calls it at a time.
using ChunkStream = std::move_only_function<Chunk()>;

struct PartitionField;

// An open input file. It must outlive its streams and chunks. Errors do not name the file.
class Table {
 public:
  virtual ~Table() = default;

  // Returns the field named `name` exactly, or else after normalize_name. Throws if several match.
  std::optional<size_t> find_field(std::string_view name) const;
  // The same, and has the field decoded. JSON always has the field, since any record can introduce a key.
  std::optional<size_t> select_field(std::string_view name);
  // The same, but only for that spelling, so that `_path` does not match `path`.
  std::optional<size_t> select_exact_field(std::string_view name);

  // Returns field_names and nested_field_names.
  std::vector<std::string> list_known_names() const;
  bool has_field(std::string_view name) const;
  // Adds a field with one value, or a null, in every row, unless the file has a field of that name that it does not
  // replace. In JSON, where any record can introduce a key, it is the value of the records without that key.
  void add_constant_field(const PartitionField& field);
  // Completes a batch that a chunk has decoded.
  void fill_constant_fields(FieldBatch& batch) const;

  // Returns all fields of the first rows, and deselects all fields. Call it before open_stream.
  FieldBatch read_sample();
  // Streams are the parts of a file that can be read independently.
  virtual size_t get_stream_count() const { return 1; }
  virtual size_t estimate_stream_memory(size_t /*stream_index*/) const { return 4 * kMiB + decompressor_size; }
  virtual ChunkStream open_stream(size_t stream_index) = 0;

  std::string format_name;
  std::vector<std::string> field_names;
  std::vector<bool> is_field_selected;
  size_t stored_field_count = 0;                // The first field_names, which the file itself has.
  std::vector<std::string> nested_field_names;  // Paths such as "a.b". select_field adds them to field_names.
  bool is_empty = false;                        // The start of the file has no rows.
  bool is_empty_interval = false;               // It has no fields either, but a flow collector wrote it.
  bool is_export_part = false;                  // Tercet wrote it.
  bool is_job_output = false;                   // Its rows come from the Python client's read_output.
  bool is_iceberg_file = false;                 // An Iceberg writer wrote it, as a data file of a table.
  bool has_field_ids = false;                   // Parquet only. Every field has one, as Iceberg requires.
  bool has_header_line = false;                 // Delimited text only.
  bool requires_line_end = false;               // Text only. A last row without one is truncated.
  bool has_header = true;                       // Otherwise the fields are named column1, column2...
  // JSON only. The fields that have a number as a string in one of the first records.
  std::set<std::string, std::less<>> quoted_number_field_names;
  // JSON only, by field index. The field receives each unselected key, at any level, whose normalized path ends so.
  std::map<size_t, std::string> sampling_key_suffixes;
  std::set<size_t> device_field_indexes;      // In JSON, their NaN is null, and an object or array is an error.
  std::set<size_t> string_field_indexes;      // The constant fields that are declared as strings.
  std::set<size_t> exact_field_indexes;       // Those of select_exact_field.
  std::set<size_t> undeclared_field_indexes;  // The stored fields that the schema of a table's log lacks.
  std::string file_name;                      // Without directories.
  std::string zeek_log_name;                  // From the #path line, or empty.
  size_t decompressor_size = 0;
  bool has_optional_fields = false;
  bool has_known_fields = false;  // False for an empty JSON array.
  bool is_delimited_text = false;
  bool is_space_separated = false;
  std::optional<double> estimated_row_size;  // In bytes of the file.
  // Delimited text only. Whether a quoted row of empty fields, or of the header's names, is a record.
  bool is_any_row_a_record = false;
  // Delimited text only. Whether the first field is free text, which may start as a comment does.
  bool has_label_in_first_field = false;
  // Delimited text only. Receives each line that may not be a row, and returns true if it belongs to a trailer.
  std::function<bool(std::span<const std::string_view>)> read_trailer_line;

 protected:
  void set_field_names(std::vector<std::string> names);
  // Returns the first rows, without the constant fields.
  virtual FieldBatch read_first_rows() = 0;

 private:
  std::map<size_t, std::optional<std::string>> constant_fields_;  // By field index.
  std::set<size_t> fallback_field_indexes_;  // The constant fields that a record's own key overrides.
};

// Returns the indexes of the `field_names` that equal `name` after normalize_name.
std::vector<size_t> match_field_name(std::span<const std::string> field_names, std::string_view name);

}  // namespace tercet
