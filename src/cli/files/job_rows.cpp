#include "cli/files/job_rows.h"

#include "cli/terminal.h"
#include "client/row_reader.h"
#include "formats/output/csv_encoder.h"
#include "record/term.h"

namespace tercet {
namespace {

class CsvPrinter final : public RowSink {
 public:
  void set_columns(std::vector<OutputColumn> columns) override {
    encoder_ = CsvEncoder(std::move(columns));
    unwritten_header_ = encoder_.format_header();
  }
  bool append_row(std::span<const Word> row) override {
    encoder_.append_record(row);
    return !encoder_.is_buffer_full() || flush_lines();
  }
  bool finish_part() override { return flush_lines(); }

 private:
  bool flush_lines() {
    return try_write_to_stdout(std::exchange(unwritten_header_, {})) && try_write_to_stdout(encoder_.take_lines());
  }

  CsvEncoder encoder_{std::vector<OutputColumn>()};
  std::string unwritten_header_;
};

class GroupedRowCollector final : public RowSink {
 public:
  GroupedRowCollector(const Json& group_by, size_t max_row_count)
      : group_by_(group_by), max_row_count_(max_row_count) {}

  void set_columns(std::vector<OutputColumn> columns) override {
    for (const OutputColumn& column : columns) {
      terms_.push_back({.column_index = static_cast<uint32_t>(schema_.columns.size())});
      schema_.columns.push_back({column.name, column.type});
    }
    // A masked address keeps its column's name and type, and in JSON has its prefix length.
    for (size_t index = 0; const Json& text : group_by_) {
      const TypeKind kind = columns.at(index).type.kind;
      if (kind == TypeKind::kIp || kind == TypeKind::kIpv4)
        terms_[index] = parse_term(schema_, {}, text.get<std::string>());
      ++index;
    }
  }

  bool append_row(std::span<const Word> row) override {
    Json& object = rows_.emplace_back();
    for (const ColumnTerm& term : terms_) {
      const auto& [name, type] = schema_.columns[term.column_index];
      object[name] = format_term_value(schema_, {}, term, row.first(type.get_word_count()));
      row = row.subspan(type.get_word_count());
    }
    return rows_.size() < max_row_count_;
  }

  Json take_rows() { return std::move(rows_); }

 private:
  const Json& group_by_;
  size_t max_row_count_;
  Schema schema_;
  std::vector<ColumnTerm> terms_;  // One for each column.
  Json rows_ = Json::array();
};

}  // namespace

void print_stored_rows(ClusterClient& cluster, const std::string& job_id, std::optional<int64_t> submit_unix_ms) {
  CsvPrinter printer;
  read_stored_rows(cluster, job_id, submit_unix_ms, printer);
}

bool print_streamed_rows(ClusterClient& cluster, const std::string& batch_id) {
  CsvPrinter printer;
  return read_streamed_rows(cluster, batch_id, printer);
}

Json read_grouped_rows(ClusterClient& cluster, const Json& job, int64_t submit_unix_ms, size_t max_row_count) {
  GroupedRowCollector collector(job.at("parameters").at("group_by"), max_row_count);
  read_stored_rows(cluster, job.at("job_id"), submit_unix_ms, collector);
  return collector.take_rows();
}

}  // namespace tercet
