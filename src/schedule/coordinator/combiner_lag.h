#pragma once

#include <map>

#include "schedule/coordinator/session_table.h"

namespace nearcut::schedule {

/// The disjoint subtrees that a combiner holds, with the times of their reports.
using HeldPartials = std::map<Subtree, Time>;

/// For how long a result segment has been waiting for its combiner.
struct CombinerLag {
  Time merge{};
  /// For slots, the receipt of a partial or the root's first frame. Unlike a merge, these can also
  /// wait for memory, a link or the client.
  Time other{};
};

[[nodiscard]] Time measure_merge_lag(const HeldPartials& partials, const MergeTree& tree, Time now);

/// Decides when one job replaces a combiner. That repeats some tasks, so each replacement doubles
/// the timeouts.
class CombinerReplacement {
 public:
  CombinerReplacement(const SchedulerContext& context, bool is_small)
      : context_(context), is_small_(is_small), check_time_(context.now) {}

  /// Returns true if the merges of combiners that seem healthy are due for a check too.
  [[nodiscard]] bool begin_check();
  /// Returns true if `combiner` should be replaced. Sets Session::has_stalled_merge.
  [[nodiscard]] bool check_lag(Session& combiner, CombinerLag lag) const;
  /// Returns true, and counts the replacement, if `successor` is a healthy node.
  [[nodiscard]] bool reserve_replacement(const Session* successor);

 private:
  const SchedulerContext& context_;
  bool is_small_;
  Time check_time_;
  int replacement_count_ = 0;
};

}  // namespace nearcut::schedule
