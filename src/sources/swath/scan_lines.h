#pragma once

#include <functional>
#include <optional>

#include "sources/swath/page_reader.h"

// Reads the scan lines of a granule, and finds a line of another granule among them.

namespace nearcut {

/// Two files may round the time of one scan line to different seconds.
inline constexpr double kLineTimeTolerance = 1.001;

struct LineSummary {
  std::int64_t index = 0;
  ScanLine pixels;
  std::int64_t pixel_count = 0;
  /// The sum of the bit patterns of all latitudes.
  std::uint64_t lat_checksum = 0;
};

/// Opens the pages of `granule` in order. Calls `visit_line` for those of `lines` that have pixels,
/// in order, and `visit_page` for each page with pixels while `reader` has it open.
[[nodiscard]] Status visit_scan_lines(const Granule& granule, const SegmentLayout& layout,
                                      IndexRange lines, PageReader& reader, PixelObserver& observer,
                                      const std::function<void(const LineSummary&)>& visit_line,
                                      const std::function<Status(GranulePage)>& visit_page);

[[nodiscard]] inline bool is_single_pixel(const ScanLine& line) {
  return line.front() == line.back();
}

/// Returns whether `time` contains a pixel of `line`, within kLineTimeTolerance.
[[nodiscard]] bool is_line_within(const ScanLine& line, const Interval& time);

/// Returns the smaller time difference of the two ends, since one may have an undeclared fill
/// value.
[[nodiscard]] double compute_time_difference(const ScanLine& left, const ScanLine& right);

/// How a scan line may differ between two files, if its ends have moved.
enum class LineCorrection : std::uint8_t {
  /// By under half of the spacing of the lines.
  position,
  /// Also by kLineTimeTolerance.
  position_and_time,
  /// Also by several lines.
  large,
};

/// Searches the scan lines of a granule for `target`, a line of another granule.
class LineSearch {
 public:
  /// With `ignores_time`, only equal positions match.
  LineSearch(const ScanLine& target, bool ignores_time)
      : target_(target), ignores_time_(ignores_time) {}

  /// `time` contains the times of `pixels`.
  void add_pixels(std::span<const LocatedPixel> pixels, const Interval& time);
  /// The lines must be added in order.
  void add_line(std::int64_t line_index, const ScanLine& line);

  /// Returns the index of the line that is `target`, perhaps with corrected positions.
  [[nodiscard]] std::optional<std::int64_t> find_line(LineCorrection correction) const;

  /// Returns whether a pixel has the position and the time of a pixel of `target`.
  [[nodiscard]] bool has_shared_pixel() const { return has_shared_pixel_; }

 private:
  struct Separation {
    double degrees = 0;
    double seconds = 0;
  };
  struct Candidate {
    std::int64_t line_index = 0;
    /// To `target_`, and to the nearer adjacent line.
    Separation offset;
    Separation spacing{HUGE_VAL, HUGE_VAL};
    /// The middle pixel also depends on which others have a position.
    bool has_equal_ends = false;
  };

  ScanLine target_;
  bool ignores_time_;
  bool has_shared_pixel_ = false;
  std::optional<Candidate> best_;
  std::optional<ScanLine> previous_line_;
  bool is_previous_line_best_ = false;
};

}  // namespace nearcut
