// The filter `anomaly`: each value less the baseline mean of its calendar day, month or season. The
// first pass reads the baseline, and the second the output's own time steps.

#include <algorithm>

#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/statistics/moment_accumulator.h"
#include "filters/time/baseline_plan.h"
#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

struct AnomalySettings {
  std::vector<std::size_t> variable_indices;
  IndexRange baseline;
  /// One element per time step.
  std::vector<std::int32_t> phases;
};

/// Numbers the phases of some time steps. Each has one plane of the climatology.
struct ClimatologyPlanes {
  static constexpr std::int16_t kUnused = -1;

  ClimatologyPlanes() = default;
  ClimatologyPlanes(std::span<const std::int32_t> phases, IndexRange steps) {
    plane_by_phase.fill(kUnused);
    for (const std::int32_t phase : phases.subspan(steps.begin, steps.size())) {
      if (plane_by_phase[phase] == kUnused) {
        plane_by_phase[phase] = plane_count++;
      }
    }
  }

  std::array<std::int16_t, kMaxCycleLength> plane_by_phase{};
  std::int16_t plane_count = 0;
};

std::vector<Region> list_baseline_regions(const AnomalySettings& settings, Region output_region) {
  const ClimatologyPlanes planes(settings.phases, output_region.time);
  output_region.time = settings.baseline;
  return select_steps(output_region, [&](std::int64_t step) {
    return planes.plane_by_phase[settings.phases[step]] != ClimatologyPlanes::kUnused;
  });
}

class AnomalyFilter final : public BaselineFilter {
 public:
  explicit AnomalyFilter(const AnomalySettings& settings)
      : settings_(settings), variables_(settings.variable_indices.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    planes_ = ClimatologyPlanes(settings_.phases, region_.time);
    for (VariableState& variable : variables_) {
      variable = {
          allocate_means(planes_.plane_count * region_.lat.size(), region_.lon.size(), arena),
          allocate_column(DataType::float64, get_max_buffer_cells(region_), arena)};
    }
  }

