#include "sort/row_layout.h"

#include "base/error.h"
#include "base/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sort/row_layout.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

// Rows are converted through a tile in L1: a window of row words of kTileRowCount rows, one array per word.
constexpr size_t kTileVectorCount = 8;
constexpr size_t kTileRowCount = kTileVectorCount * kLaneCount;
using TileWord = Word[kTileRowCount];
constexpr size_t kPrefetchRowCount = 64;

[[noreturn]] HWY_NOINLINE void throw_out_of_bounds(const RowField& field) {
  throw_error(ErrorCode::kInternal, "word {} of a record is outside its bounds [{}, {}]", field.record_word,
              field.bounds.minimum, field.bounds.maximum);
}

// Transposes a square matrix.
HWY_INLINE void transpose_vectors([[maybe_unused]] WordVector (&vectors)[kLaneCount]) {
#if HWY_TARGET == HWY_AVX2
  const WordVector first_evens = hn::InterleaveLower(kWordTag, vectors[0], vectors[1]);
  const WordVector first_odds = hn::InterleaveUpper(kWordTag, vectors[0], vectors[1]);
  const WordVector second_evens = hn::InterleaveLower(kWordTag, vectors[2], vectors[3]);
  const WordVector second_odds = hn::InterleaveUpper(kWordTag, vectors[2], vectors[3]);
  vectors[0] = hn::ConcatLowerLower(kWordTag, second_evens, first_evens);
  vectors[1] = hn::ConcatLowerLower(kWordTag, second_odds, first_odds);
  vectors[2] = hn::ConcatUpperUpper(kWordTag, second_evens, first_evens);
  vectors[3] = hn::ConcatUpperUpper(kWordTag, second_odds, first_odds);
#elif HWY_TARGET != HWY_SCALAR
#pragma GCC unroll 8
  for (size_t step = 1; step < kLaneCount; step *= 2) {
    WordVector shuffled[kLaneCount];
#pragma GCC unroll 8
    for (size_t index = 0; index < kLaneCount / 2; ++index) {
      shuffled[2 * index] = hn::InterleaveWholeLower(kWordTag, vectors[index], vectors[index + kLaneCount / 2]);
      shuffled[2 * index + 1] = hn::InterleaveWholeUpper(kWordTag, vectors[index], vectors[index + kLaneCount / 2]);
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < kLaneCount; ++index) vectors[index] = shuffled[index];
  }
#endif
}

// Packs the fields of one row word. Bits of a record word that belong to another row word are shifted out.
template <bool kIsFull>
HWY_INLINE void pack_word(std::span<const RowField> fields, const Word* const* words, size_t first_row,
                          size_t row_count, Word* output) {
  const hn::Repartition<uint32_t, WordTag> half_tag;
  WordVector packed[kTileVectorCount];
#pragma GCC unroll 8
  for (WordVector& vector : packed) vector = hn::Zero(kWordTag);
  for (const RowField& field : fields) {
    const Word* values = words[field.record_word] + first_row;
    const WordVector minimum = hn::Set(kWordTag, field.bounds.minimum);
    const auto limits = hn::BitCast(half_tag, hn::Set(kWordTag, field.half_limits));
    auto maximum = limits;
    const auto pack_vectors = [&](auto shift_bits) HWY_ATTR {
#pragma GCC unroll 8
      for (size_t index = 0; index < kTileVectorCount; ++index) {
        const size_t row = index * kLaneCount;
        if (!kIsFull && row >= row_count) break;
        const WordVector offsets =
            kIsFull ? hn::Sub(hn::LoadU(kWordTag, values + row), minimum)
                    : hn::IfThenElseZero(hn::FirstN(kWordTag, row_count - row),
                                         hn::Sub(hn::LoadN(kWordTag, values + row, row_count - row), minimum));
        maximum = hn::Max(maximum, hn::BitCast(half_tag, offsets));
        packed[index] = hn::Or(packed[index], shift_bits(offsets));
      }
    };
    const WordVector shift = hn::Set(kWordTag, field.record_shift + field.row_shift);
    if (field.record_shift > 0) {
      pack_vectors([&](WordVector offsets) HWY_ATTR { return hn::Shr(offsets, shift); });
    } else {
      pack_vectors([&](WordVector offsets) HWY_ATTR { return hn::Shl(offsets, shift); });
    }
    if (!hn::AllTrue(half_tag, hn::Eq(maximum, limits))) throw_out_of_bounds(field);
  }
#pragma GCC unroll 8
  for (size_t index = 0; index < kTileVectorCount; ++index)
    hn::Store(packed[index], kWordTag, output + index * kLaneCount);
}

template <bool kIsFull>
HWY_INLINE void store_tile(const TileWord* tile, size_t row_count, size_t stride, Word* rows) {
  for (size_t row = 0; row < row_count; row += kLaneCount) {
    WordVector vectors[kLaneCount];
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLaneCount; ++lane) vectors[lane] = hn::Load(kWordTag, tile[lane] + row);
    transpose_vectors(vectors);
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLaneCount; ++lane, rows += stride) {
      if (!kIsFull && row + lane == row_count) return;
      __builtin_prefetch(rows + kPrefetchRowCount * stride, 1);
      hn::StoreU(vectors[lane], kWordTag, rows);
    }
  }
}

