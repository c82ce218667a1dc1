// The first pass reads the baseline, unless the input has the thresholds. The second reduces each
// value to two bits, on which runs are found for 64 cells at a time. Outputs that need the values
// take a third pass, since storing them would shrink the tiles of all passes.

#include "filters/time/heatwave_detector.h"

#include <algorithm>
#include <cmath>

#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/statistics/selection_kernels.h"
#include "filters/time/baseline_plan.h"

namespace nearcut {
namespace {

/// The output steps whose bits are held at a time.
constexpr std::int64_t kStepsPerInterval = 2048;

/// Returns the number of passes over each interval.
std::size_t count_passes(const HeatwaveSettings& settings) {
  return settings.outputs == std::vector{HeatwaveOutput::flag} ? 1 : 2;
}

/// Hobday et al. (2018) count the multiples of the threshold's excess over the climatology.
std::int8_t find_category(double intensity, double threshold_excess) {
  int category = 1;
  while (category < kMaxHeatwaveCategory && threshold_excess > 0 &&
         intensity >= (category + 1) * threshold_excess) {
    ++category;
  }
  return static_cast<std::int8_t>(category);
}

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
    field_rows_ = arena.allocate_array<double>(settings_.field_variable_indices.size() *
                                               get_row_stride(region_.lon.size()));
    if (settings_.field_variable_indices.empty()) {
      thresholds_.allocate_scratch(settings_.column_type, region_.lat.size(), region_.lon.size(),
                                   arena);
    }
    output_buffer_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    thresholds_.reset_thresholds();
    return {};
  }

  bool begin_region(std::size_t input_region_index) override {
    const std::size_t baseline_count = settings_.thresholds.blocks.get_step_ranges().size();
    if (input_region_index < baseline_count) {
      output_steps_ = {};
      return true;
    }
    const std::size_t index = input_region_index - baseline_count;
    is_value_pass_ = index % count_passes(settings_) != 0;
    if (!is_value_pass_) {
      output_steps_ = intervals_[index / count_passes(settings_)];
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
      unpack_column(get_buffer_row(input, settings_.variable_index, lat_index), row_values_);
      if (is_value_pass_) {
        write_output_row(input, lat_index);
      } else {
        compare_row(input, lat_index);
      }
    }
    if (is_value_pass_) {
      return output_buffer_.write_rows(input.time_index, input.lat, output);
    }
    if (input.time_index + 1 < settings_.add_halo(output_steps_).end ||
        input.lat.end < region_.lat.end) {
      return {};
    }
    find_heatwaves();
    return count_passes(settings_) == 1 ? write_flags(output) : Status();
  }

  void export_baseline_row(std::int64_t phase, std::int64_t row, std::size_t field_index,
                           MutableColumn cells) const override {
    const std::span<const double> thresholds = thresholds_.get_row(field_index, phase, row);
    std::ranges::copy(thresholds, static_cast<double*>(cells.values));
    for (std::int64_t x = 0; x < std::ssize(thresholds); ++x) {
      set_bit_if(!std::isnan(thresholds[x]), cells.validity, x);
    }
  }

  void import_baseline_row(std::int64_t phase, std::int64_t row, std::size_t field_index,
                           MutableColumn cells) override {
    const std::span<double> thresholds = thresholds_.get_row(field_index, phase, row);
    for (std::int64_t x = 0; x < std::ssize(thresholds); ++x) {
      if (get_bit(cells.validity, x)) {
        thresholds[x] = static_cast<double*>(cells.values)[x];
      }
    }
  }

 private:
  void find_heatwaves() {
    for (std::int64_t word = 0; word < region_.lat.size() * row_word_count_; ++word) {
      const std::span<std::uint64_t> series = flags_.subspan(word * days_.size(), days_.size());
      clear_short_interrupted_runs(series, find_skipped_days(word), settings_.min_duration_days);
      invert_words(series);
      clear_short_runs(series, settings_.max_gap_days + 1);
      invert_words(series);
    }
  }

