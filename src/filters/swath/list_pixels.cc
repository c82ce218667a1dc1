#include "filters/swath/list_pixels.h"

#include <numeric>
#include <set>

#include "filters/common/output_buffer.h"
#include "filters/swath/pixel_scope.h"
#include "filters/swath/pixel_values.h"
#include "grid/time_units.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

/// The counts must fit into the text of a query.
constexpr std::int64_t kMaxBandCount = 500'000;
/// Each node holds the coordinate of the axis.
constexpr std::int64_t kMaxPixelCount = 20'000'000;

tl::unexpected<Error> make_no_pixels_error() {
  return make_error(ErrorCode::invalid_argument,
                    "empty selection: the box has no pixel of the swath that the filters keep");
}

/// The bands that may have pixels of a scope.
class Bands {
 public:
  explicit Bands(std::shared_ptr<const PixelScope> scope)
      : scope_(std::move(scope)),
        page_shape_(scope_->dataset->layout.segment_shape),
        height_(scope_->dataset->layout.chunk_shape.lat) {
    for (std::int64_t step = 0; step < scope_->steps.size() && size() <= kMaxBandCount; ++step) {
      std::set<std::int64_t> indices;
      scope_->visit_footprints({step, step + 1}, {.lat = {-HUGE_VAL, HUGE_VAL}},
                               [&](std::int64_t, const Footprint& footprint) {
                                 const IndexRange rows = get_page_rows(footprint.rows);
                                 for (std::int64_t index = rows.begin / height_;
                                      index * height_ < rows.end; ++index) {
                                   indices.insert(index);
                                 }
                               });
      for (const std::int64_t index : indices) {
        bands_.emplace_back(step, index);
      }
    }
  }

  [[nodiscard]] std::int64_t size() const { return std::ssize(bands_); }
  [[nodiscard]] std::int64_t get_word_count() const {
    return height_ * get_row_word_count(page_shape_.lon);
  }

  /// Returns the parts of the footprints in a band.
  [[nodiscard]] std::vector<Region> list_regions(std::int64_t band) const {
    const std::int64_t step = bands_[band].first;
    const IndexRange band_rows = shift_range({0, height_}, bands_[band].second * height_);
    std::vector<Region> regions;
    scope_->visit_footprints(
        {step, step + 1}, {.lat = {-HUGE_VAL, HUGE_VAL}},
        [&](std::int64_t, const Footprint& footprint) {
          const IndexRange page_rows = get_page_rows(footprint.rows);
          if (const IndexRange rows = intersect_ranges(page_rows, band_rows); !rows.empty()) {
            regions.push_back({{step, step + 1},
                               0,
                               shift_range(rows, footprint.rows.begin - page_rows.begin),
                               footprint.columns});
          }
        });
    return regions;
  }

  /// Returns the row-major index within its band of the first cell of a row of `buffer`.
  [[nodiscard]] std::int64_t get_first_cell(const Buffer& buffer, std::int64_t row) const {
    return row % height_ * get_row_stride(page_shape_.lon) + buffer.lon.begin % page_shape_.lon;
  }

 private:
  [[nodiscard]] IndexRange get_page_rows(IndexRange rows) const {
    return shift_range(rows, rows.begin % page_shape_.lat - rows.begin);
  }

  std::shared_ptr<const PixelScope> scope_;
  BlockShape page_shape_;
  std::int64_t height_;
  /// A step of the stream, and the index of a row of chunks within its page.
  std::vector<std::pair<std::int64_t, std::int64_t>> bands_;
};

/// What the plans of both filters share.
class BandPlan : public FilterPlan {
 public:
  BandPlan(Schema output_schema, Bands bands, std::size_t lat_index)
      : FilterPlan(std::move(output_schema)), bands_(std::move(bands)), lat_index_(lat_index) {}

  [[nodiscard]] const Bands& get_bands() const { return bands_; }
  /// Returns the bitmap of the pixels.
  [[nodiscard]] const std::uint64_t* get_pixels(const Buffer& input) const {
    return input.columns[lat_index_].validity;
  }

