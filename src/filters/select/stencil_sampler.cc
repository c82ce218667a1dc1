#include "filters/select/stencil_sampler.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <numeric>

#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "filters/select/stencil_schedule.h"
#include "filters/statistics/percentile.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

/// The cells of all variables that a pass holds, and the samples that it has at most.
constexpr std::int64_t kPassValueCount = 256 * 1024;
constexpr std::int64_t kMaxPassSampleCount = 8192;

/// A double cannot hold every int64, so the cells of such an output hold its bits instead.
bool has_integer_bits(const StreamVariable& output) {
  return output.column_type == DataType::int64;
}

/// Returns the weighted sum of the `stencil.count` values, which are `stride` apart.
double interpolate_values(const double* values, const AxisStencil& stencil, std::int64_t stride) {
  return stencil.count == 1 ? values[0]
                            : values[0] + (values[stride] - values[0]) * stencil.fraction;
}

/// `cells` are in the order of level, row and column, and are overwritten.
double interpolate_cells(std::span<double> cells, const Stencil& stencil) {
  std::int64_t count = std::ssize(cells);
  for (const AxisStencil* axis : {&stencil.lon, &stencil.lat, &stencil.level}) {
    count /= axis->count;
    for (std::int64_t index = 0; index < count; ++index) {
      cells[index] = interpolate_values(&cells[index * axis->count], *axis, 1);
    }
  }
  return cells.front();
}

/// `values` has no NaN, and `scratch` is twice as long.
double compute_statistic(const Statistic& statistic, std::span<const double> values,
                         std::span<double> scratch) {
  const auto count = static_cast<double>(values.size());
  if (!statistic.percentile && statistic.moment == Moment::count) {
    return count;
  }
  if (values.empty()) {
    return kNan;
  }
  if (statistic.percentile) {
    return compute_percentile(values, *statistic.percentile, scratch);
  }
  const auto add_terms = [&](const auto& compute_term) {
    return std::accumulate(values.begin(), values.end(), 0.0,
                           [&](double sum, double value) { return sum + compute_term(value); });
  };
  // The mean of equal values is exact.
  const double origin = std::isfinite(values.front()) ? values.front() : 0;
  const double mean = origin + add_terms([&](double value) { return value - origin; }) / count;
  switch (statistic.moment) {
    case Moment::sum:
      return add_terms(std::identity());
    case Moment::min:
      return std::ranges::min(values);
    case Moment::max:
      return std::ranges::max(values);
    case Moment::mean:
      return mean;
    default:
      const double variance =
          add_terms([&](double value) { return (value - mean) * (value - mean); }) / count;
      return statistic.moment == Moment::variance ? variance : std::sqrt(variance);
  }
}

class StencilSamplerPlan final : public FilterPlan {
 public:
  StencilSamplerPlan(Schema output_schema, const Schema& input, StencilSampling sampling)
      : FilterPlan(std::move(output_schema)),
        set{std::move(sampling.stencils), AxisBlocks(input.time_boundaries),
            AxisBlocks(input.lat_boundaries), AxisBlocks(input.lon_boundaries)},
        has_times(sampling.has_times),
        has_levels(sampling.has_levels),
        statistics(std::move(sampling.statistics)),
        outputs_per_input(std::max<std::int64_t>(std::ssize(statistics), 1)),
        input_count(std::ssize(input.variables) / outputs_per_input) {
    for (const Stencil& stencil : set.stencils) {
      max_cell_count =
          std::max<std::int64_t>(max_cell_count, std::int64_t{stencil.level.count} *
                                                     stencil.lat.count * stencil.lon.count);
      max_step_count = std::max<std::int64_t>(max_step_count, stencil.time.count);
    }
    set.max_pass_sample_count = std::clamp<std::int64_t>(
        kPassValueCount / max_cell_count / input_count, 1, kMaxPassSampleCount);
    const auto schedule = get_schedule({0, std::ssize(set.stencils)});
    schedule_bytes = schedule->get_memory_bytes();
    read_count = schedule->reads.size();
  }

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    const auto schedule = get_schedule(output_region.lon);
    std::vector<Region> regions;
    regions.reserve(get_batch_count(output_region) * schedule->reads.size());
    for (std::int64_t batch = 0; batch < get_batch_count(output_region); ++batch) {
      for (const StencilSchedule::Read& read : schedule->reads) {
        regions.push_back({has_times ? read.time.widen() : get_batch_steps(output_region, batch),
                           has_levels ? read.level_index : output_region.level_index,
                           read.lat.widen(), read.lon.widen()});
      }
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return create_merging_filter({.time = {0, INT64_MAX}});
  }
  std::unique_ptr<Filter> create_merging_filter(const Region& input_window) const override;

