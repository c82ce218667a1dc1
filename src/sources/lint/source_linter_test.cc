#include "sources/lint/source_linter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sources/testing/memory_source.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::StartsWith;
using enum DataType;

std::vector<double> make_ramp(double first, double last) {
  constexpr int kCount = 300;
  std::vector<double> values;
  for (int index = 0; index < kCount; ++index) {
    values.push_back(first + (last - first) * index / (kCount - 1));
  }
  return values;
}

std::vector<OpenQuestion> list_questions(std::vector<ArraySource> sources,
                                         const std::vector<OptionValue>& options = {}) {
  SourceLinter linter(make_profile(options), nullptr);
  for (ArraySource& source : sources) {
    EXPECT_TRUE(linter.check_file("a.nc", source, decode_memory_source(source, options).value()));
  }
  return linter.get_questions();
}

/// Returns the option and the result of each reading, and checks that each option ends the
/// question.
std::vector<std::string> list_readings(const std::vector<ArraySource>& sources) {
  std::vector<std::string> texts;
  for (const OpenQuestion& question : list_questions(sources)) {
    for (const Reading& reading : question.readings) {
      texts.push_back(format_options(reading.options) + ": " + reading.result);
      EXPECT_THAT(list_questions(sources, reading.options), IsEmpty()) << texts.back();
    }
  }
  return texts;
}

ArraySource make_packed_source(double first, double last) {
  return make_memory_source(
      int16, make_ramp(first, last),
      {{"scale_factor", make_reals({0.01})}, {"valid_range", make_integers({-300, 4500}, 2)}});
}

TEST(SourceLinterTest, ShowsTheNumbersOfEachReadingOfARangeFromAnotherPacking) {
  EXPECT_THAT(
      list_readings({make_packed_source(-29900, 0)}),
      ElementsAre("--valid-range v=stored: 4 valid values from -3 to 0, mean -1.5",
                  "--valid-range v=ignore: 300 valid values from -299 to 0, mean -149.5",
                  "--valid-range v=unpacked: 300 valid values from -299 to 0, mean -149.5"));
}

TEST(SourceLinterTest, AcceptsARangeThatRemovesAnOvershootOrSentinels) {
  EXPECT_THAT(list_readings({make_packed_source(-400, 4900)}), IsEmpty());
  EXPECT_THAT(list_readings({make_packed_source(9999, 9999)}), IsEmpty());
}

TEST(SourceLinterTest, SamplesALateFileWithAnotherPacking) {
  std::vector sources(9, make_packed_source(0, 4000));
  sources.push_back(make_packed_source(-20000, 5000));
  sources.back().arrays.back().attributes["scale_factor"] = make_reals({0.001});

  EXPECT_EQ(list_questions(sources).size(), 1U);
}

TEST(SourceLinterTest, AsksBeforeItUnpacksNewStepsBesideStoredOnesThatWereNot) {
  const auto append_file = [](const Packing& packing, const std::vector<OptionValue>& options) {
    ArraySource source = make_memory_source(int16, {100, 200}, {{"Slope", make_reals({0.01})}});
    Dataset dataset;
    dataset.variables.push_back(
        {.name = "v", .attributes = {{"Slope", std::vector{0.01}}}, .packings = {packing}});
    SourceLinter linter(make_profile(options), &dataset);
    EXPECT_TRUE(linter.check_file("a.nc", source, decode_memory_source(source, options).value()));
    return linter.get_questions();
  };

  const std::vector<OpenQuestion> questions = append_file({}, {});

  ASSERT_EQ(questions.size(), 1U);
  const Reading& reading = questions.front().readings.front();
  EXPECT_EQ(reading.result, "2 valid values from 100 to 200, mean 150");
  EXPECT_THAT(append_file({}, reading.options), IsEmpty());
  EXPECT_THAT(append_file({.scale = 0.01}, {}), IsEmpty());
}

