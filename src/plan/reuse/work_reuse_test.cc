#include "plan/reuse/work_reuse.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "grid/date_text.h"
#include "plan/test_execution.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxDayCount = 800;
constexpr std::string_view kMask = R"({"name": "mask", "keep": "quality_level >= 4"})";
constexpr std::string_view kWeightedMean = R"({"name": "reduce_time", "weights": "duration"})";
constexpr std::string_view kRegrid = R"({"name": "regrid", "resolution": 24})";

/// A synthetic dataset at 3 degrees from 2020-01-01 on, which changes like a stored one.
class ChangingDataset {
 public:
  ChangingDataset(std::int64_t day_count, BlockShape segment_shape,
                  BlockShape chunk_shape = {1, 5, 10})
      : dataset_(*make_catalog(kMaxDayCount, 3, segment_shape).resolve_dataset("sst", {}).value()),
        all_days_(*dataset_.grid.time) {
    dataset_.uuid = "uuid";
    dataset_.layout.chunk_shape = chunk_shape;
    all_days_.lower_bounds = all_days_.upper_bounds = all_days_.values;
    for (std::int64_t day = 0; day < kMaxDayCount; ++day) {
      set_duration(day, 24);
    }
    append_days(day_count);
  }

  [[nodiscard]] std::int64_t get_day_count() const {
    return dataset_.extents.empty() ? 0 : dataset_.extents.back().time.end;
  }

  void append_days(std::int64_t day_count) {
    dataset_.extents.push_back({{get_day_count(), get_day_count() + day_count}, make_generation()});
  }

  /// Rewrites the segment of `day`.
  void correct_day(std::int64_t day) {
    const std::int64_t depth = dataset_.layout.segment_shape.time;
    const IndexRange days =
        intersect_ranges(shift_range({0, depth}, day / depth * depth), {0, get_day_count()});
    std::vector<TimeExtent> extents = {{days, make_generation()}};
    for (const TimeExtent& extent : dataset_.extents) {
      for (const IndexRange side : {IndexRange{0, days.begin}, {days.end, kMaxDayCount}}) {
        if (const IndexRange time = intersect_ranges(extent.time, side); !time.empty()) {
          extents.push_back({time, extent.generation});
        }
      }
    }
    std::ranges::sort(extents, {}, [](const TimeExtent& extent) { return extent.time.begin; });
    dataset_.extents = std::move(extents);
  }

  /// The stored values stay.
  void shift_packing(std::int64_t first_day) {
    std::vector<Packing>& packings = dataset_.variables.front().packings;
    Packing packing = dataset_.variables.front().get_packing(first_day);
    std::erase_if(packings, [&](const Packing& entry) { return entry.time_begin >= first_day; });
    packing.time_begin = first_day;
    packing.offset += 0.5;
    packings.push_back(packing);
  }

  void set_duration(std::int64_t day, int hour_count) {
    all_days_.lower_bounds[day] = all_days_.values[day] - 1800.0 * hour_count;
    all_days_.upper_bounds[day] = all_days_.values[day] + 1800.0 * hour_count;
  }

  [[nodiscard]] PlanCatalog commit_version() {
    Axis time = all_days_;
    for (auto* values : {&time.values, &time.lower_bounds, &time.upper_bounds}) {
      values->resize(get_day_count());
    }
    dataset_.grid.time = std::make_shared<Axis>(std::move(time));
    ++dataset_.version;
    return {[version = std::make_shared<const Dataset>(dataset_)](const std::string&, auto) {
      return version;
    }};
  }

  [[nodiscard]] std::string format_days(IndexRange days) const {
    const auto format_day = [&](std::int64_t day) {
      return format_time_bound(dataset_.grid.calendar, all_days_.values[day]);
    };
    return fmt::format(R"("time": ["{}", "{}"])", format_day(days.begin), format_day(days.end - 1));
  }

 private:
  std::string make_generation() { return std::to_string(1000 * generation_count_++); }

