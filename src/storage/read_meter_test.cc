#include "storage/read_meter.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

TEST(ReadMeterTest, DelaysReadsToTheRateAndBoundsIdleCredit) {
  using std::chrono::milliseconds;
  ReadMeter meter(/*bytes_per_second=*/1000);
  const ReadMeter::Clock::time_point start(std::chrono::hours(1));
  EXPECT_EQ(meter.schedule_read(20, start), milliseconds(0));
  EXPECT_EQ(meter.schedule_read(100, start), milliseconds(100));
  EXPECT_EQ(meter.schedule_read(100, start + milliseconds(50)), milliseconds(150));
  EXPECT_EQ(meter.schedule_read(100, start + milliseconds(9000)), milliseconds(80));
  EXPECT_EQ(meter.get_total_bytes(), 320U);
}

}  // namespace
}  // namespace nearcut
