#include "executor/recent_plans.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

constexpr RecentPlans::Time kStartTime;

TEST(RecentPlansTest, DropsTheOldestPlanBeyondTheLimit) {
  RecentPlans plans(/*limit_bytes=*/100);
  for (const char* text : {"first", "second", "third"}) {
    plans.add_plan({.memory_bytes = 50, .query_text = text}, kStartTime);
  }

  EXPECT_EQ(plans.find_plan("first"), nullptr);
  EXPECT_NE(plans.find_plan("second"), nullptr);
  EXPECT_NE(plans.find_plan("third"), nullptr);
}

TEST(RecentPlansTest, KeepsTheNewerPlanOfATextUntilItExpires) {
  RecentPlans plans(/*limit_bytes=*/100);
  plans.add_plan({.memory_bytes = 1, .query_text = "text"}, kStartTime);
  plans.add_plan({.memory_bytes = 2, .query_text = "text"}, kStartTime + 1s);

  plans.drop_expired_plans(kStartTime + RecentPlans::kLifetime);
  ASSERT_NE(plans.find_plan("text"), nullptr);
  EXPECT_EQ(plans.find_plan("text")->memory_bytes, 2U);

  plans.drop_expired_plans(kStartTime + RecentPlans::kLifetime + 1s);
  EXPECT_EQ(plans.find_plan("text"), nullptr);
  EXPECT_FALSE(plans.drop_oldest_plan());
}

}  // namespace
}  // namespace nearcut
