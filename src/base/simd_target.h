#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/result.h"

// Kernels use Highway's headers, but not its library or its dispatch: loading libhwy 1.0 calibrates
// a timer, which costs every process 8 ms of CPU time.

namespace nearcut {

/// `scalar` is the compiler's baseline. Each target is better than the one before it.
enum class SimdTarget : std::uint8_t { scalar, avx2, avx512 };

inline constexpr std::array kSimdTargets = {SimdTarget::scalar, SimdTarget::avx2,
                                            SimdTarget::avx512};

[[nodiscard]] std::string_view get_simd_target_name(SimdTarget target);

/// Returns the best instruction set that the processor and the limit allow.
[[nodiscard]] SimdTarget get_simd_target();

void set_simd_target_limit(SimdTarget limit);

/// Sets the limit from the environment variable NEARCUT_SIMD_TARGET, unless that is empty.
[[nodiscard]] Status apply_simd_target_variable();

template <typename Function>
[[nodiscard]] Function* select_kernel(Function* scalar, std::type_identity_t<Function*> avx2,
                                      std::type_identity_t<Function*> avx512) {
  Function* kernel = std::array{scalar, avx2, avx512}[static_cast<std::size_t>(get_simd_target())];
  return kernel != nullptr ? kernel : scalar;
}

}  // namespace nearcut

/// Evaluates to the variant of a function in namespace HWY_NAMESPACE for get_simd_target().
#define NEARCUT_DISPATCH(function)                                                    \
  ::nearcut::select_kernel(&HWY_STATIC_DISPATCH(function), HWY_CHOOSE_AVX2(function), \
                           HWY_CHOOSE_AVX3(function))
