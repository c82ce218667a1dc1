#include "plan/reuse/work_reuse.h"

#include <algorithm>
#include <numeric>

#include "plan/reuse/field_cache.h"
#include "plan/reuse/partial_cache.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

/// Bounds the time and the memory of the keys of one task.
constexpr std::size_t kMaxRegionCount = 4096;

std::span<const Stage> get_task_stages(const QueryPlan& plan) {
  return std::span(plan.stages).first(plan.get_task_stage_count());
}

/// Returns nothing if there are more than kMaxRegionCount.
std::vector<Region> list_stream_regions(const Pipeline& pipeline, std::size_t stream_index) {
  std::vector<Region> regions;
  visit_merged_regions(pipeline, [&](std::size_t index, const Region& region, double) {
    if (index == stream_index) {
      regions.push_back(region);
    }
    return regions.size() <= kMaxRegionCount;
  });
  return regions.size() <= kMaxRegionCount ? regions : std::vector<Region>();
}

/// Calls `use_cache(cache, stage_index, is_inserted)` for each cache of `work`, from the last stage
/// to the first. `get_regions(stream_index)` returns the regions of a stream of the plan that the
/// later caches leave to be computed.
template <typename GetRegions, typename UseCache>
void create_caches(const QueryPlan& plan, const Work& work, const GetRegions& get_regions,
                   const UseCache& use_cache) {
  const bool is_cut = work.output == WorkOutput::cut_stream;
  const std::size_t stage_count = is_cut ? work.cut_stream_index : plan.get_task_stage_count();
  if (plan.merge_stage_index && !is_cut) {
    if (auto cache = create_partial_cache(plan, work.task, get_task_pipeline(plan, work.task))) {
      use_cache(std::move(cache), *plan.merge_stage_index, /*is_inserted=*/false);
    }
  }
  if (const auto index = StreamIdentity::find_regrid_stage(plan); index && *index < stage_count) {
    if (auto cache = create_field_cache(plan, work.task, *index, get_regions(*index + 1))) {
      use_cache(std::move(cache), *index, /*is_inserted=*/true);
    }
  }
}

double count_source_cells(const Pipeline& pipeline) {
  double cell_count = 0;
  visit_merged_source_regions(pipeline, [&](const Region& region, double request_count) {
    cell_count += request_count * static_cast<double>(region.get_cell_count());
  });
  return cell_count;
}

}  // namespace

bool can_reuse_work(const QueryPlan& plan, const Work& work) {
  return plan.uses_cache && work.input == WorkInput::segments &&
         std::ranges::none_of(plan.stages,
                              [](const Stage& stage) { return stage.traits.is_external; });
}

WorkReuse::WorkReuse(const QueryPlan& plan, const Work& work, std::span<const Stage> stages,
                     PartialStore& store, LookupMode mode)
    : plan_(plan),
      task_(work.task),
      first_index_(plan.get_task_stage_count() - stages.size()),
      stages_(stages.begin(), stages.end()),
      task_pipeline_(nearcut::get_task_pipeline(plan, work.task)) {
  task_pipeline_.stages = stages_;
  const auto get_regions = [&](std::size_t stream_index) {
    return list_stream_regions(task_pipeline_, stream_index - first_index_);
  };
  const auto use_cache = [&](std::shared_ptr<StageCache> cache, std::size_t plan_index,
                             bool is_inserted) {
    cache->find_entries(store, mode);
    const std::size_t index = plan_index - first_index_;
    if (!is_inserted) {
      stages_[index].plan = std::move(cache);
      return;
    }
    const std::shared_ptr<const FilterPlan> producer = stages_[index].plan;
    Stage stage{
        .name = "cache",
        .input_schema = {producer, &producer->get_output_schema()},
        .input_columns = std::vector<std::size_t>(producer->get_output_schema().variables.size()),
        .plan = std::move(cache)};
    std::iota(stage.input_columns.begin(), stage.input_columns.end(), 0);
    inserted_index_ = index + 1;
    stages_.insert(stages_.begin() + static_cast<std::ptrdiff_t>(index + 1), std::move(stage));
    task_pipeline_.stages = stages_;
  };
  create_caches(plan, work, get_regions, use_cache);
  statistics_.resize(stages_.size());
}

Pipeline WorkReuse::rewrite_pipeline(Pipeline pipeline) {
  const std::size_t stage_count = pipeline.stages.size() + (inserted_index_ ? 1 : 0);
  pipeline.stages = std::span(stages_).first(stage_count);
  pipeline.statistics = std::span(statistics_).first(stage_count);
  return pipeline;
}

std::uint64_t WorkReuse::get_cached_bytes() const {
  const double cell_count = count_source_cells(nearcut::get_task_pipeline(plan_, task_)) -
                            count_source_cells(task_pipeline_);
  return static_cast<std::uint64_t>(std::max(cell_count, 0.0)) *
         get_cell_bytes(*plan_.stages.front().input_schema);
}

void WorkReuse::add_statistics(std::span<StageStatistics> statistics) const {
  for (std::size_t index = 0; index < statistics_.size(); ++index) {
    // The time of the inserted stage counts as that of the regrid.
    StageStatistics& total =
        statistics[first_index_ + index - (index >= inserted_index_.value_or(SIZE_MAX) ? 1 : 0)];
    total.busy_nanoseconds += statistics_[index].busy_nanoseconds;
    total.input_bytes += index == inserted_index_ ? 0 : statistics_[index].input_bytes;
  }
}

void locate_work_entries(const QueryPlan& plan, const Work& work, PartialStore* store) {
  // A round trip costs more than reading less than this.
  constexpr std::uint64_t kMinInputBytes = kMebibyte;
  if (store == nullptr || !can_reuse_work(plan, work)) {
    return;
  }
  const TaskDescription description = plan.describe_task(work.task);
  if (description.input_bytes < kMinInputBytes) {
    return;
  }
  std::vector<PartialGroup> groups;
  create_caches(
      plan, work, std::bind_front(list_stream_regions, get_task_pipeline(plan, work.task)),
      [&](std::unique_ptr<StageCache> cache, std::size_t, bool) { cache->append_groups(groups); });
  if (!groups.empty() && get_cached_fraction(plan, work, *store) < 1) {
    store->locate_entries(groups, *plan.sources.front().scan.dataset, description.primary_segment);
  }
}

std::vector<Region> list_uncached_regions(const QueryPlan& plan, const Work& work,
                                          PartialStore* store) {
  std::vector<Region> regions;
  const auto add_region = [&](const Region& region) { regions.push_back(region); };
  if (store != nullptr && can_reuse_work(plan, work)) {
    WorkReuse(plan, work, get_task_stages(plan), *store, LookupMode::index_only)
        .get_task_pipeline()
        .visit_source_regions(add_region);
  } else {
    get_task_pipeline(plan, work.task).visit_source_regions(add_region);
  }
  return regions;
}

double get_cached_fraction(const QueryPlan& plan, const Work& work, PartialStore& store) {
  if (!can_reuse_work(plan, work)) {
    return 0;
  }
  const WorkReuse reuse(plan, work, get_task_stages(plan), store, LookupMode::index_only);
  return static_cast<double>(reuse.get_cached_bytes()) /
         static_cast<double>(std::max<std::uint64_t>(plan.describe_task(work.task).input_bytes, 1));
}

}  // namespace nearcut
