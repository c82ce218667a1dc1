// The filter `marine_heatwave`: flags the days in runs above a calendar-day percentile. The first
// pass reads the baseline. The second reduces each value to two bits, on which runs are found for
// 64 cells at a time.

#include <algorithm>
#include <cmath>

#include "filters/common/column_kernels.h"
#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/statistics/selection_kernels.h"
#include "filters/time/baseline_plan.h"
#include "filters/time/heatwave_thresholds.h"
#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxDayCount = 359;
/// The output steps whose bits are held at a time.
constexpr std::int64_t kStepsPerInterval = 2048;

struct HeatwaveSettings {
  ThresholdSettings thresholds;
  std::int64_t min_duration_days = 1;
  std::int64_t max_gap_days = 0;
  std::int64_t max_missing_days = 0;
  std::size_t variable_index = 0;
  DataType column_type = DataType::float64;
  /// For each time step, its calendar day, and its day on an axis whose long gaps are shortened.
  std::vector<std::int32_t> phases;
  std::vector<std::int64_t> days;
  IndexRange baseline_steps;

  /// Adds the steps that can decide whether one of `output_steps` is in a heatwave.
  [[nodiscard]] IndexRange add_halo(IndexRange output_steps) const {
    const std::int64_t halo = (min_duration_days - 1) * (max_missing_days + 1) + max_gap_days;
    return intersect_ranges({output_steps.begin - halo, output_steps.end + halo},
                            {0, std::ssize(days)});
  }

  /// The margins make the days before the first run and after the last one a long gap.
  [[nodiscard]] IndexRange get_days_with_margins(IndexRange output_steps) const {
    const IndexRange steps = add_halo(output_steps);
    return {days[steps.begin] - max_gap_days - 1, days[steps.end - 1] + max_gap_days + 2};
  }
};

std::vector<IndexRange> divide_into_intervals(IndexRange steps) {
  std::vector<IndexRange> intervals;
  for (std::int64_t step = steps.begin; step < steps.end; step += kStepsPerInterval) {
    intervals.push_back(intersect_ranges({step, step + kStepsPerInterval}, steps));
  }
  return intervals;
}

/// Clears each bit unless the same bit is set in `min_length` consecutive words around it.
void clear_short_runs(std::span<std::uint64_t> words, std::int64_t min_length) {
  // Each pass extends by one word the run that a set bit is known to start.
  for (std::int64_t pass = 1; pass < min_length; ++pass) {
    for (std::size_t index = 0; index + 1 < words.size(); ++index) {
      words[index] &= words[index + 1];
    }
    words.back() = 0;
  }
  for (std::int64_t pass = 1; pass < min_length; ++pass) {
    for (std::size_t index = words.size() - 1; index > 0; --index) {
      words[index] |= words[index - 1];
    }
  }
}

/// Like clear_short_runs(), but as if the bits that are set in `skipped` were removed from the
/// series. They are clear in `words`.
void clear_short_interrupted_runs(std::span<std::uint64_t> words,
                                  std::span<const std::uint64_t> skipped, std::int64_t min_length) {
  for (std::int64_t pass = 1; pass < min_length; ++pass) {
    std::uint64_t next = 0;
    for (std::size_t index = words.size(); index-- > 0;) {
      words[index] &= std::exchange(next, words[index] | (next & skipped[index]));
    }
  }
  for (std::int64_t pass = 1; pass < min_length; ++pass) {
    std::uint64_t previous = 0;
    for (std::size_t index = 0; index < words.size(); ++index) {
      words[index] |=
          std::exchange(previous, words[index] | (previous & skipped[index])) & ~skipped[index];
    }
  }
}

void invert_words(std::span<std::uint64_t> words) {
  std::ranges::transform(words, words.begin(), std::bit_not());
}

