#include "schedule/admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace nearcut {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using enum AdmissionState;

/// Three gateways whose quota requests reach one table.
class AdmissionTest : public ::testing::Test {
 protected:
  struct Handle {
    std::size_t gateway_index;
    AdmissionController::QueryId query_id;
  };

  void set_capacity(AdmissionCapacity capacity) {
    for (AdmissionController& gateway : gateways_) {
      gateway.set_capacity(capacity);
    }
  }

  void exchange_quotas(std::size_t gateway_index) {
    AdmissionController& gateway = gateways_[gateway_index];
    for (auto requests = gateway.take_quota_requests(now_); !requests.empty();
         requests = gateway.take_quota_requests(now_)) {
      for (const QuotaRequest& request : requests) {
        gateway.apply_grant(request.user_name,
                            quota_table_.grant_quota(std::to_string(gateway_index), request, now_),
                            now_);
      }
    }
  }

  Handle add_query(std::size_t gateway_index, const AdmissionRequest& request) {
    const Handle handle{gateway_index, gateways_[gateway_index].add_query(request)};
    exchange_quotas(gateway_index);
    return handle;
  }

  void remove_query(Handle handle) {
    gateways_[handle.gateway_index].remove_query(handle.query_id, now_);
    exchange_quotas(handle.gateway_index);
  }

  AdmissionStatus get_status(Handle handle) const {
    return gateways_[handle.gateway_index].get_status(handle.query_id);
  }

  std::array<AdmissionController, 3> gateways_;
  QuotaTable quota_table_;
  AdmissionController::Time now_;
};

TEST_F(AdmissionTest, ReconnectDuringAQuotaRequestDoesNotRefuseTheNewQuery) {
  set_capacity({.slot_count = 4, .queue_length = 4});
  const Handle new_query{0, gateways_[0].add_query({"ada"})};
  const QuotaRequest request = gateways_[0].take_quota_requests(now_).at(0);
  const Handle reconnect = add_query(0, {.user_name = "ada", .is_reconnect = true});

  gateways_[0].apply_grant("ada", quota_table_.grant_quota("0", request, now_), now_);
  exchange_quotas(0);

  EXPECT_EQ(get_status(new_query).state, running);
  EXPECT_EQ(get_status(reconnect).state, running);
}

TEST_F(AdmissionTest, WaitBehindTheUsersScanGrowsWithTheCost) {
  set_capacity({.slot_count = 4, .queue_length = 4, .backfill_slot_count = 1});
  const QueryCounts limits{.running = 1, .accepted = 4};
  add_query(0, {.user_name = "ada", .limits = limits, .cost = 1h});
  for (const auto cost : {50ms, 100ms, 400ms, 1600ms}) {
    now_ += kQuotaRefreshInterval;
    exchange_quotas(0);
    const Handle query = add_query(1, {.user_name = "ada", .limits = limits, .cost = cost});

    now_ += cost - 1ms;
    exchange_quotas(1);
    EXPECT_EQ(get_status(query).state, queued);
    now_ += 2ms;
    exchange_quotas(1);
    EXPECT_EQ(get_status(query).state, running);

    remove_query(query);
  }
}

TEST_F(AdmissionTest, BackfillsOnlyMuchCheaperQueriesWithinItsSlots) {
  set_capacity({.slot_count = 1, .queue_length = 8, .backfill_slot_count = 2});
  add_query(0, {.user_name = "ada", .cost = 100s});
  const Handle similar = add_query(0, {.user_name = "bob", .cost = 20s});
  const Handle first = add_query(0, {.user_name = "bob", .cost = 10s});
  const Handle like_first = add_query(0, {.user_name = "bob", .cost = 9s});
  const Handle second = add_query(0, {.user_name = "bob", .cost = 1s});
  const Handle third = add_query(0, {.user_name = "eve", .cost = 1s});

  now_ += 1min;
  exchange_quotas(0);

  for (const Handle handle : {first, second}) {
    EXPECT_EQ(get_status(handle).state, running);
  }
  for (const Handle handle : {similar, like_first, third}) {
    EXPECT_EQ(get_status(handle).state, queued);
  }
  remove_query(second);
  EXPECT_EQ(get_status(third).state, running);
}

