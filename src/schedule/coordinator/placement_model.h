#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "schedule/job_description.h"

namespace nearcut::schedule {

namespace wire {
class Measurement;
}

/// Estimates the link bytes and CPU time of each cut of one job, from declarations at first and
/// from recent tasks later, and ranks the cuts. Sizes and times are per byte of task input.
///
/// It needs no link rate: a task takes the cut with the fewest link bytes, unless the nodes of that
/// cut have no CPU to spare. Demand then decides how many tasks take the overflow cut.
class PlacementModel {
 public:
  explicit PlacementModel(const JobDescription& job);

  void add_measurement(const wire::Measurement& measurement, bool is_compute_node);

  [[nodiscard]] std::size_t get_preferred_cut() const { return preferred_cut_; }
  /// Returns an earlier cut whose relief of storage CPUs is worth its link bytes.
  [[nodiscard]] std::optional<std::size_t> get_compute_overflow_cut() const {
    return compute_overflow_cut_;
  }
  /// Returns true if whole tasks on storage nodes relieve compute CPUs enough for their link bytes.
  [[nodiscard]] bool can_overflow_to_storage() const { return can_overflow_to_storage_; }
  [[nodiscard]] bool combines_on_compute() const;
  /// Returns true if a copy writes more than it reads, so that the gateway is its best host.
  [[nodiscard]] bool is_expanding(std::size_t cut_index) const;

  [[nodiscard]] double get_link_bytes(std::size_t cut_index) const;
  /// Returns the CPU time between two cuts. Reading belongs to the first stage.
  [[nodiscard]] double get_nanoseconds(std::size_t begin_cut_index, std::size_t end_cut_index,
                                       bool is_compute_node) const;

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
    Estimate cut_bytes;
    Estimate storage_nanoseconds;
    Estimate compute_nanoseconds;
  };

  [[nodiscard]] double get_result_bytes() const;
  /// Returns the benefit of using `cut_index` instead of the preferred cut, in nanoseconds.
  [[nodiscard]] double get_overflow_benefit(std::size_t cut_index) const;
  void rank_cuts();

  const ChainProfile& profile_;
  /// The partials of all tasks; 0 without a merge stage.
  double partial_bytes_ = 0;
  double task_input_bytes_ = 1;
  double measured_input_bytes_ = 0;
  std::vector<StageEstimates> stages_;
  Estimate result_bytes_;
  std::size_t preferred_cut_ = 0;
  std::optional<std::size_t> compute_overflow_cut_;
  bool can_overflow_to_storage_ = false;
};

}  // namespace nearcut::schedule
