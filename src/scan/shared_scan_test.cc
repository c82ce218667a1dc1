#include "scan/shared_scan.h"

#include <deque>
#include <latch>
#include <map>
#include <set>
#include <thread>

#include "scan/encoded_chunk.h"
#include "scan/read_service.h"
#include "scan/segment_reader.h"
#include "storage/test_support.h"
#include "stream/buffer.h"

namespace nearcut::storage_test {
namespace {

class LocalReplicas final : public ReplicaAccess {
 public:
  SegmentStore* find_local_store(const SegmentPosition&) override { return local.store.get(); }
  void report_bad_shard(const ShardDescriptor&, const Error& error) override {
    EXPECT_TRUE(serve_request) << error.message;
  }
  Result<Block> read_remote(const SegmentPosition&, ByteSpan request) override {
    return serve_request ? serve_request(request)
                         : make_error(ErrorCode::internal, "unexpected remote read");
  }

  TestStore local;
  /// Is set only if local shards are missing.
  std::function<Result<Block>(ByteSpan)> serve_request;
};

/// Requires that waits alternate with computation, and that the last call begins a wait.
class CheckedObserver final : public BlockingObserver {
 public:
  ~CheckedObserver() override { EXPECT_TRUE(is_blocked_); }
  void begin_blocking(WaitCause) override { EXPECT_FALSE(std::exchange(is_blocked_, true)); }
  void end_blocking() override { EXPECT_TRUE(std::exchange(is_blocked_, false)); }

 private:
  bool is_blocked_ = true;
};

class SharedScanTest : public testing::Test {
 protected:
  struct Reading {
    Region region;
    /// Called before each row.
    std::function<void(ScanMember&, std::int64_t time_index)> run_hook = [](auto&, auto) {};
    std::vector<ValueConstraint> constraints;
    /// Null stands for `dataset`.
    std::shared_ptr<const Dataset> version;
    ReadStatistics statistics;
    std::string cells;
    std::set<const std::byte*> row_addresses;
    CheckedObserver observer;
    std::atomic<bool> is_cancelled = false;
    std::latch completed{1};
    bool is_detached = false;
  };

  void load_dataset(BlockShape chunk_shape = {1, 10, 20}) {
    dataset = std::make_shared<Dataset>(
        make_dataset({5, 12}, 55, 75, {{8, 30, 40}, chunk_shape}, {DataType::int16}));
    replicas = std::make_shared<LocalReplicas>();
    replicas->local.write_dataset(*dataset);
  }

  Reading& add_reading(const Region& region) {
    readings.emplace_back().region = region;
    return readings.back();
  }

  /// Adds a reading of `tile` that takes `row_time` of CPU time for each row.
  Reading& add_timed_reading(std::chrono::nanoseconds row_time) {
    Reading& reading = add_reading(tile);
    reading.run_hook = [this, row_time](ScanMember& member, std::int64_t) {
      if (!member.is_detached()) {
        cpu_time += row_time;
      }
    };
    return reading;
  }

  virtual void read_region(Reading& reading, ScanMember& member) {
    const Region& region = reading.region;
    const auto reader = create_segment_reader(
        {reading.version ? reading.version : dataset, {0}, reading.constraints}, replicas,
        &reading.statistics, &member);
    ASSERT_TRUE(reader->open_region(region));
    Block row(2 * get_row_stride(region.lon.size()));
    for (std::int64_t time = region.time.begin; time < region.time.end; ++time) {
      for (std::int64_t lat = region.lat.begin; lat < region.lat.end && !reading.is_cancelled;
           ++lat) {
        reading.run_hook(member, time);
        reader->prepare_rows(time, lat, row);
        reading.row_addresses.insert(row.data());
        ASSERT_TRUE(reader->read_rows(time, {lat, lat + 1}, std::array{row.data()}));
        reading.cells += as_string_view(row.get_bytes()).substr(0, 2 * region.lon.size());
      }
    }
    reading.is_detached = member.is_detached();
  }

  void run_scan() {
    std::vector<std::jthread> threads;
    options.start_thread = [&](std::function<void()> function) {
      threads.emplace_back(std::move(function));
    };
    CheckedObserver observer;
    SharedScan scan(options, observer);
    for (Reading& reading : readings) {
      scan.add_member({[&](ScanMember& member) { read_region(reading, member); }, &reading.observer,
                       &reading.is_cancelled, [&] { reading.completed.count_down(); }});
    }
    scan.run_members();
  }

  void expect_pattern(const Reading& reading) {
    EXPECT_TRUE(reading.cells == make_cells(*dataset, 0, reading.region));
  }

