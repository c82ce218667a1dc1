// The filters `rolling_mean` and `rolling_sum`. The time axis is divided into blocks as long as the
// window, so each window is a suffix of one block and a prefix of the next. The cost per value does
// not depend on the window, and since nothing is subtracted, the bits do not depend on where a
// region starts.

#include <algorithm>

#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/statistics/moment_accumulator.h"
#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

struct RollingWindow {
  /// The mean or the sum, which have the same state.
  Moment moment = Moment::mean;
  std::int64_t length = 1;
  /// The number of steps in a window that follow its output step.
  std::int64_t lead = 0;
  std::int64_t min_count = 1;
  /// The index of each time step on an axis that also has the absent steps. Gaps are shortened to
  /// the window's length.
  std::vector<std::int64_t> positions;

  [[nodiscard]] IndexRange get_input_steps(IndexRange output_steps) const {
    const auto count_steps_up_to = [&](std::int64_t position) {
      return std::ranges::upper_bound(positions, position) - positions.begin();
    };
    return output_steps.empty()
               ? output_steps
               : IndexRange{count_steps_up_to(positions[output_steps.begin] + lead - length),
                            count_steps_up_to(positions[output_steps.end - 1] + lead)};
  }
};

class RollingFilter final : public Filter {
 public:
  RollingFilter(const Schema& output_schema, const RollingWindow& window)
      : window_(window),
        output_buffer_(output_schema),
        variables_(output_schema.variables.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    output_buffer_.allocate_rows(region_, arena);
    for (VariableState& variable : variables_) {
      const std::size_t first_byte = arena.get_used_bytes();
      variable.prefix = allocate_means(region_.lat.size(), region_.lon.size(), arena);
      slot_bytes_ = arena.get_used_bytes() - first_byte;
      variable.slots = arena.allocate_array<std::byte>(window_.length * slot_bytes_);
    }
  }

  Status init(const Region&) override {
    next_output_step_ = region_.time.begin;
    position_ = window_.positions[window_.get_input_steps(region_.time).begin];
    for (const VariableState& variable : variables_) {
      reset_moments(variable.prefix);
      for (std::int64_t step = 0; step < window_.length; ++step) {
        reset_moments(get_slot(variable, step));
      }
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    while (position_ < window_.positions[input.time_index]) {
      NEARCUT_RETURN_IF_ERROR(complete_step(output));
    }
    const IndexRange rows = get_plane_rows(region_, 0, input.lat);
    for (std::size_t index = 0; index < variables_.size(); ++index) {
      accumulate_moments(variables_[index].prefix, rows, input.columns[index]);
      accumulate_moments(get_slot(variables_[index], position_), rows, input.columns[index]);
    }
    return input.lat.end == region_.lat.end ? complete_step(output) : Status();
  }

  Status finalize(BufferSink& output) override {
    while (next_output_step_ < region_.time.end) {
      NEARCUT_RETURN_IF_ERROR(complete_step(output));
    }
    return {};
  }

 private:
  struct VariableState {
    /// The steps of the current block.
    MomentAccumulator prefix;
    /// One accumulator per position in a block. Up to the current step, each holds one step of the
    /// current block. Later ones hold the previous block from their position to its end.
    MutableByteSpan slots;
  };

  MomentAccumulator get_slot(const VariableState& variable, std::int64_t step) const {
    Arena arena(variable.slots.subspan(step % window_.length * slot_bytes_));
    return allocate_means(region_.lat.size(), region_.lon.size(), arena);
  }

  /// Writes the window that ends at `position_`, if any, and advances to the next position.
  Status complete_step(BufferSink& output) {
    const std::int64_t step = position_++;
    if (next_output_step_ < region_.time.end &&
        window_.positions[next_output_step_] + window_.lead == step) {
      NEARCUT_RETURN_IF_ERROR(write_window(step, output));
    }
    for (const VariableState& variable : variables_) {
      reset_moments(get_slot(variable, step + 1));
      if (is_end_of_block(step)) {
        reset_moments(variable.prefix);
        for (std::int64_t position = window_.length - 2; position > 0; --position) {
          merge_moments(get_slot(variable, position), get_slot(variable, position + 1));
        }
      }
    }
    return {};
  }

  bool is_end_of_block(std::int64_t step) const { return (step + 1) % window_.length == 0; }

  Status write_window(std::int64_t last_step, BufferSink& output) {
    totals_.clear();
    for (const VariableState& variable : variables_) {
      if (is_end_of_block(last_step)) {
        totals_.push_back(variable.prefix);
      } else {
        merge_moments(totals_.emplace_back(get_slot(variable, last_step + 1)), variable.prefix);
      }
    }
    Region plane = region_;
    plane.time = {next_output_step_, next_output_step_ + 1};
    ++next_output_step_;
    return for_each_buffer(plane, [&](std::int64_t time_index, IndexRange lat) {
      for (std::size_t index = 0; index < totals_.size(); ++index) {
        write_moment(totals_[index], window_.moment, get_plane_rows(region_, 0, lat),
                     output_buffer_.get_column(index),
                     {.count = static_cast<double>(window_.min_count)});
      }
      return output_buffer_.write_rows(time_index, lat, output);
    });
  }

  const RollingWindow& window_;
  OutputBuffer output_buffer_;
  Region region_;
  std::int64_t position_ = 0;
  std::int64_t next_output_step_ = 0;
  std::size_t slot_bytes_ = 0;
  std::vector<VariableState> variables_;
  std::vector<MomentAccumulator> totals_;
};

class RollingPlan final : public FilterPlan {
 public:
  RollingPlan(Schema output_schema, RollingWindow window)
      : FilterPlan(std::move(output_schema)), window_(std::move(window)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    Region region = output_region;
    region.time = window_.get_input_steps(output_region.time);
    return {region};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<RollingFilter>(get_output_schema(), window_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return static_cast<double>(get_output_schema().variables.size());
  }

 private:
  RollingWindow window_;
};

struct RollingParameters {
  Moment moment = Moment::mean;
  std::int64_t length = 0;
  std::int64_t min_count = 0;
  bool is_centred = true;

