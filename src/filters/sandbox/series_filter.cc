// Runs a sandboxed filter that receives the whole time series or column of each cell.

#include <algorithm>

#include "filters/common/axis_mapping.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/sandbox/copy_kernels.h"
#include "filters/sandbox/sandboxed_plan.h"
#include "filters/statistics/sample_store.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

/// The values of one request, which should fit in a core's L2 cache, and those of one block.
constexpr std::int64_t kBatchValueCount = 96 * 1024;
constexpr std::int64_t kBlockValueCount = 4096;
/// A pass over the levels takes as many time steps as have this many values.
constexpr std::int64_t kLevelPassValueCount = 1 << 20;
constexpr std::int64_t kBlockWidth = SampleStore::kBlockWidth;

/// A pass stores the input steps of one time series, or all levels of a few steps, and then
/// computes its output steps.
struct Pass {
  IndexRange input_steps;
  IndexRange output_steps;
};

class SeriesPlan final : public SandboxedPlan {
 public:
  SeriesPlan(Schema output_schema, SandboxedCall call, TimeGroups groups)
      : SandboxedPlan(std::move(output_schema), std::move(call)), groups_(std::move(groups)) {}

  [[nodiscard]] bool is_along_time() const { return manifest.series_axis == SeriesAxis::time; }

  [[nodiscard]] std::int64_t get_regions_per_pass() const {
    return is_along_time() ? 1 : input_grid.level->size();
  }

  [[nodiscard]] std::int64_t get_pass_count(const Region& region) const {
    if (!is_along_time()) {
      return divide_rounding_up(region.time.size(), get_level_pass_step_count(region));
    }
    return manifest.keeps_axis
               ? groups_.get_group(region.time.end - 1) - groups_.get_group(region.time.begin) + 1
               : region.time.size();
  }

  /// The input steps of a period may be empty.
  [[nodiscard]] Pass get_pass(const Region& region, std::int64_t index) const {
    if (!is_along_time()) {
      const std::int64_t step_count = get_level_pass_step_count(region);
      const IndexRange steps = intersect_ranges(
          shift_range({0, step_count}, region.time.begin + index * step_count), region.time);
      return {steps, steps};
    }
    const std::int64_t group =
        index + (manifest.keeps_axis ? groups_.get_group(region.time.begin) : region.time.begin);
    const IndexRange steps = groups_.get_ranks({group, group + 1});
    return {steps, manifest.keeps_axis ? intersect_ranges(steps, region.time)
                                       : IndexRange{group, group + 1}};
  }

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (std::int64_t pass = 0; pass < get_pass_count(output_region); ++pass) {
      for (std::int64_t level = 0; level < get_regions_per_pass(); ++level) {
        Region& region = regions.emplace_back(output_region);
        region.time = get_pass(output_region, pass).input_steps;
        region.level_index = is_along_time() ? output_region.level_index : level;
      }
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override;

  double get_nanoseconds_per_input_cell() const override { return 2; }

 private:
  std::int64_t get_level_pass_step_count(const Region& region) const {
    const std::int64_t step_value_count = region.lat.size() * input_grid.level->size() *
                                          round_up(region.lon.size(), kBlockWidth) *
                                          manifest.input_count;
    return std::clamp<std::int64_t>(kLevelPassValueCount / step_value_count, 1, region.time.size());
  }

  TimeGroups groups_;
};

class SeriesFilter final : public Filter {
 public:
  explicit SeriesFilter(const SeriesPlan& plan)
      : plan_(plan),
        manifest_(plan.manifest),
        output_count_(std::ssize(manifest_.outputs)),
        output_buffer_(plan.get_output_schema()),
        stores_(manifest_.input_count) {}
  ~SeriesFilter() override { plan_.pool->release_process(std::move(pooled_)); }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    std::int64_t input_step_count = 1;
    output_step_capacity_ = 1;
    for (std::int64_t index = 0; index < plan_.get_pass_count(region_); ++index) {
      const Pass pass = plan_.get_pass(region_, index);
      input_step_count = std::max(input_step_count, pass.input_steps.size());
      output_step_capacity_ = std::max(output_step_capacity_, pass.output_steps.size());
    }
    for (std::size_t index = 0; index < stores_.size(); ++index) {
      stores_[index].allocate_samples(plan_.input_types[index],
                                      input_step_count * plan_.get_regions_per_pass(),
                                      region_.lat.size(), region_.lon.size(), arena);
    }
    results_ = arena.allocate_array<double>(output_count_ * output_step_capacity_ *
                                            region_.lat.size() * region_.lon.size());
    output_buffer_.allocate_rows(region_, arena);
    const std::int64_t value_count = divide_shared_memory(
        plan_.is_along_time() ? input_step_count : plan_.get_regions_per_pass());
    max_value_count_ = std::max(max_value_count_, value_count);
    // Declares the shared memory. These pages of the arena are never accessed.
    std::ignore = arena.allocate_array<double>(value_count);
  }

