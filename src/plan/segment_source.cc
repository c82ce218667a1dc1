#include "plan/segment_source.h"

#include "grid/swath/granule_page.h"
#include "grid/time_segments.h"
#include "plan/sources.h"
#include "scan/shared_prefix.h"
#include "storage/shard_descriptor.h"
#include "stream/column_window.h"

namespace nearcut {
namespace {

/// The rows of a larger band would leave the L2 cache before the filters read them.
constexpr std::int64_t kMaxBandCellCount = 5 * kBufferCellCount;
/// Bounds the memory of the groups. Further regions are loaded one at a time.
constexpr std::int64_t kMaxGroupedRegionCount = 2048;

/// A band is the rows of one read. If it spans a row of chunks, they are decompressed into it.
std::int64_t get_max_band_rows(const Source& source, const Region& region) {
  const BlockShape& chunk_shape = source.scan.dataset->layout.chunk_shape;
  const std::int64_t row_count = std::min(chunk_shape.lat, region.lat.size());
  const bool spans_chunks =
      chunk_shape.time == 1 && row_count * get_row_stride(region.lon.size()) <= kMaxBandCellCount;
  return std::max(get_max_buffer_rows(region), spans_chunks ? row_count : 0);
}

/// Returns the first of the fewest equal parts of `rows` that have at most `max_row_count` rows.
IndexRange get_leading_rows(IndexRange rows, std::int64_t max_row_count) {
  const std::int64_t part_count = divide_rounding_up(rows.size(), max_row_count);
  return {rows.begin, rows.begin + divide_rounding_up(rows.size(), part_count)};
}

/// Returns the band that starts at `first_row`. Unless chunks are much lower than bands, it lies in
/// one row of chunks, so a shared scan switches members only between bands.
IndexRange get_band_rows(const Source& source, const Region& region, std::int64_t first_row) {
  const std::int64_t max_row_count = get_max_band_rows(source, region);
  const std::int64_t chunk_height = source.scan.dataset->layout.chunk_shape.lat;
  const std::int64_t end_row =
      first_row - (first_row + source.lat_offset) % chunk_height +
      std::max<std::int64_t>(max_row_count / chunk_height, 1) * chunk_height;
  return get_leading_rows({first_row, std::min(end_row, region.lat.end)}, max_row_count);
}

}  // namespace

std::int64_t SegmentSource::get_max_band_cells(const QueryPlan& plan, const Region& region) {
  return get_max_band_rows(plan.sources.front(), region) * get_row_stride(region.lon.size());
}

SegmentSource::SegmentSource(const QueryPlan& plan, const Region& local_region,
                             std::int64_t band_cell_count, WorkEnvironment& environment)
    : local_region_(local_region),
      sources_(plan.sources),
      environment_(environment),
      storage_(*plan.stages.front().input_schema, band_cell_count),
      readers_(plan.sources.size()) {}

void SegmentSource::group_swath_regions(const Pipeline& pipeline) {
  if (!is_swath(*sources_.front().scan.dataset)) {
    return;
  }
  std::int64_t region_count = 0;
  pipeline.visit_source_regions([&](const Region& region) {
    if (!region.empty() && ++region_count <= kMaxGroupedRegionCount) {
      const Region cells = to_dataset_region(sources_.front(), region);
      unloaded_regions_[locate_shards(cells)].push_back(cells);
    }
  });
}

SegmentSource::ShardPosition SegmentSource::locate_shards(const Region& region) const {
  const Dataset& dataset = *sources_.front().scan.dataset;
  const BlockShape& shape = dataset.layout.segment_shape;
  return {std::max(find_time_segment(dataset, region.time.begin).time.begin,
                   find_extents(dataset, region.time).front().time.begin),
          region.lat.begin / shape.lat, region.lon.begin / shape.lon};
}

Status SegmentSource::stream_region(const Region& region, BufferSink& sink) {
  NEARCUT_RETURN_IF_ERROR(open_readers(region));
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    for (std::int64_t row = region.lat.begin; row < region.lat.end;) {
      const IndexRange lat = prepare_band(time_index, get_band_rows(sources_.front(), region, row));
      NEARCUT_RETURN_IF_ERROR(lat.empty() ? environment_.yield_cpu() : read_band(time_index, lat));
      NEARCUT_RETURN_IF_ERROR(write_band(region, time_index, lat, sink));
      row = lat.end;
    }
  }
  return {};
}

Status SegmentSource::open_readers(const Region& region) {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (!readers_[index]) {
      NEARCUT_ASSIGN_OR_RETURN(readers_[index], environment_.create_reader(sources_[index].scan));
      readers_[index]->set_local_region(index == 0 ? local_region_ : Region());
      enable_selections(index);
    }
    const Region cells = to_dataset_region(sources_[index], region);
    if (!unloaded_regions_.empty() && !cells.empty()) {
      if (const auto group = unloaded_regions_.extract(locate_shards(cells));
          group && group.mapped().size() > 1) {
        readers_[index]->load_regions(group.mapped());
      }
    }
    NEARCUT_RETURN_IF_ERROR(readers_[index]->open_region(cells));
  }
  return {};
}

IndexRange SegmentSource::prepare_band(std::int64_t time_index, IndexRange lat) {
  storage_.exchange_memory([&](Block& memory) {
    const Source& source = sources_.front();
    readers_.front()->prepare_rows(time_index + source.time_offset, lat.begin + source.lat_offset,
                                   memory);
  });
  return shared_prefix_ != nullptr ? shared_prefix_->find_missing_rows(time_index, lat) : lat;
}

Status SegmentSource::read_band(std::int64_t time_index, IndexRange lat) {
  std::size_t column = 0;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    const std::int64_t stored_time = time_index + source.time_offset;
    const IndexRange rows = shift_range(lat, source.lat_offset);
    const std::size_t variable_count = source.scan.variable_indices.size();
    NEARCUT_RETURN_IF_ERROR(readers_[index]->read_rows(
        stored_time, rows, std::span(storage_.values).subspan(column, variable_count)));
    for (std::size_t variable = 0; variable < variable_count; ++variable, ++column) {
      std::uint64_t* const validity = storage_.validity[column];
      const bool is_known = std::ranges::count(selection_columns_, column) == 0 &&
                            readers_[index]->read_validity(stored_time, rows, variable, validity);
      storage_.columns[column].validity = is_known ? validity : nullptr;
    }
  }
  for (const std::size_t index : selection_columns_) {
    storage_.columns[index].values = nullptr;
    storage_.columns[index].validity = reinterpret_cast<std::uint64_t*>(storage_.values[index]);
  }
  return {};
}

Status SegmentSource::write_band(const Region& region, std::int64_t time_index, IndexRange lat,
                                 BufferSink& sink) {
  while (!lat.empty()) {
    const Buffer buffer{time_index, get_leading_rows(lat, get_max_buffer_rows(region)), region.lon,
                        storage_.columns};
    NEARCUT_RETURN_IF_ERROR(sink.write_buffer(buffer));
    lat.begin = buffer.lat.end;
    skip_column_cells(storage_.columns, buffer.get_padded_cell_count());
  }
  return {};
}

void SegmentSource::enable_selections(std::size_t source_index) {
  std::size_t first_column = 0;
  for (const Source& source : std::span(sources_).first(source_index)) {
    first_column += source.scan.variable_indices.size();
  }
  for (const ValueConstraint& constraint : sources_[source_index].scan.constraints) {
    if (allows_selections_ && constraint.is_only_use &&
        readers_[source_index]->enable_selection(constraint)) {
      selection_columns_.push_back(first_column + constraint.variable_index);
    }
  }
}

}  // namespace nearcut