TEST_F(AdmissionTest, RunsThenQueuesThenRefuses) {
  set_capacity({.slot_count = 1, .queue_length = 1});
  const Handle first = add_query(0, {"ada"});
  const Handle second = add_query(0, {"ada"});
  const Handle third = add_query(0, {"ada"});

  EXPECT_EQ(get_status(first).state, running);
  EXPECT_EQ(get_status(second).state, queued);
  EXPECT_EQ(get_status(second).queue_position, 1);
  EXPECT_EQ(get_status(third).state, refused);
  EXPECT_THAT(get_status(third).refusal_reason, HasSubstr("running_count=1, queued_count=1"));
  EXPECT_GE(get_status(third).retry_after, 1s);

  remove_query(first);
  EXPECT_EQ(get_status(second).state, running);
}

TEST_F(AdmissionTest, GivesSlotToUserWithFewestRunningQueriesInCluster) {
  set_capacity({.slot_count = 1, .queue_length = 10});
  add_query(1, {"busy"});
  const Handle holder = add_query(0, {"holder"});
  const Handle busy = add_query(0, {"busy"});
  const Handle idle = add_query(0, {"idle"});
  EXPECT_EQ(get_status(idle).queue_position, 1);

  remove_query(holder);

  EXPECT_EQ(get_status(idle).state, running);
  EXPECT_EQ(get_status(busy).state, queued);
}

TEST_F(AdmissionTest, ServesEqualUsersInTurn) {
  set_capacity({.slot_count = 1, .queue_length = 10});
  Handle current = add_query(0, {"holder"});
  const std::array ada{add_query(0, {"ada"}), add_query(0, {"ada"})};
  const std::array bob{add_query(0, {"bob"}), add_query(0, {"bob"})};

  for (const Handle expected : {ada[0], bob[0], ada[1], bob[1]}) {
    remove_query(current);
    ASSERT_EQ(get_status(expected).state, running);
    current = expected;
  }
}

TEST_F(AdmissionTest, AppliesUserLimitsAcrossGateways) {
  set_capacity({.slot_count = 1, .queue_length = 10});
  const AdmissionRequest request{"ada", {.running = 1, .accepted = 2}};
  const Handle first = add_query(0, request);
  const Handle second = add_query(1, request);

  EXPECT_EQ(get_status(second).state, queued);
  EXPECT_THAT(get_status(add_query(2, request)).refusal_reason,
              HasSubstr("user 'ada' has reached the limit of 1 running and 1 queued"));
  const Handle other = add_query(1, {"bob"});
  EXPECT_EQ(get_status(other).state, running);

  remove_query(first);
  now_ += 1s;
  remove_query(other);
  EXPECT_EQ(get_status(second).state, running);
}

TEST_F(AdmissionTest, StartsAUsersQueriesInOrderAcrossGateways) {
  set_capacity({.slot_count = 4, .queue_length = 10});
  const QueryCounts limits{.running = 1, .accepted = 10};
  const auto advance_time = [this] {
    for (const std::size_t gateway_index : {0, 1, 2}) {
      now_ += 200ms;
      exchange_quotas(gateway_index);
    }
  };
  Handle current = add_query(0, {"ada", limits});
  std::deque<Handle> expected_order;
  for (const std::size_t gateway_index : {1, 0, 1, 0, 0, 2}) {
    advance_time();
    expected_order.push_back(add_query(gateway_index, {"ada", limits}));
  }
  expected_order.push_front(add_query(2, {"ada", limits, /*is_reconnect=*/true}));

  for (const Handle expected : expected_order) {
    remove_query(current);
    advance_time();
    ASSERT_EQ(get_status(expected).state, running);
    current = expected;
  }
}

