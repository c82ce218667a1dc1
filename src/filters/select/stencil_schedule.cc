#include "filters/select/stencil_schedule.h"

#include <algorithm>
#include <array>
#include <optional>

#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

/// The cells of one sample in one chunk.
struct Part {
  /// The segment, the level and the chunk.
  std::array<std::int32_t, 5> location;
  std::int32_t sample_index;
  Region region;
};

/// Calls `visitor` with the indices of `stencil` in each chunk.
void visit_chunk_ranges(const AxisStencil& stencil, const AxisBlocks& blocks, const auto& visitor) {
  const std::int64_t size = std::ssize(blocks.chunks);
  for (std::int64_t offset = 0; offset < stencil.count;) {
    const std::int64_t first = wrap_index(stencil.first_index + offset, size);
    std::int64_t end = first + 1;
    for (++offset;
         offset < stencil.count && end < size && blocks.chunks[end] == blocks.chunks[first];
         ++offset) {
      ++end;
    }
    visitor(IndexRange{first, end});
  }
}

/// Returns the leading parts that have the location of the first, up to a gap in their steps unless
/// `joins_steps`.
std::span<const Part> get_leading_parts(std::span<const Part> parts, bool joins_steps) {
  const auto last = std::ranges::adjacent_find(parts, [&](const Part& part, const Part& next) {
    return part.location != next.location ||
           (!joins_steps && part.region.time.end < next.region.time.begin);
  });
  return {parts.begin(), last == parts.end() ? last : last + 1};
}

/// One region is cheaper than one per step if at least half of its steps are needed.
bool has_dense_steps(std::span<const Part> parts) {
  std::int64_t step_count = 1;
  for (std::size_t index = 1; index < parts.size(); ++index) {
    step_count += parts[index].region.time == parts[index - 1].region.time ? 0 : 1;
  }
  return 2 * step_count >= parts.back().region.time.end - parts.front().region.time.begin;
}

}  // namespace

StencilSchedule::StencilSchedule(const StencilSet& set, IndexRange point_range)
    : points(point_range) {
  for (auto point = static_cast<std::int32_t>(points.begin); point < points.end; ++point) {
    const Stencil& stencil = set.stencils[point];
    for (std::int32_t tap = 0; tap < stencil.time.count && !stencil.is_empty(); ++tap) {
      samples.push_back({point, stencil.time.first_index + tap});
    }
  }
  // A pass that is divided for its size then has few chunks.
  std::vector<std::pair<std::uint64_t, Sample>> keyed_samples;
  keyed_samples.reserve(samples.size());
  for (const Sample sample : samples) {
    const Stencil& stencil = set.stencils[sample.point];
    const std::uint64_t chunk =
        std::uint64_t{1} * set.lat.chunks[stencil.lat.first_index] * (set.lon.chunks.back() + 1) +
        set.lon.chunks[stencil.lon.first_index];
    keyed_samples.emplace_back((static_cast<std::uint64_t>(sample.step) << 32) + chunk, sample);
  }
  std::ranges::stable_sort(keyed_samples, {}, &std::pair<std::uint64_t, Sample>::first);
  std::ranges::transform(keyed_samples, samples.begin(), &std::pair<std::uint64_t, Sample>::second);
  keyed_samples = decltype(keyed_samples)();
  for (IndexRange pass; pass.end < std::ssize(samples); add_pass(set, pass)) {
    pass = {pass.end, pass.end + 1};
    while (pass.end < std::ssize(samples) && pass.size() < set.max_pass_sample_count &&
           set.time.segments[samples[pass.end].step] ==
               set.time.segments[samples[pass.begin].step]) {
      ++pass.end;
    }
    reserve_planning_table(get_memory_bytes());
  }
  samples.shrink_to_fit();
  reads.shrink_to_fit();
  read_samples.shrink_to_fit();
}

void StencilSchedule::add_pass(const StencilSet& set, IndexRange pass) {
  std::vector<Part> parts;
  for (auto index = static_cast<std::int32_t>(pass.begin); index < pass.end; ++index) {
    const Stencil& stencil = set.stencils[samples[index].point];
    const IndexRange step{samples[index].step, samples[index].step + 1};
    visit_chunk_ranges(stencil.lat, set.lat, [&](IndexRange rows) {
      visit_chunk_ranges(stencil.lon, set.lon, [&](IndexRange columns) {
        for (std::int32_t tap = 0; tap < stencil.level.count; ++tap) {
          const std::int32_t level = stencil.level.first_index + tap;
          parts.push_back({{set.lat.segments[rows.begin], set.lon.segments[columns.begin], level,
                            set.lat.chunks[rows.begin], set.lon.chunks[columns.begin]},
                           index,
                           {step, level, rows, columns}});
        }
      });
    });
  }
  std::ranges::stable_sort(parts, {}, &Part::location);
  for (std::span<const Part> remaining = parts; !remaining.empty();) {
    std::span<const Part> chunk_parts = get_leading_parts(remaining, /*joins_steps=*/true);
    remaining = remaining.subspan(chunk_parts.size());
    for (const bool joins_steps = has_dense_steps(chunk_parts); !chunk_parts.empty();) {
      const std::span<const Part> read_parts = get_leading_parts(chunk_parts, joins_steps);
      chunk_parts = chunk_parts.subspan(read_parts.size());
      Region bounds = read_parts.front().region;
      for (const Part& part : read_parts) {
        bounds = extend_bounds(bounds, part.region);
        read_samples.push_back(part.sample_index);
      }
      const std::int64_t entry_end = std::ssize(read_samples);
      reads.push_back({NarrowRange(bounds.time), NarrowRange(bounds.lat), NarrowRange(bounds.lon),
                       NarrowRange({entry_end - std::ssize(read_parts), entry_end}),
                       NarrowRange(pass), static_cast<std::int32_t>(bounds.level_index)});
    }
  }
}

}  // namespace nearcut
