#include "catalog/records/dataset_codec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/records/dataset.pb.h"
#include "catalog/records/test_support.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;

constexpr double kDay = kSecondsPerDay;

/// Loads `dataset` from pages without a correction version.
Dataset load_uncorrected_dataset(const Dataset& dataset) {
  std::vector<std::string> blobs = split_dataset_into_blobs(dataset);
  for (std::size_t index = 1; index < blobs.size(); ++index) {
    dataset_proto::TimePage page;
    page.ParseFromString(blobs[index]);
    page.clear_correction_version();
    blobs[index] = page.SerializeAsString();
  }
  return assemble_dataset_from_blobs(dataset.name, dataset.version, blobs).value();
}

TEST(DatasetCorrectionTest, AddsTheDefaultFillValueOfFloatingPointVariables) {
  Dataset dataset = make_daily_dataset(2);
  dataset.variables[0] = {.name = "depth", .stored_type = DataType::float32, .packings = {{}}};

  const Packing packing = load_uncorrected_dataset(dataset).variables[0].packings[0];

  EXPECT_TRUE(packing.is_missing_value(9.96921e36F));
}

TEST(DatasetCorrectionTest, MakesSentinelFlagsMissingInEveryUncorrectedPage) {
  Dataset dataset = make_daily_dataset(700);
  dataset.variables[0].attributes["flag_values"] = std::vector{1100.0, 1200.0};
  dataset.variables[0].packings = {{0, 0.001}, {600, 0.002}};

  const DatasetVariable variable = load_uncorrected_dataset(dataset).variables[0];

  EXPECT_THAT(variable.packings[0].missing_values, ElementsAre(1100, 1200));
  EXPECT_THAT(variable.packings[1].missing_values, ElementsAre(1100, 1200));
  EXPECT_FALSE(variable.attributes.contains("flag_values"));
  const Dataset current = parse_dataset(serialize_dataset(dataset)).value();
  EXPECT_THAT(current.variables[0].packings[0].missing_values, ElementsAre());
}

TEST(DatasetCorrectionTest, RemovesTimeNoiseAndCompletesMonths) {
  Dataset dataset = make_daily_dataset(2);
  dataset.grid.time = std::make_shared<Axis>(Axis{.name = "time",
                                                  .values = {0.03, 31 * kDay - 40e-6},
                                                  .lower_bounds = {0, 31 * kDay - 40e-6},
                                                  .upper_bounds = {30 * kDay, 58 * kDay}});

  const Axis time = *load_uncorrected_dataset(dataset).grid.time;

  EXPECT_THAT(time.values, ElementsAre(0, 31 * kDay));
  EXPECT_THAT(time.lower_bounds, ElementsAre(0, 31 * kDay));
  EXPECT_THAT(time.upper_bounds, ElementsAre(31 * kDay, 59 * kDay));
}

}  // namespace
}  // namespace nearcut