template <bool kIsFull>
HWY_INLINE void pack_tile(std::span<const RowField> fields, std::span<const uint32_t> first_fields, size_t stride,
                          const Word* const* words, size_t first_row, size_t row_count, TileWord* tile, Word* rows) {
  // The last vector of a row overhangs the next row, so the vectors are stored from last to first.
  for (size_t word = first_fields.size() - 1; word-- > 0;) {
    pack_word<kIsFull>(fields.subspan(first_fields[word], first_fields[word + 1] - first_fields[word]), words,
                       first_row, row_count, tile[word % kLaneCount]);
    if (word % kLaneCount == 0) store_tile<kIsFull>(tile, row_count, stride, rows + word);
  }
}

void pack_rows(std::span<const RowField> fields, std::span<const uint32_t> first_fields, size_t stride,
               const Word* const* words, size_t row_count, Word* rows) {
  HWY_ALIGN TileWord tile[kLaneCount];
  for (size_t word = first_fields.size() - 1; word < kLaneCount; ++word) std::ranges::fill(tile[word], 0);
  if (row_count < kTileRowCount) return pack_tile<false>(fields, first_fields, stride, words, 0, row_count, tile, rows);
  for (size_t next_row = 0; next_row < row_count; next_row += kTileRowCount) {
    // The last tile overlaps its predecessor.
    const size_t row = std::min(next_row, row_count - kTileRowCount);
    pack_tile<true>(fields, first_fields, stride, words, row, kTileRowCount, tile, rows + row * stride);
  }
}

// Loads kWordCount words of kTileRowCount rows, and prefetches those of `later_indexes`. Unless `kIsAligned`, they can
// straddle two cache lines.
template <size_t kWordCount, bool kIsAligned>
HWY_INLINE void load_tile(const Word* rows, size_t stride, const uint32_t* indexes, const uint32_t* later_indexes,
                          TileWord* tile) {
  const hn::CappedTag<Word, kWordCount> load_tag;
  for (size_t row = 0; row < kTileRowCount; row += kLaneCount) {
    const Word* windows[kLaneCount];
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const Word* later_row = rows + later_indexes[row + lane] * stride;
      prefetch_to_second_level(later_row);
      if (!kIsAligned) prefetch_to_second_level(later_row + kWordCount - 1);
      windows[lane] = rows + indexes[row + lane] * stride;
    }
#pragma GCC unroll 8
    for (size_t word = 0; word < kWordCount; word += kLaneCount) {
      WordVector vectors[kLaneCount];
#pragma GCC unroll 8
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        vectors[lane] = hn::ResizeBitCast(kWordTag, hn::LoadU(load_tag, windows[lane] + word));
      }
      transpose_vectors(vectors);
#pragma GCC unroll 8
      for (size_t lane = 0; lane < std::min(kLaneCount, kWordCount); ++lane) {
        hn::Store(vectors[lane], kWordTag, tile[word + lane] + row);
      }
    }
  }
}

// Restores a record word from its last field, in `words`, and from the field before if it has two.
HWY_INLINE void unpack_word(const RowField& field, const TileWord* words, Word* output) {
  const WordVector minimum = hn::Set(kWordTag, field.bounds.minimum);
  const WordVector mask = hn::Set(kWordTag, field.record_mask);
  const WordVector shift = hn::Set(kWordTag, field.row_shift);
  const auto unpack_vectors = [&](auto add_high_bits) HWY_ATTR {
#pragma GCC unroll 8
    for (size_t row = 0; row < kTileRowCount; row += kLaneCount) {
      const WordVector bits = add_high_bits(hn::Shr(hn::Load(kWordTag, words[0] + row), shift), row);
      hn::Store(hn::Add(hn::And(bits, mask), minimum), kWordTag, output + row);
    }
  };
  if (!field.is_continuation) return unpack_vectors([](WordVector bits, size_t) HWY_ATTR { return bits; });
  const WordVector high_shift = hn::Set(kWordTag, 64 - field.row_shift);
  unpack_vectors([&](WordVector bits, size_t row)
                     HWY_ATTR { return hn::Or(bits, hn::Shl(hn::Load(kWordTag, words[-1] + row), high_shift)); });
}

