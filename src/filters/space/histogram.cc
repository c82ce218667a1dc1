// The filter `histogram`: the number or area of the cells whose value lies in each bin.

#include <algorithm>
#include <charconv>
#include <cmath>
#include <functional>
#include <numeric>

#include "filters/common/axis_mapping.h"
#include "filters/common/column_kernels.h"
#include "filters/common/output_buffer.h"
#include "filters/common/packed_thresholds.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/space/area_weights.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxBinCount = 4096;
/// Neighbouring cells usually share a bin. Separate totals let their additions overlap.
constexpr std::int64_t kTotalsPerBin = 4;

class BinIndex {
 public:
  explicit BinIndex(std::vector<double> edges)
      : range_{edges.front(), edges.back()},
        edges_(std::move(edges)),
        slots_per_unit_(kSlotCount / (range_.inclusive_max - range_.inclusive_min)),
        first_bin_by_slot_(kSlotCount + 1) {
    edges_.back() = std::numeric_limits<double>::infinity();
    std::uint16_t bin = 0;
    for (std::int64_t slot = 0; slot <= kSlotCount; ++slot) {
      while (bin + 1 < get_bin_count() && get_slot(edges_[bin + 1]) < slot) {
        ++bin;
      }
      first_bin_by_slot_[slot] = bin;
    }
  }

  [[nodiscard]] std::int64_t get_bin_count() const { return std::ssize(edges_) - 1; }
  [[nodiscard]] ValueRange get_range() const { return range_; }

  /// Requires get_range().contains(value).
  [[nodiscard]] std::int64_t find_bin(double value) const {
    std::int64_t bin = first_bin_by_slot_[get_slot(value)];
    while (value >= edges_[bin + 1]) {
      ++bin;
    }
    return bin;
  }

 private:
  /// Equal divisions of the range. Few of them hold an edge.
  static constexpr std::int64_t kSlotCount = 16384;

  [[nodiscard]] std::int64_t get_slot(double value) const {
    return static_cast<std::int64_t>((value - range_.inclusive_min) * slots_per_unit_);
  }

  ValueRange range_;
  std::vector<double> edges_;
  double slots_per_unit_;
  std::vector<std::uint16_t> first_bin_by_slot_;
};

struct HistogramSettings {
  /// One element for each of `variable_indices`.
  std::vector<BinIndex> bins;
  std::vector<std::size_t> variable_indices;
  CellWeights weights;
  bool is_per_step = false;

  /// A partial is ordered by time step, variable and bin, and always has all bins.
  [[nodiscard]] std::size_t get_total_offset(std::int64_t step_offset, std::size_t variable) const {
    return (step_offset * variable_indices.size() + variable) * bins.front().get_bin_count() *
           kTotalsPerBin;
  }
};

