#include "plan/reuse/work_reuse.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <set>

#include "plan/reuse/baseline_cache.h"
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

/// Lists a region twice if it has several requests. Returns nothing if there are more than
/// kMaxRegionCount.
std::vector<Region> list_stream_regions(const Pipeline& pipeline, std::size_t stream_index) {
  std::vector<Region> regions;
  visit_merged_regions(pipeline,
                       [&](std::size_t index, const Region& region, double request_count) {
                         if (index == stream_index) {
                           regions.insert(regions.end(), request_count > 1 ? 2 : 1, region);
                         }
                         return regions.size() <= kMaxRegionCount;
                       });
  return regions.size() <= kMaxRegionCount ? regions : std::vector<Region>();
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
  const auto prepare_cache = [&](std::unique_ptr<StageCache> cache) {
    cache->append_groups(groups_);
    cache->find_entries(store, mode);
    return cache;
  };
  // Each cache sees only the regions that the later ones leave to be computed.
  const auto list_output_regions = [&](std::size_t stage_index) {
    return list_stream_regions(task_pipeline_, stage_index + 1 - first_index_);
  };
  const bool is_cut = work.output == WorkOutput::cut_stream;
  const std::size_t stage_count = is_cut ? work.cut_stream_index : plan.get_task_stage_count();
  if (plan.merge_stage_index && !is_cut) {
    if (auto cache = create_partial_cache(plan, task_, task_pipeline_)) {
      stages_.back().plan = prepare_cache(std::move(cache));
    }
  }
  if (const auto index = find_baseline_stage(plan); index && *index < stage_count) {
    if (const std::vector<Region> regions = list_output_regions(*index); regions.size() == 1) {
      stages_[*index - first_index_].plan =
          prepare_cache(create_baseline_cache(plan, task_, *index, regions.front()));
    }
  }
  if (const auto index = StreamIdentity::find_regrid_stage(plan); index && *index < stage_count) {
    if (auto cache = create_field_cache(plan, task_, *index, list_output_regions(*index))) {
      insert_stage(*index + 1 - first_index_, prepare_cache(std::move(cache)));
    }
  }
  statistics_.resize(stages_.size());
}

void WorkReuse::insert_stage(std::size_t index, std::shared_ptr<const FilterPlan> plan) {
  const std::shared_ptr<const FilterPlan> producer = stages_[index - 1].plan;
  const Schema& schema = producer->get_output_schema();
  Stage stage{.name = "cache",
              .input_schema = {producer, &schema},
              .input_columns = std::vector<std::size_t>(schema.variables.size()),
              .plan = std::move(plan)};
  std::iota(stage.input_columns.begin(), stage.input_columns.end(), 0);
  stages_.insert(stages_.begin() + static_cast<std::ptrdiff_t>(index), std::move(stage));
  inserted_index_ = index;
  task_pipeline_.stages = stages_;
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

void EntryLocator::add_work(const QueryPlan& plan, const Work& work) {
  if (store_ == nullptr || !can_reuse_work(plan, work)) {
    return;
  }
  const TaskDescription description = plan.describe_task(work.task);
  if (description.input_bytes < min_input_bytes_) {
    return;
  }
  const WorkReuse reuse(plan, work, get_task_stages(plan), *store_, LookupMode::index_only);
  if (reuse.get_cached_bytes() < description.input_bytes) {
    groups_.insert(groups_.end(), reuse.get_groups().begin(), reuse.get_groups().end());
    dataset_ = plan.sources.front().scan.dataset;
    segment_ = description.primary_segment;
  }
}

void EntryLocator::locate_entries() {
  std::ranges::sort(groups_);
  groups_.erase(std::ranges::unique(groups_).begin(), groups_.end());
  if (!groups_.empty()) {
    store_->locate_entries(groups_, *dataset_, segment_);
  }
}

void locate_work_entries(const QueryPlan& plan, const Work& work, PartialStore* store) {
  EntryLocator locator(store);
  locator.add_work(plan, work);
  locator.locate_entries();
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

std::uint64_t estimate_cached_bytes(const QueryPlan& plan, PartialStore* store) {
  constexpr std::int64_t kSampleCount = 24;
  if (store == nullptr || !can_reuse_work(plan, {})) {
    return 0;
  }
  std::mt19937_64 random;
  const std::int64_t segment_count = plan.result_tiling.get_tile_count();
  std::set<TaskId> tasks;
  for (std::int64_t index = 0; index < kSampleCount; ++index) {
    const auto segment_id = static_cast<std::int64_t>(random() % segment_count);
    // Edge tasks run only if their partials are lost.
    if (const std::int64_t task_count = plan.get_task_count(segment_id);
        !plan.has_edge_partials || task_count == 1) {
      tasks.insert({segment_id, static_cast<std::int64_t>(random() % task_count)});
    }
  }
  double input_bytes = 0;
  double cached_bytes = 0;
  for (const TaskId task : tasks) {
    EntryLocator locator(store, /*min_input_bytes=*/0);
    locator.add_work(plan, {task});
    locator.locate_entries();
    const auto task_bytes = static_cast<double>(plan.describe_task(task).input_bytes);
    input_bytes += task_bytes;
    cached_bytes += task_bytes * get_cached_fraction(plan, {task}, *store);
  }
  return std::llround(static_cast<double>(plan.selected_bytes) * cached_bytes /
                      std::max(input_bytes, 1.0));
}

}  // namespace nearcut
