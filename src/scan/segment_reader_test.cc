#include "scan/segment_reader.h"

#include <fcntl.h>

#include <cmath>
#include <cstring>
#include <set>

#include "base/simd_test_support.h"
#include "scan/encoded_chunk.h"
#include "scan/read_service.h"
#include "storage/codec/chunk_codec.h"
#include "storage/shard_parity.h"
#include "storage/test_support.h"
#include "stream/buffer.h"

namespace nearcut::storage_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// Spans two even sectors.
const std::string kUnrestorableBytes(3 * kSectorBytes, 'x');

class TestReplicas final : public ReplicaAccess {
 public:
  SegmentStore* find_local_store(const SegmentPosition& position) override {
    return is_local(position) ? local.store.get() : nullptr;
  }

  void report_bad_shard(const ShardDescriptor& expected, const Error&) override {
    bad_local_keys.push_back(expected.key);
  }

  Result<Block> read_remote(const SegmentPosition&, ByteSpan request) override {
    requests.emplace_back(as_string_view(request));
    NEARCUT_ASSIGN_OR_RETURN(Block reply, serve_request(requests.back()));
    EXPECT_LE(reply.size(), kMaxReadReplyBytes);
    EXPECT_LT(reply.size(), get_value(get_read_service_memory_bytes(request)));
    reply.data()[reply.size() / 2] ^= reply_corruption;
    return reply;
  }

  Result<Block> serve_request(const std::string& request) {
    return serve_read_request(*remote.store, as_byte_span(request),
                              [&](const ShardDescriptor& expected, const Error&) {
                                bad_remote_keys.push_back(expected.key);
                              });
  }

  TestStore local;
  TestStore remote;
  std::function<bool(const SegmentPosition&)> is_local = [](auto&) { return true; };
  std::byte reply_corruption{};
  std::vector<std::string> requests;
  std::vector<ShardKey> bad_local_keys;
  std::vector<ShardKey> bad_remote_keys;
};

void overwrite_bytes(const std::filesystem::path& path, std::uint64_t offset,
                     std::string_view bytes) {
  get_value(get_value(File::open(path, O_WRONLY)).write_at(offset, as_byte_span(bytes)));
}

class SegmentReaderTest : public testing::Test {
 protected:
  void load_dataset(const Dataset& dataset, const CellFunction& get_bits = get_pattern_bits) {
    reader.reset();
    replicas = std::make_shared<TestReplicas>();
    replicas->local.write_dataset(dataset, get_bits);
    replicas->remote.write_dataset(dataset, get_bits);
    scan = {std::make_shared<Dataset>(dataset), {1, 0}};
    create_reader();
  }

  /// Has four tiles of 4 x 2 chunks per time step.
  void load_tiled_dataset() {
    load_dataset(make_dataset({8}, 200, 400, {{8, 100, 200}, {1, 25, 100}},
                              {DataType::float64, DataType::int16}));
  }

  void create_reader() {
    statistics = {};
    declared_bytes = 0;
    reader = create_segment_reader(scan, replicas, &statistics);
    reader->set_local_region(local_region);
  }

  /// Returns the dense cells of each scanned variable, and checks the reader's memory.
  Result<std::vector<std::string>> read_region(const Region& region,
                                               std::int64_t band_height = 16) {
    NEARCUT_RETURN_IF_ERROR(reader->open_region(region));
    declared_bytes = std::max(declared_bytes, get_reader_memory_bytes(scan, region, local_region));
    std::vector<std::string> cells(scan.variable_indices.size());
    for (std::int64_t time = region.time.begin; time < region.time.end; ++time) {
      for (std::int64_t row = region.lat.begin; row < region.lat.end; row += band_height) {
        NEARCUT_RETURN_IF_ERROR(append_rows(time,
                                            intersect_ranges({row, row + band_height}, region.lat),
                                            region.lon.size(), cells));
        EXPECT_LE(get_live_block_bytes(), declared_bytes);
      }
    }
    return cells;
  }

  Status append_rows(std::int64_t time, IndexRange lat, std::int64_t width,
                     std::vector<std::string>& cells) {
    const std::int64_t cell_count = lat.size() * get_row_stride(width);
    std::vector<std::vector<std::byte>> buffers;
    std::vector<std::byte*> destinations;
    for (const std::size_t variable : scan.variable_indices) {
      const std::size_t element_bytes =
          get_element_bytes(scan.dataset->variables[variable].stored_type);
      destinations.push_back(buffers.emplace_back(cell_count * element_bytes).data());
    }
    NEARCUT_RETURN_IF_ERROR(reader->read_rows(time, lat, destinations));
    for (std::size_t index = 0; index < cells.size(); ++index) {
      const std::size_t element_bytes = buffers[index].size() / cell_count;
      for (std::int64_t cell = 0; cell < cell_count; cell += get_row_stride(width)) {
        cells[index] +=
            as_string_view(buffers[index]).substr(cell * element_bytes, width * element_bytes);
      }
    }
    return {};
  }

