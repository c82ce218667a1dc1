#pragma once

#include <chrono>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace nearcut {

struct PreparedJob;

/// One dataset version that planning resolved.
struct DatasetLookup {
  std::string name;
  /// Absent for the latest version.
  std::optional<std::int64_t> requested_version;
  std::int64_t version = 0;
  /// That of the version's record.
  std::string generation;
};

struct RecentPlan {
  std::shared_ptr<const PreparedJob> job;
  std::size_t memory_bytes = 0;
  /// On a gateway, the text that yields `job` while `lookups` have the same outcomes. Else empty.
  std::string query_text;
  std::vector<DatasetLookup> lookups;
};

/// Keeps plans for a few seconds, so that a query that has waited in the queue, or is repeated, is
/// not planned again. The oldest is dropped first. Thread-safe.
class RecentPlans {
 public:
  using Time = std::chrono::steady_clock::time_point;

  static constexpr std::chrono::seconds kLifetime{5};

  explicit RecentPlans(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void add_plan(RecentPlan plan, Time now);
  [[nodiscard]] std::shared_ptr<const RecentPlan> find_plan(std::string_view query_text) const;

  /// Returns false if there is no plan.
  bool drop_oldest_plan() { return drop_oldest_plan(Time::max()); }
  void drop_expired_plans(Time now);

 private:
  struct Entry {
    std::shared_ptr<const RecentPlan> plan;
    Time expiry_time;
  };

  /// Drops it only if it has expired at `now`, or if the plans exceed their limit.
  bool drop_oldest_plan(Time now);

  const std::size_t limit_bytes_;
  mutable std::mutex mutex_;
  std::list<Entry> entries_;
  /// Each key refers to the text of its value.
  std::unordered_map<std::string_view, std::shared_ptr<const RecentPlan>> plans_by_text_;
  std::size_t used_bytes_ = 0;
};

}  // namespace nearcut
