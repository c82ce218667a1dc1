#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>
#include <map>
#include <random>

#include "filters/time/time_reducer.h"
#include "plan/test_execution.h"
#include "plan/tiling.h"
#include "plan/time_windows.h"
#include "plan/work_regions.h"
#include "stream/result_buffer.h"

namespace nearcut {
namespace {

constexpr std::string_view kMask = R"({"name": "mask", "keep": "quality_level >= 4"})";
constexpr std::string_view kMonthlyMean = R"({"name": "reduce_time", "resample": "month"})";

/// The bits of each cell, by variable and the coordinates of time, latitude and longitude.
using Cells = std::map<std::tuple<std::int64_t, double, double, double>, std::uint64_t>;

Cells compute_cells(const QueryPlan& plan) {
  const Grid& grid = plan.result_schema.grid;
  Cells cells;
  for (std::int64_t segment_id = 0; segment_id < plan.result_tiling.get_tile_count();
       ++segment_id) {
    for (const std::string& frame : compute_result_segment(plan, segment_id)) {
      ResultBufferHeader header;
      std::memcpy(&header, frame.data(), sizeof(header));
      const Region& region = header.region;
      EXPECT_EQ(intersect_regions(region, plan.result_tiling.get_tile(header.segment_id)), region);
      const std::size_t element_bytes = (frame.size() - sizeof(header)) / region.get_cell_count();
      const char* value = frame.data() + sizeof(header);
      for (std::int64_t time = region.time.begin; time < region.time.end; ++time) {
        for (std::int64_t lat = region.lat.begin; lat < region.lat.end; ++lat) {
          for (std::int64_t lon = region.lon.begin; lon < region.lon.end; ++lon) {
            std::memcpy(&cells[{header.variable_index, grid.time->values[time],
                                grid.lat->values[lat], grid.lon->values[lon]}],
                        std::exchange(value, value + element_bytes), element_bytes);
          }
        }
      }
    }
  }
  return cells;
}

std::int64_t count_differing_cells(const Cells& part, const Cells& whole) {
  EXPECT_FALSE(part.empty());
  return std::ranges::count_if(part, [&](const auto& cell) {
    const auto entry = whole.find(cell.first);
    return entry == whole.end() || entry->second != cell.second;
  });
}

QueryPlan plan_chain(const PlanCatalog& catalog, std::string_view box, std::string_view filters) {
  const auto plan = plan_query(
      fmt::format(R"({{"dataset": "sst", "dtype": "float64", "box": {{{}}}, "filters": [{}, {}]}})",
                  box, kMask, filters),
      catalog);
  EXPECT_TRUE(plan.has_value()) << plan.error().message;
  return *plan.value();
}

class RandomQueries {
 public:
  explicit RandomQueries(std::uint32_t seed) : random_(seed) {}

  int draw_integer(int min, int max) { return min + static_cast<int>(random_() % (max - min + 1)); }

  std::string_view draw_choice(const std::vector<std::string_view>& choices) {
    return choices[random_() % choices.size()];
  }

  /// The dataset starts in 2020.
  PlanCatalog draw_catalog() {
    return make_catalog(800, 10, BlockShape{draw_integer(5, 70), 9, 18});
  }

  std::string draw_time_range() {
    return fmt::format(R"("time": ["2020-{:02}", "2021-{:02}"])", draw_integer(1, 12),
                       draw_integer(1, 12));
  }

  /// Cuts no target cell of draw_chain().
  std::string draw_area() {
    const int lat = 30 * draw_integer(-2, 0);
    const int lon = 30 * draw_integer(-5, 0);
    return fmt::format(R"("lat": [{}, {}], "lon": [{}, {}])", lat, lat + 30 * draw_integer(2, 3),
                       lon, lon + 30 * draw_integer(2, 5));
  }

  std::string draw_chain(std::string_view grouping) {
    const std::string_view prefix = draw_choice({"", R"({"name": "regrid", "resolution": 30},)",
                                                 R"({"name": "convert_units", "units": "degC"},)"});
    const std::string_view statistics = draw_choice(
        {R"("mean")", R"("std", "mean")", R"("sum", "min", "count")", R"("trend", "max")"});
    return fmt::format(R"({}{{"name": "reduce_time", {} "statistics": [{}], "weights": "{}"}})",
                       prefix, grouping, statistics, draw_choice({"equal", "duration"}));
  }