  void expect_pattern(const Region& region, std::int64_t band_height = 16) {
    const std::vector<std::string> cells = get_value(read_region(region, band_height));
    for (std::size_t index = 0; index < cells.size(); ++index) {
      EXPECT_TRUE(cells[index] == make_cells(*scan.dataset, scan.variable_indices[index], region));
    }
  }

  const Region tile{{0, 8}, 0, {0, 100}, {0, 200}};
  const ShardKey tile_key{"uuid-1", "g0"};
  std::shared_ptr<TestReplicas> replicas;
  ScanRequest scan;
  Region local_region;
  ReadStatistics statistics;
  std::size_t declared_bytes = 0;
  std::unique_ptr<RegionReader> reader;
};

Dataset draw_dataset(std::mt19937_64& random) {
  const auto draw_count = [&](std::int64_t inclusive_max) {
    return draw_integer(random, 1, inclusive_max);
  };
  const BlockShape chunk{draw_count(3), draw_count(8), draw_count(draw_count(2) == 1 ? 5 : 150)};
  const BlockShape segment{chunk.time * draw_count(3), chunk.lat * draw_count(3),
                           chunk.lon * draw_count(3)};
  std::vector<std::int64_t> extent_ends = {draw_count(segment.time + 1)};
  for (std::int64_t count = draw_count(3); count > 1; --count) {
    extent_ends.push_back(extent_ends.back() + draw_count(segment.time));
  }
  return make_dataset(
      extent_ends, draw_count(3 * segment.lat), draw_count(4 * segment.lon), {segment, chunk},
      {static_cast<DataType>(draw_count(9) - 1), static_cast<DataType>(draw_count(9) - 1)},
      draw_count(2));
}

IndexRange draw_range(std::mt19937_64& random, IndexRange bounds) {
  const std::int64_t begin = draw_integer(random, bounds.begin, bounds.end - 1);
  return random() % 4 == 0 ? bounds
                           : IndexRange{begin, draw_integer(random, begin + 1, bounds.end)};
}

TEST_F(SegmentReaderTest, TranslatesShiftedDeeperNarrowerAndAbsentShards) {
  using enum DataType;
  Dataset dataset = make_dataset({3, 9, 17, 19}, 20, 40, {{4, 10, 20}, {2, 5, 20}}, {int32, int8});
  dataset.free_segment_time = 9;
  dataset.extents[0].stored_offset = 32;
  dataset.extents[1] = {{3, 9}, "deeper", -3, 6};
  dataset.extents[2] = {{9, 17}, "narrower", -5, 0, {int16, std::nullopt}};
  dataset.extents[3] = {{17, 19}, "absent", -5, 0, {std::nullopt, std::nullopt}};
  const auto get_bits = [](const CellIndex& cell) -> ValueBits {
    const bool is_absent = cell.time >= (cell.variable == 0 ? 17 : 9);
    return is_absent ? 0 : cell.lat * 40 + cell.lon - cell.time * 801;
  };
  replicas = std::make_shared<TestReplicas>();
  for (const ShardDescriptor& shard : list_shards(dataset)) {
    Dataset stored = dataset;
    stored.variables[shard.key.variable_index].stored_type = shard.type;
    const auto extent =
        std::ranges::find(dataset.extents, shard.key.generation, &TimeExtent::generation);
    const std::string bytes = make_shard(stored, shard, [&](CellIndex cell) {
      cell.time -= extent->stored_offset;
      return get_bits(cell);
    });
    for (SegmentStore* store : {replicas->local.store.get(), replicas->remote.store.get()}) {
      StagedShard staged = get_value(store->stage_shard(as_byte_span(bytes)));
      get_value(store->commit_shards({&staged, 1}));
    }
  }
  replicas->is_local = [](const SegmentPosition& position) { return position.lon == 0; };
  scan = {std::make_shared<Dataset>(dataset), {1, 0}};
  create_reader();

  for (const IndexRange time : {IndexRange{0, 19}, {8, 10}, {9, 10}, {2, 4}}) {
    const Region region{time, 0, {3, 18}, {7, 33}};
    EXPECT_THAT(get_value(read_region(region)),
                ElementsAre(make_cells(dataset, 1, region, get_bits),
                            make_cells(dataset, 0, region, get_bits)));
  }
  EXPECT_THAT(replicas->bad_local_keys, IsEmpty());
}

