#include "schedule/coordinator/scan_offers.h"

#include <gtest/gtest.h>

#include "storage/synthetic_dataset.h"

namespace nearcut::schedule {
namespace {

PlannedJob plan_job(std::string_view filter, std::string_view lon) {
  const auto dataset = std::make_shared<const Dataset>(
      describe_synthetic_dataset(300, 0.1, /*seed=*/1, BlockShape{64, 600, 600}).value());
  const std::string query = fmt::format(
      R"({{"dataset": "sst", "variables": ["sst"], "box": {{"lat": [-50, 70], "lon": {}}},
           "filters": [{{"name": "regrid", "resolution": 1}}, {}]}})",
      lon, filter);
  return {plan_query(query, {[&](const std::string&, auto) { return dataset; }}).value(), {}};
}

TEST(ScanOffersTest, FindsTheResultSegmentOfEveryTask) {
  for (const char* filter : {R"({"name": "reduce_time", "statistics": ["mean"]})",
                             R"({"name": "reduce_space", "statistics": ["mean"]})"}) {
    for (const char* lon : {"[-100, 35]", "[150, 250]", "[10, 370]"}) {
      SCOPED_TRACE(fmt::format("filter={} lon={}", filter, lon));
      const PlannedJob job = plan_job(filter, lon);
      ScanOffers offers(job);
      for (std::int64_t segment_id = 0; segment_id < job.get_segment_count(); ++segment_id) {
        for (TaskId task{segment_id}; task.task_index < job.get_task_count(segment_id);
             ++task.task_index) {
          const ScanKey key = job.get_scan_key(task);

          EXPECT_TRUE(job.get_chain_profile().scan_box.contains_key(key));
          EXPECT_TRUE(offers.add_offer({.key = key}, [&](auto id) { return id == segment_id; }));
        }
      }
    }
  }
}

TEST(ScanOffersTest, SelectsTheSegmentWithTheOldestOfferUntilItIsWithdrawn) {
  const PlannedJob job =
      plan_job(R"({"name": "reduce_time", "statistics": ["mean"]})", "[150, 250]");
  const auto accept_all = [](std::int64_t) { return true; };
  Session node;
  ScanOffers offers(job);
  ASSERT_TRUE(offers.add_offer({&node, job.get_scan_key({7, 1}), 1, Time(1)}, accept_all));
  ASSERT_TRUE(offers.add_offer({&node, job.get_scan_key({2, 0}), 1, Time(2)}, accept_all));

  EXPECT_EQ(offers.select_segment(accept_all), 7);
  offers.remove_offer(node, job.get_scan_key({7, 1}));
  EXPECT_EQ(offers.select_segment(accept_all), 2);
  offers.remove_node(node);
  EXPECT_EQ(offers.select_segment(accept_all), std::nullopt);
}

}  // namespace
}  // namespace nearcut::schedule