  const Region tile{{0, 12}, 0, {0, 30}, {0, 40}};
  /// The scan's CPU clock, which only hooks advance.
  std::chrono::nanoseconds cpu_time{};
  SharedScan::Options options{.read_cpu_clock = [this] { return cpu_time; }};
  std::shared_ptr<const Dataset> dataset;
  std::shared_ptr<LocalReplicas> replicas;
  std::deque<Reading> readings;
};

TEST_F(SharedScanTest, DecompressesEachChunkOnce) {
  load_dataset();
  const Reading& first = add_reading(tile);
  const Reading& second = add_reading({{2, 11}, 0, {5, 25}, {3, 33}});

  run_scan();

  EXPECT_EQ(first.statistics.shared_bytes, 0);
  EXPECT_EQ(second.statistics.read_bytes, 0);
  EXPECT_GT(second.statistics.shared_bytes, 0);
  expect_pattern(second);
}

TEST_F(SharedScanTest, VersionsShareTheStepsOfTheirCommonGenerations) {
  load_dataset();
  auto earlier = std::make_shared<Dataset>(*dataset);
  earlier->extents.pop_back();
  earlier->version = dataset->version + 1;
  auto corrected = std::make_shared<Dataset>(*dataset);
  corrected->extents.back().generation = "correction";
  const auto get_corrected_bits = [](const CellIndex& cell) {
    return get_pattern_bits(cell) + (cell.time < 5 ? 0 : 1);
  };
  replicas->local.write_dataset(*corrected, get_corrected_bits);
  add_reading(tile);
  Reading& before_append = add_reading({{0, 5}, 0, tile.lat, tile.lon});
  before_append.version = earlier;
  Reading& after_correction = add_reading(tile);
  after_correction.version = corrected;

  run_scan();

  EXPECT_EQ(before_append.statistics.read_bytes, 0);
  expect_pattern(before_append);
  EXPECT_EQ(after_correction.statistics.shared_bytes, before_append.statistics.shared_bytes);
  EXPECT_TRUE(after_correction.cells == make_cells(*dataset, 0, tile, get_corrected_bits));
}

TEST_F(SharedScanTest, PassesRowMemoryBetweenMembers) {
  load_dataset();
  const Reading& first = add_reading(tile);
  const Reading& second = add_reading(tile);

  run_scan();

  EXPECT_THAT(second.row_addresses, testing::IsSupersetOf(first.row_addresses));
  expect_pattern(first);
  expect_pattern(second);
}

TEST_F(SharedScanTest, DeliversRandomRegionsWhileMembersBlock) {
  std::mt19937_64 random(1);
  const auto draw_range = [&](std::int64_t size) {
    const std::int64_t begin = draw_integer(random, 0, size / 2);
    return IndexRange{begin, draw_integer(random, begin + 1, size)};
  };
  for (const BlockShape chunk_shape : {BlockShape{1, 10, 20}, BlockShape{4, 15, 10}}) {
    load_dataset(chunk_shape);
    for (int iteration = 0; iteration < 40; ++iteration) {
      readings.clear();
      for (int index = 0; index < 5; ++index) {
        const IndexRange lon = draw_range(75);
        const std::int64_t shift = draw_integer(random, 0, 1) * 30;
        add_reading({draw_range(12), 0, draw_range(55), {lon.begin + shift, lon.end + shift}})
            .run_hook = [blocking_time = draw_integer(random, 0, 20)](ScanMember&,
                                                                      std::int64_t time_index) {
          const BlockingScope blocking(time_index == blocking_time ? WaitCause::other
                                                                   : WaitCause::local_disk);
        };
      }
      run_scan();
      for (const Reading& reading : readings) {
        expect_pattern(reading);
      }
    }
  }
}

TEST_F(SharedScanTest, DoesNotShareChunksThatConstraintExcludes) {
  load_dataset();
  Reading& constrained = add_reading(tile);
  constrained.constraints = {{0, 1e6, 2e6}};
  const Reading& unconstrained = add_reading(tile);

  run_scan();

  EXPECT_EQ(constrained.statistics.decompressed_bytes, 0);
  expect_pattern(unconstrained);
}

TEST_F(SharedScanTest, CompletesWhileAnotherMemberIsBlocked) {
  load_dataset();
  Reading& blocked = add_reading(tile);
  const Reading& running = add_reading(tile);
  blocked.run_hook = [&](ScanMember&, std::int64_t time_index) {
    if (time_index == 3) {
      const BlockingScope blocking;
      running.completed.wait();
    }
  };

  run_scan();

  EXPECT_TRUE(blocked.is_detached);
  EXPECT_FALSE(running.is_detached);
}

TEST_F(SharedScanTest, RemovesMembersThatAreMuchSlowerThanTheFastest) {
  load_dataset();
  const Reading& first_slow = add_timed_reading(std::chrono::milliseconds(1));
  const Reading& second_slow = add_timed_reading(std::chrono::milliseconds(1));
  const Reading& fast = add_timed_reading(std::chrono::nanoseconds(10));

  run_scan();

  EXPECT_TRUE(first_slow.is_detached);
  EXPECT_TRUE(second_slow.is_detached);
  EXPECT_FALSE(fast.is_detached);
  expect_pattern(first_slow);
  expect_pattern(fast);
}

TEST_F(SharedScanTest, KeepsSimilarMembersAtAnyProcessorSpeed) {
  load_dataset();
  for (const std::int64_t row_nanoseconds : {1, 1000, 1'000'000'000}) {
    readings.clear();
    add_timed_reading(std::chrono::nanoseconds(row_nanoseconds));
    const Reading& slower = add_timed_reading(std::chrono::nanoseconds(3 * row_nanoseconds));

    run_scan();

    EXPECT_EQ(slower.statistics.read_bytes, 0) << "row_nanoseconds=" << row_nanoseconds;
  }
}

TEST_F(SharedScanTest, EndsCancelledMemberBeforeItsPositionIsReached) {
  load_dataset();
  Reading& cancelled = add_reading({{11, 12}, 0, tile.lat, tile.lon});
  add_reading(tile).run_hook = [&](ScanMember&, std::int64_t time_index) {
    cancelled.is_cancelled = true;
    EXPECT_TRUE(time_index == 0 || cancelled.completed.try_wait());
  };

  run_scan();
}

/// Has a layered variable 0 and its quality 1.
class SharedVisitTest : public SharedScanTest {
 protected:
  static ValueBits get_bits(const CellIndex& cell) {
    return cell.variable == 1 ? (cell.time + cell.lat / 3 + cell.lon / 7) % 6
                              : cell.time + cell.lat * cell.lon % 64;
  }

  void SetUp() override {
    Dataset layered = make_dataset({12}, 30, 128, {{12, 30, 128}, {1, 10, 64}},
                                   {DataType::int16, DataType::int8});
    layered.variables[1].name = layered.quality_variable_name = "quality";
    dataset = std::make_shared<Dataset>(layered);
    replicas = std::make_shared<LocalReplicas>();
    replicas->local.write_dataset(layered, get_bits);
  }

  Reading& add_visits(std::optional<double> min_quality) {
    Reading& reading = add_reading({{0, 12}, 0, {0, 30}, {0, 128}});
    if (min_quality) {
      reading.constraints = {{1, *min_quality, HUGE_VAL}};
    }
    return reading;
  }

  /// Checks the values of the kept cells, and counts the lower frames.
  void read_region(Reading& reading, ScanMember& member) override {
    member.set_needs_frames();
    ScanRequest scan{dataset, {0}, reading.constraints};
    const double min_quality = scan.constraints.empty() ? 0 : scan.constraints[0].inclusive_min;
    scan.variable_indices.resize(1 + scan.constraints.size(), 1);
    const auto reader = create_segment_reader(scan, replicas, &reading.statistics, &member);
    ASSERT_TRUE(scan.constraints.empty() || reader->enable_selection(scan.constraints.front()));
    ASSERT_TRUE(reader->open_region(reading.region));
    const auto check_values = [&](const ChunkVisit& visit) {
      const ChunkFrames& frames = *visit.variables.front().frames;
      lower_frame_counts[&reading] += frames.panels.front().lower.empty() ? 0 : 1;
      std::uint16_t values[10][64];
      EXPECT_TRUE(
          decode_frames(frames, {{0, 10}, {0, 64}}, reinterpret_cast<std::byte*>(values), 64));
      for (std::int64_t index = 0; index < 10 * 64; ++index) {
        const CellIndex cell{0, visit.cells.time.begin, 0, visit.cells.lat.begin + index / 64,
                             visit.cells.lon.begin + index % 64};
        const auto quality = static_cast<double>(get_bits({1, cell.time, 0, cell.lat, cell.lon}));
        EXPECT_TRUE(quality < min_quality || values[index / 64][index % 64] == get_bits(cell));
      }
      return Status();
    };
    for (std::int64_t time = 0; time < 12 && !HasFailure(); ++time) {
      ASSERT_TRUE(reader->visit_chunks(time, reading.region.lat, check_values));
    }
  }

  std::map<const Reading*, int> lower_frame_counts;
};

TEST_F(SharedVisitTest, AMaskOnTheUpperLayerBorrowsOnlyThatFromAWiderMask) {
  const Reading& wider = add_visits(3);
  const Reading& upper = add_visits(4);

  run_scan();

  EXPECT_EQ(upper.statistics.read_bytes, 0);
  EXPECT_EQ(lower_frame_counts[&upper], 0);
  EXPECT_EQ(lower_frame_counts[&wider], 12 * 3 * 2);
}

TEST_F(SharedVisitTest, AMemberThatIsDetachedBetweenTwoVariablesReadsItsBorrowedFramesAgain) {
  // The lender needs no quality, so the borrower reads it remotely after borrowing the values.
  for (const ShardDescriptor& shard : list_shards(*dataset)) {
    if (shard.key.variable_index == 1) {
      std::filesystem::remove(replicas->local.get_path(shard.key));
    }
  }
  TestStore remote;
  remote.write_dataset(*dataset, get_bits);
  const Reading& lender = add_visits(std::nullopt);
  const Reading& borrower = add_visits(3);
  replicas->serve_request = [&](ByteSpan request) {
    lender.completed.wait();
    return serve_read_request(*remote.store, request, [](const auto&, const auto&) {});
  };

  run_scan();

  EXPECT_GT(borrower.statistics.network_bytes, 0);
}

}  // namespace
}  // namespace nearcut::storage_test