void unpack_rows(std::span<const RowField> fields, size_t stride, const Word* rows, std::span<const uint32_t> indexes,
                 size_t row_count, Block& output) {
  HWY_ALIGN TileWord tile[1 + kWindowWordCount];  // The first is the row word before the others.
  uint32_t padded_indexes[kTileRowCount];
  for (size_t row = 0; row < row_count; row += kTileRowCount) {
    const uint32_t* tile_indexes = indexes.data() + row;
    const uint32_t* later_indexes = tile_indexes + kPrefetchRowCount;
    if (row + kTileRowCount + kPrefetchRowCount > indexes.size()) {
      const bool is_last = row + kTileRowCount > indexes.size();
      const auto rest = indexes.subspan(is_last ? row : std::min(row + kPrefetchRowCount, indexes.size()));
      std::ranges::fill(padded_indexes, indexes.back());
      std::ranges::copy(rest, padded_indexes);
      later_indexes = padded_indexes;
      if (is_last) tile_indexes = padded_indexes;
    }
    for (auto field = fields.begin(); field != fields.end();) {
      const size_t first_word = field->row_word / kWindowWordCount * kWindowWordCount;
      if (field->is_continuation) hwy::CopyBytes<sizeof(TileWord)>(tile[kWindowWordCount], tile[0]);
      if (stride % kWindowWordCount == 0) {
        load_tile<kWindowWordCount, true>(rows + first_word, stride, tile_indexes, later_indexes, tile + 1);
      } else if (stride - first_word <= 2) {
        load_tile<2, false>(rows + first_word, stride, tile_indexes, later_indexes, tile + 1);
      } else if (stride - first_word <= 4) {
        load_tile<4, false>(rows + first_word, stride, tile_indexes, later_indexes, tile + 1);
      } else {
        load_tile<kWindowWordCount, false>(rows + first_word, stride, tile_indexes, later_indexes, tile + 1);
      }
      for (; field != fields.end() && field->row_word < first_word + kWindowWordCount; ++field) {
        if (field->record_shift > 0) continue;
        unpack_word(*field, tile + 1 + field->row_word - first_word,
                    output.get_mutable_words(field->record_word) + row);
      }
    }
  }
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

// Leaves room for the words that a job adds to a record.
constexpr size_t kMaxWordCount = 2 * kMaxRecordWordCount + 16;

HWY_EXPORT(pack_rows);
HWY_EXPORT(unpack_rows);

RowLayout::RowLayout(std::span<const WordBounds> bounds, size_t payload_word_count) {
  check_invariant(bounds.size() <= kMaxWordCount, "word_count={} exceeds {}", bounds.size(), kMaxWordCount);
  const size_t key_word_count = bounds.size() - payload_word_count;
  uint32_t row_word = 0;
  int free_bit_count = 64;
  for (uint32_t word = 0; word < key_word_count; ++word) {
    const Word max_offset = bounds[word].maximum - bounds[word].minimum;
    int remaining_bit_count = std::bit_width(max_offset);
    const auto record_mask = static_cast<Word>((Uint128{1} << remaining_bit_count) - 1);
    bool is_continuation = false;
    do {
      if (free_bit_count == 0 && remaining_bit_count > 0) {
        ++row_word;
        free_bit_count = 64;
      }
      const int bit_count = std::min(remaining_bit_count, free_bit_count);
      remaining_bit_count -= bit_count;
      free_bit_count -= bit_count;
      fields_.push_back({.record_word = word,
                         .row_word = row_word,
                         .record_shift = remaining_bit_count,
                         .row_shift = free_bit_count % 64,
                         .record_mask = record_mask,
                         .half_limits = max_offset > UINT32_MAX ? max_offset | UINT32_MAX : max_offset,
                         .bounds = bounds[word],
                         .is_continuation = std::exchange(is_continuation, true)});
    } while (remaining_bit_count > 0);
  }
  // A row of 8 words never straddles a cache line, which is worth a zero word at the end of the key.
  if (row_word + 2 + payload_word_count == kWindowWordCount) ++row_word;
  key_stride_ = row_word + 1;
  for (uint32_t word = key_word_count; word < bounds.size(); ++word) {
    fields_.push_back({.record_word = word, .row_word = ++row_word, .record_mask = ~Word{0}});
  }
  for (uint32_t word = 0; word <= row_word + 1; ++word) {
    first_fields_.push_back(std::ranges::lower_bound(fields_, word, {}, &RowField::row_word) - fields_.begin());
  }
  stride_ = row_word + 1;
}

void RowLayout::pack_rows(BlockView& block, size_t first_row, size_t row_count, Word* rows) const {
  std::array<const Word*, kMaxWordCount> words;
  for (size_t word = 0; word <= fields_.back().record_word; ++word) words[word] = block.get_words(word) + first_row;
  HWY_DYNAMIC_DISPATCH(pack_rows)(fields_, first_fields_, stride_, words.data(), row_count, rows);
}

void RowLayout::unpack_rows(const Word* rows, std::span<const uint32_t> indexes, size_t row_count,
                            Block& output) const {
  const auto end = std::ranges::lower_bound(fields_, output.get_word_count(), {}, &RowField::record_word);
  HWY_DYNAMIC_DISPATCH(unpack_rows)({fields_.begin(), end}, stride_, rows, indexes, row_count, output);
  output.set_row_count(row_count);
}

}  // namespace tercet
#endif
