#include "filters/time/time_reducer.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "filters/common/output_buffer.h"
#include "filters/statistics/moment_partial.h"
#include "filters/statistics/paired_samples.h"
#include "filters/statistics/percentile.h"
#include "filters/statistics/radix_selector.h"
#include "filters/statistics/sample_store.h"
#include "filters/time/time_axis.h"
#include "filters/time/time_leaves.h"

namespace nearcut {
namespace {

/// Most tasks of a reducer that holds all groups end with a partial, and never use its output
/// buffer.
constexpr std::int64_t kFinalBufferCellCount = 2048;

enum class PercentileMethod : std::uint8_t { none, stored_samples, radix_selection };

std::size_t get_largest_chunk_extent(std::span<const Boundary> boundaries) {
  std::size_t extent = 0;
  std::size_t largest_extent = 0;
  for (const Boundary boundary : boundaries) {
    extent = boundary == Boundary::none ? extent + 1 : 1;
    largest_extent = std::max(largest_extent, extent);
  }
  return largest_extent;
}

/// Storing more samples shrinks the tiles, and each tile of a chunk decompresses all of it. Beyond
/// some length that costs more than the further passes of a radix selection.
PercentileMethod choose_percentile_method(const Schema& input, const TimeReduction& reduction) {
  constexpr std::size_t kMaxStoredBytesPerChunk = 24 * kMebibyte;
  constexpr std::size_t kMaxMemoryRatio = 2;
  const std::size_t percentile_count = std::ranges::count_if(
      reduction.statistics,
      [](const Statistic& statistic) { return statistic.percentile.has_value(); });
  if (percentile_count == 0) {
    return PercentileMethod::none;
  }
  std::size_t sample_bytes = 0;
  for (const std::size_t index : reduction.variable_indices) {
    sample_bytes += get_element_bytes(input.variables[index].column_type);
  }
  const std::size_t selector_bytes =
      reduction.variable_indices.size() * percentile_count * RadixSelector::kBytesPerCell;
  const std::size_t cells_per_chunk = get_largest_chunk_extent(input.lat_boundaries) *
                                      get_largest_chunk_extent(input.lon_boundaries);
  const TimeGroups& groups = reduction.groups;
  return groups.get_largest_size({0, groups.get_group_count()}) * sample_bytes >
                 std::max(kMaxMemoryRatio * selector_bytes,
                          kMaxStoredBytesPerChunk / cells_per_chunk)
             ? PercentileMethod::radix_selection
             : PercentileMethod::stored_samples;
}

/// Returns the covariate of a trend: the years from the first step of a period to each of its
/// steps, which do not depend on the query's other periods. A climatology counts from its first
/// step.
std::vector<double> compute_trend_years(const Grid& grid, const TimeReduction& reduction) {
  if (reduction.covariate_index ||
      std::ranges::none_of(reduction.statistics, &Statistic::is_trend)) {
    return {};
  }
  const TimeGroups& groups = reduction.groups;
  const double year_seconds = get_mean_seconds(grid.calendar, PeriodUnit::year);
  std::vector<double> years(grid.time->size());
  for (std::int64_t step = 0; step < grid.time->size(); ++step) {
    const std::int64_t group = groups.get_group(step);
    const std::int64_t origin = groups.is_sequential() ? groups.get_ranks({group, group}).begin : 0;
    years[step] = (get_step_midpoint(*grid.time, step) - get_step_midpoint(*grid.time, origin)) /
                  year_seconds;
  }
  return years;
}

class TimeReducerPlan final : public TimeReductionPlan {
 public:
  TimeReducerPlan(const Schema& input, Schema output_schema, TimeReduction time_reduction)
      : TimeReductionPlan(std::move(output_schema)),
        input_schema(input),
        reduction(std::move(time_reduction)),
        percentile_method(choose_percentile_method(input, reduction)),
        trend_years(compute_trend_years(input.grid, reduction)),
        ordinals(compute_segment_ordinals(input)),
        spans(list_leaf_spans(reduction.groups, ordinals)),
        moments_(list_moments(reduction.statistics)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    const std::vector<Region> pass = reduction.groups.list_step_regions(output_region);
    std::vector<Region> regions = pass;
    while (percentile_method == PercentileMethod::radix_selection &&
           regions.size() < RadixSelector::kMaxPassCount * pass.size()) {
      regions.insert(regions.end(), pass.begin(), pass.end());
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override;
  std::unique_ptr<Filter> create_merging_filter(const Region& input_window) const override;

  double get_nanoseconds_per_input_cell() const override {
    // In the order of PercentileMethod, for one pass.
    constexpr std::array kNanosecondsPerVariable = {0.08, 4.0, 2.0};
    return kNanosecondsPerVariable[static_cast<std::size_t>(percentile_method)] *
           static_cast<double>(get_output_schema().variables.size());
  }

  MergeAxes get_merge_axes() const override {
    return {.time = percentile_method == PercentileMethod::none};
  }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return get_layout(output_region, output_region.time.size()).measure_bytes();
  }

  Status merge_partials(const Region& output_region, MutableByteSpan left,
                        ByteSpan right) const override {
    get_layout(output_region, output_region.time.size()).merge_partials(left, right);
    return {};
  }

  const TimeReduction& get_reduction() const override { return reduction; }
  std::span<const std::int32_t> get_segment_ordinals() const override { return ordinals; }

  Block extract_partial(const Region& output_region, ByteSpan partial,
                        IndexRange groups) const override {
    const MomentPartialLayout layout = get_layout(output_region, groups.size());
    Block part(layout.measure_bytes());
    const auto destinations = layout.view_accumulators(part.get_bytes());
    const auto sources =
        get_layout(output_region, output_region.time.size()).view_constant_accumulators(partial);
    const std::int64_t first_row =
        (groups.begin - output_region.time.begin) * output_region.lat.size();
    for (std::size_t index = 0; index < sources.size(); ++index) {
      reset_moments(destinations[index]);
      copy_moments(select_moment_rows(sources[index], {first_row, first_row + layout.row_count}),
                   destinations[index]);
    }
    return part;
  }

  std::vector<MutableByteSpan> list_group_arrays(const Region& output_region,
                                                 MutableByteSpan partial,
                                                 IndexRange groups) const override {
    const std::int64_t row_count = output_region.lat.size();
    groups = shift_range(groups, -output_region.time.begin);
    std::vector<MutableByteSpan> arrays;
    for (const MomentAccumulator& accumulator :
         get_layout(output_region, output_region.time.size()).view_accumulators(partial)) {
      append_moment_arrays(
          select_moment_rows(accumulator, {groups.begin * row_count, groups.end * row_count}),
          arrays);
    }
    return arrays;
  }

  void write_step_form(IndexRange steps, std::int64_t first_group,
                       NormalForm& form) const override {
    std::vector<double> numbers;
    for (std::int64_t step = steps.begin; step < steps.end; ++step) {
      numbers.insert(numbers.end(),
                     {static_cast<double>(reduction.groups.get_group(step) - first_group),
                      static_cast<double>(ordinals[step]),
                      reduction.step_weights.empty() ? 1 : reduction.step_weights[step],
                      trend_years.empty() ? 0 : trend_years[step]});
    }
    form.add_list("step_properties", numbers);
    if (std::ranges::any_of(reduction.statistics, &Statistic::is_time)) {
      form.add_list("times",
                    std::span(input_schema.grid.time->values).subspan(steps.begin, steps.size()));
    }
  }

  MomentPartialLayout get_layout(const Region& region, std::int64_t group_count) const {
    return {reduction.variable_indices.size(), moments_, !reduction.step_weights.empty(),
            group_count * region.lat.size(), region.lon.size()};
  }

  const Schema& input_schema;
  const TimeReduction reduction;
  const PercentileMethod percentile_method;
  const std::vector<double> trend_years;
  const std::vector<std::int32_t> ordinals;
  const std::vector<LeafSpan> spans;

 private:
  std::vector<Moment> moments_;
};

class TimeReducer final : public Filter {
 public:
  /// A streaming reducer holds one group, and writes it when a later one starts. Any other holds
  /// all groups of its region. Only `input_steps` arrive.
  TimeReducer(const TimeReducerPlan& plan, bool is_streaming, IndexRange input_steps)
      : plan_(plan),
        reduction_(plan.reduction),
        is_streaming_(is_streaming),
        input_steps_(input_steps),
        output_buffer_(plan.get_output_schema()) {
    if (plan.percentile_method == PercentileMethod::stored_samples) {
      sample_stores_.resize(reduction_.variable_indices.size());
      return;
    }
    for (std::size_t column = 0; column < plan.get_output_schema().variables.size(); ++column) {
      const Statistic& statistic = reduction_.statistics[column % reduction_.statistics.size()];
      if (statistic.percentile) {
        selectors_by_column_.emplace(column, *statistic.percentile);
      }
    }
  }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    held_groups_ = {region_.time.begin, is_streaming_ ? region_.time.begin + 1 : region_.time.end};
    partial_ = arena.allocate_array<std::byte>(
        plan_.get_layout(region_, held_groups_.size()).measure_bytes());
    const TimeGroups& groups = reduction_.groups;
    slot_count_ = count_subtree_slots(
        plan_.spans, region_.time,
        groups.is_sequential() ? intersect_ranges(input_steps_, groups.get_ranks(region_.time))
                               : input_steps_);
    slot_memory_ = arena.allocate_array<std::byte>(
        slot_count_ == 0 ? 0 : plan_.get_layout(region_, slot_count_).measure_bytes());
    Region buffered = region_;
    if (!is_streaming_) {
      const std::int64_t row_count =
          divide_rounding_up(kFinalBufferCellCount, get_row_stride(region_.lon.size()));
      buffered.lat.begin = std::max(region_.lat.begin, region_.lat.end - row_count);
    }
    output_buffer_.allocate_rows(buffered, arena);
    if (reduction_.covariate_index) {
      pairs_.allocate_scratch(
          region_, plan_.input_schema.variables[*reduction_.covariate_index].is_uniform, arena);
    }
    if (!sample_stores_.empty()) {
      allocate_sample_stores(arena);
    }
    for (auto& [column_index, selector] : selectors_by_column_) {
      selector.allocate_cells(held_groups_.size() * region_.lat.size(), region_.lon.size(), arena);
    }
  }