TEST_F(SegmentReaderTest, ReadsRandomRegionsFromLocalAndRemoteSegments) {
  for (int seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    load_dataset(draw_dataset(random));
    replicas->is_local = [&](auto&) { return draw_integer(random, 0, 1) < seed % 3; };
    const Grid& grid = scan.dataset->grid;
    for (int iteration = 0; iteration < 25; ++iteration) {
      expect_pattern({draw_range(random, {0, grid.time->size()}),
                      draw_integer(random, 0, grid.level->size() - 1),
                      draw_range(random, {0, grid.lat->size()}),
                      draw_range(random, {-grid.lon->size(), 2 * grid.lon->size()})},
                     draw_integer(random, 1, 20));
    }
    EXPECT_THAT(replicas->bad_local_keys, IsEmpty());
  }
}

TEST_F(SegmentReaderTest, VisitsTheChunksThatHoldTheRows) {
  const Dataset dataset =
      make_dataset({3}, 19, 250, {{2, 10, 140}, {1, 5, 70}}, {DataType::int16, DataType::float32});
  const auto get_bits = [](const CellIndex& cell) -> ValueBits {
    return cell.lat < 10 ? get_pattern_bits(cell) : cell.time * (cell.lon / 9);
  };
  load_dataset(dataset, get_bits);
  replicas->is_local = [](const SegmentPosition& position) { return position.lon == 0; };
  const Region region{{0, 3}, 0, {2, 19}, {-3, 200}};
  get_value(reader->open_region(region));
  std::set<ChunkForm> forms;
  std::int64_t cell_count = 0;
  const auto check_chunks = [&](const ChunkVisit& visit) {
    EXPECT_EQ(wrap_index(region.lon.begin + visit.column_offset, 250), visit.cells.lon.begin);
    cell_count += visit.cells.get_cell_count();
    for (std::size_t index = 0; index < visit.variables.size(); ++index) {
      const EncodedChunk& chunk = visit.variables[index];
      const std::size_t variable = scan.variable_indices[index];
      const std::size_t element_bytes = get_element_bytes(dataset.variables[variable].stored_type);
      forms.insert(chunk.form);
      const Block storage =
          allocate_padded_block(visit.chunk_region.get_cell_count() * element_bytes);
      const bool is_compressed = chunk.form == ChunkForm::compressed;
      if (is_compressed) {
        const IndexRange rows{0, visit.chunk_region.lat.size()};
        const IndexRange columns = chunk.frames->get_columns();
        EXPECT_TRUE(decode_frames(*chunk.frames, {rows, columns},
                                  storage.data() + columns.begin * element_bytes,
                                  visit.chunk_region.lon.size()));
      }
      const ChunkValues values{
          chunk.form == ChunkForm::constant ? ValueLayout::constant : ValueLayout::plain,
          element_bytes, is_compressed ? storage.get_bytes() : chunk.bytes};
      std::string cells(visit.cells.get_cell_count() * element_bytes, '\0');
      copy_cells(values, chunk.form == ChunkForm::cropped ? visit.cells : visit.chunk_region,
                 visit.cells, reinterpret_cast<std::byte*>(cells.data()), visit.cells.lon.size());
      EXPECT_TRUE(cells == make_cells(dataset, variable, visit.cells, get_bits));
    }
    return Status();
  };
  for (std::int64_t time = 0; time < 3; ++time) {
    ASSERT_TRUE(reader->can_visit_chunks(time));
    get_value(reader->visit_chunks(time, region.lat, check_chunks));
  }
  EXPECT_EQ(cell_count, region.get_cell_count());
  EXPECT_EQ(forms.size(), 3U);
}

