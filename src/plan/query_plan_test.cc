#include "plan/query_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include <cstring>
#include <deque>

#include "plan/executor.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

using testing::HasSubstr;

constexpr std::string_view kValueMask = R"({"name": "mask", "keep": "not sst < 290"})";
constexpr std::string_view kIntegral = R"({"name": "reduce_space", "statistics": ["sum"]})";
constexpr std::string_view kMask = R"({"name": "mask", "keep": "quality_level >= 4"})";
constexpr std::string_view kRegrid = R"({"name": "regrid", "resolution": 7.2})";
constexpr std::string_view kReduce = R"({"name": "reduce_time", "statistics": ["mean", "std"]})";

PlanCatalog make_catalog(std::int64_t day_count, double resolution,
                         std::optional<BlockShape> shape) {
  Dataset dataset = describe_synthetic_dataset(day_count, resolution, /*seed=*/1, shape).value();
  dataset.name = "sst";
  return {[shared = std::make_shared<const Dataset>(dataset)](const std::string&, auto) {
    return shared;
  }};
}

PlanCatalog make_small_catalog() { return make_catalog(20, 2, BlockShape{2, 31, 67}); }

std::string make_query(const std::vector<std::string_view>& filters) {
  std::string list;
  for (const std::string_view filter : filters) {
    list += fmt::format("{}{}", list.empty() ? "" : ",", filter);
  }
  return fmt::format(R"({{"dataset": "sst", "box": {{"lon": [101, 461]}}, "filters": [{}]}})",
                     list);
}

class SyntheticReader : public RegionReader {
 public:
  explicit SyntheticReader(const ScanRequest& scan) : field_{1, scan.dataset->grid.lat->size()} {}

  Status open_region(const Region& region) override {
    lon_ = region.lon;
    return {};
  }

  Status read_rows(std::int64_t time_index, IndexRange lat,
                   std::span<std::byte* const> destinations) override {
    std::vector<std::int8_t> unread_quality_levels(get_row_stride(lon_.size()));
    for (std::int64_t row = lat.begin; row < lat.end; ++row) {
      for (std::int64_t x = 0; x < lon_.size();) {
        const std::int64_t first = wrap_index(lon_.begin + x, 2 * field_.lat_count);
        const IndexRange lon{first, std::min(first + lon_.size() - x, 2 * field_.lat_count)};
        const std::int64_t cell = (row - lat.begin) * get_row_stride(lon_.size()) + x;
        generate_synthetic_cells(field_, {{time_index, time_index + 1}, 0, {row, row + 1}, lon},
                                 reinterpret_cast<std::int16_t*>(destinations[0]) + cell,
                                 destinations.size() > 1
                                     ? reinterpret_cast<std::int8_t*>(destinations[1]) + cell
                                     : unread_quality_levels.data());
        x += lon.size();
      }
    }
    return {};
  }

 private:
  SyntheticField field_;
  IndexRange lon_;
};

using Frames = std::deque<std::string>;

/// Keeps frames outside the block pool, so that the pool's peak is that of the work.
struct LocalEnvironment : WorkEnvironment {
  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan) override {
    return std::make_unique<SyntheticReader>(scan);
  }
  Result<Block> read_frame() override {
    Block frame = copy_to_block(as_byte_span(input.at(0)));
    input.pop_front();
    return frame;
  }
  Status write_frame(Block frame) override {
    output.emplace_back(as_string_view(frame.get_bytes()));
    return yield_cpu();
  }
  Status yield_cpu() override {
    peak_bytes = std::max(peak_bytes, get_live_block_bytes());
    return {};
  }

  Frames input;
  Frames output;
  std::size_t peak_bytes = 0;
};

Frames run_within_declared_memory(const QueryPlan& plan, const Work& work, Frames input = {}) {
  LocalEnvironment environment;
  environment.input = std::move(input);
  const auto statistics = run_work(plan, work, environment);
  EXPECT_TRUE(statistics.has_value()) << statistics.error().message;
  EXPECT_TRUE(environment.input.empty());
  EXPECT_LE(environment.peak_bytes, get_work_memory_bytes(plan, work));
  return environment.output;
}

Frames run_task(const QueryPlan& plan, TaskId task, WorkOutput output, std::size_t cut_index) {
  if (cut_index == 0) {
    return run_within_declared_memory(plan, {task, WorkInput::segments, output});
  }
  return run_within_declared_memory(
      plan, {task, WorkInput::cut_stream, output, cut_index},
      run_within_declared_memory(plan,
                                 {task, WorkInput::segments, WorkOutput::cut_stream, cut_index}));
}

