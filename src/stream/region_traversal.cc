#include "stream/region_traversal.h"

#include <algorithm>
#include <cstdint>

#include "base/mix_bits.h"
#include "stream/planning_monitor.h"
#include "stream/stepwise_plan.h"

namespace nearcut {
namespace {

/// Distinct regions with their request counts, in the order of their first requests.
class RegionTable {
 public:
  struct Entry {
    Region region;
    double request_count = 0;
  };

  static constexpr std::size_t kMaxEntryCount = 4096;
  static constexpr std::size_t kBucketCount = 2 * kMaxEntryCount;
  static constexpr std::size_t kMemoryBytes =
      kMaxEntryCount * sizeof(Entry) + kBucketCount * sizeof(std::uint16_t);

  RegionTable() : buckets_(kBucketCount, kEmptyBucket) { entries_.reserve(kMaxEntryCount); }

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] bool is_full() const { return entries_.size() == kMaxEntryCount; }

  /// Requires that the table is not full.
  void add_requests(const Region& region, double request_count) {
    std::size_t bucket = hash_region(region) % kBucketCount;
    while (buckets_[bucket] != kEmptyBucket && entries_[buckets_[bucket]].region != region) {
      bucket = (bucket + 1) % kBucketCount;
    }
    if (buckets_[bucket] == kEmptyBucket) {
      buckets_[bucket] = static_cast<std::uint16_t>(entries_.size());
      entries_.push_back({region});
    }
    entries_[buckets_[bucket]].request_count += request_count;
  }

 private:
  static constexpr std::uint16_t kEmptyBucket = UINT16_MAX;

  static std::uint64_t hash_region(const Region& region) {
    constexpr std::uint64_t kMultiplier = 1'000'003;
    std::uint64_t hash = 0;
    for (const IndexRange range : {region.time, region.lat, region.lon}) {
      hash = (hash * kMultiplier + range.begin) * kMultiplier + range.end;
    }
    return mix_bits(hash, region.level_index);
  }

  /// Indices of `entries_`, with linear probing.
  std::vector<std::uint16_t> buckets_;
  std::vector<Entry> entries_;
};

/// The sum of the requests for regions that differ only in time.
struct StepRequests {
  static constexpr std::size_t kMaxChangeCount = 1024;

  /// Its `time` is unused.
  Region region;
  /// Time indices, each with the change of the request count there. Unsorted.
  std::vector<std::pair<std::int64_t, double>> count_changes;
};

Region replace_time(Region region, IndexRange time) {
  region.time = time;
  return region;
}

class MergingTraversal {
 public:
  MergingTraversal(const Pipeline& pipeline, const MergedRegionVisitor& visitor)
      : pipeline_(pipeline), visitor_(visitor) {}

  void visit_all_regions() {
    bool should_continue = visit_region(pipeline_.stages.size(), pipeline_.output_region,
                                        /*request_count=*/1, /*has_siblings=*/false);
    for (std::size_t stream_index = streams_.size(); should_continue && stream_index-- > 0;) {
      should_continue = flush_table(stream_index) && flush_steps(stream_index);
    }
  }

 private:
  struct DeferredRequests {
    /// Regions that have not been visited.
    std::optional<RegionTable> table;
    /// Parts of visited regions, whose inputs have not been requested.
    StepRequests steps;
  };

  /// `has_siblings` is true if the stream has other regions, whose inputs may be the same.
  bool visit_region(std::size_t stream_index, const Region& region, double request_count,
                    bool has_siblings) {
    if (!visitor_(stream_index, region, request_count)) {
      return false;
    }
    if (stream_index == 0) {
      return true;
    }
    poll_planning_interruption();
    // Overlapping windows would otherwise list the input region of each step once per window.
    if (const IndexRange steps =
            has_siblings ? find_aligned_steps(stream_index, region.time) : IndexRange{};
        steps.size() > 1) {
      return defer_inputs(stream_index, replace_time(region, {region.time.begin, steps.begin}),
                          request_count) &&
             defer_steps(stream_index, replace_time(region, steps), request_count) &&
             defer_inputs(stream_index, replace_time(region, {steps.end, region.time.end}),
                          request_count);
    }
    const std::vector<Region> inputs = get_stage_input_regions(pipeline_, stream_index - 1, region);
    const bool is_divided = inputs.size() > 1;
    return std::ranges::all_of(inputs, [&](const Region& input) {
      if (input.empty()) {
        return true;
      }
      return has_siblings && is_divided
                 ? defer_region(stream_index - 1, input, request_count)
                 : visit_region(stream_index - 1, input, request_count, has_siblings || is_divided);
    });
  }

