// The encoded form of a slice of sketch counters.
//
// A partial is a sequence of runs. Each starts with a varint: twice the index of its first counter in the slice, plus 1
// if the run is dense. A dense run continues with its length (a varint) and its counters as a word array. A sparse run
// continues with a mask of its non-zero counters, and their values (all varints). Signed values are in zigzag form.
#pragma once

#include <array>

#include "base/memory.h"
#include "sketch/records.h"

namespace tercet {

inline constexpr size_t kDenseRunSize = 1024;
inline constexpr size_t kSparseRunSize = 64;
// A run is dense if more than one in this many counters is not zero.
inline constexpr size_t kMaxDenseInterval = 16;
using DenseRun = std::array<Word, kDenseRunSize + kArrayPaddingBytes / sizeof(Word)>;

// Encodes counters, in ascending order of their index. Each slice of `slice_size` counters is a partition.
class CounterEncoder {
 public:
  // `sink` must outlive the encoder.
  CounterEncoder(size_t slice_size, const PartialSink& sink) : slice_size_(slice_size), sink_(sink) {}

  // `words` are part of a DenseRun, within one slice, and at most INT64_MAX.
  void add_dense_run(size_t first_index, std::span<const Word> words);
  void add_counter(size_t index, Uint128 value);
  void send_partials();

 private:
  void start_run(size_t first_index, bool is_dense);
  void finish_sparse_run();

  const size_t slice_size_;
  const PartialSink& sink_;
  size_t partition_ = 0;
  std::array<uint8_t, kMaxPartialBytes> buffer_;
  uint8_t* output_ = buffer_.data();
  // The open sparse run.
  size_t first_index_ = 0;
  uint64_t mask_ = 0;
  std::array<Uint128, kSparseRunSize> values_;
};

// Encodes one slice. Signed counters are in two's complement.
void encode_counters(std::span<const Uint128> counters, bool is_signed, const PartialSink& sink);
// Adds a partial to the counters of its slice. May read kArrayPaddingBytes past `partial`. Throws kCorrupt.
void add_counter_partial(ByteSpan partial, bool is_signed, std::span<Uint128> counters);

}  // namespace tercet
