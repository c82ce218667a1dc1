#include "sources/swath/page_reader.h"

#include <cstring>
#include <limits>

#include "grid/swath/pixel_position.h"
#include "sources/swath/cell_sample.h"
#include "sources/swath/footprint_builder.h"
#include "storage/chunk_grid.h"

namespace nearcut {
namespace {

/// Beyond these, a position or a time is an undeclared fill value.
constexpr double kMaxLongitude = 720;
constexpr double kMaxPixelTime = 1e11;

/// The cells of a granule that a page holds.
struct PageCells {
  IndexRange rows;
  IndexRange columns;
};

PageCells get_page_cells(const Granule& granule, const BlockShape& page, PageOrigin origin) {
  if (granule.is_track()) {
    const IndexRange samples{origin.row * page.lon, (origin.row + page.lat) * page.lon};
    return {{0, 1}, intersect_ranges(samples, {0, granule.column_count})};
  }
  return {intersect_ranges({origin.row, origin.row + page.lat}, {0, granule.row_count}),
          intersect_ranges({origin.column, origin.column + page.lon}, {0, granule.column_count})};
}

/// One axis of a PixelArray in its source chunks.
struct ChunkAxis {
  ChunkAxis(const PixelArray& array, std::optional<std::size_t> array_dimension)
      : dimension(array_dimension) {
    if (dimension) {
      extent = array.chunk_shape[*dimension];
      stride =
          count_elements({array.chunk_shape.begin() + static_cast<std::ptrdiff_t>(*dimension) + 1,
                          array.chunk_shape.end()});
    }
  }

  void set_position(std::int64_t chunk_index, ArrayIndices& position) const {
    if (dimension) {
      position[*dimension] = chunk_index;
    }
  }

  std::optional<std::size_t> dimension;
  std::int64_t extent = std::int64_t{1} << 40;
  std::int64_t stride = 0;
};

/// Returns the integer that marks the cells without a pixel in the positions, or NaN for floats.
double get_position_fill_value(DataType type) {
  return visit_data_type(type, []<typename T>(T) {
    using Limits = std::numeric_limits<T>;
    return Limits::is_integer
               ? static_cast<double>(Limits::is_signed ? Limits::lowest() : Limits::max())
               : Limits::quiet_NaN();
  });
}

/// Writes the decoded values of the cells from `first_cell` on, and NaN for missing ones.
void decode_positions(const PixelArray& array, const Block& stored, std::int64_t first_cell,
                      std::span<double> values) {
  const DataType type = array.metadata.stored_type;
  visit_data_type(type, [&]<typename T>(T) {
    std::copy_n(reinterpret_cast<const T*>(stored.data()) + first_cell, values.size(),
                values.begin());
  });
  const Packing& packing = array.metadata.packings.front();
  constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();
  for (const double missing_value : packing.missing_values) {
    // Converters copy Zarr's default fill value 0, which is an ordinary coordinate, to _FillValue.
    if (missing_value != 0) {
      std::ranges::replace(values, missing_value, kMissing);
    }
  }
  std::ranges::replace(values, get_position_fill_value(type), kMissing);
  for (double& value : values) {
    value = value * packing.scale + packing.offset;
  }
}

/// Returns the decoded values that the valid range of `packing` contains.
Interval decode_valid_range(const Packing& packing) {
  Interval range;
  range.include_value(packing.valid_min * packing.scale + packing.offset);
  range.include_value(packing.valid_max * packing.scale + packing.offset);
  return range;
}

}  // namespace

std::vector<PageOrigin> list_page_origins(const Granule& granule, const SegmentLayout& layout) {
  const BlockShape& page = layout.segment_shape;
  const bool is_track = granule.is_track();
  const std::int64_t row_count =
      is_track ? divide_rounding_up(granule.column_count, page.lon) : granule.row_count;
  std::vector<PageOrigin> origins;
  for (std::int64_t row = 0; row < row_count; row += page.lat) {
    for (std::int64_t column = 0; column < (is_track ? 1 : granule.column_count);
         column += page.lon) {
      origins.push_back({row, column});
    }
  }
  return origins;
}

Packing get_stored_packing(const Granule& granule, std::size_t variable_index) {
  const DatasetVariable& variable = granule.arrays[variable_index].metadata;
  Packing packing = variable.packings.front();
  if (variable_index < kPositionNames.size()) {
    packing = {.scale = packing.scale, .offset = packing.offset};
    if (!is_floating_point(variable.stored_type)) {
      packing.missing_values.push_back(get_position_fill_value(variable.stored_type));
    }
  }
  return packing;
}

std::size_t PageReader::get_memory_bytes(const Dataset& dataset) {
  std::size_t position_bytes = 0;
  std::size_t value_bytes = 0;
  for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
    const std::size_t element_bytes = get_element_bytes(dataset.variables[index].stored_type);
    position_bytes += index < kPositionNames.size() ? element_bytes : 0;
    value_bytes = std::max(value_bytes, element_bytes);
  }
  const BlockShape& page = dataset.layout.segment_shape;
  return page.lat * page.lon * (sizeof(std::uint16_t) + std::max(position_bytes, value_bytes));
}

