#include "output/output_chunks.h"

#include <vector>

namespace nearcut {
namespace {

IndexRange get_chunk_positions(IndexRange cells, std::int64_t chunk_size) {
  return {cells.begin / chunk_size, divide_rounding_up(cells.end, chunk_size)};
}

/// Extends the last of `extents` if `extent` continues it in the file and in memory.
void append_extent(std::vector<FileExtent>& extents, const FileExtent& extent) {
  if (!extents.empty() && extents.back().get_end_offset() == extent.offset) {
    if (ByteSpan& bytes = extents.back().bytes;
        bytes.data() + bytes.size() == extent.bytes.data()) {
      bytes = {bytes.data(), bytes.size() + extent.bytes.size()};
      return;
    }
  }
  extents.push_back(extent);
}

std::vector<FileExtent> list_extents(const OutputChunks& chunks, const ResultIndices& position,
                                     const ResultBufferView& buffer) {
  const ResultIndices& shape = chunks.chunk_shape;
  const auto get_cells = [&](std::size_t axis) {
    return IndexRange{position[axis] * shape[axis], (position[axis] + 1) * shape[axis]};
  };
  const Region& source = buffer.header.region;
  const Region chunk{get_cells(kTimeAxis), source.level_index, get_cells(kLatAxis),
                     get_cells(kLonAxis)};
  const Region overlap = intersect_regions(source, chunk);

  std::vector<FileExtent> extents;
  for (std::int64_t step = overlap.time.begin; step < overlap.time.end; ++step) {
    const std::int64_t chunk_plane =
        (step - chunk.time.begin) * shape[kLevelAxis] + source.level_index % shape[kLevelAxis];
    for (std::int64_t row = overlap.lat.begin; row < overlap.lat.end; ++row) {
      const auto get_offset = [&](const Region& region, std::int64_t plane) {
        return ((plane * region.lat.size() + row - region.lat.begin) * region.lon.size() +
                overlap.lon.begin - region.lon.begin) *
               chunks.element_bytes;
      };
      append_extent(extents, {get_offset(chunk, chunk_plane),
                              buffer.values.subspan(get_offset(source, step - source.time.begin),
                                                    overlap.lon.size() * chunks.element_bytes)});
    }
  }
  return extents;
}

}  // namespace

std::uint64_t OutputChunks::get_chunk_bytes() const {
  std::uint64_t chunk_bytes = element_bytes;
  for (const std::int64_t size : chunk_shape) {
    chunk_bytes *= size;
  }
  return chunk_bytes;
}

std::int64_t OutputChunks::get_chunk_index(const ResultIndices& position) const {
  std::int64_t index = 0;
  for (std::size_t axis = 0; axis < kResultAxisCount; ++axis) {
    index = index * divide_rounding_up(array_shape[axis], chunk_shape[axis]) + position[axis];
  }
  return index;
}

ResultIndices OutputChunks::get_chunk_position(std::int64_t chunk_index) const {
  ResultIndices position{};
  for (std::size_t axis = kResultAxisCount; axis-- > 0;) {
    const std::int64_t count = divide_rounding_up(array_shape[axis], chunk_shape[axis]);
    position[axis] = chunk_index % count;
    chunk_index /= count;
  }
  return position;
}

std::int64_t OutputChunks::get_chunk_count() const {
  std::int64_t count = 1;
  for (std::size_t axis = 0; axis < kResultAxisCount; ++axis) {
    count *= divide_rounding_up(array_shape[axis], chunk_shape[axis]);
  }
  return count;
}

std::pair<ResultIndices, std::uint64_t> OutputChunks::locate_first_cell(
    const Region& region) const {
  ResultIndices position = {region.time.begin, region.level_index, region.lat.begin,
                            region.lon.begin};
  std::uint64_t cell_index = 0;
  for (std::size_t axis = 0; axis < kResultAxisCount; ++axis) {
    cell_index = cell_index * chunk_shape[axis] + position[axis] % chunk_shape[axis];
    position[axis] /= chunk_shape[axis];
  }
  return {position, cell_index * element_bytes};
}

OutputChunks get_output_chunks(const ResultDescription& description, std::size_t variable_index) {
  OutputChunks chunks{.element_bytes =
                          get_element_bytes(description.variables[variable_index].type)};
  for (std::size_t axis = 0; axis < kResultAxisCount; ++axis) {
    chunks.array_shape[axis] = description.axes[axis].size();
    chunks.chunk_shape[axis] = description.axes[axis].chunk_size;
  }
  return chunks;
}

Status visit_output_chunks(const OutputChunks& chunks, const ResultBufferView& buffer,
                           const OutputChunkVisitor& visitor) {
  const Region& region = buffer.header.region;
  const IndexRange times = get_chunk_positions(region.time, chunks.chunk_shape[kTimeAxis]);
  const IndexRange lats = get_chunk_positions(region.lat, chunks.chunk_shape[kLatAxis]);
  const IndexRange lons = get_chunk_positions(region.lon, chunks.chunk_shape[kLonAxis]);
  const std::int64_t level = region.level_index / chunks.chunk_shape[kLevelAxis];
  for (std::int64_t time = times.begin; time < times.end; ++time) {
    for (std::int64_t lat = lats.begin; lat < lats.end; ++lat) {
      for (std::int64_t lon = lons.begin; lon < lons.end; ++lon) {
        const ResultIndices position = {time, level, lat, lon};
        NEARCUT_RETURN_IF_ERROR(visitor(position, list_extents(chunks, position, buffer)));
      }
    }
  }
  return {};
}

}  // namespace nearcut
