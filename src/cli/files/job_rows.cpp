#include "cli/files/job_rows.h"

#include "cli/terminal.h"
#include "client/row_reader.h"
#include "formats/output/csv_encoder.h"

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

}  // namespace

void print_stored_rows(ClusterClient& cluster, const std::string& job_id, std::optional<int64_t> submit_unix_ms) {
  CsvPrinter printer;
  read_stored_rows(cluster, job_id, submit_unix_ms, printer);
}

bool print_streamed_rows(ClusterClient& cluster, const std::string& batch_id) {
  CsvPrinter printer;
  return read_streamed_rows(cluster, batch_id, printer);
}

}  // namespace tercet
