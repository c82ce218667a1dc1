#include "plan/fusion.h"

#include <deque>
#include <thread>

#include "base/simd_test_support.h"
#include "grid/axis_factory.h"
#include "plan/shared_work.h"
#include "plan/tiling.h"
#include "scan/read_service.h"
#include "scan/segment_reader.h"
#include "scan/shared_scan.h"
#include "storage/synthetic_dataset.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

constexpr std::int64_t kLatCount = 240;
constexpr std::int64_t kDayCount = 3;

/// Serves every other tile remotely, unless `is_local`.
struct TileReplicas final : ReplicaAccess {
  TileReplicas(SegmentStore& segment_store, bool has_all_tiles)
      : store(segment_store), is_local(has_all_tiles) {}

  SegmentStore* find_local_store(const SegmentPosition& position) override {
    return is_local || (position.lat + position.lon) % 2 == 0 ? &store : nullptr;
  }
  void report_bad_shard(const ShardDescriptor&, const Error& error) override {
    ADD_FAILURE() << error.message;
  }
  Result<Block> read_remote(const SegmentPosition&, ByteSpan request) override {
    return serve_read_request(store, request, [](const ShardDescriptor&, const Error&) {});
  }

  SegmentStore& store;
  bool is_local;
};

struct ShardEnvironment final : WorkEnvironment, BlockingObserver {
  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan) override {
    return create_segment_reader(scan, replicas, &statistics, member);
  }
  bool has_compressed_chunks() const override { return is_fused; }
  Result<Block> read_frame() override {
    Block frame = copy_to_block(as_byte_span(input.at(0)));
    input.pop_front();
    return frame;
  }
  Status write_frame(Block frame) override {
    output.emplace_back(as_string_view(frame.get_bytes()));
    return {};
  }
  Status yield_cpu() override {
    peak_bytes = std::max(peak_bytes, get_live_block_bytes());
    return {};
  }
  void begin_blocking(WaitCause) override {}
  void end_blocking() override {}

  std::shared_ptr<ReplicaAccess> replicas;
  bool is_fused = true;
  ScanMember* member = nullptr;
  ReadStatistics statistics;
  std::deque<std::string> input;
  std::deque<std::string> output;
  std::size_t peak_bytes = 0;
};

/// The frames of a task, and the input bytes of its stages.
using Outcome = std::pair<std::deque<std::string>, std::vector<std::uint64_t>>;

class FusionTest : public testing::Test {
 protected:
  /// The synthetic field on float32 coordinates whose centres lie on the edges of target cells,
  /// with a packing per day and a second variable of uint16.
  void load_dataset(BlockShape chunk_shape, bool has_layers = true) {
    Dataset data = get_value(describe_synthetic_dataset(kDayCount, 180.0 / kLatCount, /*seed=*/1));
    data.uuid = "uuid-1";
    data.quality_variable_name = has_layers ? "quality_level" : "";
    data.layout.segment_shape = {2, 2 * chunk_shape.lat, 2 * chunk_shape.lon};
    data.layout.chunk_shape = chunk_shape;
    data.extents = {{{0, kDayCount}, "g0"}};
    Axis lat{.stored_type = DataType::float32};
    for (std::int64_t row = 0; row < kLatCount; ++row) {
      lat.values.push_back(static_cast<float>(18.3 + 0.3 * static_cast<double>(row)));
    }
    lat.values.back() = 90;
    data.grid.lat = std::make_shared<Axis>(make_latitude_axis(lat));
    data.variables[0].packings.push_back({1, 0.02, 250, {kSyntheticSstFill}});
    data.variables[0].packings.push_back({2, 0.01, 0, {kSyntheticSstFill}, 0, 2000});
    data.variables.push_back({.name = "wind",
                              .stored_type = DataType::uint16,
                              .packings = {{.scale = 0.5, .missing_values = {0}}}});
    const Region all{{0, kDayCount}, 0, {0, kLatCount}, {0, 2 * kLatCount}};
    std::vector<std::int16_t> sst(all.get_cell_count());
    std::vector<std::int8_t> quality(sst.size());
    generate_synthetic_cells({1, kLatCount}, all, sst.data(), quality.data());
    store.emplace().write_dataset(data, [&](const CellIndex& cell) {
      const std::size_t index = (cell.time * kLatCount + cell.lat) * 2 * kLatCount + cell.lon;
      return static_cast<ValueBits>(
          std::array{+sst[index], +quality[index], 16 * sst[index]}[cell.variable]);
    });
    dataset = std::make_shared<const Dataset>(std::move(data));
  }