  std::string_view draw_grouping() {
    return draw_choice({"", R"("resample": "month",)", R"("resample": "season",)",
                        R"("resample": "year",)", R"("group_by": "month",)",
                        R"("group_by": "calendar_day",)"});
  }

 private:
  std::mt19937 random_;
};

/// Makes the last stage the merge stage, with windows of at most `max_step_count` steps or one
/// leaf.
QueryPlan force_windows(QueryPlan plan, std::int64_t max_step_count) {
  set_merge_stage(plan, plan.stages.size() - 1);
  plan.has_edge_partials = false;
  const auto ordinals = find_time_reduction(plan)->get_segment_ordinals();
  plan.task_tiling = {divide_windows(std::array<std::int64_t, 2>{0, std::ssize(ordinals)},
                                     max_step_count, ordinals)};
  return plan;
}

QueryPlan remove_merge_stage(QueryPlan plan) {
  set_merge_stage(plan, std::nullopt);
  plan.has_edge_partials = false;
  return plan;
}

TEST(ReductionOrderTest, BoxHasTheBitsOfTheGlobe) {
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    RandomQueries random(seed);
    const PlanCatalog catalog = random.draw_catalog();
    const std::string time = random.draw_time_range();
    const std::string chain = random.draw_chain(random.draw_grouping());
    const QueryPlan box_plan = plan_chain(catalog, time + "," + random.draw_area(), chain);

    EXPECT_EQ(count_differing_cells(compute_cells(box_plan),
                                    compute_cells(plan_chain(catalog, time, chain))),
              0)
        << box_plan.query_text;
  }
}

TEST(ReductionOrderTest, MonthsHaveTheBitsOfALongerSeries) {
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    RandomQueries random(seed);
    const PlanCatalog catalog = random.draw_catalog();
    const std::string area = random.draw_area();
    const std::string chain = random.draw_chain(R"("resample": "month",)");
    const std::string time =
        seed % 3 == 0 ? R"("time": ["2020-03", "2020-03"])" : random.draw_time_range();
    const QueryPlan range_plan = plan_chain(catalog, time + "," + area, chain);

    EXPECT_EQ(count_differing_cells(compute_cells(range_plan),
                                    compute_cells(plan_chain(catalog, area, chain))),
              0)
        << range_plan.query_text;
  }
}

TEST(ReductionOrderTest, TaskSizeAndMergeStageChangeNoBit) {
  for (std::uint32_t seed = 0; seed < 24; ++seed) {
    RandomQueries random(seed);
    const PlanCatalog catalog = random.draw_catalog();
    const std::string time = random.draw_time_range();
    const std::string box = time + "," + random.draw_area();
    const std::string_view prefix = random.draw_choice(
        {"", "", R"({"name": "stride", "time": 11},)", R"({"name": "rolling_mean", "window": 9},)",
         R"({"name": "reduce_time", "resample": "month"},)"});
    const std::string chain =
        std::string(prefix) + random.draw_chain(prefix.empty() ? random.draw_grouping() : "");
    const QueryPlan plan = plan_chain(catalog, box, chain);
    const Cells expected = compute_cells(remove_merge_stage(plan));

    EXPECT_EQ(count_differing_cells(compute_cells(plan), expected), 0) << plan.query_text;
    for (const std::int64_t max_step_count : {1, 100, 300, 1000}) {
      EXPECT_EQ(count_differing_cells(compute_cells(force_windows(plan, max_step_count)), expected),
                0)
          << plan.query_text << " max_step_count=" << max_step_count;
    }
  }
}