TEST(SourceLinterTest, AsksAboutTheRangeOfAConvertedFloatingPointVariable) {
  EXPECT_THAT(list_readings({make_memory_source(float32, make_ramp(-2, 3),
                                                {{"valid_range", make_reals({0, 100})}})}),
              ElementsAre(StartsWith("--valid-range v=stored: 180 "),
                          StartsWith("--valid-range v=ignore: 300 ")));
}

TEST(SourceLinterTest, AsksAboutTheOffsetOfHdf4) {
  const ArraySource source = make_memory_source(int16, {13000},
                                                {{"scale_factor", make_reals({0.01})},
                                                 {"add_offset", make_reals({-15000})},
                                                 {"calibrated_nt", make_integers({5}, 4)}});

  EXPECT_THAT(list_readings({source}),
              ElementsAre(StartsWith("--attribute v:add_offset=150: 1 valid values from 280 "),
                          StartsWith("--attribute v:calibrated_nt=: 1 valid values from -14870 ")));
}

TEST(SourceLinterTest, AsksAboutAScaleThatSomeProducersDivideBy) {
  EXPECT_THAT(
      list_readings({make_memory_source(int16, {2500}, {{"SCALING_FACTOR", make_reals({100})}})}),
      ElementsAre(testing::EndsWith("mean 250000"), testing::EndsWith("mean 25"),
                  testing::EndsWith("mean 2500")));
}

TEST(SourceLinterTest, AsksAboutAnImpliedFillValueUnlessItIsATypicalSentinel) {
  const auto make_source = [](double fill_value) {
    ArraySource source = make_memory_source(int16, {fill_value, 40}, {});
    source.arrays.back().default_fill_value = fill_value;
    source.arrays.back().is_default_fill_value_implied = true;
    return source;
  };

  EXPECT_THAT(list_readings({make_source(100)}), ElementsAre(StartsWith("--fill-value v=none: 2 "),
                                                             StartsWith("--fill-value v=100: 1 ")));
  EXPECT_THAT(list_readings({make_source(-9999)}), IsEmpty());
}

TEST(SourceLinterTest, AsksAboutUnitsThatOnlySomeFilesState) {
  const ArraySource unstated = make_memory_source(float32, {300}, {});
  const auto make_source = [](const char* units) {
    return make_memory_source(float32, {27}, {{"units", {units}}});
  };

  EXPECT_THAT(list_readings({unstated, make_source("degC")}),
              ElementsAre(StartsWith("--units v=")));
  EXPECT_THAT(list_readings({make_source("degC"), unstated}),
              ElementsAre(StartsWith("--units v=")));
  EXPECT_THAT(list_readings({unstated, make_source("1")}), IsEmpty());
}

TEST(SourceLinterTest, AsksAboutATimeFarOutsideItsBounds) {
  const auto make_source = [](double day) {
    ArraySource source = make_memory_source(float32, {1}, {});
    set_bounded_time(day, {0, 1}, source);
    return source;
  };

  EXPECT_THAT(list_readings({make_source(1.5)}),
              ElementsAre(StartsWith("--attribute time:bounds=: step 0 is at 1970-01-02T12"),
                          StartsWith("--step-period bounds: it lasts from 1970-01-01")));
  EXPECT_THAT(list_readings({make_source(1.05)}), IsEmpty());
}

TEST(SourceLinterTest, AsksAboutDroppedCellsButNotAboutAStretchedGrid) {
  const auto make_source = [](const std::vector<double>& longitudes) {
    ArraySource source = make_memory_source(float32, longitudes, {});
    source.arrays[kMemoryLonIndex] = make_coordinate("lon", longitudes, "degrees_east");
    return source;
  };

  EXPECT_THAT(list_readings({make_source({0, 1, 2, 10, 11})}),
              ElementsAre("--cell-edges lon=spacing: the cells cover 5 degrees",
                          "--cell-edges lon=midpoints: the cells cover 12 degrees"));
  EXPECT_THAT(list_readings({make_source({0, 0.25, 0.5, 1.5, 2.5, 3.5})}), IsEmpty());
  EXPECT_THAT(list_readings({make_source({0, 1, 3, 7, 15})}), IsEmpty());
}

}  // namespace
}  // namespace nearcut
