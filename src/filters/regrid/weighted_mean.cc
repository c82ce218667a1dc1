#include "filters/regrid/weighted_mean.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/regrid/block_sums.h"
#include "filters/regrid/compressed_rows.h"
#include "filters/regrid/row_means.h"
#include "filters/regrid/weight_matching.h"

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

/// Returns true if the targets read their rows as CompressedRows::accumulate_rows() requires.
bool reads_rows_in_order(const AxisMapping& mapping) {
  std::int64_t last_index = 0;
  for (std::int64_t row = 0; row < mapping.get_target_count(); ++row) {
    if (const std::span<const Tap> taps = mapping.get_taps(row); !taps.empty()) {
      const std::int64_t first_index = taps.front().source_index;
      if (first_index < last_index ||
          taps.back().source_index != first_index + std::ssize(taps) - 1) {
        return false;
      }
      last_index = taps.back().source_index;
    }
  }
  return true;
}

/// Returns RowSums::stored_zero: the stored value that decodes closest to 0.
std::int32_t find_stored_zero(const Column& column) {
  if (!is_summed_as_integer(column.type) || column.scale == 0) {
    return 0;
  }
  return visit_data_type(column.type, [&]<typename T>(T) {
    return static_cast<std::int32_t>(
        std::clamp(std::rint(-column.offset / column.scale),
                   static_cast<double>(std::numeric_limits<T>::lowest()),
                   static_cast<double>(std::numeric_limits<T>::max())));
  });
}