  [[nodiscard]] std::shared_ptr<const QueryPlan> plan_chain(
      std::string_view keep, std::string_view filters, std::string_view box = "",
      std::string_view variables = R"("sst")") const {
    const std::string mask =
        keep.empty() ? "" : fmt::format(R"({{"name": "mask", "keep": "{}"}},)", keep);
    return get_value(plan_query(
        fmt::format(R"({{"dataset": "sst", "variables": [{}], "box": {{{}}}, "dtype": "float64",
                         "filters": [{}{}]}})",
                    variables, box, mask, filters),
        {[this](const std::string&, auto) { return dataset; }}));
  }

  [[nodiscard]] ShardEnvironment make_environment(bool is_fused, bool is_local = true) {
    ShardEnvironment environment;
    environment.replicas = std::make_shared<TileReplicas>(*store->store, is_local);
    environment.is_fused = is_fused;
    return environment;
  }

  static Work make_work(const QueryPlan& plan, std::int64_t segment_id) {
    return {.task = {segment_id, 0},
            .output = plan.merge_stage_index ? WorkOutput::partial : WorkOutput::result};
  }

  static Outcome run_task(const QueryPlan& plan, const Work& work, ShardEnvironment& environment) {
    const WorkStatistics statistics =
        get_value(run_shared_work(plan, work, environment, environment.member));
    Outcome outcome{std::exchange(environment.output, {}), {}};
    for (const StageStatistics& stage : statistics.stages) {
      outcome.second.push_back(stage.input_bytes);
    }
    return outcome;
  }

  /// The sums over the members of a scan, and over the same tasks alone on the general path.
  struct ScanBytes {
    ReadStatistics shared;
    ReadStatistics separate;
  };

  /// Runs the first task of each plan in one scan, and expects the outcomes that they have alone.
  ScanBytes run_scan(const std::vector<std::shared_ptr<const QueryPlan>>& plans) {
    std::deque<ShardEnvironment> members;
    std::vector<Outcome> outcomes(plans.size());
    const std::atomic<bool> is_cancelled = false;
    ShardEnvironment observer;
    SharedScan scan({[](const auto&) { FAIL(); }, [] { return std::chrono::nanoseconds(); }},
                    observer);
    for (std::size_t index = 0; index < plans.size(); ++index) {
      members.push_back(make_environment(/*is_fused=*/true));
      scan.add_member({[&, index](ScanMember& member) {
                         members[index].member = &member;
                         outcomes[index] =
                             run_task(*plans[index], make_work(*plans[index], 0), members[index]);
                       },
                       &members.back(), &is_cancelled, [] {}});
    }
    scan.run_members();
    ScanBytes bytes;
    for (std::size_t index = 0; index < plans.size(); ++index) {
      ShardEnvironment alone = make_environment(/*is_fused=*/false);
      EXPECT_TRUE(outcomes[index] == run_task(*plans[index], make_work(*plans[index], 0), alone));
      bytes.shared.read_bytes += members[index].statistics.read_bytes;
      bytes.shared.decompressed_bytes += members[index].statistics.decompressed_bytes;
      bytes.separate.read_bytes += alone.statistics.read_bytes;
    }
    return bytes;
  }

  std::optional<TestStore> store;
  std::shared_ptr<const Dataset> dataset;
};

constexpr std::string_view kRegrid = R"({"name": "regrid", "resolution": 3})";
constexpr std::string_view kMean = R"(, {"name": "reduce_time", "statistics": ["mean", "std"]})";

TEST_F(FusionTest, FusesOnlyMasksThatTheConstraintsDescribe) {
  load_dataset({1, 50, 100});
  const auto count_fused_stages = [&](std::string_view keep, std::string_view filters) {
    return plan_chain(keep, filters)->fused_stages.size();
  };

  EXPECT_EQ(count_fused_stages("", kRegrid), 1);
  EXPECT_EQ(count_fused_stages("quality_level >= 2 and quality_level < 5",
                               std::string(kRegrid) + std::string(kMean)),
            2);
  EXPECT_EQ(count_fused_stages("quality_level >= 4 or quality_level == 1", kRegrid), 0);
  EXPECT_EQ(count_fused_stages("quality_level >= 4 and 1 > 2", kRegrid), 0);
  EXPECT_EQ(count_fused_stages("quality_level >= 4 and sst > 290", kRegrid), 0);
  EXPECT_EQ(
      count_fused_stages("", R"({"name": "regrid", "resolution": 0.1, "method": "bilinear"})"), 0);
}

