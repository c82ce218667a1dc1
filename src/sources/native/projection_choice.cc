#include "sources/native/projection_choice.h"

#include <algorithm>

#include "base/argument_text.h"
#include "base/text.h"
#include "grid/units.h"
#include "sources/cf/axes.h"
#include "sources/cf/variable_metadata.h"
#include "sources/native/cf_projections.h"

namespace nearcut {
namespace {

/// Two statements of a position agree within this part of a cell, plus the rounding of float32.
constexpr double kMaxCellFraction = 0.05;
constexpr double kRoundingRadians = 3e-5 * kRadiansPerDegree;

struct Candidate {
  ProjectedAxes axes;
  Projection projection;

  [[nodiscard]] std::optional<Vector3> find_centre(std::int64_t row, std::int64_t column) const {
    const auto [lat, lon] = axes.locate_centre(projection, row, column);
    return std::isnan(lat) ? std::nullopt : std::optional(make_unit_vector(lat, lon));
  }

  /// `other` has a method find_centre().
  [[nodiscard]] bool agrees_with(const auto& other) const {
    const std::int64_t width = axes.x->size();
    bool has_common_cell = false;
    for (const auto& [row, column] : list_sample_cells(axes.y->size(), width)) {
      const auto centre = find_centre(row, column);
      const auto other_centre = other.find_centre(row, column);
      const auto neighbour =
          find_centre(row, column > 0 ? column - 1 : std::min<std::int64_t>(1, width - 1));
      if (!centre || !other_centre || !neighbour) {
        continue;
      }
      has_common_cell = true;
      if (std::sqrt(compute_squared_distance(*centre, *other_centre)) >
          kMaxCellFraction * std::sqrt(compute_squared_distance(*centre, *neighbour)) +
              kRoundingRadians) {
        return false;
      }
    }
    return has_common_cell;
  }

  [[nodiscard]] std::string describe_reading() const {
    const std::int64_t row = axes.y->size() / 4;
    const std::int64_t column = axes.x->size() / 4;
    const auto [lat, lon] = axes.locate_centre(projection, row, column);
    return fmt::format("{}; the cell at y={:.8g}, x={:.8g} is at lat {:.4f}, lon {:.4f}",
                       format_projection(axes.parameters), axes.y->values[row],
                       axes.x->values[column], lat, lon);
  }
};

class ProjectionReader {
 public:
  ProjectionReader(const CfFile& file, const SourceArray& mapping, const SourceArray& x)
      : file_(file), x_(x), mapping_(select_descriptive_attributes(mapping.attributes)) {
    // It locates the cells of the source, but not those of a subset.
    mapping_.erase("GeoTransform");
    for (const char* name : kProjectionTextNames) {
      const std::string text(get_attribute_text(mapping.attributes, name));
      if (!text.empty() && !text_) {
        text_name_ = name;
        text_ = parse_projection_text(text);
      }
    }
  }

  [[nodiscard]] const std::string& get_text_name() const { return text_name_; }

  [[nodiscard]] Result<Candidate> read_text() const {
    NEARCUT_RETURN_IF_ERROR(text_);
    return make_candidate(text_->parameters);
  }

  Result<Candidate> read_parameters(std::vector<std::string>& warnings) const {
    NEARCUT_ASSIGN_OR_RETURN(
        ProjectionParameters parameters,
        convert_cf_to_projection(mapping_, find_metres_per_unit().value_or(1)));
    if (!parameters.contains("a") && text_) {
      parameters["a"] = text_->parameters.at("a");
      parameters["b"] = text_->parameters.at("b");
    } else if (!parameters.contains("a") && is_rotated_pole(parameters)) {
      parameters["a"] = parameters["b"] = fmt::format("{}", 1000 * kEarthRadiusKilometres);
    } else if (!parameters.contains("a")) {
      parameters["a"] = "6378137";
      parameters["b"] = "6356752.314245179";
      warnings.emplace_back("the grid mapping states no ellipsoid, so that of WGS 84 applies");
    }
    return make_candidate(std::move(parameters));
  }

  /// Keeps the stated attributes only if `has_stated_parameters`, and their texts only if
  /// `has_stated_text`.
  [[nodiscard]] Result<Attributes> describe_mapping(const Candidate& chosen,
                                                    bool has_stated_parameters,
                                                    bool has_stated_text) const {
    Attributes attributes = has_stated_parameters ? mapping_
                                                  : convert_projection_to_cf(chosen.axes.parameters,
                                                                             chosen.axes.factor);
    for (const char* name : kProjectionTextNames) {
      attributes.erase(name);
    }
    if (has_stated_text && (text_name_ == "crs_wkt" || text_name_ == "spatial_ref")) {
      attributes["crs_wkt"] = mapping_.at(text_name_);
    } else {
      NEARCUT_ASSIGN_OR_RETURN(attributes["crs_wkt"],
                               format_projection_wkt(chosen.axes.parameters));
    }
    return attributes;
  }

