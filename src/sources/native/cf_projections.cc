#include "sources/native/cf_projections.h"

#include <algorithm>
#include <cmath>

#include "base/argument_text.h"

namespace nearcut {
namespace {

struct CfParameter {
  const char* cf_name;
  const char* proj_name;
  bool is_required = true;
};

struct CfProjection {
  std::string_view cf_name;
  std::string_view proj_name;
  /// Of several with one `proj_name`, the first that the mapping has applies.
  std::vector<CfParameter> parameters;
};

const std::vector<CfProjection>& list_projections() {
  constexpr CfParameter kLatitude{"latitude_of_projection_origin", "lat_0"};
  constexpr CfParameter kLongitude{"longitude_of_projection_origin", "lon_0"};
  constexpr CfParameter kMeridian{"longitude_of_central_meridian", "lon_0"};
  constexpr CfParameter kParallels{"standard_parallel", "lat_1"};
  constexpr CfParameter kTrueScale{"standard_parallel", "lat_ts", false};
  constexpr CfParameter kScale{"scale_factor_at_projection_origin", "k", false};
  constexpr CfParameter kHeight{"perspective_point_height", "h"};
  static const std::vector<CfProjection> kProjections = {
      {"albers_conical_equal_area", "aea", {kParallels, kMeridian, kLongitude, kLatitude}},
      {"azimuthal_equidistant", "aeqd", {kLongitude, kLatitude}},
      {"geostationary", "geos", {kLongitude, kHeight}},
      {"lambert_azimuthal_equal_area", "laea", {kLongitude, kLatitude}},
      {"lambert_conformal_conic", "lcc", {kParallels, kMeridian, kLongitude, kLatitude}},
      {"lambert_cylindrical_equal_area", "cea", {kMeridian, kLongitude, kTrueScale, kScale}},
      {"mercator", "merc", {kLongitude, kTrueScale, kScale}},
      {"orthographic", "ortho", {kLongitude, kLatitude}},
      {"polar_stereographic",
       "stere",
       {{"straight_vertical_longitude_from_pole", "lon_0"},
        kLongitude,
        kLatitude,
        kTrueScale,
        kScale}},
      {"rotated_latitude_longitude",
       "ob_tran",
       {{"grid_north_pole_latitude", "o_lat_p"},
        {"grid_north_pole_longitude", "lon_0"},
        {"north_pole_grid_longitude", "o_lon_p", false}}},
      {"sinusoidal", "sinu", {kLongitude, kMeridian}},
      {"stereographic", "stere", {kLongitude, kLatitude, kScale}},
      {"transverse_mercator",
       "tmerc",
       {{"scale_factor_at_central_meridian", "k"}, kMeridian, kLongitude, kLatitude}},
      {"vertical_perspective", "nsper", {kLongitude, kLatitude, kHeight}}};
  return kProjections;
}

constexpr CfParameter kOffsets[] = {{"false_easting", "x_0"}, {"false_northing", "y_0"}};

/// Some producers write numbers as text.
std::vector<double> read_numbers(const Attributes& mapping, std::string_view name) {
  const auto number = parse_number<double>(get_attribute<std::string>(mapping, name));
  return number ? std::vector{*number} : get_attribute<std::vector<double>>(mapping, name);
}

std::optional<double> find_number(const Attributes& mapping,
                                  std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const std::vector<double> numbers = read_numbers(mapping, name); !numbers.empty()) {
      return numbers.front();
    }
  }
  return std::nullopt;
}

std::optional<double> find_number(const ProjectionParameters& parameters, const std::string& name) {
  const auto entry = parameters.find(name == "k" && parameters.contains("k_0") ? "k_0" : name);
  return entry == parameters.end() ? std::nullopt : parse_number<double>(entry->second);
}

std::string format_number(double number) { return fmt::format("{}", number); }

void add_ellipsoid(const Attributes& mapping, ProjectionParameters& parameters) {
  const auto major_axis =
      find_number(mapping, {"semi_major_axis", "earth_radius", "semimajor_radius"});
  if (!major_axis) {
    return;
  }
  const double inverse_flattening = find_number(mapping, {"inverse_flattening"}).value_or(0);
  parameters["a"] = format_number(*major_axis);
  parameters["b"] = format_number(
      find_number(mapping, {"semi_minor_axis", "semiminor_radius"})
          .value_or(*major_axis * (inverse_flattening > 0 ? 1 - 1 / inverse_flattening : 1)));
}

}  // namespace

