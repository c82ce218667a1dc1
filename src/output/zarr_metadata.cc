#include "output/zarr_metadata.h"

#include <nlohmann/json.hpp>

namespace nearcut {
namespace {

constexpr int kZarrFormat = 2;

std::string get_type_string(DataType type) {
  return visit_data_type(type, []<typename T>(T) {
    const char kind = std::is_floating_point_v<T> ? 'f' : (std::is_signed_v<T> ? 'i' : 'u');
    return fmt::format("{}{}{}", sizeof(T) == 1 ? '|' : '<', kind, sizeof(T));
  });
}

}  // namespace

Json describe_zarr_group(const Attributes& attributes) {
  return {{".zgroup", {{"zarr_format", kZarrFormat}}},
          {".zattrs", convert_attributes_to_json(attributes)}};
}

void add_zarr_array(const ResultVariable& variable, const std::vector<std::int64_t>& shape,
                    const std::vector<std::int64_t>& chunk_shape, const Json& fill_value,
                    Json& metadata) {
  metadata[variable.name + "/.zarray"] = {
      {"zarr_format", kZarrFormat}, {"shape", shape},
      {"chunks", chunk_shape},      {"dtype", get_type_string(variable.type)},
      {"fill_value", fill_value},   {"order", "C"},
      {"compressor", nullptr},      {"filters", nullptr}};
  Json attributes = convert_attributes_to_json(variable.attributes);
  attributes["_ARRAY_DIMENSIONS"] = variable.dimensions;
  metadata[variable.name + "/.zattrs"] = std::move(attributes);
}

Json get_zarr_fill_value(const ResultVariable& variable) {
  if (variable.fill_value) {
    return *variable.fill_value;
  }
  return is_floating_point(variable.type) ? Json("NaN") : Json();
}

Json consolidate_zarr_metadata(Json metadata) {
  return {{"zarr_consolidated_format", 1}, {"metadata", std::move(metadata)}};
}

}  // namespace nearcut
