#include "plan/segment_source.h"

#include "plan/sources.h"

namespace nearcut {

SegmentSource::SegmentSource(const QueryPlan& plan, std::int64_t buffer_cell_count,
                             WorkEnvironment& environment)
    : sources_(plan.sources),
      environment_(environment),
      storage_(*plan.stages.front().input_schema, buffer_cell_count),
      readers_(plan.sources.size()) {
  for (Column& column : storage_.columns) {
    column.validity = nullptr;
  }
}

Status SegmentSource::stream_region(const Region& region, BufferSink& sink) {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (!readers_[index]) {
      NEARCUT_ASSIGN_OR_RETURN(readers_[index], environment_.create_reader(sources_[index].scan));
    }
    NEARCUT_RETURN_IF_ERROR(
        readers_[index]->open_region(to_dataset_region(sources_[index], region)));
  }
  return for_each_buffer(region, [&](std::int64_t time_index, IndexRange lat) -> Status {
    std::span<std::byte* const> destinations = storage_.values;
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      const Source& source = sources_[index];
      const std::size_t variable_count = source.scan.variable_indices.size();
      NEARCUT_RETURN_IF_ERROR(
          readers_[index]->read_rows(time_index + source.time_offset,
                                     {lat.begin + source.lat_offset, lat.end + source.lat_offset},
                                     destinations.first(variable_count)));
      destinations = destinations.subspan(variable_count);
    }
    return sink.write_buffer({time_index, lat, region.lon, storage_.columns});
  });
}

}  // namespace nearcut
