#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "plan/grid_matching.h"
#include "plan/inputs/planned_input.h"

namespace nearcut {

/// The stage `join`, which adds variables of a named input to the stream for the next filter.
class JoinPlan final : public FilterPlan {
 public:
  /// The cells of the input that a region of the stream needs, in each time step.
  struct Window {
    /// Its `time` is unused.
    Region region;
    /// True if its columns are those of the stream's region, in their order.
    bool has_same_columns = false;
  };

  /// `variable_indices` are those of the input's schema. `query_bytes` is the size of the query's
  /// own selection.
  JoinPlan(const Schema& stream, std::shared_ptr<const PlannedInput> input,
           std::vector<std::size_t> variable_indices, GridMatch match, std::uint64_t query_bytes);

  [[nodiscard]] const PlannedInput& get_input() const { return *input_; }
  [[nodiscard]] const std::vector<std::size_t>& get_variable_indices() const {
    return variable_indices_;
  }
  [[nodiscard]] const GridMatch& get_match() const { return match_; }
  /// Returns the index of the first joined variable in the output schema.
  [[nodiscard]] std::size_t get_first_column() const;
  /// Returns the type in which the input delivers element `index` of get_variable_indices().
  [[nodiscard]] DataType get_source_type(std::size_t index) const;
  /// Returns the input steps that a filter loads once and keeps, in ascending order. If there are
  /// none, it holds one step at a time.
  [[nodiscard]] const std::vector<std::int32_t>& get_resident_steps() const {
    return resident_steps_;
  }

  [[nodiscard]] Window find_window(const Region& region) const;
  /// Returns the regions of the input that have the steps of `region` in the order of their use.
  /// They omit `loaded_step` if `region` starts with it.
  [[nodiscard]] std::vector<Region> list_input_regions(
      const Region& region, std::int32_t loaded_step = GridMatch::kNoCell) const;

  std::unique_ptr<Filter> create_filter() const override;
  double get_nanoseconds_per_input_cell() const override;

 private:
  std::shared_ptr<const PlannedInput> input_;
  std::vector<std::size_t> variable_indices_;
  GridMatch match_;
  std::vector<std::int32_t> resident_steps_;
};

/// Returns the variables `variable_indices` of `input` under their names "INPUT:VARIABLE".
[[nodiscard]] std::vector<StreamVariable> describe_joined_variables(
    const PlannedInput& input, std::span<const std::size_t> variable_indices);

using InputReadVisitor =
    std::function<void(const QueryPlan& input_plan, const Region&, double request_count)>;

/// Visits the regions of stream 0 that the joins of `pipeline` read from their inputs, at any
/// depth.
void visit_input_reads(const Pipeline& pipeline, const InputReadVisitor& visitor);

}  // namespace nearcut
