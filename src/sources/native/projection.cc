#include "sources/native/projection.h"

#include <proj.h>

#include <algorithm>
#include <sstream>

#include "base/shared_library.h"
#include "filters/common/deterministic_math.h"

#define NEARCUT_CALL_PROJ(function, ...) \
  NEARCUT_CALL_LIBRARY(*get_proj_library(), function, __VA_ARGS__)

namespace nearcut {
namespace {

using Context = std::shared_ptr<PJ_CONTEXT>;
using Object = std::shared_ptr<PJ>;

const Result<SharedLibrary>& get_proj_library() {
  static const Result<SharedLibrary> kLibrary = SharedLibrary::load(NEARCUT_PROJ_SONAME, "PROJ");
  return kLibrary;
}

Result<Context> create_context() {
  NEARCUT_RETURN_IF_ERROR(get_proj_library());
  const Context context(NEARCUT_CALL_PROJ(proj_context_create),
                        [](PJ_CONTEXT* owned) { NEARCUT_CALL_PROJ(proj_context_destroy, owned); });
  NEARCUT_CALL_PROJ(proj_log_func, context.get(), nullptr, [](void*, int, const char*) {});
  NEARCUT_CALL_PROJ(proj_context_set_enable_network, context.get(), 0);
  return context;
}

Result<Object> adopt_object(const Context& context, PJ* object, std::string_view text) {
  if (object == nullptr) {
    const char* cause = NEARCUT_CALL_PROJ(proj_context_errno_string, context.get(),
                                          NEARCUT_CALL_PROJ(proj_context_errno, context.get()));
    return make_error(ErrorCode::invalid_argument, "PROJ cannot read '{:.200}': {}", text,
                      cause != nullptr ? cause : "unknown error");
  }
  return Object(object, [context](PJ* owned) { NEARCUT_CALL_PROJ(proj_destroy, owned); });
}

Result<Object> create_object(const Context& context, const std::string& text) {
  return adopt_object(context, NEARCUT_CALL_PROJ(proj_create, context.get(), text.c_str()), text);
}

ProjectionParameters split_parameters(const std::string& text) {
  ProjectionParameters parameters;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    const std::size_t separator = std::min(word.find('='), word.size());
    parameters[word.substr(1, separator - 1)] = word.substr(std::min(separator + 1, word.size()));
  }
  return parameters;
}

}  // namespace

std::string format_projection(const ProjectionParameters& parameters) {
  std::string text = "+proj=" + parameters.at("proj");
  for (const auto& [name, value] : parameters) {
    if (name != "proj") {
      text += fmt::format(" +{}{}{}", name, value.empty() ? "" : "=", value);
    }
  }
  return text;
}

Result<ParsedProjection> parse_projection_text(const std::string& text) {
  NEARCUT_ASSIGN_OR_RETURN(const Context context, create_context());
  NEARCUT_ASSIGN_OR_RETURN(
      const Object crs, create_object(context, text.starts_with('+') ? text + " +type=crs" : text));
  NEARCUT_ASSIGN_OR_RETURN(
      const Object ellipsoid,
      adopt_object(context, NEARCUT_CALL_PROJ(proj_get_ellipsoid, context.get(), crs.get()), text));
  const char* definition =
      NEARCUT_CALL_PROJ(proj_as_proj_string, context.get(), crs.get(), PJ_PROJ_4, nullptr);
  ParsedProjection parsed{split_parameters(definition != nullptr ? definition : "")};
  ProjectionParameters& parameters = parsed.parameters;
  if (!parameters.contains("proj") || parameters["proj"] == "longlat") {
    return make_error(ErrorCode::invalid_argument, "'{:.200}' states no projection", text);
  }
  static const std::map<std::string, double> kMetresPerUnit = {
      {"km", 1000}, {"ft", 0.3048}, {"us-ft", 1200.0 / 3937}};
  if (const auto unit = kMetresPerUnit.find(parameters["units"]); unit != kMetresPerUnit.end()) {
    parsed.metres_per_unit = unit->second;
  }
  for (const char* name : {"R", "datum", "ellps", "f", "geoidgrids", "nadgrids", "no_defs", "rf",
                           "to_meter", "towgs84", "type", "units", "vunits", "wktext"}) {
    parameters.erase(name);
  }
  double major_axis = 0;
  double minor_axis = 0;
  NEARCUT_CALL_PROJ(proj_ellipsoid_get_parameters, context.get(), ellipsoid.get(), &major_axis,
                    &minor_axis, nullptr, nullptr);
  // The PROJ string of Web Mercator has the sphere on which it projects.
  parameters.emplace("a", fmt::format("{}", major_axis));
  parameters.emplace("b", fmt::format("{}", minor_axis));
  return parsed;
}

Result<std::string> format_projection_wkt(const ProjectionParameters& parameters) {
  NEARCUT_ASSIGN_OR_RETURN(const Context context, create_context());
  NEARCUT_ASSIGN_OR_RETURN(const Object crs,
                           create_object(context, format_projection(parameters) + " +type=crs"));
  const char* const options[] = {"MULTILINE=NO", nullptr};
  const char* text =
      NEARCUT_CALL_PROJ(proj_as_wkt, context.get(), crs.get(), PJ_WKT2_2019, options);
  if (text == nullptr) {
    return make_error(ErrorCode::invalid_argument, "PROJ has no WKT for '{}'",
                      format_projection(parameters));
  }
  return text;
}

bool is_rotated_pole(const ProjectionParameters& parameters) {
  const auto inner = parameters.find("o_proj");
  return inner != parameters.end() &&
         (inner->second.starts_with("lon") || inner->second.starts_with("lat"));
}

Result<Projection> Projection::create(const ProjectionParameters& parameters) {
  NEARCUT_ASSIGN_OR_RETURN(const Context context, create_context());
  Projection projection;
  NEARCUT_ASSIGN_OR_RETURN(projection.operation_,
                           create_object(context, format_projection(parameters)));
  projection.is_angular_ = is_rotated_pole(parameters);
  return projection;
}

void Projection::unproject_points(std::span<double> x, std::span<double> y) const {
  for (std::size_t index = 0; is_angular_ && index < x.size(); ++index) {
    x[index] *= kRadiansPerDegree;
    y[index] *= kRadiansPerDegree;
  }
  NEARCUT_CALL_PROJ(proj_trans_generic, static_cast<PJ*>(operation_.get()), PJ_INV, x.data(),
                    sizeof(double), x.size(), y.data(), sizeof(double), y.size(), nullptr, 0, 0,
                    nullptr, 0, 0);
  for (std::size_t index = 0; index < x.size(); ++index) {
    const bool is_on_earth = std::isfinite(x[index] + y[index]);
    x[index] = is_on_earth ? x[index] / kRadiansPerDegree : kNan;
    y[index] = is_on_earth ? y[index] / kRadiansPerDegree : kNan;
  }
}

}  // namespace nearcut
