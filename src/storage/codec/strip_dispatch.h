#pragma once

#include "base/simd_target.h"
#include "storage/codec/strip_kernels.h"

#ifdef __x86_64__
#include "storage/codec/strip_kernels_avx512.h"
#endif

namespace nearcut::strips {

// `flatten` compiles all that `function` calls for the instruction set of its kernels.
#ifdef __x86_64__
template <typename Function>
[[NEARCUT_AVX2, gnu::flatten]] bool call_with_avx2(const Function& function) {
  return function(Avx2Kernels());
}

template <typename Function>
[[NEARCUT_AVX512_VBMI2, gnu::flatten]] bool call_with_avx512(const Function& function) {
  return function(Avx512Kernels());
}
#endif

template <typename Function>
[[gnu::noinline]] bool call_with_portable_kernels(const Function& function) {
  return function(PortableKernels());
}

/// Calls `function` with the kernels of the best instruction set.
template <typename Function>
bool call_with_kernels(const Function& function) {
#ifdef __x86_64__
  if (get_simd_target() == SimdTarget::avx512 && Avx512Kernels::is_supported()) {
    return call_with_avx512(function);
  }
  if (get_simd_target() != SimdTarget::scalar) {
    return call_with_avx2(function);
  }
#endif
  return call_with_portable_kernels(function);
}

}  // namespace nearcut::strips
