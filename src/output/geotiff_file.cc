#include "output/geotiff_file.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "output/tiff_file.h"

namespace nearcut {
namespace {

/// These bound the memory of the bands' descriptions.
constexpr std::int64_t kMaxBandCount = 4096;
constexpr std::size_t kMaxItemBytes = 256;
constexpr std::int64_t kStripCellCount = 64 * 1024;
/// Leaves room for values that compression enlarges.
constexpr std::uint64_t kMaxClassicTiffBytes = 3500 * kMebibyte;
/// The fraction of the spacing by which a cell's centre may differ from that of its pixel.
constexpr double kMaxDisplacement = 0.01;

/// The pixels of a raster along one axis, in the order of the result.
struct PixelAxis {
  double first_edge = 0;
  double spacing = 0;
};

const ResultCoordinate* find_coordinate(const ResultDescription& description,
                                        std::size_t axis_index, bool is_bounds) {
  const auto coordinate = std::ranges::find_if(description.coordinates, [&](const auto& entry) {
    return entry.axis_index == axis_index && entry.is_bounds == is_bounds;
  });
  return coordinate == description.coordinates.end() ? nullptr : &*coordinate;
}

Result<PixelAxis> find_pixel_axis(const ResultDescription& description, std::size_t axis_index) {
  const std::vector<double>& centres = find_coordinate(description, axis_index, false)->values;
  if (const auto* bounds = find_coordinate(description, axis_index, true);
      bounds != nullptr && centres.size() == 1) {
    return PixelAxis{bounds->values[0], bounds->values[1] - bounds->values[0]};
  }
  const double spacing =
      (centres.back() - centres.front()) / static_cast<double>(centres.size() - 1);
  for (std::size_t index = 0; index < centres.size(); ++index) {
    const double displacement = centres[index] - centres[0] - spacing * static_cast<double>(index);
    if (!(std::abs(displacement) <= kMaxDisplacement * spacing)) {
      return make_error(ErrorCode::invalid_argument,
                        "a GeoTIFF output needs equally spaced cells, but {}={:g} is not; add a "
                        "regrid whose resolution divides 90, or write .nc",
                        description.axes[axis_index].name, centres[index]);
    }
  }
  return PixelAxis{centres[0] - spacing / 2, spacing};
}

std::int64_t count_bands_per_variable(const ResultDescription& description) {
  return description.axes[kTimeAxis].size() * description.axes[kLevelAxis].size();
}

/// GDAL unescapes the text of an item twice.
std::string escape_item_text(std::string_view text) {
  std::string escaped;
  for (const char character : escape_control_characters(text.substr(0, kMaxItemBytes))) {
    escaped += character == '&'   ? "&amp;amp;"
               : character == '<' ? "&amp;lt;"
                                  : std::string(1, character);
  }
  return escaped;
}

/// Returns a text such as "sst time=2020-01-01T00:00:00 level=10".
std::string describe_band(const ResultDescription& description, const ResultVariable& variable,
                          std::int64_t plane_index) {
  const std::int64_t level_count = description.axes[kLevelAxis].size();
  std::string text = variable.name;
  for (const auto& [axis_index, index] : {std::pair(kTimeAxis, plane_index / level_count),
                                          std::pair(kLevelAxis, plane_index % level_count)}) {
    if (const ResultAxis& axis = description.axes[axis_index]; axis.is_dimension) {
      const double value = find_coordinate(description, axis_index, false)->values[index];
      text += fmt::format(" {}={}", axis.name,
                          axis.name == "time" ? format_time_value(description.calendar, value)
                                              : fmt::format("{:g}", value));
    }
  }
  return text;
}

std::string format_gdal_metadata(const ResultDescription& description) {
  std::string items;
  const auto add_item = [&](const std::string& xml_attributes, std::string_view text) {
    items += fmt::format("<Item {}>{}</Item>", xml_attributes, escape_item_text(text));
  };
  add_item(R"(name="nearcut_dataset")", description.origin.dataset_name);
  add_item(R"(name="nearcut_dataset_version")", std::to_string(description.origin.dataset_version));
  std::int64_t band_index = 0;
  for (const ResultVariable& variable : description.variables) {
    for (std::int64_t index = 0; index < count_bands_per_variable(description); ++index) {
      add_item(fmt::format(R"(name="DESCRIPTION" sample="{}" role="description")", band_index),
               describe_band(description, variable, index));
      add_item(fmt::format(R"(name="UNITTYPE" sample="{}" role="unittype")", band_index++),
               get_attribute<std::string>(variable.attributes, "units"));
    }
  }
  return "<GDALMetadata>" + items + "</GDALMetadata>";
}

Status set_georeference(const ResultDescription& description, TiffFile& tiff) {
  NEARCUT_ASSIGN_OR_RETURN(const PixelAxis rows, find_pixel_axis(description, kLatAxis));
  NEARCUT_ASSIGN_OR_RETURN(const PixelAxis columns, find_pixel_axis(description, kLonAxis));
  const double top =
      rows.first_edge + rows.spacing * static_cast<double>(description.axes[kLatAxis].size());
  // GIS programs draw longitudes from -180 to 180.
  const bool is_western = columns.first_edge + columns.spacing / 2 >= kFullCircle / 2;
  const double left = columns.first_edge - (is_western ? kFullCircle : 0);
  tiff.set_array_tag(kPixelScaleTag, std::array{columns.spacing, rows.spacing, 0.0});
  tiff.set_array_tag(kTiePointTag, std::array{0.0, 0.0, 0.0, left, top, 0.0});
  // Each key has its id, the tag that holds its value or 0, a count, and its value or offset.
  constexpr auto kGeographicKeys = std::to_array<std::uint16_t>({
      1, 1, 0, 3,        // The version, and the number of keys
      1024, 0, 1, 2,     // The model is geographic.
      1025, 0, 1, 1,     // A pixel is an area.
      2048, 0, 1, 4326,  // WGS 84
  });
  tiff.set_array_tag(kGeoKeyDirectoryTag, kGeographicKeys);
  return {};
}

/// Writes the rows of one band from north to south.
template <typename T>
Status write_band(const ResultSpool& spool, std::size_t variable_index, std::int64_t plane_index,
                  std::int64_t strip_row_count, TiffFile& tiff) {
  const std::int64_t row_count = spool.get_description().axes[kLatAxis].size();
  const std::int64_t column_count = spool.get_description().axes[kLonAxis].size();
  const std::int64_t first_row = plane_index * row_count;
  for (std::int64_t end = first_row + row_count; end > first_row; end -= strip_row_count) {
    const std::int64_t begin = std::max(end - strip_row_count, first_row);
    NEARCUT_ASSIGN_OR_RETURN(
        const std::vector<double> values,
        spool.read_values(variable_index, {begin * column_count, end * column_count}));
    std::vector<T> strip;
    strip.reserve(values.size());
    for (auto row = values.end(); row != values.begin(); row -= column_count) {
      strip.insert(strip.end(), row - column_count, row);
    }
    NEARCUT_RETURN_IF_ERROR(tiff.write_strip(std::as_writable_bytes(std::span(strip))));
  }
  return {};
}

}  // namespace

Status check_geotiff_shape(const ResultDescription& description) {
  const auto has_dimension = [&](std::size_t axis_index, std::string_view name) {
    return description.axes[axis_index].is_dimension && description.axes[axis_index].name == name;
  };
  if (!has_dimension(kLatAxis, "lat") || !has_dimension(kLonAxis, "lon")) {
    return make_error(ErrorCode::invalid_argument,
                      "a GeoTIFF output needs a result with the dimensions lat and lon; add a "
                      "regrid, or write .nc, .zarr or .csv");
  }
  const std::int64_t band_count =
      std::ssize(description.variables) * count_bands_per_variable(description);
  if (band_count > kMaxBandCount) {
    return make_error(ErrorCode::invalid_argument,
                      "a GeoTIFF output has at most {} bands, but the result has {} maps",
                      kMaxBandCount, band_count);
  }
  NEARCUT_RETURN_IF_ERROR(find_pixel_axis(description, kLatAxis));
  NEARCUT_RETURN_IF_ERROR(find_pixel_axis(description, kLonAxis));
  return {};
}

Status write_geotiff_file(const ResultSpool& spool, const std::filesystem::path& path) {
  const ResultDescription& description = spool.get_description();
  const bool is_float32 = std::ranges::all_of(description.variables, [](const auto& variable) {
    return variable.type == DataType::float32 || get_element_bytes(variable.type) < sizeof(float);
  });
  const std::size_t sample_bytes = is_float32 ? sizeof(float) : sizeof(double);
  const std::uint64_t image_bytes =
      sample_bytes * description.variables.size() * description.get_cell_count();
  NEARCUT_ASSIGN_OR_RETURN(const auto tiff,
                           TiffFile::create(path, image_bytes > kMaxClassicTiffBytes));

  const std::int64_t plane_count = count_bands_per_variable(description);
  const auto band_count = static_cast<int>(std::ssize(description.variables) * plane_count);
  const std::int64_t column_count = description.axes[kLonAxis].size();
  const std::int64_t strip_row_count = divide_rounding_up(kStripCellCount, column_count);
  tiff->set_tag(TIFFTAG_IMAGEWIDTH, static_cast<std::uint32_t>(column_count));
  tiff->set_tag(TIFFTAG_IMAGELENGTH, static_cast<std::uint32_t>(description.axes[kLatAxis].size()));
  tiff->set_tag(TIFFTAG_ROWSPERSTRIP, static_cast<std::uint32_t>(strip_row_count));
  tiff->set_tag(TIFFTAG_SAMPLESPERPIXEL, band_count);
  tiff->set_array_tag(TIFFTAG_EXTRASAMPLES,
                      std::vector<std::uint16_t>(band_count - 1, EXTRASAMPLE_UNSPECIFIED));
  tiff->set_tag(TIFFTAG_BITSPERSAMPLE, static_cast<int>(8 * sample_bytes));
  tiff->set_tag(TIFFTAG_SAMPLEFORMAT, SAMPLEFORMAT_IEEEFP);
  tiff->set_tag(TIFFTAG_PLANARCONFIG, PLANARCONFIG_SEPARATE);
  tiff->set_tag(TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK);
  tiff->set_tag(TIFFTAG_COMPRESSION, COMPRESSION_ADOBE_DEFLATE);
  tiff->set_tag(TIFFTAG_ZIPQUALITY, 1);
  tiff->set_tag(kGdalNoDataTag, "nan");
  tiff->set_tag(kGdalMetadataTag, format_gdal_metadata(description).c_str());
  NEARCUT_RETURN_IF_ERROR(set_georeference(description, *tiff));

  const auto write_typed_band = is_float32 ? write_band<float> : write_band<double>;
  for (int index = 0; index < band_count; ++index) {
    NEARCUT_RETURN_IF_ERROR(
        write_typed_band(spool, index / plane_count, index % plane_count, strip_row_count, *tiff));
  }
  return tiff->finish();
}

}  // namespace nearcut