  [[nodiscard]] std::string_view get_method_name() const {
    return moment == Moment::mean ? "mean" : "sum";
  }
};

Status bind_rolling_window(const RollingParameters& parameters, Schema& schema) {
  for (StreamVariable& variable : schema.variables) {
    variable = make_averaged_variable(variable);
    if (parameters.moment == Moment::sum) {
      variable.packed_origins.clear();
    }
    append_cell_method(
        variable, fmt::format("time: {} ({} window of {} steps)", parameters.get_method_name(),
                              parameters.is_centred ? "centred" : "trailing", parameters.length));
  }
  return {};
}

FilterPlanResult create_rolling_plan(const RollingParameters& parameters,
                                     const FilterArguments& arguments) {
  constexpr std::int64_t kMaxAbsentStepCount = 100000;
  Schema schema = arguments.input_schema;
  const std::string user = fmt::format("filter 'rolling_{}'", parameters.get_method_name());
  const std::int64_t max_step_count = schema.grid.time->size() + kMaxAbsentStepCount;
  RollingWindow window{.moment = parameters.moment, .length = parameters.length};
  NEARCUT_ASSIGN_OR_RETURN(
      window.positions,
      compute_step_positions(arguments, std::clamp<std::int64_t>(window.length, 1, max_step_count),
                             user));
  if (const std::int64_t max_length = std::min(window.positions.back() + 1, max_step_count);
      window.length < 1 || window.length > max_length) {
    return make_error(ErrorCode::invalid_argument,
                      "{}: 'window' is {}; expected 1 to {}, the number of time steps", user,
                      window.length, max_length);
  }
  window.min_count = parameters.min_count;
  window.lead = parameters.is_centred ? (window.length - 1) / 2 : 0;
  NEARCUT_RETURN_IF_ERROR(bind_rolling_window(parameters, schema));
  join_short_segments(window.length - 1, schema.time_boundaries);
  arguments.normal_form.add_values("window", window.length, window.lead, window.min_count);
  arguments.selection_form.add_list("positions", window.positions);
  return std::make_unique<RollingPlan>(std::move(schema), std::move(window));
}

template <Moment kMoment>
LogicalFilter parse_rolling_window(JsonObjectReader& reader) {
  const auto length = reader.get_required<std::int64_t>("window");
  const RollingParameters parameters{
      kMoment, length, reader.get_in_range<std::int64_t>("min_count", 1, length).value_or(length),
      reader.get_optional<bool>("center").value_or(true)};
  const std::int64_t time_halo = std::max<std::int64_t>(length, 1) - 1;
  return make_logical_filter({.traits = {.averages_values = true, .time_halo = time_halo}},
                             parameters, create_rolling_plan, bind_rolling_window);
}

}  // namespace

FilterDefinition define_rolling_mean_filter() {
  return {"rolling_mean", parse_rolling_window<Moment::mean>};
}

FilterDefinition define_rolling_sum_filter() {
  return {"rolling_sum", parse_rolling_window<Moment::sum>};
}

}  // namespace nearcut
