#include "sketch/heavy_threshold.h"

#include <limits>

#include "base/format.h"
#include "record/literal.h"
#include "sketch/bounds.h"

namespace tercet {

Int128 compute_heavy_threshold(double phi, Int128 total_weight) {
  using boost::multiprecision::cpp_int;
  if (total_weight <= 0) return std::numeric_limits<Int128>::max();
  const Decimal decimal = parse_decimal(format_text("{}", phi)).value();
  cpp_int denominator = 1;
  for (int64_t exponent = decimal.exponent; exponent < 0; ++exponent) denominator *= 10;
  const cpp_int threshold = (cpp_int(std::stoull(decimal.digits)) * total_weight + denominator - 1) / denominator;
  return threshold.convert_to<Int128>();
}

}  // namespace tercet
