#include "filters/regrid/weighted_mean.h"

#include <algorithm>

#include "filters/common/output_buffer.h"
#include "filters/regrid/weighted_mean_kernels.h"

namespace nearcut {
namespace {

/// Returns the end of the target `rows` that read a source row before `source_end`. Relies on first
/// taps that do not decrease.
std::int64_t find_started_rows_end(const AxisMapping& mapping, IndexRange rows,
                                   std::int64_t source_end) {
  std::int64_t started_end = rows.begin;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    if (const std::span<const Tap> taps = mapping.get_taps(row); !taps.empty()) {
      if (taps.front().source_index >= source_end) {
        break;
      }
      started_end = row + 1;
    }
  }
  return started_end;
}

/// Returns the largest number of target `rows` that are partly accumulated between two buffers.
std::int64_t count_max_open_rows(const AxisMapping& mapping, IndexRange rows) {
  std::int64_t max_count = 1;
  std::int64_t started_end = rows.begin;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    if (const std::span<const Tap> taps = mapping.get_taps(row); !taps.empty()) {
      started_end =
          find_started_rows_end(mapping, {started_end, rows.end}, taps.back().source_index);
      max_count = std::max(max_count, started_end - row);
    }
  }
  return max_count;
}

/// Sums source rows into target rows as they arrive, and sums along longitude once per batch of
/// target rows. Each sum takes its taps in order, so no result depends on regions or buffers.
class WeightedMeanFilter final : public Filter {
 public:
  WeightedMeanFilter(const Schema& output_schema, const RegridWeights& weights)
      : weights_(weights),
        output_buffer_(output_schema),
        batches_(output_schema.variables.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    rows_ = output_region.lat;
    source_region_ = weights_.mapping.get_source_region(output_region);
    std::size_t tap_count = 0;
    weights_.mapping.lon.visit_targets(
        output_region.lon,
        [&](std::span<const Tap> taps, std::int64_t) { tap_count += taps.size(); });
    column_taps_ = arena.allocate_array<Tap>(tap_count);
    target_columns_ =
        arena.allocate_array<TargetColumn>(round_up(output_region.lon.size(), kBatchRowCount));
    const std::int64_t open_row_count = count_max_open_rows(weights_.mapping.lat, rows_);
    batch_count_ = divide_rounding_up(open_row_count + kBatchRowCount - 1, kBatchRowCount);
    for (std::span<double>& batches : batches_) {
      batches =
          arena.allocate_array<double>(batch_count_ * get_batch_size(source_region_.lon.size()));
    }
    output_buffer_.allocate_rows(output_region, arena, kBatchRowCount);
  }

