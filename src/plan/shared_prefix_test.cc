#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <thread>

#include "plan/shared_work.h"
#include "storage/synthetic_dataset.h"
#include "stream/matchable_plan.h"

namespace nearcut {
namespace {

constexpr std::int64_t kLatCount = 180;
constexpr std::int64_t kDayCount = 4;

/// One task, whose reader generates its cells.
struct Member final : WorkEnvironment, BlockingObserver {
  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan) override;
  Result<Block> read_frame() override { return Block(); }
  Status write_frame(Block frame) override {
    output += as_string_view(frame.get_bytes());
    return {};
  }
  Status yield_cpu() override {
    if (++yield_count == detaching_yield_count) {
      const BlockingScope detaching;
    }
    return yield_count == failing_yield_count ? Status(make_error(ErrorCode::cancelled, "stopped"))
                                              : Status();
  }
  void begin_blocking(WaitCause) override {}
  void end_blocking() override {}

  void run_task() {
    statistics = run_shared_work(*plan, {.output = WorkOutput::partial}, *this, scan_member);
  }

  std::shared_ptr<const QueryPlan> plan;
  std::int64_t detaching_yield_count = 0;
  std::int64_t failing_yield_count = 0;
  ScanMember* scan_member = nullptr;
  std::int64_t yield_count = 0;
  std::int64_t read_cell_count = 0;
  std::string output;
  Result<WorkStatistics> statistics;
};

class MemberReader final : public RegionReader {
 public:
  MemberReader(Member& member, std::int64_t chunk_height)
      : member_(member), chunk_height_(chunk_height) {}

  Status open_region(const Region& region) override {
    lon_ = region.lon;
    return {};
  }

  void prepare_rows(std::int64_t time_index, std::int64_t lat_index, Block& memory) override {
    if (member_.scan_member != nullptr) {
      member_.scan_member->advance_position({time_index, lat_index / chunk_height_}, 0, &memory);
    }
  }

  Status read_rows(std::int64_t time_index, IndexRange lat,
                   std::span<std::byte* const> destinations) override {
    member_.read_cell_count += lat.size() * lon_.size();
    for (std::int64_t row = lat.begin; row < lat.end; ++row) {
      const std::int64_t cell = (row - lat.begin) * get_row_stride(lon_.size());
      generate_synthetic_cells({1, kLatCount},
                               {{time_index, time_index + 1}, 0, {row, row + 1}, lon_},
                               reinterpret_cast<std::int16_t*>(destinations[0]) + cell,
                               reinterpret_cast<std::int8_t*>(destinations[1]) + cell);
    }
    return {};
  }

 private:
  Member& member_;
  std::int64_t chunk_height_;
  IndexRange lon_;
};

Result<std::unique_ptr<RegionReader>> Member::create_reader(const ScanRequest& scan) {
  return std::make_unique<MemberReader>(*this, scan.dataset->layout.chunk_shape.lat);
}

class SharedPrefixTest : public testing::Test {
 protected:
  /// `box` is in days and degrees. `filters` come between a mask and a time mean.
  Member& add_member(const Region& box, std::string_view filters, int min_quality = 3) {
    Member& member = members.emplace_back();
    const std::string query = fmt::format(
        R"({{"dataset": "sst", "variables": ["sst"],
             "box": {{"time": ["2020-01-0{}", "2020-01-0{}"], "lat": [{}, {}], "lon": [{}, {}]}},
             "filters": [{{"name": "mask", "keep": "quality_level >= {}"}}, {}
                         {{"name": "reduce_time", "statistics": ["mean", "std"]}}]}})",
        box.time.begin + 1, box.time.end, box.lat.begin, box.lat.end, box.lon.begin, box.lon.end,
        min_quality, filters);
    const auto plan = plan_query(query, {[this](const std::string&, auto) { return dataset; }});
    EXPECT_TRUE(plan.has_value()) << plan.error().message;
    member.plan = plan.value();
    return member;
  }

  void run_scan() {
    const std::atomic<bool> is_cancelled = false;
    std::vector<std::jthread> threads;
    SharedScan scan(
        {[&](std::function<void()> function) { threads.emplace_back(std::move(function)); },
         [] { return std::chrono::nanoseconds(); }},
        members.front());
    for (Member& member : members) {
      scan.add_member({[&](ScanMember& scan_member) {
                         member.scan_member = &scan_member;
                         member.run_task();
                       },
                       &member, &is_cancelled, [] {}});
    }
    scan.run_members();
  }

  /// Returns the cells that the members did not have to read.
  std::int64_t expect_same_output_as_alone() {
    std::int64_t saved_cell_count = 0;
    for (const Member& member : members) {
      if (member.failing_yield_count > 0) {
        continue;
      }
      Member alone;
      alone.plan = member.plan;
      alone.run_task();
      EXPECT_TRUE(member.output == alone.output) << member.plan->query_text;
      EXPECT_TRUE(std::ranges::equal(member.statistics.value().stages, alone.statistics->stages, {},
                                     &StageStatistics::input_bytes, &StageStatistics::input_bytes));
      saved_cell_count += alone.read_cell_count - member.read_cell_count;
    }
    return saved_cell_count;
  }

  std::shared_ptr<const Dataset> dataset = [] {
    Dataset synthetic =
        describe_synthetic_dataset(kDayCount, 1, /*seed=*/1, BlockShape{kDayCount, 180, 360})
            .value();
    synthetic.extents = {{{0, kDayCount}, "generated"}};
    return std::make_shared<const Dataset>(std::move(synthetic));
  }();
  std::deque<Member> members;
};

constexpr std::string_view kRegrid = R"({"name": "regrid", "resolution": 5},)";

