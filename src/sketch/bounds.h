// Arithmetic that the estimators share. Results must not depend on the CPU, so it uses no transcendental function.
#pragma once

#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>

#include "base/types.h"

namespace tercet {

using Uint256 = boost::multiprecision::uint256_t;

// Returns an upper bound on ln(value), at most 0.08 above it, for `value` >= 1.
inline double bound_logarithm(double value) {
  int exponent = 0;
  const double mantissa = std::frexp(value, &exponent);
  // The tangent of the concave logarithm at ln(2), rounded up.
  return exponent * 0.69314719 + mantissa / 0.69314718 - 1.36651292;
}

// An estimate, and an interval that contains the true value with the job's confidence.
struct Estimate {
  Uint256 value;
  Uint256 lower_bound;
  Uint256 upper_bound;
  bool is_exact = false;  // If so, only a hash collision can make it wrong.
};

inline Estimate make_exact_estimate(const Uint256& value) {
  return {.value = value, .lower_bound = value, .upper_bound = value, .is_exact = true};
}

// Bounds the probability that any two of `key_count` keys agree in all 126 bits of their hash.
inline double bound_collision_probability(double key_count) { return std::ldexp(key_count * key_count, -127); }

// Returns the true values of which `value` is within a factor 1 ± `epsilon`.
inline Estimate make_relative_estimate(const Uint256& value, double epsilon) {
  const auto approximation = value.convert_to<double>();
  return {value, std::min(value, Uint256(std::floor(approximation / (1 + epsilon)))),
          std::max(value, Uint256(std::ceil(approximation / (1 - epsilon))))};
}

}  // namespace tercet
