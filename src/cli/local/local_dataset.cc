#include "cli/local/local_dataset.h"

#include <cstring>

#include "base/log.h"
#include "sources/series/chunk_traversal.h"
#include "sources/series/source_paths.h"
#include "storage/segment_layout.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxLocalDatasetBytes = 4 * kGibibyte;

std::int64_t get_row_start(const Grid& grid, std::int64_t time_index, std::int64_t level_index,
                           std::int64_t row) {
  return ((time_index * grid.level->size() + level_index) * grid.lat->size() + row) *
         grid.lon->size();
}

Status allocate_arrays(LocalDataset& local) {
  const Grid& grid = local.dataset->grid;
  const std::int64_t cell_count = get_row_start(grid, grid.time->size(), 0, 0);
  std::size_t total_bytes = 0;
  for (const DatasetVariable& variable : local.dataset->variables) {
    total_bytes += cell_count * get_element_bytes(variable.stored_type);
  }
  if (total_bytes > kMaxLocalDatasetBytes) {
    return make_error(ErrorCode::resource_exhausted,
                      "the input has {} of values; the limit without a cluster is {}",
                      format_byte_size(total_bytes), format_byte_size(kMaxLocalDatasetBytes));
  }
  for (const DatasetVariable& variable : local.dataset->variables) {
    local.arrays.emplace_back(cell_count * get_element_bytes(variable.stored_type));
  }
  return {};
}

void store_cells(const Grid& grid, const Region& region, ByteSpan values,
                 std::vector<std::byte>& array) {
  const std::size_t element_bytes = values.size() / region.get_cell_count();
  const std::size_t row_bytes = region.lon.size() * element_bytes;
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
      const std::int64_t cell =
          get_row_start(grid, time_index, region.level_index, row) + region.lon.begin;
      std::memcpy(&array[cell * element_bytes], values.data(), row_bytes);
      values = values.subspan(row_bytes);
    }
  }
}

class LocalReader final : public RegionReader {
 public:
  LocalReader(const LocalDataset& local, const ScanRequest& scan) : local_(local), scan_(scan) {}

  Status open_region(const Region& region) override {
    region_ = region;
    return {};
  }

  Status read_rows(std::int64_t time_index, IndexRange lat,
                   std::span<std::byte* const> destinations) override {
    const Dataset& dataset = *local_.dataset;
    for (std::size_t index = 0; index < destinations.size(); ++index) {
      const std::size_t variable_index = scan_.variable_indices[index];
      const std::size_t element_bytes =
          get_element_bytes(dataset.variables[variable_index].stored_type);
      for (std::int64_t row = lat.begin; row < lat.end; ++row) {
        const std::int64_t source_cell =
            get_row_start(dataset.grid, time_index, region_.level_index, row);
        const std::int64_t target_cell = (row - lat.begin) * get_row_stride(region_.lon.size());
        copy_row(&local_.arrays[variable_index][source_cell * element_bytes], element_bytes,
                 destinations[index] + target_cell * element_bytes);
      }
    }
    return {};
  }

 private:
  void copy_row(const std::byte* source, std::size_t element_bytes, std::byte* target) const {
    const std::int64_t axis_size = local_.dataset->grid.lon->size();
    for (std::int64_t index = region_.lon.begin; index < region_.lon.end;) {
      const std::int64_t wrapped_index = wrap_index(index, axis_size);
      const std::int64_t cell_count = std::min(region_.lon.end - index, axis_size - wrapped_index);
      std::memcpy(target + (index - region_.lon.begin) * element_bytes,
                  source + wrapped_index * element_bytes, cell_count * element_bytes);
      index += cell_count;
    }
  }

  const LocalDataset& local_;
  const ScanRequest& scan_;
  Region region_;
};

}  // namespace

Result<LocalDataset> read_local_dataset(const std::string& name,
                                        const std::vector<std::string>& path_arguments,
                                        const SeriesOptions& options,
                                        const std::optional<BlockShape>& segment_shape) {
  std::vector<std::string> warnings;
  NEARCUT_ASSIGN_OR_RETURN(const auto paths, find_source_paths(path_arguments, warnings));
  NEARCUT_ASSIGN_OR_RETURN(SourceSeries series, scan_source_series(paths, options));
  std::ranges::copy(series.warnings, std::back_inserter(warnings));
  for (const std::string& warning : warnings) {
    log_warning("{}", warning);
  }
  Dataset& dataset = series.dataset;
  dataset.name = name;
  dataset.version = 1;
  NEARCUT_ASSIGN_OR_RETURN(dataset.layout,
                           choose_segment_layout(dataset.grid, dataset.variables, segment_shape));
  LocalDataset local{std::make_shared<Dataset>(dataset)};
  NEARCUT_RETURN_IF_ERROR(allocate_arrays(local));

  const CellConsumer consume_cells = [&](const ChunkTask& task, const SegmentPosition&,
                                         const Region& region, ByteSpan values) {
    store_cells(dataset.grid, region, values, local.arrays[task.variable_index]);
    return Status();
  };
  const ChunkSelection selection{{0, dataset.grid.time->size()},
                                 [](const SegmentPosition&) { return true; }};
  ChunkTaskReader reader(series);
  NEARCUT_RETURN_IF_ERROR(traverse_source_chunks(series, selection, [&](const ChunkTask& task) {
    return reader.read_cells(task, consume_cells);
  }));
  return local;
}

std::unique_ptr<RegionReader> create_local_reader(const LocalDataset& local,
                                                  const ScanRequest& scan) {
  return std::make_unique<LocalReader>(local, scan);
}

}  // namespace nearcut
