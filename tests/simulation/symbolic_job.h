#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "schedule/job_description.h"
#include "simulation/archive_model.h"

namespace nearcut::simulation {

/// Stands for a frame or a partial.
struct Symbol {
  /// Depends on everything that went into the value, and on the order of the merges.
  std::uint64_t hash = 0;
  std::int64_t segment_id = 0;
  std::int64_t frame_index = 0;
  /// The size of the real payload.
  std::size_t byte_count = 0;
};

/// A simulated payload is a Block that is smaller by this factor, so that the block pool can tell
/// how much memory a scheduler holds.
inline constexpr std::size_t kMemoryScale = 1024;

[[nodiscard]] Block encode_symbol(const Symbol& symbol);
[[nodiscard]] Symbol decode_symbol(const Block& block);
/// Returns the simulated memory of a payload of `byte_count` bytes.
[[nodiscard]] std::size_t get_payload_memory_bytes(std::size_t byte_count);

/// Per byte of task input.
struct StageShape {
  double input_bytes = 1;
  double nanoseconds = 0.1;
};

/// The defaults resemble the main job on 64 MB segments.
struct JobShape {
  std::string user = "user";
  bool is_small = false;
  std::int64_t segment_count = 1;
  std::int64_t tasks_per_segment = 1;
  /// The ordinal of each segment's first task in its merge tree.
  std::int32_t first_ordinal = 0;
  /// If true, each even segment has a single task, which also computes the partials of the nearest
  /// tasks of the adjacent segments. Requires a merge stage, and at least 2 tasks per segment.
  bool has_edge_partials = false;
  std::uint64_t task_input_bytes = 64'000'000;
  /// The task stages. The input of the first is compressed, and its cost includes reading.
  std::vector<StageShape> stages = {{0.29, 0.35}, {1.1, 0.03}, {0.7, 0.1}, {0.11, 0.02}};
  /// Replaces the first stage's input bytes in the second half of the segments.
  std::optional<double> late_stored_bytes;
  /// The stages as declared, if that differs.
  std::vector<StageShape> declared_stages;
  /// 0 without a merge stage.
  std::size_t partial_bytes = 256 * kKibibyte;
  bool has_root_stage = false;
  bool can_share_scans = false;
  std::int64_t result_frame_count = 1;
  std::size_t result_frame_bytes = 128 * kKibibyte;
  std::size_t work_memory_bytes = 8 * kMebibyte;
  /// True if workers have to prepare the job again for some of their commands.
  bool drops_plan = false;
  /// Returns the indices of a task's two storage nodes. If empty, they are pseudorandom.
  std::function<std::array<std::size_t, 2>(TaskId)> locate_replicas;
  /// An explicit placement.
  std::optional<std::size_t> cut_index;
  std::size_t copy_count = 0;
  /// The input segments of which both replicas are corrupt. Each task has one input segment.
  std::set<std::int64_t> corrupt_input_ids;
  /// If set, tasks read the chunks of this box through the page cache.
  std::optional<ArchiveBox> box;
  /// If set, the CPU time of a task follows its part of `box`. In a shared scan, it takes this
  /// fraction of that time for the days that a larger member covers.
  std::optional<double> follower_cost_fraction;
  /// As in JobIdentity.
  std::string group_id;

  [[nodiscard]] double get_input_bytes() const {
    // An edge task's input is part of that of its producer.
    const std::int64_t task_count =
        has_edge_partials ? (segment_count + 1) / 2 + segment_count / 2 * (tasks_per_segment - 2)
                          : segment_count * tasks_per_segment;
    return static_cast<double>(task_count * task_input_bytes);
  }
  [[nodiscard]] double get_result_bytes() const {
    return static_cast<double>(segment_count * result_frame_count * result_frame_bytes);
  }
};

[[nodiscard]] std::string make_node_id(std::size_t node_index);
[[nodiscard]] std::size_t parse_node_id(const std::string& node_id);

/// A query whose values are hashes, with a sequential reference computation.
class SymbolicJob : public JobDescription {
 public:
  SymbolicJob(std::size_t job_index, JobShape shape, std::size_t storage_node_count);

  [[nodiscard]] const JobShape& get_shape() const { return shape_; }
  [[nodiscard]] std::array<std::size_t, 2> get_replicas(TaskId task) const;
  [[nodiscard]] std::int64_t get_input_id(TaskId task) const;
  /// Returns the bytes of one task on the stream that enters stage `stream_index`.
  [[nodiscard]] double get_stream_bytes(TaskId task, std::size_t stream_index) const;
  /// Returns what a gateway fetches before a short job starts, with errors of up to 20%.
  [[nodiscard]] StoredRatios list_stored_ratios() const;
  [[nodiscard]] std::uint64_t get_task_hash(TaskId task) const;
  [[nodiscard]] std::uint64_t compute_root_hash(std::int64_t segment_id) const;

  [[nodiscard]] bool run_with_plan(const std::function<void()>& function) const override {
    return (!shape_.drops_plan || ++plan_use_count_ % 3 != 0) &&
           JobDescription::run_with_plan(function);
  }
  [[nodiscard]] const ChainProfile& get_chain_profile() const override { return profile_; }
  [[nodiscard]] std::int64_t get_segment_count() const override { return shape_.segment_count; }
  [[nodiscard]] std::int64_t get_task_count(std::int64_t segment_id) const override;
  [[nodiscard]] MergeTree build_merge_tree(std::int64_t segment_id) const override;
  [[nodiscard]] std::vector<TaskId> list_edge_tasks(std::int64_t segment_id) const override;
  [[nodiscard]] TaskLocation locate_task(TaskId task) const override;
  [[nodiscard]] std::vector<std::int64_t> list_run_segment_ids(TaskId task) const override;
  [[nodiscard]] ScanKey get_scan_key(TaskId task) const override;
  [[nodiscard]] IndexRange get_scan_steps(TaskId task) const override;
  [[nodiscard]] std::size_t get_work_memory_bytes(const Work& work) const override;
  [[nodiscard]] std::size_t get_partial_memory_bytes(std::int64_t segment_id) const override;
  [[nodiscard]] std::size_t get_frame_memory_bytes(const Block& frame) const override;

 private:
  std::size_t job_index_;
  JobShape shape_;
  std::size_t storage_node_count_;
  ChainProfile profile_;
  mutable std::uint64_t plan_use_count_ = 0;
};

}  // namespace nearcut::simulation
