#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "base/simd_target.h"

namespace nearcut {

/// Calls `function` with the kernels limited to each supported instruction set in turn.
inline void for_each_simd_target(const std::function<void()>& function) {
  const SimdTarget best_target = get_simd_target();
  for (const SimdTarget target : kSimdTargets) {
    if (target <= best_target) {
      SCOPED_TRACE(get_simd_target_name(target));
      set_simd_target_limit(target);
      function();
    }
  }
}

}  // namespace nearcut
