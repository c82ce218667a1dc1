#include "filters/common/simd_target.h"

#include <cstdlib>

#include "base/text.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/common/simd_target.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

namespace nearcut::HWY_NAMESPACE {
std::int64_t get_target_bit() { return HWY_TARGET; }
}  // namespace nearcut::HWY_NAMESPACE

#if HWY_ONCE
namespace nearcut {
namespace {

HWY_EXPORT(get_target_bit);

std::string get_target_name(std::int64_t target_bit) {
  return target_bit == HWY_AVX3 ? "avx512" : to_lower_case(hwy::TargetName(target_bit));
}

/// A better target has a lower bit.
std::vector<std::int64_t> list_target_bits() {
  std::vector<std::int64_t> target_bits;
  for (std::int64_t remaining = HWY_TARGETS; remaining != 0; remaining &= remaining - 1) {
    target_bits.push_back(remaining & -remaining);
  }
  return target_bits;
}

}  // namespace

std::vector<std::string> list_simd_targets() {
  std::vector<std::string> names;
  for (const std::int64_t target_bit : list_target_bits()) {
    names.push_back(get_target_name(target_bit));
  }
  return names;
}

std::string get_simd_target() { return get_target_name(HWY_DYNAMIC_DISPATCH(get_target_bit)()); }

Status limit_simd_target(std::string_view name) {
  for (const std::int64_t target_bit : list_target_bits()) {
    if (get_target_name(target_bit) == to_lower_case(trim_whitespace(name))) {
      hwy::DisableTargets(target_bit - 1);
      hwy::GetChosenTarget().Update(hwy::SupportedTargets());
      return {};
    }
  }
  return make_error(ErrorCode::failed_precondition,
                    "unknown NEARCUT_SIMD_TARGET '{}'; valid targets: {}", name,
                    join_names(list_simd_targets()));
}

Status initialize_simd_target() {
  static const Status status = [] {
    const char* name = std::getenv("NEARCUT_SIMD_TARGET");
    return limit_simd_target(name == nullptr || *name == '\0' ? list_simd_targets().front() : name);
  }();
  return status;
}

}  // namespace nearcut
#endif
