#include "base/hash.h"

#include <immintrin.h>
#include <sys/random.h>

#include "base/error.h"

// These macros make xxhash.h define its AVX2 and AVX-512 kernels beside the baseline's.
#define XXH_INLINE_ALL
#define XXH_X86DISPATCH
#define XXH_DISPATCH_AVX2 1
#define XXH_DISPATCH_AVX512 1
#define XXH_TARGET_AVX2 __attribute__((target("avx2")))
#define XXH_TARGET_AVX512 __attribute__((target("avx512f")))
#include <xxhash.h>

namespace tercet {
namespace {

XXH_TARGET_AVX512 uint64_t hash_long_input_avx512(ByteSpan bytes, uint64_t seed) {
  return XXH3_hashLong_64b_withSeed_internal(bytes.data(), bytes.size(), seed, XXH3_accumulate_avx512,
                                             XXH3_scrambleAcc_avx512, XXH3_initCustomSecret_avx512);
}

XXH_TARGET_AVX2 uint64_t hash_long_input_avx2(ByteSpan bytes, uint64_t seed) {
  return XXH3_hashLong_64b_withSeed_internal(bytes.data(), bytes.size(), seed, XXH3_accumulate_avx2,
                                             XXH3_scrambleAcc_avx2, XXH3_initCustomSecret_avx2);
}

}  // namespace

uint64_t hash_bytes(ByteSpan bytes, uint64_t seed) {
  if (bytes.size() > XXH3_MIDSIZE_MAX) {
    if (__builtin_cpu_supports("avx512f")) return hash_long_input_avx512(bytes, seed);
    if (__builtin_cpu_supports("avx2")) return hash_long_input_avx2(bytes, seed);
  }
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t generate_random_bits() {
  uint64_t bits = 0;
  check_invariant(getrandom(&bits, sizeof(bits), 0) == sizeof(bits), "getrandom failed");
  return bits;
}

std::string generate_random_id() { return format_text("{:016x}", generate_random_bits()); }

}  // namespace tercet