class HistogramFilter final : public Filter {
 public:
  HistogramFilter(const Schema& output_schema, const HistogramSettings& settings)
      : settings_(settings), output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    totals_ = arena.allocate_array<double>(settings_.get_total_offset(region_.time.size(), 0));
    row_values_ = arena.allocate_array<double>(settings_.weights.lon.size());
    row_selection_ = arena.allocate_array<std::uint64_t>(settings_.weights.lon.size() / 64);
    output_buffer_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    std::ranges::fill(totals_, 0.0);
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink&) override {
    for (std::size_t index = 0; index < settings_.variable_indices.size(); ++index) {
      for (std::int64_t lat_index = input.lat.begin; lat_index < input.lat.end; ++lat_index) {
        count_row(get_buffer_row(input, settings_.variable_indices[index], lat_index), lat_index,
                  input, settings_.bins[index],
                  get_totals(settings_.is_per_step ? input.time_index : 0, index));
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    return for_each_buffer(region_, [&](std::int64_t time_index, IndexRange lat) {
      for (std::size_t index = 0; index < settings_.variable_indices.size(); ++index) {
        const MutableColumn column = output_buffer_.get_column(index);
        for (std::int64_t bin = region_.lon.begin; bin < region_.lon.end; ++bin) {
          const double* totals = get_totals(time_index, index) + bin * kTotalsPerBin;
          static_cast<double*>(column.values)[bin - region_.lon.begin] =
              std::accumulate(totals, totals + kTotalsPerBin, 0.0);
        }
        const std::int64_t width = region_.lon.size();
        set_all_valid(width, std::span(column.validity, get_row_word_count(width)));
      }
      return output_buffer_.write_rows(time_index, lat, output);
    });
  }

  MutableByteSpan get_partial() override { return std::as_writable_bytes(totals_); }

 private:
  double* get_totals(std::int64_t time_index, std::size_t variable) const {
    return &totals_[settings_.get_total_offset(time_index - region_.time.begin, variable)];
  }

  void count_row(const Column& column, std::int64_t lat_index, const Buffer& input,
                 const BinIndex& bins, double* __restrict totals) const {
    const IndexRange lon = input.lon;
    const auto selection = row_selection_.first(get_row_word_count(lon.size()));
    unpack_column(column, row_values_.first(get_row_stride(lon.size())));
    select_stored_range({.values = row_values_.data(), .validity = column.validity},
                        bins.get_range(), {}, selection);
    const double row_weight = settings_.weights.lat[lat_index];
    const double* factors = settings_.weights.get_row_factors(input, lat_index);
    for (std::size_t word = 0; word < selection.size(); ++word) {
      visit_set_bits(selection[word], [&](std::size_t bit) {
        const std::size_t x = word * kCellsPerValidityWord + bit;
        totals[bins.find_bin(row_values_[x]) * kTotalsPerBin + x % kTotalsPerBin] +=
            row_weight * factors[x];
      });
    }
  }

  const HistogramSettings& settings_;
  OutputBuffer output_buffer_;
  Region region_;
  std::span<double> totals_;
  std::span<double> row_values_;
  std::span<std::uint64_t> row_selection_;
};

class HistogramPlan final : public FilterPlan {
 public:
  HistogramPlan(const Grid& input_grid, Schema output_schema, HistogramSettings settings)
      : FilterPlan(std::move(output_schema)),
        input_grid_(input_grid),
        settings_(std::move(settings)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {{settings_.is_per_step ? output_region.time : IndexRange{0, input_grid_.time->size()},
             output_region.level_index,
             {0, input_grid_.lat->size()},
             {0, input_grid_.lon->size()}}};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<HistogramFilter>(get_output_schema(), settings_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return static_cast<double>(settings_.variable_indices.size());
  }

  MergeAxes get_merge_axes() const override { return {!settings_.is_per_step, true, true}; }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return settings_.get_total_offset(output_region.time.size(), 0) * sizeof(double);
  }

  Status merge_partials(const Region&, MutableByteSpan left, ByteSpan right) const override {
    auto* totals = reinterpret_cast<double*>(left.data());
    std::transform(totals, totals + left.size() / sizeof(double),
                   reinterpret_cast<const double*>(right.data()), totals, std::plus());
    return {};
  }

 private:
  const Grid& input_grid_;
  HistogramSettings settings_;
};

/// Rounds as numpy.linspace does.
std::vector<double> generate_edges(double first, double last, std::int64_t bin_count) {
  const double width = (last - first) / static_cast<double>(bin_count);
  std::vector<double> edges(bin_count + 1, last);
  for (std::int64_t bin = 0; bin < bin_count; ++bin) {
    edges[bin] = static_cast<double>(bin) * width + first;
  }
  return edges;
}

/// Returns the decimal numbers that `edges` denote. The error of a generated edge is relative to
/// the outer edges, so near zero it exceeds that of a constant.
std::vector<double> round_generated_edges(std::vector<double> edges) {
  if (edges != generate_edges(edges.front(), edges.back(), std::ssize(edges) - 1)) {
    return edges;
  }
  const int decimal_exponent = std::ilogb(std::max(-edges.front(), edges.back())) * 3 / 10;
  for (double& edge : std::span(edges).subspan(1, edges.size() - 2)) {
    const std::string text = fmt::format("{:.{}f}", edge, std::max(12 - decimal_exponent, 0));
    std::from_chars(text.data(), text.data() + text.size(), edge);
  }
  return edges;
}

std::vector<double> read_edges(JsonObjectReader& parameters) {
  const auto bin_count = parameters.get_in_range<std::int64_t>("bins", 1, kMaxBinCount);
  const auto range = parameters.get_optional<std::vector<double>>("range");
  auto edges = parameters.get_optional<std::vector<double>>("edges");
  if (edges ? bin_count || range : !bin_count || !range || range->size() != 2) {
    parameters.record_error("expected either 'edges', or 'bins' and a 'range' of two numbers");
    return {};
  }
  if (!edges) {
    edges = generate_edges(range->front(), range->back(), *bin_count);
  }
  if (edges->size() < 2 || edges->size() > kMaxBinCount + 1) {
    parameters.record_error(
        fmt::format("'edges' has {} elements; expected 2 to {}", edges->size(), kMaxBinCount + 1));
  } else if (std::ranges::adjacent_find(*edges, std::not_fn(std::less())) != edges->end() ||
             !ValueRange{1e-300, 1e300}.contains(edges->back() - edges->front())) {
    parameters.record_error(
        fmt::format("the bin edges from {} to {} must increase strictly and span 1e-300 to 1e300",
                    edges->front(), edges->back()));
  }
  return *edges;
}

/// Moves each of `edges` so that its bin includes the packed values of `variable` that equal it.
BinIndex make_bin_index(std::vector<double> edges, const StreamVariable& variable) {
  // As in numpy.histogram, float32 values are compared with the edges in float64.
  std::vector<PackedOrigin> origins = variable.packed_origins;
  std::erase_if(origins,
                [](const PackedOrigin& origin) { return !has_packed_origin({&origin, 1}); });
  const std::vector<double> decimal_edges = origins.empty() ? edges : round_generated_edges(edges);
  const double first_edge = find_equal_values(origins, edges.front()).inclusive_min;
  edges.back() = find_equal_values(origins, edges.back()).inclusive_max;
  for (std::size_t index = edges.size() - 1; index-- > 0;) {
    edges[index] = std::clamp(find_equal_values(origins, decimal_edges[index]).inclusive_min,
                              first_edge, std::min(edges[index], edges[index + 1]));
  }
  return BinIndex(std::move(edges));
}

Axis make_bin_axis(const std::vector<double>& edges, const StreamVariable& variable) {
  Axis axis{.name = "bin",
            .lower_bounds = {edges.begin(), edges.end() - 1},
            .upper_bounds = {edges.begin() + 1, edges.end()},
            .attributes = make_related_variable(variable, "bin", "bin centre").attributes};
  for (std::size_t bin = 0; bin + 1 < edges.size(); ++bin) {
    axis.values.push_back(std::midpoint(edges[bin], edges[bin + 1]));
  }
  return axis;
}

struct HistogramParameters {
  std::vector<double> edges;
  bool uses_area = false;
  bool is_per_step = false;
  std::vector<std::string> variable_names;
};

Result<std::vector<std::size_t>> bind_histogram(const HistogramParameters& parameters,
                                                Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(auto indices, select_variables(schema, parameters.variable_names));
  if (indices.empty()) {
    return make_error(ErrorCode::invalid_argument, "filter 'histogram': 'variables' is required");
  }
  std::vector<StreamVariable> histograms;
  for (const std::size_t index : indices) {
    StreamVariable& variable = histograms.emplace_back(make_related_variable(
        schema.variables[index], "histogram", "histogram", parameters.uses_area ? "km2" : "1"));
    variable.output_type = parameters.uses_area ? variable.output_type : DataType::int64;
    variable.is_output = true;
  }
  schema.variables = std::move(histograms);
  return indices;
}

FilterPlanResult create_histogram_plan(const HistogramParameters& parameters,
                                       const FilterArguments& arguments) {
  const auto& [edges, uses_area, is_per_step, names] = parameters;
  const Schema& input = arguments.input_schema;
  if (uses_area) {
    NEARCUT_RETURN_IF_ERROR(check_horizontal_cells(input.grid, "histogram"));
  }
  Schema schema = input;
  NEARCUT_ASSIGN_OR_RETURN(const auto indices, bind_histogram(parameters, schema));
  schema.grid.lat = std::make_shared<Axis>(make_absent_axis("lat"));
  schema.grid.lon = std::make_shared<Axis>(make_bin_axis(edges, input.variables[indices.front()]));
  schema.lat_boundaries = {Boundary::none};
  schema.lon_boundaries.assign(edges.size() - 1, Boundary::none);
  if (!is_per_step) {
    schema.grid.time = std::make_shared<Axis>(make_reduced_axis(*input.grid.time));
    schema.time_boundaries = {Boundary::none};
  }
  NormalForm& form = arguments.normal_form;
  form.add_list("edges", edges);
  form.add_values("area_weights", uses_area);
  form.add_values("per_time_step", is_per_step);
  std::vector<BinIndex> bins;
  for (const std::size_t index : indices) {
    bins.push_back(make_bin_index(edges, input.variables[index]));
    form.add_values("variable", index);
    form.add_list("origins", list_origin_parameters(input.variables[index].packed_origins));
  }
  return std::make_unique<HistogramPlan>(
      input.grid, std::move(schema),
      HistogramSettings{std::move(bins), indices, {input, uses_area}, is_per_step});
}

LogicalFilter parse_histogram(JsonObjectReader& reader) {
  const HistogramParameters parameters{
      read_edges(reader), reader.get_choice("weights", {"equal", "area"}) == "area",
      reader.get_optional<bool>("per_time_step").value_or(false), read_variable_names(reader)};
  return make_logical_filter({.traits = {.combines_cells = true,
                                         .weights_by_area = parameters.uses_area,
                                         .integrates_area = parameters.uses_area},
                              .referenced_names = parameters.variable_names},
                             parameters, create_histogram_plan, bind_histogram);
}

}  // namespace

FilterDefinition define_histogram_filter() { return {"histogram", parse_histogram}; }

}  // namespace nearcut
