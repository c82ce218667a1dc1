#include "plan/fused_source.h"

#include "plan/sources.h"
#include "scan/shared_prefix.h"

namespace nearcut {

FusedSource::FusedSource(const QueryPlan& plan, const Region& local_region, std::int64_t max_width,
                         WorkEnvironment& environment)
    : local_region_(local_region),
      source_(plan.sources.front()),
      scan_indices_(plan.fused_stages.front().input_columns),
      environment_(environment),
      band_(source_.scan, scan_indices_, source_.lat_offset, max_width) {}

Status FusedSource::stream_region(const Region& region, BufferSink& sink) {
  NEARCUT_RETURN_IF_ERROR(open_reader(region));
  const Dataset& dataset = *source_.scan.dataset;
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    columns_.clear();
    for (const std::size_t index : scan_indices_) {
      const DatasetVariable& variable = dataset.variables[source_.scan.variable_indices[index]];
      const Packing& packing = variable.get_packing(time_index + source_.time_offset);
      columns_.push_back({variable.stored_type, packing.scale, packing.offset});
    }
    for (std::int64_t row = region.lat.begin; row < region.lat.end;) {
      const std::int64_t chunk_end =
          round_up(row + source_.lat_offset + 1, dataset.layout.chunk_shape.lat);
      const IndexRange lat{row, std::min(chunk_end - source_.lat_offset, region.lat.end)};
      NEARCUT_RETURN_IF_ERROR(write_band(time_index, lat, region.lon, sink));
      row = lat.end;
    }
  }
  return {};
}

Status FusedSource::open_reader(const Region& region) {
  if (!reader_) {
    NEARCUT_ASSIGN_OR_RETURN(reader_, environment_.create_reader(source_.scan));
    reader_->set_local_region(local_region_);
    for (const ValueConstraint& constraint : source_.scan.constraints) {
      std::ignore = reader_->enable_selection(constraint);
    }
  }
  return reader_->open_region(to_dataset_region(source_, region));
}

Status FusedSource::write_band(std::int64_t time_index, IndexRange lat, IndexRange lon,
                               BufferSink& sink) {
  const std::int64_t stored_time = time_index + source_.time_offset;
  reader_->prepare_rows(stored_time, lat.begin + source_.lat_offset, band_.get_unused_memory());
  if (shared_prefix_ != nullptr) {
    lat = shared_prefix_->find_missing_rows(time_index, lat);
  }
  if (lat.empty()) {
    return environment_.yield_cpu();
  }
  band_.clear_chunks();
  NEARCUT_RETURN_IF_ERROR(
      reader_->visit_chunks(stored_time, shift_range(lat, source_.lat_offset),
                            [this](const ChunkVisit& visit) { return band_.add_chunk(visit); }));
  return sink.write_buffer({time_index, lat, lon, columns_, &band_});
}

}  // namespace nearcut
