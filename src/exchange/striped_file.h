#pragma once

#include "exchange/scratch_file.h"
#include "rpc/server.h"

namespace tercet {

// A scratch file whose consecutive *stripes* take turns among the files of several disks. One with fewer
// stripes than disks has a file for each stripe.
struct StripedFile {
  // With one file, there is one stripe.
  static constexpr uint64_t kUnstripedBytes = UINT64_MAX / 2;

  std::vector<std::shared_ptr<ScratchFile>> files;
  uint64_t stripe_bytes = kUnstripedBytes;
};

// Holds a descriptor of each file of a StripedFile that it has read. Not thread-safe.
class StripeReader {
 public:
  // Bytes of one of the files.
  struct Extent : FileExtent {
    ScratchFile* scratch_file = nullptr;
  };

  explicit StripeReader(const StripedFile& file) : file_(file), open_files_(file.files.size()) {}

  // Returns the pieces of a range, in order.
  std::vector<Extent> map_range(uint64_t offset, uint64_t size);
  void read_at(uint64_t offset, MutableByteSpan output);

 private:
  const StripedFile& file_;
  std::vector<std::shared_ptr<const File>> open_files_;
};

// Writes to all of `open_files`, the files of a StripedFile, in parallel.
void write_stripes(std::span<const std::shared_ptr<File>> open_files, uint64_t stripe_bytes, uint64_t offset,
                   ByteSpan bytes);

}  // namespace tercet
