#include "filters/time/lag_reducer.h"

#include <algorithm>
#include <cstring>

#include "filters/common/output_buffer.h"
#include "filters/statistics/paired_samples.h"

namespace nearcut {
namespace {

/// The latest steps of one variable in a region, still packed.
class StepHistory {
 public:
  /// Holds the current step and `depth` earlier positions. With `is_uniform`, it holds only the
  /// first cells of each.
  void allocate_steps(DataType type, bool is_uniform, std::int64_t depth, const Region& region,
                      Arena& arena) {
    const std::int64_t slot_count = depth > 0 ? depth + 1 : 0;
    type_ = type;
    row_stride_ = is_uniform ? 0 : get_row_stride(region.lon.size());
    slot_cell_count_ = is_uniform ? kCellsPerValidityWord : region.lat.size() * row_stride_;
    memory_ = allocate_column(type, slot_count * slot_cell_count_, arena);
    slots_ = arena.allocate_array<Slot>(slot_count);
  }

  void clear_steps() { std::ranges::fill(slots_, Slot{.position = -1}); }

  /// `rows` count from the first of the region.
  void store_rows(std::int64_t position, IndexRange rows, const Column& column) {
    if (slots_.empty()) {
      return;
    }
    slots_[position % slots_.size()] = {position, column.scale, column.offset};
    const std::size_t cell_count = row_stride_ == 0 ? slot_cell_count_ : rows.size() * row_stride_;
    const MutableColumn cells = get_cells(position, rows.begin);
    std::memcpy(cells.values, column.values, cell_count * get_element_bytes(type_));
    std::copy_n(column.validity, cell_count / kCellsPerValidityWord, cells.validity);
  }

  /// Returns the rows from `first_row` on, unless the series has no step at `position`.
  [[nodiscard]] std::optional<Column> find_rows(std::int64_t position,
                                                std::int64_t first_row) const {
    if (position < 0 || slots_[position % slots_.size()].position != position) {
      return std::nullopt;
    }
    const Slot& slot = slots_[position % slots_.size()];
    const MutableColumn cells = get_cells(position, first_row);
    return Column{type_, slot.scale, slot.offset, cells.values, cells.validity};
  }

 private:
  struct Slot {
    std::int64_t position;
    double scale;
    double offset;
  };

  [[nodiscard]] MutableColumn get_cells(std::int64_t position, std::int64_t row) const {
    const std::size_t cell = position % slots_.size() * slot_cell_count_ + row * row_stride_;
    return {static_cast<std::byte*>(memory_.values) + cell * get_element_bytes(type_),
            memory_.validity + cell / kCellsPerValidityWord};
  }

  DataType type_ = DataType::float64;
  /// 0 for a uniform variable.
  std::int64_t row_stride_ = 0;
  std::int64_t slot_cell_count_ = 0;
  MutableColumn memory_;
  std::span<Slot> slots_;
};

/// Adds each pair when its later step arrives.
class LagReducer final : public Filter {
 public:
  LagReducer(const Schema& input_schema, const Schema& output_schema, const LagReduction& settings)
      : input_schema_(input_schema),
        settings_(settings),
        variable_index_(settings.reduction.variable_indices.front()),
        covariate_index_(settings.reduction.covariate_index.value_or(0)),
        moments_(list_moments(settings.reduction.statistics)),
        output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    const StreamVariable& covariate = input_schema_.variables[covariate_index_];
    accumulator_ =
        allocate_moments(moments_, !settings_.reduction.step_weights.empty(),
                         region_.time.size() * region_.lat.size(), region_.lon.size(), arena);
    const std::int64_t last_position = settings_.positions.back();
    variable_history_.allocate_steps(input_schema_.variables[variable_index_].column_type,
                                     /*is_uniform=*/false,
                                     std::min(-settings_.lags[region_.time.begin], last_position),
                                     region_, arena);
    covariate_history_.allocate_steps(covariate.column_type, covariate.is_uniform,
                                      std::min(settings_.lags[region_.time.end - 1], last_position),
                                      region_, arena);
    pairs_.allocate_scratch(region_, covariate.is_uniform, arena);
    output_buffer_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    reset_moments(accumulator_);
    variable_history_.clear_steps();
    covariate_history_.clear_steps();
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink&) override {
    const std::int64_t position = settings_.positions[input.time_index];
    const IndexRange rows = get_plane_rows(region_, 0, input.lat);
    const Column& variable = input.columns[variable_index_];
    const Column& covariate = input.columns[covariate_index_];
    variable_history_.store_rows(position, rows, variable);
    covariate_history_.store_rows(position, rows, covariate);
    for (std::int64_t index = region_.time.begin; index < region_.time.end; ++index) {
      const std::int64_t lag = settings_.lags[index];
      const auto values =
          lag < 0 ? variable_history_.find_rows(position + lag, rows.begin) : variable;
      const auto covariates =
          lag > 0 ? covariate_history_.find_rows(position - lag, rows.begin) : covariate;
      if (values && covariates) {
        pairs_.accumulate_pairs(accumulator_, get_rows(index, input.lat), *values, *covariates,
                                {.weight = find_weight(position + std::min<std::int64_t>(lag, 0))});
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    return for_each_buffer(region_, [&](std::int64_t lag_index, IndexRange lat) {
      for (std::size_t column = 0; column < moments_.size(); ++column) {
        write_moment(accumulator_, moments_[column], get_rows(lag_index, lat),
                     output_buffer_.get_column(column), settings_.reduction.coverages.front());
      }
      return output_buffer_.write_rows(lag_index, lat, output);
    });
  }

 private:
  IndexRange get_rows(std::int64_t lag_index, IndexRange lat) const {
    return get_plane_rows(region_, lag_index - region_.time.begin, lat);
  }

  double find_weight(std::int64_t position) const {
    const std::vector<double>& weights = settings_.reduction.step_weights;
    const std::vector<std::int64_t>& positions = settings_.positions;
    return weights.empty()
               ? 1
               : weights[std::ranges::lower_bound(positions, position) - positions.begin()];
  }

  const Schema& input_schema_;
  const LagReduction& settings_;
  const std::size_t variable_index_;
  const std::size_t covariate_index_;
  const std::vector<Moment> moments_;
  OutputBuffer output_buffer_;
  Region region_;
  MomentAccumulator accumulator_;
  StepHistory variable_history_;
  StepHistory covariate_history_;
  PairedSamples pairs_;
};

class LagReducerPlan final : public FilterPlan {
 public:
  LagReducerPlan(const Schema& input_schema, Schema output_schema, LagReduction settings)
      : FilterPlan(std::move(output_schema)),
        input_schema_(input_schema),
        settings_(std::move(settings)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    Region region = output_region;
    region.time = {0, input_schema_.grid.time->size()};
    return {region};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<LagReducer>(input_schema_, get_output_schema(), settings_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return 0.6 * static_cast<double>(settings_.lags.size());
  }

 private:
  const Schema& input_schema_;
  LagReduction settings_;
};

}  // namespace

std::unique_ptr<FilterPlan> create_lag_reducer_plan(const Schema& input_schema,
                                                    Schema output_schema,
                                                    LagReduction lag_reduction) {
  return std::make_unique<LagReducerPlan>(input_schema, std::move(output_schema),
                                          std::move(lag_reduction));
}

}  // namespace nearcut