/// Sums source rows into target rows as they arrive, and sums along longitude once per target row.
/// Variables that are summed in blocks take the opposite order.
/// The order of each sum follows from its taps alone, so no result depends on regions or buffers.
class WeightedMeanFilter final : public Filter {
 public:
  WeightedMeanFilter(const Schema& input_schema, const Schema& output_schema,
                     const RegridWeights& weights)
      : input_schema_(input_schema),
        weights_(weights),
        output_buffer_(output_schema),
        sums_(output_schema.variables.size()) {
    for (std::size_t index = 0; index < input_schema.variables.size(); ++index) {
      sums_[index].has_blocks =
          weights.block_size > 0 && is_summed_in_blocks(input_schema.variables[index].column_type);
    }
  }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    rows_ = output_region.lat;
    target_lon_ = output_region.lon;
    source_region_ = weights_.mapping.get_source_region(output_region);
    if (!std::ranges::all_of(sums_, &SumRing::has_blocks)) {
      columns_ = allocate_target_columns(weights_.mapping.lon, target_lon_, arena);
    }
    if (std::ranges::any_of(sums_, &SumRing::has_blocks)) {
      block_thresholds_ =
          arena.allocate_array<double>(round_up(target_lon_.size(), kTargetGroupSize));
    }
    open_row_count_ = count_max_open_rows(weights_.mapping.lat, rows_);
    for (SumRing& ring : sums_) {
      ring.width = ring.has_blocks ? target_lon_.size() : source_region_.lon.size();
      ring.arrays = arena.allocate_array<double>(kRowSumPadding +
                                                 open_row_count_ * 2 * ring.get_array_size());
      ring.occupied_groups =
          arena.allocate_array<std::uint64_t>(open_row_count_ * get_group_word_count(ring.width));
      if (ring.has_blocks) {
        ring.masked_rows = MaskedRows(source_region_.lon.size(),
                                      get_block_row_padding(weights_.block_size), arena);
      }
    }
    for (std::size_t index = 0; index < input_schema_.variables.size(); ++index) {
      if (!is_summed_as_integer(input_schema_.variables[index].column_type)) {
        sums_[index].bounds =
            arena.allocate_array<double>(open_row_count_ * 2 * sums_[index].get_array_size());
        sums_[index].decoded_values =
            arena.allocate_array<double>(get_max_buffer_cells(source_region_));
      }
    }
    // Rows are passed on after each input buffer, so more memory would rarely be used.
    Region buffered = output_region;
    const std::int64_t row_count =
        1 + divide_rounding_up(get_max_buffer_rows(source_region_) * rows_.size(),
                               source_region_.lat.size());
    buffered.lat.begin = std::max(rows_.begin, rows_.end - row_count);
    output_buffer_.allocate_rows(buffered, arena);
    if (!weights_.row_coverages.empty()) {
      all_cells_ = allocate_bitmap(source_region_, arena);
      indicators_ = arena.allocate_array<std::uint8_t>(sums_.size() / 2 *
                                                       get_max_buffer_cells(source_region_));
    }
  }

  Status init(const Region& output_region) override {
    next_input_ = {};
    if (columns_.width > 0) {
      fill_target_columns(weights_.mapping.lon, weights_.column_threshold_factors, target_lon_,
                          columns_);
    }
    if (std::ranges::any_of(sums_, &SumRing::has_blocks)) {
      fill_blocks();
    }
    for (std::size_t index = 0; index < sums_.size(); ++index) {
      // Skipped cells must not expose earlier contents of the memory.
      std::fill_n(static_cast<double*>(output_buffer_.get_column(index).values),
                  output_buffer_.get_row_capacity() * get_row_stride(output_region.lon.size()), 0);
    }
    for (SumRing& ring : sums_) {
      ring.masked_rows.validity = nullptr;
      std::ranges::fill(ring.arrays, 0);
      std::ranges::fill(ring.occupied_groups, 0);
      std::ranges::fill(ring.bounds, kInfinity);
    }
    return {};
  }

  Status process(std::size_t, const Buffer& source, BufferSink& output) override {
    decode_columns(source);
    if (!weights_.row_coverages.empty()) {
      add_indicator_columns(source);
    }
    Buffer input = source;
    input.columns = input_columns_;
    for (std::size_t index = 0; index < sums_.size(); ++index) {
      sums_[index].stored_zero = find_stored_zero(input.columns[index]);
      sums_[index].masked_lat = {};
    }
    if (input.lat.begin == source_region_.lat.begin) {
      next_row_ = rows_.begin;
    } else if (std::pair(input.time_index, input.lat.begin) != next_input_) {
      next_row_ = find_started_rows_end(weights_.mapping.lat, rows_, input.lat.begin);
    }
    next_input_ = {input.time_index, input.lat.end};
    for (; next_row_ < rows_.end && is_row_complete(next_row_, input); ++next_row_) {
      for (std::size_t index = 0; index < sums_.size(); ++index) {
        const RowSums sums = accumulate_row(input, index, next_row_);
        const double threshold_factor = weights_.row_threshold_factors[next_row_];
        const MutableColumn means = output_buffer_.get_next_row(index);
        if (sums_[index].has_blocks) {
          compute_block_means(sums, block_thresholds_, threshold_factor, means);
        } else {
          compute_row_means(sums, columns_, threshold_factor, input.columns[index].type, means);
        }
        output_buffer_.copy_packing(index, input.columns[index]);
        if (index >= source.columns.size()) {
          scale_to_whole_cells(static_cast<double*>(output_buffer_.get_next_row(index).values));
        }
      }
      NEARCUT_RETURN_IF_ERROR(output_buffer_.commit_row(input.time_index, next_row_, output));
    }
    const std::int64_t started_end =
        find_started_rows_end(weights_.mapping.lat, {next_row_, rows_.end}, input.lat.end);
    for (std::int64_t row = next_row_; row < started_end; ++row) {
      for (std::size_t index = 0; index < sums_.size(); ++index) {
        accumulate_row(input, index, row);
      }
    }
    return output_buffer_.flush_rows(input.time_index, next_row_, output);
  }

 private:
  /// The memory of the RowSums of `open_row_count_` target rows of one variable.
  struct SumRing {
    [[nodiscard]] std::int64_t get_array_size() const {
      return get_row_stride(width) + kRowSumPadding;
    }

    /// The sums are those of accumulate_blocks(), which reads `masked_rows`.
    bool has_blocks = false;
    MaskedRows masked_rows;
    /// The rows of the current buffer that those hold, and whether they may have a valid cell.
    IndexRange masked_lat;
    bool has_masked_cells = false;
    std::int64_t width = 0;
    std::span<double> arrays;
    std::span<std::uint64_t> occupied_groups;
    /// These are empty for a variable that is_summed_as_integer().
    std::span<double> bounds;
    std::span<double> decoded_values;
    /// That of the current buffer.
    std::int32_t stored_zero = 0;
  };

  /// Sets `input_columns_`, in which only the variables that are summed as integers are packed.
  void decode_columns(const Buffer& source) {
    input_columns_.assign(source.columns.begin(), source.columns.end());
    for (std::size_t index = 0; index < input_columns_.size(); ++index) {
      Column& column = input_columns_[index];
      const std::span<double> values = sums_[index].decoded_values;
      if (!values.empty() &&
          (!is_floating_point(column.type) || column.scale != 1 || column.offset != 0)) {
        unpack_column(column, values.first(source.get_padded_cell_count()));
        column = {.values = values.data(), .validity = column.validity};
      }
    }
  }

  /// Adds for each column one that is 1 in its valid cells and 0 in the others.
  void add_indicator_columns(const Buffer& source) {
    set_all_valid(source.lon.size(), all_cells_);
    std::uint8_t* indicator = indicators_.data();
    for (const Column& column : source.columns) {
      input_columns_.push_back(
          {.type = DataType::uint8, .values = indicator, .validity = all_cells_.data()});
      for (std::int64_t cell = 0; cell < source.get_padded_cell_count(); ++cell) {
        *indicator++ = get_bit(column.validity, cell) ? 1 : 0;
      }
    }
  }

  /// The mean of an indicator is relative to the part of a target cell that has source cells.
  void scale_to_whole_cells(double* coverages) const {
    const std::vector<double>& factors = weights_.column_coverages;
    for (std::int64_t x = 0; x < target_lon_.size(); ++x) {
      coverages[x] *= weights_.row_coverages[next_row_] *
                      factors[wrap_index(target_lon_.begin + x, std::ssize(factors))];
    }
  }

  void fill_blocks() {
    blocks_ = ColumnBlocks(weights_.mapping.lon, target_lon_, weights_.block_size);
    const std::vector<double>& factors = weights_.column_threshold_factors;
    std::ranges::fill(block_thresholds_, 0);
    for (std::int64_t x = 0; x < target_lon_.size(); ++x) {
      block_thresholds_[x] = factors[wrap_index(target_lon_.begin + x, std::ssize(factors))] /
                             weights_.block_column_weight;
    }
  }

  bool is_row_complete(std::int64_t row, const Buffer& input) const {
    const std::span<const Tap> taps = weights_.mapping.lat.get_taps(row);
    return taps.empty() || taps.back().source_index < input.lat.end;
  }

  RowSums accumulate_row(const Buffer& input, std::size_t variable_index, std::int64_t row) {
    SumRing& ring = sums_[variable_index];
    const std::int64_t slot = open_row_count_ > 1 ? row % open_row_count_ : 0;
    double* values = &ring.arrays[kRowSumPadding + slot * 2 * ring.get_array_size()];
    const Column& column = input.columns[variable_index];
    RowSums sums{values, values + ring.get_array_size(),
                 &ring.occupied_groups[slot * get_group_word_count(ring.width)], ring.width,
                 ring.stored_zero};
    if (!ring.bounds.empty()) {
      sums.minima = &ring.bounds[slot * 2 * ring.get_array_size()];
      sums.negated_maxima = sums.minima + ring.get_array_size();
    }
    const std::span<const Tap> taps = weights_.mapping.lat.get_taps(row);
    auto first = taps.begin();
    auto last = taps.end();
    if (!taps.empty() && !(input.lat.contains(taps.front().source_index) &&
                           input.lat.contains(taps.back().source_index))) {
      first = std::ranges::lower_bound(taps, input.lat.begin, {}, &Tap::source_index);
      last = std::ranges::lower_bound(taps, input.lat.end, {}, &Tap::source_index);
    }
    const SourceRows source{column, input.lat.begin, {first, last}};
    const bool is_continued = first != taps.begin();
    if (ring.has_blocks) {
      accumulate_block_rows(input, variable_index, source.taps, sums, is_continued);
    } else if (input.compressed_rows != nullptr) {
      input.compressed_rows->accumulate_rows(variable_index, source.taps, sums, is_continued);
    } else {
      accumulate_source_rows(source, sums, is_continued);
    }
    return sums;
  }

  void accumulate_block_rows(const Buffer& input, std::size_t variable_index,
                             std::span<const Tap> taps, const RowSums& sums, bool is_continued) {
    SumRing& ring = sums_[variable_index];
    if (!is_continued) {
      std::fill_n(sums.occupied_groups, get_group_word_count(sums.source_width), 0);
    }
    for (const std::int64_t tap_count = std::ssize(taps); !taps.empty();) {
      const std::int64_t row = taps.front().source_index;
      if (!ring.masked_lat.contains(row)) {
        // The rows of several targets share the costs per strip.
        constexpr std::int64_t kMaxCount = MaskedRows::kMaxRowCount;
        const std::int64_t count = kMaxCount - (tap_count < kMaxCount ? kMaxCount % tap_count : 0);
        mask_rows(input, variable_index, {row, std::min(row + count, input.lat.end)});
      }
      const std::size_t count = std::min(std::ssize(taps), ring.masked_lat.end - row);
      if (ring.has_masked_cells) {
        accumulate_blocks(ring.masked_rows, row - ring.masked_lat.begin, taps.first(count), blocks_,
                          sums);
      }
      taps = taps.subspan(count);
    }
  }

  void mask_rows(const Buffer& input, std::size_t variable_index, IndexRange lat) {
    SumRing& ring = sums_[variable_index];
    ring.masked_lat = lat;
    ring.has_masked_cells = true;
    if (input.compressed_rows != nullptr) {
      ring.has_masked_cells =
          input.compressed_rows->mask_rows(variable_index, lat, ring.stored_zero, ring.masked_rows);
    } else {
      ring.masked_rows.copy_rows(input.columns[variable_index], shift_range(lat, -input.lat.begin),
                                 ring.stored_zero);
    }
  }

  const Schema& input_schema_;
  const RegridWeights& weights_;
  OutputBuffer output_buffer_;
  IndexRange rows_;
  IndexRange target_lon_;
  Region source_region_;
  /// For the variables that are not summed in blocks, and for those that are.
  TargetColumns columns_;
  ColumnBlocks blocks_;
  std::span<double> block_thresholds_;
  std::vector<SumRing> sums_;
  std::int64_t open_row_count_ = 0;
  /// The first unfinished target row of this time step.
  std::int64_t next_row_ = 0;
  /// The time index and first row of the next buffer, unless the input skips rows.
  std::pair<std::int64_t, std::int64_t> next_input_;
  std::vector<Column> input_columns_;
  /// These are used only for coverage columns.
  std::span<std::uint64_t> all_cells_;
  std::span<std::uint8_t> indicators_;
};