TEST_F(FusionTest, GivesTheBitsOfTheGeneralPathOnEveryInstructionSetAndCut) {
  constexpr std::array kResolutions = {0.25, 0.6, 0.9, 1.2, 1.5, 2.5, 3.0, 7.5, 15.0, 45.0};
  constexpr std::array kMasks = {"quality_level >= 4", "quality_level == 5", "quality_level > 1",
                                 ""};
  constexpr std::array kBoxes = {"", R"("lat": [33.1, 80], "lon": [-101, 17])",
                                 R"("lat": [50, 90], "lon": [131, -150])"};
  std::mt19937 random(1);
  for (const BlockShape chunk_shape :
       {BlockShape{1, 50, 100}, {1, 128, 33}, {1, 7, 270}, {1, 100, 300}}) {
    load_dataset(chunk_shape, /*has_layers=*/chunk_shape.lat != 50);
    for (const double resolution : kResolutions) {
      const auto plan = plan_chain(
          kMasks[random() % kMasks.size()],
          fmt::format(R"({{"name": "regrid", "resolution": {}, "min_valid_fraction": {}}}{})",
                      resolution, random() % 2 * 0.4, random() % 2 == 0 ? kMean : ""),
          kBoxes[random() % kBoxes.size()], random() % 2 == 0 ? R"("sst")" : R"("wind", "sst")");
      SCOPED_TRACE(plan->query_text);
      ASSERT_FALSE(plan->fused_stages.empty());
      for (std::int64_t id = 0; id < plan->result_tiling.get_tile_count(); id += 1 + random() % 3) {
        const Work work = make_work(*plan, id);
        ShardEnvironment general = make_environment(/*is_fused=*/false);
        const Outcome expected = run_task(*plan, work, general);

        for_each_simd_target([&] {
          ShardEnvironment fused = make_environment(/*is_fused=*/true, random() % 2 == 0);
          EXPECT_TRUE(run_task(*plan, work, fused) == expected);
          EXPECT_LE(fused.peak_bytes, get_work_memory_bytes(*plan, work));
        });
        for (std::size_t cut = 1; cut < plan->get_task_stage_count(); ++cut) {
          ShardEnvironment fused = make_environment(/*is_fused=*/true);
          fused.input =
              run_task(*plan, {work.task, WorkInput::segments, WorkOutput::cut_stream, cut}, fused)
                  .first;
          EXPECT_TRUE(
              run_task(*plan, {work.task, WorkInput::cut_stream, work.output, cut}, fused).first ==
              expected.first);
        }
      }
    }
  }
}

TEST_F(FusionTest, MembersOfAScanShareReadsAndKeepTheirBits) {
  load_dataset({1, 60, 240});
  const std::string filters = std::string(kRegrid) + std::string(kMean);
  const std::vector plans = {
      plan_chain("quality_level >= 4", filters, R"("lat": [20, 45], "lon": [-90, 90])"),
      plan_chain("quality_level >= 4", filters, R"("lat": [25, 53], "lon": [-60, 30])"),
      plan_chain("quality_level >= 4", filters, R"("lat": [18, 41], "lon": [-30, 30])"),
      plan_chain("quality_level >= 4",
                 R"({"name": "regrid", "resolution": 5})" + std::string(kMean)),
      plan_chain("quality_level >= 4", kMean.substr(1), R"("lat": [25, 53], "lon": [-60, 30])")};

  const ScanBytes bytes = run_scan(plans);

  EXPECT_LT(bytes.shared.read_bytes, bytes.separate.read_bytes / 2);
}

TEST_F(FusionTest, MembersWithRandomMasksAndBoxesKeepTheirBits) {
  constexpr std::array kMasks = {"quality_level >= 4", "quality_level >= 4", "quality_level == 5",
                                 "quality_level > 1", ""};
  std::mt19937 random(1);
  for (const BlockShape chunk_shape : {BlockShape{1, 60, 240}, {1, 25, 100}}) {
    load_dataset(chunk_shape);
    for (int iteration = 0; iteration < 20; ++iteration) {
      std::vector<std::shared_ptr<const QueryPlan>> plans;
      for (int index = 0; index < 5; ++index) {
        const int south = 19 + static_cast<int>(random() % 10);
        const int west = -175 + static_cast<int>(random() % 100);
        const std::string filters =
            random() % 2 == 0 ? std::string(kRegrid).append(kMean) : std::string(kMean.substr(1));
        plans.push_back(plan_chain(kMasks[random() % kMasks.size()], filters,
                                   fmt::format(R"("lat": [{}, {}], "lon": [{}, {}])", south,
                                               south + 20, west, west + 10 * (index + 5))));
      }
      run_scan(plans);
    }
  }
}

