#include "plan/segment_source.h"

#include "plan/sources.h"

namespace nearcut {
namespace {

/// Returns the rows of the buffer that starts at `first_row`. Unless chunks are much lower than
/// buffers, it lies in one row of chunks, so a shared scan switches members only between buffers.
IndexRange get_buffer_rows(const Source& source, const Region& region, std::int64_t first_row) {
  const std::int64_t max_row_count = get_max_buffer_rows(region);
  const std::int64_t chunk_height = source.scan.dataset->layout.chunk_shape.lat;
  std::int64_t row_count = region.lat.end - first_row;
  if (2 * chunk_height >= max_row_count) {
    row_count = std::min(row_count, chunk_height - (first_row + source.lat_offset) % chunk_height);
  }
  const std::int64_t buffer_count = divide_rounding_up(row_count, max_row_count);
  return {first_row, first_row + divide_rounding_up(row_count, buffer_count)};
}

}  // namespace

SegmentSource::SegmentSource(const QueryPlan& plan, const Region& local_region,
                             std::int64_t buffer_cell_count, WorkEnvironment& environment)
    : local_region_(local_region),
      sources_(plan.sources),
      environment_(environment),
      storage_(*plan.stages.front().input_schema, buffer_cell_count),
      readers_(plan.sources.size()) {}

Status SegmentSource::stream_region(const Region& region, BufferSink& sink) {
  NEARCUT_RETURN_IF_ERROR(open_readers(region));
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    for (std::int64_t row = region.lat.begin; row < region.lat.end;) {
      const IndexRange lat = get_buffer_rows(sources_.front(), region, row);
      NEARCUT_RETURN_IF_ERROR(read_buffer(time_index, lat));
      NEARCUT_RETURN_IF_ERROR(sink.write_buffer({time_index, lat, region.lon, storage_.columns}));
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
    NEARCUT_RETURN_IF_ERROR(
        readers_[index]->open_region(to_dataset_region(sources_[index], region)));
  }
  return {};
}

Status SegmentSource::read_buffer(std::int64_t time_index, IndexRange lat) {
  storage_.exchange_memory([&](Block& memory) {
    const Source& source = sources_.front();
    readers_.front()->prepare_rows(time_index + source.time_offset, lat.begin + source.lat_offset,
                                   memory);
  });
  for (Column& column : storage_.columns) {
    column.validity = nullptr;
  }
  std::span<std::byte* const> destinations = storage_.values;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    const std::size_t variable_count = source.scan.variable_indices.size();
    NEARCUT_RETURN_IF_ERROR(readers_[index]->read_rows(time_index + source.time_offset,
                                                       shift_range(lat, source.lat_offset),
                                                       destinations.first(variable_count)));
    destinations = destinations.subspan(variable_count);
  }
  for (const std::size_t column : selection_columns_) {
    storage_.columns[column].values = nullptr;
    storage_.columns[column].validity = reinterpret_cast<std::uint64_t*>(storage_.values[column]);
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