  double get_nanoseconds_per_input_cell() const override { return 0.001; }

  /// Tasks divide a track by time if they cannot divide it in the order of its positions.
  MergeAxes get_merge_axes() const override {
    const std::vector<Boundary>& boundaries = get_output_schema().lon_boundaries;
    return {.time = has_times && std::ranges::max(boundaries) == Boundary::none};
  }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return get_result_count(output_region) * sizeof(double);
  }

  /// The bytes of a sample are zero in all partials but one.
  Status merge_partials(const Region&, MutableByteSpan left, ByteSpan right) const override {
    std::ranges::transform(left, right, left.begin(), std::bit_or());
    return {};
  }

  /// Each output has a result per position and per step of its stencil, or of `region`.
  [[nodiscard]] std::int64_t get_plane_count(const Region& region) const {
    return has_times ? max_step_count : region.time.size();
  }
  [[nodiscard]] std::int64_t get_result_count(const Region& region) const {
    return input_count * outputs_per_input * get_plane_count(region) * region.lon.size();
  }
  [[nodiscard]] std::int64_t get_pass_sample_count(const Region& region) const {
    return std::min(set.max_pass_sample_count, region.lon.size() * max_step_count);
  }

  /// Positions without times run the schedule once for each batch of the output's steps.
  [[nodiscard]] std::int64_t get_batch_step_count(const Region& region) const {
    const std::int64_t value_count = get_pass_sample_count(region) * max_cell_count * input_count;
    return std::clamp<std::int64_t>(kPassValueCount / value_count, 1, region.time.size());
  }
  [[nodiscard]] std::int64_t get_batch_count(const Region& region) const {
    return divide_rounding_up(region.time.size(), get_batch_step_count(region));
  }
  [[nodiscard]] IndexRange get_batch_steps(const Region& region, std::int64_t batch) const {
    const std::int64_t count = get_batch_step_count(region);
    return intersect_ranges(shift_range({0, count}, region.time.begin + batch * count),
                            region.time);
  }

  [[nodiscard]] std::shared_ptr<const StencilSchedule> get_schedule(IndexRange points) const {
    const std::scoped_lock lock(schedule_mutex_);
    const auto cached = std::ranges::find(schedules_, points, &StencilSchedule::points);
    if (cached != schedules_.end()) {
      return *cached;
    }
    std::erase_if(schedules_, [&](const auto& schedule) {
      return !intersect_ranges(schedule->points, points).empty();
    });
    return schedules_.emplace_back(std::make_shared<StencilSchedule>(set, points));
  }

  StencilSet set;
  const bool has_times;
  const bool has_levels;
  const std::vector<Statistic> statistics;
  const std::int64_t outputs_per_input;
  const std::int64_t input_count;
  /// Of any stencil: its cells in one step, and its steps.
  std::int64_t max_cell_count = 1;
  std::int64_t max_step_count = 1;
  /// Of the schedule of all positions.
  std::size_t schedule_bytes = 0;
  std::size_t read_count = 0;

 private:
  mutable std::mutex schedule_mutex_;
  /// Their ranges are disjoint, so they hold those of all tiles in about `schedule_bytes`.
  mutable std::vector<std::shared_ptr<const StencilSchedule>> schedules_;
};