class HeatwaveFilter final : public BaselineFilter {
 public:
  HeatwaveFilter(const Schema& output_schema, const HeatwaveSettings& settings)
      : settings_(settings), thresholds_(settings.thresholds), output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    intervals_ = divide_into_intervals(region_.time);
    std::int64_t day_count = 0;
    for (const IndexRange steps : intervals_) {
      day_count = std::max(day_count, settings_.get_days_with_margins(steps).size());
    }
    row_word_count_ = get_row_word_count(region_.lon.size());
    const std::int64_t word_count = day_count * region_.lat.size() * row_word_count_;
    flags_ = arena.allocate_array<std::uint64_t>(word_count);
    validity_ = arena.allocate_array<std::uint64_t>(word_count);
    skipped_days_ = arena.allocate_array<std::uint64_t>(day_count);
    row_values_ = arena.allocate_array<double>(get_row_stride(region_.lon.size()));
    is_at_most_ = arena.allocate_array<std::uint64_t>(row_word_count_);
    is_at_least_ = arena.allocate_array<std::uint64_t>(row_word_count_);
    thresholds_.allocate_scratch(settings_.column_type, region_.lat.size(), region_.lon.size(),
                                 arena);
    output_buffer_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    thresholds_.reset_thresholds();
    return {};
  }

  bool begin_region(std::size_t input_region_index) override {
    const std::size_t baseline_count = settings_.thresholds.blocks.get_step_ranges().size();
    output_steps_ = {};
    if (input_region_index >= baseline_count) {
      output_steps_ = intervals_[input_region_index - baseline_count];
      days_ = settings_.get_days_with_margins(output_steps_);
      std::ranges::fill(flags_, 0);
      std::ranges::fill(validity_, 0);
    }
    return true;
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    if (output_steps_.empty()) {
      thresholds_.add_baseline_rows(input_region_index, input.time_index,
                                    get_plane_rows(region_, 0, input.lat),
                                    input.columns[settings_.variable_index]);
      return {};
    }
    for (std::int64_t lat_index = input.lat.begin; lat_index < input.lat.end; ++lat_index) {
      compare_row(get_buffer_row(input, settings_.variable_index, lat_index), input.time_index,
                  lat_index - region_.lat.begin);
    }
    const bool is_last_buffer = input.time_index + 1 == settings_.add_halo(output_steps_).end &&
                                input.lat.end == region_.lat.end;
    return is_last_buffer ? write_output_steps(output) : Status();
  }

  void export_baseline_row(std::int64_t phase, std::int64_t row, std::size_t /*field_index*/,
                           MutableColumn cells) const override {
    const std::span<const double> thresholds = thresholds_.get_row(phase, row);
    std::ranges::copy(thresholds, static_cast<double*>(cells.values));
    for (std::int64_t x = 0; x < std::ssize(thresholds); ++x) {
      set_bit_if(!std::isnan(thresholds[x]), cells.validity, x);
    }
  }

  void import_baseline_row(std::int64_t phase, std::int64_t row, std::size_t /*field_index*/,
                           MutableColumn cells) override {
    const std::span<double> thresholds = thresholds_.get_row(phase, row);
    for (std::int64_t x = 0; x < std::ssize(thresholds); ++x) {
      if (get_bit(cells.validity, x)) {
        thresholds[x] = static_cast<double*>(cells.values)[x];
      }
    }
  }

 private:
  Status write_output_steps(BufferSink& output) {
    for (std::int64_t word = 0; word < region_.lat.size() * row_word_count_; ++word) {
      const std::span<std::uint64_t> series = flags_.subspan(word * days_.size(), days_.size());
      clear_short_interrupted_runs(series, find_skipped_days(word), settings_.min_duration_days);
      invert_words(series);
      clear_short_runs(series, settings_.max_gap_days + 1);
      invert_words(series);
    }
    const Region interval{output_steps_, region_.level_index, region_.lat, region_.lon};
    return for_each_buffer(interval, [&](std::int64_t step, IndexRange lat) {
      expand_flags(step, get_plane_rows(region_, 0, lat), output_buffer_.get_column(0));
      return output_buffer_.write_rows(step, lat, output);
    });
  }

  /// Returns the missing days that do not end a run, since few enough of them are consecutive.
  std::span<const std::uint64_t> find_skipped_days(std::int64_t plane_word) {
    const auto validity = validity_.subspan(plane_word * days_.size(), days_.size());
    const auto days = skipped_days_.first(days_.size());
    std::ranges::transform(validity, days.begin(), std::bit_not());
    clear_short_runs(days, settings_.max_missing_days + 1);
    std::ranges::transform(days, validity, days.begin(), std::bit_or());
    invert_words(days);
    return days;
  }

  /// The days of one word of a plane are consecutive in `flags_` and `validity_`.
  std::int64_t get_word_index(std::int64_t step, std::int64_t plane_word) const {
    return plane_word * days_.size() + settings_.days[step] - days_.begin;
  }

  void compare_row(const Column& column, std::int64_t step, std::int64_t row) {
    unpack_column(column, row_values_);
    const double* thresholds = thresholds_.get_row(settings_.phases[step], row).data();
    select_in_cell_ranges(row_values_, row_values_.data(), thresholds, is_at_most_.data());
    select_in_cell_ranges(row_values_, thresholds, row_values_.data(), is_at_least_.data());
    for (std::int64_t word = 0; word < row_word_count_; ++word) {
      const std::int64_t index = get_word_index(step, row * row_word_count_ + word);
      validity_[index] = column.validity[word] & (is_at_most_[word] | is_at_least_[word]);
      flags_[index] = validity_[index] & ~is_at_most_[word];
    }
  }

  void expand_flags(std::int64_t step, IndexRange rows, MutableColumn output) const {
    auto* values = static_cast<std::uint8_t*>(output.values);
    for (std::int64_t word = 0; word < rows.size() * row_word_count_; ++word) {
      const std::int64_t index = get_word_index(step, rows.begin * row_word_count_ + word);
      const std::uint64_t flags = flags_[index];
      output.validity[word] = validity_[index];
      std::fill_n(values + word * 64, 64, 0);
      visit_set_bits(flags, [&](std::int64_t bit) { values[word * 64 + bit] = 1; });
    }
  }

  const HeatwaveSettings& settings_;
  HeatwaveThresholds thresholds_;
  OutputBuffer output_buffer_;
  Region region_;
  std::vector<IndexRange> intervals_;
  /// The current interval and its days. Empty while the baseline is read.
  IndexRange output_steps_;
  IndexRange days_;
  std::int64_t row_word_count_ = 0;
  std::span<std::uint64_t> flags_;
  std::span<std::uint64_t> validity_;
  std::span<std::uint64_t> skipped_days_;
  std::span<double> row_values_;
  /// How one row compares with its thresholds. A cell without a threshold is in neither bitmap.
  std::span<std::uint64_t> is_at_most_;
  std::span<std::uint64_t> is_at_least_;
};

