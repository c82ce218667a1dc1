#include "filters/common/gather.h"

#include <algorithm>

#include "filters/common/output_buffer.h"
#include "stream/stepwise_plan.h"

namespace nearcut {
namespace {

constexpr std::int32_t kNoSource = -1;

/// Copies the cells `offsets` of one row.
template <typename T>
void gather_row(const Column& source, std::span<const std::int32_t> offsets, MutableColumn target) {
  const T* source_values = static_cast<const T*>(source.values);
  const std::uint64_t* source_validity = source.validity;
  T* target_values = static_cast<T*>(target.values);
  for (std::int64_t first = 0; first < std::ssize(offsets); first += kCellsPerValidityWord) {
    const std::int64_t bit_count = std::min(kCellsPerValidityWord, std::ssize(offsets) - first);
    std::uint64_t word = 0;
    for (std::int64_t bit = 0; bit < bit_count; ++bit) {
      if (const std::int32_t offset = offsets[first + bit]; offset != kNoSource) {
        target_values[first + bit] = source_values[offset];
        word |= std::uint64_t{get_bit(source_validity, offset)} << bit;
      }
    }
    target.validity[first / kCellsPerValidityWord] = word;
  }
}

class GatherFilter final : public Filter {
 public:
  GatherFilter(const Schema& output_schema, const GatherIndices& indices)
      : indices_(indices), output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    if (indices_.horizontal) {
      output_buffer_.allocate_rows(output_region, arena);
      source_offsets_ = arena.allocate_array<std::int32_t>(output_region.lon.size());
    }
  }

  Status init(const Region& output_region) override {
    if (indices_.horizontal) {
      source_region_ = indices_.horizontal->get_source_region(output_region);
      auto offset = source_offsets_.begin();
      indices_.horizontal->lon.visit_targets(
          output_region.lon, [&](std::span<const Tap> taps, std::int64_t shift) {
            *offset++ = static_cast<std::int32_t>(
                taps.empty() ? kNoSource : taps[0].source_index + shift - source_region_.lon.begin);
          });
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    Buffer buffer = input;
    if (!indices_.time.empty()) {
      buffer.time_index =
          std::ranges::lower_bound(indices_.time, input.time_index) - indices_.time.begin();
      if (indices_.time[buffer.time_index] != input.time_index) {
        return {};
      }
    }
    return indices_.horizontal ? gather_rows(buffer, output) : output.write_buffer(buffer);
  }

 private:
  Status gather_rows(const Buffer& input, BufferSink& output) {
    if (input.lat.begin == source_region_.lat.begin) {
      next_row_ = region_.lat.begin;
    }
    for (; next_row_ < region_.lat.end; ++next_row_) {
      const std::span<const Tap> taps = indices_.horizontal->lat.get_taps(next_row_);
      if (!taps.empty() && taps[0].source_index >= input.lat.end) {
        break;
      }
      append_row(input, taps);
      NEARCUT_RETURN_IF_ERROR(output_buffer_.commit_row(input.time_index, next_row_, output));
    }
    return {};
  }

  void append_row(const Buffer& input, std::span<const Tap> taps) {
    for (std::size_t index = 0; index < input.columns.size(); ++index) {
      const Column& column = input.columns[index];
      const MutableColumn target = output_buffer_.get_next_row(index);
      output_buffer_.copy_packing(index, column);
      if (taps.empty()) {
        std::fill_n(target.validity, get_row_word_count(region_.lon.size()), 0);
        continue;
      }
      const Column source = get_buffer_row(input, index, taps[0].source_index);
      visit_data_type(column.type,
                      [&]<typename T>(T) { gather_row<T>(source, source_offsets_, target); });
    }
  }

  const GatherIndices& indices_;
  OutputBuffer output_buffer_;
  Region region_;
  Region source_region_;
  /// For each output column, its offset in an input row.
  std::span<std::int32_t> source_offsets_;
  std::int64_t next_row_ = 0;
};

class GatherPlan final : public StepwisePlan {
 public:
  GatherPlan(Schema output_schema, GatherIndices indices)
      : StepwisePlan(std::move(output_schema)), indices_(std::move(indices)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    Region region =
        indices_.horizontal ? indices_.horizontal->get_source_region(output_region) : output_region;
    if (!indices_.level.empty()) {
      region.level_index = indices_.level[output_region.level_index];
    }
    if (indices_.time.empty()) {
      return {region};
    }
    std::vector<Region> regions;
    for (std::int64_t index = output_region.time.begin; index < output_region.time.end; ++index) {
      const std::int64_t step = indices_.time[index];
      if (regions.empty() || starts_input_region(index)) {
        regions.emplace_back(region).time.begin = step;
      }
      regions.back().time.end = step + 1;
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<GatherFilter>(get_output_schema(), indices_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return indices_.horizontal ? 0.2 : 0.001;
  }

  IndexRange find_aligned_steps(IndexRange time) const override {
    if (indices_.time.empty()) {
      return {};
    }
    while (!time.empty() && !starts_input_region(time.begin)) {
      ++time.begin;
    }
    while (!time.empty() && !starts_input_region(time.end)) {
      --time.end;
    }
    return time;
  }

 private:
  /// Also returns true for the end of the time axis.
  bool starts_input_region(std::int64_t index) const {
    // Dividing the input where it has no boundary would repeat the work that produces it.
    return index == 0 || index == std::ssize(indices_.time) ||
           (indices_.time[index] != indices_.time[index - 1] + 1 &&
            get_output_schema().time_boundaries[index] != Boundary::none);
  }

  GatherIndices indices_;
};

}  // namespace

std::unique_ptr<FilterPlan> create_gather_plan(Schema output_schema, GatherIndices indices) {
  if (!indices.time.empty()) {
    output_schema.time_boundaries = map_boundaries(output_schema.time_boundaries, indices.time);
  }
  if (indices.horizontal) {
    indices.horizontal->map_schema_boundaries(output_schema);
  }
  return std::make_unique<GatherPlan>(std::move(output_schema), std::move(indices));
}

Axis gather_axis(const Axis& axis, std::span<const std::int64_t> indices) {
  const auto gather_values = [&](std::vector<double>& values) {
    std::vector<double> gathered;
    for (std::size_t index = 0; index < indices.size() && !values.empty(); ++index) {
      gathered.push_back(values[indices[index]]);
    }
    values = std::move(gathered);
  };
  Axis result = axis;
  gather_values(result.values);
  gather_values(result.lower_bounds);
  gather_values(result.upper_bounds);
  for (AuxiliaryCoordinate& coordinate : result.auxiliary_coordinates) {
    gather_values(coordinate.values);
  }
  return result;
}

}  // namespace nearcut
