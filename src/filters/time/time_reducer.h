#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "filters/normal_form.h"
#include "filters/statistics/statistic.h"
#include "filters/time/periods.h"
#include "memory/block_pool.h"
#include "stream/filter.h"

namespace nearcut {

/// Statistics of each cell over groups of time steps.
struct TimeReduction {
  /// The output has all statistics of the first of these input variables, then of the next.
  std::vector<std::size_t> variable_indices;
  std::vector<Statistic> statistics;
  TimeGroups groups;
  /// One element per group.
  std::vector<MinimumCoverage> coverages;
  /// Empty, or has one element per time step.
  std::vector<double> step_weights;
  /// The input variable that is the covariate. Cells in which it is missing are skipped.
  std::optional<std::size_t> covariate_index;
};

/// The properties of a time reducer by which the planner divides it between tasks.
class TimeReductionPlan : public FilterPlan {
 public:
  using FilterPlan::FilterPlan;

  [[nodiscard]] virtual const TimeReduction& get_reduction() const = 0;
  [[nodiscard]] const TimeGroups& get_groups() const { return get_reduction().groups; }
  /// Returns compute_segment_ordinals() of the input. The bits of the output are canonical if each
  /// input window is a node of the trie of these ordinals, and partials merge in that trie.
  [[nodiscard]] virtual std::span<const std::int32_t> get_segment_ordinals() const = 0;
  /// Returns the partial of `groups`, a part of `output_region.time`, from that of the whole
  /// region.
  [[nodiscard]] virtual Block extract_partial(const Region& output_region, ByteSpan partial,
                                              IndexRange groups) const = 0;
  /// Returns the bytes of `partial` that belong to `groups`, a part of `output_region.time`.
  [[nodiscard]] virtual std::vector<MutableByteSpan> list_group_arrays(const Region& output_region,
                                                                       MutableByteSpan partial,
                                                                       IndexRange groups) const = 0;
  /// Writes all that the partial takes from `steps` besides their cells: their groups, counted from
  /// `first_group`, their segment ordinals, their weights and their covariates.
  virtual void write_step_form(IndexRange steps, std::int64_t first_group,
                               NormalForm& form) const = 0;
};

/// `input_schema` must outlive the plan.
[[nodiscard]] std::unique_ptr<FilterPlan> create_time_reducer_plan(const Schema& input_schema,
                                                                   Schema output_schema,
                                                                   TimeReduction reduction);

}  // namespace nearcut
