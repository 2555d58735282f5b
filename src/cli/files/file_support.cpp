#include "cli/file_support.h"

#include "formats/output/record_writer.h"

namespace tercet {

const FileSupport& load_file_support() {
  static const FileSupport support{[](std::string_view name) { parse_output_format(name); },
                                   export_batch,
                                   check_batch_exports,
                                   read_published_options,
                                   describe_previous_exports,
                                   print_stored_rows,
                                   print_streamed_rows,
                                   encode_parquet_table};
  return support;
}

}  // namespace tercet