class StencilSampler final : public Filter {
 public:
  StencilSampler(const StencilSamplerPlan& plan, IndexRange input_steps)
      : plan_(plan), input_steps_(input_steps), output_buffer_(plan.get_output_schema()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    batch_step_count_ = plan_.get_batch_step_count(region_);
    cells_ = arena.allocate_array<double>(plan_.get_pass_sample_count(region_) * batch_step_count_ *
                                          plan_.input_count * plan_.max_cell_count);
    scratch_ = arena.allocate_array<double>(2 * plan_.max_cell_count);
    results_ = arena.allocate_array<double>(plan_.get_result_count(region_));
    output_buffer_.allocate_rows(region_, arena);
    // Declares these positions' share of the driver's list of regions.
    const std::size_t list_bytes =
        plan_.read_count * plan_.get_batch_count(region_) * sizeof(Region);
    std::ignore = arena.allocate_array<std::byte>(list_bytes * region_.lon.size() /
                                                  plan_.set.stencils.size());
  }

  Status init(const Region&) override {
    schedule_ = plan_.get_schedule(region_.lon);
    pass_ = {};
    std::ranges::fill(results_, 0);
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink&) override {
    const auto [batch, read_index] =
        std::div(static_cast<std::int64_t>(input_region_index), std::ssize(schedule_->reads));
    const StencilSchedule::Read& read = schedule_->reads[read_index];
    if (const IndexRange steps = plan_.get_batch_steps(region_, batch);
        read.pass.widen() != pass_ || steps != batch_steps_) {
      finish_pass();
      pass_ = read.pass.widen();
      batch_steps_ = steps;
    }
    auto entries = std::span(schedule_->read_samples)
                       .subspan(read.entries.widen().begin, read.entries.widen().size());
    if (plan_.has_times) {
      entries = std::ranges::equal_range(entries, input.time_index, {}, [&](std::int32_t index) {
        return std::int64_t{schedule_->samples[index].step};
      });
    }
    const std::int64_t step_offset = plan_.has_times ? 0 : input.time_index - batch_steps_.begin;
    for (std::int64_t variable = 0; variable < plan_.input_count && !entries.empty(); ++variable) {
      const Column& column = input.columns[variable];
      const StreamVariable& output = get_output(variable * plan_.outputs_per_input);
      visit_data_type(column.type, [&]<typename T>(T) {
        const auto decode_cell = [&](std::int64_t cell) {
          const T stored = static_cast<const T*>(column.values)[cell];
          const bool is_valid = get_bit(column.validity, cell);
          if constexpr (std::is_same_v<T, std::int64_t>) {
            if (has_integer_bits(output)) {
              return std::bit_cast<double>(is_valid ? stored : output.fill_value.value_or(0));
            }
          }
          return is_valid ? static_cast<double>(stored) * column.scale + column.offset : kNan;
        };
        for (const std::int32_t index : entries) {
          copy_cells(input, decode_cell, read.level_index,
                     plan_.set.stencils[schedule_->samples[index].point],
                     get_cells(index, step_offset, variable));
        }
      });
    }
    return {};
  }

  Status end_input(BufferSink&) override {
    finish_pass();
    return {};
  }

  Status finalize(BufferSink& output) override {
    for (std::int64_t step = 0; step < region_.time.size(); ++step) {
      for (std::int64_t index = 0; index < plan_.input_count * plan_.outputs_per_input; ++index) {
        write_row(index, step);
      }
      NEARCUT_RETURN_IF_ERROR(
          output_buffer_.write_rows(region_.time.begin + step, region_.lat, output));
    }
    return {};
  }

  MutableByteSpan get_partial() override { return std::as_writable_bytes(results_); }

 private:
  const StreamVariable& get_output(std::int64_t index) const {
    return plan_.get_output_schema().variables[index];
  }

