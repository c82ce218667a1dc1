#include "storage/synthetic_field.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/mix_bits.h"
#include "base/simd_target.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/synthetic_field.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// All arithmetic is on integers, so the values do not depend on the processor. Benchmarks compare
// versions on these values: do not change them. journal/design/synthetic-data.md has the
// calibration.

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

/// Noise is a sum of octaves, whose lattice points are 64, 16 and 4 cells apart.
constexpr int kCoarsestShift = 6;
using OctaveAmplitudes = std::array<std::int32_t, 3>;

constexpr OctaveAmplitudes kCloudAmplitudes = {900, 560, 400};
/// In hundredths of a kelvin, like the other temperatures.
constexpr OctaveAmplitudes kEddyAmplitudes = {120, 50, 20};
/// The lattice points of the land are 22.5, 5.6 and 1.4 degrees apart.
constexpr OctaveAmplitudes kLandAmplitudes = {1000, 400, 120};
/// A cell is cloudy above this cloudiness. Its quality level rises by 1 per step below it.
constexpr std::int32_t kCloudThreshold = 230;
constexpr int kQualityStepShift = 7;
constexpr std::int32_t kLandThreshold = 330;
/// Fixed-point fractions of a period or of the latitude range have this denominator.
constexpr std::int64_t kUnit = 1 << 16;

enum class Layer : std::uint8_t { land, cloud, eddy, speckle };

std::uint64_t get_layer_key(std::uint64_t seed, Layer layer, std::int64_t day) {
  return mix_bits(mix_bits(mix_bits(seed, 1), static_cast<std::uint64_t>(layer)), day);
}

/// Interpolates at `position` modulo 2^shift.
std::int32_t interpolate_linearly(std::int32_t first, std::int32_t second, std::int64_t position,
                                  int shift) {
  return first +
         static_cast<std::int32_t>((second - first) * (position & ((1 << shift) - 1)) >> shift);
}

/// Random values within +-amplitude on a lattice with a spacing of 2^shift, interpolated to row
/// `y`.
class LatticeRow {
 public:
  LatticeRow(std::uint64_t key, std::int64_t y, int shift, std::int32_t amplitude)
      : lower_key_(mix_bits(mix_bits(key, shift), y >> shift)),
        upper_key_(mix_bits(mix_bits(key, shift), (y >> shift) + 1)),
        upper_weight_(interpolate_linearly(0, amplitude, y, shift)),
        lower_weight_(amplitude - upper_weight_) {}

  [[nodiscard]] std::int32_t get_value(std::int64_t lattice_x) const {
    return (static_cast<std::int16_t>(mix_bits(lower_key_, lattice_x) >> 48) * lower_weight_ +
            static_cast<std::int16_t>(mix_bits(upper_key_, lattice_x) >> 48) * upper_weight_) >>
           15;
  }

 private:
  std::uint64_t lower_key_;
  std::uint64_t upper_key_;
  std::int32_t upper_weight_;
  std::int32_t lower_weight_;
};

/// Values at evenly spaced points of a row, which are refined until there is one per cell.
class SampledRow {
 public:
  explicit SampledRow(std::int64_t width)
      : values_(width + (2 << kCoarsestShift) + 1), refined_(values_.size()) {}

  /// Starts with zeros at the points, 2^shift cells apart, that enclose `columns`.
  void reset_points(IndexRange columns, int shift) {
    columns_ = columns;
    shift_ = shift;
    points_ = {columns.begin >> shift, ((columns.end - 1) >> shift) + 2};
    std::fill_n(values_.begin(), points_.size(), 0);
  }

  /// Adds get_value(x) to each point, whose column is x * 2^shift.
  template <typename Function>
  void add_values(const Function& get_value) {
    std::int32_t* values = values_.data();
    const IndexRange points = points_;
#pragma omp simd
    for (std::int64_t x = points.begin; x < points.end; ++x) {
      values[x - points.begin] += get_value(x);
    }
  }

