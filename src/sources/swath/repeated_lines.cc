#include "sources/swath/repeated_lines.h"

#include <deque>

#include "sources/swath/cell_sample.h"
#include "sources/swath/outer_lines.h"

namespace nearcut {
namespace {

constexpr std::size_t get_opposite_edge(std::size_t edge) { return 1 - edge; }

/// Runs `searches` on a source, and calls `visit_line` for each of its lines with pixels.
Status search_source(const GranuleSeries& series, std::size_t source_index,
                     std::span<LineSearch> searches,
                     const std::function<void(const LineSummary&)>& visit_line) {
  NEARCUT_ASSIGN_OR_RETURN(const Granule granule, open_granule(series, source_index));
  PixelObserver observer{.visit_pixels = [&](std::int64_t, std::span<const LocatedPixel> pixels) {
    Interval time;
    for (const LocatedPixel& pixel : pixels) {
      time.include_value(pixel.time);
    }
    for (LineSearch& search : searches) {
      search.add_pixels(pixels, time);
    }
  }};
  const auto add_line = [&](const LineSummary& line) {
    visit_line(line);
    for (LineSearch& search : searches) {
      search.add_line(line.index, line.pixels);
    }
  };
  PageReader reader(series.dataset);
  return visit_scan_lines(granule, series.dataset.layout, kAllScanLines, reader, observer, add_line,
                          [](const GranulePage&) { return Status(); })
      .map_error(std::bind_front(add_source_path, series.sources[source_index].file));
}

void append_line(std::int64_t line_index, IndexRange& lines) {
  lines = {lines.empty() ? line_index : lines.begin, line_index + 1};
}

/// An edge line of a neighbour that a source may have.
struct NeighbourEdge {
  const GranuleIndex::Entry* entry = nullptr;
  std::size_t edge = 0;
  /// Neither granule has times of pixels.
  bool ignores_time = false;
  /// Contains the lines of the source that lie outside the neighbour's time.
  IndexRange other_lines;

