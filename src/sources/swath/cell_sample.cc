#include "sources/swath/cell_sample.h"

#include "base/mix_bits.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxSampleSize = 32;
/// A cell exceeds the pixels of most instruments, and the corrections of their positions.
constexpr std::int64_t kCellsPerDegree = 2;
/// Satellites in one orbital plane, such as the Metops, are over 20 minutes apart.
constexpr std::int32_t kToleranceMinutes = 10;
constexpr double kSecondsPerMinute = 60;

bool may_contain_hash(const std::vector<ObservedCell>& sample, std::uint32_t hash) {
  return sample.size() < kMaxSampleSize || hash <= sample.back().hash;
}

bool contains_cell(const std::vector<ObservedCell>& sample, const ObservedCell& cell) {
  const auto match = std::ranges::lower_bound(sample, cell.hash, {}, &ObservedCell::hash);
  return match != sample.end() && match->hash == cell.hash &&
         match->first_minute <= cell.last_minute + kToleranceMinutes &&
         cell.first_minute <= match->last_minute + kToleranceMinutes;
}

}  // namespace

void add_pixel_to_sample(double lat, double lon, double time, std::vector<ObservedCell>& sample) {
  constexpr auto kColumnCount = static_cast<std::int64_t>(kFullCircle) * kCellsPerDegree;
  const auto row = static_cast<std::int64_t>((lat - kSouthPole) * kCellsPerDegree);
  const auto column = static_cast<std::int64_t>((lon + 2 * kFullCircle) * kCellsPerDegree);
  const auto hash =
      static_cast<std::uint32_t>(mix_bits(1, row * kColumnCount + column % kColumnCount));
  if (may_contain_hash(sample, hash)) {
    const auto minute = static_cast<std::int32_t>(time / kSecondsPerMinute);
    add_cell_to_sample({hash, minute, minute}, sample);
  }
}

void add_cell_to_sample(const ObservedCell& cell, std::vector<ObservedCell>& sample) {
  const auto match = std::ranges::lower_bound(sample, cell.hash, {}, &ObservedCell::hash);
  if (match != sample.end() && match->hash == cell.hash) {
    match->first_minute = std::min(match->first_minute, cell.first_minute);
    match->last_minute = std::max(match->last_minute, cell.last_minute);
    return;
  }
  sample.insert(match, cell);
  sample.resize(std::min(sample.size(), kMaxSampleSize));
}

SampleOverlap count_shared_cells(const GranuleIdentity& granule,
                                 std::span<const GranuleIdentity* const> others) {
  SampleOverlap overlap;
  for (const ObservedCell& cell : granule.sample) {
    const bool is_shared = std::ranges::any_of(
        others, [&](const GranuleIdentity* other) { return contains_cell(other->sample, cell); });
    const bool is_decided =
        is_shared || std::ranges::all_of(others, [&](const GranuleIdentity* other) {
          return may_contain_hash(other->sample, cell.hash);
        });
    overlap.shared_count += is_shared ? 1 : 0;
    overlap.decided_count += is_decided ? 1 : 0;
  }
  return overlap;
}

}  // namespace nearcut
