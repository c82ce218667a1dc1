#include "base/json_memory.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

TEST(JsonMemoryTest, CountsPunctuationOnlyOutsideStrings) {
  const auto estimate_bytes = estimate_parsed_json_bytes;

  EXPECT_EQ(estimate_bytes(R"(["[{,:"])"), estimate_bytes(R"(["abcd"])"));
  EXPECT_EQ(estimate_bytes(R"(["\",[", 1])"), estimate_bytes(R"(["abcd", 1])"));
  EXPECT_EQ(estimate_bytes(R"(["\\", [1]])"), estimate_bytes(R"(["ab", [1]])"));
  EXPECT_EQ(estimate_bytes(R"(["\\\",", ""])"), estimate_bytes(R"(["abcde", ""])"));
  EXPECT_EQ(estimate_bytes(R"(["abcd"])"), estimate_bytes(R"([""])") + 4);
  EXPECT_EQ(estimate_bytes(R"(["[[\")"), estimate_bytes(R"(["abcd")"));
}

}  // namespace
}  // namespace nearcut