TEST_F(SegmentReaderTest, SelectsTheValidCellsThatSatisfyAConstraint) {
  const auto get_flag = [](const CellIndex& cell) -> ValueBits {
    return cell.lon % 211 == 0 ? 0x80 + cell.lat % 2 * 0x7e : get_pattern_bits(cell) % 8;
  };
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const BlockShape chunk{1 + seed % 2, seed % 4 == 0 ? 7 : 40, draw_integer(random, 10, 400)};
    Dataset dataset =
        make_dataset({2}, 2 * chunk.lat - 3, 3 * chunk.lon - 5,
                     {{2, chunk.lat, 2 * chunk.lon}, chunk}, {DataType::int8, DataType::uint8});
    for (DatasetVariable& variable : dataset.variables) {
      variable.packings = {{0, 1, 0, {3}}, {1, -0.5, 4}};
      variable.packings.back().valid_max = 6;
    }
    load_dataset(dataset, get_flag);
    replicas->is_local = [&](auto&) { return random() % 2 == 0; };
    for_each_simd_target([&] {
      scan.variable_indices = {random() % 2};
      const DatasetVariable& variable = dataset.variables[scan.variable_indices[0]];
      const ValueConstraint constraint{0, random() % 9 - 3.0, random() % 2 == 0 ? 5.0 : 200.0};
      scan.constraints = {constraint};
      create_reader();
      ASSERT_TRUE(reader->enable_selection(constraint));
      const Region region{{0, 2},
                          0,
                          draw_range(random, {0, dataset.grid.lat->size()}),
                          draw_range(random, {-chunk.lon, 3 * chunk.lon})};
      const std::string cells = make_cells(dataset, scan.variable_indices[0], region, get_flag);
      const char* cell = cells.data();
      get_value(reader->open_region(region));
      const std::int64_t stride = get_row_stride(region.lon.size());
      for (const std::int64_t time : {0, 1}) {
        const Packing& packing = variable.packings[time];
        std::vector<std::uint64_t> expected(region.lat.size() * stride / 64);
        for (std::int64_t index = 0; index < region.lat.size() * region.lon.size();
             ++index, ++cell) {
          const double stored = variable.stored_type == DataType::int8
                                    ? std::bit_cast<std::int8_t>(*cell)
                                    : std::bit_cast<std::uint8_t>(*cell);
          const double value = stored * packing.scale + packing.offset;
          const bool is_selected = (time == 0 ? stored != 3 : stored <= 6) &&
                                   constraint.inclusive_min <= value &&
                                   value <= constraint.inclusive_max;
          const std::int64_t bit = index / region.lon.size() * stride + index % region.lon.size();
          expected[bit / 64] |= std::uint64_t{is_selected} << bit % 64;
        }
        std::vector<std::uint64_t> bitmap(expected.size(), UINT64_MAX);
        get_value(reader->read_rows(time, region.lat,
                                    std::array{reinterpret_cast<std::byte*>(bitmap.data())}));
        EXPECT_EQ(bitmap, expected);
      }
    });
  }
}

/// Has a layered variable 0, its quality 1, and a flag 2, in chunks of three panels.
class LayeredReaderTest : public SegmentReaderTest {
 protected:
  static ValueBits get_bits(const CellIndex& cell) {
    const std::int64_t patch = cell.time + cell.lat / 9 + cell.lon / 25;
    // Row 1 of the chunks is cloudy, and the values of column 1 are constant at step 2.
    if (cell.variable == 1) {
      return cell.lat / 100 == 1 && cell.lon < 500 ? patch % 3 : patch % 6;
    }
    return patch % 11 == 0 || (cell.time == 2 && cell.lon / 300 == 1) ? 0x8000
                                                                      : get_pattern_bits(cell) % 64;
  }

  void SetUp() override {
    dataset.variables[1].name = dataset.quality_variable_name = "quality";
    dataset.variables[0].packings.front().missing_values = {INT16_MIN};
    dataset.variables[2].is_flag = true;
    load_dataset(dataset, get_bits);
  }

  /// Checks the kept cells and their values, and returns the stored bytes that were read.
  std::uint64_t read_masked(const Region& region, double inclusive_min, double inclusive_max,
                            bool is_selected) {
    const ValueConstraint constraint{1, inclusive_min, inclusive_max};
    scan = {std::make_shared<Dataset>(dataset), {0, 1, 2}, {constraint}};
    create_reader();
    EXPECT_TRUE(!is_selected || reader->enable_selection(constraint));
    get_value(reader->open_region(region));
    const std::int64_t stride = get_row_stride(region.lon.size());
    std::vector<std::uint16_t> values(stride);
    std::vector<std::uint16_t> flags(stride);
    std::vector<std::uint8_t> quality(stride);
    for (std::int64_t row = 0; row < region.time.size() * region.lat.size(); ++row) {
      CellIndex cell{0, region.time.begin + row / region.lat.size(), 0,
                     region.lat.begin + row % region.lat.size(), region.lon.begin};
      get_value(reader->read_rows(cell.time, {cell.lat, cell.lat + 1},
                                  std::array{reinterpret_cast<std::byte*>(values.data()),
                                             reinterpret_cast<std::byte*>(quality.data()),
                                             reinterpret_cast<std::byte*>(flags.data())}));
      const ByteSet kept = compute_selected_bytes(
          DataType::int8, dataset.variables[1].get_packing(cell.time), constraint);
      for (std::int64_t x = 0; x < region.lon.size(); ++x, ++cell.lon) {
        const ValueBits level = get_bits({1, cell.time, 0, cell.lat, cell.lon});
        const bool is_kept = is_selected ? (quality[x / 8] >> x % 8 & 1) != 0 : kept[quality[x]];
        if (is_kept != kept[level] ||
            (is_kept && (values[x] != get_bits(cell) || (!is_selected && quality[x] != level) ||
                         flags[x] != get_bits({2, cell.time, 0, cell.lat, cell.lon})))) {
          ADD_FAILURE() << "time=" << cell.time << " lat=" << cell.lat << " lon=" << cell.lon;
          return 0;
        }
      }
    }
    return statistics.read_bytes;
  }