  Status init(const Region&) override {
    baseline_region_count_ = list_baseline_regions(settings_, region_).size();
    for (const VariableState& variable : variables_) {
      reset_moments(variable.climatology);
    }
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    const bool is_baseline = input_region_index < baseline_region_count_;
    const IndexRange rows = get_plane_rows(
        region_, planes_.plane_by_phase[settings_.phases[input.time_index]], input.lat);
    columns_.assign(input.columns.begin(), input.columns.end());
    for (std::size_t index = 0; index < variables_.size(); ++index) {
      const auto& [climatology, anomalies] = variables_[index];
      Column& column = columns_[settings_.variable_indices[index]];
      if (is_baseline) {
        accumulate_moments(climatology, rows, column);
      } else {
        subtract_means(climatology, rows, column, anomalies);
        column = {.values = anomalies.values, .validity = anomalies.validity};
      }
    }
    return is_baseline ? Status()
                       : output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

  /// Each variable has two fields: the counts and the sums of its accumulator.
  void export_baseline_row(std::int64_t phase, std::int64_t row, std::size_t field_index,
                           MutableColumn cells) const override {
    const MomentAccumulator means = select_row(phase, row, field_index / 2);
    for (std::int64_t x = 0; x < region_.lon.size(); ++x) {
      static_cast<double*>(cells.values)[x] =
          field_index % 2 == 0 ? means.counts[x] : means.sums[x];
      set_bit_if(means.counts[x] != 0, cells.validity, x);
    }
  }

  void import_baseline_row(std::int64_t phase, std::int64_t row, std::size_t field_index,
                           MutableColumn cells) override {
    const MomentAccumulator means = select_row(phase, row, field_index / 2);
    for (std::int64_t x = 0; x < region_.lon.size(); ++x) {
      const double value = get_bit(cells.validity, x) ? static_cast<double*>(cells.values)[x] : 0;
      if (field_index % 2 == 0) {
        means.counts[x] = static_cast<std::int32_t>(value);
      } else {
        means.sums[x] = value;
      }
    }
  }

 private:
  struct VariableState {
    MomentAccumulator climatology;
    MutableColumn anomalies;
  };

  [[nodiscard]] MomentAccumulator select_row(std::int64_t phase, std::int64_t row,
                                             std::size_t variable_index) const {
    const std::int64_t index = planes_.plane_by_phase[phase] * region_.lat.size() + row;
    return select_moment_rows(variables_[variable_index].climatology, {index, index + 1});
  }

  const AnomalySettings& settings_;
  Region region_;
  ClimatologyPlanes planes_;
  std::size_t baseline_region_count_ = 0;
  std::vector<VariableState> variables_;
  std::vector<Column> columns_;
};

class AnomalyPlan final : public BaselinePlan {
 public:
  AnomalyPlan(Schema output_schema, AnomalySettings settings)
      : BaselinePlan(std::move(output_schema)), settings_(std::move(settings)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions = list_baseline_regions(settings_, output_region);
    regions.push_back(output_region);
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<AnomalyFilter>(settings_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return 0.4 * static_cast<double>(settings_.variable_indices.size());
  }

  IndexRange get_baseline_steps() const override { return settings_.baseline; }
  std::span<const std::int32_t> get_phases() const override { return settings_.phases; }
  std::size_t get_field_count() const override { return 2 * settings_.variable_indices.size(); }

  std::size_t count_baseline_regions(const Region& output_region) const override {
    return list_baseline_regions(settings_, output_region).size();
  }

  PhaseSet find_needed_phases(IndexRange output_steps) const override {
    return collect_phases(output_steps);
  }

 private:
  AnomalySettings settings_;
};

/// The default includes floating-point variables that only later filters read, so that both
/// operands of a `correlation` are anomalies.
Result<std::vector<std::size_t>> select_anomaly_variables(const Schema& schema,
                                                          std::span<const std::string> names) {
  NEARCUT_ASSIGN_OR_RETURN(std::vector<std::size_t> indices, select_variables(schema, names));
  for (std::size_t index = 0; index < schema.variables.size() && names.empty(); ++index) {
    const StreamVariable& variable = schema.variables[index];
    if (!variable.is_output && !is_integer_variable(variable)) {
      indices.push_back(index);
    }
  }
  return indices;
}

struct AnomalyParameters {
  PeriodUnit unit = PeriodUnit::month;
  std::optional<DateBounds> baseline;
  std::vector<std::string> variable_names;
};

Result<std::vector<std::size_t>> bind_anomaly(const AnomalyParameters& parameters, Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(auto indices,
                           select_anomaly_variables(schema, parameters.variable_names));
  for (const std::size_t index : indices) {
    StreamVariable& variable = schema.variables[index];
    variable = make_difference_variable(make_related_variable(variable, "anomaly", "anomaly"));
    variable.lineage.is_average = true;
  }
  return indices;
}

FilterPlanResult create_anomaly_plan(const AnomalyParameters& parameters,
                                     const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_time_axis(schema.grid, "filter 'anomaly'"));
  AnomalySettings settings{.phases = compute_phases(schema.grid, parameters.unit)};
  NEARCUT_ASSIGN_OR_RETURN(settings.baseline,
                           find_baseline_steps(schema.grid, parameters.baseline));
  NEARCUT_ASSIGN_OR_RETURN(settings.variable_indices, bind_anomaly(parameters, schema));
  std::ranges::sort(settings.variable_indices);
  std::ranges::fill(schema.time_boundaries, Boundary::none);
  arguments.normal_form.add_list("variables", settings.variable_indices);
  arguments.normal_form.add_values("group_by", parameters.unit);
  write_baseline(schema.grid, settings.baseline, arguments.normal_form);
  return std::make_unique<AnomalyPlan>(std::move(schema), std::move(settings));
}

LogicalFilter parse_anomaly(JsonObjectReader& reader) {
  const AnomalyParameters parameters{read_group_unit(reader).value_or(PeriodUnit::month),
                                     read_baseline(reader), read_variable_names(reader)};
  return make_logical_filter({.traits = {.has_default_baseline = !parameters.baseline},
                              .referenced_names = parameters.variable_names,
                              .baseline = parameters.baseline,
                              .has_baseline = true},
                             parameters, create_anomaly_plan, bind_anomaly);
}

}  // namespace

FilterDefinition define_anomaly_filter() { return {"anomaly", parse_anomaly}; }

}  // namespace nearcut
