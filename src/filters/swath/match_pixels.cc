#include "filters/swath/match_pixels.h"

#include <numeric>

#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/select/position_arrays.h"
#include "filters/swath/pixel_scope.h"
#include "filters/swath/pixel_values.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

constexpr double kSecondsPerHour = 3600;
constexpr std::size_t kMaxCandidateCount = 4'000'000;
/// Covers the shift of the positions of a Footprint.
constexpr double kMarginDegrees = 1e-4;

struct Point {
  double time = 0;
  double lat = 0;
  double lon = 0;
  /// No pixel within the distance differs more in longitude.
  double lon_radius = 0;
  double lat_cosine = 0;
};

/// A footprint that may have a pixel for a point.
struct Candidate {
  const Footprint* footprint = nullptr;
  std::int32_t step = 0;
  std::int32_t point = 0;
};

struct Matching {
  std::shared_ptr<const PixelScope> scope;
  PositionColumns positions;
  /// The input columns of the first output columns. The distance and the time difference follow.
  std::vector<std::size_t> variable_indices;
  /// A pixel counts if one of these input columns is valid.
  std::vector<std::size_t> output_indices;
  double tolerance_seconds = 0;
  double max_distance_km = 0;
  double lat_radius = 0;
  std::vector<Point> points;
  /// By point.
  std::vector<Candidate> candidates;

  [[nodiscard]] std::span<const Candidate> get_candidates(IndexRange range) const {
    return {std::ranges::lower_bound(candidates, range.begin, {}, &Candidate::point),
            std::ranges::lower_bound(candidates, range.end, {}, &Candidate::point)};
  }

  /// Writes those of `range` in the stored order of their footprints, and then by latitude.
  void sort_candidates(IndexRange range, std::span<Candidate> sorted) const {
    std::ranges::copy(get_candidates(range), sorted.begin());
    std::ranges::sort(sorted, {}, [this](const Candidate& candidate) {
      return std::tuple(candidate.step, candidate.footprint, points[candidate.point].lat);
    });
  }
};

/// Returns the great-circle distance in km, by the haversine formula.
double compute_distance(const Point& point, double lat, double lon) {
  const double lat_sine = compute_sine((lat - point.lat) * (kRadiansPerDegree / 2));
  const double lon_sine = compute_sine((lon - point.lon) * (kRadiansPerDegree / 2));
  const double haversine =
      std::clamp(lat_sine * lat_sine + point.lat_cosine * compute_cosine(lat * kRadiansPerDegree) *
                                           lon_sine * lon_sine,
                 0.0, 1.0);
  return 2 * kEarthRadiusKilometres *
         compute_arctangent(std::sqrt(haversine), std::sqrt(1 - haversine));
}

