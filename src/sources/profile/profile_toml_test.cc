#include "sources/profile/profile_toml.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sources/testing/memory_source.h"

namespace nearcut {
namespace {

using ::testing::HasSubstr;

TEST(ProfileTomlTest, RestoresEveryFieldThatAnOptionSets) {
  SourceProfile profile = make_profile({{"--valid-range", "ignore"},
                                        {"--valid-range", "pm2.5=:0.1"},
                                        {"--fill-value", "a=999999999999999999,-9999.9,1e20"},
                                        {"--fill-value", "b=none"},
                                        {"--units", "a=°C"},
                                        {"--attribute", "a:long name=\"x\"\\\n\x7f y"},
                                        {"--attribute", ":history="},
                                        {"--rename", "old name=b"},
                                        {"--standard-name", "b="},
                                        {"--time-pattern", "sst_%d%m%Y"},
                                        {"--step-period", "month"},
                                        {"--cell-edges", "lat=spacing,lon=bounds"}});
  profile.variables["a"].replaced_attributes = {{"units", {"K", "1"}}, {"_FillValue", {}}};

  EXPECT_EQ(parse_source_profile(format_stored_profile(profile), "the profile").value(), profile);
}

TEST(ProfileTomlTest, ReadsNumbersWhereAnOptionHasText) {
  const SourceProfile profile = parse_source_profile(R"(
      [variables.v]
      kind = "Direction"
      units = "degrees"
      valid_range = [0, 360.0]
      fill_values = -999
      attributes = { scale_factor = 0.1, flag_values = [1, 2] })",
                                                     "the profile")
                                    .value();

  EXPECT_EQ(profile, make_profile({{"--kind", "v=direction"},
                                   {"--units", "v=degrees"},
                                   {"--valid-range", "v=0:360"},
                                   {"--fill-value", "v=-999"},
                                   {"--attribute", "v:scale_factor=0.1"},
                                   {"--attribute", "v:flag_values=1 2"}}));
}

TEST(ProfileTomlTest, NamesTheCauseOfAnError) {
  for (const auto& [text, cause] : {std::pair("step_periods = 'day'", "step_periods"),
                                    {"step_period = 'week'", "week"},
                                    {"cell_edges.depth = 'bounds'", "cell_edges.depth"},
                                    {"variables = 3", "expected a table"},
                                    {"variables.v = 3", "variable 'v'"},
                                    {"variables.v.scale = 0.01", "scale"},
                                    {"variables.v.valid_range = [5, 1]", "valid_range"},
                                    {"variables.v.fill_values = ['a']", "fill_values"},
                                    {"\n[variables", "line 2"}}) {
    const Result<SourceProfile> profile = parse_source_profile(text, "the profile");

    ASSERT_FALSE(profile) << text;
    EXPECT_THAT(profile.error().message, HasSubstr(cause));
  }
}

TEST(SourceProfileTest, ALaterOptionWinsUnderEitherNameOfARenamedVariable) {
  const SourceProfile stored = make_profile({{"--rename", "z=a"}, {"--units", "z=K"}});

  for (const char* option : {"a=degC", "z=degC"}) {
    const SourceProfile merged = merge_source_profiles(stored, make_profile({{"--units", option}}));

    EXPECT_EQ(get_variable_profile(merged, "a").attributes.at("units"), "degC");
  }
}

}  // namespace
}  // namespace nearcut