TEST_F(AdmissionTest, LateGrantDoesNotTakeTheSlotOfAnotherUser) {
  set_capacity({.slot_count = 2, .queue_length = 10});
  const std::array busy{add_query(0, {"busy"}), add_query(0, {"busy"}), add_query(0, {"busy"})};
  now_ += kQuotaRefreshInterval;
  const QuotaRequest refresh = gateways_[0].take_quota_requests(now_).at(0);
  const Handle idle = add_query(0, {"idle"});

  gateways_[0].remove_query(busy[0].query_id, now_);
  gateways_[0].apply_grant("busy", quota_table_.grant_quota("0", refresh, now_), now_);
  exchange_quotas(0);

  EXPECT_EQ(get_status(idle).state, running);
  EXPECT_EQ(get_status(busy[2]).state, queued);
}

TEST_F(AdmissionTest, ReleasesQuotaOfFailedGateway) {
  set_capacity({.slot_count = 1, .queue_length = 1});
  const QueryCounts limits{.running = 1, .accepted = 1};
  add_query(0, {"ada", limits});
  const Handle reconnected = add_query(1, {"ada", limits, /*is_reconnect=*/true});
  EXPECT_EQ(get_status(reconnected).state, queued);

  now_ += kQuotaLifetime;
  exchange_quotas(1);

  EXPECT_EQ(get_status(reconnected).state, running);
}

TEST_F(AdmissionTest, QueuesReconnectingQueryFirstWhenQueueIsFull) {
  set_capacity({.slot_count = 1, .queue_length = 1});
  add_query(0, {"ada"});
  add_query(0, {"bob"});

  const Handle reconnected = add_query(0, {.user_name = "eve", .is_reconnect = true});

  EXPECT_EQ(get_status(reconnected).queue_position, 1);
  EXPECT_EQ(get_status(add_query(0, {.user_name = "eve", .is_reconnect = true})).state, queued);
  EXPECT_EQ(get_status(add_query(0, {.user_name = "eve", .is_reconnect = true})).state, refused);
}

TEST_F(AdmissionTest, KeepsLimitsAndFinishesEveryQueryWithDelayedGrants) {
  constexpr QueryCounts kLimits{.running = 2, .accepted = 6};
  constexpr int kArrivalStepCount = 20000;
  set_capacity({.slot_count = 2, .queue_length = 8});
  std::mt19937 random(1);
  std::vector<std::pair<std::string, Handle>> queries;
  std::array<std::deque<std::pair<std::string, QuotaGrant>>, 3> grants;

  for (int step = 0; step < kArrivalStepCount || !queries.empty(); ++step) {
    ASSERT_LT(step, 2 * kArrivalStepCount);
    now_ += 1ms;
    const std::size_t index = random() % gateways_.size();
    AdmissionController& gateway = gateways_[index];
    if (step < kArrivalStepCount && random() % 8 == 0) {
      const std::string name = std::to_string(random() % 4);
      queries.emplace_back(name, Handle{index, gateway.add_query({name, kLimits})});
    } else if (!queries.empty() && random() % 4 == 0) {
      const auto query = queries.begin() + static_cast<std::ptrdiff_t>(random() % queries.size());
      const AdmissionState state = get_status(query->second).state;
      if (state == running || state == refused || (step < kArrivalStepCount && random() % 8 == 0)) {
        gateways_[query->second.gateway_index].remove_query(query->second.query_id, now_);
        queries.erase(query);
      }
    } else if (!grants[index].empty()) {
      gateway.apply_grant(grants[index].front().first, grants[index].front().second, now_);
      grants[index].pop_front();
    }
    for (const QuotaRequest& request : gateway.take_quota_requests(now_)) {
      grants[index].emplace_back(request.user_name,
                                 quota_table_.grant_quota(std::to_string(index), request, now_));
    }

    std::map<std::string, QueryCounts> counts;
    for (const auto& [name, handle] : queries) {
      const AdmissionState state = get_status(handle).state;
      ASSERT_LE(counts[name].running += state == running, kLimits.running);
      ASSERT_LE(counts[name].accepted += state == running || state == queued, kLimits.accepted);
    }
    ASSERT_LE(gateway.get_running_count(), 2);
  }
}