  Status init(const Region&) override {
    accumulators_ = plan_.get_layout(region_, held_groups_.size()).view_accumulators(partial_);
    std::ranges::for_each(accumulators_, reset_moments);
    if (slot_count_ > 0) {
      slot_accumulators_ = plan_.get_layout(region_, slot_count_).view_accumulators(slot_memory_);
    }
    slots_ = {region_.time, input_steps_.end};
    span_ = nullptr;
    for (auto& [column_index, selector] : selectors_by_column_) {
      selector.reset_cells();
    }
    regions_per_pass_ = reduction_.groups.list_step_regions(region_).size();
    pass_index_ = 0;
    is_pass_needed_ = true;
    return {};
  }

  bool begin_region(std::size_t input_region_index) override {
    if (input_region_index / regions_per_pass_ != pass_index_) {
      finish_pass();
    }
    return is_pass_needed_;
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    const std::int64_t group = reduction_.groups.get_group(input.time_index);
    if (span_ != nullptr && input.time_index >= span_->end_step) {
      end_span();
    }
    while (!held_groups_.contains(group)) {
      NEARCUT_RETURN_IF_ERROR(advance_group(output));
    }
    if (pass_index_ == 0) {
      if (span_ == nullptr) {
        begin_span(input.time_index);
      }
      accumulate_buffer(input, group);
    }
    for (auto& [column_index, selector] : selectors_by_column_) {
      const std::size_t index = column_index / reduction_.statistics.size();
      selector.add_rows(get_rows(group, input.lat),
                        input.columns[reduction_.variable_indices[index]]);
    }
    return {};
  }

