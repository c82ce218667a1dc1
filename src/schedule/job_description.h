#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "plan/executor.h"
#include "plan/merge_tree.h"
#include "plan/query_plan.h"
#include "schedule/scan_key.h"

namespace nearcut {

/// For each registered filter, its measured over its assumed CPU time in the latest job.
using FilterCostFactors = std::map<std::string, double>;

/// The declared sizes and costs of a chain, and the placement that its query demands.
///
/// A task's cut index is the number of its stages that run on a storage node: 0 reads compressed
/// chunks from a compute node, and `task_stage_count` runs the whole task on the storage node.
struct ChainProfile {
  std::size_t task_stage_count = 1;
  std::size_t min_cut_index = 0;
  std::size_t max_cut_index = 1;
  /// The hosts of the combiners, which also run the stages after the merge stage.
  Placement combiner_placement = Placement::automatic;
  /// The number of compute nodes that run copies; 0 is automatic.
  std::size_t copy_count = 0;
  /// True if reading is a large part of the tasks' cost, so that they gain from shared scans.
  bool can_share_scans = false;
  /// Contains the scan keys of all tasks.
  ScanBox scan_box;
  /// The mean uncompressed size of the chunks that the query needs of an input segment.
  double segment_chunk_bytes = 0;
  /// The number of result segments along each axis. Their tile indices are in row-major order.
  AxisValues segment_counts{};
  /// Those of all sources.
  std::vector<std::string> dataset_uuids;
  /// True if any stage runs code of a user.
  bool has_external_filter = false;
  /// False if JobDescription::list_edge_tasks() is always empty.
  bool has_edge_partials = false;

  // Estimated totals of the whole query.

  /// The sum of TaskDescription::input_bytes.
  double input_bytes = 1;
  /// The uncompressed size of the whole runs that the query touches, since a shared scan also reads
  /// for its other members. At most a few times the query's own chunks.
  double scan_bytes = 1;
  /// The bytes that cross the link for each cut index below `task_stage_count`.
  std::vector<double> cut_bytes;
  double result_bytes = 0;
  /// The CPU time of reading and decompressing, and of each stage of the chain.
  double read_nanoseconds = 0;
  std::vector<double> stage_nanoseconds;
  /// The indices and names of the task stages that are registered filters, which declare no cost.
  std::vector<std::pair<std::size_t, std::string>> registered_filters;

  /// Returns true if the stages after the merge stage may run behind the link while a task does
  /// not.
  [[nodiscard]] bool can_separate_root() const {
    return stage_nanoseconds.size() > task_stage_count && max_cut_index == task_stage_count;
  }
};

/// The stored bytes of tasks, per byte of their input.
using StoredRatios = std::map<TaskId, double>;

struct TaskLocation {
  /// The storage nodes that hold most of the task's input. Shared scans prefer the first.
  std::vector<std::string> replica_node_ids;
  std::uint64_t input_bytes = 0;
  ScanKey scan_key;
};

/// What the scheduler knows of a query plan. No method may block.
class JobDescription {
 public:
  virtual ~JobDescription() = default;

  /// Calls `function`, or returns false if the host has dropped the plan and must prepare the job
  /// again. A worker asks about tasks and result segments only inside `function`.
  [[nodiscard]] virtual bool run_with_plan(const std::function<void()>& function) const {
    function();
    return true;
  }

  [[nodiscard]] virtual const ChainProfile& get_chain_profile() const = 0;
  /// Returns the number of result segments.
  [[nodiscard]] virtual std::int64_t get_segment_count() const = 0;
  [[nodiscard]] virtual std::int64_t get_task_count(std::int64_t segment_id) const = 0;
  [[nodiscard]] virtual MergeTree build_merge_tree(std::int64_t segment_id) const = 0;
  /// Returns the tasks of the segments `segment_id` - 1 and + 1 whose partials the only task of
  /// `segment_id` also computes. They are in its WorkOutcome. Only a coordinator calls this method
  /// and the next two.
  [[nodiscard]] virtual std::vector<TaskId> list_edge_tasks(std::int64_t /*segment_id*/) const {
    return {};
  }
  /// Converts the id of a result segment to the number by which clients know it, and back.
  [[nodiscard]] virtual std::int64_t get_tile_index(std::int64_t segment_id) const {
    return segment_id;
  }
  [[nodiscard]] virtual std::int64_t get_segment_id(std::int64_t tile_index) const {
    return tile_index;
  }
  [[nodiscard]] virtual TaskLocation locate_task(TaskId task) const = 0;
  /// Returns the input segments of the query in the run that locate_task() refers to.
  [[nodiscard]] virtual std::vector<std::int64_t> list_run_segment_ids(TaskId task) const = 0;
  /// Returns TaskLocation::scan_key, also on a node that does not coordinate the job.
  [[nodiscard]] virtual ScanKey get_scan_key(TaskId task) const = 0;
  /// Returns the time steps of the dataset that the task reads. By default, all tasks read the
  /// same.
  [[nodiscard]] virtual IndexRange get_scan_steps(TaskId /*task*/) const { return {0, 1}; }

  [[nodiscard]] virtual std::size_t get_work_memory_bytes(const Work& work) const = 0;
  [[nodiscard]] virtual std::size_t get_partial_memory_bytes(std::int64_t segment_id) const = 0;
  [[nodiscard]] virtual std::size_t get_frame_memory_bytes(const Block& frame) const = 0;
};

/// The description of a real query. A host may derive from it to attach its own per-job state.
class PlannedJob : public JobDescription {
 public:
  /// Returns the nodes that store a segment of the plan's first source.
  using ReplicaLocator = std::function<std::vector<std::string>(const SegmentPosition&)>;

  /// `locate_replicas` is called only on the node that coordinates the job.
  PlannedJob(std::shared_ptr<const QueryPlan> plan, ReplicaLocator locate_replicas);

  [[nodiscard]] const QueryPlan& get_plan() const { return *plan_; }
  /// Places all filters on storage nodes, unless the query demands a compute node.
  void restrict_to_storage_nodes();

  [[nodiscard]] const ChainProfile& get_chain_profile() const override { return profile_; }
  [[nodiscard]] std::int64_t get_segment_count() const override;
  [[nodiscard]] std::int64_t get_task_count(std::int64_t segment_id) const override;
  [[nodiscard]] MergeTree build_merge_tree(std::int64_t segment_id) const override;
  [[nodiscard]] std::vector<TaskId> list_edge_tasks(std::int64_t segment_id) const override;
  [[nodiscard]] std::int64_t get_tile_index(std::int64_t segment_id) const override;
  [[nodiscard]] std::int64_t get_segment_id(std::int64_t tile_index) const override;
  [[nodiscard]] TaskLocation locate_task(TaskId task) const override;
  [[nodiscard]] std::vector<std::int64_t> list_run_segment_ids(TaskId task) const override;
  [[nodiscard]] ScanKey get_scan_key(TaskId task) const override;
  [[nodiscard]] IndexRange get_scan_steps(TaskId task) const override;
  [[nodiscard]] std::size_t get_work_memory_bytes(const Work& work) const override;
  [[nodiscard]] std::size_t get_partial_memory_bytes(std::int64_t segment_id) const override;
  [[nodiscard]] std::size_t get_frame_memory_bytes(const Block& frame) const override;

 private:
  std::shared_ptr<const QueryPlan> plan_;
  ReplicaLocator locate_replicas_;
  ChainProfile profile_;
};

}  // namespace nearcut
