#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "schedule/job_description.h"
#include "schedule/link_estimator.h"

namespace nearcut::schedule {

namespace wire {
class Measurement;
}

/// The cuts that a task may take.
struct CutChoice {
  /// The cut with the fewest link bytes.
  std::size_t preferred_cut = 0;
  /// An earlier cut that saves storage nodes enough CPU time for its link bytes.
  std::optional<std::size_t> compute_overflow_cut;
  /// True if whole tasks on storage nodes save compute nodes enough CPU time for their link bytes.
  bool can_overflow_to_storage = false;
};

/// Estimates the link bytes and CPU time of each cut of one job, from declarations at first and
/// from recent tasks later, and ranks the cuts. Sizes and times are per byte of task input.
///
/// A task takes the cut with the fewest link bytes, unless the nodes of that cut have no CPU to
/// spare. The link's rate decides whether it may then take another cut, and demand how many do.
class PlacementModel {
 public:
  /// The arguments must outlive the model, which follows the changes of `link`. It
  /// starts from `cost_factors` and updates them, unless that is null.
  PlacementModel(const JobDescription& job, const StoredRatios& stored_ratios,
                 const LinkEstimate& link, bool is_result_compressed = false,
                 FilterCostFactors* cost_factors = nullptr);

  void add_measurement(const wire::Measurement& measurement, bool is_compute_node);

  /// Returns the preferred cut of an average task.
  [[nodiscard]] std::size_t get_preferred_cut() const { return cuts_.preferred_cut; }
  /// Returns the cuts of an average task, unless the stored size of `task` is known.
  [[nodiscard]] CutChoice choose_task_cuts(TaskId task) const;
  /// Returns the cuts of a task with `stored_ratio` stored bytes per byte of input.
  [[nodiscard]] CutChoice choose_cuts(double stored_ratio) const;
  [[nodiscard]] bool combines_on_compute() const;
  /// Returns true if a copy writes more than it reads, so that the gateway is its best host.
  [[nodiscard]] bool is_expanding(std::size_t cut_index) const;

  [[nodiscard]] double get_link_bytes(std::size_t cut_index) const;
  /// The same for one task, whose stored size may be known.
  [[nodiscard]] double get_task_link_bytes(TaskId task, std::size_t cut_index) const;
  /// Returns the bytes that are sent for one byte of result frames.
  [[nodiscard]] double get_sent_fraction() const;

 private:
  /// A ratio of sums in which recent samples weigh most.
  class Estimate {
   public:
    void add_sample(double value, double input_bytes, double decay);
    [[nodiscard]] double get_value_or(double fallback) const {
      return input_bytes_ > 0 ? value_ / input_bytes_ : fallback;
    }

   private:
    double value_ = 0;
    double input_bytes_ = 0;
  };

  struct StageEstimates {
    /// Before the first measurement.
    double assumed_nanoseconds = 0;
    Estimate cut_bytes;
    Estimate storage_nanoseconds;
    Estimate compute_nanoseconds;
  };

  void update_cuts();
  /// Returns the estimated over the declared CPU time of a stage, unless the stage is cheap.
  [[nodiscard]] std::optional<double> find_heavy_cost_factor(std::size_t stage_index) const;
  [[nodiscard]] double get_result_bytes() const;
  /// Returns the CPU time that the nodes of `preferred_cut` save if a task takes `cut_index`.
  [[nodiscard]] double get_saved_nanoseconds(std::size_t preferred_cut,
                                             std::size_t cut_index) const;

  const ChainProfile& profile_;
  const StoredRatios& stored_ratios_;
  const LinkEstimate& link_;
  std::optional<double> mean_stored_ratio_;
  /// The bytes that tasks have read, per byte that `stored_ratios_` predicted for them.
  Estimate stored_ratio_correction_;
  /// False if tasks share combiners, whose side of the link fixes the best cut of all of them.
  bool has_independent_tasks_ = false;
  /// The partials of all tasks; 0 without a merge stage.
  double partial_bytes_ = 0;
  double task_input_bytes_ = 1;
  double measured_input_bytes_ = 0;
  std::vector<StageEstimates> stages_;
  Estimate result_bytes_;
  Estimate sent_fraction_;
  Estimate sent_partial_bytes_;
  bool is_result_compressed_;
  FilterCostFactors* cost_factors_;
  CutChoice cuts_;
  bool has_heavy_filter_ = false;
};

}  // namespace nearcut::schedule
