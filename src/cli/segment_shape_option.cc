#include "cli/segment_shape_option.h"

#include <sstream>

namespace nearcut {

Parameter make_segment_shape_option() {
  return {.name = "--segment-shape",
          .help =
              "Cells per segment along each axis (default: chosen from the grid); for a swath, "
              "pages and degrees",
          .value_name = "TIME,LAT,LON"};
}

Parameter make_quality_variable_option() {
  return {.name = "--quality-variable",
          .help =
              "The variable of one byte by which the others are stored in layers, so that a mask "
              "on its best levels reads fewer bytes (default: quality_level, if it exists)",
          .value_name = "NAME|none"};
}

Result<std::optional<BlockShape>> parse_segment_shape(const Arguments& arguments) {
  const std::optional<std::string> text = arguments.find_text("--segment-shape");
  if (!text) {
    return std::nullopt;
  }
  BlockShape shape;
  char first_separator = 0;
  char second_separator = 0;
  std::istringstream stream(*text);
  if (!(stream >> shape.time >> first_separator >> shape.lat >> second_separator >> shape.lon) ||
      first_separator != ',' || second_separator != ',' || !(stream >> std::ws).eof() ||
      std::min({shape.time, shape.lat, shape.lon}) < 1) {
    return make_error(ErrorCode::invalid_argument,
                      "--segment-shape='{}' is not three positive integers TIME,LAT,LON", *text);
  }
  return shape;
}

}  // namespace nearcut