  void remove_quality_shards() {
    for (const ShardDescriptor& shard : list_shards(dataset)) {
      for (const TestStore* store : {&replicas->local, &replicas->remote}) {
        if (shard.key.variable_index == 1) {
          std::filesystem::remove(store->get_path(shard.key));
        }
      }
    }
  }

  Dataset dataset = make_dataset({3, 4}, 190, 850, {{4, 200, 600}, {1, 100, 300}},
                                 {DataType::int16, DataType::int8, DataType::int16});
  const Region whole{{0, 4}, 0, {0, 190}, {0, 850}};
};

TEST_F(LayeredReaderTest, EveryMaskKeepsTheSameCellsWithAndWithoutLayersOnEitherReplica) {
  Dataset unlayered = dataset;
  unlayered.quality_variable_name.clear();
  replicas->remote.write_dataset(unlayered, get_bits);
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 40; ++iteration) {
    SCOPED_TRACE(iteration);
    if (iteration == 20) {
      replicas->local.write_dataset(unlayered, get_bits);
      replicas->remote.write_dataset(dataset, get_bits);
    }
    replicas->is_local = [&](auto&) { return random() % 2 == 0; };
    const Region region{draw_range(random, whole.time), 0, draw_range(random, whole.lat),
                        draw_range(random, whole.lon)};
    read_masked(region, std::array{3.0, 4.0, 4.0, 5.0}[random() % 4],
                std::array{4.0, 5.0, HUGE_VAL}[random() % 3], random() % 4 != 0);
  }
}

TEST_F(LayeredReaderTest, AMaskThatEqualsTheUpperLayerNeedsNeitherTheLowerOneNorTheQuality) {
  const Region region{{0, 3}, 0, whole.lat, whole.lon};
  const std::uint64_t all_bytes = read_masked(region, 0, 5, /*is_selected=*/true);
  const std::uint64_t best_bytes = read_masked(region, 5, 5, /*is_selected=*/true);
  EXPECT_LT(best_bytes, 0.75 * all_bytes);
  remove_quality_shards();
  EXPECT_LT(read_masked(region, 4, 5, /*is_selected=*/true), best_bytes);
  for (const bool is_local : {true, false}) {
    replicas->is_local = [&](auto&) { return is_local; };
    read_masked(whole, 4, HUGE_VAL, /*is_selected=*/true);
  }
  EXPECT_THAT(replicas->bad_local_keys, IsEmpty());
}

TEST_F(LayeredReaderTest, ALaterPackingOfTheQualityChangesWhichLayersAreRead) {
  Packing narrower{.time_begin = 1};
  narrower.valid_max = 4;
  for (const Packing& packing :
       {Packing{1, 1, 1}, Packing{1, 1, -1}, Packing{1, -1, 5}, narrower, Packing{1, 1, 0, {4}}}) {
    dataset.variables[1].packings = {Packing{}, packing};
    read_masked(whole, 4, HUGE_VAL, /*is_selected=*/true);
  }
}

TEST_F(LayeredReaderTest, APointSeriesReadsOnePanel) {
  const std::uint64_t chunk_bytes = read_masked({{0, 4}, 0, {0, 1}, {0, 300}}, 4, 5, true);
  EXPECT_LT(read_masked({{0, 4}, 0, {0, 1}, {100, 104}}, 4, 5, true), 0.36 * chunk_bytes);
}