 private:
  Bands bands_;
  std::size_t lat_index_;
};

class CountingFilter final : public Filter {
 public:
  explicit CountingFilter(const BandPlan& plan) : plan_(plan), output_(plan.get_output_schema()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    bands_ = output_region.lon;
    output_.allocate_rows(output_region, arena);
  }

  Status init(const Region&) override {
    const MutableColumn counts = output_.get_column(0);
    counts_ = static_cast<std::int64_t*>(counts.values);
    std::fill_n(counts_, bands_.size(), 0);
    set_all_valid(bands_.size(),
                  {counts.validity, static_cast<std::size_t>(get_row_word_count(bands_.size()))});
    next_band_ = bands_.begin;
    region_end_ = 0;
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink&) override {
    while (input_region_index >= region_end_) {
      region_end_ += plan_.get_bands().list_regions(next_band_++).size();
    }
    for (const std::uint64_t word : std::span(plan_.get_pixels(input), get_word_count(input))) {
      counts_[next_band_ - 1 - bands_.begin] += std::popcount(word);
    }
    return {};
  }

  Status finalize(BufferSink& output) override { return output_.write_rows(0, {0, 1}, output); }

 private:
  const BandPlan& plan_;
  OutputBuffer output_;
  IndexRange bands_;
  std::int64_t* counts_ = nullptr;
  std::int64_t next_band_ = 0;
  /// The number of input regions of the bands before `next_band_`.
  std::size_t region_end_ = 0;
};

class CountingPlan final : public BandPlan {
 public:
  using BandPlan::BandPlan;

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (std::int64_t band = output_region.lon.begin; band < output_region.lon.end; ++band) {
      std::ranges::copy(get_bands().list_regions(band), std::back_inserter(regions));
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<CountingFilter>(*this);
  }
};

/// Reads each band twice: first for the ranks of its pixels, which lie in several tiles, and then
/// for their values.
class ListingPlan final : public BandPlan {
 public:
  ListingPlan(Schema output_schema, Bands bands, std::size_t lat_index,
              std::vector<std::int64_t> band_edges)
      : BandPlan(std::move(output_schema), std::move(bands), lat_index),
        band_edges_(std::move(band_edges)) {}

  /// Returns the band of pixel `index` of the output.
  [[nodiscard]] std::int64_t find_band(std::int64_t index) const {
    return std::ranges::upper_bound(band_edges_, index) - band_edges_.begin() - 1;
  }
  [[nodiscard]] IndexRange get_band_pixels(std::int64_t band) const {
    return {band_edges_[band], band_edges_[band + 1]};
  }

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (std::int64_t index = output_region.lon.begin; index < output_region.lon.end;) {
      const std::int64_t band = find_band(index);
      const std::vector<Region> parts = get_bands().list_regions(band);
      for (int pass = 0; pass < 2; ++pass) {
        std::ranges::copy(parts, std::back_inserter(regions));
      }
      index = get_band_pixels(band).end;
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override;

 private:
  std::vector<std::int64_t> band_edges_;
};

class ListingFilter final : public Filter {
 public:
  explicit ListingFilter(const ListingPlan& plan)
      : plan_(plan), output_(plan.get_output_schema()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    pixels_ = output_region.lon;
    output_.allocate_rows(output_region, arena);
    band_bitmap_ = arena.allocate_array<std::uint64_t>(plan_.get_bands().get_word_count());
    word_ranks_ = arena.allocate_array<std::int64_t>(plan_.get_bands().get_word_count());
  }

