#include "sources/swath/synthetic_granules.h"

#include <complex>
#include <numbers>

#include "base/mix_bits.h"

namespace nearcut {
namespace {

using std::numbers::pi;

constexpr double kEarthRadiusKilometres = 6371;
constexpr double kAltitudeKilometres = 705;
constexpr double kInclination = 98.2 * pi / 180;
constexpr double kOrbitSeconds = 5933;
constexpr double kMaxScanAngle = 55 * pi / 180;
/// The rows of one scan. They diverge away from nadir, so consecutive scans overlap there.
constexpr std::int64_t kDetectorCount = 10;

constexpr double kMinResolution = 0.005;
constexpr double kMaxResolution = 2;
constexpr std::int64_t kMaxGranuleCount = 200'000;
constexpr std::int64_t kChunkRowCount = 128;
constexpr std::int16_t kFillValue = -32768;

/// A point of the unit sphere.
struct Direction {
  double x = 0;
  double y = 0;
  double z = 0;
};

struct Scanner {
  std::uint64_t seed = 0;
  std::int64_t granule_seconds = 0;
  std::int64_t row_count = 0;
  std::int64_t column_count = 0;

  [[nodiscard]] double get_row_seconds() const {
    return static_cast<double>(granule_seconds) / static_cast<double>(row_count);
  }
  /// Returns the seconds from the start of a granule to the scan of `row`.
  [[nodiscard]] double get_scan_seconds(std::int64_t row) const {
    return static_cast<double>(row - row % kDetectorCount) * get_row_seconds();
  }
};

/// Returns a number from -1 to 1.
double draw_number(std::uint64_t key, std::uint64_t index) {
  return static_cast<double>(mix_bits(mix_bits(1, key), index) >> 11) * 0x1p-52 - 1;
}

/// A sum of plane waves with a standard deviation of about 1.
class WaveField {
 public:
  WaveField(std::uint64_t key, std::initializer_list<double> frequencies) {
    for (std::uint64_t index = 0; const double frequency : frequencies) {
      for (int count = 0; count < 2; ++count, index += 4) {
        waves_.push_back({frequency * draw_number(key, index),
                          frequency * draw_number(key, index + 1),
                          frequency * draw_number(key, index + 2), draw_number(key, index + 3)});
      }
    }
  }

  [[nodiscard]] double evaluate(const Direction& point) const {
    // Makes each phase positive, so that truncation rounds it down.
    constexpr double kPhaseOffset = 4096;
    double sum = 0;
    for (const auto& [x, y, z, offset] : waves_) {
      const double phase = kPhaseOffset + offset + x * point.x + y * point.y + z * point.z;
      const double centred =
          2 * (phase - static_cast<double>(static_cast<std::int64_t>(phase))) - 1;
      sum += centred * (1 - std::abs(centred));
    }
    return sum * std::sqrt(30 / static_cast<double>(waves_.size()));
  }

 private:
  std::vector<std::array<double, 4>> waves_;
};

/// Computes the pixels of one granule.
class GranuleModel {
 public:
  GranuleModel(const Scanner& scanner, std::int64_t start_seconds)
      : scanner_(scanner),
        start_seconds_(start_seconds),
        clouds_(mix_bits(scanner.seed, start_seconds / (std::int64_t{6} * 3600)),
                {2, 5, 13, 37, 101}) {
    constexpr double kOrbitRadius = kEarthRadiusKilometres + kAltitudeKilometres;
    for (std::int64_t column = 0; column < scanner.column_count; ++column) {
      const double angle =
          kMaxScanAngle *
          (2 * static_cast<double>(column) / static_cast<double>(scanner.column_count - 1) - 1);
      const double across =
          std::asin(kOrbitRadius / kEarthRadiusKilometres * std::sin(angle)) - angle;
      const double distance =
          (kOrbitRadius - kEarthRadiusKilometres * std::cos(across)) / std::cos(angle);
      columns_.push_back({std::cos(across), std::sin(across), distance / kAltitudeKilometres});
    }
  }