TEST(ReductionOrderTest, MergeStageChangesNoBitOfASpatialReduction) {
  for (std::uint32_t seed = 0; seed < 24; ++seed) {
    RandomQueries random(seed);
    const PlanCatalog catalog =
        make_catalog(90, 4, BlockShape{random.draw_integer(5, 40), random.draw_integer(7, 20), 19});
    const std::string box = random.draw_area();
    const std::string_view prefix = random.draw_choice(
        {"", R"({"name": "regrid", "resolution": 6, "min_valid_fraction": 0.5},)"});
    const std::string_view reducer = random.draw_choice(
        {R"({"name": "reduce_space", "statistics": ["mean", "sum", "std"]})",
         R"({"name": "reduce_space", "axes": ["lat"]})",
         R"({"name": "reduce_space", "axes": ["lon"], "weights": "equal"})",
         R"({"name": "histogram", "bins": 5, "range": [270, 305], "weights": "area",
             "per_time_step": true})"});
    const std::string_view suffix = random.draw_choice({"", R"(,{"name": "reduce_time"})"});
    const QueryPlan plan = plan_chain(catalog, box, fmt::format("{}{}{}", prefix, reducer, suffix));

    EXPECT_EQ(count_differing_cells(compute_cells(plan), compute_cells(remove_merge_stage(plan))),
              0)
        << plan.query_text;
  }
}

TEST(ReductionOrderTest, EdgePartialsChangeNoBit) {
  for (const std::string_view suffix : {"", R"(,{"name": "convert_units", "units": "degC"})"}) {
    const QueryPlan plan =
        plan_chain(make_catalog(800, 4, BlockShape{32, 23, 30}),
                   R"("time": ["2020-02-10", "2022"])", fmt::format("{}{}", kMonthlyMean, suffix));
    ASSERT_TRUE(plan.has_edge_partials);

    EXPECT_EQ(count_differing_cells(compute_cells(plan), compute_cells(remove_merge_stage(plan))),
              0);
  }
}

TEST(ReductionOrderTest, RunsThatAreNoTreeNodesChangeNoBit) {
  Dataset dataset =
      *make_catalog(800, 4, BlockShape{32, 23, 30}).resolve_dataset("sst", {}).value();
  dataset.layout.run_length = 3;
  const PlanCatalog catalog{
      [&](const std::string&, auto) { return std::make_shared<const Dataset>(dataset); }};
  for (const std::string_view reducer :
       {R"({"name": "reduce_time"})",
        R"({"name": "regrid", "resolution": 12}, {"name": "reduce_time", "resample": "month"})"}) {
    const QueryPlan plan = plan_chain(catalog, "", reducer);
    ASSERT_GT(plan.task_tiling.time_edges.size(), 5U) << reducer;
    ASSERT_THAT(std::span(plan.task_tiling.time_edges).first(5),
                testing::ElementsAre(0, 64, 96, 128, 192));

    EXPECT_EQ(count_differing_cells(compute_cells(plan), compute_cells(remove_merge_stage(plan))),
              0);
  }
}

/// Returns the tasks that run if no edge partial is lost.
std::int64_t count_running_tasks(const QueryPlan& plan) {
  std::int64_t task_count = 0;
  for (std::int64_t segment_id = 0; segment_id < plan.result_tiling.get_tile_count();
       ++segment_id) {
    task_count += plan.get_task_count(segment_id) - std::ssize(list_edge_tasks(plan, segment_id));
  }
  return task_count;
}

TEST(TaskCountTest, LargeReductionsHaveAboutOneTaskPerRun) {
  constexpr std::int64_t kRunCount = std::int64_t{1800} * 41;
  const PlanCatalog catalog = make_catalog(10304, 0.01, {});
  for (const double resolution : {0.04, 0.1, 0.5}) {
    for (const std::string_view grouping :
         {R"("resample": "month")", R"("resample": "season")", R"("group_by": "month")"}) {
      const QueryPlan plan = plan_chain(
          catalog, "",
          fmt::format(R"({{"name": "regrid", "resolution": {}}}, {{"name": "reduce_time", {}}})",
                      resolution, grouping));

      EXPECT_LE(count_running_tasks(plan), kRunCount * 115 / 100) << plan.query_text;
    }
  }
}

TEST(TaskCountTest, MonthlySeriesOfACellHasAboutOneTaskPerSegment) {
  const QueryPlan plan = plan_chain(make_catalog(10304, 0.01, {}),
                                    R"("lat": [1, 1.01], "lon": [1, 1.01])", kMonthlyMean);

  EXPECT_LE(count_running_tasks(plan), plan.input_segment_count + 2);
}

}  // namespace
}  // namespace nearcut
