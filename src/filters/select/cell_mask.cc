#include "filters/select/cell_mask.h"

#include <algorithm>

#include "filters/common/column_kernels.h"
#include "filters/common/variables.h"

namespace nearcut {
namespace {

class CellMaskFilter final : public Filter {
 public:
  explicit CellMaskFilter(const CellMask& mask)
      : mask_(mask), bitmaps_(mask.variable_indices.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    input_region_ = mask_.get_input_region(output_region);
    inside_cells_ = arena.allocate_array<std::uint64_t>(get_first_word(input_region_.lat.end));
    for (std::span<std::uint64_t>& bitmap : bitmaps_) {
      bitmap = allocate_bitmap(output_region, arena);
    }
  }

  Status init(const Region&) override {
    std::ranges::fill(inside_cells_, 0);
    for (std::int64_t row = input_region_.lat.begin; row < input_region_.lat.end; ++row) {
      mark_row(mask_.rows[row], &inside_cells_[get_first_word(row)]);
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    columns_.assign(input.columns.begin(), input.columns.end());
    for (std::size_t index = 0; index < bitmaps_.size(); ++index) {
      Column& column = columns_[mask_.variable_indices[index]];
      intersect_bitmaps(column.validity, &inside_cells_[get_first_word(input.lat.begin)],
                        bitmaps_[index].first(get_word_count(input)));
      column.validity = bitmaps_[index].data();
    }
    return output.write_buffer({input.time_index, shift_range(input.lat, -mask_.lat_offset),
                                shift_range(input.lon, -mask_.lon_offset), columns_});
  }

 private:
  std::int64_t get_first_word(std::int64_t row) const {
    return (row - input_region_.lat.begin) * get_row_word_count(input_region_.lon.size());
  }

  /// The region may extend past either end of a periodic axis.
  void mark_row(const std::vector<IndexRange>& ranges, std::uint64_t* bitmap) const {
    const IndexRange columns{0, input_region_.lon.size()};
    for (std::int64_t shift = -wrap_index(input_region_.lon.begin, mask_.input_width);
         shift < columns.end; shift += mask_.input_width) {
      for (const IndexRange range : ranges) {
        const IndexRange cells = intersect_ranges(shift_range(range, shift), columns);
        for (std::int64_t x = cells.begin; x < cells.end; ++x) {
          set_bit_if(true, bitmap, x);
        }
      }
    }
  }

  const CellMask& mask_;
  Region input_region_;
  std::span<std::uint64_t> inside_cells_;
  std::vector<std::span<std::uint64_t>> bitmaps_;
  std::vector<Column> columns_;
};

class CellMaskPlan final : public FilterPlan {
 public:
  CellMaskPlan(Schema output_schema, CellMask mask)
      : FilterPlan(std::move(output_schema)), mask_(std::move(mask)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {mask_.get_input_region(output_region)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<CellMaskFilter>(mask_);
  }

  double get_nanoseconds_per_input_cell() const override { return 0.01; }

 private:
  CellMask mask_;
};

}  // namespace

std::vector<std::size_t> prepare_masked_variables(
    Schema& schema, std::optional<std::span<const ColumnId>> column_ids) {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    if (!column_ids || std::ranges::count(*column_ids, schema.variables[index].id) != 0) {
      ensure_fill_value(schema.variables[index]);
      indices.push_back(index);
    }
  }
  return indices;
}

std::unique_ptr<FilterPlan> create_cell_mask_plan(Schema output_schema, CellMask mask) {
  return std::make_unique<CellMaskPlan>(std::move(output_schema), std::move(mask));
}

}  // namespace nearcut
