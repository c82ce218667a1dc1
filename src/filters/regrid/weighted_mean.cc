#include "filters/regrid/weighted_mean.h"

#include <algorithm>

#include "filters/common/output_buffer.h"
#include "filters/regrid/integer_taps.h"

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

/// The variables that one kind of RowAverager computes.
struct VariableGroup {
  RegridWeights weights;
  decltype(&create_float_averager) create_averager;
  std::vector<std::size_t> variable_indices;
};

/// Assigns the rows of each buffer to target rows, and writes those that are complete.
class WeightedMeanFilter final : public Filter {
 public:
  WeightedMeanFilter(const Schema& output_schema, std::span<const VariableGroup> groups)
      : groups_(groups), weights_(groups.front().weights), output_buffer_(output_schema) {
    for (const VariableGroup& group : groups) {
      averagers_.push_back(group.create_averager(group.weights));
    }
  }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    rows_ = output_region.lat;
    source_region_ = weights_.mapping.get_source_region(output_region);
    open_row_count_ = count_max_open_rows(weights_.mapping.lat, rows_);
    for (std::size_t index = 0; index < groups_.size(); ++index) {
      averagers_[index]->allocate_scratch(
          output_region.lon, open_row_count_ * std::ssize(groups_[index].variable_indices), arena);
    }
    output_buffer_.allocate_rows(output_region, arena);
  }

  Status init(const Region& output_region) override {
    for (const auto& averager : averagers_) {
      averager->init_scratch(output_region.lon);
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    if (input.lat.begin == source_region_.lat.begin) {
      next_row_ = rows_.begin;
    }
    for (; next_row_ < rows_.end && is_row_complete(next_row_, input); ++next_row_) {
      add_source_rows(input, next_row_, /*is_complete=*/true);
      NEARCUT_RETURN_IF_ERROR(output_buffer_.commit_row(input.time_index, next_row_, output));
    }
    const std::int64_t started_end =
        find_started_rows_end(weights_.mapping.lat, {next_row_, rows_.end}, input.lat.end);
    for (std::int64_t row = next_row_; row < started_end; ++row) {
      add_source_rows(input, row, /*is_complete=*/false);
    }
    return output_buffer_.flush_rows(input.time_index, next_row_, output);
  }

 private:
  bool is_row_complete(std::int64_t row, const Buffer& input) const {
    const std::span<const Tap> taps = weights_.mapping.lat.get_taps(row);
    return taps.empty() || taps.back().source_index < input.lat.end;
  }

  void add_source_rows(const Buffer& input, std::int64_t row, bool is_complete) {
    const std::span<const Tap> taps = weights_.mapping.lat.get_taps(row);
    const auto first = std::ranges::lower_bound(taps, input.lat.begin, {}, &Tap::source_index);
    const auto last = std::ranges::lower_bound(taps, input.lat.end, {}, &Tap::source_index);
    for (std::size_t group = 0; group < groups_.size(); ++group) {
      std::int64_t slot_index = row % open_row_count_;
      for (const std::size_t index : groups_[group].variable_indices) {
        const MeanRow means{output_buffer_.get_next_row(index),
                            weights_.row_threshold_factors[row]};
        averagers_[group]->add_rows(
            {input.columns[index], input.lat.begin, {first, last}, first != taps.begin()},
            slot_index, is_complete ? &means : nullptr);
        output_buffer_.copy_packing(index, input.columns[index]);
        slot_index += open_row_count_;
      }
    }
  }

  std::span<const VariableGroup> groups_;
  /// Only the longitude weights differ between groups.
  const RegridWeights& weights_;
  OutputBuffer output_buffer_;
  IndexRange rows_;
  Region source_region_;
  std::vector<std::unique_ptr<RowAverager>> averagers_;
  std::int64_t open_row_count_ = 0;
  /// The first unfinished target row of this time step.
  std::int64_t next_row_ = 0;
};

class WeightedMeanPlan final : public FilterPlan {
 public:
  WeightedMeanPlan(Schema output_schema, std::vector<VariableGroup> groups,
                   double output_cells_per_input_cell)
      : FilterPlan(std::move(output_schema)),
        groups_(std::move(groups)),
        output_cells_per_input_cell_(output_cells_per_input_cell) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {groups_.front().weights.mapping.get_source_region(output_region)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<WeightedMeanFilter>(get_output_schema(), groups_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return (0.07 + 0.6 * output_cells_per_input_cell_) *
           static_cast<double>(get_output_schema().variables.size());
  }

 private:
  std::vector<VariableGroup> groups_;
  double output_cells_per_input_cell_;
};

/// Returns at least one group.
std::vector<VariableGroup> group_variables(const Schema& input_schema, RegridWeights weights,
                                           bool is_target_periodic) {
  std::optional<RegridWeights> integer_weights =
      convert_to_integer_taps(weights, is_target_periodic);
  std::vector<std::size_t> integer_indices;
  std::vector<std::size_t> float_indices;
  for (std::size_t index = 0; index < input_schema.variables.size(); ++index) {
    const bool is_integer =
        integer_weights && input_schema.variables[index].column_type == DataType::int16;
    (is_integer ? integer_indices : float_indices).push_back(index);
  }
  std::vector<VariableGroup> groups;
  if (integer_weights && !integer_indices.empty()) {
    groups.push_back({*std::move(integer_weights), create_integer_averager, integer_indices});
  }
  if (groups.empty() || !float_indices.empty()) {
    groups.push_back({std::move(weights), create_float_averager, float_indices});
  }
  return groups;
}

double count_horizontal_cells(const Schema& schema) {
  return static_cast<double>(schema.lat_boundaries.size() * schema.lon_boundaries.size());
}

}  // namespace

std::unique_ptr<FilterPlan> create_weighted_mean_plan(const Schema& input_schema,
                                                      Schema output_schema, RegridWeights weights) {
  const double source_cell_count = count_horizontal_cells(output_schema);
  weights.mapping.map_schema_boundaries(output_schema);
  const double size_ratio = count_horizontal_cells(output_schema) / source_cell_count;
  auto groups =
      group_variables(input_schema, std::move(weights), output_schema.grid.lon->is_periodic);
  return std::make_unique<WeightedMeanPlan>(std::move(output_schema), std::move(groups),
                                            size_ratio);
}

}  // namespace nearcut