  [[nodiscard]] IndexRange find_aligned_steps(std::size_t stream_index, IndexRange time) const {
    const auto* plan =
        dynamic_cast<const StepwisePlan*>(pipeline_.stages[stream_index - 1].plan.get());
    return plan != nullptr ? plan->find_aligned_steps(time) : IndexRange{};
  }

  bool defer_steps(std::size_t stream_index, const Region& region, double request_count) {
    streams_.resize(pipeline_.stages.size());
    StepRequests& steps = streams_[stream_index].steps;
    const bool can_add = steps.count_changes.size() < StepRequests::kMaxChangeCount &&
                         replace_time(steps.region, region.time) == region;
    if (!can_add && !flush_steps(stream_index)) {
      return false;
    }
    steps.region = region;
    steps.count_changes.emplace_back(region.time.begin, request_count);
    steps.count_changes.emplace_back(region.time.end, -request_count);
    return true;
  }

  bool flush_steps(std::size_t stream_index) {
    auto [region, count_changes] = std::exchange(streams_[stream_index].steps, {});
    std::ranges::sort(count_changes);
    double request_count = 0;
    for (const auto& [time_index, count_change] : count_changes) {
      region.time = {region.time.end, time_index};
      if (request_count > 0 && !defer_inputs(stream_index, region, request_count)) {
        return false;
      }
      request_count += count_change;
    }
    return true;
  }

  bool defer_inputs(std::size_t stream_index, const Region& region, double request_count) {
    return region.empty() ||
           std::ranges::all_of(get_stage_input_regions(pipeline_, stream_index - 1, region),
                               [&](const Region& input) {
                                 return input.empty() ||
                                        defer_region(stream_index - 1, input, request_count);
                               });
  }

  bool defer_region(std::size_t stream_index, const Region& region, double request_count) {
    streams_.resize(pipeline_.stages.size());
    std::optional<RegionTable>& table = streams_[stream_index].table;
    if (!table) {
      reserve_planning_table(++table_count_ * RegionTable::kMemoryBytes);
      table.emplace();
    }
    table->add_requests(region, request_count);
    return !table->is_full() || flush_table(stream_index);
  }

  /// Visits the deferred regions of a stream, which adds only to the tables of earlier streams.
  bool flush_table(std::size_t stream_index) {
    const std::optional<RegionTable> table =
        std::exchange(streams_[stream_index].table, std::nullopt);
    if (!table) {
      return true;
    }
    const bool should_continue =
        std::ranges::all_of(table->get_entries(), [&](const RegionTable::Entry& entry) {
          return visit_region(stream_index, entry.region, entry.request_count,
                              /*has_siblings=*/true);
        });
    --table_count_;
    return should_continue;
  }

  const Pipeline& pipeline_;
  const MergedRegionVisitor& visitor_;
  /// By stream index. Empty until a region is deferred.
  std::vector<DeferredRequests> streams_;
  std::size_t table_count_ = 0;
};

}  // namespace

std::vector<Region> get_stage_input_regions(const Pipeline& pipeline, std::size_t stage_index,
                                            const Region& output_region) {
  std::vector<Region> regions = pipeline.stages[stage_index].plan->get_input_regions(output_region);
  if (pipeline.input_window && stage_index + 1 == pipeline.stages.size()) {
    for (Region& region : regions) {
      region = intersect_regions(region, *pipeline.input_window);
    }
  }
  return regions;
}

void visit_merged_regions(const Pipeline& pipeline, const MergedRegionVisitor& visitor) {
  MergingTraversal(pipeline, visitor).visit_all_regions();
}

void visit_merged_source_regions(
    const Pipeline& pipeline,
    const std::function<void(const Region&, double request_count)>& visitor) {
  visit_merged_regions(pipeline,
                       [&](std::size_t stream_index, const Region& region, double request_count) {
                         if (stream_index == 0) {
                           visitor(region, request_count);
                         }
                         return true;
                       });
}

double count_source_regions(const Pipeline& pipeline, double max_count) {
  double region_count = 0;
  visit_merged_regions(pipeline,
                       [&](std::size_t stream_index, const Region&, double request_count) {
                         region_count += stream_index == 0 ? request_count : 0;
                         return region_count <= max_count;
                       });
  return region_count;
}

}  // namespace nearcut