  Status init(const Region&) override {
    if (!pooled_.process) {
      NEARCUT_ASSIGN_OR_RETURN(pooled_, plan_.pool->acquire_process(plan_.program, max_value_count_,
                                                                    /*is_reserved=*/true));
      values_ = pooled_.process->get_values().data();
    }
    next_output_step_ = region_.time.begin;
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    const std::int64_t region_count = plan_.get_regions_per_pass();
    const auto [pass_index, level] =
        std::div(static_cast<std::int64_t>(input_region_index), region_count);
    const Pass pass = plan_.get_pass(region_, pass_index);
    for (std::size_t index = 0; index < stores_.size(); ++index) {
      stores_[index].store_rows((input.time_index - pass.input_steps.begin) * region_count + level,
                                shift_range(input.lat, -region_.lat.begin),
                                input.columns[plan_.input_indices[index]]);
    }
    const bool ends_pass = level + 1 == region_count &&
                           input.time_index + 1 == pass.input_steps.end &&
                           input.lat.end == region_.lat.end;
    return ends_pass ? compute_pass(pass, output) : Status();
  }

  Status finalize(BufferSink& output) override {
    return write_steps(region_.time.end, /*has_results=*/false, output);
  }

 private:
  /// Returns the number of shared values for series of up to `length` values.
  std::int64_t divide_shared_memory(std::int64_t length) {
    // An odd stride keeps the series of a block from competing for the same cache sets.
    const std::int64_t input_stride = length | 1;
    const std::int64_t output_stride = manifest_.keeps_axis ? length : 1;
    const std::int64_t cell_value_count =
        2 + manifest_.input_count * input_stride + output_count_ * output_stride;
    // A block of cells is loaded whole, also if it extends past the end of a row.
    batch_cell_count_ =
        std::clamp<std::int64_t>(kBatchValueCount / cell_value_count, kBlockWidth,
                                 region_.lat.size() * region_.lon.size() + kBlockWidth);
    batch_ = {.step_count = 1,
              .rows_per_block = divide_rounding_up(kBlockValueCount, cell_value_count),
              .latitude_offset = length,
              .longitude_offset = length + batch_cell_count_,
              .has_series = true,
              .coordinate_offset = 0};
    layout_.inputs = {length + 2 * batch_cell_count_, batch_cell_count_ * input_stride,
                      input_stride};
    layout_.outputs = {layout_.inputs.get_offset(manifest_.input_count),
                       batch_cell_count_ * output_stride, output_stride};
    return layout_.outputs.get_offset(output_count_);
  }

