#include "filters/select/geojson_features.h"

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxLabelBytes = 256;

Result<std::string> read_label(const Json& feature, const std::string& property) {
  const Json properties = feature.contains("properties") && feature["properties"].is_object()
                              ? feature["properties"]
                              : Json::object();
  const Json label =
      properties.value(property, property == "id" ? feature.value("id", Json()) : Json());
  if (!label.is_string() && !label.is_number()) {
    std::vector<std::string> names;
    for (const auto& [name, value] : properties.items()) {
      if (value.is_string() || value.is_number()) {
        names.push_back(name);
      }
    }
    return make_error(ErrorCode::invalid_argument,
                      "it has no text or number in the property '{:.80}' that 'label' names; valid "
                      "properties: {:.400}",
                      property, join_names(names));
  }
  std::string text = label.is_string() ? label.get<std::string>() : format_json(label);
  if (text.size() > kMaxLabelBytes || text.find('\0') != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "its label has {} bytes; expected at most {}, and no null character",
                      text.size(), kMaxLabelBytes);
  }
  return text;
}

Status append_feature(const Json& feature, LongEdgeRule rule,
                      const std::optional<std::string>& label_property, Features& features) {
  NEARCUT_ASSIGN_OR_RETURN(features.polygons.emplace_back(), parse_geojson_polygons(feature, rule));
  if (label_property) {
    NEARCUT_ASSIGN_OR_RETURN(features.labels.emplace_back(), read_label(feature, *label_property));
  }
  return {};
}

}  // namespace

Result<Features> parse_geojson_features(const Json& object, LongEdgeRule rule,
                                        const std::optional<std::string>& label_property) {
  Features features;
  const auto members =
      object.contains("features") ? object.find("features") : object.find("geometries");
  if (members == object.end() || !members->is_array()) {
    NEARCUT_RETURN_IF_ERROR(append_feature(object, rule, label_property, features));
    return features;
  }
  // The collection without its members has its type and its coordinate system checked.
  NEARCUT_RETURN_IF_ERROR(parse_geojson_polygons({{"type", object.value("type", Json())},
                                                  {"crs", object.value("crs", Json())},
                                                  {members.key(), Json::array()}},
                                                 rule));
  for (std::size_t index = 0; index < members->size(); ++index) {
    if (const Status status = append_feature((*members)[index], rule, label_property, features);
        !status) {
      return make_error(status.error().code, "feature {} of 'geometry': {}", index,
                        status.error().message);
    }
  }
  return features;
}

}  // namespace nearcut