 private:
  [[nodiscard]] Result<double> find_metres_per_unit() const {
    const std::string_view units = get_attribute_text(x_.attributes, "units");
    if (units.empty()) {
      return text_ ? text_->metres_per_unit : 1;
    }
    NEARCUT_ASSIGN_OR_RETURN(const UnitConversion conversion, find_unit_conversion(units, "m"));
    return conversion.scale;
  }

  [[nodiscard]] Result<double> find_factor(const ProjectionParameters& parameters) const {
    const std::string_view units = get_attribute_text(x_.attributes, "units");
    if (is_rotated_pole(parameters)) {
      return get_degrees_per_unit(x_);
    }
    // The coordinates of a geostationary grid are angles of view.
    if (const auto angle = find_unit_conversion(units, "radian");
        angle && parameters.at("proj") == "geos") {
      return angle->scale * parse_number<double>(parameters.at("h")).value_or(kNan);
    }
    return find_metres_per_unit().map_error([&](const Error&) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("coordinate '{0}' has the units '{1}', expected a length; correct "
                               "them with --units {0}=UNITS",
                               x_.name, units)};
    });
  }

  [[nodiscard]] Result<Candidate> make_candidate(ProjectionParameters parameters) const {
    NEARCUT_ASSIGN_OR_RETURN(Projection projection, Projection::create(parameters));
    NEARCUT_ASSIGN_OR_RETURN(const double factor, find_factor(parameters));
    return Candidate{{std::move(parameters), std::make_shared<Axis>(file_.axes.lat.axis),
                      std::make_shared<Axis>(file_.axes.lon.axis), factor},
                     std::move(projection)};
  }

  const CfFile& file_;
  const SourceArray& x_;
  Attributes mapping_;
  std::string text_name_;
  Result<ParsedProjection> text_ =
      make_error(ErrorCode::invalid_argument, "it has no attribute such as crs_wkt or proj4text");
};

}  // namespace

std::vector<std::pair<std::int64_t, std::int64_t>> list_sample_cells(std::int64_t row_count,
                                                                     std::int64_t column_count) {
  constexpr std::int64_t kIntervalCount = 8;
  std::vector<std::pair<std::int64_t, std::int64_t>> cells;
  for (std::int64_t row = 0; row <= kIntervalCount; ++row) {
    for (std::int64_t column = 0; column <= kIntervalCount; ++column) {
      cells.emplace_back(row * (row_count - 1) / kIntervalCount,
                         column * (column_count - 1) / kIntervalCount);
    }
  }
  return cells;
}

Result<ProjectionChoice> choose_projection(const CfFile& file, const NativeArrays& arrays,
                                           const CellPositions& positions,
                                           std::optional<GridMappingSource> source) {
  ProjectionChoice choice;
  const auto& [y, x] = arrays.coordinates;
  if (!arrays.mapping || !y || !x) {
    return choice;
  }
  const std::string& name = arrays.mapping->name;
  const ProjectionReader reader(file, *arrays.mapping, *x);
  const Result<Candidate> parameters = reader.read_parameters(choice.warnings);
  const Result<Candidate> text = reader.read_text();
  const bool has_positions = !positions.lat.empty();
  const auto is_usable = [&](const Result<Candidate>& candidate, GridMappingSource kind) {
    return candidate && source.value_or(kind) == kind &&
           (!has_positions || candidate->agrees_with(positions));
  };
  const bool uses_parameters = is_usable(parameters, GridMappingSource::parameters);
  const bool uses_text = is_usable(text, GridMappingSource::text);
  if (!uses_parameters && !uses_text) {
    const bool prefers_text = source ? source == GridMappingSource::text
                                     : !arrays.mapping->attributes.contains("grid_mapping_name");
    const Result<Candidate>& preferred = prefers_text ? text : parameters;
    if (!has_positions) {
      return make_error(preferred.error().code, "grid mapping '{}' cannot locate the cells: {}",
                        name, preferred.error().message);
    }
    choice.warnings = {
        fmt::format("grid mapping '{}' is ignored, and the grid is read as curvilinear: {}", name,
                    preferred ? "it does not give the latitudes and longitudes of the file"
                              : preferred.error().message)};
    return choice;
  }
  const bool is_consistent = parameters && text && parameters->agrees_with(*text);
  if (uses_parameters && uses_text && !is_consistent && !has_positions) {
    const auto make_reading = [](const std::string& condition, const char* value,
                                 const Candidate& candidate) {
      return Reading{condition, {{"--grid-mapping", value}}, candidate.describe_reading()};
    };
    choice.question = OpenQuestion{
        name,
        fmt::format("the CF parameters of grid mapping '{}' and its text '{}' state different "
                    "projections",
                    name, reader.get_text_name()),
        {make_reading(fmt::format("the text '{}' is right", reader.get_text_name()), "text", *text),
         make_reading("the CF parameters are right", "parameters", *parameters)}};
  }
  const Candidate& chosen = uses_parameters ? *parameters : *text;
  choice.axes = chosen.axes;
  NEARCUT_ASSIGN_OR_RETURN(choice.grid_mapping,
                           reader.describe_mapping(chosen, uses_parameters || is_consistent,
                                                   !uses_parameters || is_consistent));
  return choice;
}

}  // namespace nearcut
