// The texts of write_scalar_text for many values at a time.
#pragma once

#include "record/schema.h"

namespace tercet {

// Each function takes 1 to kMaxFieldCount values. `sizes` has room for that many, and `texts` has this padding.
inline constexpr size_t kMaxFieldCount = 64;
inline constexpr size_t kFieldPaddingBytes = 64;

// write_sign_texts and try_write_short_decimals write a text every kShortTextSize characters.
inline constexpr size_t kShortTextSize = 8;
void write_sign_texts(std::span<const Word> signs, char* texts, uint16_t* sizes);
// Returns false if a value has more digits.
bool try_write_short_decimals(std::span<const Word> values, char* texts, uint16_t* sizes);

// write_time_texts and write_address_texts write a text every kMaxScalarTextSize characters.
void write_time_texts(std::span<const Word> times, char* texts, uint16_t* sizes);
void write_address_texts(std::span<const Word> high_words, const Word* low_words, char* texts, uint16_t* sizes);

}  // namespace tercet