Result<ProjectionParameters> convert_cf_to_projection(const Attributes& mapping,
                                                      double metres_per_unit) {
  const auto name = get_attribute<std::string>(mapping, "grid_mapping_name");
  const auto projection = std::ranges::find(list_projections(), name, &CfProjection::cf_name);
  if (projection == list_projections().end()) {
    return make_error(ErrorCode::invalid_argument, "grid_mapping_name='{:.80}' is not supported",
                      name);
  }
  ProjectionParameters parameters{{"proj", std::string(projection->proj_name)}};
  for (const auto& [cf_name, proj_name, is_required] : projection->parameters) {
    const std::vector<double> numbers = read_numbers(mapping, cf_name);
    if (numbers.empty() || !parameters.emplace(proj_name, format_number(numbers.front())).second) {
      continue;
    }
    if (proj_name == std::string_view("lat_1")) {
      parameters["lat_2"] = format_number(numbers.back());
    }
  }
  for (const auto& [cf_name, proj_name, is_required] : projection->parameters) {
    if (is_required && !parameters.contains(proj_name)) {
      return make_error(ErrorCode::invalid_argument, "'{}' lacks the attribute '{}'", name,
                        cf_name);
    }
  }
  if (parameters.contains("lat_ts")) {
    parameters.erase("k");
  }
  for (const auto& [cf_name, proj_name, is_required] : kOffsets) {
    if (const std::optional<double> offset = find_number(mapping, {cf_name})) {
      parameters[proj_name] = format_number(*offset * metres_per_unit);
    }
  }
  if (const double meridian = find_number(mapping, {"longitude_of_prime_meridian"}).value_or(0);
      meridian != 0) {
    parameters["pm"] = format_number(meridian);
  }
  if (name == "rotated_latitude_longitude") {
    parameters["o_proj"] = "longlat";
    parameters["lon_0"] = format_number(find_number(parameters, "lon_0").value_or(0) + 180);
    parameters.emplace("o_lon_p", "0");
  } else if (name == "geostationary") {
    const bool sweeps_x = get_attribute<std::string>(mapping, "sweep_angle_axis") == "x" ||
                          get_attribute<std::string>(mapping, "fixed_angle_axis") == "y";
    parameters["sweep"] = sweeps_x ? "x" : "y";
  }
  add_ellipsoid(mapping, parameters);
  return parameters;
}

Attributes convert_projection_to_cf(const ProjectionParameters& parameters,
                                    double metres_per_unit) {
  const std::string& name = parameters.at("proj");
  const bool is_polar = std::abs(find_number(parameters, "lat_0").value_or(0)) == 90;
  const auto projection = std::ranges::find_if(list_projections(), [&](const CfProjection& entry) {
    return entry.proj_name == name && (is_polar || entry.cf_name != "polar_stereographic");
  });
  if (projection == list_projections().end() || parameters.contains("pm") ||
      (name == "ob_tran" && !is_rotated_pole(parameters))) {
    return {};
  }
  Attributes mapping{{"grid_mapping_name", std::string(projection->cf_name)}};
  std::vector<std::string_view> written_names;
  for (const auto& [cf_name, proj_name, is_required] : projection->parameters) {
    const std::string_view key = proj_name;
    const std::optional<double> number = find_number(parameters, proj_name);
    if ((number || is_required) && std::ranges::count(written_names, key) == 0 &&
        !(key == "k" && parameters.contains("lat_ts"))) {
      std::vector numbers = {number.value_or(key == "k" ? 1 : 0)};
      if (const auto second = find_number(parameters, "lat_2"); second && key == "lat_1") {
        numbers.push_back(*second);
      }
      numbers.front() -= name == "ob_tran" && key == "lon_0" ? 180 : 0;
      mapping[cf_name] = std::move(numbers);
      written_names.push_back(key);
    }
  }
  for (const auto& [cf_name, proj_name, is_required] : kOffsets) {
    if (const std::optional<double> offset = find_number(parameters, proj_name)) {
      mapping[cf_name] = std::vector{*offset / metres_per_unit};
    }
  }
  if (name == "geos") {
    mapping["sweep_angle_axis"] = parameters.contains("sweep") ? parameters.at("sweep") : "y";
  }
  mapping["semi_major_axis"] = std::vector{find_number(parameters, "a").value_or(0)};
  mapping["semi_minor_axis"] = std::vector{find_number(parameters, "b").value_or(0)};
  return mapping;
}

}  // namespace nearcut
