#include "plan/swath/pixel_chain.h"

#include "filters/swath/list_pixels.h"
#include "filters/swath/pixel_periods.h"
#include "filters/swath/select_pixels.h"
#include "plan/bound_query.h"

namespace nearcut {
namespace {

constexpr std::string_view kUncountedPixelsMessage =
    "the result is the pixels of a swath, whose number is known only while the query runs, so it "
    "can only be downloaded; to explain, detach, save or join it, add the filter 'regrid'";

Status check_single_input(const BoundQuery& bound) {
  const auto swath = std::ranges::find_if(
      bound.inputs, [](const BoundInput& input) { return is_swath(input.dataset->grid); });
  if (swath == bound.inputs.end() || bound.inputs.size() == 1) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "dataset '{}' is a swath, whose pixels are on the grid of no other dataset; "
                    "'regrid' it in a query of its own, and use that result",
                    swath->dataset->name);
}

}  // namespace

Status bind_pixel_filters(const Query& query, BoundQuery& bound) {
  NEARCUT_RETURN_IF_ERROR(check_single_input(bound));
  const Dataset& dataset = *bound.inputs.front().dataset;
  if (!is_swath(dataset.grid)) {
    return {};
  }
  auto filter = bound.filters.insert(
      std::next(bound.filters.begin()),
      {.name = "select_pixels", .logical = make_pixel_selection_filter(), .box = query.box});
  for (; filter != bound.filters.end(); ++filter) {
    for (const std::string& name : filter->logical.referenced_names) {
      if (name.find(':') != std::string::npos) {
        return make_error(
            ErrorCode::invalid_argument,
            "filter '{}' combines '{}' with the pixels of swath '{}'; put 'regrid' before it",
            filter->name, name, dataset.name);
      }
    }
    if (filter->logical.make_pixel_filter) {
      NEARCUT_ASSIGN_OR_RETURN(filter->logical, filter->logical.make_pixel_filter());
      if (!filter->get_traits().is_cellwise) {
        return {};
      }
    } else if (!filter->get_traits().is_cellwise || filter->get_traits().selects_positions) {
      return make_error(
          ErrorCode::invalid_argument,
          "filter '{}' needs a grid, but dataset '{}' is a swath; put 'regrid' before it",
          filter->name, dataset.name);
    }
  }
  if (!query.pixel_counts) {
    return make_error(ErrorCode::invalid_argument, "{}", kUncountedPixelsMessage);
  }
  const bool is_counting = query.pixel_counts->empty();
  bound.filters.push_back({.name = is_counting ? "count_pixels" : "list_pixels",
                           .logical = is_counting ? make_pixel_counting_filter()
                                                  : make_pixel_listing_filter(*query.pixel_counts),
                           .box = query.box});
  return {};
}

bool is_uncounted_pixels_error(const Error& error) {
  return error.message == kUncountedPixelsMessage;
}

Result<Selection> select_stored_cells(const std::shared_ptr<const Dataset>& dataset, const Box& box,
                                      std::shared_ptr<const PixelScope>& scope) {
  const Grid& grid = dataset->grid;
  if (!is_swath(grid)) {
    return select_box(grid, box);
  }
  NEARCUT_ASSIGN_OR_RETURN(const PixelBox pixels, convert_to_pixel_box(grid.calendar, box));
  IndexRange steps;
  for (std::int64_t step = 0; step < grid.time->size() && !pixels.time.empty(); ++step) {
    if (get_granule_page(*dataset, step).time.overlaps(pixels.time)) {
      steps = {steps.empty() ? step : steps.begin, step + 1};
    }
  }
  if (steps.empty()) {
    const Interval extent = find_swath_time(*dataset);
    return make_error(
        ErrorCode::invalid_argument,
        "empty selection: box time [{}, {}] overlaps no granule; the dataset's extent "
        "is time {} to {}",
        box.time->front(), box.time->back(), format_time_value(grid.calendar, extent.min),
        format_time_value(grid.calendar, extent.max));
  }
  scope = std::make_shared<const PixelScope>(PixelScope{dataset, steps, pixels});
  Selection selection{grid, steps, {0, 1}, {0, grid.lat->size()}, {0, grid.lon->size()}};
  const auto times = grid.time->values.begin();
  selection.grid.time = std::make_shared<Axis>(
      Axis{.name = grid.time->name, .values = {times + steps.begin, times + steps.end}});
  return selection;
}

Result<Grid> make_baseline_grid(const std::shared_ptr<const Dataset>& dataset, const Box& box) {
  Grid grid = dataset->grid;
  if (!is_swath(grid)) {
    return grid;
  }
  NEARCUT_ASSIGN_OR_RETURN(const PixelBox pixels, convert_to_pixel_box(grid.calendar, box));
  if (!list_times_within_days(pixels).empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "with a 'baseline', the box of a swath needs whole days, but its time is [{}, {}]",
        box.time->front(), box.time->back());
  }
  NEARCUT_ASSIGN_OR_RETURN(PixelPeriods days,
                           list_pixel_periods({dataset, {0, grid.time->size()}}, PixelPeriod::day));
  grid.time = std::make_shared<Axis>(std::move(days.axis));
  return grid;
}

}  // namespace nearcut
