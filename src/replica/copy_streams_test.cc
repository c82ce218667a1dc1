#include "replica/copy_streams.h"

#include <gmock/gmock.h>

#include "catalog/records/maintenance.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;

/// Node "x" gets group 0 from a rebalancing, and groups 1 and 2 from the excluded node "a".
PlacementMap make_moving_map() {
  return {.groups = {{{"x", "c"}, {"b", "c"}, 2},
                     {{"x", "b"}, {"a", "b"}, 2},
                     {{"x", "c"}, {"a", "c"}, 2}},
          .excluded_nodes = {{"a", 1}}};
}

TEST(CopyStreamsTest, EveryStreamBeginsWithTheFewestCopies) {
  EXPECT_THAT(plan_copy_streams(make_moving_map(), "x", {0, 1, 2}, 1),
              ElementsAre(CopyStream{{1, {1, 2}}, {2, {0}}}));
  EXPECT_THAT(plan_copy_streams(make_moving_map(), "x", {0, 1, 2}, 2),
              ElementsAre(CopyStream{{1, {1}}, {2, {0}}}, CopyStream{{1, {2}}}));
}

TEST(CopyStreamsTest, MaintenanceDefersOnlyTheCopiesOfItsSubstitutes) {
  PlacementMap map = make_moving_map();
  const MaintenanceTimes times{{"a", 1}, {"c", 1}};

  EXPECT_TRUE(is_copy_deferred(map, 1, "x", times));
  EXPECT_FALSE(is_copy_deferred(map, 1, "b", times));
  EXPECT_FALSE(is_copy_deferred(map, 0, "x", times));
  EXPECT_FALSE(is_copy_deferred(map, 1, "x", {}));
  map.excluded_nodes["b"] = 2;
  EXPECT_FALSE(is_copy_deferred(map, 1, "x", times));
}

}  // namespace
}  // namespace nearcut
