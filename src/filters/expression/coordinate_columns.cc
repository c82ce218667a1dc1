// The stage `coordinates`, which the binder inserts before an expression that names a coordinate.

#include "filters/expression/coordinate_columns.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "filters/common/column_kernels.h"
#include "filters/common/joined_columns.h"
#include "filters/common/variables.h"
#include "filters/space/cell_fields.h"
#include "grid/axis_kind.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

enum class Coordinate : std::uint8_t { lat, lon, cell_area, level, year, month, day_of_year };

/// Indexed by Coordinate.
constexpr std::array kCoordinateNames = {"lat",  "lon",   "cell_area",  "level",
                                         "year", "month", "day_of_year"};

const char* get_coordinate_name(Coordinate coordinate) {
  return kCoordinateNames[static_cast<std::size_t>(coordinate)];
}

bool is_date_part(Coordinate coordinate) { return coordinate >= Coordinate::year; }

/// A coordinate is a field of the horizontal grid, or has one value per cell of an axis.
struct CoordinateValues {
  std::optional<CellField> field;
  GridAxis axis = GridAxis::lon;
  std::vector<double> values;
};

double get_date_part(Calendar calendar, double time_value, Coordinate coordinate) {
  const DateTime date = to_date_time(calendar, time_value);
  if (coordinate != Coordinate::day_of_year) {
    return coordinate == Coordinate::year ? date.year : date.month;
  }
  const double day_start = to_time_value(calendar, {date.year, date.month, date.day});
  return (day_start - to_time_value(calendar, {date.year})) / kSecondsPerDay + 1;
}

const AuxiliaryCoordinate* find_auxiliary_coordinate(const Axis& axis, std::string_view name) {
  const auto entry =
      std::ranges::find(axis.auxiliary_coordinates, name, &AuxiliaryCoordinate::name);
  return entry == axis.auxiliary_coordinates.end() ? nullptr : &*entry;
}

std::optional<CoordinateValues> find_date_parts(const Grid& grid, Coordinate coordinate) {
  const Axis& time = *grid.time;
  CoordinateValues parts{.axis = GridAxis::time};
  // The pixels of one step of a swath differ in their dates.
  if (is_dimension_of_kind(time, AxisKind::time) && !is_swath(grid)) {
    for (std::int64_t step = 0; step < time.size(); ++step) {
      parts.values.push_back(
          get_date_part(grid.calendar, get_step_midpoint(time, step), coordinate));
    }
  } else if (const auto* track_times = find_auxiliary_coordinate(*grid.lon, "time")) {
    parts.axis = GridAxis::lon;
    for (const double time_value : track_times->values) {
      parts.values.push_back(get_date_part(grid.calendar, time_value, coordinate));
    }
  } else if (coordinate == Coordinate::month && is_dimension_of_kind(time, AxisKind::month)) {
    parts.values = time.values;
  } else if (const auto* months = find_auxiliary_coordinate(time, "month");
             coordinate == Coordinate::month && months != nullptr) {
    parts.values = months->values;
  } else {
    return std::nullopt;
  }
  return parts;
}

std::optional<CoordinateValues> find_coordinate_values(const Grid& grid, Coordinate coordinate) {
  if (is_date_part(coordinate)) {
    return find_date_parts(grid, coordinate);
  }
  if (coordinate == Coordinate::level) {
    return is_dimension_of_kind(*grid.level, AxisKind::level)
               ? std::optional(
                     CoordinateValues{.axis = GridAxis::level, .values = grid.level->values})
               : std::nullopt;
  }
  // Indexed by Coordinate.
  constexpr std::array kFields = {CellField::lat, CellField::lon, CellField::area};
  const CellField field = kFields[static_cast<std::size_t>(coordinate)];
  return has_cell_field(grid, field) ? std::optional(CoordinateValues{.field = field})
                                     : std::nullopt;
}