class WeightedMeanPlan final : public MatchablePlan {
 public:
  WeightedMeanPlan(const Schema& input_schema, Schema output_schema, RegridWeights weights,
                   double output_cells_per_input_cell)
      : MatchablePlan(std::move(output_schema)),
        input_schema_(input_schema),
        weights_(std::move(weights)),
        output_cells_per_input_cell_(output_cells_per_input_cell) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {weights_.mapping.get_source_region(output_region)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<WeightedMeanFilter>(input_schema_, get_output_schema(), weights_);
  }

  std::optional<StreamMatch> match_output(const Region& output_region, const FilterPlan& other,
                                          const Region& other_region,
                                          const StreamMatch& input_match) const override {
    const auto* plan = dynamic_cast<const WeightedMeanPlan*>(&other);
    return plan == nullptr ? std::nullopt
                           : match_target_cells(weights_, output_region, plan->weights_,
                                                other_region, input_match);
  }

  const RegridWeights& get_weights() const { return weights_; }

  bool accepts_compressed_rows() const override {
    return weights_.row_coverages.empty() && reads_rows_in_order(weights_.mapping.lat);
  }

  std::vector<ByteSpan> list_shared_tables() const override {
    return {std::as_bytes(weights_.mapping.lat.get_all_taps()),
            std::as_bytes(weights_.mapping.lon.get_all_taps())};
  }

  double get_nanoseconds_per_input_cell() const override {
    return (0.07 + 0.6 * output_cells_per_input_cell_) *
           static_cast<double>(get_output_schema().variables.size());
  }

 private:
  const Schema& input_schema_;
  RegridWeights weights_;
  double output_cells_per_input_cell_;
};

double count_horizontal_cells(const Schema& schema) {
  return static_cast<double>(schema.lat_boundaries.size() * schema.lon_boundaries.size());
}

}  // namespace

std::unique_ptr<FilterPlan> create_weighted_mean_plan(const Schema& input_schema,
                                                      Schema output_schema, RegridWeights weights) {
  const double source_cell_count = count_horizontal_cells(output_schema);
  weights.mapping.map_schema_boundaries(output_schema);
  const double size_ratio = count_horizontal_cells(output_schema) / source_cell_count;
  return std::make_unique<WeightedMeanPlan>(input_schema, std::move(output_schema),
                                            std::move(weights), size_ratio);
}

const RegridWeights* find_regrid_weights(const FilterPlan& plan) {
  const auto* mean_plan = dynamic_cast<const WeightedMeanPlan*>(&plan);
  return mean_plan != nullptr ? &mean_plan->get_weights() : nullptr;
}

}  // namespace nearcut