  Status compute_pass(const Pass& pass, BufferSink& output) {
    NEARCUT_RETURN_IF_ERROR(write_steps(pass.output_steps.begin, /*has_results=*/false, output));
    const Grid& grid = plan_.input_grid;
    batch_.level = grid.level->values[region_.level_index];
    if (plan_.is_along_time()) {
      const std::int64_t skipped_count = pass.output_steps.begin - pass.input_steps.begin;
      NEARCUT_RETURN_IF_ERROR(compute_series(
          {.first_sample = 0,
           .coordinates = std::span(grid.time->values)
                              .subspan(pass.input_steps.begin, pass.input_steps.size()),
           .time = grid.time->values[pass.input_steps.begin],
           .kept_values =
               shift_range({0, pass.output_steps.size()}, manifest_.keeps_axis ? skipped_count : 0),
           .first_result_step = 0}));
    }
    for (std::int64_t step = 0; step < pass.input_steps.size() && !plan_.is_along_time(); ++step) {
      NEARCUT_RETURN_IF_ERROR(compute_series(
          {.first_sample = step * grid.level->size(),
           .coordinates = grid.level->values,
           .time = grid.time->values[pass.input_steps.begin + step],
           .kept_values = shift_range({0, 1}, manifest_.keeps_axis ? region_.level_index : 0),
           .first_result_step = step}));
    }
    return write_steps(pass.output_steps.end, /*has_results=*/true, output);
  }

  /// One series of each cell of the region.
  struct Series {
    std::int64_t first_sample = 0;
    std::span<const double> coordinates;
    double time = 0;
    /// The values of each output that go to `results_`, from this step on.
    IndexRange kept_values;
    std::int64_t first_result_step = 0;
  };

  Status compute_series(const Series& series) {
    const Grid& grid = plan_.input_grid;
    layout_.column_count = std::ssize(series.coordinates);
    layout_.row_count = 0;
    const IndexRange samples = shift_range({0, layout_.column_count}, series.first_sample);
    std::ranges::copy(series.coordinates, values_ + batch_.coordinate_offset);
    pooled_.process->get_batch_steps().front().time = series.time;
    std::int64_t first_cell = 0;
    for (std::int64_t row = 0; row < region_.lat.size(); ++row) {
      for (std::int64_t x = 0; x < region_.lon.size(); x += kBlockWidth) {
        if (layout_.row_count + kBlockWidth > batch_cell_count_) {
          NEARCUT_RETURN_IF_ERROR(process_batch(series, first_cell));
          first_cell += std::exchange(layout_.row_count, 0);
        }
        for (std::int64_t index = 0; index < manifest_.input_count; ++index) {
          stores_[index].load_block(samples, row, x,
                                    values_ + layout_.inputs.get_offset(index, layout_.row_count),
                                    layout_.inputs.row_stride);
        }
        for (std::int64_t cell = x; cell < std::min(x + kBlockWidth, region_.lon.size()); ++cell) {
          values_[batch_.latitude_offset + layout_.row_count] =
              has_geometry(grid) ? kNan : grid.lat->values[region_.lat.begin + row];
          values_[batch_.longitude_offset + layout_.row_count++] =
              has_geometry(grid)
                  ? kNan
                  : grid.lon->values[wrap_index(region_.lon.begin + cell, grid.lon->size())];
        }
      }
    }
    return process_batch(series, first_cell);
  }

  Status process_batch(const Series& series, std::int64_t first_cell) {
    NEARCUT_RETURN_IF_ERROR(pooled_.process->check_determinism(
        layout_, batch_, {output_count_, manifest_.keeps_axis ? layout_.column_count : 1}));
    NEARCUT_RETURN_IF_ERROR(pooled_.process->process_batch(layout_, batch_));
    for (std::int64_t index = 0; index < output_count_; ++index) {
      for (std::int64_t step = 0; step < series.kept_values.size(); ++step) {
        double* const results = get_results(index, series.first_result_step + step) + first_cell;
        for (std::int64_t cell = 0; cell < layout_.row_count; ++cell) {
          results[cell] =
              values_[layout_.outputs.get_offset(index, cell) + series.kept_values.begin + step];
        }
      }
    }
    return {};
  }

