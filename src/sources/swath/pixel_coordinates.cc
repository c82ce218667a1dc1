#include "sources/swath/pixel_coordinates.h"

#include <algorithm>

#include "base/text.h"
#include "sources/array/source_group.h"
#include "sources/cf/dimensions.h"

namespace nearcut {
namespace {

bool has_role(const SourceArray& array, const char* standard_name) {
  const SourceArray model{.attributes = {{"standard_name", {standard_name}}}, .group_paths = {""}};
  return array.chunk_reader && have_same_axis_role(array, model);
}

/// Orders arrays of one role: those that variables list as coordinates, then usual names.
std::pair<std::int64_t, bool> rank_coordinate(const ArraySource& source, const SourceArray& array) {
  constexpr std::string_view kUsualNames[] = {"lat", "latitude", "lon", "longitude", "time"};
  const std::int64_t reference_count =
      std::ranges::count_if(source.arrays, [&](const SourceArray& variable) {
        return std::ranges::count(list_referenced_arrays(source, variable, "coordinates"), &array) >
               0;
      });
  return {reference_count, std::ranges::count(kUsualNames, to_lower_case(array.local_name)) > 0};
}

/// Returns the greatest array by `get_rank` among those for which `is_candidate` holds, or nullptr.
const SourceArray* find_best_array(const ArraySource& source, const auto& is_candidate,
                                   const auto& get_rank) {
  const SourceArray* best = nullptr;
  for (const SourceArray& array : source.arrays) {
    if (is_candidate(array) && (best == nullptr || get_rank(array) > get_rank(*best))) {
      best = &array;
    }
  }
  return best;
}

/// Returns the positions whose latitude is `lat`, if it has a longitude.
std::optional<PixelCoordinates> find_pair(const ArraySource& source, const SourceArray& lat) {
  PixelCoordinates pair{.lat = &lat, .dimensions = list_varying_dimensions(lat)};
  if (pair.dimensions.empty() || pair.dimensions.size() > 2 || !has_role(lat, "latitude")) {
    return std::nullopt;
  }
  pair.lon = find_best_array(
      source,
      [&](const SourceArray& lon) {
        return has_value_per_pixel(lon, pair) && has_role(lon, "longitude");
      },
      [&](const SourceArray& lon) {
        return std::pair(compute_group_proximity(lon, lat), rank_coordinate(source, lon));
      });
  return pair.lon != nullptr ? std::optional(pair) : std::nullopt;
}

void find_times(const ArraySource& source, PixelCoordinates& coordinates) {
  coordinates.time = find_best_array(
      source,
      [&](const SourceArray& array) {
        return array.chunk_reader && has_dates(array) && is_along_pixels(array, coordinates);
      },
      [&](const SourceArray& array) {
        const std::size_t dimension_count = list_varying_dimensions(array).size();
        return std::tuple(dimension_count > 0,
                          get_attribute_text(array.attributes, "standard_name") == "time",
                          dimension_count, rank_coordinate(source, array));
      });
  if (coordinates.time == nullptr || count_elements(coordinates.time->shape) == 1) {
    coordinates.time_offset = find_best_array(
        source,
        [&](const SourceArray& array) {
          return array.chunk_reader && !has_dates(array) && is_along_pixels(array, coordinates) &&
                 split_name_into_words(array.local_name).ends_with(" dtime ");
        },
        [](const SourceArray& array) { return array.local_name == "sst_dtime"; });
  }
}

}  // namespace

bool has_dates(const SourceArray& array) {
  return to_lower_case(get_attribute_text(array.attributes, "units")).find(" since ") !=
         std::string::npos;
}

std::vector<std::string> list_varying_dimensions(const SourceArray& array) {
  std::vector<std::string> names;
  for (std::size_t index = 0; index < array.dimensions.size(); ++index) {
    if (array.shape[index] != 1) {
      names.push_back(array.dimensions[index]);
    }
  }
  return names;
}

bool is_along_pixels(const SourceArray& array, const PixelCoordinates& coordinates) {
  const SourceArray& lat = *coordinates.lat;
  for (std::size_t index = 0; index < array.dimensions.size(); ++index) {
    const std::string& name = array.dimensions[index];
    const auto match = std::ranges::find(lat.dimensions, name);
    const bool has_same_size = match != lat.dimensions.end() &&
                               lat.shape[match - lat.dimensions.begin()] == array.shape[index] &&
                               std::ranges::count(array.dimensions, name) == 1;
    if (array.shape[index] != 1 && !has_same_size) {
      return false;
    }
  }
  return true;
}

bool has_value_per_pixel(const SourceArray& array, const PixelCoordinates& coordinates) {
  return is_along_pixels(array, coordinates) &&
         list_varying_dimensions(array).size() == coordinates.dimensions.size();
}

std::optional<PixelCoordinates> find_pixel_coordinates(
    const ArraySource& source, const std::vector<std::string>& variable_names) {
  std::optional<PixelCoordinates> best;
  std::tuple<std::int64_t, std::int64_t, std::pair<std::int64_t, bool>> best_rank;
  for (const SourceArray& lat : source.arrays) {
    const std::optional<PixelCoordinates> pair = find_pair(source, lat);
    if (!pair) {
      continue;
    }
    decltype(best_rank) rank{0, 0, rank_coordinate(source, lat)};
    for (const SourceArray& array : source.arrays) {
      if (has_value_per_pixel(array, *pair)) {
        std::get<0>(rank) += find_name(variable_names, array.name) ? 1 : 0;
        ++std::get<1>(rank);
      }
    }
    if (!best || rank > best_rank) {
      best = pair;
      best_rank = rank;
    }
  }
  if (best) {
    find_times(source, *best);
  }
  return best;
}

bool has_geographic_axes(const ArraySource& source, const PixelCoordinates& coordinates) {
  const auto has_axis = [&](const char* standard_name, const std::string& dimension) {
    return std::ranges::any_of(source.arrays, [&](const SourceArray& array) {
      return array.name == dimension && array.dimensions == std::vector{dimension} &&
             has_role(array, standard_name);
    });
  };
  return std::ranges::any_of(coordinates.dimensions, [&](const std::string& dimension) {
    return has_axis("latitude", dimension) || has_axis("longitude", dimension);
  });
}

}  // namespace nearcut
