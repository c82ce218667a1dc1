#include "executor/plan_cache.h"

#include <algorithm>

#include "executor/capacity.h"
#include "plan/inputs/planned_input.h"

namespace nearcut {
namespace {

constexpr std::size_t kMarginDivisor = 4;
constexpr std::size_t kRecentPlanDivisor = 16;
constexpr std::size_t kMaxDatasetCount = 64;

}  // namespace

Result<Reservation> PlanCache::reserve_bytes(std::size_t byte_count) {
  evict_unused(byte_count);
  return budget_.reserve_bytes(byte_count);
}

std::optional<Reservation> PlanCache::try_reserve_plan(std::size_t byte_count, bool is_small) {
  const std::size_t full_margin_bytes = budget_.get_limit_bytes() / kMarginDivisor;
  const std::size_t margin_bytes =
      is_small && byte_count <= full_margin_bytes ? 0 : full_margin_bytes;
  const std::size_t required_bytes = std::min(byte_count + margin_bytes, budget_.get_limit_bytes());
  evict_unused(required_bytes);
  if (required_bytes > budget_.get_available_bytes()) {
    return std::nullopt;
  }
  Result<Reservation> reservation = budget_.reserve_bytes(byte_count);
  return reservation ? std::optional(*std::move(reservation)) : std::nullopt;
}

std::optional<PlanReservation> PlanCache::try_pin_plan(const QueryPlan& plan) {
  std::size_t own_bytes = estimate_plan_memory_bytes(plan);
  const bool is_small =
      is_small_query(plan) && own_bytes <= budget_.get_limit_bytes() / kMarginDivisor;
  const auto reserve_part = [&](std::size_t byte_count) {
    std::optional<Reservation> part = try_reserve_plan(byte_count, is_small);
    return part ? std::make_shared<const Reservation>(*std::move(part)) : nullptr;
  };
  // A larger plan may need the margin, which only a single reservation in an empty pool gets.
  std::vector<ByteSpan> tables;
  if (own_bytes <= budget_.get_limit_bytes() / 2) {
    for (const Stage& stage : plan.stages) {
      std::ranges::copy(stage.plan->list_shared_tables(), std::back_inserter(tables));
    }
  }
  PlanReservation parts;
  const std::scoped_lock lock(table_mutex_);
  std::erase_if(reservations_by_table_, [](const auto& entry) { return entry.second.expired(); });
  for (const ByteSpan table : tables) {
    std::weak_ptr<const Reservation>& entry = reservations_by_table_[table.data()];
    if (!parts.emplace_back(entry.lock())) {
      entry = parts.back() = reserve_part(table.size());
    }
    own_bytes -= std::min(own_bytes, table.size());
  }
  parts.push_back(reserve_part(own_bytes));
  return std::ranges::count(parts, nullptr) == 0 ? std::optional(std::move(parts)) : std::nullopt;
}

void PlanCache::keep_last_unpinned_plan(std::shared_ptr<const PlannedJob> job) {
  const std::scoped_lock lock(mutex_);
  last_unpinned_job_.swap(job);
}

void PlanCache::evict_unused(std::size_t required_bytes) {
  while (required_bytes > budget_.get_available_bytes() && recent_plans_.drop_oldest_plan()) {
  }
  if (required_bytes > budget_.get_available_bytes()) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(datasets_, [](const auto& dataset) { return dataset.use_count() == 1; });
  }
}

void PlanCache::add_plan(const std::string& plan_key,
                         const std::shared_ptr<const PreparedJob>& job) {
  const std::scoped_lock lock(mutex_);
  if (plans_.size() >= max_plan_count_) {
    std::erase_if(plans_, [](const auto& entry) { return entry.second.expired(); });
    max_plan_count_ = 2 * plans_.size();
  }
  plans_.emplace(plan_key, job);
}

void PlanCache::retain_plan(RecentPlan plan) {
  const QueryPlan& query_plan = plan.job->get_plan();
  plan.memory_bytes = estimate_plan_memory_bytes(query_plan) + plan.query_text.size();
  // The plan also keeps a dataset version that the gateway's own cache has dropped.
  std::size_t kept_bytes = plan.memory_bytes;
  for (const auto& dataset : query_plan.datasets) {
    kept_bytes += estimate_metadata_memory_bytes(*dataset);
  }
  if (!plan.job->is_temporary && is_small_query(query_plan) &&
      kept_bytes <= budget_.get_limit_bytes() / kRecentPlanDivisor) {
    recent_plans_.add_plan(std::move(plan), std::chrono::steady_clock::now());
  }
}

std::shared_ptr<const PreparedJob> PlanCache::find_plan(const std::string& plan_key) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const PreparedJob> found;
  for (auto [entry, end] = plans_.equal_range(plan_key); entry != end; ++entry) {
    // Of two derivations, only that of a running job has the values that workers fetch.
    if (auto job = entry->second.lock();
        job && (!found || !has_broadcast_values(found->get_plan()))) {
      found = std::move(job);
    }
  }
  return found;
}

std::shared_ptr<const Dataset> PlanCache::add_dataset(Dataset dataset, Reservation reservation) {
  const auto owner =
      std::make_shared<std::pair<Reservation, Dataset>>(std::move(reservation), std::move(dataset));
  const std::scoped_lock lock(mutex_);
  if (datasets_.size() == kMaxDatasetCount) {
    datasets_.pop_back();
  }
  return datasets_.emplace_front(owner, &owner->second);
}

std::string format_plan_identity(const QueryPlan& plan) {
  std::string identity = plan.computation_id;
  for (const auto& dataset : plan.datasets) {
    identity += get_last_generation(*dataset) + " ";
  }
  return identity;
}

std::string get_last_generation(const Dataset& dataset) {
  return dataset.extents.empty() ? "" : dataset.extents.back().generation;
}

std::shared_ptr<const Dataset> PlanCache::find_dataset(const std::string& uuid,
                                                       std::int64_t version,
                                                       const std::string& last_generation) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find_if(datasets_, [&](const auto& dataset) {
    return dataset->uuid == uuid && dataset->version == version &&
           get_last_generation(*dataset) == last_generation;
  });
  return entry == datasets_.end() ? nullptr : *entry;
}

}  // namespace nearcut
