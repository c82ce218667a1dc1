#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// Returns the letters and digits of `heading`, in lower case.
[[nodiscard]] std::string normalize_heading(std::string_view heading);

/// The further columns of a position file that change its positions or times, such as a hemisphere
/// or a time zone. Each is applied or refused.
class PositionModifiers {
 public:
  using Fields = std::vector<std::string>;

  /// `columns` maps "lat", "lon", "date" and "time" to indices into `headings`. Returns
  /// ErrorCode::invalid_argument for a column of minutes or seconds.
  [[nodiscard]] static Result<PositionModifiers> create(
      const Fields& headings, const std::map<std::string, std::size_t>& columns);

  /// Returns `degrees` of the axis `key`, "lat" or "lon", with the sign of the row's hemisphere.
  [[nodiscard]] Result<double> apply_hemisphere(const std::string& key, double degrees,
                                                const Fields& row);

  /// Returns `time_text` with the UTC offset of the row.
  [[nodiscard]] Result<std::string> apply_time_zone(const std::string& time_text,
                                                    const Fields& row) const;

  /// Call it after the last row. Refuses a column of another name that holds only hemispheres.
  [[nodiscard]] Status check_unnamed_hemispheres() const;

 private:
  struct LetterHistory {
    bool has_other_text = false;
    /// True if its letter would have changed a sign.
    bool has_effect = false;
  };

  Fields headings_;
  /// The columns that the file's parser and the members below do not read.
  std::vector<std::size_t> other_indices_;
  std::map<std::string, std::size_t> hemisphere_indices_;
  std::optional<std::size_t> zone_index_;
  bool is_time_in_utc_ = false;
  /// By axis and column.
  std::map<std::pair<std::string, std::size_t>, LetterHistory> histories_;
};

}  // namespace nearcut
