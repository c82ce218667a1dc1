#pragma once

#include <gtest/gtest.h>

#include <cstring>
#include <numeric>

#include "sources/cf/cf_file.h"
#include "sources/profile/open_question.h"
#include "sources/profile/profile_options.h"

// Sources in memory, for tests.

namespace nearcut {

/// Indices into the arrays of make_memory_source().
inline constexpr std::size_t kMemoryTimeIndex = 0;
inline constexpr std::size_t kMemoryLatIndex = 1;
inline constexpr std::size_t kMemoryLonIndex = 2;

inline SourceAttribute make_reals(std::vector<ExactNumber> numbers) {
  return {.numbers = std::move(numbers), .is_floating_point = true, .element_bytes = 8};
}

inline SourceAttribute make_integers(std::vector<ExactNumber> numbers, std::size_t element_bytes) {
  return {.numbers = std::move(numbers), .element_bytes = element_bytes};
}

/// Returns an array of one chunk.
inline SourceArray make_memory_array(const std::string& name, std::vector<std::string> dimensions,
                                     const ArrayIndices& shape, DataType type,
                                     const std::vector<double>& values,
                                     SourceAttributes attributes) {
  const auto read_chunk = [=](const ArrayIndices&, SourceChunk& chunk) {
    visit_data_type(type, [&]<typename T>(T) {
      const std::vector<T> stored(values.begin(), values.end());
      const MutableByteSpan bytes = chunk.fill_elements({type, std::ssize(values)}, 0);
      std::memcpy(bytes.data(), stored.data(), bytes.size());
    });
    return Status();
  };
  return {.name = name,
          .dimensions = std::move(dimensions),
          .shape = shape,
          .chunk_shape = shape,
          .type = type,
          .attributes = std::move(attributes),
          .chunk_reader = SourceChunkReader(read_chunk),
          .local_name = name};
}

inline SourceArray make_coordinate(const std::string& name, const std::vector<double>& values,
                                   const char* units) {
  return make_memory_array(name, {name}, {std::ssize(values)}, DataType::float64, values,
                           {{"units", {units}}});
}

/// The last array is the field `v`, which has `values` along the longitudes 0, 1, 2 and so on.
inline ArraySource make_memory_source(DataType type, const std::vector<double>& values,
                                      SourceAttributes attributes) {
  std::vector<double> longitudes(values.size());
  std::iota(longitudes.begin(), longitudes.end(), 0);
  return {.arrays = {make_coordinate("time", {0}, "days since 1970-01-01"),
                     make_coordinate("lat", {0}, "degrees_north"),
                     make_coordinate("lon", longitudes, "degrees_east"),
                     make_memory_array("v", {"time", "lat", "lon"}, {1, 1, std::ssize(values)},
                                       type, values, std::move(attributes))}};
}

inline void set_bounded_time(double day, const std::vector<double>& bounds, ArraySource& source) {
  SourceArray& time = source.arrays[kMemoryTimeIndex];
  time = make_coordinate("time", {day}, "days since 1970-01-01");
  time.attributes["bounds"].text = "edges";
  source.arrays.push_back(
      make_memory_array("edges", {"time", "side"}, {1, 2}, DataType::float64, bounds, {}));
}

inline SourceProfile make_profile(const std::vector<OptionValue>& options) {
  SourceProfile profile;
  for (const auto& [name, value] : options) {
    EXPECT_TRUE(apply_profile_option(name, value, profile)) << name << " " << value;
  }
  return merge_source_profiles({}, profile);
}

inline Result<CfFile> decode_memory_source(ArraySource& source,
                                           const std::vector<OptionValue>& options = {}) {
  return decode_cf_file(source, "a.nc", {make_profile(options)});
}

}  // namespace nearcut