  Status write_flags(BufferSink& output) {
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

  /// The row has NaN in missing cells, and is readable up to the row stride.
  const double* load_field_row(std::size_t field_index, const Buffer& input,
                               std::int64_t lat_index) {
    if (settings_.field_variable_indices.empty()) {
      return thresholds_
          .get_row(field_index, settings_.phases[input.time_index], lat_index - region_.lat.begin)
          .data();
    }
    const std::span<double> row =
        field_rows_.subspan(field_index * row_values_.size(), row_values_.size());
    unpack_column_with_fill(
        get_buffer_row(input, settings_.field_variable_indices[field_index], lat_index), kNan, row);
    return row.data();
  }

  void compare_row(const Buffer& input, std::int64_t lat_index) {
    const std::int64_t step = input.time_index;
    const std::int64_t row = lat_index - region_.lat.begin;
    const Column column = get_buffer_row(input, settings_.variable_index, lat_index);
    const double* thresholds = load_field_row(kThresholdField, input, lat_index);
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

  void write_output_row(const Buffer& input, std::int64_t lat_index) {
    const std::int64_t row = lat_index - region_.lat.begin;
    const double* thresholds = load_field_row(kThresholdField, input, lat_index);
    const double* means = settings_.thresholds.has_climatology
                              ? load_field_row(kClimatologyField, input, lat_index)
                              : nullptr;
    for (std::size_t index = 0; index < settings_.outputs.size(); ++index) {
      const MutableColumn output = output_buffer_.get_column(index, lat_index - input.lat.begin);
      switch (settings_.outputs[index]) {
        case HeatwaveOutput::flag:
          expand_flags(input.time_index, {row, row + 1}, output);
          break;
        case HeatwaveOutput::intensity:
          write_heatwave_days(input.time_index, row, means, output,
                              [&](std::int64_t x) { return row_values_[x] - means[x]; });
          break;
        case HeatwaveOutput::category:
          write_heatwave_days(input.time_index, row, means, output, [&](std::int64_t x) {
            return find_category(row_values_[x] - means[x], thresholds[x] - means[x]);
          });
          break;
        default:
          write_field_row(
              settings_.outputs[index] == HeatwaveOutput::threshold ? thresholds : means, output);
      }
    }
  }

  /// Writes `compute_value(x)` on heatwave days, and 0 on others.
  template <typename Function>
  void write_heatwave_days(std::int64_t step, std::int64_t row, const double* means,
                           MutableColumn output, const Function& compute_value) {
    auto* values = static_cast<decltype(compute_value(0))*>(output.values);
    std::fill_n(values, row_values_.size(), 0);
    select_in_cell_ranges({means, row_values_.size()}, means, means, output.validity);
    for (std::int64_t word = 0; word < row_word_count_; ++word) {
      const std::int64_t index = get_word_index(step, row * row_word_count_ + word);
      output.validity[word] &= validity_[index];
      visit_set_bits(flags_[index] & output.validity[word], [&](std::int64_t bit) {
        values[word * 64 + bit] = compute_value(word * 64 + bit);
      });
    }
  }

  void write_field_row(const double* field, MutableColumn output) const {
    const std::span values(static_cast<double*>(output.values), row_values_.size());
    std::fill(std::copy_n(field, region_.lon.size(), values.begin()), values.end(), kNan);
    select_in_cell_ranges(values, values.data(), values.data(), output.validity);
  }

  const HeatwaveSettings& settings_;
  HeatwaveThresholds thresholds_;
  OutputBuffer output_buffer_;
  Region region_;
  std::vector<IndexRange> intervals_;
  /// The current interval and its days. Empty while the baseline is read.
  IndexRange output_steps_;
  IndexRange days_;
  bool is_value_pass_ = false;
  std::int64_t row_word_count_ = 0;
  std::span<std::uint64_t> flags_;
  std::span<std::uint64_t> validity_;
  std::span<std::uint64_t> skipped_days_;
  std::span<double> row_values_;
  /// One row of each field that the input has.
  std::span<double> field_rows_;
  /// How one row compares with its thresholds. A cell without a threshold is in neither bitmap.
  std::span<std::uint64_t> is_at_most_;
  std::span<std::uint64_t> is_at_least_;
};

template <typename Base>
class HeatwavePlan : public Base {
 public:
  HeatwavePlan(Schema output_schema, HeatwaveSettings settings)
      : Base(std::move(output_schema)), settings_(std::move(settings)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (const auto& range : settings_.thresholds.blocks.get_step_ranges()) {
      regions.emplace_back(output_region).time = range.steps;
    }
    for (const IndexRange steps : divide_into_intervals(output_region.time)) {
      regions.emplace_back(output_region).time = settings_.add_halo(steps);
      if (count_passes(settings_) > 1) {
        regions.emplace_back(output_region).time = steps;
      }
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<HeatwaveFilter>(this->get_output_schema(), settings_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return settings_.field_variable_indices.empty() ? 4 : 2;
  }

 protected:
  [[nodiscard]] const HeatwaveSettings& get_settings() const { return settings_; }

 private:
  HeatwaveSettings settings_;
};

class BaselineHeatwavePlan final : public HeatwavePlan<BaselinePlan> {
 public:
  using HeatwavePlan::HeatwavePlan;

  IndexRange get_baseline_steps() const override { return get_settings().baseline_steps; }
  std::span<const std::int32_t> get_phases() const override { return get_settings().phases; }
  std::size_t get_field_count() const override {
    return get_settings().thresholds.get_field_count();
  }

  std::size_t count_baseline_regions(const Region& /*output_region*/) const override {
    return get_settings().thresholds.blocks.get_step_ranges().size();
  }

  PhaseSet find_needed_phases(IndexRange output_steps) const override {
    return collect_phases(get_settings().add_halo(output_steps));
  }

  PhaseSet find_computed_phases(IndexRange /*output_steps*/) const override {
    return ~PhaseSet() >> (kMaxCycleLength - get_settings().thresholds.blocks.get_day_count());
  }
};

}  // namespace

std::unique_ptr<FilterPlan> create_heatwave_detector_plan(Schema output_schema,
                                                          HeatwaveSettings settings) {
  if (settings.field_variable_indices.empty()) {
    return std::make_unique<BaselineHeatwavePlan>(std::move(output_schema), std::move(settings));
  }
  return std::make_unique<HeatwavePlan<FilterPlan>>(std::move(output_schema), std::move(settings));
}

}  // namespace nearcut
