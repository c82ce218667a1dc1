#include "sources/cf/cf_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sources/cf/meaning_proposal.h"
#include "sources/testing/memory_source.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using enum DataType;

constexpr double kDay = kSecondsPerDay;

/// Fails if decoding reads a value of the field.
DatasetVariable decode_attributes(DataType type, SourceAttributes attributes,
                                  const std::vector<OptionValue>& options = {}) {
  ArraySource source = make_memory_source(type, {0}, std::move(attributes));
  source.arrays.back().chunk_reader = SourceChunkReader([](const ArrayIndices&, SourceChunk&) {
    ADD_FAILURE() << "decoding has read a value";
    return Status();
  });
  return decode_memory_source(source, options).value().variables.front().metadata;
}

TEST(CfDecodingTest, AppliesTheCfAttributesInStoredUnits) {
  const Packing packing =
      decode_attributes(int16, {{"scale_factor", make_reals({0.01})},
                                {"add_offset", make_reals({273.15})},
                                {"_FillValue", make_integers({-32768}, 2)},
                                {"valid_range", make_integers({-300, 4500}, 2)}})
          .packings.front();

  EXPECT_THAT(std::tie(packing.scale, packing.offset), testing::FieldsAre(0.01, 273.15));
  EXPECT_THAT(packing.missing_values, ElementsAre(-32768));
  EXPECT_THAT(std::tie(packing.valid_min, packing.valid_max), testing::FieldsAre(-300, 4500));
}

TEST(CfDecodingTest, TheProfileChoosesTheUnitsOfTheRange) {
  const auto decode_maximum = [](const char* choice) {
    return decode_attributes(
               int16, {{"scale_factor", make_reals({0.5})}, {"valid_max", make_reals({100})}},
               {{"--valid-range", choice}})
        .packings.front()
        .valid_max;
  };

  EXPECT_EQ(decode_maximum("stored"), 100);
  EXPECT_EQ(decode_maximum("v=unpacked"), 200);
  EXPECT_EQ(decode_maximum("v=:30"), 60);
  EXPECT_EQ(decode_maximum("v=ignore"), HUGE_VAL);
}

TEST(CfDecodingTest, SynonymsOfMissingValueAreMissing) {
  for (const char* name : {"nodata", "NoData_Value", "nodatavals", "FillValue", "MissingValue"}) {
    const DatasetVariable variable = decode_attributes(int16, {{name, make_integers({-999}, 2)}});

    EXPECT_TRUE(variable.packings.front().is_missing_value(-999)) << name;
    EXPECT_FALSE(variable.attributes.contains(name));
  }
}

TEST(CfDecodingTest, SynonymsOfThePackingApplyToIntegers) {
  for (const auto& [scale, offset] : {std::pair("scales", "offsets"), {"Slope", "Intercept"}}) {
    const DatasetVariable variable =
        decode_attributes(int16, {{scale, make_reals({0.01})}, {offset, make_reals({273})}});

    EXPECT_EQ(variable.packings.front().scale, 0.01);
    EXPECT_EQ(variable.packings.front().offset, 273);
    EXPECT_FALSE(variable.is_flag || variable.attributes.contains(scale));
  }
}

TEST(CfDecodingTest, AWiderIntegerRangeDeclaresUnsignedBytes) {
  for (const double scale : {0.8, 2.0}) {
    EXPECT_EQ(decode_attributes(int8, {{"scale_factor", make_reals({scale})},
                                       {"valid_range", make_integers({0, 250}, 4)}})
                  .stored_type,
              uint8);
  }
}

TEST(CfDecodingTest, FlagsOfAQuantityAreMissingButCategoriesAreNot) {
  const auto is_missing = [](DataType type, SourceAttributes attributes, double flag) {
    return decode_attributes(type, std::move(attributes)).packings.front().is_missing_value(flag);
  };

  EXPECT_TRUE(is_missing(uint8, {{"units", {"%"}}, {"flag_values", make_integers({254}, 1)}}, 254));
  EXPECT_TRUE(is_missing(float32, {{"flag_values", make_reals({-2, -1})}}, -2));
  EXPECT_FALSE(is_missing(float32, {{"flag_values", make_integers({0, 1, 2}, 1)}}, 2));
  EXPECT_FALSE(is_missing(float32, {{"flag_values", make_integers({10, 20}, 1)}}, 20));
}

TEST(CfDecodingTest, FillValueAttributeSupersedesThatOfTheFormat) {
  ArraySource source = make_memory_source(float32, {100}, {{"_FillValue", make_reals({-9999})}});
  source.arrays.back().default_fill_value = 100;
  source.arrays.back().is_default_fill_value_implied = true;

  const CfFile file = decode_memory_source(source).value();

  EXPECT_FALSE(file.variables.front().metadata.packings.front().is_missing_value(100));
}

TEST(CfDecodingTest, ReadsEverySpellingOfWesternLongitudes) {
  for (const char* units : {"degreesW", "degree_W", "degrees west", "degW"}) {
    ArraySource source = make_memory_source(float32, {0, 0}, {});
    source.arrays[kMemoryLonIndex].attributes["units"].text = units;

    EXPECT_THAT(decode_memory_source(source)->axes.lon.axis.values, ElementsAre(-1, 0)) << units;
  }
}