  Status init(const Region&) override {
    for (std::size_t index = 0; index < plan_.get_output_schema().variables.size(); ++index) {
      std::fill_n(output_.get_column(index).validity, get_row_word_count(pixels_.size()), 0);
    }
    band_pixels_.end = pixels_.begin;
    second_pass_ = {};
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink&) override {
    const auto region_index = static_cast<std::int64_t>(input_region_index);
    if (region_index >= second_pass_.end) {
      begin_band();
    }
    if (second_pass_.contains(region_index) && !std::exchange(has_ranks_, true)) {
      NEARCUT_RETURN_IF_ERROR(compute_ranks());
    }
    const std::int64_t row_word_count = get_row_word_count(input.lon.size());
    for (std::int64_t word = 0; word < get_word_count(input); ++word) {
      const std::uint64_t pixels = plan_.get_pixels(input)[word];
      const std::int64_t first_cell =
          plan_.get_bands().get_first_cell(input, input.lat.begin + word / row_word_count) +
          word % row_word_count * kCellsPerValidityWord;
      if (!has_ranks_) {
        visit_set_bits(pixels,
                       [&](int bit) { set_bit_if(true, band_bitmap_.data(), first_cell + bit); });
      } else if (pixels != 0) {
        copy_pixels(input, word, first_cell);
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override { return output_.write_rows(0, {0, 1}, output); }

 private:
  void begin_band() {
    const std::int64_t band = plan_.find_band(band_pixels_.end);
    const std::int64_t region_count = std::ssize(plan_.get_bands().list_regions(band));
    band_pixels_ = plan_.get_band_pixels(band);
    second_pass_ = {second_pass_.end + region_count, second_pass_.end + 2 * region_count};
    has_ranks_ = false;
    std::ranges::fill(band_bitmap_, 0);
  }

  Status compute_ranks() {
    std::int64_t rank = band_pixels_.begin;
    for (std::size_t word = 0; word < band_bitmap_.size(); ++word) {
      word_ranks_[word] = std::exchange(rank, rank + std::popcount(band_bitmap_[word]));
    }
    if (rank != band_pixels_.end) {
      return make_error(ErrorCode::invalid_argument,
                        "'pixel_counts' states {} pixels where the filters keep {}",
                        band_pixels_.size(), rank - band_pixels_.begin);
    }
    return {};
  }

  /// Returns the index in the whole output of the pixel in `cell` of the band.
  [[nodiscard]] std::int64_t get_rank(std::int64_t cell) const {
    const std::int64_t word = cell / kCellsPerValidityWord;
    const std::uint64_t earlier_bits = (std::uint64_t{1} << cell % kCellsPerValidityWord) - 1;
    return word_ranks_[word] + std::popcount(band_bitmap_[word] & earlier_bits);
  }

  void copy_pixels(const Buffer& input, std::int64_t word, std::int64_t first_cell) {
    std::array<std::int64_t, kCellsPerValidityWord> indices;
    std::uint64_t copied = 0;
    visit_set_bits(plan_.get_pixels(input)[word], [&](int bit) {
      const std::int64_t rank = get_rank(first_cell + bit);
      indices[bit] = rank - pixels_.begin;
      set_bit_if(pixels_.contains(rank), &copied, bit);
    });
    const std::vector<StreamVariable>& variables = plan_.get_output_schema().variables;
    for (std::size_t index = 0; index < variables.size() && copied != 0; ++index) {
      const PixelWord values(input.columns[index], word, variables[index].column_type);
      const MutableColumn column = output_.get_column(index);
      visit_set_bits(copied, [&](int bit) { values.copy_value(bit, column, indices[bit]); });
    }
  }

  const ListingPlan& plan_;
  OutputBuffer output_;
  IndexRange pixels_;
  /// The pixels of the current band, and the input regions of its second pass.
  IndexRange band_pixels_;
  IndexRange second_pass_;
  bool has_ranks_ = false;
  std::span<std::uint64_t> band_bitmap_;
  std::span<std::int64_t> word_ranks_;
};

std::unique_ptr<Filter> ListingPlan::create_filter() const {
  return std::make_unique<ListingFilter>(*this);
}

Result<Bands> find_bands(const Schema& schema) {
  Bands bands(schema.pixel_scope);
  if (bands.size() > kMaxBandCount) {
    return make_error(ErrorCode::invalid_argument,
                      "the box has pixels in more than {} groups of scan lines; select a shorter "
                      "time or a smaller area, or add the filter 'regrid'",
                      kMaxBandCount);
  }
  return bands.size() > 0 ? Result<Bands>(std::move(bands)) : make_no_pixels_error();
}

void set_pixel_axis(std::int64_t size, Schema& schema) {
  reserve_planning_table(size * (sizeof(double) + 2 * sizeof(Boundary)));
  Axis axis{.name = std::string(get_axis_name(AxisKind::pixel)),
            .values = std::vector<double>(size)};
  std::iota(axis.values.begin(), axis.values.end(), 0);
  set_list_axis(std::move(axis), schema);
}

Status bind_counting(std::nullptr_t, Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, find_position_columns(schema));
  schema.variables = {{.name = "pixel_count",
                       .column_type = DataType::int64,
                       .output_type = DataType::int64,
                       .kind = VariableKind::count,
                       .lineage = {.operand_ids = {schema.variables[positions.lat].id}}}};
  return {};
}

FilterPlanResult create_counting_plan(std::nullptr_t, const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, find_position_columns(schema));
  NEARCUT_ASSIGN_OR_RETURN(Bands bands, find_bands(schema));
  NEARCUT_RETURN_IF_ERROR(bind_counting(nullptr, schema));
  write_time_bounds(*schema.pixel_scope, arguments.selection_form);
  set_pixel_axis(bands.size(), schema);
  return std::make_unique<CountingPlan>(std::move(schema), std::move(bands), positions.lat);
}

Result<PositionColumns> bind_listing(const std::vector<std::int64_t>& /*band_counts*/,
                                     Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, find_position_columns(schema));
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    StreamVariable& variable = schema.variables[index];
    if (positions.contains(index)) {
      variable.is_output = true;
      const bool is_exact_in_float32 =
          index != positions.time && variable.column_type == DataType::float32;
      variable.output_type = is_exact_in_float32 ? DataType::float32 : DataType::float64;
    }
    widen_column(variable);
  }
  Attributes& time_attributes = schema.variables[positions.time].attributes;
  time_attributes["units"] = std::string(kTimeUnits);
  time_attributes["calendar"] = std::string(get_calendar_name(schema.grid.calendar));
  return positions;
}