Frames compute_result_segment(const QueryPlan& plan, std::int64_t segment_id,
                              std::size_t cut_index) {
  if (!plan.merge_stage_index) {
    return run_task(plan, {segment_id, 0}, WorkOutput::result, cut_index);
  }
  const auto compute_partial = [&](std::int64_t task_index) {
    return copy_to_block(as_byte_span(
        run_task(plan, {segment_id, task_index}, WorkOutput::partial, cut_index).at(0)));
  };
  std::string root(as_string_view(compute_partial(0).get_bytes()));
  for (std::int64_t task_index = 1; task_index < plan.get_task_count(segment_id); ++task_index) {
    const Block right = compute_partial(task_index);
    const Block left = copy_to_block(as_byte_span(root));
    EXPECT_TRUE(merge_partials(plan, segment_id, left.get_bytes(), right.get_bytes()).has_value());
    root = as_string_view(left.get_bytes());
  }
  return run_within_declared_memory(plan, {{segment_id, 0}, WorkInput::root_partial}, {root});
}

TEST(ExecutorTest, EveryOrderAndCutGivesTheSameFramesWithinDeclaredMemory) {
  for (const auto& order : {std::vector{kMask, kRegrid, kReduce},
                            {kMask, kReduce, kRegrid},
                            {kRegrid, kValueMask, kReduce},
                            {kMask, kRegrid, kValueMask, kReduce},
                            {kMask, kRegrid, kIntegral},
                            {kMask, kRegrid}}) {
    const auto plan = plan_query(make_query(order), make_small_catalog()).value();
    for (std::int64_t segment_id = 0; segment_id < plan->result_tiling.get_tile_count();
         ++segment_id) {
      const Frames expected = compute_result_segment(*plan, segment_id, 0);
      ASSERT_FALSE(expected.empty());
      for (std::size_t cut_index = 1; cut_index < plan->get_task_stage_count(); ++cut_index) {
        EXPECT_TRUE(compute_result_segment(*plan, segment_id, cut_index) == expected)
            << plan->query_text << " cut_index=" << cut_index;
      }
    }
  }
}

TEST(PlannerTest, TasksOfAnAlignedChainReadEachSelectedByteOnce) {
  const auto plan = plan_query(make_query({kMask, kReduce}), make_catalog(1000, 0.1, {})).value();
  std::uint64_t input_bytes = 0;
  for (std::int64_t segment_id = 0; segment_id < plan->result_tiling.get_tile_count();
       ++segment_id) {
    EXPECT_LE(plan->get_partial_bytes(segment_id), 4 * kMebibyte);
    for (std::int64_t task_index = 0; task_index < plan->get_task_count(segment_id); ++task_index) {
      input_bytes += plan->describe_task({segment_id, task_index}).input_bytes;
    }
  }
  EXPECT_EQ(input_bytes, 1000ULL * 1800 * 3600 * 3);
  EXPECT_EQ(input_bytes, plan->selected_bytes);
}

/// Returns the bytes of the chunks that the tasks touch, over those of the distinct chunks.
double compute_read_amplification(const QueryPlan& plan) {
  std::uint64_t chunk_bytes = 0;
  for (std::int64_t segment_id = 0; segment_id < plan.result_tiling.get_tile_count();
       ++segment_id) {
    for (std::int64_t task_index = 0; task_index < plan.get_task_count(segment_id); ++task_index) {
      get_task_pipeline(plan, {segment_id, task_index})
          .visit_source_regions(
              [&](const Region& region) { chunk_bytes += get_chunk_bytes(plan.sources, region); });
    }
  }
  return static_cast<double>(chunk_bytes) / static_cast<double>(plan.chunk_bytes);
}

TEST(PlannerTest, CalendarDayAnomalyOfTwoYearsReadsEachChunkThreeTimes) {
  constexpr std::string_view kAnomaly = R"({"name": "anomaly", "group_by": "calendar_day"})";
  for (const auto& filters : {std::vector{kAnomaly}, {kAnomaly, kReduce}}) {
    const auto plan = plan_query(make_query(filters), make_catalog(730, 0.25, {})).value();

    EXPECT_LT(compute_read_amplification(*plan), 3.1) << plan->query_text;
  }
}

TEST(PlannerTest, DropsTheMaskVariableAfterTheMaskAndPushesItsConstraintDown) {
  const auto plan = plan_query(make_query({kMask, kRegrid}), make_small_catalog()).value();
  EXPECT_EQ(plan->stages.at(1).input_schema->variables.size(), 2U);
  EXPECT_EQ(plan->stages.at(2).input_schema->variables.size(), 1U);
  ASSERT_EQ(plan->sources.front().scan.constraints.size(), 1U);
  EXPECT_EQ(plan->sources.front().scan.constraints.front().inclusive_min, 4);
}