  double* get_cells(std::int64_t sample_index, std::int64_t step_offset,
                    std::int64_t variable) const {
    const std::int64_t slot = (sample_index - pass_.begin) * batch_step_count_ + step_offset;
    return &cells_[(slot * plan_.input_count + variable) * plan_.max_cell_count];
  }

  double& get_result(std::int64_t output_index, std::int64_t plane, std::int64_t point) const {
    return results_[(output_index * plan_.get_plane_count(region_) + plane) * region_.lon.size() +
                    point - region_.lon.begin];
  }

  /// Decodes those cells of `stencil` that `input` has.
  void copy_cells(const Buffer& input, const auto& decode_cell, std::int64_t level,
                  const Stencil& stencil, double* cells) const {
    const IndexRange rows = intersect_ranges(stencil.lat.get_indices(), input.lat);
    const std::int64_t first_row = (level - stencil.level.first_index) * stencil.lat.count;
    for (const std::int64_t shift : {std::int64_t{0}, std::ssize(plan_.set.lon.chunks)}) {
      const IndexRange indices = shift_range(stencil.lon.get_indices(), -shift);
      const IndexRange columns = intersect_ranges(indices, input.lon);
      for (std::int64_t row = rows.begin; row < rows.end; ++row) {
        for (std::int64_t x = columns.begin; x < columns.end; ++x) {
          cells[(first_row + row - stencil.lat.first_index) * stencil.lon.count + x -
                indices.begin] =
              decode_cell((row - input.lat.begin) * input.get_row_stride() + x - input.lon.begin);
        }
      }
    }
  }

  void finish_pass() {
    for (std::int64_t index = pass_.begin; index < pass_.end; ++index) {
      const auto [point, step] = schedule_->samples[index];
      if (plan_.has_times && input_steps_.contains(step)) {
        compute_results(index, 0, step - plan_.set.stencils[point].time.first_index);
      }
      for (std::int64_t offset = 0; offset < batch_steps_.size() && !plan_.has_times; ++offset) {
        compute_results(index, offset, batch_steps_.begin - region_.time.begin + offset);
      }
    }
    pass_ = {};
  }

  void compute_results(std::int64_t sample_index, std::int64_t step_offset, std::int64_t plane) {
    const std::int64_t point = schedule_->samples[sample_index].point;
    const Stencil& stencil = plan_.set.stencils[point];
    for (std::int64_t variable = 0; variable < plan_.input_count; ++variable) {
      std::span cells(get_cells(sample_index, step_offset, variable),
                      std::int64_t{stencil.level.count} * stencil.lat.count * stencil.lon.count);
      if (plan_.statistics.empty()) {
        get_result(variable, plane, point) = interpolate_cells(cells, stencil);
        continue;
      }
      cells = cells.first(copy_valid_values(cells, cells.data()));
      for (std::int64_t index = 0; index < plan_.outputs_per_input; ++index) {
        get_result(variable * plan_.outputs_per_input + index, plane, point) =
            compute_statistic(plan_.statistics[index], cells, scratch_);
      }
    }
  }

  void write_row(std::int64_t output_index, std::int64_t plane) {
    const StreamVariable& output = get_output(output_index);
    const MutableColumn column = output_buffer_.get_column(output_index);
    std::fill_n(column.validity, get_row_word_count(region_.lon.size()), 0);
    const double unmatched_value =
        plan_.statistics.empty()
            ? kNan
            : compute_statistic(plan_.statistics[output_index % plan_.outputs_per_input], {}, {});
    for (std::int64_t x = 0; x < region_.lon.size(); ++x) {
      const Stencil& stencil = plan_.set.stencils[region_.lon.begin + x];
      const double value =
          stencil.is_empty()
              ? unmatched_value
              : interpolate_values(&get_result(output_index, plane, region_.lon.begin + x),
                                   stencil.time, region_.lon.size());
      if (has_integer_bits(output)) {
        const auto integer = std::bit_cast<std::int64_t>(value);
        static_cast<std::int64_t*>(column.values)[x] = integer;
        set_bit_if(!stencil.is_empty() && integer != output.fill_value, column.validity, x);
      } else if (!std::isnan(value)) {
        visit_data_type(output.column_type, [&]<typename T>(T) {
          static_cast<T*>(column.values)[x] = static_cast<T>(value);
        });
        set_bit_if(true, column.validity, x);
      }
    }
  }