class HeatwavePlan final : public BaselinePlan {
 public:
  HeatwavePlan(Schema output_schema, HeatwaveSettings settings)
      : BaselinePlan(std::move(output_schema)), settings_(std::move(settings)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (const auto& range : settings_.thresholds.blocks.get_step_ranges()) {
      regions.emplace_back(output_region).time = range.steps;
    }
    for (const IndexRange steps : divide_into_intervals(output_region.time)) {
      regions.emplace_back(output_region).time = settings_.add_halo(steps);
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<HeatwaveFilter>(get_output_schema(), settings_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return 3 + static_cast<double>(settings_.thresholds.blocks.get_window_days());
  }

  IndexRange get_baseline_steps() const override { return settings_.baseline_steps; }
  std::span<const std::int32_t> get_phases() const override { return settings_.phases; }
  std::size_t get_field_count() const override { return 1; }

  std::size_t count_baseline_regions(const Region& /*output_region*/) const override {
    return settings_.thresholds.blocks.get_step_ranges().size();
  }

  PhaseSet find_needed_phases(IndexRange output_steps) const override {
    return collect_phases(settings_.add_halo(output_steps));
  }

  PhaseSet find_computed_phases(IndexRange /*output_steps*/) const override {
    return ~PhaseSet() >> (kMaxCycleLength - settings_.thresholds.blocks.get_day_count());
  }

 private:
  HeatwaveSettings settings_;
};

std::int64_t read_window_length(JsonObjectReader& parameters, std::string_view key,
                                std::int64_t default_length) {
  const auto length =
      parameters.get_in_range<std::int64_t>(key, 1, kMaxDayCount).value_or(default_length);
  if (length % 2 == 0) {
    parameters.record_error(fmt::format("'{}' is {}; expected an odd number", key, length));
  }
  return length;
}

Result<std::vector<std::int64_t>> number_days(const Grid& grid, std::int64_t max_gap_days) {
  const auto get_day = [&](std::int64_t step) {
    return get_period_number(grid.calendar, PeriodUnit::day, get_step_midpoint(*grid.time, step));
  };
  std::vector<std::int64_t> days = {0};
  std::int64_t smallest_distance = grid.time->size() == 1 ? 1 : INT64_MAX;
  for (std::int64_t step = 1; step < grid.time->size(); ++step) {
    const std::int64_t distance = get_day(step) - get_day(step - 1);
    smallest_distance = std::min(smallest_distance, distance);
    days.push_back(days.back() + std::min(distance, max_gap_days + 2));
  }
  if (smallest_distance != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'marine_heatwave' needs daily time steps, but the closest are {} "
                      "days apart; reduce_time with resample='day' combines shorter steps",
                      smallest_distance);
  }
  return days;
}

struct HeatwaveParameters {
  std::int64_t window_days = 0;
  /// Has only the members that are parameters.
  HeatwaveSettings settings;
  std::optional<DateBounds> baseline;
  std::vector<std::string> variable_names;
};

Result<std::size_t> bind_heatwave(const HeatwaveParameters& parameters, Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const std::size_t index,
                           select_single_variable(schema, parameters.variable_names));
  StreamVariable flag =
      make_related_variable(schema.variables[index], "heatwave", "marine heatwave days", "1");
  flag.column_type = flag.output_type = DataType::int8;
  flag.fill_value = -INT8_MAX;
  flag.is_output = true;
  schema.variables = {flag};
  return index;
}