  Status init(const Region& output_region) override {
    target_width_ = output_region.lon.size();
    const std::vector<double>& factors = weights_.column_threshold_factors;
    std::ranges::fill(target_columns_, TargetColumn{});
    std::int64_t column = 0;
    auto next_tap = column_taps_.begin();
    weights_.mapping.lon.visit_targets(
        output_region.lon, [&](std::span<const Tap> taps, std::int64_t shift) {
          for (const Tap& tap : taps) {
            *next_tap++ = {tap.source_index + shift - source_region_.lon.begin, tap.weight};
          }
          const auto index = wrap_index(output_region.lon.begin + column, std::ssize(factors));
          target_columns_[column++] = {taps.size(), factors[index]};
        });
    // The unused rows of a batch are computed too, so they must be initialized.
    for (const std::span<double> batches : batches_) {
      std::ranges::fill(batches, 0);
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    if (input.lat.begin == source_region_.lat.begin) {
      finished_rows_ = {rows_.begin, rows_.begin};
    }
    while (finished_rows_.end < rows_.end && is_row_complete(finished_rows_.end, input)) {
      accumulate_row(finished_rows_.end++, input);
      if (finished_rows_.size() % kBatchRowCount == 0 || finished_rows_.end == rows_.end) {
        NEARCUT_RETURN_IF_ERROR(finish_batch(input, output));
      }
    }
    const std::int64_t started_end =
        find_started_rows_end(weights_.mapping.lat, {finished_rows_.end, rows_.end}, input.lat.end);
    for (std::int64_t row = finished_rows_.end; row < started_end; ++row) {
      accumulate_row(row, input);
    }
    return {};
  }

 private:
  bool is_row_complete(std::int64_t row, const Buffer& input) const {
    const std::span<const Tap> taps = weights_.mapping.lat.get_taps(row);
    return taps.empty() || taps.back().source_index < input.lat.end;
  }

  RowBatch get_batch(std::size_t variable_index, std::int64_t row) const {
    const std::int64_t batch_index = (row - rows_.begin) / kBatchRowCount % batch_count_;
    const std::int64_t source_width = source_region_.lon.size();
    return {&batches_[variable_index][batch_index * get_batch_size(source_width)], source_width};
  }

  void accumulate_row(std::int64_t row, const Buffer& input) {
    const std::span<const Tap> taps = weights_.mapping.lat.get_taps(row);
    const auto first = std::ranges::lower_bound(taps, input.lat.begin, {}, &Tap::source_index);
    const auto last = std::ranges::lower_bound(taps, input.lat.end, {}, &Tap::source_index);
    for (std::size_t index = 0; index < batches_.size(); ++index) {
      accumulate_source_rows({input.columns[index], input.lat.begin, {first, last}},
                             get_batch(index, row), (row - rows_.begin) % kBatchRowCount,
                             /*is_continued=*/first != taps.begin());
    }
  }

  Status finish_batch(const Buffer& input, BufferSink& output) {
    const std::int64_t buffer_row =
        round_up(finished_rows_.size(), kBatchRowCount) - kBatchRowCount;
    const std::int64_t first_row = finished_rows_.begin + buffer_row;
    BatchTargets targets{target_columns_, column_taps_, target_width_};
    std::copy_n(&weights_.row_threshold_factors[first_row], finished_rows_.end - first_row,
                targets.row_threshold_factors.begin());
    for (std::size_t index = 0; index < batches_.size(); ++index) {
      compute_batch_means(get_batch(index, first_row), targets, input.columns[index],
                          output_buffer_.get_column(index, buffer_row));
    }
    if (finished_rows_.size() < output_buffer_.get_row_capacity() &&
        finished_rows_.end < rows_.end) {
      return {};
    }
    const IndexRange rows = finished_rows_;
    finished_rows_.begin = finished_rows_.end;
    return output_buffer_.write_rows(input.time_index, rows, output);
  }

  const RegridWeights& weights_;
  OutputBuffer output_buffer_;
  IndexRange rows_;
  std::int64_t target_width_ = 0;
  Region source_region_;
  std::span<Tap> column_taps_;
  std::span<TargetColumn> target_columns_;
  /// For each variable, a ring of `batch_count_` batches.
  std::vector<std::span<double>> batches_;
  std::int64_t batch_count_ = 0;
  /// The target rows of this time step that are fully accumulated and not yet written.
  IndexRange finished_rows_;
};

class WeightedMeanPlan final : public FilterPlan {
 public:
  WeightedMeanPlan(Schema output_schema, RegridWeights weights, double output_cells_per_input_cell)
      : FilterPlan(std::move(output_schema)),
        weights_(std::move(weights)),
        output_cells_per_input_cell_(output_cells_per_input_cell) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {weights_.mapping.get_source_region(output_region)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<WeightedMeanFilter>(get_output_schema(), weights_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return (0.07 + 0.6 * output_cells_per_input_cell_) *
           static_cast<double>(get_output_schema().variables.size());
  }

 private:
  RegridWeights weights_;
  double output_cells_per_input_cell_;
};

double count_horizontal_cells(const Schema& schema) {
  return static_cast<double>(schema.lat_boundaries.size() * schema.lon_boundaries.size());
}

}  // namespace

std::unique_ptr<FilterPlan> create_weighted_mean_plan(Schema output_schema, RegridWeights weights) {
  const double source_cell_count = count_horizontal_cells(output_schema);
  weights.mapping.map_schema_boundaries(output_schema);
  const double size_ratio = count_horizontal_cells(output_schema) / source_cell_count;
  return std::make_unique<WeightedMeanPlan>(std::move(output_schema), std::move(weights),
                                            size_ratio);
}

}  // namespace nearcut
