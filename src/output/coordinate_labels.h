#pragma once

#include <optional>
#include <string>
#include <vector>

#include "result/description.h"

namespace nearcut {

/// A coordinate whose values are texts; see grid/region_labels.h.
struct LabelledCoordinate {
  /// Lacks the attribute that lists the labels.
  ResultVariable variable;
  /// UTF-8, one for each value of the coordinate.
  std::vector<std::string> labels;
};

/// Returns nothing unless `coordinate` has a label for each of its values.
[[nodiscard]] std::optional<LabelledCoordinate> find_labels(const ResultCoordinate& coordinate);

/// The values of a NumPy array of the type "<U" + `width`.
struct FixedWidthTexts {
  std::size_t width = 1;
  std::u32string characters;
};

/// Requires valid UTF-8.
[[nodiscard]] FixedWidthTexts pad_texts(const std::vector<std::string>& texts);

}  // namespace nearcut