TEST(PlannerTest, MarksAConstraintAsTheOnlyUseOfItsVariable) {
  const auto is_only_use = [](std::string_view keep, std::string_view next_filter = kRegrid) {
    const std::string mask = fmt::format(R"({{"name": "mask", "keep": "{}"}})", keep);
    const auto plan = plan_query(make_query({mask, next_filter}), make_small_catalog()).value();
    return std::ranges::any_of(plan->sources.front().scan.constraints,
                               &ValueConstraint::is_only_use);
  };
  EXPECT_TRUE(is_only_use("quality_level >= 4"));
  EXPECT_TRUE(is_only_use("2 < quality_level and sst * 2 > 1 and quality_level < 5"));
  EXPECT_FALSE(is_only_use("sst > 280"));
  EXPECT_FALSE(is_only_use("quality_level >= 4 or sst > 280"));
  EXPECT_FALSE(is_only_use("quality_level == 2 or quality_level == 4"));
  EXPECT_FALSE(is_only_use("quality_level != 3"));
  EXPECT_FALSE(is_only_use("quality_level > 1 and quality_level & 1"));
  EXPECT_FALSE(is_only_use("quality_level != 5", kMask));
  EXPECT_FALSE(
      is_only_use("quality_level < 5", R"({"name": "mask", "keep": "quality_level & 1"})"));
}

TEST(PlannerTest, ComputationIdIgnoresPlacementButNotParameters) {
  const auto get_id = [](std::string_view filter) {
    const std::string text = format_json(parse_json(make_query({filter}), "query").value());
    return plan_query(text, make_small_catalog()).value()->computation_id;
  };
  EXPECT_EQ(
      get_id(kRegrid),
      get_id(R"({"name": "regrid", "resolution": 7.2, "copies": 2, "placement": "compute"})"));
  EXPECT_NE(get_id(kRegrid), get_id(R"({"name": "regrid", "resolution": 4})"));
}

TEST(PlannerTest, ComputationIdDependsOnBothTilings) {
  const auto create_plan = [](BlockShape segment_shape) {
    return plan_query(make_query({kReduce}), make_catalog(20, 2, segment_shape)).value();
  };
  const auto plan = create_plan({2, 31, 67});
  const auto other_segments_plan = create_plan({2, 33, 67});
  const auto other_tasks_plan = create_plan({3, 31, 67});

  ASSERT_NE(plan->result_tiling.lat_edges, other_segments_plan->result_tiling.lat_edges);
  ASSERT_EQ(plan->result_tiling.lat_edges, other_tasks_plan->result_tiling.lat_edges);
  ASSERT_NE(plan->task_tiling.time_edges, other_tasks_plan->task_tiling.time_edges);
  EXPECT_NE(plan->computation_id, other_segments_plan->computation_id);
  EXPECT_NE(plan->computation_id, other_tasks_plan->computation_id);
}

TEST(PlannerTest, ErrorsNameTheCauseAndTheValidChoices) {
  const std::vector<std::array<std::string_view, 3>> cases = {
      {R"("variabels": ["sst"])", "variabels", "variables"},
      {R"("variables": ["sts"])", "sts", "quality_level"},
      {R"("variables": ["sst", "sts"])", "sts", "quality_level"},
      {R"("box": {"latitude": [0, 1]})", "latitude", "lat, lon"},
      {R"("box": {"lat": [0, 1, 2]})", "3 bounds", "expected 2"},
      {R"("dtype": "int8")", "int8", "float64"},
      {R"("filters": [{"name": "regird"}])", "regird", "regrid"},
      {R"("filters": [3])", "3", "name"},
      {R"("filters": [{"name": "decode", "placement": "disk"}])", "disk", "storage"},
      {R"("filters": [{"name": "decode", "copies": 0}])", "copies", "expected 1"},
      {R"("variables": ["sst"], "filters": [{"name": "mask", "keep": "qual > 1"}])", "'qual'",
       "quality_level"}};
  for (const auto& [members, cause, choice] : cases) {
    const auto plan =
        plan_query(fmt::format(R"({{"dataset": "sst", {}}})", members), make_small_catalog());
    ASSERT_FALSE(plan.has_value()) << members;
    EXPECT_THAT(plan.error().message, testing::AllOf(HasSubstr(cause), HasSubstr(choice)));
  }
}

}  // namespace
}  // namespace nearcut
