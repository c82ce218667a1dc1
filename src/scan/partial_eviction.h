#pragma once

#include <chrono>
#include <cstddef>
#include <span>
#include <vector>

namespace nearcut {

/// A pack of entries, as the eviction policy sees it.
struct EvictionCandidate {
  /// What the pack takes of the limited resource.
  double cost = 0;
  /// The sum of EntryInfo::get_saved_bytes() over its entries, and over its reads.
  double entry_saved_bytes = 0;
  double read_saved_bytes = 0;
  /// The time since it was last written or read.
  std::chrono::duration<double> idle_time{};
  bool has_checkpoints = false;
};

struct EvictionPlan {
  std::vector<std::size_t> evicted_indices;
  /// The saved bytes per cost that an unread entry needs to be worth the next eviction.
  double min_admitted_ratio = 0;
};

/// Selects candidates until the others cost at most `limit`. Unread packs displace read ones from
/// a quarter of the limit at most, and checkpoints from half. Within each of those classes, the
/// pack that saves the least time for its cost goes first (journal/design/partial-store.md).
[[nodiscard]] EvictionPlan plan_eviction(std::span<const EvictionCandidate> candidates,
                                         double limit);

}  // namespace nearcut
