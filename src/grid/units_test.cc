#include "grid/units.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

TEST(UnitsTest, FindsOnlyLinearConversions) {
  const UnitConversion conversion = find_unit_conversion("kelvin", "degC").value();
  EXPECT_EQ(conversion.scale, 1);
  EXPECT_EQ(conversion.offset, -273.15);
  EXPECT_FALSE(find_unit_conversion("s", "Hz").has_value());
  EXPECT_FALSE(find_unit_conversion("m", "K").has_value());
}

TEST(UnitsTest, RefusesNestedReferenceTimes) {
  for (const char* units : {"(days since 2000-01-01) since 1970", "(s @ 5) @ 5",
                            "lg(re (s SINCE 2000-01-01))", "(Hz @ 0)after 2000-01-01"}) {
    EXPECT_FALSE(find_unit_conversion(units, "days").has_value()) << units;
    EXPECT_FALSE(are_units_equal("s", units)) << units;
  }
  EXPECT_EQ(find_unit_conversion("days since 2000-01-02", "days since 2000-01-01").value().offset,
            1);
  EXPECT_TRUE(are_units_equal("(K @ 273.15) km-1", "K/km"));
}

TEST(UnitsTest, ComparesUnitsByMeaning) {
  EXPECT_TRUE(are_units_equal("K", "Kelvin"));
  EXPECT_TRUE(are_units_equal("m/s", "m s-1"));
  EXPECT_TRUE(are_units_equal("PSU", "psu"));
  EXPECT_FALSE(are_units_equal("K", "degree_C"));
  EXPECT_FALSE(are_units_equal("mm", "Mm"));
}

TEST(UnitsTest, ReadsTemperatureSpellings) {
  for (const char* units : {"degrees Celsius", "degrees C", "Deg C", "deg. C", "degree_Celsius",
                            "DEGREES_C", "° C", "Celsius degrees", "degrees (C)", " C "}) {
    EXPECT_TRUE(are_units_equal(units, "degC")) << units;
    EXPECT_EQ(find_unit_conversion(units, "K").value().offset, 273.15) << units;
  }
  EXPECT_TRUE(are_units_equal("degrees K", "degrees Kelvin"));
  EXPECT_TRUE(are_units_equal("degrees K", "K"));
  EXPECT_TRUE(are_units_equal("degrees F", "fahrenheit"));
  EXPECT_TRUE(are_units_equal("degrees C/day", "K day-1"));
  EXPECT_TRUE(are_units_equal("degrees N", "degrees_north"));
}

TEST(UnitsTest, ReadsSalinitySpellings) {
  for (const char* units : {"1e-3", "0.001", "PSS-78", "p.s.u.", "ppt", "1"}) {
    EXPECT_TRUE(are_units_equal(units, "psu")) << units;
  }
  EXPECT_FALSE(are_units_equal("1", "1e-3"));
  EXPECT_EQ(get_comparable_units({{"units", "1"}, {"standard_name", "sea_water_salinity"}}), "psu");
  EXPECT_EQ(get_comparable_units({{"units", "1"}}), "1");
}

TEST(UnitsTest, ReadsSpellingsOfDobsonUnits) {
  EXPECT_TRUE(are_units_equal("Dobson Units", "DU"));
  EXPECT_TRUE(are_units_equal("dobsons", "DU"));
}

TEST(UnitsTest, FindsTemperatureOriginInProducts) {
  EXPECT_EQ(find_temperature_origin("(degrees C) day"), 273.15);
  EXPECT_EQ(find_temperature_origin("km2.K"), 0);
  EXPECT_EQ(find_temperature_origin("m s-1"), std::nullopt);
}

}  // namespace
}  // namespace nearcut
