#include "output/plot/scale.h"

#include <gmock/gmock.h>

#include <cmath>

namespace nearcut {
namespace {

using testing::ElementsAre;

std::vector<std::string> list_tick_labels(const PlotScale& scale) {
  std::vector<std::string> labels;
  for (const PlotTick& tick : choose_ticks(scale, /*max_count=*/4)) {
    labels.push_back(tick.label);
  }
  return labels;
}

TEST(PlotScaleTest, LabelsRoundValues) {
  EXPECT_THAT(list_tick_labels({.min = -0.05, .max = 0.31}), ElementsAre("0", "0.1", "0.2", "0.3"));
  EXPECT_THAT(list_tick_labels({.min = 125, .max = 235, .tick_style = TickStyle::longitude}),
              ElementsAre("150°E", "180°", "150°W"));
  EXPECT_THAT(list_tick_labels({.max = 350 * kSecondsPerDay,
                                .tick_style = TickStyle::time,
                                .calendar = Calendar::day_360}),
              ElementsAre("1970-01", "1970-04", "1970-07", "1970-10"));
}

TEST(PlotScaleTest, FitsDegenerateValues) {
  for (const double value : {0.0, -3.0, 1e-320, 1e308, std::nan(""), HUGE_VAL}) {
    const ColorScale colors = fit_color_scale(std::vector{value, value});
    EXPECT_LT(colors.scale.min, colors.scale.max) << value;
    EXPECT_FALSE(list_tick_labels(colors.scale).empty()) << value;
  }
}

}  // namespace
}  // namespace nearcut
