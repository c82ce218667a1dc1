#include "output/plot/plot_file.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/text.h"
#include "output/plot/canvas.h"
#include "output/plot/plot_axis.h"
#include "output/plot/png_writer.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPanelCount = 16;

// Lengths are in pixels.
constexpr int kMaxPlotWidth = 960;
constexpr int kMinPlotWidth = 400;
constexpr int kMaxPlotHeight = 600;
constexpr int kMinPlotHeight = 190;
constexpr int kSeriesPlotHeight = 380;
constexpr int kLeftMargin = 116;
constexpr int kTopMargin = 66;
constexpr int kBottomMargin = 62;
constexpr int kSeriesRightMargin = 50;
constexpr int kFieldRightMargin = 150;
constexpr int kTitleInset = 16;
constexpr int kColorBarWidth = 20;
constexpr int kTickLength = 5;
constexpr int kHorizontalTickSpacing = 96;
constexpr int kVerticalTickSpacing = 40;
constexpr std::size_t kMaxMarkerCount = 100;

constexpr Color kLineColor = {25, 100, 175};
constexpr Color kGridColor = {232, 232, 232};

int get_x(const PixelRectangle& area, const PlotScale& scale, double value) {
  return area.left + static_cast<int>(std::lround(scale.get_fraction(value) * (area.width - 1)));
}

int get_y(const PixelRectangle& area, const PlotScale& scale, double value) {
  return area.top +
         static_cast<int>(std::lround((1 - scale.get_fraction(value)) * (area.height - 1)));
}

void draw_axes(Canvas& canvas, const PixelRectangle& area, const PlotScale& x_scale,
               const PlotScale& y_scale) {
  for (const PlotTick& tick : choose_ticks(x_scale, area.width / kHorizontalTickSpacing)) {
    const int x = get_x(area, x_scale, tick.value);
    canvas.fill_rectangle({x, area.top, 1, area.height}, kGridColor);
    canvas.fill_rectangle({x, area.get_bottom(), 1, kTickLength}, kTextColor);
    canvas.draw_text(x, area.get_bottom() + 3 * kTickLength, tick.label, {.anchor_fraction = 0.5});
  }
  for (const PlotTick& tick : choose_ticks(y_scale, area.height / kVerticalTickSpacing)) {
    const int y = get_y(area, y_scale, tick.value);
    canvas.fill_rectangle({area.left, y, area.width, 1}, kGridColor);
    canvas.fill_rectangle({area.left - kTickLength, y, kTickLength, 1}, kTextColor);
    canvas.draw_text(area.left - 2 * kTickLength, y, tick.label, {.anchor_fraction = 1});
  }
  canvas.draw_border(area, kTextColor);
  canvas.draw_text(area.left + area.width / 2, area.get_bottom() + kBottomMargin * 2 / 3,
                   x_scale.title, {.anchor_fraction = 0.5, .max_length = area.width});
  canvas.draw_text(kTitleInset, area.top + area.height / 2, y_scale.title,
                   {.anchor_fraction = 0.5, .is_vertical = true, .max_length = area.height});
}

void draw_color_bar(Canvas& canvas, const PixelRectangle& area, const ColorScale& colors) {
  const PixelRectangle bar{area.get_right() + kColorBarWidth, area.top, kColorBarWidth,
                           area.height};
  for (int row = 0; row < bar.height; ++row) {
    canvas.fill_rectangle({bar.left, bar.top + row, bar.width, 1},
                          colors.get_color(colors.scale.get_value(1 - (row + 0.5) / bar.height)));
  }
  canvas.draw_border(bar, kTextColor);
  for (const PlotTick& tick : choose_ticks(colors.scale, bar.height / kVerticalTickSpacing)) {
    const int y = get_y(bar, colors.scale, tick.value);
    canvas.fill_rectangle({bar.get_right(), y, kTickLength, 1}, kTextColor);
    canvas.draw_text(bar.get_right() + 2 * kTickLength, y, tick.label, {});
  }
  canvas.draw_text(area.get_right() + kFieldRightMargin - kTitleInset, area.top + area.height / 2,
                   colors.scale.title,
                   {.anchor_fraction = 0.5,
                    .is_vertical = true,
                    .max_length = area.height + kTopMargin * 3 / 2});
}

void label_value_scale(PlotScale& scale, const ResultVariable& variable) {
  scale.title = format_variable_label(variable);
  scale.tick_style = is_floating_point(variable.type) ? TickStyle::number : TickStyle::integer;
}