class MatchFilter final : public Filter {
 public:
  MatchFilter(const Matching& matching, const Schema& output_schema)
      : matching_(matching), variables_(output_schema.variables), output_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    points_ = output_region.lon;
    output_.allocate_rows(output_region, arena);
    candidates_ = arena.allocate_array<Candidate>(matching_.get_candidates(points_).size());
  }

  Status init(const Region&) override {
    for (std::size_t index = 0; index < variables_.size(); ++index) {
      std::fill_n(output_.get_column(index).validity, get_row_word_count(points_.size()), 0);
    }
    matching_.sort_candidates(points_, candidates_);
    region_candidates_ = candidates_.first(0);
    return {};
  }

  bool begin_region(std::size_t) override {
    const std::span rest(region_candidates_.end(), candidates_.end());
    region_candidates_ = {rest.begin(), std::ranges::find_if(rest, [&](const Candidate& candidate) {
                            return candidate.footprint != rest.front().footprint;
                          })};
    return true;
  }

  Status process(std::size_t, const Buffer& input, BufferSink&) override {
    for (std::int64_t word = 0; word < get_word_count(input); ++word) {
      std::uint64_t pixels = 0;
      for (const std::size_t index : matching_.output_indices) {
        pixels |= input.columns[index].validity[word];
      }
      pixels &= input.columns[matching_.positions.lat].validity[word];
      if (pixels != 0) {
        match_word(input, word, pixels);
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override { return output_.write_rows(0, {0, 1}, output); }

 private:
  void match_word(const Buffer& input, std::int64_t word, std::uint64_t pixels) {
    const PositionColumns& positions = matching_.positions;
    const PixelWord lat(input.columns[positions.lat], word, DataType::float64);
    Interval latitudes;
    visit_set_bits(pixels, [&](int bit) { latitudes.include_value(lat.get_number(bit)); });
    const auto get_lat = [this](const Candidate& candidate) {
      return matching_.points[candidate.point].lat;
    };
    const std::span candidates(
        std::ranges::lower_bound(region_candidates_, latitudes.min - matching_.lat_radius, {},
                                 get_lat),
        std::ranges::upper_bound(region_candidates_, latitudes.max + matching_.lat_radius, {},
                                 get_lat));
    if (candidates.empty()) {
      return;
    }
    const PixelWord lon(input.columns[positions.lon], word, DataType::float64);
    const PixelWord time(input.columns[positions.time], word, DataType::float64);
    Interval longitudes;
    visit_set_bits(pixels, [&](int bit) { longitudes.include_value(lon.get_number(bit)); });
    for (const Candidate& candidate : candidates) {
      const Point& point = matching_.points[candidate.point];
      if (!do_longitudes_overlap(longitudes,
                                 {point.lon - point.lon_radius, point.lon + point.lon_radius})) {
        continue;
      }
      visit_set_bits(pixels, [&](int bit) {
        const double seconds = time.get_number(bit) - point.time;
        if (std::abs(lat.get_number(bit) - point.lat) <= matching_.lat_radius &&
            std::abs(seconds) <= matching_.tolerance_seconds) {
          offer_pixel(input, word, bit, candidate.point - points_.begin,
                      compute_distance(point, lat.get_number(bit), lon.get_number(bit)), seconds);
        }
      });
    }
  }

  /// Of pixels that are equally near in space and time, the first in stored order stays.
  void offer_pixel(const Buffer& input, std::int64_t word, int bit, std::int64_t index,
                   double distance, double seconds) {
    const std::size_t copied_count = matching_.variable_indices.size();
    const MutableColumn distances = output_.get_column(copied_count);
    const MutableColumn differences = output_.get_column(copied_count + 1);
    double& best_distance = static_cast<double*>(distances.values)[index];
    double& best_seconds = static_cast<double*>(differences.values)[index];
    if (distance > matching_.max_distance_km ||
        (get_bit(distances.validity, index) &&
         std::pair(distance, std::abs(seconds)) >=
             std::pair(best_distance, std::abs(best_seconds)))) {
      return;
    }
    best_distance = distance;
    best_seconds = seconds;
    set_bit_if(true, distances.validity, index);
    set_bit_if(true, differences.validity, index);
    for (std::size_t column = 0; column < copied_count; ++column) {
      PixelWord(input.columns[matching_.variable_indices[column]], word,
                variables_[column].column_type)
          .copy_value(bit, output_.get_column(column), index);
    }
  }

  const Matching& matching_;
  const std::vector<StreamVariable>& variables_;
  OutputBuffer output_;
  IndexRange points_;
  std::span<Candidate> candidates_;
  /// Those of the current input region.
  std::span<Candidate> region_candidates_;
};

class MatchPlan final : public FilterPlan {
 public:
  MatchPlan(Schema output_schema, Matching matching)
      : FilterPlan(std::move(output_schema)), matching_(std::move(matching)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Candidate> candidates(matching_.get_candidates(output_region.lon).size());
    matching_.sort_candidates(output_region.lon, candidates);
    std::vector<Region> regions;
    for (const Footprint* last = nullptr; const Candidate& candidate : candidates) {
      if (std::exchange(last, candidate.footprint) != candidate.footprint) {
        regions.push_back(get_footprint_region(candidate.step, *candidate.footprint));
      }
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<MatchFilter>(matching_, get_output_schema());
  }

 private:
  Matching matching_;
};

Point make_point(double time, double lat, double lon, double lat_radius) {
  // The parallel nearest to a pole is the shortest, and an arc is at most pi / 2 times its chord.
  const double farthest_lat = std::min(std::abs(lat) + lat_radius, -kSouthPole);
  const double min_cosine = compute_cosine(farthest_lat * kRadiansPerDegree);
  const double max_arc = lat_radius * (std::numbers::pi / 2);
  return {time, lat, lon,
          max_arc < min_cosine * kFullCircle / 2 ? max_arc / min_cosine : kFullCircle / 2,
          compute_cosine(lat * kRadiansPerDegree)};
}

Status find_candidates(Matching& matching) {
  const PixelScope& scope = *matching.scope;
  const std::span times =
      std::span(scope.dataset->grid.time->values).subspan(scope.steps.begin, scope.steps.size());
  // The time of a step is within a second of the start of its page.
  double max_page_seconds = 0;
  for (std::int64_t step = 0; step < scope.steps.size(); ++step) {
    max_page_seconds = std::max(max_page_seconds, scope.get_page(step).time.max - times[step]);
  }
  for (std::int32_t index = 0; index < std::ssize(matching.points); ++index) {
    const Point& point = matching.points[index];
    const PixelBox area{
        {point.time - matching.tolerance_seconds, point.time + matching.tolerance_seconds},
        {point.lat - matching.lat_radius, point.lat + matching.lat_radius},
        {point.lon - point.lon_radius, point.lon + point.lon_radius}};
    scope.visit_footprints(
        {std::ranges::lower_bound(times, area.time.min - max_page_seconds - 1) - times.begin(),
         std::ranges::upper_bound(times, area.time.max + 1) - times.begin()},
        area, [&](std::int64_t step, const Footprint& footprint) {
          matching.candidates.push_back({&footprint, static_cast<std::int32_t>(step), index});
        });
    if (matching.candidates.size() > kMaxCandidateCount) {
      return make_error(ErrorCode::invalid_argument,
                        "the positions of filter 'track' are near more than {} parts of granules; "
                        "lower 'tolerance_hours' or 'max_distance_km', or pass fewer positions",
                        kMaxCandidateCount);
    }
    reserve_planning_table(2 * sizeof(Candidate) * matching.candidates.capacity());
    poll_planning_interruption();
  }
  return {};
}

/// Sets the columns of `matching`.
Status bind_columns(Schema& schema, Matching& matching) {
  NEARCUT_ASSIGN_OR_RETURN(matching.positions, find_position_columns(schema));
  const std::vector<StreamVariable> inputs = std::exchange(schema.variables, {});
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (!matching.positions.contains(index)) {
      matching.variable_indices.push_back(index);
      if (inputs[index].is_output) {
        matching.output_indices.push_back(index);
      }
      ensure_fill_value(schema.variables.emplace_back(inputs[index]));
      widen_column(schema.variables.back());
    }
  }
  const auto add_variable = [&](const char* name, const char* long_name, const char* units) {
    schema.variables.push_back({.name = name,
                                .attributes = {{"long_name", long_name}, {"units", units}},
                                .scale = VariableScale::difference,
                                .lineage = {.operand_ids = {inputs[matching.positions.lat].id}}});
  };
  add_variable("distance", "distance of the pixel from the position", "km");
  add_variable("time_difference", "time of the pixel minus that of the position", "s");
  return {};
}

Axis make_point_axis(const MatchParameters& parameters, std::vector<double> times) {
  Axis axis{
      .name = std::string(get_axis_name(AxisKind::point)),
      .values = std::vector<double>(times.size()),
      .attributes = {{"long_name", "index of the position in the query"}},
      .auxiliary_coordinates = {
          {"time", std::move(times)},
          {"lat", parameters.lat, {{"standard_name", "latitude"}, {"units", "degrees_north"}}},
          {"lon", parameters.lon, {{"standard_name", "longitude"}, {"units", "degrees_east"}}}}};
  std::iota(axis.values.begin(), axis.values.end(), 0);
  return axis;
}

FilterPlanResult create_match_plan(const MatchParameters& parameters,
                                   const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  Matching matching{
      .scope = schema.pixel_scope,
      .tolerance_seconds = parameters.tolerance_hours * kSecondsPerHour,
      .max_distance_km = parameters.max_distance_km,
      .lat_radius =
          parameters.max_distance_km / kEarthRadiusKilometres / kRadiansPerDegree + kMarginDegrees};
  NEARCUT_RETURN_IF_ERROR(bind_columns(schema, matching));
  NEARCUT_ASSIGN_OR_RETURN(std::vector<double> times, parameters.read_times(schema.grid.calendar));
  for (std::size_t index = 0; index < times.size(); ++index) {
    NEARCUT_RETURN_IF_ERROR(check_position(parameters.lat[index], parameters.lon[index]));
    matching.points.push_back(make_point(times[index], parameters.lat[index], parameters.lon[index],
                                         matching.lat_radius));
  }
  NEARCUT_RETURN_IF_ERROR(find_candidates(matching));
  NormalForm& form = arguments.normal_form;
  form.add_list("lat", parameters.lat);
  form.add_list("lon", parameters.lon);
  form.add_list("time", times);
  form.add_list("outputs", matching.output_indices);
  form.add_values("pixels", matching.tolerance_seconds, matching.max_distance_km);
  write_time_bounds(*matching.scope, arguments.selection_form);
  set_list_axis(make_point_axis(parameters, std::move(times)), schema);
  return std::make_unique<MatchPlan>(std::move(schema), std::move(matching));
}

}  // namespace

LogicalFilter make_pixel_match_filter(MatchParameters parameters) {
  return make_logical_filter(
      {.traits = {.selects_positions = true}, .referenced_names = list_position_names()},
      std::move(parameters), create_match_plan, [](const MatchParameters&, Schema& schema) {
        Matching matching;
        return bind_columns(schema, matching);
      });
}

}  // namespace nearcut
