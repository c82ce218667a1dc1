#pragma once

#include <string>
#include <vector>

namespace nearcut {

/// Columns of the user's file of positions, which a CSV output has after its own.
struct PointColumns {
  std::vector<std::string> headings;
  /// For each position, the result of format_csv_fields(). Empty if there are no columns.
  std::vector<std::string> rows;

  bool operator==(const PointColumns&) const = default;
};

}  // namespace nearcut
