#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// Returns the lower-case names of the compiled instruction sets, best first. On x86 they are
/// "avx512", "avx2" and "scalar".
[[nodiscard]] std::vector<std::string> list_simd_targets();

/// Returns the instruction set that kernels use.
[[nodiscard]] std::string get_simd_target();

/// Excludes the instruction sets that are better than `name`. No kernel may be running.
[[nodiscard]] Status limit_simd_target(std::string_view name);

/// Applies the environment variable NEARCUT_SIMD_TARGET, once per process. Thread-safe.
[[nodiscard]] Status initialize_simd_target();

}  // namespace nearcut
