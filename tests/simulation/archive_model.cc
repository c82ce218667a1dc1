#include "simulation/archive_model.h"

namespace nearcut::simulation {
namespace {

constexpr std::int64_t kChunkLatDegrees = 10;
constexpr std::int64_t kChunkLonDegrees = 30;

IndexRange get_touched_blocks(IndexRange range, std::int64_t block_size) {
  return {range.begin / block_size, (range.end - 1) / block_size + 1};
}

IndexRange clip_to_block(IndexRange range, std::int64_t block_index, std::int64_t block_size) {
  return intersect_ranges(range, shift_range({0, block_size}, block_index * block_size));
}

}  // namespace

std::int64_t ArchiveBox::get_tile_count() const {
  return get_touched_blocks(lat, kTileDegrees).size() * get_tiles_per_row();
}

std::int64_t ArchiveBox::get_tiles_per_row() const {
  return get_touched_blocks(lon, kTileDegrees).size();
}

std::int64_t ArchiveBox::get_tasks_per_tile() const {
  return get_touched_blocks(days, segment_days).size();
}

std::uint64_t ArchiveBox::get_selected_bytes() const {
  return days.size() * lat.size() * lon.size() * kBytesPerSquareDegree;
}

std::uint64_t ArchiveBox::get_scan_bytes() const {
  const std::int64_t run_days = segment_days * tasks_per_run;
  return get_tile_count() * kTileDegrees * kTileDegrees * kBytesPerSquareDegree *
         get_touched_blocks(days, run_days).size() * run_days;
}

std::uint64_t ArchiveBox::get_segment_chunk_bytes() const {
  return get_touched_blocks(lat, kChunkLatDegrees).size() * kChunkLatDegrees *
         get_touched_blocks(lon, kChunkLonDegrees).size() * kChunkLonDegrees * days.size() *
         kBytesPerSquareDegree / get_tile_count() / get_tasks_per_tile();
}

SegmentPosition ArchiveBox::locate_segment(TaskId task) const {
  return {.time = days.begin / segment_days + task.task_index,
          .lat = lat.begin / kTileDegrees + task.segment_id / get_tiles_per_row(),
          .lon = lon.begin / kTileDegrees + task.segment_id % get_tiles_per_row()};
}

SegmentPosition ArchiveBox::locate_run(TaskId task) const {
  SegmentPosition position = locate_segment(task);
  position.time /= tasks_per_run;
  return position;
}

ArchiveBox ArchiveBox::get_task_box(TaskId task) const {
  const SegmentPosition position = locate_segment(task);
  return {clip_to_block(days, position.time, segment_days),
          clip_to_block(lat, position.lat, kTileDegrees),
          clip_to_block(lon, position.lon, kTileDegrees), segment_days};
}

std::vector<StoredBlock> ArchiveBox::list_blocks(TaskId task, std::int64_t step_index,
                                                 std::int64_t step_count) const {
  const SegmentPosition position = locate_segment(task);
  const ArchiveBox box = get_task_box(task);
  const std::int64_t step_days = segment_days * tasks_per_run / step_count;
  const std::int64_t time_index = position.time * step_count / tasks_per_run + step_index;
  if (clip_to_block(box.days, time_index, step_days).empty()) {
    return {};
  }
  // Tiles differ in their fraction of land and clouds.
  const std::uint64_t tile_hash = mix_hash(position.lat, position.lon);
  const double byte_count =
      stored_ratio * (0.5 + static_cast<double>(tile_hash % 101) / 100) *
      static_cast<double>(step_days * kChunkLatDegrees * kChunkLonDegrees * kBytesPerSquareDegree);
  const IndexRange rows = get_touched_blocks(box.lat, kChunkLatDegrees);
  const IndexRange columns = get_touched_blocks(box.lon, kChunkLonDegrees);
  std::vector<StoredBlock> blocks;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t column = columns.begin; column < columns.end; ++column) {
      blocks.push_back(
          {mix_hash(tile_hash, time_index) + row * (kTileDegrees / kChunkLonDegrees) + column,
           byte_count});
    }
  }
  return blocks;
}

Time PageCache::read_blocks(const std::vector<StoredBlock>& blocks, RateLimit& disk, Time now) {
  Time end_time = now;
  for (const StoredBlock& block : blocks) {
    const auto [entry, is_miss] = ready_times_.try_emplace(block.id);
    if (is_miss) {
      if (std::exchange(last_read_id_, block.id) + 1 != block.id) {
        disk.free_time = std::max(disk.free_time, now) + request_time_;
        seek_time_ += request_time_;
      }
      entry->second = disk.reserve_bytes(block.byte_count, now);
      blocks_.push_back(block);
      used_bytes_ += block.byte_count;
    }
    end_time = std::max(end_time, entry->second);
  }
  for (; used_bytes_ > limit_bytes_; blocks_.pop_front()) {
    used_bytes_ -= blocks_.front().byte_count;
    ready_times_.erase(blocks_.front().id);
  }
  return end_time;
}

}  // namespace nearcut::simulation
