#include "gateway/tiles/map_raster.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <numbers>

namespace nearcut {
namespace {

/// The cells of a result that each row, from the south, and each column of pixels shows.
struct PixelCells {
  std::array<IndexRange, kRasterSize> rows;
  std::array<IndexRange, kRasterSize> columns;
};

std::int64_t count_centres_below(const AxisCells& axis, double value) {
  return std::ranges::lower_bound(axis.centres, value) - axis.centres.begin();
}

IndexRange find_containing_cell(const AxisCells& axis, double value) {
  const std::int64_t next = count_centres_below(axis, value);
  for (const std::int64_t index : {next, next - 1}) {
    if (index >= 0 && index < std::ssize(axis.centres) && axis.bounds[2 * index] <= value &&
        value <= axis.bounds[2 * index + 1]) {
      return {index, index + 1};
    }
  }
  return {};
}

IndexRange find_pixel_cells(const AxisCells& axis, double lower, double upper, bool may_average) {
  const IndexRange inner{count_centres_below(axis, lower), count_centres_below(axis, upper)};
  return may_average && !inner.empty() ? inner : find_containing_cell(axis, (lower + upper) / 2);
}

PixelCells locate_pixels(const PixelEdges& edges, const ResultCells& result, bool may_average) {
  PixelCells cells{};
  for (int index = 0; index < kRasterSize; ++index) {
    cells.rows[index] =
        find_pixel_cells(result.lat, edges.lat[index], edges.lat[index + 1], may_average);
    for (const double offset : {0.0, -kFullCircle, kFullCircle}) {
      if (cells.columns[index].empty()) {
        cells.columns[index] = find_pixel_cells(result.lon, edges.lon[index] + offset,
                                                edges.lon[index + 1] + offset, may_average);
      }
    }
  }
  return cells;
}

Result<AxisCells> find_axis_cells(const ResultDescription& description, std::size_t axis_index) {
  AxisCells cells;
  for (const ResultCoordinate& coordinate : description.coordinates) {
    if (coordinate.axis_index == axis_index && coordinate.is_bounds) {
      cells.bounds = coordinate.values;
    } else if (coordinate.variable.name == description.axes[axis_index].name) {
      cells.centres = coordinate.values;
    }
  }
  if (cells.centres.empty() || cells.bounds.size() != 2 * cells.centres.size()) {
    return make_error(ErrorCode::internal, "axis '{}' of the query {} has no cell bounds",
                      description.axes[axis_index].name, description.origin.query_text);
  }
  return cells;
}

struct PixelSums {
  std::vector<double> sums = std::vector<double>(std::size_t{kRasterSize} * kRasterSize);
  std::vector<float> counts = std::vector<float>(sums.size());
};

template <typename T>
void add_buffer(const ResultBufferView& buffer, std::optional<std::int64_t> fill_value,
                const PixelCells& cells, PixelSums& pixels) {
  const Region& region = buffer.header.region;
  std::vector<int> visible_columns;
  for (int x = 0; x < kRasterSize; ++x) {
    if (!intersect_ranges(cells.columns[x], region.lon).empty()) {
      visible_columns.push_back(x);
    }
  }
  for (int y = 0; y < kRasterSize && !visible_columns.empty(); ++y) {
    const IndexRange rows = intersect_ranges(cells.rows[y], region.lat);
    for (std::int64_t row = rows.begin; row < rows.end; ++row) {
      const std::int64_t row_offset = (row - region.lat.begin) * region.lon.size();
      for (const int x : visible_columns) {
        const IndexRange columns = intersect_ranges(cells.columns[x], region.lon);
        const int pixel = (kRasterSize - 1 - y) * kRasterSize + x;
        for (std::int64_t column = columns.begin; column < columns.end; ++column) {
          T value;
          std::memcpy(&value, &buffer.values[(row_offset + column - region.lon.begin) * sizeof(T)],
                      sizeof(T));
          if (!std::isnan(value) && value != fill_value) {
            pixels.sums[pixel] += static_cast<double>(value);
            ++pixels.counts[pixel];
          }
        }
      }
    }
  }
}

}  // namespace

Result<PixelEdges> get_tile_edges(std::int64_t zoom, std::int64_t x, std::int64_t y) {
  if (zoom > kMaxZoom || std::max(x, y) >= std::int64_t{1} << zoom) {
    return make_error(ErrorCode::invalid_argument,
                      "tile z={} x={} y={} does not exist: z is at most {}, and x and y are below "
                      "2^z",
                      zoom, x, y, kMaxZoom);
  }
  const auto pixel_count = static_cast<double>(std::int64_t{kRasterSize} << zoom);
  PixelEdges edges{};
  for (int index = 0; index <= kRasterSize; ++index) {
    const double east_fraction = static_cast<double>(x * kRasterSize + index) / pixel_count;
    const double south_fraction = static_cast<double>((y + 1) * kRasterSize - index) / pixel_count;
    edges.lon[index] = (east_fraction - 0.5) * kFullCircle;
    edges.lat[index] = std::atan(std::sinh(std::numbers::pi * (1 - 2 * south_fraction))) *
                       kFullCircle / (2 * std::numbers::pi);
  }
  return edges;
}

PixelEdges divide_extent(const GeographicExtent& extent) {
  PixelEdges edges{};
  for (int index = 0; index <= kRasterSize; ++index) {
    const double fraction = static_cast<double>(index) / kRasterSize;
    edges.lat[index] = std::lerp(extent.south, extent.north, fraction);
    edges.lon[index] = std::lerp(extent.west, extent.east, fraction);
  }
  return edges;
}

Result<ResultCells> find_result_cells(const ResultDescription& description) {
  ResultCells cells;
  NEARCUT_ASSIGN_OR_RETURN(cells.lat, find_axis_cells(description, kLatAxis));
  NEARCUT_ASSIGN_OR_RETURN(cells.lon, find_axis_cells(description, kLonAxis));
  return cells;
}

Result<RasterValues> sample_pixels(const SpooledArray& array, const ResultCells& result,
                                   const PixelEdges& edges, bool may_average) {
  const PixelCells cells = locate_pixels(edges, result, may_average);
  const ResultVariable& variable = array.get_variable();
  PixelSums pixels;
  NEARCUT_RETURN_IF_ERROR(array.visit_buffers([&](const ResultBufferView& buffer) {
    visit_data_type(variable.type, [&]<typename T>(T) {
      add_buffer<T>(buffer, variable.fill_value, cells, pixels);
    });
  }));
  RasterValues values = std::move(pixels.counts);
  std::ranges::transform(pixels.sums, values, values.begin(), [](double sum, float count) {
    return count > 0 ? static_cast<float>(sum / count) : std::numeric_limits<float>::quiet_NaN();
  });
  return values;
}

}  // namespace nearcut