/// Connects consecutive points, and marks them if they are few or have no valid neighbour.
void draw_polyline(Canvas& canvas,
                   const std::vector<std::optional<std::array<double, 2>>>& points) {
  for (std::size_t index = 0; index < points.size(); ++index) {
    if (!points[index]) {
      continue;
    }
    const bool has_previous = index > 0 && points[index - 1];
    const bool has_next = index + 1 < points.size() && points[index + 1];
    if (has_next) {
      canvas.draw_line(*points[index], *points[index + 1], /*thickness=*/1.6, kLineColor);
    }
    if (points.size() <= kMaxMarkerCount || (!has_previous && !has_next)) {
      canvas.draw_line(*points[index], *points[index], /*thickness=*/5, kLineColor);
    }
  }
}

/// A profile over levels has its values on the horizontal axis.
Status draw_series(Canvas& canvas, const PixelRectangle& area, const PlotAxis& axis,
                   const ResultSpool& spool, std::size_t variable_index) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> values,
                           spool.read_values(variable_index, {0, std::ssize(axis.centers)}));
  const PlotScale tight_scale = fit_scale(values);
  PlotScale value_scale{.min = tight_scale.get_value(-0.05), .max = tight_scale.get_value(1.05)};
  label_value_scale(value_scale, spool.get_description().variables[variable_index]);
  const bool is_profile = spool.get_description().axes[axis.axis_index].name == "level";
  draw_axes(canvas, area, is_profile ? value_scale : axis.scale,
            is_profile ? axis.scale : value_scale);

  std::vector<std::optional<std::array<double, 2>>> points(values.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double axis_fraction = axis.scale.get_fraction(axis.centers[index]);
    const double value_fraction = value_scale.get_fraction(values[index]);
    if (value_fraction >= 0 && value_fraction <= 1) {
      points[index] = {
          area.left + (is_profile ? value_fraction : axis_fraction) * area.width,
          area.get_bottom() - (is_profile ? axis_fraction : value_fraction) * area.height};
    }
  }
  draw_polyline(canvas, points);
  return {};
}

/// Returns, for each of `column_ranges`, the mean of the valid values in `rows`, or NaN.
Result<std::vector<double>> average_rows(const ResultSpool& spool, std::size_t variable_index,
                                         IndexRange rows, std::int64_t row_length,
                                         const std::vector<IndexRange>& column_ranges) {
  std::vector<double> sums(column_ranges.size());
  std::vector<double> counts(column_ranges.size());
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    NEARCUT_ASSIGN_OR_RETURN(
        const std::vector<double> values,
        spool.read_values(variable_index, {row * row_length, (row + 1) * row_length}));
    for (std::size_t index = 0; index < sums.size(); ++index) {
      const IndexRange columns = column_ranges[index];
      double sum = 0;
      std::int64_t count = 0;
      for (const double value : std::span(values).subspan(columns.begin, columns.size())) {
        sum += std::isnan(value) ? 0 : value;
        count += std::isnan(value) ? 0 : 1;
      }
      sums[index] += sum;
      counts[index] += static_cast<double>(count);
    }
  }
  std::ranges::transform(sums, counts, sums.begin(), [](double sum, double count) {
    return count > 0 ? sum / count : std::numeric_limits<double>::quiet_NaN();
  });
  return sums;
}

/// Returns the mean of the cells in each pixel of `area`, row by row from the bottom.
Result<std::vector<double>> resample_field(const PixelRectangle& area, const PlotAxis& x_axis,
                                           const PlotAxis& y_axis, const ResultSpool& spool,
                                           std::size_t variable_index) {
  const bool is_transposed = x_axis.axis_index < y_axis.axis_index;
  const PlotAxis& outer_axis = is_transposed ? x_axis : y_axis;
  const PlotAxis& inner_axis = is_transposed ? y_axis : x_axis;
  const int outer_count = is_transposed ? area.width : area.height;
  const int inner_count = is_transposed ? area.height : area.width;
  std::vector<IndexRange> column_ranges(inner_count);
  for (int inner = 0; inner < inner_count; ++inner) {
    column_ranges[inner] = inner_axis.get_pixel_cells(inner, inner_count);
  }
  std::vector<double> pixels(static_cast<std::size_t>(area.width) * area.height);
  for (int outer = 0; outer < outer_count; ++outer) {
    NEARCUT_ASSIGN_OR_RETURN(
        const std::vector<double> means,
        average_rows(spool, variable_index, outer_axis.get_pixel_cells(outer, outer_count),
                     std::ssize(inner_axis.centers), column_ranges));
    for (int inner = 0; inner < inner_count; ++inner) {
      pixels[is_transposed ? inner * area.width + outer : outer * area.width + inner] =
          means[inner];
    }
  }
  return pixels;
}

