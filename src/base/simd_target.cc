#include "base/simd_target.h"

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "base/text.h"

namespace nearcut {
namespace {

std::atomic<SimdTarget> target_limit = kSimdTargets.back();

SimdTarget detect_simd_target() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("x86-64-v4")) {
    return SimdTarget::avx512;
  }
  if (__builtin_cpu_supports("x86-64-v3")) {
    return SimdTarget::avx2;
  }
#endif
  return SimdTarget::scalar;
}

}  // namespace

std::string_view get_simd_target_name(SimdTarget target) {
  return std::array{"scalar", "avx2", "avx512"}[static_cast<std::size_t>(target)];
}

SimdTarget get_simd_target() {
  static const SimdTarget supported_target = detect_simd_target();
  return std::min(supported_target, target_limit.load(std::memory_order_relaxed));
}

void set_simd_target_limit(SimdTarget limit) { target_limit = limit; }

Status apply_simd_target_variable() {
  const char* value = std::getenv("NEARCUT_SIMD_TARGET");
  if (value == nullptr || *value == '\0') {
    return {};
  }
  std::vector<std::string> names;
  for (const SimdTarget target : kSimdTargets) {
    names.emplace_back(get_simd_target_name(target));
  }
  const std::optional<std::size_t> index = find_name(names, value);
  if (!index) {
    return make_error(ErrorCode::failed_precondition,
                      "unknown NEARCUT_SIMD_TARGET '{}'; valid targets: {}", value,
                      join_names(names));
  }
  set_simd_target_limit(kSimdTargets[*index]);
  return {};
}

}  // namespace nearcut
