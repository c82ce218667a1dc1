#pragma once

#include <deque>
#include <memory>

#include "schedule/scheduler.h"
#include "simulation/event_queue.h"
#include "simulation/symbolic_job.h"

namespace nearcut::simulation {

class Node;
class World;

/// Stands for run_work() on its thread. Each step reads input, computes, and writes output.
class SimulatedWork : public std::enable_shared_from_this<SimulatedWork> {
 public:
  /// `cost_factor` scales the CPU time of the stages.
  SimulatedWork(World& world, Node& node, const WorkRequest& request, double cost_factor);

  /// Continues the work if it is blocked.
  void wake_work();
  void cancel_work();
  void push_input_frame(const Symbol& frame);
  void grant_permit();
  [[nodiscard]] bool waits_for_local_disk() const;

 private:
  [[nodiscard]] std::int64_t get_cut_frame_count() const;
  /// Returns a replica that can be read now, the local one if possible, or nullptr.
  [[nodiscard]] Node* select_replica() const;
  [[nodiscard]] Symbol make_output_frame() const;
  [[nodiscard]] WorkStatistics get_statistics() const;

  void continue_work();
  /// These return false if the work is blocked.
  [[nodiscard]] bool write_due_frames();
  [[nodiscard]] bool read_due_frames();
  void read_segments();
  void compute_step();
  void finish_work(Result<WorkStatistics> statistics);

  World& world_;
  Node& node_;
  const WorkRequest request_;
  const Work& work_;
  const SymbolicJob& job_;
  /// The task stages that the work runs.
  std::size_t begin_stage_index_ = 0;
  std::size_t end_stage_index_ = 0;
  std::int64_t input_frame_count_ = 0;
  std::int64_t output_frame_count_ = 1;
  std::int64_t step_count_ = 1;
  double cpu_nanoseconds_ = 0;

  std::int64_t computed_step_count_ = 0;
  std::int64_t read_frame_count_ = 0;
  std::int64_t written_frame_count_ = 0;
  std::uint64_t hash_;
  std::deque<Symbol> input_frames_;
  Time local_read_end_time_{};
  bool has_permit_ = true;
  bool is_blocked_ = true;
  bool is_cancelled_ = false;
  WorkOutcome outcome_;
};

}  // namespace nearcut::simulation