/// A float32 coordinate then equals its shortest decimal, as a float32 variable does.
std::vector<PackedOrigin> list_packed_origins(const Grid& grid, Coordinate coordinate) {
  static const DatasetVariable float32_variable{.name = "float32 coordinate", .packings = {{}}};
  const Axis* axis = coordinate == Coordinate::lat     ? grid.lat.get()
                     : coordinate == Coordinate::lon   ? grid.lon.get()
                     : coordinate == Coordinate::level ? grid.level.get()
                                                       : nullptr;
  if (axis == nullptr || axis->stored_type != DataType::float32) {
    return {};
  }
  return {{&float32_variable}};
}

StreamVariable describe_coordinate(const Grid& grid, Coordinate coordinate) {
  StreamVariable variable{.name = get_coordinate_name(coordinate),
                          .packed_origins = list_packed_origins(grid, coordinate)};
  if (is_date_part(coordinate)) {
    variable.output_type = DataType::int32;
  }
  return variable;
}

class CoordinateFilter final : public Filter {
 public:
  CoordinateFilter(const Schema& output_schema, std::size_t first_index,
                   std::span<const CoordinateValues> coordinates)
      : grid_(output_schema.grid), first_index_(first_index), joined_(coordinates.size()) {
    for (const CoordinateValues& coordinate : coordinates) {
      const StreamVariable& variable = output_schema.variables[first_index + states_.size()];
      states_.push_back({&coordinate, variable.is_uniform ? std::optional(UniformColumn(variable))
                                                          : std::nullopt});
    }
  }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    for (State& state : states_) {
      if (state.uniform) {
        state.uniform->allocate_scratch(output_region, arena);
      } else {
        state.plane = allocate_column(DataType::float64, count_plane_cells(output_region), arena);
      }
    }
  }

  Status init(const Region& output_region) override {
    // Consecutive regions often differ only in time. The arena then returns the same memory.
    const Region previous = std::exchange(region_, output_region);
    if (previous.lat == region_.lat && previous.lon == region_.lon) {
      return {};
    }
    for (State& state : states_) {
      if (state.uniform) {
        state.uniform->init(region_);
      } else {
        write_plane(*state.coordinate, state.plane);
      }
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    static constexpr std::uint64_t kFirstCell = 1;
    for (std::size_t index = 0; index < states_.size(); ++index) {
      auto& [coordinate, uniform, plane] = states_[index];
      if (!uniform) {
        joined_[index] =
            slice_column({.values = plane.values, .validity = plane.validity},
                         (input.lat.begin - region_.lat.begin) * input.get_row_stride());
      } else if (coordinate->axis == GridAxis::level) {
        joined_[index] = uniform->repeat_first_cell(
            {.values = &coordinate->values[region_.level_index], .validity = &kFirstCell});
      } else {
        const auto value = static_cast<std::int32_t>(coordinate->values[input.time_index]);
        joined_[index] = uniform->repeat_first_cell(
            {.type = DataType::int32, .values = &value, .validity = &kFirstCell});
      }
    }
    return write_joined_buffer(input, first_index_, joined_, columns_, output);
  }

 private:
  struct State {
    const CoordinateValues* coordinate;
    std::optional<UniformColumn> uniform;
    /// The rows of the region, unless the coordinate is uniform.
    MutableColumn plane;
  };

  static std::int64_t count_plane_cells(const Region& region) {
    return region.lat.size() * get_row_stride(region.lon.size());
  }

  void write_plane(const CoordinateValues& coordinate, MutableColumn plane) const {
    const std::span values(static_cast<double*>(plane.values), count_plane_cells(region_));
    if (coordinate.field) {
      write_cell_field(grid_, *coordinate.field, region_, values);
    } else {
      // A list of positions has one row.
      std::ranges::fill(values, 0);
      std::copy_n(&coordinate.values[region_.lon.begin], region_.lon.size(), values.begin());
    }
    const std::span validity(plane.validity, values.size() / kCellsPerValidityWord);
    set_all_valid(region_.lon.size(), validity);
    select_stored_range({.values = plane.values, .validity = plane.validity}, kFiniteValues, {},
                        validity);
  }

  const Grid& grid_;
  const std::size_t first_index_;
  std::vector<State> states_;
  Region region_;
  std::vector<Column> joined_;
  std::vector<Column> columns_;
};