  /// Calls `compute_value(row, column, point)` for the pixels of a chunk, and stores its results.
  template <typename T, typename Function>
  void write_chunk(std::int64_t first_row, T* values, const Function& compute_value) const {
    const double row_angle = 2 * pi * scanner_.get_row_seconds() / kOrbitSeconds;
    for (std::int64_t row = first_row;
         row < std::min(first_row + kChunkRowCount, scanner_.row_count); ++row) {
      const double seconds = static_cast<double>(start_seconds_) + scanner_.get_scan_seconds(row);
      const std::complex orbit = std::polar(1.0, 2 * pi * seconds / kOrbitSeconds);
      const std::complex rotation = std::polar(1.0, -2 * pi * seconds / kSecondsPerDay);
      const double detector =
          static_cast<double>(row % kDetectorCount) - (kDetectorCount - 1) / 2.0;
      for (std::int64_t column = 0; column < scanner_.column_count; ++column) {
        const auto& [cosine, sine, magnification] = columns_[column];
        // A rotation by about `shift` that needs no trigonometry.
        const double shift = detector * magnification * row_angle;
        const std::complex along =
            orbit * std::complex(1 - shift * shift / 4, shift) * (cosine / (1 + shift * shift / 4));
        const std::complex equatorial =
            rotation * std::complex(along.real(), along.imag() * std::cos(kInclination) -
                                                      sine * std::sin(kInclination));
        const double z = along.imag() * std::sin(kInclination) + sine * std::cos(kInclination);
        *values++ = static_cast<T>(
            compute_value(row, column, Direction{equatorial.real(), equatorial.imag(), z}));
      }
    }
  }

  /// Returns 0 on land, and otherwise 1 under clouds to 5 under a clear sky.
  [[nodiscard]] double compute_quality(std::int64_t row, std::int64_t column,
                                       const Direction& point) const {
    if (is_land(point)) {
      return 0;
    }
    const double cloudiness = compute_cloudiness(row, column, point);
    return 5 -
           static_cast<double>(std::ranges::count_if(
               std::array{-0.3, 0.0, 0.15, 0.3}, [&](double limit) { return cloudiness > limit; }));
  }

  /// In units of 0.005 K from 273.15 K.
  [[nodiscard]] double compute_sst(std::int64_t row, std::int64_t column,
                                   const Direction& point) const {
    if (is_land(point)) {
      return kFillValue;
    }
    const double celsius = 29 * (1 - point.z * point.z) + eddies_.evaluate(point) +
                           draw_noise(row, column, 1) -
                           8 * std::max(compute_cloudiness(row, column, point), 0.0);
    return std::floor(celsius * 200);
  }

 private:
  [[nodiscard]] bool is_land(const Direction& point) const { return land_.evaluate(point) > 0.55; }

  [[nodiscard]] double draw_noise(std::int64_t row, std::int64_t column,
                                  std::uint64_t stream) const {
    return 0.14 * draw_number(scanner_.seed + 2 * start_seconds_ + stream,
                              row * scanner_.column_count + column);
  }

  [[nodiscard]] double compute_cloudiness(std::int64_t row, std::int64_t column,
                                          const Direction& point) const {
    return clouds_.evaluate(point) + draw_noise(row, column, 0);
  }

