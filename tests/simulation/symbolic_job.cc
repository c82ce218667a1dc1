#include "simulation/symbolic_job.h"

#include <cstring>
#include <numeric>

#include "schedule/prediction.h"
#include "simulation/event_queue.h"

namespace nearcut::simulation {
namespace {

/// As in the placement map, a node shares its runs with twice this many partners.
constexpr std::size_t kGroupsPerNode = 10;

std::size_t get_block_size(std::size_t byte_count) {
  return std::max(sizeof(Symbol), byte_count / kMemoryScale);
}

}  // namespace

Block encode_symbol(const Symbol& symbol) {
  Block block(get_block_size(symbol.byte_count));
  std::memcpy(block.data(), &symbol, sizeof(symbol));
  return block;
}

Symbol decode_symbol(const Block& block) {
  Symbol symbol;
  std::memcpy(&symbol, block.data(), sizeof(symbol));
  return symbol;
}

std::size_t get_payload_memory_bytes(std::size_t byte_count) {
  return get_block_capacity(get_block_size(byte_count)) * kMemoryScale;
}

std::string make_node_id(std::size_t node_index) { return fmt::format("{:04}", node_index); }

std::size_t parse_node_id(const std::string& node_id) { return std::stoul(node_id); }

SymbolicJob::SymbolicJob(std::size_t job_index, JobShape shape, std::size_t storage_node_count)
    : job_index_(job_index), shape_(std::move(shape)), storage_node_count_(storage_node_count) {
  const std::size_t stage_count = shape_.stages.size();
  profile_ = {.task_stage_count = stage_count,
              .min_cut_index = shape_.cut_index.value_or(0),
              .max_cut_index = shape_.cut_index.value_or(stage_count),
              .copy_count = shape_.copy_count,
              .can_share_scans = shape_.can_share_scans,
              .input_bytes = shape_.get_input_bytes(),
              .result_bytes = shape_.get_result_bytes()};
  profile_.scan_box = {
      .first = SymbolicJob::get_scan_key({}).indices,
      .last = SymbolicJob::get_scan_key({shape_.segment_count - 1, shape_.tasks_per_segment - 1})
                  .indices};
  const std::int64_t row_length =
      shape_.box ? shape_.box->get_tiles_per_row() : shape_.segment_count;
  profile_.segment_counts = {1, 1, shape_.segment_count / row_length, row_length};
  profile_.scan_bytes =
      shape_.box ? static_cast<double>(shape_.box->get_scan_bytes()) : profile_.input_bytes;
  profile_.has_edge_partials = shape_.has_edge_partials;
  profile_.segment_chunk_bytes = static_cast<double>(
      shape_.box ? shape_.box->get_segment_chunk_bytes() : shape_.task_input_bytes);
  if (shape_.cut_index) {
    profile_.combiner_placement =
        *shape_.cut_index < stage_count ? Placement::compute : Placement::storage;
  }
  for (const StageShape& stage :
       shape_.declared_stages.empty() ? shape_.stages : shape_.declared_stages) {
    profile_.cut_bytes.push_back(stage.input_bytes * profile_.input_bytes);
    profile_.stage_nanoseconds.push_back(stage.nanoseconds * profile_.input_bytes);
  }
  if (shape_.has_root_stage) {
    profile_.stage_nanoseconds.push_back(0);
  }
}

std::array<std::size_t, 2> SymbolicJob::get_replicas(TaskId task) const {
  if (shape_.locate_replicas) {
    return shape_.locate_replicas(task);
  }
  const std::uint64_t hash = mix_hash(get_task_hash(task), storage_node_count_);
  const std::size_t first = hash % storage_node_count_;
  const std::size_t partner_count = std::min(kGroupsPerNode, storage_node_count_ - 1);
  const std::size_t partner_index = hash / storage_node_count_ % partner_count;
  const std::size_t distance = partner_count < kGroupsPerNode
                                   ? partner_index
                                   : mix_hash(partner_index, 0) % (storage_node_count_ - 1);
  return {first, (first + 1 + distance) % storage_node_count_};
}

std::int64_t SymbolicJob::get_input_id(TaskId task) const {
  return task.segment_id * shape_.tasks_per_segment + task.task_index;
}

double SymbolicJob::get_stream_bytes(TaskId task, std::size_t stream_index) const {
  double ratio = shape_.stages[stream_index].input_bytes;
  if (stream_index == 0 && task.segment_id >= shape_.segment_count / 2) {
    ratio = shape_.late_stored_bytes.value_or(ratio);
  }
  return ratio * static_cast<double>(shape_.task_input_bytes);
}

StoredRatios SymbolicJob::list_stored_ratios() const {
  StoredRatios ratios;
  for (const TaskId task : list_tasks_to_measure(*this, profile_.input_bytes)) {
    const double error_factor = 0.8 + static_cast<double>(get_task_hash(task) % 41) / 100;
    ratios[task] =
        error_factor * get_stream_bytes(task, 0) / static_cast<double>(shape_.task_input_bytes);
  }
  return ratios;
}

std::uint64_t SymbolicJob::get_task_hash(TaskId task) const {
  return mix_hash(mix_hash(job_index_, task.segment_id), task.task_index);
}

std::uint64_t SymbolicJob::compute_root_hash(std::int64_t segment_id) const {
  std::vector<std::optional<std::uint64_t>> level(shape_.first_ordinal);
  for (std::int64_t task_index = 0; task_index < get_task_count(segment_id); ++task_index) {
    level.emplace_back(get_task_hash({segment_id, task_index}));
  }
  while (level.size() > 1) {
    level.resize(round_up(level.size(), std::size_t{2}));
    for (std::size_t index = 0; index < level.size(); index += 2) {
      const auto [left, right] = std::pair(level[index], level[index + 1]);
      level[index / 2] = left && right ? mix_hash(*left, *right) : left ? left : right;
    }
    level.resize(level.size() / 2);
  }
  return *level.front();
}

std::int64_t SymbolicJob::get_task_count(std::int64_t segment_id) const {
  return shape_.has_edge_partials && segment_id % 2 == 0 ? 1 : shape_.tasks_per_segment;
}

MergeTree SymbolicJob::build_merge_tree(std::int64_t segment_id) const {
  if (shape_.first_ordinal == 0) {
    return MergeTree(get_task_count(segment_id));
  }
  std::vector<std::int32_t> ordinals(get_task_count(segment_id));
  std::iota(ordinals.begin(), ordinals.end(), shape_.first_ordinal);
  return {std::move(ordinals), /*tile_count=*/1};
}

std::vector<TaskId> SymbolicJob::list_edge_tasks(std::int64_t segment_id) const {
  std::vector<TaskId> tasks;
  if (shape_.has_edge_partials && segment_id % 2 == 0) {
    if (segment_id > 0) {
      tasks.push_back({segment_id - 1, shape_.tasks_per_segment - 1});
    }
    if (segment_id + 1 < shape_.segment_count) {
      tasks.push_back({segment_id + 1, 0});
    }
  }
  return tasks;
}

TaskLocation SymbolicJob::locate_task(TaskId task) const {
  const auto [first, second] = get_replicas(task);
  return {
      {make_node_id(first), make_node_id(second)},
      shape_.box ? shape_.box->get_task_box(task).get_selected_bytes() : shape_.task_input_bytes,
      get_scan_key(task)};
}

ScanKey SymbolicJob::get_scan_key(TaskId task) const {
  const std::optional<ArchiveBox>& box = shape_.box;
  const SegmentPosition position =
      box ? box->locate_run(task)
          : SegmentPosition{.time = task.task_index, .lon = task.segment_id};
  return {.indices = {position.time * (box ? box->segment_days * box->tasks_per_run : 1),
                      position.level, position.lat, position.lon}};
}

IndexRange SymbolicJob::get_scan_steps(TaskId task) const {
  return shape_.box && shape_.follower_cost_fraction ? shape_.box->get_task_box(task).days
                                                     : JobDescription::get_scan_steps(task);
}

std::vector<std::int64_t> SymbolicJob::list_run_segment_ids(TaskId task) const {
  return {get_input_id(task)};
}

std::size_t SymbolicJob::get_work_memory_bytes(const Work& work) const {
  const std::int64_t segment_id = work.task.segment_id;
  return shape_.work_memory_bytes +
         (1 + list_edge_tasks(segment_id).size()) * get_partial_memory_bytes(segment_id);
}

std::size_t SymbolicJob::get_partial_memory_bytes(std::int64_t /*segment_id*/) const {
  return shape_.partial_bytes == 0 ? 0 : get_payload_memory_bytes(shape_.partial_bytes);
}

std::size_t SymbolicJob::get_frame_memory_bytes(const Block& frame) const {
  return get_block_capacity(frame.size()) * kMemoryScale;
}

}  // namespace nearcut::simulation
