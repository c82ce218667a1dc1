#include "catalog/dataset_validation.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/text.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxLayoutLength = std::int64_t{1} << 30;
/// Keeps segment ids and byte counts far from overflow.
constexpr double kMaxCellCount = 1e17;

Status validate_axis(const Axis& axis, bool must_increase) {
  const std::size_t bound_count = axis.lower_bounds.size();
  const bool has_consistent_sizes =
      !axis.values.empty() && axis.upper_bounds.size() == bound_count &&
      (bound_count == 0 || bound_count == axis.values.size()) &&
      (axis.is_dimension || axis.size() == 1) &&
      std::ranges::all_of(axis.auxiliary_coordinates, [&](const AuxiliaryCoordinate& coordinate) {
        return coordinate.values.size() == axis.values.size();
      });
  if (!has_consistent_sizes) {
    return make_error(ErrorCode::invalid_argument,
                      "axis '{}' has inconsistent sizes: value_count={}, bound_count={}", axis.name,
                      axis.size(), bound_count);
  }
  for (const std::vector<double>* values : {&axis.values, &axis.lower_bounds, &axis.upper_bounds}) {
    if (!std::ranges::all_of(*values, [](double value) { return std::isfinite(value); })) {
      return make_error(ErrorCode::invalid_argument, "axis '{}' has a value that is not finite",
                        axis.name);
    }
  }
  const auto unordered = std::ranges::adjacent_find(axis.values, std::greater_equal<>());
  if (must_increase && unordered != axis.values.end()) {
    return make_error(ErrorCode::invalid_argument, "axis '{}' does not increase after value={}",
                      axis.name, *unordered);
  }
  return {};
}

Status validate_grid(const Grid& grid) {
  double cell_count = 1;
  for (const auto* axis : {&grid.time, &grid.level, &grid.lat, &grid.lon}) {
    NEARCUT_RETURN_IF_ERROR(validate_axis(**axis, /*must_increase=*/axis != &grid.level));
    cell_count *= static_cast<double>((*axis)->size());
  }
  if (cell_count > kMaxCellCount) {
    return make_error(ErrorCode::invalid_argument, "cell_count={} exceeds the limit of {}",
                      cell_count, kMaxCellCount);
  }
  if (grid.lat->lower_bounds.empty() || grid.lon->lower_bounds.empty()) {
    return make_error(ErrorCode::invalid_argument, "axes 'lat' and 'lon' need bounds");
  }
  return {};
}

Status validate_variables(const Dataset& dataset) {
  std::set<std::string_view> names;
  for (const DatasetVariable& variable : dataset.variables) {
    if (variable.name.empty() || !names.insert(variable.name).second) {
      return make_error(ErrorCode::invalid_argument, "variable name '{}' is empty or repeated",
                        variable.name);
    }
    const std::vector<Packing>& packings = variable.packings;
    if (packings.empty() || packings.front().time_begin != 0 ||
        !std::ranges::is_sorted(packings, {}, &Packing::time_begin)) {
      return make_error(ErrorCode::invalid_argument,
                        "the packings of variable '{}' must be sorted and start at time_begin=0",
                        variable.name);
    }
  }
  if (names.empty()) {
    return make_error(ErrorCode::invalid_argument, "dataset '{}' has no variables", dataset.name);
  }
  return {};
}

Status validate_extents(const Dataset& dataset) {
  std::int64_t covered_end = 0;
  bool is_contiguous = true;
  for (const TimeExtent& extent : dataset.extents) {
    NEARCUT_RETURN_IF_ERROR(validate_identifier("generation", extent.generation));
    is_contiguous = is_contiguous && extent.time.begin == covered_end && !extent.time.empty();
    covered_end = extent.time.end;
  }
  if (!is_contiguous || covered_end != dataset.grid.time->size()) {
    return make_error(ErrorCode::invalid_argument,
                      "the extents do not cover each of the {} time steps once",
                      dataset.grid.time->size());
  }
  return {};
}

Status validate_layout(const Dataset& dataset) {
  const BlockShape& shape = dataset.layout.segment_shape;
  for (const std::int64_t length : {shape.time, shape.lat, shape.lon, dataset.layout.run_length}) {
    if (length < 1 || length > kMaxLayoutLength) {
      return make_error(ErrorCode::invalid_argument,
                        "segment_shape={},{},{} and run_length={} must be between 1 and {}",
                        shape.time, shape.lat, shape.lon, dataset.layout.run_length,
                        kMaxLayoutLength);
    }
  }
  const TimeExtent full_segment{{0, shape.time}, dataset.extents.front().generation};
  return validate_shard_descriptor(describe_shard(dataset, 0, {}, full_segment));
}

bool is_same_extent(const TimeExtent& left, const TimeExtent& right) {
  return left.time == right.time && left.generation == right.generation;
}

bool is_same_variable(const DatasetVariable& left, const DatasetVariable& right) {
  return left.name == right.name && left.stored_type == right.stored_type;
}

}  // namespace

Status validate_dataset_name(std::string_view name) {
  return check_portable_name(name, "dataset name");
}

Status validate_dataset(const Dataset& dataset) {
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(dataset.name));
  NEARCUT_RETURN_IF_ERROR(validate_grid(dataset.grid));
  NEARCUT_RETURN_IF_ERROR(validate_variables(dataset));
  NEARCUT_RETURN_IF_ERROR(validate_extents(dataset));
  return validate_layout(dataset);
}

Status validate_append(const Dataset& base, const Dataset& appended) {
  const Grid& grid = appended.grid;
  const std::vector<double>& base_times = base.grid.time->values;
  const std::span earlier_extents(appended.extents.begin(), appended.extents.end() - 1);
  const std::pair<std::string_view, bool> comparisons[] = {
      {"extents", std::ranges::equal(base.extents, earlier_extents, is_same_extent)},
      {"variables", std::ranges::equal(base.variables, appended.variables, is_same_variable)},
      {"layout", base.layout.segment_shape == appended.layout.segment_shape &&
                     base.layout.chunk_shape == appended.layout.chunk_shape &&
                     base.layout.run_length == appended.layout.run_length},
      {"grid",
       base.grid.calendar == grid.calendar && base.grid.level->values == grid.level->values &&
           base.grid.lat->values == grid.lat->values && base.grid.lon->values == grid.lon->values},
      {"time steps", std::ranges::mismatch(base_times, grid.time->values).in1 == base_times.end()},
  };
  for (const auto& [property, is_equal] : comparisons) {
    if (!is_equal) {
      return make_error(ErrorCode::invalid_argument,
                        "an append cannot change the existing {} of dataset '{}'", property,
                        base.name);
    }
  }
  return {};
}

}  // namespace nearcut
