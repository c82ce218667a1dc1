#include "result/cursor.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "result/messages.h"
#include "result/statistics.h"

namespace nearcut {
namespace {

void add_segment(Cursor& cursor, std::int64_t segment_id) {
  ASSERT_TRUE(cursor.add_buffer({.segment_id = segment_id, .buffer_count = 1}, 0, 1));
}

class PartitionedCursorTest : public testing::TestWithParam<bool> {
 protected:
  const PartitionLayout layout_{/*time_tile_count=*/500, {0, 7, 12, 15, 16}, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(BothOrders, PartitionedCursorTest, testing::Bool());

TEST_P(PartitionedCursorTest, HasOneRangeForEachConnection) {
  Cursor cursor{.partitions = layout_};
  for (std::int64_t step = 0; step < layout_.get_ranks(0).size(); ++step) {
    for (std::int64_t index = 0; index < layout_.get_partition_count(); ++index) {
      if (const IndexRange ranks = layout_.get_ranks(index); step < ranks.size()) {
        const std::int64_t segment_id = layout_.get_segment_id(ranks.begin + step);
        ASSERT_TRUE(layout_.has_segment(index, segment_id));
        add_segment(cursor, segment_id);
        ASSERT_EQ(cursor.count_missing_segments(index), ranks.size() - step - 1);
      }
    }
    ASSERT_LE(std::ssize(cursor.complete_segments), layout_.get_partition_count());
  }
  EXPECT_EQ(cursor.get_complete_segment_count(), layout_.get_segment_count());
}

TEST_P(PartitionedCursorTest, KeepsItsSegmentsWhenItIsPartitionedAndSerialized) {
  Cursor cursor;
  const auto is_received = [](std::int64_t id) { return id < 1000 || id % 37 == 0; };
  for (std::int64_t id = 0; id < layout_.get_segment_count(); ++id) {
    if (is_received(id)) {
      add_segment(cursor, id);
    }
  }
  cursor.set_partitions(layout_);

  const Cursor parsed = parse_cursor(convert_cursor_to_json(cursor)).value();

  EXPECT_EQ(parsed, cursor);
  for (std::int64_t id = 0; id < layout_.get_segment_count(); ++id) {
    ASSERT_EQ(parsed.is_segment_complete(id), is_received(id)) << id;
  }
}

TEST(CursorTest, RefusesMalformedPartitions) {
  const Json valid = {
      {"query", Json::object()},
      {"job_id", "job"},
      {"partition", 1},
      {"cursor", convert_cursor_to_json({.partitions = PartitionLayout{3, {0, 2, 5}}})}};
  ASSERT_TRUE(convert_query_request(valid));
  for (const char* patch :
       {R"({"partition": 2})", R"({"partition": -1})", R"({"job_id": null})",
        R"({"connections": 2})", R"({"cursor": null})", R"({"cursor": {"version": 1}})",
        R"({"cursor": {"partitions": null}})",
        R"({"cursor": {"partitions": {"time_tile_count": 0}}})",
        R"({"cursor": {"partitions": {"time_tile_count": 9223372036854775807}}})",
        R"({"cursor": {"partitions": {"tile_edges": []}}})",
        R"({"cursor": {"partitions": {"tile_edges": [1, 2, 5]}}})",
        R"({"cursor": {"partitions": {"tile_edges": [0, 5, 5]}}})",
        R"({"cursor": {"partitions": {"tile_edges": [0, 2.5, 5]}}})"}) {
    Json document = valid;
    document.merge_patch(Json::parse(patch));
    const Result<QueryRequest> request = convert_query_request(document);
    ASSERT_FALSE(request) << patch;
    EXPECT_EQ(request.error().code, ErrorCode::invalid_argument) << patch;
  }
}

TEST(StatisticsTest, SumsWorkAndKeepsTheValuesOfThePlan) {
  Json total;
  add_statistics(total, Json::parse(R"({"job_id": "a", "selected_bytes": 9, "read_bytes": 1,
      "task_counts_by_cut": [], "copies": [{"node": "x", "cpu_seconds": 0.5}],
      "stages": [{"placement": "storage", "estimated_input_bytes": 4, "input_bytes": 1}]})"));
  add_statistics(total, Json::parse(R"({"job_id": "a", "selected_bytes": 9, "read_bytes": 2,
      "task_counts_by_cut": [3, 4], "copies": [{"node": "y", "cpu_seconds": 2}, {"node": "x", "cpu_seconds": 1}],
      "stages": [{"placement": "compute", "estimated_input_bytes": 4, "input_bytes": 3}]})"));
  add_statistics(total, Json());

  EXPECT_EQ(total, Json::parse(R"({"job_id": "a", "selected_bytes": 9, "read_bytes": 3,
      "task_counts_by_cut": [3, 4], "copies": [{"node": "x", "cpu_seconds": 1.5}, {"node": "y", "cpu_seconds": 2}],
      "stages": [{"placement": "both", "estimated_input_bytes": 4, "input_bytes": 4}]})"));
}

}  // namespace
}  // namespace nearcut
