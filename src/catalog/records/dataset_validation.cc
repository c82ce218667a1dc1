#include "catalog/records/dataset_validation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/text.h"
#include "grid/axis_kind.h"
#include "grid/geometry/native_grid.h"
#include "grid/swath/granule_page.h"
#include "grid/time_segments.h"
#include "grid/type_widening.h"
#include "grid/units.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxLayoutLength = std::int64_t{1} << 30;
constexpr std::size_t kMaxSourceProfileBytes = std::size_t{1} << 20;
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
  for (int index = 0; const Axis* axis : list_axes(grid)) {
    const std::optional<AxisKind> kind = find_axis_kind(axis->name);
    if (!kind || get_grid_axis(*kind) != static_cast<GridAxis>(index++)) {
      return make_error(ErrorCode::invalid_argument, "axis '{:.80}' is unknown or out of order",
                        axis->name);
    }
    NEARCUT_RETURN_IF_ERROR(
        validate_axis(*axis, /*must_increase=*/kind != AxisKind::level && kind != AxisKind::bin));
    if ((kind == AxisKind::lat || kind == AxisKind::lon) && axis->is_dimension &&
        axis->lower_bounds.empty()) {
      return make_error(ErrorCode::invalid_argument, "axes 'lat' and 'lon' need bounds");
    }
    cell_count *= static_cast<double>(axis->size());
  }
  if (cell_count > kMaxCellCount) {
    return make_error(ErrorCode::invalid_argument, "cell_count={} exceeds the limit of {}",
                      cell_count, kMaxCellCount);
  }
  return validate_geometry(grid);
}

/// The first packing and extent are those of step 0, or of the last omitted step.
bool is_valid_first_index(const Dataset& dataset, std::int64_t time_begin) {
  return time_begin == 0 || IndexRange{0, dataset.omitted_step_count}.contains(time_begin);
}

Status validate_variables(const Dataset& dataset) {
  std::set<std::string_view> names;
  for (const DatasetVariable& variable : dataset.variables) {
    if (variable.name.empty() || !names.insert(variable.name).second) {
      return make_error(ErrorCode::invalid_argument, "variable name '{}' is empty or repeated",
                        variable.name);
    }
    const std::vector<Packing>& packings = variable.packings;
    if (packings.empty() || !is_valid_first_index(dataset, packings.front().time_begin) ||
        packings.back().time_begin >= get_step_count(dataset) ||
        !std::ranges::is_sorted(packings, {}, &Packing::time_begin)) {
      return make_error(
          ErrorCode::invalid_argument,
          "the packings of variable '{}' must be sorted and cover exactly {} time steps",
          variable.name, get_step_count(dataset));
    }
  }
  if (!dataset.quality_variable_name.empty() && !names.contains(dataset.quality_variable_name)) {
    return make_error(ErrorCode::invalid_argument, "dataset '{}' lacks its quality variable '{}'",
                      dataset.name, dataset.quality_variable_name);
  }
  if (names.empty()) {
    return make_error(ErrorCode::invalid_argument, "dataset '{}' has no variables", dataset.name);
  }
  return {};
}

bool has_valid_translation(const Dataset& dataset, const TimeExtent& extent) {
  constexpr std::int64_t kMaxOffset = std::int64_t{1} << 50;
  const bool is_shifted = extent.stored_offset != 0 || extent.segment_depth != 0;
  return (has_translated_extents(dataset) || !is_shifted) &&
         IndexRange{-kMaxOffset, kMaxOffset}.contains(extent.stored_offset) &&
         extent.time.begin >= -extent.stored_offset &&
         IndexRange{0, kMaxLayoutLength + 1}.contains(extent.segment_depth) &&
         (extent.stored_types.empty() || extent.stored_types.size() == dataset.variables.size());
}

