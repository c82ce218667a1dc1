#include "scan/partial_eviction.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace nearcut {
namespace {

constexpr double kUnreadShare = 0.25;
constexpr double kCheckpointShare = 0.5;
/// Admission is restricted from this part of the limit on, so that the next pack still fits.
constexpr double kFullShare = 0.9;
/// A scan that exceeds the limit keeps its first entries, instead of replacing them with equal ones
/// before its repetition reaches them.
constexpr double kAdmissionFactor = 2;
constexpr std::chrono::hours kUnreadHalfLife{2};
constexpr std::chrono::hours kReadHalfLife{24};
constexpr std::chrono::days kMaxProtectionTime{7};

struct PackClass {
  /// Scores and candidate indices. The lowest score is last.
  std::vector<std::pair<double, std::size_t>> packs;
  double cost = 0;
};

}  // namespace

EvictionPlan plan_eviction(std::span<const EvictionCandidate> candidates, double limit) {
  PackClass unread;
  PackClass read;
  PackClass checkpoints;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    const EvictionCandidate& pack = candidates[index];
    const bool is_read = pack.read_saved_bytes > 0 && pack.idle_time < kMaxProtectionTime;
    const double saved_bytes =
        is_read ? pack.read_saved_bytes * std::exp2(-pack.idle_time / kReadHalfLife)
                : pack.entry_saved_bytes * std::exp2(-pack.idle_time / kUnreadHalfLife);
    PackClass& pack_class = pack.has_checkpoints ? checkpoints : is_read ? read : unread;
    pack_class.packs.emplace_back(
        pack.has_checkpoints ? -pack.idle_time.count() : saved_bytes / std::max(pack.cost, 1.0),
        index);
    pack_class.cost += pack.cost;
  }
  const auto get_total_cost = [&] { return unread.cost + read.cost + checkpoints.cost; };
  EvictionPlan plan;
  if (get_total_cost() <= kFullShare * limit) {
    return plan;
  }
  for (PackClass* pack_class : {&unread, &read, &checkpoints}) {
    std::ranges::sort(pack_class->packs, std::greater());
  }
  const auto select_class = [&]() -> PackClass& {
    if (!unread.packs.empty() && unread.cost > kUnreadShare * limit) {
      return unread;
    }
    if (!checkpoints.packs.empty() && checkpoints.cost > kCheckpointShare * limit) {
      return checkpoints;
    }
    return !read.packs.empty() ? read : !unread.packs.empty() ? unread : checkpoints;
  };
  while (get_total_cost() > limit && !select_class().packs.empty()) {
    PackClass& pack_class = select_class();
    plan.evicted_indices.push_back(pack_class.packs.back().second);
    pack_class.cost -= candidates[pack_class.packs.back().second].cost;
    pack_class.packs.pop_back();
  }
  if (&select_class() == &unread) {
    plan.min_admitted_ratio = kAdmissionFactor * unread.packs.back().first;
  }
  return plan;
}

}  // namespace nearcut
