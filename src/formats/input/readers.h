// One function per file format. Each throws kInvalidInput if the start of the file is invalid.
#pragma once

#include "formats/input/byte_stream.h"
#include "formats/input/device_name_registry.h"
#include "formats/input/dialect.h"
#include "formats/input/input_files.h"

namespace tercet {

// Opens `file` in the format that `options` names or that its first bytes identify. A file without a header
// and rows gives a table without streams.
std::unique_ptr<Table> open_table(const InputFile& file, const InputOptions& options,
                                  const HeaderPredicate& is_known_header, std::atomic<uint64_t>& progress_bytes,
                                  DeviceNameRegistry& device_names);

std::unique_ptr<Table> open_delimited_table(std::shared_ptr<ByteStream> stream, const InputOptions& options,
                                            const std::function<TextLayout(std::string_view head)>& detect_layout);
// Objects in an array, one per line, or concatenated.
std::unique_ptr<Table> open_json_table(std::shared_ptr<ByteStream> stream, const InputOptions& options);
std::unique_ptr<Table> open_parquet_table(ByteStream& stream, const InputOptions& options,
                                          std::atomic<uint64_t>& progress_bytes);
// The Arrow IPC stream and file formats.
std::unique_ptr<Table> open_ipc_table(std::shared_ptr<ByteStream> stream);
// The values of the bytes(N) columns of `schema` back to back, as in the Sort Benchmark.
std::unique_ptr<Table> open_raw_table(std::shared_ptr<ByteStream> stream, const Schema& schema);
// The output of `show lldp neighbors` on Cisco switches, with its prompt.
std::unique_ptr<Table> open_lldp_table(ByteStream& stream, const InputOptions& options,
                                       DeviceNameRegistry& device_names);

}  // namespace tercet
