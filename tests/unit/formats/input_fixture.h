#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <mutex>

#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "formats/input/input_reader.h"
#include "record/value.h"

namespace tercet {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using Records = std::vector<std::string>;

// Parses "name:type name:type".
inline Schema make_schema(std::string_view text) {
  Schema schema;
  for (const std::string& column : split_names(text, ' ')) {
    const auto parts = split_names(column, ':');
    schema.columns.push_back({parts[0], parse_column_type(parts[1])});
  }
  return schema;
}

// Returns each row as its values and sign, separated by '|'.
inline Records format_records(const Schema& schema, Block& block) {
  Records records(block.get_row_count());
  for (size_t row = 0; row < records.size(); ++row) {
    for (size_t index = 0; index < schema.columns.size(); ++index) {
      std::vector<Word> words;
      for (const uint32_t word : schema.list_words(index)) words.push_back(block.get_words(word)[row]);
      append_value_text(schema.columns[index].type, words, records[row]);
      records[row] += '|';
    }
    records[row] += block.get_words(schema.get_sign_word())[row] == 1 ? '+' : '-';
  }
  return records;
}

class InputTest : public testing::Test {
 protected:
  InputTest() { create_directory(directory); }
  ~InputTest() override { remove_all(directory); }

  std::string write_input(std::string_view content, const std::string& name = "input") {
    create_directories((directory / name).parent_path());
    File::create_file(directory / name).write_at(0, view_bytes(content));
    return directory / name;
  }

  Records read_paths(const std::vector<std::string>& paths, size_t thread_count = 1) {
    options.paths = paths;
    if (options.dataset_timezone.empty()) options.dataset_timezone = "UTC";  // The host may have any zone.
    InputReader reader(options);
    schema = reader.get_schema();
    Records records;
    std::mutex mutex;
    report = reader.read_blocks(thread_count, [&](Block& block, size_t) {
      const Records block_records = format_records(schema, block);
      const std::scoped_lock lock(mutex);
      records.append_range(block_records);
    });
    EXPECT_EQ(report.record_count, records.size());
    return records;
  }

  Records read_text(std::string_view content, size_t thread_count = 1) {
    return read_paths({write_input(content)}, thread_count);
  }

  std::string read_error(std::string_view content, size_t thread_count = 1) {
    try {
      read_text(content, thread_count);
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kInvalidInput);
      return error.what();
    }
    return "no error";
  }

  const Path directory = std::filesystem::temp_directory_path() / ("input_test-" + generate_random_id());
  InputOptions options;
  Schema schema;
  InputReport report;
};

}  // namespace tercet
