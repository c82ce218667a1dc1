// The filter `reduce_time`: statistics of each cell over all selected time steps.

#include "filters/common/output_buffer.h"
#include "filters/registry.h"
#include "filters/time/moment_accumulator.h"
#include "filters/time/time_statistics.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

/// A partial holds one accumulator per input variable.
struct PartialLayout {
  std::size_t variable_count = 0;
  std::vector<Moment> moments;

  std::vector<MomentAccumulator> allocate_accumulators(const Region& region, Arena& arena) const {
    std::vector<MomentAccumulator> accumulators(variable_count);
    for (MomentAccumulator& accumulator : accumulators) {
      accumulator = allocate_moments(moments, region.lat.size(), region.lon.size(), arena);
    }
    return accumulators;
  }

  std::vector<MomentAccumulator> view_accumulators(const Region& region,
                                                   MutableByteSpan partial) const {
    Arena arena(partial);
    return allocate_accumulators(region, arena);
  }

  std::size_t measure_bytes(const Region& region) const {
    Arena arena;
    allocate_accumulators(region, arena);
    return arena.get_used_bytes();
  }
};

class ReduceTimeFilter final : public Filter {
 public:
  ReduceTimeFilter(const Schema& output_schema, const PartialLayout& layout)
      : layout_(layout), output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    partial_ = arena.allocate_array<std::byte>(layout_.measure_bytes(output_region));
    output_buffer_.allocate_rows(output_region, arena);
  }

  Status init(const Region& output_region) override {
    lat_ = output_region.lat;
    accumulators_ = layout_.view_accumulators(output_region, partial_);
    std::ranges::for_each(accumulators_, reset_moments);
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink&) override {
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      accumulate_moments(accumulators_[index], get_relative_rows(input.lat), input.columns[index]);
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    const std::int64_t row_capacity = output_buffer_.get_row_capacity();
    for (std::int64_t row = lat_.begin; row < lat_.end; row += row_capacity) {
      const IndexRange lat = intersect_ranges({row, row + row_capacity}, lat_);
      std::size_t output_index = 0;
      for (const MomentAccumulator& accumulator : accumulators_) {
        for (const Moment moment : layout_.moments) {
          write_moment(accumulator, moment, get_relative_rows(lat),
                       output_buffer_.get_column(output_index++));
        }
      }
      NEARCUT_RETURN_IF_ERROR(output_buffer_.write_rows(/*time_index=*/0, lat, output));
    }
    return {};
  }

  MutableByteSpan get_partial() override { return partial_; }

 private:
  IndexRange get_relative_rows(IndexRange lat) const {
    return {lat.begin - lat_.begin, lat.end - lat_.begin};
  }

  const PartialLayout& layout_;
  OutputBuffer output_buffer_;
  IndexRange lat_;
  MutableByteSpan partial_;
  std::vector<MomentAccumulator> accumulators_;
};

class ReduceTimePlan final : public FilterPlan {
 public:
  ReduceTimePlan(Schema output_schema, PartialLayout layout, std::int64_t input_step_count)
      : FilterPlan(std::move(output_schema)),
        layout_(std::move(layout)),
        input_step_count_(input_step_count) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    Region region = output_region;
    region.time = {0, input_step_count_};
    return {region};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<ReduceTimeFilter>(get_output_schema(), layout_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return 0.08 * static_cast<double>(get_output_schema().variables.size());
  }

  MergeAxes get_merge_axes() const override { return {.time = true}; }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return layout_.measure_bytes(output_region);
  }

  Status merge_partials(const Region& output_region, MutableByteSpan left,
                        ByteSpan right) const override {
    const std::size_t expected_bytes = get_partial_bytes(output_region);
    if (left.size() != expected_bytes || right.size() != expected_bytes) {
      return make_error(ErrorCode::internal,
                        "filter 'reduce_time' received partials of {} and {} bytes; expected {}",
                        left.size(), right.size(), expected_bytes);
    }
    const auto left_accumulators = layout_.view_accumulators(output_region, left);
    // merge_moments() only reads its right argument.
    const auto right_accumulators = layout_.view_accumulators(
        output_region, {const_cast<std::byte*>(right.data()), right.size()});
    for (std::size_t index = 0; index < layout_.variable_count; ++index) {
      merge_moments(left_accumulators[index], right_accumulators[index]);
    }
    return {};
  }

 private:
  PartialLayout layout_;
  std::int64_t input_step_count_;
};

Result<std::unique_ptr<FilterPlan>> create_reduce_time_plan(const FilterArguments& arguments) {
  const Schema& input = arguments.input_schema;
  PartialLayout layout{input.variables.size(), read_time_statistics(arguments.parameters)};
  NEARCUT_RETURN_IF_ERROR(arguments.parameters.check_members());
  Schema schema{input.grid, {}, {Boundary::none}, input.lat_boundaries, input.lon_boundaries};
  schema.grid.time = std::make_shared<Axis>(make_reduced_axis(*input.grid.time));
  for (const StreamVariable& variable : input.variables) {
    for (const Moment moment : layout.moments) {
      schema.variables.push_back(describe_time_statistic(variable, moment));
    }
  }
  return std::make_unique<ReduceTimePlan>(std::move(schema), std::move(layout),
                                          input.grid.time->size());
}

}  // namespace

FilterDefinition define_reduce_time_filter() { return {"reduce_time", create_reduce_time_plan}; }

}  // namespace nearcut
