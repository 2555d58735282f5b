// Splitters are ascending packed rows. Range r holds the rows that are at least splitter r - 1 and below splitter r.
#pragma once

#include "sort/block_builder.h"
#include "sort/external_sorter.h"
#include "sort/row_layout.h"

namespace tercet {

inline constexpr size_t kMaxRangeCount = size_t{1} << 19;

// Reads all `sample_count` records of `sample`, and returns the splitters that divide them evenly into `range_count`
// ranges, at most one per record. Each splitter keeps only the leading bits that separate it from the record before.
Array<Word> select_splitters(MemoryBudget& budget, const RowLayout& layout, ExternalSorter& sample,
                             uint64_t sample_count, size_t range_count, const BlockSink& inspect_block = {});

// Returns, compressed, the splitters of `range_count` ranges that are unions of the ranges of `splitters`.
Bytes encode_splitters(MemoryBudget& budget, std::span<const Word> splitters, size_t stride, size_t range_count);

// Returns what select_splitters and encode_splitters together charge to their budget.
size_t get_splitter_selection_bytes(size_t stride, size_t range_count);

// Throws kCorrupt unless `encoded_splitters` holds the ascending splitters of `range_count` ranges. Temporarily charges
// twice the result's size.
Array<Word> decode_splitters(MemoryBudget& budget, ByteSpan encoded_splitters, size_t stride, size_t range_count);

}  // namespace tercet