TEST_F(SegmentReaderTest, ReadsValidityWhereFramesDetermineIt) {
  constexpr std::array kTypes = {DataType::int8, DataType::int16, DataType::float32,
                                 DataType::float64};
  std::array<int, 2> outcome_counts{};
  for (int seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const DataType type = kTypes[seed % kTypes.size()];
    const BlockShape chunk{1 + seed / 12, draw_integer(random, 5, 30),
                           draw_integer(random, 16, 200)};
    const std::int64_t value_count = seed % 8 < 4 ? 6 : 20;
    // Each row of chunks has one more kind of cell: constant chunks, fill values, and then NaN.
    const auto get_stored = [&](std::int64_t time, std::int64_t lat, std::int64_t lon) -> double {
      if (lat >= chunk.lat && lon < chunk.lon) {
        return time == 0 ? -100 : 1;
      }
      if (lat == 3 * chunk.lat && lon % 50 == 0 && is_floating_point(type)) {
        return std::copysign(NAN, seed % 3 - 1);
      }
      const std::int64_t pattern = time + lat / 2 + lon / 3;
      return lat >= 2 * chunk.lat && pattern % 7 < 3
                 ? -100
                 : static_cast<double>(pattern % value_count - 3);
    };
    Dataset dataset = make_dataset({4}, 4 * chunk.lat - 1, 3 * chunk.lon - 5,
                                   {{4, 2 * chunk.lat, 2 * chunk.lon}, chunk}, {type, type});
    std::vector<Packing>& packings = dataset.variables[1].packings;
    packings = {{0, 1, 0, {-100}}, {1, 1, 0}, {2, 1, 0, {-100, 0}}, {3, 1, 0}};
    packings.back().valid_min = seed % 3 == 2 ? -2 : -3;
    load_dataset(dataset, [&](const CellIndex& cell) {
      return visit_data_type(type, [&]<typename T>(T value) {
        value = static_cast<T>(get_stored(cell.time, cell.lat, cell.lon));
        ValueBits bits = 0;
        std::memcpy(&bits, &value, sizeof(value));
        return bits;
      });
    });
    replicas->is_local = [&](auto&) { return random() % 4 != 0; };
    for_each_simd_target([&] {
      const Region region{{0, 4},
                          0,
                          {draw_integer(random, 0, 3), dataset.grid.lat->size()},
                          draw_range(random, {-chunk.lon, 3 * chunk.lon})};
      const std::int64_t stride = get_row_stride(region.lon.size());
      get_value(reader->open_region(region));
      for (std::int64_t band = 0; band < 16; ++band) {
        const std::int64_t time = band / 4;
        const IndexRange lat = intersect_ranges(region.lat, get_block_cells(band % 4, chunk.lat));
        std::vector<std::uint64_t> expected(lat.size() * stride / 64);
        for (std::int64_t bit = 0; bit < lat.size() * stride; ++bit) {
          const std::int64_t lon = region.lon.begin + bit % stride;
          const double stored =
              get_stored(time, lat.begin + bit / stride, wrap_index(lon, dataset.grid.lon->size()));
          const bool is_valid = lon < region.lon.end && !packings[time].is_missing_value(stored);
          expected[bit / 64] |= std::uint64_t{is_valid} << bit % 64;
        }
        std::vector<std::string> cells(2);
        get_value(append_rows(time, lat, region.lon.size(), cells));
        std::vector<std::uint64_t> validity(expected.size(), UINT64_MAX);
        const bool is_known = reader->read_validity(time, lat, 0, validity.data());
        EXPECT_TRUE(!is_known || validity == expected) << "band=" << band;
        ++outcome_counts[is_known ? 1 : 0];
      }
    });
  }
  EXPECT_GT(outcome_counts[0], 0);
  EXPECT_GT(outcome_counts[1], outcome_counts[0]);
}

TEST_F(SegmentReaderTest, ReadsSegmentsOfOneCell) {
  load_dataset(make_dataset({2}, 4, 6, {}, {DataType::uint8, DataType::float32}));
  replicas->is_local = [](const SegmentPosition& position) { return position.lon % 2 == 0; };
  expect_pattern({{0, 2}, 0, {0, 4}, {-1, 7}});
}

TEST_F(SegmentReaderTest, ReadsScatteredChunksThatAreNotCached) {
  load_dataset(make_dataset({40}, 100, 200, {{40, 100, 200}, {1, 25, 100}},
                            {DataType::int32, DataType::int16}));
  const File file = get_value(File::open(replicas->local.get_path(tile_key), O_RDONLY));
  for (const Region& region :
       {Region{{1, 40}, 0, {30, 100}, {120, 200}}, Region{{0, 39}, 0, {0, 1}, {0, 200}}}) {
    ASSERT_EQ(::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED), 0);
    expect_pattern(region);
  }
  EXPECT_THAT(replicas->requests, IsEmpty());
}

TEST_F(SegmentReaderTest, ContinuesRemotelyAfterACorruptChunk) {
  load_tiled_dataset();
  expect_pattern(tile);
  EXPECT_THAT(replicas->requests, IsEmpty());
  const auto path = replicas->local.get_path(tile_key);
  overwrite_bytes(path, std::filesystem::file_size(path) / 2, kUnrestorableBytes);
  expect_pattern(tile);
  EXPECT_THAT(replicas->bad_local_keys, ElementsAre(tile_key));
  EXPECT_GT(statistics.network_bytes, 0U);
}

