#include "sources/cf/rectilinear_grid.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "grid/axis_factory.h"
#include "sources/array/source_group.h"
#include "sources/cf/axes.h"
#include "sources/cf/variable_metadata.h"

namespace nearcut {
namespace {

/// In degrees. Covers coordinates that were rounded to two decimals.
constexpr double kPositionTolerance = 0.01;

Result<bool> has_displaced_cell(const SourceArray& auxiliary, const SourceDimension& dimension) {
  const auto index = static_cast<std::size_t>(
      std::ranges::find(auxiliary.dimensions, dimension.name) - auxiliary.dimensions.begin());
  if (index == auxiliary.shape.size() || auxiliary.shape[index] != dimension.size ||
      count_elements(auxiliary.shape) == 0) {
    return false;
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> centres,
                           read_coordinate_values(*dimension.coordinate));
  NEARCUT_ASSIGN_OR_RETURN(const Packing packing, read_coordinate_packing(auxiliary));
  const double axis_factor = get_degrees_per_unit(*dimension.coordinate);
  const double factor = get_degrees_per_unit(auxiliary);
  const auto get_distance = [&](double degrees, std::size_t cell_index) {
    return std::abs(std::remainder(degrees - centres[cell_index] * axis_factor, kFullCircle));
  };
  const auto is_displaced = [&](double stored, std::size_t cell_index) {
    const double distance =
        get_distance((stored * packing.scale + packing.offset) * factor, cell_index);
    const std::size_t neighbour_index =
        cell_index > 0 ? cell_index - 1 : std::min<std::size_t>(1, centres.size() - 1);
    return distance > kPositionTolerance && !packing.is_missing_value(stored) &&
           distance > kPositionTolerance +
                          get_distance(centres[neighbour_index] * axis_factor, cell_index) / 2;
  };
  const std::size_t stride = index + 1 == auxiliary.shape.size() ? 1 : 0;
  return contains_row(auxiliary, [&](const ArrayIndices& indices, std::span<const double> row) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      if (is_displaced(row[column], indices[index] + column * stride)) {
        return true;
      }
    }
    return false;
  });
}

/// Returns whether `candidate` has a dimension of size 2 that `field` lacks, as cell bounds do.
bool has_vertex_dimension(const SourceArray& candidate, const SourceArray& field) {
  for (std::size_t index = 0; index < candidate.dimensions.size(); ++index) {
    if (candidate.shape[index] == 2 &&
        std::ranges::count(field.dimensions, candidate.dimensions[index]) == 0) {
      return true;
    }
  }
  return false;
}

/// An axis without units may hold indices, so any two-dimensional array may be its true coordinate.
std::vector<const SourceArray*> list_auxiliary_coordinates(const ArraySource& source,
                                                           const SourceArray& array,
                                                           const SourceArray& axis) {
  std::vector<const SourceArray*> candidates = list_referenced_arrays(source, array, "coordinates");
  for (const SourceArray& other : source.arrays) {
    if (other.shape.size() == 2 && !axis.attributes.contains("units") &&
        !has_vertex_dimension(other, array)) {
      candidates.push_back(&other);
    }
  }
  std::erase_if(candidates, [&](const SourceArray* candidate) {
    return candidate->shape.size() < 2 || !have_same_axis_role(*candidate, axis);
  });
  return candidates;
}

}  // namespace

Status check_grid_is_rectilinear(const ArraySource& source, const GriddedArrays& gridded) {
  std::set<const SourceArray*> checked_arrays;
  for (const GriddedArray& field : gridded.arrays) {
    for (const SourceDimension* dimension : {&gridded.dimensions.lat, &gridded.dimensions.lon}) {
      for (const SourceArray* auxiliary :
           list_auxiliary_coordinates(source, *field.array, *dimension->coordinate)) {
        if (!checked_arrays.insert(auxiliary).second) {
          continue;
        }
        NEARCUT_ASSIGN_OR_RETURN(const bool is_curvilinear,
                                 has_displaced_cell(*auxiliary, *dimension));
        if (is_curvilinear) {
          return make_error(
              ErrorCode::invalid_argument,
              "the grid is curvilinear: coordinate '{1}' of variable '{0}' differs "
              "from the axis '{2}' by more than half a cell, but the file lacks a "
              "matching two-dimensional latitude or longitude; if the axis is correct, pass "
              "--attribute {0}:coordinates= --units {2}=degrees_{3}",
              field.array->name, auxiliary->name, dimension->coordinate->name,
              dimension == &gridded.dimensions.lat ? "north" : "east");
        }
      }
    }
  }
  return {};
}

}  // namespace nearcut
