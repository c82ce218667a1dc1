#include "filters/swath/pixel_scope.h"

#include "filters/common/column_kernels.h"
#include "grid/axis_factory.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

constexpr double kMaxLongitudeBound = 1e6;
/// Exceeds the distance by which a pixel that equals a bound of a box can lie outside it.
constexpr double kBoxMargin = 1e-4;

Interval add_margin(const Interval& bounds) {
  return {bounds.min - kBoxMargin, bounds.max + kBoxMargin};
}

Result<Interval> convert_longitudes(const std::array<double, 2>& bounds) {
  const auto [west, east] = bounds;
  if (!(std::abs(west) <= kMaxLongitudeBound && std::abs(east) <= kMaxLongitudeBound)) {
    return make_error(ErrorCode::invalid_argument,
                      "box lon [{}, {}] is out of range: the magnitude of a bound is at most {}",
                      west, east, kMaxLongitudeBound);
  }
  if (east - west >= kFullCircle ||
      std::abs(std::abs(east - west) - kFullCircle) < kEdgeTolerance) {
    return Interval{west, west + kFullCircle + kEdgeTolerance};
  }
  return Interval{west, east + kFullCircle * std::max(0.0, std::ceil((west - east) / kFullCircle))};
}

}  // namespace

Result<PixelBox> convert_to_pixel_box(Calendar calendar, const Box& box) {
  if (box.level || !box.result_axes.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "box has bounds for '{}', but the pixels of a swath have only time, lat and lon",
        box.level ? "level" : get_axis_name(box.result_axes.begin()->first));
  }
  PixelBox pixels;
  if (box.time) {
    NEARCUT_ASSIGN_OR_RETURN(const TimePeriod period, parse_time_bounds(calendar, *box.time));
    pixels.time = {period.inclusive_min, std::nextafter(period.exclusive_max, -HUGE_VAL)};
  }
  if (box.lat) {
    pixels.lat = {std::max(std::ranges::min(*box.lat), kSouthPole),
                  std::min(std::ranges::max(*box.lat), -kSouthPole)};
    if (pixels.lat.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "empty selection: box lat [{}, {}] is outside -90 to 90", box.lat->front(),
                        box.lat->back());
    }
  }
  if (box.lon) {
    NEARCUT_ASSIGN_OR_RETURN(pixels.lon, convert_longitudes(*box.lon));
  }
  return pixels;
}

std::vector<double> list_times_within_days(const PixelBox& box) {
  std::vector<double> times = {box.time.min, std::nextafter(box.time.max, HUGE_VAL)};
  std::erase_if(
      times, [](double time) { return std::isinf(time) || std::fmod(time, kSecondsPerDay) == 0; });
  return times;
}

bool do_longitudes_overlap(const Interval& left, const Interval& right) {
  const double shift = kFullCircle * std::ceil((left.min - right.max) / kFullCircle);
  return right.min + shift <= left.max;
}

void PixelScope::visit_footprints(IndexRange stream_steps, const PixelBox& area,
                                  const FootprintVisitor& visitor) const {
  const Interval box_lat = add_margin(box.lat);
  const Interval box_lon = add_margin(box.lon);
  for (std::int64_t step = stream_steps.begin; step < stream_steps.end; ++step) {
    const GranulePage& page = get_page(step);
    if (!page.time.overlaps(area.time) || !page.time.overlaps(box.time)) {
      continue;
    }
    for (const Footprint& footprint : page.footprints) {
      if (footprint.lat.overlaps(area.lat) && footprint.lat.overlaps(box_lat) &&
          do_longitudes_overlap(area.lon, footprint.lon) &&
          do_longitudes_overlap(box_lon, footprint.lon)) {
        visitor(step, footprint);
      }
    }
  }
}

Result<PositionColumns> find_position_columns(const Schema& schema) {
  std::array<std::size_t, kPositionNames.size()> indices{};
  for (std::size_t index = 0; index < indices.size(); ++index) {
    const auto variable =
        std::ranges::find(schema.variables, kPositionNames[index], &StreamVariable::name);
    if (variable == schema.variables.end() || variable->lineage.stored_origin == nullptr ||
        !variable->lineage.operand_ids.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "a filter has replaced or dropped '{}', which locates the pixels of the "
                        "swath; give its result another name",
                        kPositionNames[index]);
    }
    indices[index] = variable - schema.variables.begin();
  }
  return PositionColumns{indices[kPixelLatIndex], indices[kPixelLonIndex],
                         indices[kPixelTimeIndex]};
}

void set_list_axis(Axis axis, Schema& schema) {
  schema.pixel_scope = nullptr;
  schema.segment_end_times = nullptr;
  schema.time_boundaries = schema.lat_boundaries = {Boundary::none};
  schema.lon_boundaries.assign(axis.values.size(), Boundary::none);
  schema.grid.time = std::make_shared<Axis>(make_absent_axis("time"));
  schema.grid.lat = std::make_shared<Axis>(make_absent_axis("lat"));
  schema.grid.lon = std::make_shared<Axis>(std::move(axis));
}

void select_decoded_range(const Column& column, const Interval& range,
                          std::span<std::uint64_t> output) {
  select_stored_range(
      column, find_stored_range({range.min, range.max}, column.scale, column.offset), {}, output);
}

}  // namespace nearcut
