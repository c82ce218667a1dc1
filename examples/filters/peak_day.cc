// Finds the day on which each cell's time series is largest.

#include <array>
#include <cmath>
#include <nearcut/filter.hpp>

struct PeakDay : nearcut::plugin::FilterDefaults {
  static constexpr const char* kName = "peak_day";
  static constexpr const char* kDescription = "Days from the first step to the maximum";
  static constexpr std::uint32_t kAlong = NEARCUT_ALONG_TIME;
  static constexpr std::uint32_t kUsedCoordinates = NEARCUT_USES_TIME;
  static constexpr std::array kOutputs = {nearcut_output{"peak_day", "day of the maximum", "day"}};

  static void process(const nearcut::plugin::Block& block) {
    constexpr double kSecondsPerDay = 86400;
    for (std::int64_t cell = 0; cell < block.row_count; ++cell) {
      const double* series = block.get_input_row(0, cell);
      double maximum = -INFINITY;
      double peak_time = NAN;
      for (std::int64_t step = 0; step < block.column_count; ++step) {
        if (series[step] > maximum) {
          maximum = series[step];
          peak_time = block.coordinates[step];
        }
      }
      *block.get_output_row(0, cell) = (peak_time - block.coordinates[0]) / kSecondsPerDay;
    }
  }
};

NEARCUT_EXPORT_FILTER(PeakDay)