  Dataset dataset_;
  Axis all_days_;
  int generation_count_ = 0;
};

std::shared_ptr<const QueryPlan> plan_chain(const PlanCatalog& catalog, std::string_view box,
                                            const std::vector<std::string_view>& filters) {
  std::vector<std::string_view> present = filters;
  std::erase(present, "");
  const std::string text =
      fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "dtype": "float64", "cache": true, )"
                  R"("box": {{{}}}, "filters": [{}]}})",
                  box, fmt::join(present, ", "));
  const auto plan = plan_query(text, catalog);
  EXPECT_TRUE(plan.has_value()) << plan.error().message << " in " << text;
  return plan.value();
}

Frames compute_frames(const QueryPlan& plan, std::size_t cut_index, TestReuse* reuse) {
  Frames frames;
  for (std::int64_t id = 0; id < plan.result_tiling.get_tile_count(); ++id) {
    std::ranges::move(compute_result_segment(plan, id, cut_index, reuse),
                      std::back_inserter(frames));
  }
  return frames;
}

/// Expects the same bytes as without the store, and returns the rows that were read.
std::int64_t run_with_store(const QueryPlan& plan, PartialStore& store, std::size_t cut_index = 0) {
  TestReuse reuse{store};
  EXPECT_TRUE(compute_frames(plan, cut_index, &reuse) == compute_frames(plan, 0, nullptr))
      << plan.query_text << " cut_index=" << cut_index;
  return reuse.read_row_count;
}

/// Draws queries that mostly differ from the previous one in a single part.
class RandomSession {
 public:
  explicit RandomSession(std::uint32_t seed)
      : random_(seed),
        dataset_(draw_integer(60, 100), {draw_integer(9, 24), 30, 60}),
        catalog_(dataset_.commit_version()) {
    for (std::size_t part = 0; part < kPartCount; ++part) {
      draw_part(part);
    }
  }

  std::int64_t draw_integer(std::int64_t min, std::int64_t max) {
    return min + static_cast<std::int64_t>(random_() % (max - min + 1));
  }

  std::shared_ptr<const QueryPlan> draw_query() {
    if (std::exchange(is_duration_due_, false)) {
      dataset_.set_duration(draw_integer(26, 34), static_cast<int>(draw_integer(12, 23)));
      catalog_ = dataset_.commit_version();
    } else if (const std::size_t part = draw_integer(0, kPartCount + 1); part < kPartCount) {
      draw_part(part);
    } else {
      change_dataset();
    }
    return plan_chain(catalog_, time_ + area_, {mask_, regrid_, reducer_});
  }

 private:
  static constexpr std::size_t kPartCount = 7;

  std::string_view draw_choice(const std::vector<std::string_view>& choices) {
    return choices[random_() % choices.size()];
  }

  void draw_part(std::size_t part) {
    if (part == 0) {
      time_ = dataset_.format_days(
          {draw_integer(0, 1) * draw_integer(0, 25),
           dataset_.get_day_count() - draw_integer(0, 1) * draw_integer(0, 25)});
    } else if (part == 1) {
      mask_ = draw_choice({kMask, kMask, R"({"name": "mask", "keep": "quality_level >= 3"})",
                           R"({"name": "mask", "keep": "sst > 290"})",
                           R"({"name": "convert_units", "units": "degC"})"});
    } else if (part == 2) {
      regrid_ = draw_choice({kRegrid, kRegrid, R"({"name": "regrid", "resolution": 22.5})",
                             R"({"name": "regrid", "resolution": 24, "min_valid_fraction": 0.3})",
                             R"({"name": "regrid", "resolution": 24, "method": "bilinear"})", ""});
    } else if (part == 3) {
      reducer_ = draw_choice(
          {"", R"({"name": "reduce_time"})", kWeightedMean,
           R"({"name": "reduce_time", "weights": "duration", "resample": "month"})",
           R"({"name": "reduce_time", "resample": "month", "statistics": ["std", "trend"]})",
           R"({"name": "reduce_time", "group_by": "calendar_day"})",
           R"({"name": "reduce_time", "statistics": ["p90"]})",
           R"({"name": "rolling_mean", "window": 5}, {"name": "reduce_time"})",
           R"({"name": "reduce_space", "statistics": ["mean", "sum"]})",
           R"({"name": "anomaly", "baseline": ["2020-01", "2020-02"]})",
           R"({"name": "marine_heatwave", "baseline": ["2020-01", "2020-02"]})"});
    } else {
      draw_area();
    }
  }