FilterPlanResult create_listing_plan(const std::vector<std::int64_t>& band_counts,
                                     const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(Bands bands, find_bands(schema));
  const IndexRange valid_counts{0, bands.get_word_count() * kCellsPerValidityWord + 1};
  if (std::ssize(band_counts) != bands.size() ||
      !std::ranges::all_of(band_counts,
                           [&](std::int64_t count) { return valid_counts.contains(count); })) {
    return make_error(ErrorCode::invalid_argument,
                      "'pixel_counts' is not that of this query; omit it");
  }
  std::vector<std::int64_t> edges = {0};
  std::partial_sum(band_counts.begin(), band_counts.end(), std::back_inserter(edges));
  if (edges.back() == 0) {
    return make_no_pixels_error();
  }
  if (edges.back() > kMaxPixelCount) {
    return make_error(ErrorCode::invalid_argument,
                      "the result has {} pixels; the limit is {}; select a smaller box, or add the "
                      "filter 'regrid'",
                      edges.back(), kMaxPixelCount);
  }
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, bind_listing(band_counts, schema));
  write_time_bounds(*schema.pixel_scope, arguments.selection_form);
  arguments.selection_form.add_list("counts", band_counts);
  set_pixel_axis(edges.back(), schema);
  return std::make_unique<ListingPlan>(std::move(schema), std::move(bands), positions.lat,
                                       std::move(edges));
}

LogicalFilter describe_filter() {
  return {.traits = {.selects_positions = true}, .referenced_names = list_position_names()};
}

}  // namespace

LogicalFilter make_pixel_counting_filter() {
  return make_logical_filter(describe_filter(), nullptr, create_counting_plan, bind_counting);
}

LogicalFilter make_pixel_listing_filter(std::vector<std::int64_t> band_counts) {
  return make_logical_filter(describe_filter(), std::move(band_counts), create_listing_plan,
                             bind_listing);
}

}  // namespace nearcut