class CoordinatePlan final : public FilterPlan {
 public:
  CoordinatePlan(Schema output_schema, std::size_t first_index,
                 std::vector<CoordinateValues> coordinates)
      : FilterPlan(std::move(output_schema)),
        first_index_(first_index),
        coordinates_(std::move(coordinates)) {}

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<CoordinateFilter>(get_output_schema(), first_index_, coordinates_);
  }

  double get_nanoseconds_per_input_cell() const override { return 0.02; }

 private:
  std::size_t first_index_;
  std::vector<CoordinateValues> coordinates_;
};

struct CoordinateRequest {
  /// Each coordinate with its spelling in the expression.
  std::vector<std::pair<Coordinate, std::string>> references;
  /// Binding sees all variables, so it decides which names they take.
  std::vector<Coordinate> bound_coordinates;
};

void bind_coordinates(CoordinateRequest& request, Schema& schema) {
  request.bound_coordinates.clear();
  std::vector<StreamVariable> variables;
  for (const auto& [coordinate, spelling] : request.references) {
    if (!find_variable(schema, spelling) &&
        std::ranges::count(request.bound_coordinates, coordinate) == 0) {
      request.bound_coordinates.push_back(coordinate);
      variables.push_back(describe_coordinate(schema.grid, coordinate));
    }
  }
  insert_joined_variables(std::move(variables), schema);
}

FilterPlanResult create_coordinate_plan(const CoordinateRequest& request,
                                        const FilterArguments& arguments) {
  if (request.bound_coordinates.empty()) {
    return nullptr;
  }
  Schema schema = arguments.input_schema;
  std::vector<CoordinateValues> coordinates;
  std::vector<StreamVariable> variables;
  for (const Coordinate coordinate : request.bound_coordinates) {
    std::optional<CoordinateValues> values = find_coordinate_values(schema.grid, coordinate);
    if (!values) {
      return make_error(ErrorCode::invalid_argument,
                        "an expression uses '{}', but its input has neither such a variable nor "
                        "such a coordinate; the input's dimensions are {}",
                        get_coordinate_name(coordinate), format_dimension_names(schema.grid));
    }
    StreamVariable& variable = variables.emplace_back(describe_coordinate(schema.grid, coordinate));
    if (values->axis != GridAxis::lon) {
      variable.column_type = is_date_part(coordinate) ? DataType::int32 : DataType::float64;
      mark_as_uniform(variable);
    }
    arguments.normal_form.add_values("coordinate", coordinate);
    coordinates.push_back(*std::move(values));
  }
  const std::size_t first_index = insert_joined_variables(std::move(variables), schema);
  return std::make_unique<CoordinatePlan>(std::move(schema), first_index, std::move(coordinates));
}

}  // namespace

std::optional<LogicalFilter> make_coordinate_filter(std::span<const std::string> referenced_names) {
  const auto request = std::make_shared<CoordinateRequest>();
  for (const std::string& name : referenced_names) {
    if (const auto entry = std::ranges::find(kCoordinateNames, to_lower_case(name));
        entry != kCoordinateNames.end()) {
      request->references.emplace_back(static_cast<Coordinate>(entry - kCoordinateNames.begin()),
                                       name);
    }
  }
  if (request->references.empty()) {
    return std::nullopt;
  }
  return LogicalFilter{.traits = kJoinTraits,
                       .bind_columns =
                           [request](Schema& schema) {
                             bind_coordinates(*request, schema);
                             return Status();
                           },
                       .create_plan =
                           [request](const FilterArguments& arguments) {
                             return create_coordinate_plan(*request, arguments);
                           }};
}

}  // namespace nearcut
