#include "sources/series/chunk_traversal.h"
#include "grid/step_copying.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <tuple>

namespace nearcut {
namespace {

/// Dataset indices within one segment whose source indices are equally spaced within one chunk.
struct AxisRun {
  std::int64_t segment_index = 0;
  IndexRange range;
  /// In elements of the chunk.
  std::int64_t first_offset = 0;
  std::int64_t stride = 0;
};

using IndexPairs = std::vector<std::pair<std::int64_t, std::int64_t>>;

struct AxisChunk {
  std::int64_t chunk_index = 0;
  std::vector<AxisRun> runs;
};

/// How the source chunks of a variable map to segments along one axis.
class AxisMapping {
 public:
  /// Dataset index `indices[i].first`, increasing with i, has the source index `indices[i].second`.
  AxisMapping(const IndexPairs& indices, const ArrayIndices& chunk_shape,
              std::optional<std::size_t> dimension, std::int64_t segment_extent)
      : dimension_(dimension) {
    const std::int64_t chunk_extent = dimension ? chunk_shape[*dimension] : 1;
    const std::int64_t element_stride =
        dimension ? count_elements({chunk_shape.begin() + *dimension + 1, chunk_shape.end()}) : 0;
    std::map<std::int64_t, std::vector<AxisRun>> runs_by_chunk;
    for (const auto& [index, source_index] : indices) {
      const std::int64_t segment_index = index / segment_extent;
      // A variable without this dimension is read again for each segment, not staged for all.
      std::vector<AxisRun>& runs =
          runs_by_chunk[dimension ? source_index / chunk_extent : segment_index];
      add_index({segment_index, {index, index + 1}, source_index % chunk_extent * element_stride},
                runs);
    }
    for (auto& [chunk_index, runs] : runs_by_chunk) {
      const std::int64_t first_segment_index = runs.front().segment_index;
      chunks_[first_segment_index].push_back({chunk_index, std::move(runs)});
    }
  }

  /// Returns the chunks that overlap this segment and no earlier one.
  [[nodiscard]] std::span<const AxisChunk> get_chunks(std::int64_t segment_index) const {
    const auto entry = chunks_.find(segment_index);
    return entry == chunks_.end() ? std::span<const AxisChunk>() : entry->second;
  }

  void set_position(const AxisChunk& chunk, ArrayIndices& chunk_position) const {
    if (dimension_) {
      chunk_position[*dimension_] = chunk.chunk_index;
    }
  }

 private:
  static void add_index(const AxisRun& single, std::vector<AxisRun>& runs) {
    if (!runs.empty() && runs.back().segment_index == single.segment_index &&
        runs.back().range.end == single.range.begin) {
      AxisRun& run = runs.back();
      if (run.range.size() == 1) {
        run.stride = single.first_offset - run.first_offset;
      }
      if (single.first_offset == run.first_offset + run.range.size() * run.stride) {
        ++run.range.end;
        return;
      }
    }
    runs.push_back(single);
  }

  std::optional<std::size_t> dimension_;
  std::map<std::int64_t, std::vector<AxisChunk>> chunks_;
};

/// Shares equal mappings between variables and files, because one takes up to 100 bytes per index.
class AxisMappingCache {
 public:
  /// Takes the arguments of AxisMapping's constructor.
  std::shared_ptr<const AxisMapping> get_mapping(const IndexPairs& indices,
                                                 const ArrayIndices& chunk_shape,
                                                 std::optional<std::size_t> dimension,
                                                 std::int64_t segment_extent) {
    const auto key = std::tie(dimension, segment_extent, chunk_shape, indices);
    if (const auto entry = mappings_.find(key); entry != mappings_.end()) {
      return entry->second;
    }
    std::erase_if(mappings_, [](const auto& entry) { return entry.second.use_count() == 1; });
    return mappings_[key] =
               std::make_shared<const AxisMapping>(indices, chunk_shape, dimension, segment_extent);
  }

 private:
  using Key = std::tuple<std::optional<std::size_t>, std::int64_t, ArrayIndices, IndexPairs>;

  std::map<Key, std::shared_ptr<const AxisMapping>, std::less<>> mappings_;
};

struct VariableMapping {
  /// Lacks only the chunk position and the pieces.
  ChunkTask task_template;
  PerAxis<std::shared_ptr<const AxisMapping>> axes;
};

/// Calls `visit` with each combination of one element per axis.
template <typename T, typename Visitor>
Status visit_combinations(const PerAxis<std::span<const T>>& elements, const Visitor& visit) {
  for (const T& level : elements.level) {
    for (const T& lat : elements.lat) {
      for (const T& lon : elements.lon) {
        for (const T& time : elements.time) {
          NEARCUT_RETURN_IF_ERROR(visit(time, level, lat, lon));
        }
      }
    }
  }
  return {};
}

class ChunkTraversal {
 public:
  ChunkTraversal(const SourceSeries& series, const ChunkSelection& selection,
                 const std::function<Status(ChunkTask)>& consume_task)
      : series_(series),
        dataset_(series.dataset),
        selection_(selection),
        consume_task_(consume_task) {}

