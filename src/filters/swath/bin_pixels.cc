#include "filters/swath/bin_pixels.h"

#include "filters/common/column_kernels.h"
#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "filters/statistics/statistic.h"
#include "filters/swath/cell_locator.h"
#include "grid/axis_factory.h"
#include "grid/time_segments.h"

namespace nearcut {
namespace {

constexpr std::int64_t kBlockWordCount = CellLocator::kBlockPixelCount / kCellsPerValidityWord;

struct Binning {
  std::shared_ptr<const PixelScope> scope;
  PositionColumns positions;
  /// The input columns that are averaged.
  std::vector<std::size_t> variable_indices;
  bool has_counts = false;
  PixelPeriods periods;
};

/// The pixels of a cell are added one by one in their stored order, which no box or tiling changes.
struct CellSum {
  double sum = 0;
  std::int64_t count = 0;
};

class BinningPlan final : public FilterPlan {
 public:
  BinningPlan(Schema output_schema, Binning binning)
      : FilterPlan(std::move(output_schema)),
        binning_(std::move(binning)),
        locator_(get_output_schema().grid) {}

  [[nodiscard]] const Binning& get_binning() const { return binning_; }
  [[nodiscard]] const CellLocator& get_locator() const { return locator_; }

  /// Visits the input regions of one period of `region`.
  void visit_footprints(const Region& region, std::int64_t period,
                        const PixelScope::FootprintVisitor& visitor) const {
    const Axis& lat = *get_output_schema().grid.lat;
    const Axis& lon = *get_output_schema().grid.lon;
    const std::int64_t first_column = wrap_index(region.lon.begin, lon.size());
    const std::int64_t last_column = first_column + locator_.count_columns(region) - 1;
    const double east =
        lon.upper_bounds[last_column % lon.size()] + (last_column < lon.size() ? 0 : kFullCircle);
    // The kernel rounds differently.
    constexpr double kMargin = kEdgeTolerance / 4;
    binning_.scope->visit_footprints(binning_.periods.steps[period],
                                     {binning_.periods.get_time(period),
                                      {lat.lower_bounds[region.lat.begin] - kMargin,
                                       lat.upper_bounds[region.lat.end - 1] + kMargin},
                                      {lon.lower_bounds[first_column] - kMargin, east + kMargin}},
                                     visitor);
  }

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (std::int64_t period = output_region.time.begin; period < output_region.time.end;
         ++period) {
      visit_footprints(output_region, period, [&](std::int64_t step, const Footprint& footprint) {
        regions.push_back(get_footprint_region(step, footprint));
      });
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override;

  double get_nanoseconds_per_input_cell() const override {
    return 1 + static_cast<double>(binning_.variable_indices.size());
  }

 private:
  Binning binning_;
  CellLocator locator_;
};

class BinningFilter final : public Filter {
 public:
  explicit BinningFilter(const BinningPlan& plan)
      : plan_(plan), binning_(plan.get_binning()), output_(plan.get_output_schema()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    column_count_ = plan_.get_locator().count_columns(region_);
    cell_count_ = region_.lat.size() * column_count_;
    sums_ = arena.allocate_array<CellSum>(cell_count_ * binning_.variable_indices.size());
    output_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    region_end_ = 0;
    begin_period(region_.time.begin);
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    while (input_region_index >= region_end_) {
      NEARCUT_RETURN_IF_ERROR(finish_period(output));
    }
    const Interval time = binning_.periods.get_time(period_);
    const bool is_divided = !time.contains(binning_.scope->get_page(input.time_index).time);
    const std::int64_t word_count = get_word_count(input);
    for (std::int64_t first_word = 0; first_word < word_count; first_word += kBlockWordCount) {
      add_block(input, {first_word, std::min(first_word + kBlockWordCount, word_count)},
                is_divided ? &time : nullptr);
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    while (period_ < region_.time.end) {
      NEARCUT_RETURN_IF_ERROR(finish_period(output));
    }
    return {};
  }

 private:
  void begin_period(std::int64_t period) {
    period_ = period;
    if (period_ < region_.time.end) {
      std::ranges::fill(sums_, CellSum());
      plan_.visit_footprints(region_, period_,
                             [this](std::int64_t, const Footprint&) { ++region_end_; });
    }
  }

  /// Adds the pixels of the validity words `words`, or only those within `time`.
  void add_block(const Buffer& input, IndexRange words, const Interval* time) {
    const auto get_column = [&](std::size_t index) {
      return slice_column(input.columns[index], words.begin * kCellsPerValidityWord);
    };
    const Column lat = get_column(binning_.positions.lat);
    std::array<std::uint64_t, kBlockWordCount> bitmap{};
    const std::span pixels = std::span(bitmap).first(words.size());
    for (const std::size_t index : binning_.variable_indices) {
      for (std::int64_t word = 0; word < words.size(); ++word) {
        pixels[word] |= lat.validity[word] & input.columns[index].validity[words.begin + word];
      }
    }
    if (bitmap == decltype(bitmap){}) {
      return;
    }
    if (time != nullptr) {
      Column times = get_column(binning_.positions.time);
      times.validity = pixels.data();
      select_decoded_range(times, *time, pixels);
    }
    std::array<std::int32_t, CellLocator::kBlockPixelCount> cells;
    plan_.get_locator().locate_pixels(lat, get_column(binning_.positions.lon), region_, pixels,
                                      cells.data());
    CellSum* sums = sums_.data();
    for (const std::size_t index : binning_.variable_indices) {
      add_values(get_column(index), pixels, cells.data(), sums);
      sums += cell_count_;
    }
  }

  static void add_values(const Column& column, std::span<const std::uint64_t> pixels,
                         const std::int32_t* cells, CellSum* sums) {
    alignas(64) std::array<double, CellLocator::kBlockPixelCount> values;
    unpack_column(column, std::span(values).first(pixels.size() * kCellsPerValidityWord));
    for (std::size_t word = 0; word < pixels.size(); ++word) {
      visit_set_bits(pixels[word] & column.validity[word], [&](int bit) {
        const std::size_t index = word * kCellsPerValidityWord + bit;
        CellSum& cell = sums[cells[index]];
        cell.sum += values[index];
        ++cell.count;
      });
    }
  }

  void write_row(const CellSum* sums, std::size_t output_index) {
    const std::int64_t width = region_.lon.size();
    const MutableColumn means = output_.get_next_row(output_index);
    const MutableColumn counts =
        binning_.has_counts ? output_.get_next_row(output_index + 1) : MutableColumn();
    std::fill_n(means.validity, get_row_word_count(width), 0);
    for (std::int64_t x = 0; x < width; ++x) {
      const auto [sum, count] = sums[x < column_count_ ? x : x % column_count_];
      const double mean = sum / static_cast<double>(count);
      static_cast<double*>(means.values)[x] = mean;
      set_bit_if(!std::isnan(mean), means.validity, x);
      if (binning_.has_counts) {
        static_cast<std::int64_t*>(counts.values)[x] = count;
      }
    }
    if (binning_.has_counts) {
      set_all_valid(width, {counts.validity, static_cast<std::size_t>(get_row_word_count(width))});
    }
  }

  Status finish_period(BufferSink& output) {
    for (std::int64_t row = 0; row < region_.lat.size(); ++row) {
      for (std::size_t index = 0; index < binning_.variable_indices.size(); ++index) {
        write_row(&sums_[index * cell_count_ + row * column_count_],
                  index * (binning_.has_counts ? 2 : 1));
      }
      NEARCUT_RETURN_IF_ERROR(output_.commit_row(period_, region_.lat.begin + row, output));
    }
    begin_period(period_ + 1);
    return {};
  }

  const BinningPlan& plan_;
  const Binning& binning_;
  OutputBuffer output_;
  Region region_;
  std::int64_t column_count_ = 0;
  std::int64_t cell_count_ = 0;
  /// By variable, row and column.
  std::span<CellSum> sums_;
  std::int64_t period_ = 0;
  /// The number of input regions of the periods up to `period_`.
  std::size_t region_end_ = 0;
};

std::unique_ptr<Filter> BinningPlan::create_filter() const {
  return std::make_unique<BinningFilter>(*this);
}

/// Returns the indices of the input columns that are averaged.
Result<std::vector<std::size_t>> bind_binning(const BinningParameters& parameters, Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, find_position_columns(schema));
  const std::vector<StreamVariable> inputs = std::exchange(schema.variables, {});
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (positions.contains(index)) {
      continue;
    }
    indices.push_back(index);
    append_cell_method(schema.variables.emplace_back(make_averaged_variable(inputs[index])),
                       "area: time: mean");
    if (parameters.has_counts) {
      NEARCUT_ASSIGN_OR_RETURN(
          const auto counts,
          describe_statistics({&inputs[index], 1}, {{Statistic{"count"}}}, {.axis_name = "area"}));
      StreamVariable& count = schema.variables.emplace_back(counts.front());
      count.column_type = count.output_type = DataType::int64;
    }
  }
  return indices;
}

/// Returns a grid whose only cell is the box of `scope`.
Grid make_box_grid(const Grid& stored, const PixelBox& box) {
  const auto make_cell = [](double lower, double upper) {
    return Axis{.values = {(lower + upper) / 2}, .lower_bounds = {lower}, .upper_bounds = {upper}};
  };
  Grid grid = stored;
  grid.lat = std::make_shared<Axis>(make_latitude_axis(make_cell(box.lat.min, box.lat.max)));
  grid.lon = std::make_shared<Axis>(make_longitude_axis(
      make_cell(box.lon.min, std::min(box.lon.max, box.lon.min + kFullCircle))));
  return grid;
}

/// `first_edge` is that of the first tile, and `tile_width` is in degrees.
std::vector<Boundary> find_tile_boundaries(const Axis& axis, double first_edge, double tile_width) {
  std::vector<Boundary> boundaries(axis.size(), Boundary::none);
  const auto get_tile = [&](std::int64_t index) {
    return std::floor((axis.values[index] - first_edge) / tile_width);
  };
  for (std::int64_t index = 1; index < axis.size(); ++index) {
    boundaries[index] = get_tile(index - 1) != get_tile(index) ? Boundary::run : Boundary::none;
  }
  return boundaries;
}

/// A period belongs to the segment of the first step from its start on, like any other coordinate.
std::vector<Boundary> find_period_boundaries(const Dataset& dataset, const Axis& periods) {
  const std::vector<double>& times = dataset.grid.time->values;
  const std::int64_t run_length = dataset.layout.run_length;
  std::vector<Boundary> boundaries;
  std::int64_t previous = 0;
  for (const double start : periods.values) {
    const auto step = std::lower_bound(times.begin(), times.end() - 1, start);
    const std::int64_t position = find_time_segment(dataset, step - times.begin()).position;
    if (position == previous) {
      boundaries.push_back(Boundary::chunk);
    } else {
      boundaries.push_back(position / run_length == previous / run_length ? Boundary::segment
                                                                          : Boundary::run);
    }
    previous = position;
  }
  return boundaries;
}

FilterPlanResult create_binning_plan(const BinningParameters& parameters,
                                     const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  Binning binning{.scope = std::move(schema.pixel_scope), .has_counts = parameters.has_counts};
  NEARCUT_ASSIGN_OR_RETURN(binning.positions, find_position_columns(schema));
  NEARCUT_ASSIGN_OR_RETURN(binning.variable_indices, bind_binning(parameters, schema));
  NEARCUT_ASSIGN_OR_RETURN(binning.periods, list_pixel_periods(*binning.scope, parameters.period));
  const PixelBox& box = binning.scope->box;
  NEARCUT_ASSIGN_OR_RETURN(schema.grid,
                           parameters.make_target_grid(make_box_grid(schema.grid, box), arguments));
  schema.grid.time = std::make_shared<Axis>(binning.periods.axis);

  const Dataset& dataset = *binning.scope->dataset;
  const TileCounts tiles = get_tile_counts(dataset);
  schema.time_boundaries = find_period_boundaries(dataset, *schema.grid.time);
  schema.lat_boundaries = find_tile_boundaries(*schema.grid.lat, kSouthPole,
                                               -2 * kSouthPole / static_cast<double>(tiles.lat));
  schema.lon_boundaries = find_tile_boundaries(*schema.grid.lon, kFirstTileLongitude,
                                               kFullCircle / static_cast<double>(tiles.lon));
  arguments.normal_form.add_values("pixels", parameters.period, parameters.has_counts);
  // Only bounds within a period change its values, so an extended series keeps its steps.
  arguments.selection_form.add_values(
      "time",
      std::max(box.time.min, binning.periods.get_time(0).min) - schema.grid.time->values.front(),
      std::max(binning.periods.get_time(schema.grid.time->size() - 1).max - box.time.max, 0.0));
  return std::make_unique<BinningPlan>(std::move(schema), std::move(binning));
}

}  // namespace

LogicalFilter make_binning_filter(BinningParameters parameters) {
  return make_logical_filter({.traits = {.selects_positions = true,
                                         .averages_values = true,
                                         .combines_cells = true,
                                         .resamples_cells = true},
                              .referenced_names = list_position_names()},
                             std::move(parameters), create_binning_plan, bind_binning);
}

}  // namespace nearcut
