#include "sketch/counter_partial.h"

#include "record/codec.h"

namespace tercet {
namespace {

constexpr size_t kMaxRunBytes =
    2 * kMaxVarintBytes + std::max(get_max_encoded_size(kDenseRunSize), kSparseRunSize* kMaxVarintBytes);
static_assert(kMaxRunBytes <= kMaxPartialBytes);

}  // namespace

void CounterEncoder::start_run(size_t first_index, bool is_dense) {
  const bool is_in_slice = first_index < (partition_ + 1) * slice_size_;
  if (!is_in_slice || output_ > buffer_.end() - kMaxRunBytes) send_partials();
  if (!is_in_slice) partition_ = first_index / slice_size_;
  output_ = write_varint(2 * (first_index - partition_ * slice_size_) + (is_dense ? 1 : 0), output_);
}

void CounterEncoder::finish_sparse_run() {
  uint64_t mask = std::exchange(mask_, 0);
  if (mask == 0) return;
  start_run(first_index_, false);
  for (output_ = write_varint(mask, output_); mask != 0; mask &= mask - 1)
    output_ = write_varint(values_[std::countr_zero(mask)], output_);
}

void CounterEncoder::add_dense_run(size_t first_index, std::span<const Word> words) {
  finish_sparse_run();
  start_run(first_index, true);
  output_ = write_varint(words.size(), output_);
  output_ += encode_words(words, output_);
}

void CounterEncoder::add_counter(size_t index, Uint128 value) {
  if (value == 0) return;
  // A slice's size is a multiple of kSparseRunSize, unless it is the only one.
  if (index / kSparseRunSize != first_index_ / kSparseRunSize) finish_sparse_run();
  if (mask_ == 0) first_index_ = index;
  mask_ |= uint64_t{1} << (index - first_index_);
  values_[index - first_index_] = value;
}

void CounterEncoder::send_partials() {
  finish_sparse_run();
  if (output_ != buffer_.data()) sink_(partition_, {buffer_.data(), std::exchange(output_, buffer_.data())});
}

void encode_counters(std::span<const Uint128> counters, bool is_signed, const PartialSink& sink) {
  CounterEncoder encoder(counters.size(), sink);
  const auto get_value = [&](size_t index) {
    return is_signed ? encode_zigzag(static_cast<Int128>(counters[index])) : counters[index];
  };
  alignas(64) DenseRun words;
  for (size_t begin = 0; begin < counters.size(); begin += kDenseRunSize) {
    const size_t size = std::min(kDenseRunSize, counters.size() - begin);
    Uint128 all_bits = 0;
    size_t nonzero_count = 0;
    for (size_t index = 0; index < size; ++index) {
      const Uint128 value = get_value(begin + index);
      words[index] = static_cast<Word>(value);
      all_bits |= value;
      nonzero_count += words[index] != 0 ? 1 : 0;
    }
    if (nonzero_count * kMaxDenseInterval > size && all_bits <= INT64_MAX) {
      encoder.add_dense_run(begin, {words.data(), size});
      continue;
    }
    for (size_t index = begin; all_bits != 0 && index < begin + size; ++index) {
      if (counters[index] != 0) encoder.add_counter(index, get_value(index));
    }
  }
  encoder.send_partials();
}

void add_counter_partial(ByteSpan partial, bool is_signed, std::span<Uint128> counters) {
  while (!partial.empty()) {
    const Uint128 header = read_varint(partial);
    const auto select_counters = [&](Uint128 count) {
      if (count == 0 || count > kDenseRunSize || header / 2 + count > counters.size()) {
        throw_error(ErrorCode::kCorrupt, "sketch partial does not fit a slice of {} counters", counters.size());
      }
      return counters.subspan(header / 2, count);
    };
    if (header % 2 == 1) {
      const std::span<Uint128> run = select_counters(read_varint(partial));
      alignas(64) DenseRun words;
      partial = partial.subspan(decode_words(partial, run.size(), words.data()));
      for (size_t index = 0; index < run.size(); ++index) {
        const Word word = words[index];
        run[index] += static_cast<int64_t>(is_signed ? word >> 1 ^ -(word & 1) : word);
      }
      continue;
    }
    auto mask = static_cast<uint64_t>(read_varint(partial));
    for (const std::span<Uint128> run = select_counters(std::bit_width(mask)); mask != 0; mask &= mask - 1) {
      const Uint128 value = read_varint(partial);
      run[std::countr_zero(mask)] += is_signed ? static_cast<Uint128>(decode_zigzag(value)) : value;
    }
  }
}

}  // namespace tercet