TEST_F(AdmissionTest, GivesEachWaitingQueryItsOwnPosition) {
  set_capacity({.slot_count = 1, .queue_length = 100});
  Handle running_query = add_query(0, {"first"});
  std::mt19937 random(1);
  std::vector<Handle> queries(40);
  std::ranges::generate(queries, [&] {
    return add_query(
        0, {.user_name = std::to_string(random() % 7), .is_reconnect = random() % 4 == 0});
  });

  while (!queries.empty()) {
    std::ranges::sort(queries, {}, [&](Handle query) { return get_status(query).queue_position; });
    for (std::int64_t index = 0; index < std::ssize(queries); ++index) {
      ASSERT_EQ(get_status(queries[index]).queue_position, index + 1);
    }
    remove_query(running_query);
    const auto started =
        std::ranges::find(queries, running, [&](Handle query) { return get_status(query).state; });
    ASSERT_NE(started, queries.end());
    running_query = *started;
    queries.erase(started);
  }
}

TEST_F(AdmissionTest, RefusesBeforePlanningWhileManyUsersFillTheQueue) {
  set_capacity({.slot_count = 2, .queue_length = 2, .is_checked_before_planning = true});
  std::vector<Handle> queries;
  for (const char* name : {"a", "b", "c", "d"}) {
    EXPECT_FALSE(gateways_[0].check_overload(name));
    queries.push_back(add_query(0, {name}));
  }

  EXPECT_THAT(gateways_[0].check_overload("e").value_or(AdmissionStatus()).refusal_reason,
              HasSubstr("queue is full"));
  // This query passed the check earlier.
  const Handle planned = add_query(0, {"f"});
  EXPECT_EQ(get_status(planned).state, queued);

  remove_query(planned);
  remove_query(queries[0]);
  EXPECT_FALSE(gateways_[0].check_overload("e"));
}

TEST_F(AdmissionTest, OneUserWhoFillsTheQueueCausesNoRefusalOfOthers) {
  set_capacity({.slot_count = 2, .queue_length = 2, .is_checked_before_planning = true});
  for (int index = 0; index < 4; ++index) {
    add_query(0, {"busy"});
  }

  EXPECT_TRUE(gateways_[0].check_overload("busy"));
  EXPECT_FALSE(gateways_[0].check_overload("other"));
}

TEST_F(AdmissionTest, ClientBoundQueryLeavesItsSlotAndItsUsersLimit) {
  set_capacity({.slot_count = 1, .queue_length = 4, .client_bound_count = 4});
  const AdmissionRequest request{"alice", {.running = 1, .accepted = 4}};
  const auto set_client_bound = [&](Handle query, bool is_client_bound) {
    gateways_[0].set_client_bound(query.query_id, is_client_bound, now_);
    exchange_quotas(0);
  };
  const std::array queries = {add_query(0, request), add_query(0, request), add_query(0, request),
                              add_query(0, request)};

  set_client_bound(queries[0], true);
  set_client_bound(queries[1], true);
  EXPECT_EQ(get_status(queries[2]).state, running);
  // The user has half of the capacity.
  set_client_bound(queries[2], true);
  EXPECT_EQ(gateways_[0].get_client_bound_count(), 2);

  set_client_bound(queries[0], false);
  remove_query(queries[2]);
  EXPECT_EQ(get_status(queries[3]).state, queued);
  remove_query(queries[0]);
  EXPECT_EQ(get_status(queries[3]).state, running);
  remove_query(queries[1]);
  EXPECT_EQ(gateways_[0].get_client_bound_count(), 0);
  EXPECT_EQ(gateways_[0].get_running_count(), 1);
}

}  // namespace
}  // namespace nearcut
