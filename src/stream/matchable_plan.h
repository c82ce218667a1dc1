#pragma once

#include <cstdint>
#include <optional>

#include "stream/filter.h"

namespace nearcut {

/// States that `rows` of a region, over its whole width, have the same bits as cells of another
/// query's stream. Adding the shifts gives the indices of those cells.
struct StreamMatch {
  IndexRange rows;
  std::int64_t lat_shift = 0;
  std::int64_t lon_shift = 0;
};

/// The plan of a filter whose output other queries can use. It keeps the time axis and has one
/// input region. Its input may skip ahead to the first row that any later output row needs.
class MatchablePlan : public FilterPlan {
 public:
  using FilterPlan::FilterPlan;

  /// Returns the part of `output_region` that `other` also computes in `other_region`, if their
  /// inputs agree as in `input_match`.
  [[nodiscard]] virtual std::optional<StreamMatch> match_output(
      const Region& output_region, const FilterPlan& other, const Region& other_region,
      const StreamMatch& input_match) const = 0;
};

/// The plan of a filter whose output cell depends only on the same input cell and on parameters,
/// which `Plan::has_equal_parameters(const Plan&)` compares.
template <typename Plan>
class CellwisePlan : public MatchablePlan {
 public:
  [[nodiscard]] std::optional<StreamMatch> match_output(
      const Region& /*output_region*/, const FilterPlan& other, const Region& /*other_region*/,
      const StreamMatch& input_match) const final {
    const auto* plan = dynamic_cast<const Plan*>(&other);
    return plan != nullptr && plan->has_equal_parameters(static_cast<const Plan&>(*this))
               ? std::optional(input_match)
               : std::nullopt;
  }

 private:
  friend Plan;
  explicit CellwisePlan(Schema output_schema) : MatchablePlan(std::move(output_schema)) {}
};

}  // namespace nearcut