TEST_F(FusionTest, FusedAndGeneralMembersReadOnceInEitherOrder) {
  load_dataset({1, 60, 240});
  constexpr std::string_view kBox = R"("lat": [20, 45], "lon": [-90, 90])";
  for (const std::string_view keep : {"quality_level >= 4", "quality_level >= 2", ""}) {
    SCOPED_TRACE(keep);
    const auto fused = plan_chain(keep, std::string(kRegrid) + std::string(kMean), kBox);
    const auto general = plan_chain(keep, kMean.substr(1), kBox);
    const std::uint64_t expected_bytes = run_scan({general}).shared.read_bytes;

    EXPECT_EQ(run_scan({fused, general}).shared.read_bytes, expected_bytes);
    EXPECT_EQ(run_scan({general, fused}).shared.read_bytes, expected_bytes);
  }
}

TEST_F(FusionTest, GeneralMembersDecodeTheFramesOfAFusedMemberOnce) {
  load_dataset({1, 60, 240});
  const auto fused =
      plan_chain("", std::string(kRegrid) + std::string(kMean), R"("lat": [20, 45])");
  // Neither box contains the other, so these two share chunks instead of rows.
  const auto west = plan_chain("", kMean.substr(1), R"("lat": [20, 45], "lon": [-120, 60])");
  const auto east = plan_chain("", kMean.substr(1), R"("lat": [20, 45], "lon": [-60, 120])");

  EXPECT_EQ(run_scan({fused, west, east}).shared.decompressed_bytes,
            run_scan({fused}).shared.decompressed_bytes +
                run_scan({west, east}).shared.decompressed_bytes);
}

TEST_F(FusionTest, AMemberBorrowsFromALaterOneIfTheFirstHasTooFewLayers) {
  load_dataset({1, 60, 240});
  const auto plan_mean = [&](std::string_view keep, int resolution) {
    return plan_chain(keep,
                      fmt::format(R"({{"name": "regrid", "resolution": {}}}{})", resolution, kMean),
                      R"("lat": [24, 42], "lon": [-90, 90])");
  };
  const auto upper = plan_mean("quality_level >= 4", 3);
  const auto both = plan_mean("quality_level >= 2", 3);

  EXPECT_EQ(run_scan({upper, both, plan_mean("quality_level >= 2", 6)}).shared.read_bytes,
            run_scan({upper, both}).shared.read_bytes);
}

TEST_F(FusionTest, AMemberThatNeedsBothLayersReadsForTheOthers) {
  load_dataset({1, 10, 240});
  const auto plan_mean = [&](std::string_view keep) {
    return plan_chain(keep, std::string(kRegrid).append(kMean),
                      R"("lat": [24, 42], "lon": [-90, 90])");
  };
  const auto upper = plan_mean("quality_level >= 4");
  const auto best = plan_mean("quality_level == 5");
  const auto both = plan_mean("quality_level >= 2");

  // The layers that a member needs are unknown until it has read its first row of chunks.
  EXPECT_LT(run_scan({upper, best, both}).shared.read_bytes,
            run_scan({both}).shared.read_bytes + run_scan({upper, best}).shared.read_bytes / 2);
}

TEST_F(FusionTest, SpatialReducerThatIsNotTheMergeStageKeepsItsOrderOfSums) {
  load_dataset({1, 60, 240});
  QueryPlan plan = *plan_chain("quality_level >= 2", R"({"name": "regrid", "resolution": 2},
      {"name": "reduce_space", "weights": "equal", "statistics": ["mean", "std"]})");
  ASSERT_FALSE(plan.fused_stages.empty());
  set_merge_stage(plan, std::nullopt);
  ShardEnvironment fused = make_environment(/*is_fused=*/true);
  ShardEnvironment general = make_environment(/*is_fused=*/false);

  EXPECT_TRUE(run_task(plan, make_work(plan, 0), fused).first ==
              run_task(plan, make_work(plan, 0), general).first);
}

}  // namespace
}  // namespace nearcut::storage_test
