#include "schedule/work_memory.h"

#include <gtest/gtest.h>

#include <random>

#include "base/text.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

Result<std::shared_ptr<const QueryPlan>> plan_for_dataset(std::string_view query, Dataset dataset) {
  const auto shared = std::make_shared<const Dataset>(std::move(dataset));
  return plan_query(query, {[shared](const auto&...) { return shared; }});
}

class RandomCase {
 public:
  explicit RandomCase(std::uint64_t seed) : generator_(seed) {}

  /// Has a period with 30 steps per day.
  Dataset make_dataset() {
    Dataset dataset =
        describe_synthetic_dataset(
            draw_integer(150, 500), /*resolution=*/1, /*seed=*/1,
            BlockShape{draw_integer(16, 64), 10 * draw_integer(3, 9), 32 * draw_integer(2, 4)})
            .value();
    dataset.layout.chunk_shape = {1, 10, 32};
    dataset.layout.run_length = draw_integer(1, 4);
    Axis time = *dataset.grid.time;
    time.lower_bounds = time.upper_bounds = {};
    const IndexRange dense_steps = shift_range({0, draw_integer(0, 100)}, draw_integer(0, 150));
    for (std::int64_t step = 1; step < time.size(); ++step) {
      time.values[step] = time.values[step - 1] + (dense_steps.contains(step) ? 2880 : 86400);
    }
    dataset.grid.time = std::make_shared<Axis>(std::move(time));
    return dataset;
  }

  std::string make_query() {
    std::vector<std::string> filters(draw_integer(1, 3));
    std::ranges::generate(filters, [this] { return "{" + make_filter() + "}"; });
    return fmt::format(
        R"({{"dataset":"sst","variables":["sst"],"box":{{"time":["2020-01-{:02}","2030"]{}}},)"
        R"("filters":[{}]}})",
        draw_integer(1, 28),
        draw_integer(0, 2) == 0
            ? ""
            : fmt::format(R"(,"lat":[{},{}],"lon":[{},{}])", draw_integer(-90, -20),
                          draw_integer(20, 90), draw_integer(-180, 180), draw_integer(-180, 180)),
        join_names(filters));
  }

 private:
  std::int64_t draw_integer(std::int64_t inclusive_min, std::int64_t inclusive_max) {
    return std::uniform_int_distribution(inclusive_min, inclusive_max)(generator_);
  }

  std::string make_positions(bool has_times) {
    std::vector<std::string> lat;
    std::vector<std::string> lon;
    std::vector<std::string> time;
    for (std::int64_t count = draw_integer(1, has_times ? 300 : 20); count > 0; --count) {
      lat.push_back(std::to_string(draw_integer(-89, 89)));
      lon.push_back(std::to_string(draw_integer(-180, 179)));
      time.push_back(fmt::format(R"("2020-0{}-{}")", draw_integer(1, 6), draw_integer(10, 28)));
    }
    return fmt::format(R"("lat":[{}],"lon":[{}])", join_names(lat), join_names(lon)) +
           (has_times ? fmt::format(R"(,"time":[{}])", join_names(time)) : "");
  }

  std::string make_filter() {
    const double resolution = std::array{0.6, 1.25, 2.4, 7.5}[draw_integer(0, 3)];
    const std::vector<std::string> choices = {
        R"("mask","keep":"quality_level >= 4")",
        fmt::format(R"("regrid","resolution":{})", resolution),
        fmt::format(R"("regrid","method":"bilinear","resolution":{})", resolution),
        fmt::format(R"("regrid","method":"nearest","resolution":{})", resolution),
        R"("regrid","grid":"sst")",
        R"("reduce_time","statistics":["mean","std"])",
        R"("reduce_time","resample":"month","placement":"storage")",
        R"("reduce_time","resample":"month","statistics":["p90"])",
        R"("reduce_time","group_by":"month")",
        R"("reduce_time","statistics":["median"])",
        R"("reduce_space")",
        R"("rolling_mean","window":7,"placement":"compute")",
        R"("anomaly","group_by":"month")",
        R"("gradient")",
        R"("polygon","geometry":{"type":"Polygon","coordinates":[[[-80,-70],[80,0],[0,70],[-80,-70]]]})",
        R"("points",)" + make_positions(/*has_times=*/false),
        R"("track",)" + make_positions(/*has_times=*/true)};
    return R"("name":)" + choices[draw_integer(0, std::ssize(choices) - 1)];
  }

  std::mt19937_64 generator_;
};

TEST(WorkMemoryTest, BoundEqualsTheMaximumOverAllTasks) {
  constexpr std::uint64_t kSeedCount = 1500;
  std::uint64_t valid_query_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    RandomCase random_case(seed);
    const std::string query = random_case.make_query();
    const auto plan = plan_for_dataset(query, random_case.make_dataset());
    if (!plan) {
      continue;
    }
    ++valid_query_count;
    const PlannedJob job(*plan, nullptr);
    WorkMemory expected;
    for (TaskId task; task.segment_id < job.get_segment_count(); ++task.segment_id) {
      const std::int64_t task_count = job.get_task_count(task.segment_id);
      for (task.task_index = 0; task.task_index < task_count; ++task.task_index) {
        expected.include_task(job, task);
      }
    }

    const WorkMemory bound = compute_max_work_memory(job).value();

    EXPECT_EQ(std::tie(bound.storage_bytes, bound.compute_bytes, bound.combine_bytes),
              std::tie(expected.storage_bytes, expected.compute_bytes, expected.combine_bytes))
        << "seed=" << seed << " query=" << query.substr(0, 400);
  }
  EXPECT_GT(valid_query_count, kSeedCount / 2);
}

TEST(WorkMemoryTest, ExaminesFewTasksOfAQueryOver312500Segments) {
  for (const std::string_view resolution : {"0.25", "0.9", "0.0125"}) {
    for (const std::string_view period : {"null", R"("month")"}) {
      const auto plan =
          plan_for_dataset(
              fmt::format(
                  R"({{"dataset":"sst","filters":[{{"name":"mask","keep":"quality_level>3"}},
                  {{"name":"regrid","resolution":{}}},{{"name":"reduce_time","resample":{}}}]}})",
                  resolution, period),
              describe_synthetic_dataset(/*day_count=*/12000, 0.01, /*seed=*/1).value())
              .value();
      ASSERT_GE(plan->input_segment_count, 312500);
      std::int64_t task_count = 0;

      ASSERT_TRUE(visit_representative_tasks(*plan, {}, [&](TaskId) { ++task_count; }));

      EXPECT_LT(task_count, plan->input_segment_count / 20) << resolution << " " << period;
    }
  }
}

}  // namespace
}  // namespace nearcut
