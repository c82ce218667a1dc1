#include "schedule/coordinator/combiner_lag.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

constexpr int kChecksPerMergeTimeout = 4;
constexpr int kMaxTimeoutDoublings = 6;

}  // namespace

Time measure_merge_lag(const HeldPartials& partials, const MergeTree& tree, Time now) {
  Time lag{};
  if (partials.size() < 2) {
    return lag;
  }
  for (const auto& [subtree, time] : partials) {
    if (const auto sibling = partials.find(get_sibling(subtree, tree)); sibling != partials.end()) {
      lag = std::max(lag, now - std::max(time, sibling->second));
    }
  }
  return lag;
}

bool CombinerReplacement::begin_check() {
  if (context_.now - check_time_ < context_.options.tuning.merge_timeout / kChecksPerMergeTimeout) {
    return false;
  }
  check_time_ = context_.now;
  return true;
}

bool CombinerReplacement::check_lag(Session& combiner, CombinerLag lag) const {
  const SchedulerTuning& tuning = context_.options.tuning;
  const int factor = 1 << std::min(replacement_count_, kMaxTimeoutDoublings);
  const bool is_stalled = lag.merge > factor * tuning.merge_timeout;
  combiner.has_stalled_merge |= is_stalled;
  // A small job has little to repeat, so it does not wait until a late node is suspected.
  return is_stalled || (is_small_ && combiner.peer->is_late && replacement_count_ == 0) ||
         (combiner.peer->is_slow &&
          std::max(lag.merge, lag.other) > factor * tuning.slow_combiner_timeout);
}

bool CombinerReplacement::reserve_replacement(const Session* successor) {
  const bool is_healthy =
      successor != nullptr && !successor->has_stalled_merge && !successor->peer->should_avoid();
  replacement_count_ += is_healthy ? 1 : 0;
  return is_healthy;
}

}  // namespace nearcut::schedule
