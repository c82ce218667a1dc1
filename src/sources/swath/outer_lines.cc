#include "sources/swath/outer_lines.h"

#include "base/mix_bits.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

/// Each line has one byte of each checksum, which also covers the lines before it.
enum Checksum : std::uint8_t { kPositions, kTimes, kChecksumCount };

/// The offset keeps round values away from the boundaries, where rounding errors would matter.
std::int64_t quantize_value(double value, double step) { return std::llround(value / step + 0.13); }

std::string compute_line_checksums(const std::deque<LineSummary>& lines) {
  constexpr double kSecondStep = 0.01;
  constexpr double kLongitudeStep = 0.25;
  constexpr auto kLongitudeCount = static_cast<std::int64_t>(kFullCircle / kLongitudeStep);
  std::string bytes;
  std::array<std::uint64_t, kChecksumCount> checksums{};
  for (const LineSummary& line : lines) {
    const LocatedPixel& pixel = line.pixels.front();
    // Longitudes may change their convention, so they only tell the platforms of a track apart.
    const std::int64_t lon_index =
        line.pixel_count == 1
            ? quantize_value(pixel.lon + 2 * kFullCircle, kLongitudeStep) % kLongitudeCount
            : 0;
    checksums[kPositions] = mix_bits(mix_bits(checksums[kPositions], line.lat_checksum), lon_index);
    checksums[kTimes] =
        mix_bits(checksums[kTimes],
                 quantize_value(pixel.time - lines.front().pixels.front().time, kSecondStep));
    for (std::uint64_t& checksum : checksums) {
      checksum = mix_bits(checksum, line.pixel_count);
      bytes.push_back(static_cast<char>(checksum));
    }
  }
  return bytes;
}

}  // namespace

void OuterLines::add_line(const LineSummary& line) {
  auto& [first_lines, last_lines] = lines_;
  if (first_lines.size() < kMaxOuterLineCount) {
    first_lines.push_back(line);
  } else {
    last_lines.pop_back();
  }
  last_lines.push_front(line);
}

std::string OuterLines::compute_checksums(std::size_t edge) const {
  return compute_line_checksums(lines_[edge]);
}

bool OuterLines::are_stored_in(const GranuleIdentity& other, std::size_t other_edge,
                               std::int64_t line_index, bool has_equal_pixel) const {
  const std::deque<LineSummary>& lines = lines_[1 - other_edge];
  const auto match = std::ranges::find(lines, line_index, &LineSummary::index);
  if (match == lines.end()) {
    return false;
  }
  const std::string actual =
      compute_line_checksums({std::make_reverse_iterator(match + 1), lines.rend()});
  const std::string& expected = other.edge_checksums[other_edge];
  const auto is_equal = [&](Checksum checksum) {
    for (std::size_t index = checksum; index < actual.size(); index += kChecksumCount) {
      if (index >= expected.size() || actual[index] != expected[index]) {
        return false;
      }
    }
    return true;
  };
  const bool is_sample = is_single_pixel(match->pixels);
  // One similar line may also be the next one, if a gap after it has widened the tolerance.
  const bool has_equal_times = is_equal(kTimes) && (has_equal_pixel || match != lines.begin());
  if (!std::ranges::equal(match->pixels, other.edge_lines[other_edge], {}, &LocatedPixel::lat,
                          &LocatedPixel::lat)) {
    return has_equal_times;
  }
  // A platform at rest has the same position in all samples.
  return is_equal(kPositions) && (!is_sample || has_equal_times);
}

}  // namespace nearcut