Status validate_extents(const Dataset& dataset) {
  std::int64_t covered_end = dataset.extents.empty() ? 0 : dataset.extents.front().time.begin;
  bool is_contiguous = is_valid_first_index(dataset, covered_end);
  for (const TimeExtent& extent : dataset.extents) {
    NEARCUT_RETURN_IF_ERROR(validate_identifier("generation", extent.generation));
    if (!has_valid_translation(dataset, extent)) {
      return make_error(ErrorCode::invalid_argument,
                        "the extent at time_begin={} has an invalid translation",
                        extent.time.begin);
    }
    is_contiguous = is_contiguous && extent.time.begin == covered_end && !extent.time.empty();
    covered_end = extent.time.end;
  }
  if (!is_contiguous || covered_end < get_step_count(dataset) ||
      dataset.extents.back().time.begin >= get_step_count(dataset)) {
    return make_error(ErrorCode::invalid_argument,
                      "the extents do not cover each of the {} time steps once",
                      get_step_count(dataset));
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

bool can_replace_variable(const DatasetVariable& stored, const DatasetVariable& next) {
  return stored.name == next.name && can_hold_values(next.stored_type, stored.stored_type) &&
         (stored.is_flag || !next.is_flag);
}

std::string format_attribute(const Attributes& attributes, std::string_view name) {
  if (!attributes.contains(name)) {
    return "none";
  }
  const auto numbers = get_attribute<std::vector<double>>(attributes, name);
  return numbers.empty() ? fmt::format("'{}'", get_attribute<std::string>(attributes, name))
                         : fmt::format("[{}]", fmt::join(numbers, ", "));
}

/// Describes the first attribute of `subject` that differs, among the units and `names`, or returns
/// "".
std::string describe_attribute_change(std::string_view subject, const Attributes& stored,
                                      const Attributes& next,
                                      const std::vector<std::string_view>& names) {
  const auto describe_change = [&](std::string_view name) {
    return fmt::format("{}:{} from {} to {}", subject, name, format_attribute(stored, name),
                       format_attribute(next, name));
  };
  if (format_attribute(stored, "units") != format_attribute(next, "units") &&
      !are_units_equal(get_comparable_units(stored), get_comparable_units(next))) {
    return describe_change("units");
  }
  const auto changed_name = std::ranges::find_if(names, [&](std::string_view name) {
    return format_attribute(stored, name) != format_attribute(next, name);
  });
  return changed_name == names.end() ? "" : describe_change(*changed_name);
}

/// One header describes all steps, so an append must keep the meaning of the stored values.
Status check_appended_attributes(const Dataset& base, const Dataset& appended) {
  std::string change = describe_attribute_change("level", base.grid.level->attributes,
                                                 appended.grid.level->attributes, {"positive"});
  for (std::size_t index = 0; index < base.variables.size() && change.empty(); ++index) {
    change = describe_attribute_change(base.variables[index].name, base.variables[index].attributes,
                                       appended.variables[index].attributes,
                                       {"flag_values", "flag_masks", "flag_meanings"});
  }
  return change.empty()
             ? Status()
             : make_error(ErrorCode::invalid_argument, "an append to dataset '{}' cannot change {}",
                          base.name, change);
}

bool has_same_cells(const Axis& left, const Axis& right) {
  const auto get_cells = [](const Axis& axis) {
    return std::tie(axis.name, axis.is_dimension, axis.is_periodic, axis.values, axis.lower_bounds,
                    axis.upper_bounds);
  };
  return get_cells(left) == get_cells(right);
}

bool have_same_tiles(const Grid& left, const Grid& right) {
  return !has_geometry(left) || !has_geometry(right) ||
         (left.lat->geometry_offset == right.lat->geometry_offset &&
          left.lon->geometry_offset == right.lon->geometry_offset &&
          serialize_used_tiles(left) == serialize_used_tiles(right));
}

Status validate_removal(const Dataset& base, const DatasetChange& change) {
  IndexRange remaining{0, get_step_count(base)};
  std::int64_t removed_count = 0;
  for (const IndexRange steps : change.removed_steps) {
    if (steps.empty() || intersect_ranges(steps, remaining) != steps) {
      return make_error(ErrorCode::invalid_argument, "dataset '{}' has no time indices {}:{}",
                        base.name, steps.begin, steps.end);
    }
    remaining.begin = steps.end;
    removed_count += steps.size();
  }
  if (removed_count == remaining.end && !(change.source && is_swath(base))) {
    return make_error(ErrorCode::invalid_argument,
                      "this would remove every time step of dataset '{0}'; to do that, run "
                      "`nearcut dataset delete {0}`",
                      base.name);
  }
  return {};
}

/// Describes why `replacement`, which has all variables of `existing`, may hold other quantities.
std::string describe_quantity_change(const Dataset& existing, const Dataset& replacement) {
  for (const DatasetVariable& variable : existing.variables) {
    const Attributes& stored = variable.attributes;
    const Attributes& next =
        std::ranges::find(replacement.variables, variable.name, &DatasetVariable::name)->attributes;
    const bool has_standard_names =
        stored.contains("standard_name") && next.contains("standard_name");
    std::string change = describe_attribute_change(
        variable.name, stored, next, {has_standard_names ? "standard_name" : "long_name"});
    if (!change.empty()) {
      return change;
    }
  }
  return describe_attribute_change("level", existing.grid.level->attributes,
                                   replacement.grid.level->attributes, {});
}

/// Compares dates, because a time value denotes another date in each calendar.
bool has_all_steps(const Grid& existing, const Grid& replacement) {
  const auto make_date_projection = [](Calendar calendar) {
    return [calendar](double time_value) {
      const DateTime date =
          to_date_time(calendar, std::clamp(time_value, -kMaxTimeValue, kMaxTimeValue));
      return std::tuple(date.year, date.month, date.day, date.second_of_day);
    };
  };
  return std::ranges::includes(replacement.time->values, existing.time->values, {},
                               make_date_projection(replacement.calendar),
                               make_date_projection(existing.calendar));
}

/// Names the first kind of contents of `existing` that `replacement` lacks, or returns "".
std::string_view find_absent_contents(const Dataset& existing, const Dataset& replacement) {
  const auto has_variable = [&](const DatasetVariable& variable) {
    return std::ranges::count(replacement.variables, variable.name, &DatasetVariable::name) > 0;
  };
  const auto has_all_values = [&](std::shared_ptr<const Axis> Grid::* axis) {
    // Levels need not ascend.
    const auto sort_values = [&](const Dataset& dataset) {
      std::vector<double> values = (dataset.grid.*axis)->values;
      std::ranges::sort(values);
      return values;
    };
    return std::ranges::includes(sort_values(replacement), sort_values(existing));
  };
  if (!std::ranges::all_of(existing.variables, has_variable)) {
    return "variables";
  }
  if (!std::ranges::equal(list_axes(existing.grid), list_axes(replacement.grid), {}, &Axis::name,
                          &Axis::name)) {
    return "axes";
  }
  if (!has_all_steps(existing.grid, replacement.grid)) {
    return is_swath(existing) ? "granules" : "time steps";
  }
  if (is_swath(existing)) {
    return count_swath_pixels(replacement) < count_swath_pixels(existing) ? "pixels" : "";
  }
  return std::ranges::all_of(std::array{&Grid::level, &Grid::lat, &Grid::lon}, has_all_values) &&
                 (!has_geometry(existing.grid) ||
                  replacement.grid.lat->size() * replacement.grid.lon->size() >
                      existing.grid.lat->size() * existing.grid.lon->size() ||
                  check_same_geometry(existing.grid, replacement.grid))
             ? ""
             : "grid cells";
}

}  // namespace

Status validate_dataset_name(std::string_view name) {
  return check_portable_name(name, "dataset name");
}

Status validate_dataset(const Dataset& dataset) {
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(dataset.name));
  if (dataset.source_profile.size() > kMaxSourceProfileBytes) {
    return make_error(ErrorCode::invalid_argument,
                      "the source profile has {} bytes; the limit is {}",
                      dataset.source_profile.size(), kMaxSourceProfileBytes);
  }
  NEARCUT_RETURN_IF_ERROR(validate_grid(dataset.grid));
  NEARCUT_RETURN_IF_ERROR(validate_variables(dataset));
  NEARCUT_RETURN_IF_ERROR(validate_extents(dataset));
  NEARCUT_RETURN_IF_ERROR(validate_layout(dataset));
  return validate_granule_pages(dataset);
}

