#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/result_test_support.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

constexpr std::int64_t kDayCount = 256;

std::shared_ptr<const QueryPlan> plan_filters(const Json& filters,
                                              const Json& box = Json::object()) {
  static const auto dataset = std::make_shared<const Dataset>(
      get_value(describe_synthetic_dataset(kDayCount, 0.25, /*seed=*/1, BlockShape{64, 360, 720})));
  const Json query = {
      {"dataset", "sst"}, {"variables", {"sst"}}, {"box", box}, {"filters", filters}};
  return get_value(
      plan_query(format_json(query), {[](const std::string&, auto) { return dataset; }}));
}

/// Returns the bytes of the chunks that the tasks touch, over those of the whole variable.
double count_scans(const QueryPlan& plan) {
  std::uint64_t chunk_bytes = 0;
  for (std::int64_t segment_id = 0; segment_id < plan.result_tiling.get_tile_count();
       ++segment_id) {
    for (std::int64_t task_index = 0; task_index < plan.get_task_count(segment_id); ++task_index) {
      get_task_pipeline(plan, {segment_id, task_index})
          .visit_source_regions(
              [&](const Region& region) { chunk_bytes += get_chunk_bytes(plan.sources, region); });
    }
  }
  return static_cast<double>(chunk_bytes) /
         static_cast<double>(plan_filters(Json::array())->chunk_bytes);
}

Json draw_positions(std::string_view filter_name, int position_count) {
  std::mt19937_64 generator(1);
  Json filter = {{"name", filter_name}};
  for (int index = 0; index < position_count; ++index) {
    filter["lat"].push_back(static_cast<int>(generator() % 179) - 89);
    filter["lon"].push_back(static_cast<int>(generator() % 359) - 179);
    if (filter_name == "track") {
      filter["time"].push_back(
          fmt::format("2020-{:02}-{:02}T12", 1 + generator() % 8, 1 + generator() % 28));
    }
  }
  return filter;
}

TEST(PositionPruningTest, PointCostsItsOwnCells) {
  const auto plan = plan_filters(Json::parse(R"([{"name": "point", "lat": 1, "lon": 2}])"));

  EXPECT_EQ(plan->selected_bytes, kDayCount * sizeof(std::int16_t));
  EXPECT_EQ(std::ranges::max(plan->stream_bytes), kDayCount * sizeof(float));
  EXPECT_EQ(plan->input_segment_count, kDayCount / 64);
}

TEST(PositionPruningTest, PolygonCostsAsMuchAsItsEnclosingBox) {
  const auto plan = plan_filters(Json::parse(R"([{"name": "convert_units", "units": "mK"},
      {"name": "polygon", "geometry": {"type": "Polygon",
       "coordinates": [[[170, -5], [190, -5], [190, 5], [170, 5]]]}}])"));
  const auto box_plan = plan_filters(Json::parse(R"([{"name": "convert_units", "units": "mK"}])"),
                                     Json::parse(R"({"lat": [-5, 5], "lon": [170, 190]})"));

  EXPECT_EQ(plan->selected_bytes, box_plan->selected_bytes);
  EXPECT_EQ(plan->stream_bytes.front(), box_plan->stream_bytes.front());
  EXPECT_EQ(plan->input_segment_count, box_plan->input_segment_count);
}

TEST(PositionPruningTest, TrackCountsEachOfItsSegmentsOnce) {
  const auto plan = plan_filters(Json::parse(R"([{"name": "track", "lat": [1, 1, 1, -1],
      "lon": [1, 1, 1, 1],
      "time": ["2020-01-01T12", "2020-07-01T12", "2020-01-09T12", "2020-01-01T12"]}])"));

  EXPECT_EQ(plan->selected_bytes, 4 * sizeof(std::int16_t));
  EXPECT_EQ(plan->input_segment_count, 3);
}

TEST(PositionPruningTest, UnsortedPositionsReadEachChunkAtMostOnce) {
  const Json points = draw_positions("points", 100000);
  const Json track = draw_positions("track", 100000);

  EXPECT_LE(count_scans(*plan_filters(Json::array({points}))), 1);
  EXPECT_LE(count_scans(*plan_filters(Json::array({points, {{"name", "reduce_time"}}}))), 1);
  EXPECT_LE(count_scans(*plan_filters(Json::array({track}))), 1);
  EXPECT_GT(plan_filters(Json::array({track}))->get_task_count(0), 1);
}

}  // namespace
}  // namespace nearcut
