#include "grid/version_identity.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

TEST(VersionIdentityTest, DistinguishesReusedVersionNumber) {
  Dataset original{.uuid = "a", .version = 2, .version_stamps = {{2, 1}}};
  original.grid.time = std::make_shared<Axis>(Axis{.values = {0, 1}});
  Dataset other = original;
  EXPECT_EQ(get_version_identity(original), get_version_identity(other));
  other.version_stamps.back().generation_hash = 2;
  EXPECT_NE(get_version_identity(original), get_version_identity(other));
}

}  // namespace
}  // namespace nearcut