  Status visit_all_chunks() {
    // The shards of the other variables need their quality before they can be compressed.
    std::vector<std::size_t> variable_indices(dataset_.variables.size());
    std::iota(variable_indices.begin(), variable_indices.end(), 0);
    std::ranges::stable_partition(variable_indices, [this](std::size_t index) {
      return dataset_.variables[index].name == dataset_.quality_variable_name;
    });
    const std::int64_t depth = dataset_.layout.segment_shape.time;
    for (std::int64_t segment_time = selection_.time.begin / depth;
         segment_time * depth < selection_.time.end; ++segment_time) {
      const IndexRange steps =
          intersect_ranges({segment_time * depth, (segment_time + 1) * depth}, selection_.time);
      for (const std::size_t variable_index : variable_indices) {
        for (const std::vector<std::int32_t>& file_group : group_files(variable_index, steps)) {
          NEARCUT_RETURN_IF_ERROR(visit_file_group(file_group, variable_index, segment_time));
        }
        NEARCUT_RETURN_IF_ERROR(visit_absent_steps(variable_index, segment_time, steps));
      }
    }
    return {};
  }

 private:
  /// By index into Dataset::variables.
  using FileMapping = std::map<std::size_t, VariableMapping>;

  /// Returns the files of `steps` in groups that can be open together.
  std::vector<std::vector<std::int32_t>> group_files(std::size_t variable_index,
                                                     IndexRange steps) const {
    const auto first_step = series_.file_indices[variable_index].begin();
    steps = shift_range(steps, -dataset_.omitted_step_count);
    std::vector<std::int32_t> file_indices(first_step + steps.begin, first_step + steps.end);
    std::erase(file_indices, kNoSourceFile);
    std::ranges::sort(file_indices);
    file_indices.erase(std::unique(file_indices.begin(), file_indices.end()), file_indices.end());
    std::vector<std::vector<std::int32_t>> groups(
        divide_rounding_up(file_indices.size(), kMaxOpenSourceCount));
    for (std::size_t index = 0; index < file_indices.size(); ++index) {
      groups[index / kMaxOpenSourceCount].push_back(file_indices[index]);
    }
    return groups;
  }

  Status visit_file_group(const std::vector<std::int32_t>& file_group, std::size_t variable_index,
                          std::int64_t segment_time) {
    const std::int64_t end_id = get_segment_id(dataset_, {.time = segment_time + 1});
    for (std::int64_t id = get_segment_id(dataset_, {.time = segment_time}); id < end_id; ++id) {
      const SegmentPosition position = get_segment_position(dataset_, id);
      for (const std::int32_t file_index : file_group) {
        if (!open_files_.contains(file_index)) {
          close_unused_file(file_group);
          NEARCUT_ASSIGN_OR_RETURN(open_files_[file_index], map_file(file_index));
        }
        NEARCUT_RETURN_IF_ERROR(visit_tile(open_files_[file_index].at(variable_index), position));
      }
    }
    return {};
  }

  Status visit_absent_steps(std::size_t variable_index, std::int64_t segment_time,
                            IndexRange steps) const {
    if (series_.is_variable_kept[variable_index]) {
      return {};
    }
    const std::int64_t end_id = get_segment_id(dataset_, {.time = segment_time + 1});
    for (std::int64_t id = get_segment_id(dataset_, {.time = segment_time}); id < end_id; ++id) {
      const SegmentPosition position = get_segment_position(dataset_, id);
      Region region = get_segment_region(dataset_, position);
      ChunkTask task{kNoSourceFile, variable_index};
      for (std::int64_t index = steps.begin; index < steps.end; ++index) {
        if (series_.file_indices[variable_index][index - dataset_.omitted_step_count] ==
            kNoSourceFile) {
          region.time = {index, index + 1};
          task.pieces.push_back({position, region});
        }
      }
      if (!task.pieces.empty() && selection_.is_segment_needed(position)) {
        NEARCUT_RETURN_IF_ERROR(consume_task_(std::move(task)));
      }
    }
    return {};
  }

  void close_unused_file(const std::vector<std::int32_t>& file_group) {
    if (open_files_.size() == kMaxOpenSourceCount) {
      open_files_.erase(std::ranges::find_if(open_files_, [&](const auto& entry) {
        return !std::ranges::binary_search(file_group, entry.first);
      }));
    }
  }

  bool is_step_in_file(std::int64_t step_index, std::int32_t file_index) const {
    return std::ranges::any_of(series_.file_indices, [&](const auto& file_indices) {
      return file_indices[step_index] == file_index;
    });
  }