TEST_F(SegmentReaderTest, RestoresAnyTwoAdjacentSectorsOfTheOnlyReplica) {
  load_dataset(
      make_dataset({8}, 25, 200, {{8, 25, 200}, {1, 25, 100}}, {DataType::int16, DataType::int8}));
  const Region region{{0, 8}, 0, {0, 25}, {0, 200}};
  for (const bool is_local : {true, false}) {
    replicas->is_local = [&](auto&) { return is_local; };
    const auto path = (is_local ? replicas->local : replicas->remote).get_path(tile_key);
    auto& bad_keys = is_local ? replicas->bad_local_keys : replicas->bad_remote_keys;
    const std::string intact = get_value(read_file(path));
    const std::uint64_t data_bytes = ParityLayout::for_file(intact.size())->get_data_bytes();
    for (std::size_t offset = 0; offset < intact.size(); offset += kSectorBytes) {
      SCOPED_TRACE(offset);
      std::string corrupt = intact;
      std::fill_n(&corrupt[offset], std::min(2 * kSectorBytes, intact.size() - offset), 'x');
      get_value(write_file_atomically(path, corrupt));
      bad_keys.clear();
      create_reader();
      expect_pattern(region);
      EXPECT_EQ(bad_keys.empty(), offset >= data_bytes);
      EXPECT_EQ(statistics.network_bytes == 0, is_local);
    }
  }
}

TEST_F(SegmentReaderTest, ReadsAMissingLocalRegionWithinItsSmallerMemory) {
  local_region = tile;
  load_tiled_dataset();
  std::filesystem::remove(replicas->local.get_path(tile_key));
  expect_pattern(tile);
  EXPECT_GT(statistics.network_bytes, 0U);
  EXPECT_LT(declared_bytes, get_reader_memory_bytes(scan, tile) / 2);
}

TEST_F(SegmentReaderTest, RejectsValidChunksOfAnotherShardInAnOpenFile) {
  // Chunks of two distinct bytes are neither constant nor compressible, so all have the same size.
  const Dataset dataset =
      make_dataset({2}, 2, 2, {{2, 1, 2}, {1, 1, 2}}, {DataType::int8, DataType::int8});
  load_dataset(dataset, [](const CellIndex& cell) { return 'a' + 2 * cell.lat + cell.lon; });
  get_value(read_region({{0, 1}, 0, {0, 1}, {0, 2}}));
  overwrite_bytes(replicas->local.get_path(tile_key), 0,
                  get_value(read_file(replicas->local.get_path({"uuid-1", "g0", 0, {.lat = 1}}))));
  EXPECT_THAT(get_value(read_region({{1, 2}, 0, {0, 1}, {0, 2}})), ElementsAre("ab", "ab"));
  EXPECT_THAT(replicas->bad_local_keys, ElementsAre(tile_key));
}

TEST_F(SegmentReaderTest, RejectsAShardWithOtherTimeSteps) {
  load_tiled_dataset();
  const std::string shorter =
      make_shard(*scan.dataset, describe_shard(*scan.dataset, 0, {}, {{0, 7}, "g0"}));
  get_value(write_file_atomically(replicas->local.get_path(tile_key), shorter));
  expect_pattern(tile);
  EXPECT_THAT(replicas->bad_local_keys, ElementsAre(tile_key));
}

TEST_F(SegmentReaderTest, FailsWhenNoReplicaIsReadable) {
  load_tiled_dataset();
  std::filesystem::remove(replicas->local.get_path(tile_key));
  overwrite_bytes(replicas->remote.get_path(tile_key), 100000, kUnrestorableBytes);
  EXPECT_THAT(read_region(tile), FailsWith(ErrorCode::data_loss, "corrupt chunk"));
  EXPECT_THAT(replicas->bad_local_keys, Contains(tile_key));
  EXPECT_THAT(replicas->bad_remote_keys, Contains(tile_key));
}

TEST_F(SegmentReaderTest, RejectsACorruptReply) {
  load_tiled_dataset();
  replicas->is_local = [](auto&) { return false; };
  replicas->reply_corruption = std::byte{1};
  EXPECT_THAT(read_region(tile), FailsWith(ErrorCode::data_loss, "checksum"));
}

TEST_F(SegmentReaderTest, SendsWholeTilesCompressedAndHalosCropped) {
  load_tiled_dataset();
  replicas->is_local = [](auto&) { return false; };
  expect_pattern(tile);
  EXPECT_EQ(statistics.decompressed_bytes, tile.get_cell_count() * 10U);
  EXPECT_LT(statistics.read_bytes, statistics.decompressed_bytes * 0.9);
  EXPECT_LT(statistics.network_bytes, statistics.read_bytes * 1.01);
  EXPECT_EQ(replicas->requests.size(), 2U);

  replicas->is_local = [](const SegmentPosition& position) { return position.lon == 0; };
  replicas->requests.clear();
  create_reader();
  expect_pattern({{0, 8}, 0, {0, 100}, {-1, 201}});
  EXPECT_LT(statistics.network_bytes, 2 * 8 * 100 * 10 * 1.2);
  EXPECT_EQ(replicas->requests.size(), 2U);
}

