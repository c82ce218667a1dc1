#include "storage/synthetic_dataset.h"

#include <cmath>
#include <memory>

#include "grid/axis_factory.h"
#include "memory/block_pool.h"
#include "storage/segment_layout.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxDayCount = 1000000;
constexpr double kMinResolution = 0.001;

Axis make_daily_axis(std::int64_t day_count) {
  Axis axis{.name = "time"};
  const double first_day = to_time_value(Calendar::standard, {.year = 2020});
  for (std::int64_t day = 0; day < day_count; ++day) {
    axis.values.push_back(first_day + static_cast<double>(day) * kSecondsPerDay);
  }
  return axis;
}

/// Returns `cell_count` equal cells from -`half_span` to `half_span`.
Axis make_symmetric_axis(std::int64_t cell_count, double half_span) {
  const auto get_coordinate = [&](std::int64_t half_cell_index) {
    return static_cast<double>(half_cell_index - cell_count) * half_span /
           static_cast<double>(cell_count);
  };
  Axis axis;
  for (std::int64_t index = 0; index < cell_count; ++index) {
    axis.lower_bounds.push_back(get_coordinate(2 * index));
    axis.values.push_back(get_coordinate(2 * index + 1));
    axis.upper_bounds.push_back(get_coordinate(2 * index + 2));
  }
  return axis;
}

std::vector<DatasetVariable> describe_variables() {
  const DatasetVariable sst{
      .name = "sst",
      .stored_type = DataType::int16,
      .attributes = {{"long_name", "synthetic sea surface temperature"},
                     {"standard_name", "sea_surface_temperature"},
                     {"units", "K"}},
      .packings = {{.scale = 0.01, .offset = 273.15, .missing_values = {kSyntheticSstFill}}},
      .scale = VariableScale::absolute};
  const DatasetVariable quality_level{
      .name = "quality_level",
      .stored_type = DataType::int8,
      .is_flag = true,
      .attributes =
          {{"long_name", "quality level of SST pixel"},
           {"flag_values", std::vector<double>{0, 1, 2, 3, 4, 5}},
           {"flag_meanings",
            "no_data bad_data worst_quality low_quality acceptable_quality best_quality"}},
      .packings = {{.missing_values = {kSyntheticQualityFill}}},
      .kind = VariableKind::flag};
  return {sst, quality_level};
}

}  // namespace

Result<Dataset> describe_synthetic_dataset(std::int64_t day_count, double resolution,
                                           std::uint64_t seed,
                                           std::optional<BlockShape> segment_shape) {
  if (day_count < 1 || day_count > kMaxDayCount) {
    return make_error(ErrorCode::invalid_argument, "days={} must be from 1 to {}", day_count,
                      kMaxDayCount);
  }
  // The tolerance accepts a resolution such as 0.08333 for a twelfth of a degree.
  const double row_count = std::round(180 / resolution);
  if (!(resolution >= kMinResolution && resolution <= 180) ||
      std::abs(180 / resolution - row_count) > std::min(0.1, 2e-4 * row_count)) {
    return make_error(ErrorCode::invalid_argument,
                      "resolution={} must be at least {} degrees and divide 180", resolution,
                      kMinResolution);
  }
  const auto lat_count = static_cast<std::int64_t>(row_count);
  Dataset dataset;
  dataset.grid = {
      .time = std::make_shared<Axis>(make_daily_axis(day_count)),
      .level = std::make_shared<Axis>(make_absent_axis("level")),
      .lat = std::make_shared<Axis>(make_latitude_axis(make_symmetric_axis(lat_count, 90))),
      .lon = std::make_shared<Axis>(make_longitude_axis(make_symmetric_axis(2 * lat_count, 180)))};
  dataset.variables = describe_variables();
  dataset.quality_variable_name = dataset.variables.back().name;
  dataset.attributes = {{"title", "Synthetic sea surface temperature"},
                        {"source", fmt::format("nearcut generate, seed {}", seed)}};
  // Smaller segments than those of an archive spread a short series over all nodes of a cluster.
  constexpr std::size_t kMaxSyntheticSegmentBytes = 64 * kMebibyte;
  NEARCUT_ASSIGN_OR_RETURN(dataset.layout,
                           choose_segment_layout(dataset.grid, dataset.variables, segment_shape,
                                                 kMaxSyntheticSegmentBytes));
  return dataset;
}

Status write_synthetic_segment(const SyntheticField& field, ShardWriter& sst_writer,
                               ShardWriter& quality_level_writer) {
  const ShardDescriptor& shard = sst_writer.get_descriptor();
  const Block sst(get_cell_count(shard.chunk_shape) * sizeof(std::int16_t));
  const Block quality_level(get_cell_count(shard.chunk_shape));
  const ChunkGrid grid(shard.region, shard.chunk_shape);
  for (std::int64_t index = 0; index < grid.get_chunk_count(); ++index) {
    const Region cells =
        intersect_regions(grid.get_chunk_region(grid.get_stored_position(index)), shard.region);
    generate_synthetic_cells(field, cells, reinterpret_cast<std::int16_t*>(sst.data()),
                             reinterpret_cast<std::int8_t*>(quality_level.data()));
    const CellView quality = make_dense_view(quality_level.data(), cells);
    NEARCUT_RETURN_IF_ERROR(
        sst_writer.add_cells(cells, make_dense_view(sst.data(), cells), quality));
    NEARCUT_RETURN_IF_ERROR(quality_level_writer.add_cells(cells, quality));
  }
  NEARCUT_RETURN_IF_ERROR(sst_writer.finish());
  NEARCUT_RETURN_IF_ERROR(quality_level_writer.finish());
  return {};
}

}  // namespace nearcut