  Status end_input(BufferSink&) override {
    if (span_ != nullptr) {
      end_span();
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    finish_pass();
    while (held_groups_.end < region_.time.end) {
      NEARCUT_RETURN_IF_ERROR(advance_group(output));
    }
    return write_held_groups(output);
  }

  MutableByteSpan get_partial() override { return partial_; }

 private:
  void allocate_sample_stores(Arena& arena) {
    const std::int64_t sample_count = is_streaming_
                                          ? reduction_.groups.get_largest_size(region_.time)
                                          : reduction_.groups.get_ranks(region_.time).size();
    for (std::size_t index = 0; index < sample_stores_.size(); ++index) {
      sample_stores_[index].allocate_samples(get_column_type(index), sample_count,
                                             region_.lat.size(), region_.lon.size(), arena);
    }
    selection_scratch_ = arena.allocate_array<double>(2 * sample_count);
  }

  DataType get_column_type(std::size_t variable_index) const {
    return plan_.input_schema.variables[reduction_.variable_indices[variable_index]].column_type;
  }

  IndexRange get_rows(std::int64_t group, IndexRange lat) const {
    return get_plane_rows(region_, group - held_groups_.begin, lat);
  }

  /// Returns the accumulator and the rows of a subtree of `group`.
  std::pair<const MomentAccumulator&, IndexRange> locate_slot(std::size_t variable_index,
                                                              std::int64_t group, std::int32_t slot,
                                                              IndexRange lat) const {
    if (slot == SubtreeSlots::kGroupSlot) {
      return {accumulators_[variable_index], get_rows(group, lat)};
    }
    return {slot_accumulators_[variable_index], get_plane_rows(region_, slot, lat)};
  }

  MomentAccumulator view_slot(std::size_t variable_index, std::int32_t slot) const {
    const auto [accumulator, rows] = locate_slot(variable_index, span_->group, slot, region_.lat);
    return select_moment_rows(accumulator, rows);
  }

  void begin_span(std::int64_t step) {
    span_ = &plan_.spans[find_leaf_span(plan_.spans, step)];
    const auto [slot, is_new] = slots_.begin_span(*span_);
    slot_ = slot;
    for (std::size_t index = 0; is_new && index < accumulators_.size(); ++index) {
      reset_moments(view_slot(index, slot));
    }
  }

  void end_span() {
    slots_.end_span(*span_, [this](std::int32_t left_slot, std::int32_t right_slot) {
      for (std::size_t index = 0; index < accumulators_.size(); ++index) {
        merge_moments(view_slot(index, left_slot), view_slot(index, right_slot));
      }
    });
    span_ = nullptr;
  }

  std::int64_t get_first_rank() const { return reduction_.groups.get_ranks(held_groups_).begin; }

  /// Requires equal weights.
  double get_min_sample_count(std::int64_t group) const {
    return std::max(reduction_.coverages[group].count, reduction_.coverages[group].weight);
  }

  SampleProperties prepare_properties(const Buffer& input) const {
    SampleProperties properties{.time = plan_.input_schema.grid.time->values[input.time_index]};
    if (!reduction_.step_weights.empty()) {
      properties.weight = reduction_.step_weights[input.time_index];
    }
    if (!plan_.trend_years.empty()) {
      properties.covariate = plan_.trend_years[input.time_index];
    }
    return properties;
  }

  void accumulate_buffer(const Buffer& input, std::int64_t group) {
    const SampleProperties properties = prepare_properties(input);
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      const Column& column = input.columns[reduction_.variable_indices[index]];
      const auto [accumulator, rows] = locate_slot(index, group, slot_, input.lat);
      if (reduction_.covariate_index) {
        pairs_.accumulate_pairs(accumulator, rows, column,
                                input.columns[*reduction_.covariate_index], properties);
      } else {
        accumulate_moments(accumulator, rows, column, properties);
      }
      if (!sample_stores_.empty()) {
        sample_stores_[index].store_rows(
            reduction_.groups.get_rank(input.time_index) - get_first_rank(),
            get_plane_rows(region_, 0, input.lat), column);
      }
    }
  }