TEST_F(SharedPrefixTest, MembersWithinTheBoxOfAnotherReadNothing) {
  const Member& same_grid = add_member({{1, 3}, 0, {-40, 35}, {-65, 20}}, kRegrid);
  const Member& other_grid = add_member({{0, 4}, 0, {-33, 58}, {-1, 77}}, "");
  const Member& leader = add_member({{0, 4}, 0, {-60, 60}, {-100, 100}}, kRegrid);
  const Member& other_mask = add_member({{0, 1}, 0, {0, 10}, {0, 10}}, kRegrid, /*min_quality=*/5);

  run_scan();

  expect_same_output_as_alone();
  EXPECT_EQ(leader.read_cell_count, 4 * 120 * 200);
  EXPECT_EQ(same_grid.read_cell_count, 0);
  EXPECT_EQ(other_grid.read_cell_count, 0);
  EXPECT_EQ(other_mask.read_cell_count, 100);
}

TEST_F(SharedPrefixTest, MembersOnOtherVersionsShareOnlyEqualGenerationsAndPackings) {
  const Region box{{0, 2}, 0, {-40, 35}, {-65, 20}};
  const auto add_version = [&, first = dataset](const std::function<void(Dataset&)>& change) {
    auto version = std::make_shared<Dataset>(*first);
    ++version->version;
    change(*version);
    dataset = version;
    return &add_member(box, kRegrid);
  };
  add_member({{0, 4}, 0, {-60, 60}, {-100, 100}}, kRegrid);
  const Member* appended = add_version([](Dataset& version) {
    version.extents.front().time.end = 2;
    version.extents.push_back({{2, kDayCount}, "appended"});
  });
  const Member* corrected =
      add_version([](Dataset& version) { version.extents.front().generation = "corrected"; });
  const Member* repacked =
      add_version([](Dataset& version) { version.variables[0].packings[0].offset += 1; });

  run_scan();

  expect_same_output_as_alone();
  EXPECT_EQ(appended->read_cell_count, 0);
  EXPECT_EQ(corrected->read_cell_count, box.get_cell_count());
  EXPECT_EQ(repacked->read_cell_count, box.get_cell_count());
}

TEST_F(SharedPrefixTest, RegridMatchesOnlyCellsThatNoBoxEdgeCuts) {
  const auto match_box = [&](IndexRange lat, IndexRange lon) {
    const FilterPlan& leader =
        *add_member({{0, 1}, 0, {0, 50}, {0, 50}}, kRegrid).plan->stages[2].plan;
    const FilterPlan& follower = *add_member({{0, 1}, 0, lat, lon}, kRegrid).plan->stages[2].plan;
    return dynamic_cast<const MatchablePlan&>(follower).match_output(
        {{0, 1}, 0, {0, 4}, {0, 4}}, leader, {{0, 1}, 0, {0, 10}, {0, 10}},
        {{0, lat.size()}, lat.begin, lon.begin});
  };

  const StreamMatch match = match_box({11, 29}, {20, 40}).value();

  EXPECT_EQ(match.rows, (IndexRange{1, 3}));
  EXPECT_EQ(match.lat_shift, 2);
  EXPECT_EQ(match.lon_shift, 4);
  EXPECT_FALSE(match_box({10, 30}, {21, 40}));
}

TEST_F(SharedPrefixTest, OutputIsIndependentOfPartnersThatDifferFailOrLeave) {
  constexpr auto kFilters = std::to_array<std::string_view>(
      {"", kRegrid, R"({"name": "regrid", "resolution": 5, "min_valid_fraction": 0.5},)",
       R"({"name": "regrid", "resolution": 2.5},)", R"({"name": "regrid", "resolution": 0.5},)",
       R"({"name": "regrid", "resolution": 1, "method": "nearest"},)",
       R"({"name": "regrid", "resolution": 0.625, "method": "bilinear"},)",
       R"({"name": "regrid", "resolution": 1.25, "method": "bilinear"},)",
       R"({"name": "regrid", "resolution": 1.25}, {"name": "regrid", "resolution": 5},)",
       R"({"name": "regrid", "resolution": 5}, {"name": "mask", "keep": "sst > 290"},)",
       R"({"name": "regrid", "resolution": 5}, {"name": "mask", "keep": "sst > 295"},)",
       R"({"name": "derive", "variable": "sst", "expression": "sst * 2"},)",
       R"({"name": "derive", "variable": "sst", "expression": "sst * 3"},)",
       R"({"name": "convert_units", "units": "degC"},)",
       R"({"name": "convert_units", "units": "degF"},)", R"({"name": "anomaly"},)"});
  std::mt19937 random(1);
  const auto draw_range = [&](IndexRange bounds, std::int64_t unit) {
    const auto draw_index = [&] { return bounds.begin + std::int64_t(random() % bounds.size()); };
    const auto [first, last] = std::minmax({draw_index(), draw_index()});
    return IndexRange{first * unit, (last + 1) * unit};
  };
  std::int64_t saved_cell_count = 0;
  for (std::size_t round = 0; round < 4 * kFilters.size(); ++round) {
    members.clear();
    for (int index = 0; index < 12; ++index) {
      Member& member =
          add_member({draw_range({0, kDayCount}, 1), 0, draw_range({-20, 20}, 3),
                      index % 4 == 0 ? draw_range({-20, 20}, 7) : draw_range({-3, 3}, 55)},
                     kFilters[(round + random() % 2) % kFilters.size()]);
      member.detaching_yield_count = index == 1 ? 1 + std::int64_t(random() % 4) : 0;
      member.failing_yield_count = index == 2 ? 1 + std::int64_t(random() % 4) : 0;
    }
    run_scan();
    saved_cell_count += expect_same_output_as_alone();
  }
  EXPECT_GT(saved_cell_count, 1'000'000);
}

}  // namespace
}  // namespace nearcut