  /// Makes the points four times as dense.
  void refine_points() {
    const std::int64_t interval_count = points_.size() - 1;
    const std::int32_t* values = values_.data();
    std::int32_t* refined = refined_.data();
#pragma omp simd simdlen(8)
    for (std::int64_t index = 0; index < interval_count; ++index) {
      const std::int32_t first = values[index];
      const std::int32_t difference = values[index + 1] - first;
      refined[4 * index] = first;
      refined[4 * index + 1] = first + (difference >> 2);
      refined[4 * index + 2] = first + (difference >> 1);
      refined[4 * index + 3] = first + (3 * difference >> 2);
    }
    refined[4 * interval_count] = values[interval_count];
    values_.swap(refined_);
    points_ = {4 * points_.begin, 4 * (points_.end - 1) + 1};
    shift_ -= 2;
  }

  /// Returns one value per column.
  const std::int32_t* finish_row() {
    while (shift_ > 0) {
      refine_points();
    }
    return &values_[columns_.begin - points_.begin];
  }

 private:
  std::vector<std::int32_t> values_;
  std::vector<std::int32_t> refined_;
  IndexRange columns_;
  IndexRange points_;
  int shift_ = 0;
};

const std::int32_t* sample_noise(std::uint64_t key, const OctaveAmplitudes& amplitudes,
                                 std::int64_t row, IndexRange columns, SampledRow& samples) {
  int shift = kCoarsestShift;
  samples.reset_points(columns, shift);
  for (const std::int32_t amplitude : amplitudes) {
    const LatticeRow lattice(key, row, shift, amplitude);
    samples.add_values([lattice](std::int64_t x) { return lattice.get_value(x); });
    samples.refine_points();
    shift -= 2;
  }
  return samples.finish_row();
}

/// Returns the position of a cell's centre, with kUnit per 180 degrees.
std::int64_t get_angle(std::int64_t index, std::int64_t lat_count) {
  return (2 * index + 1) * (kUnit / 2) / lat_count;
}

/// Raises Antarctica and lowers the Pacific, so that the usual equatorial boxes are ocean.
std::int32_t get_base_elevation(std::int64_t x, std::int64_t y) {
  const std::int64_t pacific_distance =
      std::abs((x + kUnit - kUnit / 8) % (2 * kUnit) - kUnit) + std::abs(y - kUnit / 2);
  return static_cast<std::int32_t>(std::max<std::int64_t>(kUnit / 8 - y, 0) / 4 -
                                   std::max<std::int64_t>(kUnit * 3 / 8 - pacific_distance, 0) / 8);
}

/// The continents are the same for every seed and resolution.
const std::int32_t* sample_elevation(std::int64_t lat_count, std::int64_t row, IndexRange columns,
                                     SampledRow& samples) {
  const int sample_shift = lat_count >= 1440 ? 4 : lat_count >= 360 ? 2 : 0;
  const std::int64_t y = get_angle(row, lat_count);
  samples.reset_points(columns, sample_shift);
  samples.add_values([&](std::int64_t point) {
    return get_base_elevation(get_angle(point << sample_shift, lat_count), y);
  });
  int shift = 13;
  for (const std::int32_t amplitude : kLandAmplitudes) {
    const LatticeRow lattice(get_layer_key(/*seed=*/0, Layer::land, /*day=*/0), y, shift,
                             amplitude);
    const std::int64_t period_mask = (2 * kUnit >> shift) - 1;
    samples.add_values([&](std::int64_t point) {
      const std::int64_t x = get_angle(point << sample_shift, lat_count);
      return interpolate_linearly(lattice.get_value(x >> shift & period_mask),
                                  lattice.get_value(((x >> shift) + 1) & period_mask), x, shift);
    });
    shift -= 2;
  }
  return samples.finish_row();
}

/// Approximates kUnit * sin(2 pi * position / period) by parabolas.
std::int64_t compute_wave(std::int64_t position, std::int64_t period) {
  const std::int64_t phase = kUnit - 2 * kUnit * (position % period) / period;
  return 4 * phase * (kUnit - std::abs(phase)) / kUnit;
}