  [[nodiscard]] const ScanLine& get_line() const { return entry->granule->edge_lines[edge]; }
};

std::vector<NeighbourEdge> list_neighbour_edges(
    const GranuleIdentity& granule, std::span<const GranuleIndex::Entry* const> neighbours,
    CoincidenceRule rule) {
  std::vector<NeighbourEdge> edges;
  for (const GranuleIndex::Entry* entry : neighbours) {
    const GranuleIdentity& other = *entry->granule;
    if (rule == CoincidenceRule::distinct && !may_share_origin(granule, other)) {
      continue;
    }
    for (const std::size_t edge : kGranuleEdges) {
      const ScanLine& line = other.edge_lines[edge];
      const bool ignores_time =
          has_one_time(granule) && has_one_time(other) && !is_single_pixel(line);
      // The page of the line may have been removed.
      if (is_line_within(line, entry->time) &&
          (ignores_time || is_line_within(line, granule.time))) {
        edges.push_back({entry, edge, ignores_time});
      }
    }
  }
  return edges;
}

/// Returns the time between the edge lines, which one undeclared fill value does not extend.
Interval get_inner_time(const GranuleIdentity& granule) {
  const auto& [first_line, last_line] = granule.edge_lines;
  Interval shortest{-HUGE_VAL, HUGE_VAL};
  for (const LocatedPixel& first : first_line) {
    for (const LocatedPixel& last : last_line) {
      if (std::abs(last.time - first.time) < shortest.max - shortest.min) {
        std::tie(shortest.min, shortest.max) = std::minmax(first.time, last.time);
      }
    }
  }
  return shortest;
}

bool do_footprints_overlap(const GranulePage& left, const GranulePage& right) {
  return std::ranges::any_of(left.footprints, [&](const Footprint& first) {
    return std::ranges::any_of(right.footprints, [&](const Footprint& second) {
      return first.lat.overlaps(second.lat) && first.lon.overlaps(second.lon);
    });
  });
}

/// For granules that share no end of an edge line of `neighbour`, such as cuts of one orbit by
/// different boxes.
bool may_share_inner_pixels(const GranuleIndex::Entry& source,
                            const GranuleIndex::Entry& neighbour) {
  const GranuleIdentity& granule = *source.granule;
  const GranuleIdentity& other = *neighbour.granule;
  const Interval time = get_inner_time(granule);
  const Interval other_time = get_inner_time(other);
  // Cuts of the same lines that overlap would share an end. Several lines may have the same time.
  const bool have_same_lines = std::abs(time.min - other_time.min) <= kLineTimeTolerance &&
                               std::abs(time.max - other_time.max) <= kLineTimeTolerance &&
                               (granule.line_count >= other.line_count || is_track(granule));
  if (have_same_lines || !may_share_origin(granule, other) ||
      std::min(time.max, other_time.max) - std::max(time.min, other_time.min) <=
          kLineTimeTolerance) {
    return false;
  }
  // The platform of a track may name a whole fleet.
  if (granule.platform.empty() || other.platform.empty() || is_track(granule)) {
    return count_shared_cells(granule, std::array{&other}, CellCriterion::coincident).shared_count >
           0;
  }
  return std::ranges::any_of(source.pages, [&](const GranulePage* page) {
    return std::ranges::any_of(neighbour.pages, [&](const GranulePage* other_page) {
      return page->time.overlaps(other_page->time) && do_footprints_overlap(*page, *other_page);
    });
  });
}

/// Returns whether a source, whose line `line_index` is the line of `holder` at `edge`, also has
/// the other outer lines of `holder` there. It is unknown how many of those a neighbour omits.
Result<bool> has_outer_lines(const GranuleSeries& series, std::size_t source_index,
                             std::int64_t line_index, const GranuleIdentity& holder,
                             std::size_t edge) {
  const std::size_t line_count =
      std::min(kMaxOuterLineCount, static_cast<std::size_t>(holder.line_count));
  std::deque<LineSummary> lines;
  NEARCUT_RETURN_IF_ERROR(search_source(series, source_index, {}, [&](const LineSummary& line) {
    if (edge == 0 ? line.index >= line_index && lines.size() < line_count
                  : line.index <= line_index) {
      lines.push_back(line);
    }
    if (lines.size() > line_count) {
      lines.pop_front();
    }
  }));
  OuterLines outer_lines;
  for (const LineSummary& line : lines) {
    outer_lines.add_line(line);
  }
  return lines.size() == line_count &&
         outer_lines.are_stored_in(holder, edge, line_index, /*has_equal_pixel=*/true);
}

}  // namespace

bool omits_lines(const GranuleIdentity& granule, std::size_t edge) {
  return edge == 0 ? granule.stored_lines.begin != kAllScanLines.begin
                   : granule.stored_lines.end != kAllScanLines.end;
}

bool holds_omitted_lines(const GranuleIdentity& holder, const GranuleIdentity& granule,
                         std::size_t edge) {
  if (&holder == &granule || !omits_lines(granule, edge)) {
    return false;
  }
  LineSearch search(granule.adjacent_lines[edge], has_one_time(granule));
  search.add_line(0, holder.edge_lines[get_opposite_edge(edge)]);
  return search.find_line(LineCorrection::large).has_value();
}

Result<GranuleIdentity> exclude_repeated_lines(
    const GranuleSeries& series, const GranuleIndex::Entry& source,
    std::span<const GranuleIndex::Entry* const> neighbours, CoincidenceRule rule) {
  const GranuleIdentity& granule = *source.granule;
  std::vector<NeighbourEdge> edges = list_neighbour_edges(granule, neighbours, rule);
  std::vector<LineSearch> searches;
  searches.reserve(edges.size());
  for (const NeighbourEdge& edge : edges) {
    searches.emplace_back(edge.get_line(), edge.ignores_time);
  }
  IndexRange lines;
  OuterLines outer_lines;
  const auto visit_line = [&](const LineSummary& line) {
    append_line(line.index, lines);
    outer_lines.add_line(line);
    for (NeighbourEdge& edge : edges) {
      if (!edge.ignores_time && !is_line_within(line.pixels, edge.entry->time)) {
        append_line(line.index, edge.other_lines);
      }
    }
  };
  if (!edges.empty()) {
    NEARCUT_RETURN_IF_ERROR(search_source(series, source.indices.front(), searches, visit_line));
  }
  const std::string& path = series.sources[source.indices.front()].file.path;
  GranuleIdentity result = granule;
  // For each neighbour that may share pixels, whether those are all omitted.
  std::map<const GranuleIndex::Entry*, bool> resolutions;
  for (std::size_t index = 0; index < edges.size(); ++index) {
    const NeighbourEdge& edge = edges[index];
    const GranuleIdentity& other = *edge.entry->granule;
    // The repeated lines reach from this one to the neighbour's edge.
    const ScanLine& outer_line = granule.edge_lines[get_opposite_edge(edge.edge)];
    LineCorrection correction = LineCorrection::position;
    if (compute_time_difference(outer_line, edge.get_line()) > kLineTimeTolerance) {
      correction = rule == CoincidenceRule::repeated ? LineCorrection::large
                                                     : LineCorrection::position_and_time;
    }
    const std::optional<std::int64_t> line_index = searches[index].find_line(correction);
    if (!line_index) {
      if (searches[index].has_shared_pixel()) {
        resolutions[edge.entry] = false;
      }
      continue;
    }
    const IndexRange rest = edge.edge == 0 ? IndexRange{kAllScanLines.begin, *line_index}
                                           : IndexRange{*line_index + 1, kAllScanLines.end};
    const bool has_other_time = edge.ignores_time && granule.time != other.time;
    // A geostationary instrument has the same lines at every time.
    if (has_other_time &&
        (intersect_ranges(rest, lines).empty() || rule == CoincidenceRule::distinct)) {
      continue;
    }
    if (rule == CoincidenceRule::refuse && (has_other_time || !may_share_origin(granule, other))) {
      return make_coincidence_error(path, granule, other, "scan lines");
    }
    const IndexRange remaining = intersect_ranges(result.stored_lines, rest);
    bool is_omitted = intersect_ranges(edge.other_lines, rest).size() == edge.other_lines.size() &&
                      !intersect_ranges(remaining, lines).empty();
    if (is_omitted && rule != CoincidenceRule::repeated) {
      is_omitted = outer_lines.are_stored_in(other, edge.edge, *line_index,
                                             searches[index].has_shared_pixel());
      if (!is_omitted && rule == CoincidenceRule::refuse) {
        return make_error(
            ErrorCode::invalid_argument,
            "'{}' overlaps the granule '{}', which may lack some of its pixels there: "
            "their scan lines differ, or they share over {}; pass disjoint "
            "granules, --coincident-pixels repeated to keep only the pixels of that "
            "granule in the overlap, or --coincident-pixels distinct to count all "
            "pixels of both",
            path, other.name, kMaxOuterLineCount);
      }
    }
    resolutions.try_emplace(edge.entry, true).first->second &= is_omitted;
    if (is_omitted && std::exchange(result.stored_lines, remaining) != remaining) {
      result.adjacent_lines[get_opposite_edge(edge.edge)] = edge.get_line();
    }
  }
  for (const GranuleIndex::Entry* neighbour : neighbours) {
    const auto resolution = resolutions.find(neighbour);
    if (rule != CoincidenceRule::distinct &&
        (resolution == resolutions.end() ? may_share_inner_pixels(source, *neighbour)
                                         : !resolution->second)) {
      const Calendar calendar = series.dataset.grid.calendar;
      return make_error(ErrorCode::invalid_argument,
                        "'{}' ({}) {} pixels of the granule '{}' ({}), but the two have no equal "
                        "scan lines at their ends; pass uncut or disjoint granules, "
                        "--coincident-pixels repeated if reprocessing has moved such lines, or "
                        "--coincident-pixels distinct to count all pixels of both",
                        path, format_granule_times(granule, calendar),
                        resolution == resolutions.end() ? "may repeat" : "repeats",
                        neighbour->granule->name,
                        format_granule_times(*neighbour->granule, calendar));
    }
  }
  return result;
}

Status check_shared_lines_kept(const GranuleSeries& series,
                               std::span<const std::size_t> source_indices,
                               const GranuleIndex::Entry& replaced,
                               std::span<const GranuleIndex::Entry* const> neighbours) {
  const GranuleIdentity& holder = *replaced.granule;
  for (const GranuleIndex::Entry* neighbour : neighbours) {
    for (const std::size_t edge : kGranuleEdges) {
      if (!holds_omitted_lines(holder, *neighbour->granule, edge)) {
        continue;
      }
      bool is_kept = false;
      for (const std::size_t source_index : source_indices) {
        LineSearch search(neighbour->granule->adjacent_lines[edge], has_one_time(holder));
        NEARCUT_RETURN_IF_ERROR(
            search_source(series, source_index, {&search, 1}, [](const LineSummary&) {}));
        if (const auto line_index = search.find_line(LineCorrection::position_and_time)) {
          NEARCUT_ASSIGN_OR_RETURN(
              const bool has_lines,
              has_outer_lines(series, source_index, *line_index, holder, get_opposite_edge(edge)));
          is_kept |= has_lines;
        }
      }
      if (!is_kept) {
        return make_error(
            ErrorCode::invalid_argument,
            "'{0}' may lack scan lines that the granule '{1}', which it would replace, "
            "stores for the adjacent granule '{2}'; add the file of '{2}' to this "
            "command",
            series.sources[source_indices.front()].file.path, holder.name,
            neighbour->granule->name);
      }
    }
  }
  return {};
}

}  // namespace nearcut
