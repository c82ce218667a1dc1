#include "client/query/reconnect_policy.h"

#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/file.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

RequestFailure parse_failure(const nlohmann::json& failure) {
  using enum RequestFailure::Cause;
  const std::map<std::string, RequestFailure::Cause> causes = {{"disconnected", disconnected},
                                                               {"stalled", stalled},
                                                               {"unavailable", unavailable},
                                                               {"refused", refused},
                                                               {"corrupt", corrupt}};
  return {.cause = causes.at(failure.at("cause")),
          .duration = milliseconds(failure.value("duration_ms", 0)),
          .streaming_duration = milliseconds(failure.value("streaming_ms", 0)),
          .advancing_duration = milliseconds(failure.value("advancing_ms", 0)),
          .completed_fraction = failure.value("completed_fraction", 0.0),
          .has_delivered_buffers = failure.contains("buffer_count"),
          .has_reached_gateway = failure.contains("streaming_ms")};
}

/// A failure repeats `count` times. The expected values follow the last repetition, and a null
/// delay ends the query.
TEST(ReconnectPolicyTest, MatchesTheVectorsOfBothClients) {
  const auto vectors =
      nlohmann::json::parse(read_file("tests/fixtures/reconnect_vectors.json").value());
  for (const nlohmann::json& vector : vectors) {
    ReconnectPolicy policy(vector.at("gateway_count").get<std::size_t>());
    for (const nlohmann::json& failure : vector.at("failures")) {
      SCOPED_TRACE(vector.at("name").dump() + failure.dump());
      for (int index = 1; index < failure.value("count", 1); ++index) {
        ASSERT_TRUE(policy.record_failure(parse_failure(failure)));
      }

      const std::optional<milliseconds> delay = policy.record_failure(parse_failure(failure));

      EXPECT_EQ(delay ? nlohmann::json(delay->count()) : nlohmann::json(), failure.at("delay_ms"));
      EXPECT_EQ(policy.get_stall_timeout().count(), failure.value("stall_timeout_ms", 1000));
    }
  }
}

}  // namespace
}  // namespace nearcut
