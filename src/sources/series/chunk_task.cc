#include "sources/series/chunk_task.h"

namespace nearcut {
namespace {

/// Splits `range` into parts of at most `unit_count` units, at multiples of `unit`.
std::vector<IndexRange> split_at_units(IndexRange range, std::int64_t unit,
                                       std::int64_t unit_count) {
  const std::int64_t step = std::max<std::int64_t>(unit_count, 1) * unit;
  std::vector<IndexRange> parts;
  for (std::int64_t begin = range.begin - range.begin % unit; begin < range.end; begin += step) {
    parts.push_back(intersect_ranges({begin, begin + step}, range));
  }
  return parts;
}

}  // namespace

Status ChunkTaskReader::read_cells(const ChunkTask& task, const CellConsumer& consume_cells) {
  const DatasetVariable& variable = series_.dataset.variables[task.variable_index];
  if (task.source_variable) {
    const SourceFile& file = series_.files[task.file_index];
    chunk_.set_object_path("");
    Status status = task.source_variable->read_chunk(task.chunk_position, chunk_);
    // Other runs reuse and commit the uploaded shards, so no cell of a changed source may reach
    // one.
    if (!is_read_consistent(file.path, file.stamp, chunk_.get_object_path())) {
      return make_modified_source_error(file.path);
    }
    if (!status) {
      status.error().message =
          fmt::format("cannot read '{}': {}", variable.name, status.error().message);
      return tl::make_unexpected(add_source_path(file, status.error()));
    }
  }
  const std::size_t element_bytes = get_element_bytes(variable.stored_type);
  for (const auto& [position, region, first_index, strides] : task.pieces) {
    for (const Region& slab : split_into_slabs(region, {}, kMaxConsumedCellCount)) {
      const std::size_t slab_bytes = slab.get_cell_count() * element_bytes;
      values_.resize(std::max(values_.size(), slab_bytes));
      std::byte* destination = values_.data();
      if (!task.source_variable) {
        std::fill_n(destination, slab_bytes, std::byte{});
      }
      for (std::int64_t time_index = slab.time.begin;
           task.source_variable && time_index < slab.time.end; ++time_index) {
        const std::int64_t plane_index =
            first_index + (time_index - region.time.begin) * strides.time;
        for (std::int64_t row = slab.lat.begin; row < slab.lat.end; ++row) {
          chunk_.copy_elements(plane_index + (row - region.lat.begin) * strides.lat, strides.lon,
                               slab.lon.size(), variable.stored_type, destination);
          destination += slab.lon.size() * element_bytes;
        }
      }
      NEARCUT_RETURN_IF_ERROR(consume_cells(task, position, slab, {values_.data(), slab_bytes}));
    }
  }
  return {};
}

std::vector<Region> split_into_slabs(const Region& region, const BlockShape& unit,
                                     std::int64_t max_cell_count) {
  const std::int64_t max_row_count = max_cell_count / (unit.time * region.lon.size());
  const std::vector<IndexRange> row_ranges =
      max_row_count >= region.lat.size()
          ? std::vector{region.lat}
          : split_at_units(region.lat, unit.lat, max_row_count / unit.lat);
  std::vector<Region> slabs;
  for (const IndexRange time :
       split_at_units(region.time, unit.time, max_row_count / region.lat.size())) {
    for (const IndexRange rows : row_ranges) {
      slabs.push_back({time, region.level_index, rows, region.lon});
    }
  }
  return slabs;
}

}  // namespace nearcut
