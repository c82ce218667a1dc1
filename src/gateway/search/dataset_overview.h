#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "grid/dataset.h"
#include "grid/geometry/extent.h"

namespace nearcut {

/// What a search compares and shows of a dataset version.
struct DatasetOverview {
  std::string title;
  /// The names, titles and keywords of the dataset and its variables, in lower case.
  std::string searched_text;
  /// The first and the last date. Empty for a dataset without dates.
  std::vector<std::string> dates;
  /// With the steps' bounds. It has the same dates in the proleptic Gregorian calendar.
  TimePeriod period;
  /// Empty for a dataset without positions.
  GeographicExtent extent;
  /// The mean distance of the rows of a latitude-longitude grid.
  std::optional<double> resolution_degrees;

  [[nodiscard]] std::size_t estimate_bytes() const;
};

struct SearchCriteria {
  /// In lower case. Each must occur in DatasetOverview::searched_text.
  std::vector<std::string> words;
  /// In the proleptic Gregorian calendar.
  std::optional<TimePeriod> period;
  std::optional<GeographicExtent> extent;
};

/// Returns an empty extent for a dataset without positions.
[[nodiscard]] GeographicExtent find_dataset_extent(const Dataset& dataset);

[[nodiscard]] DatasetOverview create_overview(const Dataset& dataset);

[[nodiscard]] bool matches_criteria(const DatasetOverview& overview,
                                    const SearchCriteria& criteria);

[[nodiscard]] Json convert_overview_to_json(const DatasetOverview& overview);

}  // namespace nearcut