  /// Most edges move by a few source cells, which changes only the outermost target cells.
  void draw_area() {
    const auto draw_edge = [&](std::int64_t edge) { return edge + 3 * draw_integer(-1, 1); };
    const std::int64_t south = draw_edge(-66);
    const std::int64_t north = draw_edge(54);
    const std::int64_t west = draw_edge(draw_integer(0, 3) == 0 ? 60 : -132);
    const std::int64_t east = west + 6 * draw_integer(30, 32);
    area_ = draw_integer(0, 4) == 0
                ? ""
                : fmt::format(R"(, "lat": [{}, {}], "lon": [{}, {}])", south, north, west, east);
  }

  void change_dataset() {
    const std::int64_t day = draw_integer(0, dataset_.get_day_count() - 3);
    switch (draw_integer(0, 3)) {
      case 0:
        dataset_.append_days(draw_integer(1, 3));
        time_ = dataset_.format_days({0, dataset_.get_day_count()});
        break;
      case 1:
        dataset_.correct_day(day);
        break;
      case 2:
        dataset_.shift_packing(day);
        break;
      default:
        // Only weights depend on a duration, so a weighted query precedes the change.
        reducer_ = kWeightedMean;
        is_duration_due_ = true;
    }
    catalog_ = dataset_.commit_version();
  }

  std::mt19937 random_;
  ChangingDataset dataset_;
  PlanCatalog catalog_;
  std::string time_;
  std::string area_;
  std::string_view mask_;
  std::string_view regrid_;
  std::string_view reducer_;
  bool is_duration_due_ = false;
};

class RandomSessionTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(RandomSessionTest, StoreChangesNoByte) {
  RandomSession session(GetParam());
  // The smallest store evicts entries, and refuses memory.
  const auto store =
      create_memory_partial_store(GetParam() % 4 == 3 ? 1200 * kKibibyte : 64 * kMebibyte);
  for (int index = 0; index < 30 && !HasFailure(); ++index) {
    const auto plan = session.draw_query();
    const std::int64_t last_cut = static_cast<std::int64_t>(plan->get_task_stage_count()) - 1;
    run_with_store(*plan, *store, session.draw_integer(0, 3) == 0 ? last_cut : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSessionTest, testing::Range(0U, 12U));

class WorkReuseTest : public testing::Test {
 protected:
  static constexpr std::string_view kMean = R"({"name": "reduce_time"})";
  static constexpr std::string_view kMonthlyMean =
      R"({"name": "reduce_time", "resample": "month"})";

  std::int64_t count_read_rows(std::string_view box, const std::vector<std::string_view>& filters) {
    return run_with_store(*plan_chain(dataset_.commit_version(), box, filters), *store_);
  }

  ChangingDataset dataset_{192, {32, 30, 60}};
  std::unique_ptr<PartialStore> store_ = create_memory_partial_store(64 * kMebibyte);
};

TEST_F(WorkReuseTest, RegriddedStepsServeOtherPeriodsStatisticsAndInnerBoxes) {
  ASSERT_GT(count_read_rows("", {kMask, kRegrid, kMean}), 0);

  EXPECT_EQ(count_read_rows(dataset_.format_days({7, 100}), {kMask, kRegrid, kMonthlyMean}), 0);
  EXPECT_EQ(
      count_read_rows("", {kMask, kRegrid, R"({"name": "reduce_time", "statistics": ["p90"]})"}),
      0);
  EXPECT_EQ(count_read_rows(R"("lat": [-48, 24], "lon": [-96, 48])", {kMask, kRegrid}), 0);
}

TEST_F(WorkReuseTest, InnerBoxReadsOnlyTheTargetCellsThatItCuts) {
  const std::int64_t whole_count = count_read_rows("", {kMask, kRegrid});

  const std::int64_t cut_count = count_read_rows(R"("lat": [-90, 63])", {kMask, kRegrid});

  EXPECT_GT(cut_count, 0);
  EXPECT_LT(cut_count, whole_count / 7);
  EXPECT_EQ(count_read_rows(R"("lat": [-90, 63])", {kMask, kRegrid}), 0);
}

TEST_F(WorkReuseTest, AppendCostsOnlyTheNewStep) {
  const std::int64_t whole_count = count_read_rows("", {kMask, kRegrid, kMonthlyMean});

  dataset_.append_days(1);

  EXPECT_EQ(count_read_rows("", {kMask, kRegrid, kMonthlyMean}), whole_count / 192);
}

TEST_F(WorkReuseTest, PartialsOfStoredCellsSurviveAnAppend) {
  const std::int64_t whole_count = count_read_rows("", {kMask, kMean});
  ASSERT_EQ(count_read_rows("", {kMask, kMean}), 0);

  dataset_.append_days(1);

  EXPECT_LT(count_read_rows("", {kMask, kMean}), whole_count / 2);
}

TEST_F(WorkReuseTest, AnyReductionServesItsRepetition) {
  const std::string_view reducer = R"({"name": "histogram", "bins": 5, "range": [270, 305]})";
  const auto plan = plan_chain(dataset_.commit_version(), "", {kMask, reducer});
  ASSERT_GT(run_with_store(*plan, *store_), 0);

  EXPECT_EQ(run_with_store(*plan, *store_), 0);
}

TEST_F(WorkReuseTest, BaselineIsReadOnce) {
  // The fields of so short a baseline pay only if the box is a small part of a chunk.
  dataset_ = ChangingDataset(kMaxDayCount, {32, 30, 60}, {1, 30, 60});
  const std::string area = R"(, "lat": [-12, 0], "lon": [-150, -120])";
  for (const std::string_view filter : {"anomaly", "marine_heatwave"}) {
    const std::string chain =
        fmt::format(R"({{"name": "{}", "baseline": ["2020", "2021"]}})", filter);
    const std::int64_t first_count =
        count_read_rows(dataset_.format_days({735, 750}) + area, {chain});

    const std::int64_t count = count_read_rows(dataset_.format_days({740, 755}) + area, {chain});

    // A heatwave also reads the 86 days before, and the query's own days end its input.
    EXPECT_EQ(count, 4 * (filter == "anomaly" ? 15 : 15 + 86));
    EXPECT_GT(first_count, 3 * count);
  }
}

TEST_F(WorkReuseTest, QueryWithoutCacheNeitherReadsNorWritesEntries) {
  QueryPlan plan = *plan_chain(dataset_.commit_version(), "", {kMask, kRegrid, kMean});
  plan.uses_cache = false;
  const std::int64_t whole_count = run_with_store(plan, *store_);

  EXPECT_GT(count_read_rows("", {kMask, kRegrid, kMean}), 0);
  EXPECT_EQ(run_with_store(plan, *store_), whole_count);
}

TEST_F(WorkReuseTest, PredictionListsNoInputOfACachedTask) {
  const auto plan = plan_chain(dataset_.commit_version(), "", {kMask, kRegrid, kMean});
  const Work work{.output = WorkOutput::partial};
  ASSERT_EQ(get_cached_fraction(*plan, work, *store_), 0);
  ASSERT_FALSE(list_uncached_regions(*plan, work, store_.get()).empty());

  count_read_rows("", {kMask, kRegrid});

  EXPECT_EQ(get_cached_fraction(*plan, work, *store_), 1);
  EXPECT_TRUE(list_uncached_regions(*plan, work, store_.get()).empty());
}

}  // namespace
}  // namespace nearcut