  const Scanner scanner_;
  const std::int64_t start_seconds_;
  const WaveField land_{1, {0.6, 1.3, 3, 9}};
  const WaveField eddies_{mix_bits(scanner_.seed, 2), {2, 7, 29}};
  const WaveField clouds_;
  /// The cosine and the sine of the angle from the track, and the size of a pixel over that at
  /// nadir.
  std::vector<std::array<double, 3>> columns_;
};

SourceAttribute make_number_attribute(std::vector<ExactNumber> numbers, std::size_t element_bytes) {
  return {.numbers = std::move(numbers),
          .is_floating_point = element_bytes == 8,
          .element_bytes = element_bytes};
}

SourceArray describe_field(const Scanner& scanner, const char* name, DataType type,
                           SourceAttributes attributes, SourceChunkReader read_chunk) {
  return {.name = name,
          .dimensions = {"nj", "ni"},
          .shape = {scanner.row_count, scanner.column_count},
          .chunk_shape = {kChunkRowCount, scanner.column_count},
          .type = type,
          .attributes = std::move(attributes),
          .chunk_reader = std::move(read_chunk),
          .local_name = name};
}

ArraySource describe_granule(const Scanner& scanner, std::int64_t start_seconds) {
  const auto model = std::make_shared<const GranuleModel>(scanner, start_seconds);
  ArraySource source{.attributes = {{"title", {"Synthetic swath of sea surface temperature"}}}};
  const auto add_field = [&](const char* name, DataType type, SourceAttributes attributes,
                             auto compute_value) {
    const auto read_chunk = [=](const ArrayIndices& position, SourceChunk& chunk) {
      std::byte* const bytes =
          chunk.fill_elements({type, kChunkRowCount * scanner.column_count}, 0).data();
      using Value = decltype(compute_value(0, 0, Direction()));
      model->write_chunk(position.front() * kChunkRowCount, reinterpret_cast<Value*>(bytes),
                         compute_value);
      return Status();
    };
    source.arrays.push_back(describe_field(scanner, name, type, std::move(attributes), read_chunk));
  };
  using Index = std::int64_t;
  add_field("lat", DataType::float32, {{"units", {"degrees_north"}}},
            [](Index, Index, const Direction& point) {
              return static_cast<float>(std::asin(std::clamp(point.z, -1.0, 1.0)) * 180 / pi);
            });
  add_field("lon", DataType::float32, {{"units", {"degrees_east"}}},
            [](Index, Index, const Direction& point) {
              return static_cast<float>(std::atan2(point.y, point.x) * 180 / pi);
            });
  add_field("time", DataType::int32, {{"units", {"seconds since 2020-01-01"}}},
            [=](Index row, Index, const Direction&) {
              return static_cast<std::int32_t>(static_cast<double>(start_seconds) +
                                               scanner.get_scan_seconds(row));
            });
  add_field("sst", DataType::int16,
            {{"standard_name", {"sea_surface_skin_temperature"}},
             {"units", {"K"}},
             {"scale_factor", make_number_attribute({0.005}, 8)},
             {"add_offset", make_number_attribute({273.15}, 8)},
             {"_FillValue", make_number_attribute({kFillValue}, 2)}},
            [model](Index row, Index column, const Direction& point) {
              return static_cast<std::int16_t>(model->compute_sst(row, column, point));
            });
  add_field("quality_level", DataType::int8,
            {{"flag_values", make_number_attribute({0, 1, 2, 3, 4, 5}, 1)},
             {"flag_meanings",
              {"no_data bad_data worst_quality low_quality acceptable_quality best_quality"}}},
            [model](Index row, Index column, const Direction& point) {
              return static_cast<std::int8_t>(model->compute_quality(row, column, point));
            });
  return source;
}

}  // namespace

Result<std::vector<GranuleSource>> list_synthetic_granules(std::int64_t day_count,
                                                           double resolution, std::uint64_t seed) {
  if (!(resolution >= kMinResolution && resolution <= kMaxResolution)) {
    return make_error(ErrorCode::invalid_argument,
                      "resolution={} of a swath must be from {} to {} degrees", resolution,
                      kMinResolution, kMaxResolution);
  }
  // Five minutes as for MODIS, or up to about an orbit for a coarser instrument.
  const std::int64_t granule_seconds = resolution < 0.03 ? 300 : (resolution < 0.1 ? 1800 : 5400);
  const std::int64_t granules_per_day = static_cast<std::int64_t>(kSecondsPerDay) / granule_seconds;
  if (day_count < 1 || day_count > kMaxGranuleCount / granules_per_day) {
    return make_error(ErrorCode::invalid_argument,
                      "day_count={} must be from 1 to {} at resolution={}", day_count,
                      kMaxGranuleCount / granules_per_day, resolution);
  }
  const double pixel_angle = resolution * pi / 180 * kEarthRadiusKilometres / kAltitudeKilometres;
  const Scanner scanner{
      seed, granule_seconds,
      std::llround(static_cast<double>(granule_seconds) / kOrbitSeconds * kFullCircle / resolution),
      std::llround(2 * kMaxScanAngle / pixel_angle)};
  std::vector<GranuleSource> sources;
  for (std::int64_t index = 0; index < day_count * granules_per_day; ++index) {
    sources.push_back({{.path = fmt::format("synthetic-{}", index)},
                       std::bind_front(describe_granule, scanner, index * granule_seconds)});
  }
  return sources;
}

}  // namespace nearcut