Status draw_field(Canvas& canvas, const PixelRectangle& area, const PlotAxis& x_axis,
                  const PlotAxis& y_axis, const ResultSpool& spool, std::size_t variable_index) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> pixels,
                           resample_field(area, x_axis, y_axis, spool, variable_index));
  ColorScale colors = fit_color_scale(pixels);
  label_value_scale(colors.scale, spool.get_description().variables[variable_index]);
  draw_axes(canvas, area, x_axis.scale, y_axis.scale);
  for (int index = 0; index < std::ssize(pixels); ++index) {
    canvas.blend_pixel(area.left + index % area.width, area.get_bottom() - 1 - index / area.width,
                       colors.get_color(pixels[index]));
  }
  draw_color_bar(canvas, area, colors);
  return {};
}

/// Returns the axes of several cells, the horizontal one first. Time is horizontal, except against
/// longitude, as is usual in Hovmöller diagrams.
std::vector<PlotAxis> choose_plot_axes(const ResultDescription& description) {
  std::vector<PlotAxis> axes;
  for (const std::size_t axis_index : {kLonAxis, kTimeAxis, kLatAxis, kLevelAxis}) {
    if (description.axes[axis_index].size() > 1) {
      axes.push_back(make_plot_axis(description, axis_index));
    }
  }
  return axes;
}

/// Returns the area of the first panel. A map has square degrees, or metres, unless it is very
/// narrow.
PixelRectangle choose_plot_area(const std::vector<PlotAxis>& axes, bool is_native) {
  PixelRectangle area{kLeftMargin, kTopMargin, kMaxPlotWidth,
                      axes.size() == 1 ? kSeriesPlotHeight : kMaxPlotHeight};
  const PlotScale& x_scale = axes.front().scale;
  const PlotScale& y_scale = axes.back().scale;
  if (axes.front().axis_index == kLonAxis && axes.back().axis_index == kLatAxis &&
      (is_native || y_scale.tick_style == TickStyle::latitude)) {
    const double aspect_ratio = (x_scale.max - x_scale.min) / (y_scale.max - y_scale.min);
    area.width = static_cast<int>(
        std::clamp<double>(kMaxPlotHeight * aspect_ratio, kMinPlotWidth, kMaxPlotWidth));
    area.height = static_cast<int>(
        std::clamp<double>(kMaxPlotWidth / aspect_ratio, kMinPlotHeight, kMaxPlotHeight));
  }
  return area;
}

}  // namespace

Status check_plot_shape(const ResultDescription& description) {
  std::vector<std::string> sizes;
  for (const ResultAxis& axis : description.axes) {
    if (axis.size() > 1) {
      sizes.push_back(fmt::format("{}={}", axis.name, axis.size()));
    }
  }
  if (sizes.empty() || sizes.size() > 2) {
    return make_error(ErrorCode::invalid_argument,
                      "a PNG output shows one or two dimensions, but the result has {}; change the "
                      "selection or the reductions, or write .nc, .zarr or .csv",
                      sizes.empty() ? "a single cell" : join_names(sizes));
  }
  if (description.variables.size() > kMaxPanelCount) {
    return make_error(ErrorCode::invalid_argument,
                      "a PNG output shows at most {} variables, but the result has {}",
                      kMaxPanelCount, description.variables.size());
  }
  return {};
}

Status write_plot_file(const ResultSpool& spool, const File& file) {
  const ResultDescription& description = spool.get_description();
  const std::vector<PlotAxis> axes = choose_plot_axes(description);
  const bool is_series = axes.size() == 1;
  const PixelRectangle area = choose_plot_area(axes, description.native_grid.has_value());
  const int image_width = area.get_right() + (is_series ? kSeriesRightMargin : kFieldRightMargin);
  const int panel_height = area.get_bottom() + kBottomMargin;
  const int title_length = image_width - area.left - 3 * kTitleInset;
  const auto draw_panel = [&](int index, Canvas& canvas) {
    canvas.draw_text(area.left, area.top - kTopMargin * 5 / 8,
                     format_variable_title(description.variables[index]),
                     {.pixel_height = 20, .max_length = title_length});
    canvas.draw_text(area.left, area.top - kTopMargin / 4, format_plot_subtitle(description),
                     {.max_length = title_length});
    return is_series ? draw_series(canvas, area, axes[0], spool, index)
                     : draw_field(canvas, area, axes[0], axes[1], spool, index);
  };
  return write_png_panels(file, image_width, panel_height,
                          static_cast<int>(description.variables.size()), draw_panel);
}

}  // namespace nearcut