FilterPlanResult create_heatwave_plan(const HeatwaveParameters& parameters,
                                      const FilterArguments& arguments) {
  HeatwaveSettings settings = parameters.settings;
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_time_axis(schema.grid, "filter 'marine_heatwave'"));
  NEARCUT_ASSIGN_OR_RETURN(settings.variable_index, bind_heatwave(parameters, schema));
  NEARCUT_ASSIGN_OR_RETURN(const IndexRange baseline_steps,
                           find_baseline_steps(schema.grid, parameters.baseline));
  NEARCUT_ASSIGN_OR_RETURN(
      settings.days,
      number_days(schema.grid, std::max(settings.max_gap_days, settings.max_missing_days)));
  settings.baseline_steps = baseline_steps;
  settings.column_type = arguments.input_schema.variables[settings.variable_index].column_type;
  settings.phases = compute_phases(schema.grid, PeriodUnit::day);
  settings.thresholds.blocks = BaselineBlocks(
      settings.phases, get_cycle_length(schema.grid.calendar, PeriodUnit::day), baseline_steps,
      parameters.window_days, get_element_bytes(settings.column_type));
  std::ranges::fill(schema.time_boundaries, Boundary::none);

  NormalForm& form = arguments.normal_form;
  form.add_values("variable", settings.variable_index);
  form.add_values("thresholds", settings.thresholds.percentile, parameters.window_days,
                  settings.thresholds.smoothing_days);
  form.add_values("days", settings.min_duration_days, settings.max_gap_days,
                  settings.max_missing_days);
  write_baseline(schema.grid, baseline_steps, form);
  return std::make_unique<HeatwavePlan>(std::move(schema), std::move(settings));
}

LogicalFilter parse_heatwave(JsonObjectReader& reader) {
  const HeatwaveParameters parameters{
      read_window_length(reader, "window_days", 11),
      {{reader.get_in_range<double>("percentile", 0, 100).value_or(90),
        read_window_length(reader, "smoothing_days", 31)},
       reader.get_in_range<std::int64_t>("min_duration_days", 1, kMaxDayCount).value_or(5),
       reader.get_in_range<std::int64_t>("max_gap_days", 0, kMaxDayCount).value_or(2),
       reader.get_in_range<std::int64_t>("max_missing_days", 0, kMaxDayCount).value_or(20)},
      read_baseline(reader),
      read_single_variable_name(reader)};
  return make_logical_filter({.referenced_names = parameters.variable_names,
                              .baseline = parameters.baseline,
                              .has_baseline = true},
                             parameters, create_heatwave_plan, bind_heatwave);
}

}  // namespace

FilterDefinition define_marine_heatwave_filter() { return {"marine_heatwave", parse_heatwave}; }

}  // namespace nearcut
