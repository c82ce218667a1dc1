#include "sources/swath/cell_sample.h"

#include "base/mix_bits.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

/// A cell exceeds the pixels of most instruments, and the corrections of their positions.
constexpr std::int64_t kCellsPerDegree = 2;
/// Satellites in one orbital plane, such as the Metops, are over 20 minutes apart.
constexpr std::int32_t kToleranceSeconds = 600;
/// Satellites in tandem, such as Sentinel-3A and 3B, are at least 30 s apart.
constexpr std::int32_t kCoincidenceSeconds = 20;

std::int32_t subtract_seconds(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right);
}

bool do_cells_match(const ObservedCell& left, const ObservedCell& right, CellCriterion criterion) {
  if (criterion == CellCriterion::simultaneous) {
    return subtract_seconds(left.first_second, right.last_second) <= kToleranceSeconds &&
           subtract_seconds(right.first_second, left.last_second) <= kToleranceSeconds;
  }
  const auto is_close = [](std::uint32_t first, std::uint32_t second) {
    return std::abs(std::int64_t{subtract_seconds(first, second)}) <= kCoincidenceSeconds;
  };
  const auto [min_count, max_count] = std::minmax(left.pixel_count, right.pixel_count);
  return is_close(left.first_second, right.first_second) &&
         is_close(left.last_second, right.last_second) &&
         max_count - min_count <= 1 + min_count / 2;
}

bool may_contain_hash(const std::vector<ObservedCell>& sample, std::uint32_t hash) {
  return sample.size() < kMaxSampleSize || hash <= sample.back().hash;
}

bool contains_cell(const std::vector<ObservedCell>& sample, const ObservedCell& cell,
                   CellCriterion criterion) {
  const auto match = std::ranges::lower_bound(sample, cell.hash, {}, &ObservedCell::hash);
  return match != sample.end() && match->hash == cell.hash &&
         do_cells_match(*match, cell, criterion);
}

}  // namespace

void add_pixel_to_sample(double lat, double lon, double time, std::vector<ObservedCell>& sample) {
  constexpr auto kColumnCount = static_cast<std::int64_t>(kFullCircle) * kCellsPerDegree;
  const auto row = static_cast<std::int64_t>((lat - kSouthPole) * kCellsPerDegree);
  const auto column = static_cast<std::int64_t>((lon + 2 * kFullCircle) * kCellsPerDegree);
  const auto hash =
      static_cast<std::uint32_t>(mix_bits(1, row * kColumnCount + column % kColumnCount));
  if (may_contain_hash(sample, hash)) {
    const auto second = static_cast<std::uint32_t>(static_cast<std::int64_t>(time));
    add_cell_to_sample({hash, second, second, 1}, sample);
  }
}

void add_cell_to_sample(const ObservedCell& cell, std::vector<ObservedCell>& sample) {
  const auto match = std::ranges::lower_bound(sample, cell.hash, {}, &ObservedCell::hash);
  if (match != sample.end() && match->hash == cell.hash) {
    match->first_second += std::min(0, subtract_seconds(cell.first_second, match->first_second));
    match->last_second += std::max(0, subtract_seconds(cell.last_second, match->last_second));
    match->pixel_count += cell.pixel_count;
    return;
  }
  sample.insert(match, cell);
  sample.resize(std::min(sample.size(), kMaxSampleSize));
}

SampleOverlap count_shared_cells(const GranuleIdentity& granule,
                                 std::span<const GranuleIdentity* const> others,
                                 CellCriterion criterion) {
  SampleOverlap overlap;
  for (const ObservedCell& cell : granule.sample) {
    const bool is_shared = std::ranges::any_of(others, [&](const GranuleIdentity* other) {
      return contains_cell(other->sample, cell, criterion);
    });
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
