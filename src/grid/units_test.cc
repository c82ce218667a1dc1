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

TEST(UnitsTest, ComparesUnitsByMeaning) {
  EXPECT_TRUE(are_units_equal("K", "Kelvin"));
  EXPECT_TRUE(are_units_equal("m/s", "m s-1"));
  EXPECT_TRUE(are_units_equal("PSU", "psu"));
  EXPECT_FALSE(are_units_equal("K", "degree_C"));
  EXPECT_FALSE(are_units_equal("mm", "Mm"));
}

}  // namespace
}  // namespace nearcut
