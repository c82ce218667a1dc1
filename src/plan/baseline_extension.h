#pragma once

#include <memory>
#include <optional>

#include "filters/common/columns.h"
#include "filters/time/time_axis.h"
#include "plan/bound_query.h"

namespace nearcut {

/// Lets a filter read a baseline outside the query's time box. The chain starts with all time steps
/// from the earliest to the latest one needed, and a later stage crops it to the box.
class BaselineExtension {
 public:
  /// Returns nullopt if `box` holds all steps of `baseline`.
  [[nodiscard]] static Result<std::optional<BaselineExtension>> create_extension(
      const Grid& dataset_grid, const Box& box, const DateBounds& baseline);

  [[nodiscard]] const Box& get_extended_box() const { return extended_box_; }
  [[nodiscard]] std::int64_t get_box_step_count() const { return box_step_count_; }
  [[nodiscard]] double get_first_box_midpoint() const { return midpoints_.inclusive_min; }

  /// Widens the crop to whole steps of `time`, into which a filter has combined the steps.
  void align_with_axis(const Axis& time);

  [[nodiscard]] FilterPlanResult create_crop_plan(const FilterArguments& arguments) const;

 private:
  Box extended_box_;
  std::int64_t box_step_count_ = 0;
  /// The midpoints of the time steps that the crop keeps.
  ValueRange midpoints_;
};

/// If a baseline lies outside the box, extends the box of the filters up to the one that reads it,
/// and inserts a filter after that one which crops the stream.
[[nodiscard]] Status extend_to_baseline(BoundQuery& bound);

}  // namespace nearcut