Result<GranulePage> PageReader::open_page(const Granule& granule, PageOrigin origin,
                                          IndexRange lines, PixelObserver& observer) {
  granule_ = &granule;
  origin_ = origin;
  values_ = Block();
  const SegmentLayout& layout = dataset_.layout;
  const std::int64_t width = layout.segment_shape.lon;
  const auto [rows, columns] = get_page_cells(granule, layout.segment_shape, origin);
  const std::int64_t row_count =
      granule.is_track() ? divide_rounding_up(columns.size(), width) : rows.size();
  tiles_.assign(round_up(row_count, layout.chunk_shape.lat) * width, kNoTile);
  for (std::size_t index = 0; index < positions_.size(); ++index) {
    const PixelArray& array = granule.arrays[index];
    NEARCUT_RETURN_IF_ERROR(read_array(array, array.metadata.stored_type, positions_[index]));
  }
  GranulePage page{.first_row = origin.row, .first_column = origin.column};
  locate_pixels(lines, page, observer);
  return page;
}

Result<ByteSpan> PageReader::read_values(std::size_t variable_index, DataType type) {
  const PixelArray& array = granule_->arrays[variable_index];
  if (variable_index < positions_.size()) {
    values_ = std::exchange(positions_[variable_index], Block());
  }
  if (variable_index >= positions_.size() || type != array.metadata.stored_type) {
    NEARCUT_RETURN_IF_ERROR(read_array(array, type, values_));
  }
  return values_.get_bytes();
}

Status PageReader::read_array(const PixelArray& array, DataType type, Block& values) {
  const std::size_t element_bytes = get_element_bytes(type);
  values = Block();
  values = Block(tiles_.size() * element_bytes);
  std::memset(values.data(), 0, values.size());
  const BlockShape& page = dataset_.layout.segment_shape;
  const auto [rows, columns] = get_page_cells(*granule_, page, origin_);
  const ChunkAxis row_axis(array, array.row_dimension);
  const ChunkAxis column_axis(array, array.column_dimension);
  const ChunkGrid chunks({{0, 1}, 0, rows, columns}, {1, row_axis.extent, column_axis.extent});
  ArrayIndices position(array.chunk_shape.size());
  for (std::int64_t index = 0; index < chunks.get_chunk_count(); ++index) {
    const ChunkPosition chunk = chunks.get_position(index);
    row_axis.set_position(chunk.lat, position);
    column_axis.set_position(chunk.lon, position);
    NEARCUT_RETURN_IF_ERROR(array.read_chunk(position, chunk_));
    const Region whole = chunks.get_chunk_region(chunk);
    const Region cells = intersect_regions(whole, {{0, 1}, 0, rows, columns});
    for (std::int64_t row = cells.lat.begin; row < cells.lat.end; ++row) {
      const std::int64_t cell = (row - rows.begin) * page.lon + cells.lon.begin - columns.begin;
      chunk_.copy_elements((row - whole.lat.begin) * row_axis.stride +
                               (cells.lon.begin - whole.lon.begin) * column_axis.stride,
                           column_axis.stride, cells.lon.size(), type,
                           values.data() + cell * element_bytes);
    }
  }
  return {};
}

void PageReader::locate_pixels(IndexRange lines, GranulePage& page, PixelObserver& observer) {
  const BlockShape& shape = dataset_.layout.segment_shape;
  const auto [rows, columns] = get_page_cells(*granule_, shape, origin_);
  FootprintBuilder footprints(dataset_);
  std::array<std::vector<double>, kPositionNames.size()> values;
  const auto& [lat, lon, time] = values;
  const Interval valid_times =
      decode_valid_range(granule_->arrays[kPixelTimeIndex].metadata.packings.front());
  const bool is_track = granule_->is_track();
  std::vector<LocatedPixel> line_pixels;
  for (std::int64_t row = 0, rest = rows.size() * columns.size(); rest > 0; ++row) {
    const std::int64_t count = std::min({rest, columns.size(), shape.lon});
    rest -= count;
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index].resize(count);
      decode_positions(granule_->arrays[index], positions_[index], row * shape.lon, values[index]);
    }
    for (std::int64_t column = 0; column < count; ++column) {
      const std::int64_t line_index =
          is_track ? columns.begin + row * shape.lon + column : rows.begin + row;
      if (!lines.contains(line_index)) {
        continue;
      }
      if (!(std::abs(lat[column]) <= -kSouthPole + kEdgeTolerance &&
            std::abs(lon[column]) <= kMaxLongitude)) {
        ++observer.dropped.without_position;
      } else if (!(std::abs(time[column]) <= kMaxPixelTime)) {
        ++observer.dropped.without_time;
      } else if (!valid_times.contains({time[column], time[column]})) {
        ++observer.dropped.without_time;
        ++observer.out_of_range_count;
        if (observer.out_of_range_times.size() <= PixelObserver::kMaxSentinelCount) {
          observer.out_of_range_times.insert(time[column]);
        }
      } else {
        line_pixels.push_back({lat[column], lon[column], time[column]});
        page.time.include_value(time[column]);
        page.lon.include_value(lon[column]);
        add_pixel_to_sample(lat[column], lon[column], time[column], page.granule.sample);
        tiles_[row * shape.lon + column] =
            footprints.add_pixel(row, column, lat[column], lon[column]);
      }
      if (is_track || column + 1 == count) {
        if (observer.visit_pixels && !line_pixels.empty()) {
          observer.visit_pixels(line_index, line_pixels);
        }
        line_pixels.clear();
      }
    }
  }
  page.footprints = footprints.finish();
}

}  // namespace nearcut
