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

TEST(DatasetMeaningTest, KeepsTheStoredMeaningWhateverTheNamesSuggest) {
  Dataset dataset = make_daily_dataset(2);
  dataset.variables[0].name = "sst_anomaly";
  dataset.variables[0].kind = VariableKind::direction;
  dataset.variables[0].scale = VariableScale::absolute;
  dataset.source_profile = "time_pattern = 'none'";
  dataset.quality_variable_name = "sst_anomaly";

  const Dataset parsed = parse_dataset(serialize_dataset(dataset)).value();

  EXPECT_EQ(parsed.variables[0].kind, VariableKind::direction);
  EXPECT_EQ(parsed.variables[0].scale, VariableScale::absolute);
  EXPECT_EQ(parsed.source_profile, dataset.source_profile);
  EXPECT_EQ(parsed.quality_variable_name, "sst_anomaly");
}

TEST(DatasetMeaningTest, InfersTheMeaningOfAHeaderOfFormatVersion2) {
  const auto load_variable = [](std::string name, bool is_flag, Attributes attributes) {
    Dataset dataset = make_daily_dataset(2);
    dataset.variables[0] = {std::move(name), DataType::int16, is_flag, std::move(attributes), {{}}};
    std::vector<std::string> blobs = split_dataset_into_blobs(dataset);
    dataset_proto::Header header;
    header.ParseFromString(blobs[0]);
    header.set_format_version(2);
    blobs[0] = header.SerializeAsString();
    return assemble_dataset_from_blobs(dataset.name, dataset.version, blobs).value().variables[0];
  };

  EXPECT_EQ(load_variable("v", false, {{"units", "K"}}).scale, VariableScale::absolute);
  EXPECT_EQ(load_variable("sses_bias", false, {{"units", "K"}}).scale, VariableScale::difference);
  EXPECT_EQ(load_variable("qual_sst", true, {}).kind, VariableKind::flag);
  EXPECT_EQ(load_variable("d", false, {{"standard_name", "wind_from_direction"}}).kind,
            VariableKind::direction);
}

}  // namespace
}  // namespace nearcut
