#include "filters/vertical/level_sweep.h"

#include <algorithm>

#include "grid/axis_kind.h"

namespace nearcut {
namespace {

/// Larger batches need fewer remote reads, but their state leaves the processor's cache.
constexpr std::int64_t kTargetBatchCellCount = 128 * 1024;
/// A long series has larger batches instead of more regions, whose list is no declared memory.
constexpr std::int64_t kMaxRegionCount = 16384;

/// A batch ends only at a boundary, since the input would repeat work anywhere else.
std::vector<IndexRange> list_batches(const Schema& schema, const Region& region,
                                     std::size_t level_count) {
  const std::int64_t step_count =
      std::max(divide_rounding_up(region.time.size() * static_cast<std::int64_t>(level_count),
                                  kMaxRegionCount),
               kTargetBatchCellCount / (region.lat.size() * get_row_stride(region.lon.size())));
  std::vector<IndexRange> batches = {region.time};
  for (std::int64_t step = region.time.begin + step_count; step < region.time.end; ++step) {
    if (step - batches.back().begin >= step_count &&
        schema.time_boundaries[step] != Boundary::none) {
      batches.back().end = step;
      batches.push_back({step, region.time.end});
    }
  }
  return batches;
}

class LevelSweepFilter final : public Filter {
 public:
  LevelSweepFilter(const Schema& output_schema, const LevelSweep& sweep)
      : schema_(output_schema),
        level_count_(sweep.level_indices.size()),
        state_(sweep.create_state()),
        output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    batches_ = list_batches(schema_, region_, level_count_);
    const std::int64_t step_count = std::ranges::max(batches_, {}, &IndexRange::size).size();
    state_->allocate_rows(step_count * region_.lat.size(), region_.lon.size(), arena);
    output_buffer_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    begin_batch(0);
    return {};
  }

  bool begin_region(std::size_t input_region_index) override {
    return std::exchange(needs_next_level_, false) || input_region_index % level_count_ == 0;
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    if (const std::size_t index = input_region_index / level_count_; index != batch_index_) {
      NEARCUT_RETURN_IF_ERROR(write_batch(output));
      begin_batch(index);
    }
    needs_next_level_ |= state_->add_level(input_region_index % level_count_,
                                           get_rows(input.time_index, input.lat), input);
    return {};
  }

  Status finalize(BufferSink& output) override { return write_batch(output); }

 private:
  IndexRange get_rows(std::int64_t time_index, IndexRange lat) const {
    return get_plane_rows(region_, time_index - batches_[batch_index_].begin, lat);
  }

  void begin_batch(std::size_t batch_index) {
    batch_index_ = batch_index;
    state_->reset_rows({0, batches_[batch_index].size() * region_.lat.size()});
  }

  Status write_batch(BufferSink& output) {
    Region batch = region_;
    batch.time = batches_[batch_index_];
    return for_each_buffer(batch, [&](std::int64_t time_index, IndexRange lat) {
      state_->write_rows(get_rows(time_index, lat), output_buffer_);
      return output_buffer_.write_rows(time_index, lat, output);
    });
  }

  const Schema& schema_;
  const std::size_t level_count_;
  const std::unique_ptr<LevelState> state_;
  OutputBuffer output_buffer_;
  Region region_;
  std::vector<IndexRange> batches_;
  std::size_t batch_index_ = 0;
  bool needs_next_level_ = false;
};

class LevelSweepPlan final : public FilterPlan {
 public:
  LevelSweepPlan(Schema output_schema, LevelSweep sweep)
      : FilterPlan(std::move(output_schema)), sweep_(std::move(sweep)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (const IndexRange batch :
         list_batches(get_output_schema(), output_region, sweep_.level_indices.size())) {
      for (const std::int64_t level_index : sweep_.level_indices) {
        regions.push_back({batch, level_index, output_region.lat, output_region.lon});
      }
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<LevelSweepFilter>(get_output_schema(), sweep_);
  }

  double get_nanoseconds_per_input_cell() const override {
    // Includes the reads of most levels from other nodes, which the planner does not count.
    return 2 * static_cast<double>(sweep_.variable_count);
  }

 private:
  LevelSweep sweep_;
};

}  // namespace

Status check_level_axis(const Grid& grid, std::string_view filter_name) {
  if (is_dimension_of_kind(*grid.level, AxisKind::level)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "filter '{}': the input has no dimension 'level'; the dimensions here are {}",
                    filter_name, format_dimension_names(grid));
}

std::unique_ptr<FilterPlan> create_level_sweep_plan(Schema output_schema, LevelSweep sweep) {
  return std::make_unique<LevelSweepPlan>(std::move(output_schema), std::move(sweep));
}

}  // namespace nearcut