/// Returns the zonal mean above 0 degrees Celsius: a warm equator, the seasons, and an equatorial
/// oscillation of about four years.
std::int32_t get_zonal_temperature(std::int64_t lat_count, std::int64_t row, std::int64_t day) {
  const std::int64_t latitude = 2 * get_angle(row, lat_count) - kUnit;
  const std::int64_t parabola = kUnit - latitude * latitude / kUnit;
  const std::int64_t warmth = parabola * parabola / kUnit * parabola / kUnit;
  // A year has 1461 quarter days, and the northern warm season begins 220 days before it ends.
  const std::int64_t season =
      compute_wave(4 * (day + 220), 1461) * latitude / kUnit * parabola / kUnit;
  const std::int64_t equatorial_weight = std::max<std::int64_t>(kUnit - 5 * std::abs(latitude), 0);
  const std::int64_t oscillation = compute_wave(day, 1400) * equatorial_weight / kUnit;
  return static_cast<std::int32_t>((2850 * warmth + 900 * season + 150 * oscillation) / kUnit);
}

/// Generates rows of one field.
class RowGenerator {
 public:
  RowGenerator(const SyntheticField& field, std::int64_t width)
      : field_(field), elevation_(width), clouds_(width), eddies_(width) {}

  void generate_row(std::int64_t day, std::int64_t row, IndexRange columns, std::int16_t* sst,
                    std::int8_t* quality_level) {
    const auto* elevation = sample_elevation(field_.lat_count, row, columns, elevation_);
    const auto* clouds = sample_noise(get_layer_key(field_.seed, Layer::cloud, day),
                                      kCloudAmplitudes, row, columns, clouds_);
    // Eddies drift west by one cell in two days.
    const auto* eddies =
        sample_noise(get_layer_key(field_.seed, Layer::eddy, 0), kEddyAmplitudes, row,
                     {columns.begin + day / 2, columns.end + day / 2}, eddies_);
    const std::int32_t zonal_temperature = get_zonal_temperature(field_.lat_count, row, day);
    const std::uint64_t speckle_key =
        mix_bits(get_layer_key(field_.seed, Layer::speckle, day), row);
    const std::int64_t width = columns.size();
#pragma omp simd
    for (std::int64_t index = 0; index < width; ++index) {
      const std::uint64_t speckle = mix_bits(speckle_key, columns.begin + index);
      const std::int32_t cloudiness =
          clouds[index] + (static_cast<std::int8_t>(speckle >> 56) >> 3);
      const std::int32_t clearness = 2 + ((kCloudThreshold - cloudiness) >> kQualityStepShift);
      const std::int32_t quality = HWY_MIN(HWY_MAX(clearness, 1), 5);
      // Cells near clouds read too cold.
      const std::int32_t temperature = zonal_temperature + eddies[index] - 15 * (5 - quality) +
                                       (static_cast<std::int8_t>(speckle >> 48) >> 3);
      const std::int32_t level =
          elevation[index] > kLandThreshold ? kSyntheticQualityFill : quality;
      // A mask instead of a branch, which cloud edges make unpredictable.
      const std::int32_t valid_mask = (1 - level) >> 31;
      sst[index] =
          static_cast<std::int16_t>((temperature & valid_mask) | (kSyntheticSstFill & ~valid_mask));
      quality_level[index] = static_cast<std::int8_t>(level);
    }
  }

 private:
  SyntheticField field_;
  SampledRow elevation_;
  SampledRow clouds_;
  SampledRow eddies_;
};

}  // namespace

void generate_synthetic_cells(const SyntheticField& field, const Region& region, std::int16_t* sst,
                              std::int8_t* quality_level) {
  RowGenerator generator(field, region.lon.size());
  for (std::int64_t day = region.time.begin; day < region.time.end; ++day) {
    for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
      generator.generate_row(day, row, region.lon, sst, quality_level);
      sst += region.lon.size();
      quality_level += region.lon.size();
    }
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void generate_synthetic_cells(const SyntheticField& field, const Region& region, std::int16_t* sst,
                              std::int8_t* quality_level) {
  NEARCUT_DISPATCH(generate_synthetic_cells)(field, region, sst, quality_level);
}

}  // namespace nearcut
#endif