  void finish_pass() {
    ++pass_index_;
    is_pass_needed_ = false;
    for (auto& [column_index, selector] : selectors_by_column_) {
      selector.finish_pass();
      is_pass_needed_ |= !selector.is_complete();
    }
  }

  Status advance_group(BufferSink& output) {
    NEARCUT_RETURN_IF_ERROR(write_held_groups(output));
    held_groups_ = shift_range(held_groups_, 1);
    std::ranges::for_each(accumulators_, reset_moments);
    return {};
  }

  Status write_held_groups(BufferSink& output) {
    const std::int64_t row_count = output_buffer_.get_row_capacity();
    for (std::int64_t group = held_groups_.begin; group < held_groups_.end; ++group) {
      for (std::int64_t row = region_.lat.begin; row < region_.lat.end; row += row_count) {
        NEARCUT_RETURN_IF_ERROR(
            write_rows(group, intersect_ranges({row, row + row_count}, region_.lat), output));
      }
    }
    return {};
  }

  Status write_rows(std::int64_t group, IndexRange lat, BufferSink& output) {
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      write_statistics(index, group, lat);
    }
    for (const auto& [column_index, selector] : selectors_by_column_) {
      selector.write_percentiles(get_rows(group, lat), get_min_sample_count(group),
                                 output_buffer_.get_column(column_index));
    }
    return output_buffer_.write_rows(group, lat, output);
  }

