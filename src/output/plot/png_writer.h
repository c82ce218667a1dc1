#pragma once

#include <functional>

#include "base/file.h"
#include "output/plot/canvas.h"

namespace nearcut {

/// Writes a PNG image of `panel_count` panels, one below the other, with only one in memory.
/// `draw_panel` gets the index of each and a blank canvas of `width` x `panel_height` pixels.
[[nodiscard]] Status write_png_panels(const File& file, int width, int panel_height,
                                      int panel_count,
                                      const std::function<Status(int, Canvas&)>& draw_panel);

}  // namespace nearcut
