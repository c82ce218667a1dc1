#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result_test_support.h"
#include "plan/inputs/join_plan.h"
#include "plan/sources.h"
#include "plan/test_execution.h"
#include "plan/work_regions.h"

namespace nearcut {
namespace {

constexpr std::string_view kMean = R"({"name": "reduce_time"})";
constexpr std::string_view kAreaMean = R"({"name": "reduce_space"})";
constexpr std::string_view kClimatology = R"({"name": "reduce_time", "group_by": "month"})";

std::shared_ptr<const QueryPlan> plan_with_input(const PlanCatalog& catalog, std::string_view input,
                                                 std::string_view filters,
                                                 std::string_view box = "") {
  return get_value(plan_query(
      fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "dtype": "float64", "box": {{{}}},
                       "inputs": {{"x": {{"dataset": "sst", "variables": ["sst"], {}}}}},
                       "filters": [{}]}})",
                  box, input, filters),
      catalog));
}

void compute_tables(const QueryPlan& plan) {
  for (const PlannedInput* input : list_broadcast_inputs(plan)) {
    for (std::int64_t id = 0; id < input->plan->result_tiling.get_tile_count(); ++id) {
      for (const std::string& frame : compute_result_segment(*input->plan, id)) {
        ASSERT_TRUE(input->table->write_frame(as_byte_span(frame)));
      }
    }
    input->table->mark_complete();
  }
}

/// Returns how many times the tasks of `plan` read the chunks of its input.
double count_input_reads(const QueryPlan& plan) {
  double byte_count = 0;
  for (TaskId task; task.segment_id < plan.result_tiling.get_tile_count(); ++task.segment_id) {
    for (task.task_index = 0; task.task_index < plan.get_task_count(task.segment_id);
         ++task.task_index) {
      visit_input_reads(get_task_pipeline(plan, task),
                        [&](const QueryPlan& input, const Region& region, double request_count) {
                          byte_count += request_count *
                                        static_cast<double>(get_chunk_bytes(input.sources, region));
                        });
    }
  }
  return byte_count / static_cast<double>(plan.inputs.front()->plan->chunk_bytes);
}

TEST(NamedInputTest, WorkStaysWithinItsDeclaredMemoryAtEveryCut) {
  const PlanCatalog catalog = make_catalog(70, 0.25, BlockShape{16, 360, 720});
  struct Case {
    std::string input_filters;
    std::string_view variable;
    InputMode mode;
  };
  for (const auto& [input_filters, variable, mode] : {
           Case{"", "x:sst", InputMode::in_tasks},
           Case{R"({"name": "rolling_mean", "window": 3})", "x:sst", InputMode::in_tasks},
           Case{std::string(kMean), "x:sst_mean", InputMode::in_tasks},
           Case{std::string(kClimatology), "x:sst_mean", InputMode::in_tasks},
           Case{R"({"name": "reduce_space", "axes": ["lon"]})", "x:sst_mean", InputMode::broadcast},
       }) {
    SCOPED_TRACE(input_filters);
    const auto plan = plan_with_input(
        catalog, fmt::format(R"("filters": [{}])", input_filters),
        fmt::format(R"({{"name": "mask", "keep": "sst >= {} - lat"}}, {})", variable, kMean),
        R"("time": ["2020-01-29", "2020-02-03"])");
    ASSERT_EQ(plan->inputs.front()->mode, mode);
    compute_tables(*plan);

    const Frames expected = compute_result_segment(*plan, 0);

    for (std::size_t cut_index = 1; cut_index < plan->get_task_stage_count(); ++cut_index) {
      EXPECT_TRUE(compute_result_segment(*plan, 0, cut_index) == expected) << cut_index;
    }
  }
}

TEST(NamedInputTest, TasksComputeALargeReducedInputAboutOnce) {
  const PlanCatalog catalog = make_catalog(3653, 0.05, std::nullopt);
  for (const std::string_view input_reducer : {kMean, kClimatology}) {
    for (const std::string_view reducer : {kMean, kAreaMean}) {
      const auto plan = plan_with_input(
          catalog, fmt::format(R"("filters": [{}])", input_reducer),
          fmt::format(R"({{"name": "mask", "keep": "sst > x:sst_mean"}}, {})", reducer));

      EXPECT_EQ(plan->inputs.front()->mode, InputMode::in_tasks);
      // Tiles that are smaller than a chunk read it several times.
      EXPECT_LE(count_input_reads(*plan), input_reducer == kMean ? 1.01 : 4)
          << input_reducer << reducer;
    }
  }
}

TEST(NamedInputTest, TasksOfAnInputWithDatesKeepTheSegmentsOfTheQuery) {
  const PlanCatalog catalog = make_catalog(3653, 0.05, std::nullopt);

  const auto plan =
      plan_with_input(catalog, R"("filters": [])", R"({"name": "correlation", "other": "x:sst"})");

  EXPECT_GT(plan->get_task_count(0), 10);
}

TEST(NamedInputTest, CompleteTableRefusesOtherValues) {
  const auto plan = plan_with_input(make_catalog(8, 10, std::nullopt),
                                    fmt::format(R"("filters": [{}])", kAreaMean),
                                    R"({"name": "difference", "other": "x:sst_mean"})");
  compute_tables(*plan);
  compute_tables(*plan);

  const Status status = plan->inputs.front()->table->write_bytes(0, as_byte_span("other"));

  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::filter_failed);
}

TEST(NamedInputTest, ComputationIdFollowsTheInput) {
  const PlanCatalog catalog = make_catalog(70, 2, std::nullopt);
  const auto get_id = [&](std::string_view period) {
    return plan_with_input(
               catalog, fmt::format(R"("box": {{"time": "{}"}}, "filters": [{}])", period, kMean),
               R"({"name": "difference", "other": "x:sst_mean"})")
        ->computation_id;
  };

  EXPECT_NE(get_id("2020-01"), get_id("2020-02"));
  EXPECT_EQ(get_id("2020-01"), get_id("January 2020"));
}

TEST(NamedInputTest, MaskAndRegridBeforeAJoinStayFused) {
  const auto plan = get_value(plan_query(
      R"({"dataset": "sst", "variables": ["sst"],
          "inputs": {"x": {"month": [1, 2], "values": [1, 2]}},
          "filters": [{"name": "mask", "keep": "quality_level >= 4"},
                      {"name": "regrid", "resolution": 2},
                      {"name": "mask", "keep": "x:values > 1 and lat > 0"}]})",
      make_catalog(40, 0.25, std::nullopt)));

  EXPECT_EQ(plan->fused_stages.size(), 4U);
}

}  // namespace
}  // namespace nearcut