TEST_F(SegmentReaderTest, DecompressesAChunkOnceForConsecutivePoints) {
  load_tiled_dataset();
  for (std::int64_t index = 0; index < 25; ++index) {
    expect_pattern({{3, 4}, 0, {index, index + 1}, {4 * index, 4 * index + 1}});
  }
  // The first point takes one row of a strip.
  EXPECT_EQ(statistics.decompressed_bytes, (32U + 25 * 100) * 10);
}

TEST_F(SegmentReaderTest, DecompressesOneStripOrRowForAHalo) {
  const auto get_bits = [](const CellIndex& cell) -> ValueBits {
    return (cell.time + cell.lat / 9 + cell.lon / 7) % 6;
  };
  load_dataset(make_dataset({2}, 200, 600, {{2, 100, 300}, {1, 100, 300}},
                            {DataType::int16, DataType::int8}),
               get_bits);
  const Region region{{0, 2}, 0, {0, 101}, {0, 301}};
  for (const bool is_halo_local : {true, false}) {
    replicas->is_local = [&](const SegmentPosition& position) {
      return is_halo_local || position == SegmentPosition();
    };
    create_reader();
    EXPECT_TRUE(get_value(read_region(region)) ==
                std::vector({make_cells(*scan.dataset, 1, region, get_bits),
                             make_cells(*scan.dataset, 0, region, get_bits)}));
    EXPECT_EQ(statistics.decompressed_bytes, 2U * 101 * (300 + 32) * 3);
  }
}

TEST_F(SegmentReaderTest, SkipsOnlyChunksThatEveryPackingExcludes) {
  Dataset dataset =
      make_dataset({6}, 1, 2, {{6, 1, 2}, {2, 1, 2}}, {DataType::int8, DataType::int8});
  // The stored values '2' and '3' reach '4' only under the packing of time step 3.
  dataset.variables[1].packings = {
      {.time_begin = 0}, {.time_begin = 3, .offset = 1}, {.time_begin = 4}};
  load_dataset(dataset,
               [](const CellIndex& cell) { return (cell.variable == 0 ? 'a' : '2') + cell.lon; });
  scan.constraints = {{.variable_index = 0, .inclusive_min = '4', .inclusive_max = 1000}};
  for (const bool is_local : {true, false}) {
    replicas->is_local = [&](auto&) { return is_local; };
    create_reader();
    EXPECT_THAT(get_value(read_region({{0, 6}, 0, {0, 1}, {0, 2}})),
                ElementsAre("222223232222", "aaaaababaaaa"));
    EXPECT_EQ(statistics.skipped_bytes, 16U);
    EXPECT_EQ(statistics.decompressed_bytes, 8U);
  }
}

TEST_F(SegmentReaderTest, DoesNotReadConstantChunks) {
  load_dataset(
      make_dataset({3}, 5, 23, {{3, 5, 30}, {1, 5, 30}}, {DataType::int32, DataType::int16}));
  expect_pattern({{0, 3}, 0, {0, 5}, {0, 23}});
  EXPECT_EQ(statistics.read_bytes, 0U);
  EXPECT_EQ(statistics.skipped_bytes, 3U * 5 * 30 * 6);
}

TEST_F(SegmentReaderTest, RefusesARegionOutsideTheDataset) {
  load_dataset(make_dataset({2}, 1, 1, {}, {DataType::int8, DataType::int8}));
  EXPECT_THAT(read_region({{0, 3}, 0, {0, 1}, {0, 1}}),
              FailsWith(ErrorCode::invalid_argument, "time=0:3"));
}

TEST_F(SegmentReaderTest, ServiceRefusesTruncatedRequestsAndSurvivesChangedOnes) {
  load_dataset(
      make_dataset({4}, 9, 50, {{4, 9, 50}, {2, 3, 25}}, {DataType::int16, DataType::int8}));
  replicas->is_local = [](auto&) { return false; };
  scan.constraints = {{0, -1000, 1000}};
  create_reader();
  expect_pattern({{1, 4}, 0, {2, 9}, {20, 50}});
  const std::string request = replicas->requests.front();
  for (std::size_t offset = 0; offset < request.size(); ++offset) {
    EXPECT_THAT(replicas->serve_request(request.substr(0, offset)),
                FailsWith(ErrorCode::invalid_argument, ""));
    for (const int bits : {0x01, 0x7f, 0xff}) {
      std::string changed = request;
      changed[offset] ^= static_cast<char>(bits);
      const Result<Block> reply = replicas->serve_request(changed);
      EXPECT_TRUE(!reply || reply->size() <= kMaxReadReplyBytes);
    }
  }
}

}  // namespace
}  // namespace nearcut::storage_test