Status validate_change(const Dataset& base, const DatasetChange& change) {
  NEARCUT_RETURN_IF_ERROR(validate_removal(base, change));
  if (!change.source) {
    return {};
  }
  const Dataset& appended = *change.source;
  const Grid& grid = appended.grid;
  const TimeExtent& upload = appended.extents.back();
  bool has_declared_types = true;
  for (std::size_t index = 0; index < appended.variables.size(); ++index) {
    const DataType type = appended.variables[index].stored_type;
    has_declared_types &= find_stored_type(appended, upload, index).value_or(type) == type;
  }
  const std::pair<std::string_view, bool> comparisons[] = {
      {"extents", upload.time.begin >= appended.omitted_step_count &&
                      upload.time.end == get_step_count(appended)},
      {"variables",
       has_declared_types &&
           std::ranges::mismatch(base.variables, appended.variables, can_replace_variable).in1 ==
               base.variables.end()},
      {"layout", base.layout.segment_shape == appended.layout.segment_shape &&
                     base.layout.chunk_shape == appended.layout.chunk_shape &&
                     base.layout.run_length == appended.layout.run_length},
      {"grid", base.grid.calendar == grid.calendar &&
                   has_same_cells(*base.grid.level, *grid.level) &&
                   has_same_cells(*base.grid.lat, *grid.lat) &&
                   has_same_cells(*base.grid.lon, *grid.lon) && have_same_tiles(base.grid, grid)},
      {"time axis", (base.grid.time->is_dimension || !base.grid.time->lower_bounds.empty()) &&
                        grid.time->is_dimension && base.grid.time->name == grid.time->name &&
                        base.grid.time->lower_bounds.empty() == grid.time->lower_bounds.empty()},
  };
  for (const auto& [property, is_equal] : comparisons) {
    if (!is_equal) {
      return make_error(ErrorCode::invalid_argument,
                        "an append cannot change the existing {} of dataset '{}'", property,
                        base.name);
    }
  }
  return check_appended_attributes(base, appended);
}

Status validate_replacement(const Dataset& existing, DataOrigin existing_origin,
                            const Dataset& replacement, DataOrigin replacement_origin) {
  if (replacement_origin == DataOrigin::synthetic) {
    return existing_origin == DataOrigin::synthetic
               ? Status()
               : make_error(ErrorCode::already_exists,
                            "dataset '{}' holds ingested data; choose another name, or run "
                            "`nearcut dataset delete` first",
                            existing.name);
  }
  if (const auto contents = find_absent_contents(existing, replacement); !contents.empty()) {
    return make_error(ErrorCode::already_exists,
                      "dataset '{}' already exists and has {} that these files lack; pass "
                      "--append to add time steps to it, or --replace to discard its contents",
                      existing.name, contents);
  }
  if (const auto change = describe_quantity_change(existing, replacement); !change.empty()) {
    return make_error(ErrorCode::already_exists,
                      "dataset '{}' already exists, and these files would change {}; choose "
                      "another name, or pass --replace to discard its contents",
                      existing.name, change);
  }
  return {};
}

}  // namespace nearcut
