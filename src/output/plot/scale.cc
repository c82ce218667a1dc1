#include "output/plot/scale.h"

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <optional>

namespace nearcut {
namespace {

constexpr double kSecondsPerMinute = 60;
constexpr double kSecondsPerMonth = 30 * kSecondsPerDay;
/// Larger magnitudes count as infinite, so that the span of a scale is finite.
constexpr double kMaxMagnitude = 1e300;

constexpr Color kMissingColor = {200, 200, 200};
/// Lightness increases monotonically, so the order is visible without colour vision.
constexpr auto kSequentialColors = std::to_array<Color>(
    {{60, 10, 90}, {62, 72, 140}, {42, 122, 145}, {36, 168, 130}, {124, 208, 80}, {252, 232, 40}});
constexpr auto kDivergingColors = std::to_array<Color>({{10, 50, 110},
                                                        {55, 130, 190},
                                                        {165, 205, 228},
                                                        {250, 250, 248},
                                                        {246, 180, 150},
                                                        {205, 80, 65},
                                                        {110, 5, 30}});

std::optional<double> find_step(double min_step, std::initializer_list<double> steps) {
  const auto* step = std::ranges::lower_bound(steps, min_step);
  return step == steps.end() ? std::nullopt : std::optional(*step);
}

double choose_decimal_step(double min_step) {
  const double unit = std::pow(10.0, std::floor(std::log10(min_step)));
  return unit * find_step(min_step / unit, {1, 2, 5}).value_or(10);
}

std::vector<double> list_multiples(double min, double max, double step) {
  std::vector<double> multiples;
  const double first_factor = std::ceil(min / step - 1e-6);
  for (int index = 0; index <= max / step + 1e-6 - first_factor; ++index) {
    multiples.push_back((first_factor + index) * step);
  }
  return multiples;
}

std::string format_number_label(double value, TickStyle style) {
  if (style != TickStyle::latitude && style != TickStyle::longitude) {
    return fmt::format("{:.8g}", value);
  }
  const double degrees = std::remainder(value, 360);
  std::string label = fmt::format("{:.8g}°", std::abs(degrees));
  if (degrees != 0 && std::abs(degrees) != 180) {
    label += (style == TickStyle::latitude ? "NS" : "EW")[degrees > 0 ? 0 : 1];
  }
  return label;
}

std::vector<PlotTick> choose_number_ticks(const PlotScale& scale, double min_step) {
  double step = choose_decimal_step(min_step);
  if (scale.tick_style == TickStyle::integer) {
    step = std::max(step, 1.0);
  } else if (scale.tick_style != TickStyle::number && min_step > 10) {
    step = find_step(min_step, {15, 20, 30, 60}).value_or(90);
  }
  std::vector<PlotTick> ticks;
  for (const double value : list_multiples(scale.min, scale.max, step)) {
    ticks.push_back({value, format_number_label(value, scale.tick_style)});
  }
  return ticks;
}

std::vector<PlotTick> choose_month_ticks(const PlotScale& scale, double min_month_count) {
  const double step = find_step(min_month_count, {1, 2, 3, 6, 12})
                          .value_or(12 * choose_decimal_step(min_month_count / 12));
  std::vector<PlotTick> ticks;
  for (const double month_index :
       list_multiples(12.0 * to_date_time(scale.calendar, scale.min).year,
                      12.0 * (to_date_time(scale.calendar, scale.max).year + 1), step)) {
    const auto year = static_cast<int>(std::floor(month_index / 12));
    const int month = static_cast<int>(month_index - 12.0 * year) + 1;
    const double value = to_time_value(scale.calendar, {.year = year, .month = month});
    if (scale.min <= value && value <= scale.max) {
      ticks.push_back({value, step < 12 ? fmt::format("{:04}-{:02}", year, month)
                                        : fmt::format("{:04}", year)});
    }
  }
  return ticks;
}

std::vector<PlotTick> choose_time_ticks(const PlotScale& scale, double min_step) {
  const auto day_count = find_step(min_step / kSecondsPerDay, {1, 2, 5, 10, 15});
  if (!day_count) {
    return choose_month_ticks(scale, min_step / kSecondsPerMonth);
  }
  const auto minute_count = find_step(min_step / kSecondsPerMinute, {1, 5, 15, 60, 180, 360, 720});
  const double step =
      minute_count ? *minute_count * kSecondsPerMinute : *day_count * kSecondsPerDay;
  std::vector<PlotTick> ticks;
  for (const double value : list_multiples(scale.min, scale.max, step)) {
    const DateTime date = to_date_time(scale.calendar, value);
    const auto minute = static_cast<int>(date.second_of_day / kSecondsPerMinute);
    ticks.push_back({value, minute == 0
                                ? fmt::format("{:04}-{:02}-{:02}", date.year, date.month, date.day)
                                : fmt::format("{:02}:{:02}", minute / 60, minute % 60)});
  }
  return ticks;
}

}  // namespace

double PlotScale::get_fraction(double value) const {
  return (is_reversed ? max - value : value - min) / (max - min);
}

double PlotScale::get_value(double fraction) const {
  return std::lerp(min, max, is_reversed ? 1 - fraction : fraction);
}

std::vector<PlotTick> choose_ticks(const PlotScale& scale, int max_count) {
  const double min_step = (scale.max - scale.min) / max_count;
  return scale.tick_style == TickStyle::time ? choose_time_ticks(scale, min_step)
                                             : choose_number_ticks(scale, min_step);
}

PlotScale fit_scale(std::span<const double> values) {
  PlotScale scale{.min = kMaxMagnitude, .max = -kMaxMagnitude};
  for (const double value : values) {
    if (std::abs(value) < kMaxMagnitude) {
      scale.min = std::min(scale.min, value);
      scale.max = std::max(scale.max, value);
    }
  }
  const double magnitude = std::max(-scale.min, scale.max);
  if (magnitude < 1 / kMaxMagnitude) {
    return {};
  }
  if (scale.max - scale.min < magnitude * 1e-12) {
    scale.min -= magnitude / 100;
    scale.max += magnitude / 100;
  }
  return scale;
}

Color ColorScale::get_color(double value) const {
  if (std::isnan(value)) {
    return kMissingColor;
  }
  const auto colors = is_diverging ? std::span<const Color>(kDivergingColors)
                                   : std::span<const Color>(kSequentialColors);
  const double position =
      std::clamp(scale.get_fraction(value), 0.0, 1.0) * static_cast<double>(colors.size() - 1);
  const std::size_t index = std::min(static_cast<std::size_t>(position), colors.size() - 2);
  Color color;
  for (std::size_t channel = 0; channel < color.size(); ++channel) {
    color[channel] = static_cast<std::uint8_t>(std::lerp(
        colors[index][channel], colors[index + 1][channel], position - static_cast<double>(index)));
  }
  return color;
}

ColorScale fit_color_scale(std::span<const double> values) {
  const PlotScale scale = fit_scale(values);
  const double magnitude = std::max(-scale.min, scale.max);
  if (std::min(-scale.min, scale.max) > magnitude / 5) {
    return {.scale = {.min = -magnitude, .max = magnitude}, .is_diverging = true};
  }
  return {.scale = scale};
}

}  // namespace nearcut