TEST(CfDecodingTest, ReadsEverySpellingOfAnEpochAndNumericDates) {
  for (const auto& [units, value] : {std::pair("days after 1970-01-01", 3),
                                     {"days from 1970-01-01", 3},
                                     {"days @ 1970-01-01", 3},
                                     {"1", 19700104}}) {
    ArraySource source = make_memory_source(float32, {0}, {});
    source.arrays[kMemoryTimeIndex] = make_coordinate("time", {static_cast<double>(value)}, units);

    EXPECT_THAT(decode_memory_source(source)->axes.time.axis.values, ElementsAre(3 * kDay))
        << units;
  }
}

TEST(CfDecodingTest, AGeographicGridMappingIdentifiesBareCoordinates) {
  ArraySource source = make_memory_source(float32, {0}, {{"grid_mapping", {"crs"}}});
  source.arrays[kMemoryLatIndex] = make_coordinate("y", {10}, "");
  source.arrays[kMemoryLonIndex] = make_coordinate("x", {20}, "");
  source.arrays.back().dimensions = {"time", "y", "x"};
  source.arrays.push_back(make_memory_array("crs", {}, {}, int32, {0},
                                            {{"grid_mapping_name", {"latitude_longitude"}}}));
  ArraySource shifted = source;
  shifted.arrays.back().attributes["longitude_of_prime_meridian"] = make_reals({2.337});

  EXPECT_THAT(decode_memory_source(source)->axes.lat.axis.values, ElementsAre(10));
  EXPECT_THAT(decode_memory_source(shifted).error().message, HasSubstr("meridian 2.337"));
}

TEST(CfDecodingTest, TheStepPeriodBecomesTheBounds) {
  const auto decode_bounds = [](double day, const std::vector<double>& bounds, const char* period) {
    ArraySource source = make_memory_source(float32, {0}, {});
    set_bounded_time(day, bounds, source);
    const Axis time = decode_memory_source(source, {{"--step-period", period}})->axes.time.axis;
    return std::pair(time.lower_bounds.front() / kDay, time.upper_bounds.front() / kDay);
  };

  EXPECT_EQ(decode_bounds(1.375, {1, 1.75}, "day"), std::pair(1.0, 2.0));
  EXPECT_EQ(decode_bounds(1.375, {1, 1.75}, "bounds"), std::pair(1.0, 1.75));
  EXPECT_EQ(decode_bounds(31, {0, 31}, "month"), std::pair(0.0, 31.0));
}

DatasetVariable propose_meaning(std::string name, Attributes attributes, double value) {
  DatasetVariable variable{std::move(name), float32, false, std::move(attributes), {{}}};
  propose_variable_meaning(variable, std::pair(value, value));
  return variable;
}

TEST(MeaningProposalTest, ATemperatureIsAbsoluteOnlyIfSomethingStatesIt) {
  using enum VariableScale;
  const std::tuple<const char*, const char*, const char*, double, VariableScale> cases[] = {
      {"v", "Daily maximum air temperature at 2 m", "degC", 3, absolute},
      {"sst", "", "degC", 3, absolute},
      {"v", "", "degC", 20, absolute},
      {"v", "retrieval", "K", 300, absolute},
      {"v", "SST anomaly", "K", 2, difference},
      {"v", "diurnal warming", "K", 2, unknown},
      {"v", "temperature rise", "degC", 20, unknown},
      {"v", "increase of temperature", "degC", 2, unknown},
      {"v", "", "degC", 2, unknown},
      {"sst", "sea surface temperature", "K", -0.5, unknown}};
  for (const auto& [name, long_name, units, value, expected] : cases) {
    EXPECT_EQ(propose_meaning(name, {{"long_name", long_name}, {"units", units}}, value).scale,
              expected)
        << name << ", " << long_name << ", " << value;
  }
}

TEST(MeaningProposalTest, CelsiusValuesAroundZeroMayBeAnAnomalyUnderItsFormerName) {
  const auto propose_scale = [](double minimum, double maximum) {
    DatasetVariable variable{"sst", float32, false, {{"units", "degC"}}, {{}}};
    propose_variable_meaning(variable, std::pair(minimum, maximum));
    return variable.scale;
  };

  EXPECT_EQ(propose_scale(-4, 5), VariableScale::unknown);
  EXPECT_EQ(propose_scale(-1.8, 8), VariableScale::absolute);
  EXPECT_EQ(propose_scale(-45, 40), VariableScale::absolute);
}

TEST(MeaningProposalTest, AnAngleIsADirectionIfItsNameStatesOne) {
  const auto is_direction = [](const char* name, const char* units) {
    return propose_meaning(name, {{"units", units}}, 10).kind == VariableKind::direction;
  };

  EXPECT_TRUE(is_direction("wind_direction", "degrees"));
  EXPECT_TRUE(is_direction("wdir", "degrees_true"));
  EXPECT_TRUE(is_direction("mwd", "Degree true"));
  EXPECT_FALSE(is_direction("direction_spread", "degrees"));
  EXPECT_FALSE(is_direction("slope", "degrees"));
  EXPECT_FALSE(is_direction("nadir_angle", "degrees"));
  EXPECT_FALSE(is_direction("sw_dir", "W m-2"));
}

}  // namespace
}  // namespace nearcut
