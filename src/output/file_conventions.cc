#include "output/file_conventions.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <cstring>

#include "grid/geometry/native_grid.h"
#include "grid/grid_mapping.h"

namespace nearcut {
namespace {

constexpr const char* kWgs84Text =
    R"(GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],)"
    R"(PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433],AUTHORITY["EPSG","4326"]])";

class FillingWriter final : public ResultWriter {
 public:
  FillingWriter(std::unique_ptr<ResultWriter> writer, std::vector<ResultVariable> variables)
      : writer_(std::move(writer)), variables_(std::move(variables)) {}

  Status write_buffer(const ResultBufferView& buffer) override {
    const ResultVariable& variable = variables_[buffer.header.variable_index];
    if (!is_floating_point(variable.type)) {
      return writer_->write_buffer(buffer);
    }
    return variable.type == DataType::float32 ? write_filled<float>(buffer, variable)
                                              : write_filled<double>(buffer, variable);
  }

  Status finish() override { return writer_->finish(); }
  Status sync() override { return writer_->sync(); }

 private:
  template <typename T>
  Status write_filled(const ResultBufferView& buffer, const ResultVariable& variable) {
    std::vector<T> values(buffer.values.size() / sizeof(T));
    std::memcpy(values.data(), buffer.values.data(), buffer.values.size());
    const auto fill_value = static_cast<T>(variable.fill_value.value_or(0));
    if (std::ranges::count(values, fill_value) > 0) {
      return make_error(ErrorCode::invalid_argument,
                        "variable '{}' has the valid value {}; choose another --missing-value",
                        variable.name, fill_value);
    }
    std::ranges::replace_if(values, [](T value) { return std::isnan(value); }, fill_value);
    return writer_->write_buffer({buffer.header, std::as_bytes(std::span(values))});
  }

  const std::unique_ptr<ResultWriter> writer_;
  const std::vector<ResultVariable> variables_;
};

/// CF allows a grid mapping only with both coordinates, and CDO crashes on that of a zonal mean.
bool has_positions(const ResultDescription& description) {
  std::vector<std::size_t> ranks;
  for (const ResultCoordinate& coordinate : description.coordinates) {
    if (coordinate.variable.name == "lat" || coordinate.variable.name == "lon") {
      ranks.push_back(coordinate.variable.dimensions.size());
    }
  }
  return description.native_grid || (ranks.size() == 2 && ranks.front() == ranks.back());
}

}  // namespace

ResultVariable extract_grid_mapping(ResultDescription& description) {
  ResultVariable mapping{.name = "crs", .type = DataType::int32};
  std::erase_if(description.attributes, [&](const auto& entry) {
    return entry.first.starts_with(kGridMappingPrefix) &&
           mapping.attributes.emplace(entry.first.substr(kGridMappingPrefix.size()), entry.second)
               .second;
  });
  if (const std::optional<Grid>& grid = description.native_grid;
      grid && !get_geometry(*grid).get_grid_mapping().empty()) {
    mapping.attributes = get_geometry(*grid).get_grid_mapping();
  } else if (mapping.attributes.empty()) {
    mapping.attributes = {{"grid_mapping_name", "latitude_longitude"},
                          {"semi_major_axis", std::vector{6378137.0}},
                          {"inverse_flattening", std::vector{298.257223563}},
                          {"crs_wkt", kWgs84Text}};
  }
  while (std::ranges::count(description.variables, mapping.name, &ResultVariable::name) > 0) {
    mapping.name += '_';
  }
  for (ResultVariable& variable : description.variables) {
    if (has_positions(description)) {
      variable.attributes["grid_mapping"] = mapping.name;
    }
  }
  return mapping;
}

std::string format_gdal_sidecar(const ResultDescription& description,
                                const ResultVariable& mapping) {
  const auto escape_xml = [](std::string text) {
    for (const auto& [character, entity] :
         {std::pair("&", "&amp;"), {"<", "&lt;"}, {"\"", "&quot;"}}) {
      boost::replace_all(text, character, entity);
    }
    return text;
  };
  const auto text = get_attribute<std::string>(mapping.attributes, "crs_wkt");
  const bool is_geographic =
      get_attribute<std::string>(mapping.attributes, "grid_mapping_name") == "latitude_longitude";
  const std::vector<std::string>& dimensions = description.variables.front().dimensions;
  const std::size_t rank = dimensions.size();
  const bool is_map = description.native_grid ? !is_geographic
                                              : rank >= 2 && dimensions[rank - 2] == "lat" &&
                                                    dimensions.back() == "lon";
  if (text.empty() || !is_map) {
    return "";
  }
  std::string arrays;
  for (const ResultVariable& variable : description.variables) {
    arrays +=
        fmt::format(R"(<Array name="/{}"><SRS dataAxisToSRSAxisMapping="{},{}">{}</SRS></Array>)",
                    escape_xml(variable.name), is_geographic ? rank - 1 : rank,
                    is_geographic ? rank : rank - 1, escape_xml(text));
  }
  return "<PAMDataset>" + arrays + "</PAMDataset>\n";
}

Result<std::unique_ptr<ResultWriter>> open_filling_writer(ResultDescription description,
                                                          std::int64_t fill_value,
                                                          const WriterOpener& open_writer) {
  for (ResultVariable& variable : description.variables) {
    if (is_floating_point(variable.type)) {
      variable.fill_value = fill_value;
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(std::unique_ptr<ResultWriter> writer, open_writer(description));
  return std::make_unique<FillingWriter>(std::move(writer), std::move(description.variables));
}

}  // namespace nearcut