  /// Returns the time, rounded or literal, by which the scan assigned each step to `file_index`.
  std::vector<double> list_matched_times(const CfAxis& file_time, std::int32_t file_index) const {
    const std::vector<double>& times = dataset_.grid.time->values;
    const auto compute_distance = [&](double time_value) {
      const std::int64_t step_index = find_nearest_step(times, time_value);
      return is_step_in_file(step_index, file_index) ? std::abs(times[step_index] - time_value)
                                                     : std::numeric_limits<double>::infinity();
    };
    std::vector<double> matched_times = file_time.axis.values;
    for (std::size_t index = 0; index < file_time.literal_times.size(); ++index) {
      const double literal_time = file_time.literal_times[index];
      if (compute_distance(literal_time) < compute_distance(matched_times[index])) {
        matched_times[index] = literal_time;
      }
    }
    return matched_times;
  }

  Result<FileMapping> map_file(std::int32_t file_index) {
    NEARCUT_ASSIGN_OR_RETURN(CfFile file, open_series_file(series_, file_index));
    PerAxis<IndexPairs> indices;
    const std::vector<double>& times = dataset_.grid.time->values;
    const std::vector<double> file_times = list_matched_times(file.axes.time, file_index);
    for (std::int64_t index = 0; index < file.axes.time.axis.size(); ++index) {
      const std::int64_t step_index = find_nearest_step(times, file_times[index]);
      const std::int64_t time_index = step_index + dataset_.omitted_step_count;
      // The series may have dropped this step of the file.
      const bool is_in_series = find_nearest_step(file_times, times[step_index]) == index &&
                                is_step_in_file(step_index, file_index);
      if (is_in_series && selection_.time.contains(time_index)) {
        indices.time.emplace_back(time_index, file.axes.time.source_indices[index]);
      }
    }
    for (const auto& [axis, pairs] :
         {std::pair(&file.axes.level, &indices.level), std::pair(&file.axes.lat, &indices.lat),
          std::pair(&file.axes.lon, &indices.lon)}) {
      for (const std::int64_t source_index : axis->source_indices) {
        pairs->emplace_back(pairs->size(), source_index);
      }
    }
    const BlockShape& segment_shape = dataset_.layout.segment_shape;
    FileMapping mapping;
    for (CfVariable& file_variable : file.variables) {
      const auto variable = std::make_shared<const CfVariable>(std::move(file_variable));
      const std::size_t variable_index =
          std::ranges::find(dataset_.variables, variable->metadata.name, &DatasetVariable::name) -
          dataset_.variables.begin();
      const ArrayIndices& shape = variable->chunk_shape;
      const auto& dimensions = variable->dimension_indices;
      mapping.emplace(
          variable_index,
          VariableMapping{
              {file_index, variable_index, variable, ArrayIndices(shape.size())},
              {axis_mappings_.get_mapping(indices.time, shape, dimensions.time, segment_shape.time),
               axis_mappings_.get_mapping(indices.level, shape, dimensions.level, 1),
               axis_mappings_.get_mapping(indices.lat, shape, dimensions.lat, segment_shape.lat),
               axis_mappings_.get_mapping(indices.lon, shape, dimensions.lon, segment_shape.lon)}});
    }
    return mapping;
  }

  Status visit_tile(const VariableMapping& mapping, const SegmentPosition& position) const {
    const auto& axes = mapping.axes;
    return visit_combinations<AxisChunk>(
        {axes.time->get_chunks(position.time), axes.level->get_chunks(position.level),
         axes.lat->get_chunks(position.lat), axes.lon->get_chunks(position.lon)},
        [&](const AxisChunk& time, const AxisChunk& level, const AxisChunk& lat,
            const AxisChunk& lon) -> Status {
          ChunkTask task = mapping.task_template;
          axes.time->set_position(time, task.chunk_position);
          axes.level->set_position(level, task.chunk_position);
          axes.lat->set_position(lat, task.chunk_position);
          axes.lon->set_position(lon, task.chunk_position);
          NEARCUT_RETURN_IF_ERROR(add_pieces({time.runs, level.runs, lat.runs, lon.runs}, task));
          return task.pieces.empty() ? Status() : consume_task_(std::move(task));
        });
  }

  Status add_pieces(const PerAxis<std::span<const AxisRun>>& runs, ChunkTask& task) const {
    return visit_combinations(runs, [&](const AxisRun& time, const AxisRun& level,
                                        const AxisRun& lat, const AxisRun& lon) {
      const SegmentPosition position{time.segment_index, level.segment_index, lat.segment_index,
                                     lon.segment_index};
      if (selection_.is_segment_needed(position)) {
        task.pieces.push_back(
            {position,
             {time.range, level.range.begin, lat.range, lon.range},
             time.first_offset + level.first_offset + lat.first_offset + lon.first_offset,
             {time.stride, lat.stride, lon.stride}});
      }
      return Status();
    });
  }

  const SourceSeries& series_;
  const Dataset& dataset_;
  const ChunkSelection& selection_;
  const std::function<Status(ChunkTask)>& consume_task_;
  AxisMappingCache axis_mappings_;
  std::map<std::int32_t, FileMapping> open_files_;
};

}  // namespace

Status traverse_source_chunks(const SourceSeries& series, const ChunkSelection& selection,
                              const std::function<Status(ChunkTask)>& consume_task) {
  return ChunkTraversal(series, selection, consume_task).visit_all_chunks();
}

}  // namespace nearcut
