#include "gateway/tiles/tile_image.h"

#include <png.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "output/plot/scale.h"

namespace nearcut {
namespace {

/// The palette has these colours, and then the transparent one.
constexpr int kColorCount = 255;
constexpr int kLegendIntervalCount = 30;
constexpr double kTailFraction = 0.01;

ColorScale make_color_scale(const TileColors& colors) {
  return {.is_diverging = !colors.is_logarithmic && colors.min == -colors.max};
}

/// Reorders `values`, which must not be empty.
double find_quantile(RasterValues& values, double fraction) {
  const auto position =
      values.begin() + std::lround(fraction * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, position);
  return *position;
}

/// Rounds to the second significant digit of `magnitude`.
double round_limit(double value, double magnitude, double (*round)(double)) {
  const double exponent = std::floor(std::log10(magnitude)) - 1;
  const double unit = std::pow(10.0, std::abs(exponent));
  return exponent < 0 ? round(value * unit) / unit : round(value / unit) * unit;
}

}  // namespace

TileColors fit_tile_colors(RasterValues values, bool is_logarithmic) {
  std::erase_if(
      values, [&](float value) { return !std::isfinite(value) || (is_logarithmic && value <= 0); });
  if (values.empty()) {
    return {is_logarithmic ? 0.1 : 0, 1, is_logarithmic};
  }
  std::array limits{find_quantile(values, kTailFraction), find_quantile(values, 1 - kTailFraction)};
  if (limits[0] == limits[1]) {
    limits = {find_quantile(values, 0), find_quantile(values, 1)};
  }
  const PlotScale scale = fit_color_scale(limits).scale;
  const double span = scale.max - scale.min;
  return {round_limit(scale.min, is_logarithmic ? std::min(scale.min, span) : span, std::floor),
          round_limit(scale.max, span, std::ceil), is_logarithmic};
}

bool suggests_logarithmic_scale(RasterValues values) {
  constexpr double kMinSkewFactor = 8;
  std::erase_if(values, [](float value) { return !std::isfinite(value); });
  return !values.empty() && find_quantile(values, kTailFraction) > 0 &&
         find_quantile(values, 1 - kTailFraction) > kMinSkewFactor * find_quantile(values, 0.5);
}

Json describe_tile_colors(const TileColors& colors) {
  Json stops = Json::array();
  for (int index = 0; index <= kLegendIntervalCount; ++index) {
    const auto [red, green, blue] =
        make_color_scale(colors).get_color(static_cast<double>(index) / kLegendIntervalCount);
    stops.push_back(fmt::format("#{:02x}{:02x}{:02x}", red, green, blue));
  }
  return {{"range", {colors.min, colors.max}},
          {"scale", colors.is_logarithmic ? "log" : "linear"},
          {"colors", std::move(stops)}};
}

Result<std::string> encode_tile(const RasterValues& values, const TileColors& colors) {
  std::array<std::array<std::uint8_t, 4>, kColorCount + 1> palette{};
  const ColorScale scale = make_color_scale(colors);
  for (int index = 0; index < kColorCount; ++index) {
    const auto [red, green, blue] = scale.get_color((index + 0.5) / kColorCount);
    palette[index] = {red, green, blue, UINT8_MAX};
  }
  const auto transform = [&](double value) {
    return colors.is_logarithmic ? std::log(std::max(value, colors.min)) : value;
  };
  const double origin = transform(colors.min);
  const double factor = kColorCount / (transform(colors.max) - origin);
  std::vector<std::uint8_t> indices(std::size_t{kRasterSize} * kRasterSize, kColorCount);
  std::ranges::transform(values, indices.begin(), [&](float value) {
    // fmax() also replaces the NaN of a range that is too narrow or too wide for a double.
    const double position = std::fmax((transform(value) - origin) * factor, 0);
    return static_cast<std::uint8_t>(std::isnan(value) ? kColorCount
                                                       : std::min(position, kColorCount - 1.0));
  });
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = kRasterSize,
                  .height = kRasterSize,
                  .format = PNG_FORMAT_RGBA_COLORMAP,
                  .flags = PNG_IMAGE_FLAG_FAST,
                  .colormap_entries = palette.size()};
  std::string bytes(PNG_IMAGE_PNG_SIZE_MAX(image), '\0');
  png_alloc_size_t byte_count = bytes.size();
  if (png_image_write_to_memory(&image, bytes.data(), &byte_count, /*convert_to_8_bit=*/0,
                                indices.data(), /*row_stride=*/0, palette.data()) == 0) {
    return make_error(ErrorCode::internal, "cannot encode the PNG image: {}", image.message);
  }
  bytes.resize(byte_count);
  return bytes;
}

}  // namespace nearcut
