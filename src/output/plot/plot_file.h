#pragma once

#include "output/spooled_writer.h"

namespace nearcut {

/// Returns ErrorCode::invalid_argument unless one or two axes have several cells and the variables
/// fit in one image.
[[nodiscard]] Status check_plot_shape(const ResultDescription& description);

/// Writes a PNG image with one panel per variable: a line for one axis, a colour field for two.
/// Memory is proportional to one panel and the axis lengths. Requires check_plot_shape() to pass.
[[nodiscard]] Status write_plot_file(const ResultSpool& spool, const File& file);

}  // namespace nearcut