  double* get_results(std::int64_t output_index, std::int64_t step) const {
    return &results_[(output_index * output_step_capacity_ + step) * region_.lat.size() *
                     region_.lon.size()];
  }

  /// Writes the output up to `end_step`, from `results_` or else as missing cells.
  Status write_steps(std::int64_t end_step, bool has_results, BufferSink& output) {
    const std::int64_t width = region_.lon.size();
    for (std::int64_t step = 0; next_output_step_ < end_step; ++next_output_step_, ++step) {
      for (std::int64_t row = 0; row < region_.lat.size(); ++row) {
        for (std::int64_t index = 0; index < output_count_; ++index) {
          const MutableColumn column = output_buffer_.get_next_row(index);
          const std::span validity(column.validity, get_row_word_count(width));
          const std::span values(static_cast<double*>(column.values), get_row_stride(width));
          std::ranges::fill(validity, 0);
          if (has_results) {
            std::copy_n(get_results(index, step) + row * width, width, values.begin());
            set_all_valid(width, validity);
            sandbox::import_finite_values(values, column);
          }
        }
        NEARCUT_RETURN_IF_ERROR(
            output_buffer_.commit_row(next_output_step_, region_.lat.begin + row, output));
      }
    }
    return {};
  }

  const SeriesPlan& plan_;
  const FilterManifest& manifest_;
  const std::int64_t output_count_;
  OutputBuffer output_buffer_;
  Region region_;
  std::vector<SampleStore> stores_;
  /// The outputs of a pass, by output, step and cell.
  std::span<double> results_;
  std::int64_t output_step_capacity_ = 0;
  std::int64_t next_output_step_ = 0;
  sandbox::BatchLayout batch_;
  /// Its rows are the cells of the batch that is being filled.
  sandbox::BlockLayout layout_;
  std::int64_t batch_cell_count_ = 0;
  /// The maximum over all regions, which the driver measures before the first init().
  std::int64_t max_value_count_ = 0;
  sandbox::PooledProcess pooled_;
  double* values_ = nullptr;
};

std::unique_ptr<Filter> SeriesPlan::create_filter() const {
  return std::make_unique<SeriesFilter>(*this);
}

/// Returns boundaries of the steps of `groups` that divide no group.
std::vector<Boundary> move_boundaries_to_groups(const TimeGroups& groups,
                                                std::span<const Boundary> step_boundaries) {
  const std::vector<Boundary> group_boundaries = groups.map_step_boundaries(step_boundaries);
  std::vector<Boundary> boundaries(step_boundaries.size(), Boundary::none);
  for (std::int64_t group = 0; group < groups.get_group_count(); ++group) {
    Boundary& boundary = boundaries[groups.get_ranks({group, group + 1}).begin];
    boundary = std::max(boundary, group_boundaries[group]);
  }
  return boundaries;
}

}  // namespace

FilterPlanResult create_series_plan(SandboxedCall call, Schema schema,
                                    std::optional<GroupedTime> periods) {
  const FilterManifest& manifest = call.manifest;
  const bool is_along_time = manifest.series_axis == SeriesAxis::time;
  std::shared_ptr<const Axis>& axis = is_along_time ? schema.grid.time : schema.grid.level;
  if (!axis->is_dimension) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' works along '{}', but its input has no such dimension",
                      manifest.name, is_along_time ? "time" : "level");
  }
  if (!periods) {
    periods = {{std::vector<std::int32_t>(schema.grid.time->size()), 1}, make_reduced_axis(*axis)};
  }
  if (is_along_time) {
    schema.time_boundaries =
        manifest.keeps_axis ? move_boundaries_to_groups(periods->groups, schema.time_boundaries)
                            : periods->groups.map_step_boundaries(schema.time_boundaries);
  }
  if (!manifest.keeps_axis) {
    axis = std::make_shared<Axis>(std::move(periods->axis));
  }
  return std::make_unique<SeriesPlan>(std::move(schema), std::move(call),
                                      std::move(periods->groups));
}

}  // namespace nearcut
