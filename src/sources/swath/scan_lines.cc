#include "sources/swath/scan_lines.h"

#include <bit>
#include <map>
#include <numbers>

#include "grid/coordinates.h"

namespace nearcut {
namespace {

/// Covers the rounding of a longitude to float32 in either convention.
constexpr double kEqualDegrees = 4e-5;
constexpr double kEqualSeconds = 1e-3;
/// Reprocessing moves a scan line by at most this distance, and this share of its length. It
/// moves the time of a sample by at most this share of the sampling interval.
constexpr double kMaxCorrectionDegrees = 0.1;
constexpr double kMaxCorrectionShare = 0.05;
/// Two ships or buoys are farther apart.
constexpr double kMaxTrackCorrectionDegrees = 5e-4;

/// In degrees of a great circle.
double compute_distance(const LocatedPixel& left, const LocatedPixel& right) {
  constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  const double scale =
      std::cos(left.lat * kRadiansPerDegree) * std::cos(right.lat * kRadiansPerDegree);
  return std::hypot(left.lat - right.lat, std::remainder(left.lon - right.lon, kFullCircle) *
                                              std::sqrt(std::max(scale, 0.0)));
}

/// Returns the distances between the corresponding pixels of two lines.
Interval compute_distances(const ScanLine& left, const ScanLine& right) {
  Interval distances;
  for (std::size_t index = 0; index < left.size(); ++index) {
    distances.include_value(compute_distance(left[index], right[index]));
  }
  return distances;
}

}  // namespace

Status visit_scan_lines(const Granule& granule, const SegmentLayout& layout, IndexRange lines,
                        PageReader& reader, PixelObserver& observer,
                        const std::function<void(const LineSummary&)>& visit_line,
                        const std::function<Status(GranulePage)>& visit_page) {
  const std::int64_t width = layout.segment_shape.lon;
  const bool has_split_lines = !granule.is_track() && granule.column_count > width;
  std::map<std::int64_t, LineSummary> split_lines;
  const auto visit_pixels = observer.visit_pixels;
  observer.visit_pixels = [&](std::int64_t line_index, std::span<const LocatedPixel> pixels) {
    if (visit_pixels) {
      visit_pixels(line_index, pixels);
    }
    LineSummary start{line_index, {pixels.front(), pixels[pixels.size() / 2]}};
    LineSummary& line =
        has_split_lines ? split_lines.try_emplace(line_index, start).first->second : start;
    line.pixels.back() = pixels.back();
    line.pixel_count += std::ssize(pixels);
    for (const LocatedPixel& pixel : pixels) {
      line.lat_checksum += std::bit_cast<std::uint64_t>(pixel.lat);
    }
    if (!has_split_lines) {
      visit_line(line);
    }
  };
  const auto visit_pages = [&]() -> Status {
    for (const PageOrigin origin : list_page_origins(granule, layout)) {
      NEARCUT_ASSIGN_OR_RETURN(GranulePage page,
                               reader.open_page(granule, origin, lines, observer));
      if (origin.column + width >= granule.column_count) {
        for (const auto& [line_index, line] : std::exchange(split_lines, {})) {
          visit_line(line);
        }
      }
      if (!page.footprints.empty()) {
        NEARCUT_RETURN_IF_ERROR(visit_page(std::move(page)));
      }
    }
    return {};
  };
  Status status = visit_pages();
  observer.visit_pixels = visit_pixels;
  return status;
}

bool is_line_within(const ScanLine& line, const Interval& time) {
  return std::ranges::any_of(line, [&](const LocatedPixel& pixel) {
    return time.overlaps({pixel.time - kLineTimeTolerance, pixel.time + kLineTimeTolerance});
  });
}

double compute_time_difference(const ScanLine& left, const ScanLine& right) {
  return std::min(std::abs(left.front().time - right.front().time),
                  std::abs(left.back().time - right.back().time));
}

void LineSearch::add_pixels(std::span<const LocatedPixel> pixels, const Interval& time) {
  for (const LocatedPixel& expected : target_) {
    if (!time.overlaps({expected.time - kEqualSeconds, expected.time + kEqualSeconds})) {
      continue;
    }
    has_shared_pixel_ |= std::ranges::any_of(pixels, [&](const LocatedPixel& pixel) {
      return std::abs(pixel.lat - expected.lat) <= kEqualDegrees &&
             std::abs(pixel.time - expected.time) <= kEqualSeconds &&
             compute_distance(pixel, expected) <= kEqualDegrees;
    });
  }
}

void LineSearch::add_line(std::int64_t line_index, const ScanLine& line) {
  const std::optional<ScanLine> previous_line = std::exchange(previous_line_, line);
  const auto limit_spacing = [&](Separation& spacing) {
    if (previous_line) {
      spacing = {std::min(spacing.degrees, compute_distances(*previous_line, line).min),
                 std::min(spacing.seconds, compute_time_difference(*previous_line, line))};
    }
  };
  if (std::exchange(is_previous_line_best_, false) && best_) {
    limit_spacing(best_->spacing);
  }
  const double seconds = ignores_time_ ? 0 : compute_time_difference(line, target_);
  if (seconds > kLineTimeTolerance) {
    return;
  }
  Candidate candidate{line_index, {compute_distances(line, target_).max, seconds}};
  limit_spacing(candidate.spacing);
  candidate.has_equal_ends = compute_distance(line.front(), target_.front()) <= kEqualDegrees &&
                             compute_distance(line.back(), target_.back()) <= kEqualDegrees;
  // Away from nadir, the lines of the next scan may be nearer than a corrected line.
  const auto get_rank = [&](const Candidate& ranked) {
    const Separation& offset = ranked.offset;
    return is_single_pixel(target_)
               ? std::tuple(false, offset.seconds, offset.degrees)
               : std::tuple(!ranked.has_equal_ends, offset.seconds > kEqualSeconds ? 1.0 : 0.0,
                            offset.degrees);
  };
  if (!best_ || get_rank(candidate) < get_rank(*best_)) {
    best_ = candidate;
    is_previous_line_best_ = true;
  }
}

std::optional<std::int64_t> LineSearch::find_line(LineCorrection correction) const {
  if (!best_) {
    return std::nullopt;
  }
  const auto& [line_index, offset, spacing, has_equal_ends] = *best_;
  const bool has_equal_time = offset.seconds <= kEqualSeconds;
  const bool may_be_corrected = !ignores_time_ && offset.degrees <= kMaxCorrectionDegrees;
  const bool is_within_spacing = 2 * offset.degrees < spacing.degrees;
  bool is_match = false;
  if (is_single_pixel(target_)) {
    // A platform at rest has the same position in its next sample.
    is_match =
        (has_equal_time || offset.seconds < kMaxCorrectionShare * spacing.seconds) &&
        (has_equal_ends ||
         (may_be_corrected && is_within_spacing &&
          (offset.degrees <= kMaxTrackCorrectionDegrees || correction == LineCorrection::large)));
  } else {
    const double length = compute_distance(target_.front(), target_.back());
    // An instrument at rest has the same ends in all lines, so only their times differ.
    const bool is_at_rest = spacing.degrees <= kEqualDegrees;
    is_match = (has_equal_ends && (has_equal_time || !is_at_rest)) ||
               (may_be_corrected && offset.degrees <= kMaxCorrectionShare * length &&
                (has_equal_time || correction != LineCorrection::position) &&
                (is_within_spacing || correction == LineCorrection::large));
  }
  return is_match ? std::optional(line_index) : std::nullopt;
}

}  // namespace nearcut
