#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/json.h"
#include "base/result.h"
#include "grid/region.h"
#include "stream/schema.h"

namespace nearcut {

/// Indices into ResultDescription::axes. A filter may have replaced an axis by another, such as
/// "point".
inline constexpr std::size_t kTimeAxis = 0;
inline constexpr std::size_t kLevelAxis = 1;
inline constexpr std::size_t kLatAxis = 2;
inline constexpr std::size_t kLonAxis = 3;
inline constexpr std::size_t kResultAxisCount = 4;

/// The last dimension of every bounds variable, of size 2.
inline constexpr std::string_view kBoundsDimension = "bnds";

struct ResultAxis {
  std::string name;
  bool is_dimension = true;
  /// Result segment i along this axis spans [edges[i], edges[i + 1]). The first edge is 0.
  std::vector<std::int64_t> edges;
  /// The extent of the chunks in which an output file is written fastest.
  std::int64_t chunk_size = 1;

  [[nodiscard]] std::int64_t size() const { return edges.back(); }
};

/// The metadata of a CF variable.
struct ResultVariable {
  std::string name;
  DataType type = DataType::float64;
  std::vector<std::string> dimensions;
  /// Marks missing cells of an integer variable. Floating-point variables use NaN.
  std::optional<std::int64_t> fill_value;
  Attributes attributes;
};

/// A dimension, scalar or auxiliary coordinate, or the bounds of one.
struct ResultCoordinate {
  ResultVariable variable;
  std::size_t axis_index = 0;
  bool is_bounds = false;
  /// One value per index of the axis; for bounds, a lower and an upper one.
  std::vector<double> values;
};

/// The job and the computation that produce a result.
struct ResultOrigin {
  std::string job_id;
  std::string computation_id;
  std::map<std::string, std::int64_t> pinned_versions;
  std::string query_text;
  std::string dataset_name;
  std::string dataset_uuid;
  std::int64_t dataset_version = 0;
};

/// A result as a CF dataset, less the values of its data variables.
struct ResultDescription {
  ResultOrigin origin;
  Calendar calendar = Calendar::standard;
  std::array<ResultAxis, kResultAxisCount> axes;
  std::vector<ResultCoordinate> coordinates;
  /// Each has every axis that is a dimension.
  std::vector<ResultVariable> variables;
  Attributes attributes;
  /// Present for a native grid. Only the sizes and the geometry of its rows and columns are set.
  std::optional<Grid> native_grid;
  /// See result/native_coordinates.h.
  std::vector<ResultVariable> native_coordinates;

  [[nodiscard]] std::int64_t get_segment_count() const;
  /// Result segments are numbered in row-major order.
  [[nodiscard]] Region get_segment_region(std::int64_t segment_id) const;
  /// Returns the number of cells of one variable.
  [[nodiscard]] std::int64_t get_cell_count() const;
  /// Returns the size of the values of all data variables.
  [[nodiscard]] std::uint64_t get_result_bytes() const;
  [[nodiscard]] std::vector<std::int64_t> get_coordinate_shape(
      const ResultCoordinate& coordinate) const;
};

/// Describes QueryPlan::result_schema, divided at the edges of QueryPlan::result_tiling. Returns
/// ErrorCode::invalid_argument if two variables or coordinates have the same name.
[[nodiscard]] Result<ResultDescription> describe_result(ResultOrigin origin, const Schema& schema,
                                                        std::vector<std::int64_t> time_edges,
                                                        std::vector<std::int64_t> lat_edges,
                                                        std::vector<std::int64_t> lon_edges);

/// Returns the payload of a description frame.
[[nodiscard]] std::string serialize_description(const ResultDescription& description);

/// Returns an error for a malformed or inconsistent `payload`.
[[nodiscard]] Result<ResultDescription> parse_description(ByteSpan payload);

/// Returns an object in which a single number is a scalar and a whole number is an integer.
[[nodiscard]] Json convert_attributes_to_json(const Attributes& attributes);

}  // namespace nearcut
