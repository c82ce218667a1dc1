#include "plan/baseline_extension.h"

#include "filters/common/gather.h"
#include "grid/date_text.h"
#include "plan/swath/pixel_chain.h"

namespace nearcut {

Result<std::optional<BaselineExtension>> BaselineExtension::create_extension(
    const Grid& dataset_grid, const Box& box, const DateBounds& baseline) {
  NEARCUT_ASSIGN_OR_RETURN(const Selection selection, select_box(dataset_grid, {.time = box.time}));
  NEARCUT_ASSIGN_OR_RETURN(const IndexRange steps, find_baseline_steps(dataset_grid, baseline));
  NEARCUT_RETURN_IF_ERROR(check_baseline_extent(dataset_grid, baseline));
  if (!box.time || intersect_ranges(steps, selection.time) == steps) {
    return std::nullopt;
  }
  const Axis& time = *selection.grid.time;
  BaselineExtension extension;
  extension.extended_box_ = box;
  extension.extended_box_.time = {(steps.begin < selection.time.begin ? baseline : *box.time)[0],
                                  (steps.end > selection.time.end ? baseline : *box.time)[1]};
  // A pair of coordinates selects by coordinate, but one of them next to a date selects by
  // midpoint.
  NEARCUT_ASSIGN_OR_RETURN(const IndexRange extended,
                           find_baseline_steps(dataset_grid, extension.extended_box_.time));
  const IndexRange needed{std::min(steps.begin, selection.time.begin),
                          std::max(steps.end, selection.time.end)};
  if (extended != needed) {
    extension.extended_box_.time = {
        format_time_bound(dataset_grid.calendar, dataset_grid.time->values[needed.begin]),
        format_time_bound(dataset_grid.calendar, dataset_grid.time->values[needed.end - 1])};
  }
  extension.box_step_count_ = time.size();
  extension.midpoints_ = {get_step_midpoint(time, 0), get_step_midpoint(time, time.size() - 1)};
  return extension;
}

void BaselineExtension::align_with_axis(const Axis& time) {
  for (double* midpoint : {&midpoints_.inclusive_min, &midpoints_.inclusive_max}) {
    const std::size_t step =
        std::ranges::upper_bound(time.upper_bounds, *midpoint) - time.upper_bounds.begin();
    if (step < time.lower_bounds.size() && time.lower_bounds[step] <= *midpoint) {
      *midpoint = get_step_midpoint(time, static_cast<std::int64_t>(step));
    }
  }
}

FilterPlanResult BaselineExtension::create_crop_plan(const FilterArguments& arguments) const {
  Schema schema = arguments.input_schema;
  std::vector<std::int64_t> steps;
  for (std::int64_t step = 0; step < schema.grid.time->size(); ++step) {
    if (midpoints_.contains(get_step_midpoint(*schema.grid.time, step))) {
      steps.push_back(step);
    }
  }
  if (steps.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "empty selection: the filters before the baseline keep no time step in the box");
  }
  schema.grid.time = std::make_shared<Axis>(gather_axis(*schema.grid.time, steps));
  arguments.selection_form.add_values("steps", steps.front(), steps.back());
  return create_gather_plan(std::move(schema), {.time = std::move(steps)});
}

Status extend_to_baseline(BoundQuery& bound) {
  // Each such filter runs all earlier ones at least twice.
  const auto count = std::ranges::count_if(
      bound.filters, [](const BoundFilter& filter) { return filter.logical.has_baseline; });
  if (count > 1) {
    return make_error(ErrorCode::invalid_argument,
                      "the query has {} filters that use a baseline; the limit is 1", count);
  }
  const auto reader = std::ranges::find_if(
      bound.filters, [](const BoundFilter& filter) { return filter.logical.baseline.has_value(); });
  if (reader == bound.filters.end()) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const Grid grid,
                           make_baseline_grid(bound.inputs.front().dataset, reader->box));
  NEARCUT_ASSIGN_OR_RETURN(auto created, BaselineExtension::create_extension(
                                             grid, reader->box, *reader->logical.baseline));
  if (!created) {
    return {};
  }
  const auto extension = std::make_shared<BaselineExtension>(*std::move(created));
  const auto crop = bound.filters.insert(
      std::next(reader),
      {"crop_time",
       {.traits = {.time_stride = 1},
        .create_plan = std::bind_front(&BaselineExtension::create_crop_plan, extension)}});
  for (auto filter = bound.filters.begin(); filter != crop; ++filter) {
    filter->box = extension->get_extended_box();
    filter->baseline_extension = extension;
  }
  return {};
}

}  // namespace nearcut