  void write_statistics(std::size_t variable_index, std::int64_t group, IndexRange lat) {
    std::size_t column_index = variable_index * reduction_.statistics.size();
    for (const Statistic& statistic : reduction_.statistics) {
      const MutableColumn column = output_buffer_.get_column(column_index++);
      if (statistic.percentile) {
        std::fill_n(column.validity, lat.size() * get_row_word_count(region_.lon.size()), 0);
      } else {
        write_moment(accumulators_[variable_index], statistic.moment, get_rows(group, lat), column,
                     reduction_.coverages[group]);
      }
    }
    const IndexRange samples =
        shift_range(reduction_.groups.get_ranks({group, group + 1}), -get_first_rank());
    for (std::int64_t row = lat.begin; row < lat.end && !sample_stores_.empty(); ++row) {
      sample_stores_[variable_index].visit_series(
          samples, row - region_.lat.begin, [&](std::int64_t x, std::span<double> series) {
            write_percentiles(series, get_min_sample_count(group), variable_index,
                              (row - lat.begin) * get_row_stride(region_.lon.size()) + x);
          });
    }
  }

  void write_percentiles(std::span<double> series, double min_count, std::size_t variable_index,
                         std::int64_t cell) {
    const auto values = series.first(copy_valid_values(series, series.data()));
    if (static_cast<double>(values.size()) < min_count) {
      return;
    }
    std::size_t column_index = variable_index * reduction_.statistics.size();
    for (const Statistic& statistic : reduction_.statistics) {
      if (statistic.percentile) {
        const double value = compute_percentile(values, *statistic.percentile, selection_scratch_);
        const MutableColumn column = output_buffer_.get_column(column_index);
        static_cast<double*>(column.values)[cell] = value;
        set_bit_if(!std::isnan(value), column.validity, cell);
      }
      ++column_index;
    }
  }

  const TimeReducerPlan& plan_;
  const TimeReduction& reduction_;
  const bool is_streaming_;
  const IndexRange input_steps_;
  OutputBuffer output_buffer_;
  Region region_;
  IndexRange held_groups_;
  MutableByteSpan partial_;
  std::vector<MomentAccumulator> accumulators_;
  SubtreeSlots slots_;
  std::int64_t slot_count_ = 0;
  MutableByteSpan slot_memory_;
  /// Has the rows of the region once per slot.
  std::vector<MomentAccumulator> slot_accumulators_;
  /// The span that is being accumulated, if any, and its slot.
  const LeafSpan* span_ = nullptr;
  std::int32_t slot_ = SubtreeSlots::kGroupSlot;
  PairedSamples pairs_;
  std::vector<SampleStore> sample_stores_;
  std::span<double> selection_scratch_;
  std::map<std::size_t, RadixSelector> selectors_by_column_;
  std::size_t regions_per_pass_ = 1;
  std::size_t pass_index_ = 0;
  bool is_pass_needed_ = true;
};

std::unique_ptr<Filter> TimeReducerPlan::create_filter() const {
  return std::make_unique<TimeReducer>(
      *this,
      reduction.groups.is_sequential() && percentile_method != PercentileMethod::radix_selection,
      IndexRange{0, std::ssize(ordinals)});
}

std::unique_ptr<Filter> TimeReducerPlan::create_merging_filter(const Region& input_window) const {
  return std::make_unique<TimeReducer>(*this, /*is_streaming=*/false, input_window.time);
}

}  // namespace

std::unique_ptr<FilterPlan> create_time_reducer_plan(const Schema& input_schema,
                                                     Schema output_schema,
                                                     TimeReduction reduction) {
  return std::make_unique<TimeReducerPlan>(input_schema, std::move(output_schema),
                                           std::move(reduction));
}

}  // namespace nearcut