  const StencilSamplerPlan& plan_;
  /// The steps that this task receives.
  const IndexRange input_steps_;
  OutputBuffer output_buffer_;
  Region region_;
  std::shared_ptr<const StencilSchedule> schedule_;
  /// The samples and the output steps whose cells are in `cells_`.
  IndexRange pass_;
  IndexRange batch_steps_;
  std::int64_t batch_step_count_ = 0;
  std::span<double> cells_;
  std::span<double> scratch_;
  std::span<double> results_;
};

std::unique_ptr<Filter> StencilSamplerPlan::create_merging_filter(
    const Region& input_window) const {
  return std::make_unique<StencilSampler>(*this, input_window.time);
}

/// Divides a track where it enters another time segment, if it seldom returns to an earlier step.
std::vector<Boundary> divide_track(std::span<const Stencil> stencils, const AxisBlocks& time) {
  std::vector<Boundary> boundaries(stencils.size());
  std::vector<bool> is_step_visited(time.segments.size());
  std::int64_t return_count = 0;
  std::optional<std::int32_t> previous_step;
  for (std::size_t point = 0; point < stencils.size(); ++point) {
    const std::int32_t step = stencils[point].time.first_index;
    if (stencils[point].is_empty() || step == previous_step) {
      continue;
    }
    if (previous_step) {
      boundaries[point] =
          time.segments[step] == time.segments[*previous_step] ? Boundary::chunk : Boundary::run;
    }
    return_count += is_step_visited[step] ? 1 : 0;
    is_step_visited[step] = true;
    previous_step = step;
  }
  if (2 * return_count > std::count(is_step_visited.begin(), is_step_visited.end(), true)) {
    std::ranges::fill(boundaries, Boundary::none);
  }
  return boundaries;
}

}  // namespace

std::size_t get_stencil_table_bytes(const FilterPlan& plan) {
  const auto* sampler = dynamic_cast<const StencilSamplerPlan*>(&plan);
  return sampler == nullptr
             ? 0
             : std::span(sampler->set.stencils).size_bytes() + sampler->schedule_bytes;
}

std::unique_ptr<FilterPlan> create_stencil_sampler_plan(Schema schema, Axis point_axis,
                                                        StencilSampling sampling) {
  Schema output = schema;
  output.grid.lat = std::make_shared<Axis>(make_absent_axis("lat"));
  output.grid.lon = std::make_shared<Axis>(std::move(point_axis));
  output.lat_boundaries = {Boundary::none};
  output.lon_boundaries.assign(sampling.stencils.size(), Boundary::none);
  if (sampling.has_times) {
    output.grid.time = std::make_shared<Axis>(make_absent_axis("time"));
    output.time_boundaries = {Boundary::none};
    output.lon_boundaries = divide_track(sampling.stencils, AxisBlocks(schema.time_boundaries));
  }
  if (sampling.has_levels) {
    output.grid.level = std::make_shared<Axis>(make_absent_axis("level"));
  }
  for (StreamVariable& variable : output.variables) {
    if (variable.kind != VariableKind::count || sampling.statistics.empty()) {
      ensure_fill_value(variable);
    }
    // A row joins time steps with different packings.
    if (!is_integer_variable(variable)) {
      variable.column_type = DataType::float64;
    }
  }
  return std::make_unique<StencilSamplerPlan>(std::move(output), schema, std::move(sampling));
}

}  // namespace nearcut
