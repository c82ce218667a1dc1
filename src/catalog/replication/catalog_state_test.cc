#include "catalog/replication/catalog_state.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "catalog/records/data_catalog.h"
#include "catalog/records/placement_balancer.h"
#include "catalog/replication/catalog_changes.h"

namespace nearcut {
namespace {

using Model = std::map<std::string, KeyValue>;

/// Changes a state and its model at random. The state grows past the size at which it compresses.
class CatalogStateTest : public testing::Test {
 protected:
  void apply_random_events(int count) {
    const CatalogState earlier = state_;
    const std::int64_t revision = state_.get_revision() + 1;
    std::vector<WatchEvent> events;
    for (int index = 0; index < count; ++index) {
      const std::string_view prefix = random_() % 8 == 0 ? kLivenessPrefix : "catalog/a/";
      const std::size_t value_bytes = random_() % 300 == 0 ? 20'000 : random_() % 600;
      const KeyValue entry{fmt::format("{}{}", prefix, random_() % 3000),
                           std::string(value_bytes, 'x'), revision};
      if (events.emplace_back(entry, random_() % 4 == 0).is_deleted) {
        model_.erase(entry.key);
      } else {
        model_[entry.key] = entry;
      }
    }
    state_.apply_events(std::move(events), revision);
    change_log_.record_changes(earlier, state_);
  }

  /// Counts the bytes of the responses in `fetched_bytes_`.
  Result<std::optional<CatalogState>> fetch_state(const CatalogState& base,
                                                  const std::function<void()>& before_request) {
    return fetch_catalog_state(base, [&](const CatalogChangesRequest& request) {
      before_request();
      CatalogChanges changes = list_catalog_changes(state_, change_log_, request);
      fetched_bytes_ += changes.ByteSizeLong();
      return changes;
    });
  }

  std::mt19937 random_{1};
  CatalogState state_;
  ChangeLog change_log_;
  Model model_;
  std::size_t fetched_bytes_ = 0;
};

TEST_F(CatalogStateTest, MatchesAMapAndReportsExactlyItsChanges) {
  for (int round = 0; round < 60; ++round) {
    const CatalogState earlier = state_;
    Model replayed = model_;
    apply_random_events(round % 2 == 0 ? 200 : 2);

    state_.visit_changes(earlier, "", [&](const KeyValue* before, const KeyValue* after) {
      const std::string& key = (before != nullptr ? before : after)->key;
      EXPECT_EQ(before != nullptr, replayed.contains(key));
      if (after != nullptr) {
        EXPECT_NE(std::exchange(replayed[key], *after), *after);
      } else {
        replayed.erase(key);
      }
      return true;
    });

    ASSERT_EQ(replayed, model_);
    ASSERT_EQ(state_.get_key_count(), std::ssize(model_));
  }
  std::vector<KeyValue> expected_entries;
  for (const auto& [key, entry] : model_) {
    ASSERT_EQ(*state_.find_entry(key), entry);
    ASSERT_EQ(state_.find_entry(key + "!"), nullptr);
    expected_entries.push_back(entry);
  }
  EXPECT_EQ(state_.copy_snapshot().entries, expected_entries);
  EXPECT_EQ(std::ssize(state_.list_entries(kLivenessPrefix)),
            std::distance(model_.lower_bound(std::string(kLivenessPrefix)), model_.end()));
  EXPECT_EQ(CatalogState(state_.copy_snapshot()).get_digest(), state_.get_digest());
}

TEST_F(CatalogStateTest, FetchTransfersOnlyTheChanges) {
  apply_random_events(5000);
  const CatalogState base = state_;
  apply_random_events(20);

  const auto fetched = fetch_state(base, [] {});

  EXPECT_EQ(fetched.value()->copy_snapshot().entries, state_.copy_snapshot().entries);
  EXPECT_LT(fetched_bytes_, state_.get_stored_bytes() / 20);
}

TEST_F(CatalogStateTest, FetchInSeveralResponsesFollowsConcurrentChanges) {
  apply_random_events(5000);

  const auto fetched = fetch_state({}, [this] { apply_random_events(20); });

  EXPECT_EQ(fetched.value()->copy_snapshot().entries, state_.copy_snapshot().entries);
}

TEST_F(CatalogStateTest, FetchFromARestartedNodeFindsExpiredLeasesWithoutAFullCopy) {
  apply_random_events(5000);
  const CatalogState base = state_;
  state_.erase_entries({kLivenessPrefix});
  state_.apply_events({}, base.get_revision() + 1);
  change_log_ = {};

  const auto fetched = fetch_state(base, [] {});

  EXPECT_EQ(fetched.value()->copy_snapshot().entries, state_.copy_snapshot().entries);
  EXPECT_LT(fetched_bytes_, 1000U);
}

TEST_F(CatalogStateTest, ExclusionOfOneNodeTransfersASmallPartOfThePlacementMap) {
  std::vector<StorageNode> nodes;
  nodes.reserve(400);
  for (int index = 0; index < 400; ++index) {
    nodes.push_back({fmt::format("storage-{}", index), fmt::format("rack-{}", index % 20)});
  }
  PlacementMap map;
  ASSERT_TRUE(balance_placement(map, nodes, /*next_epoch=*/1));
  state_.put_entries({{get_placement_key(), serialize_placement_map(map), 1}}, 1);
  const CatalogState base = state_;
  map.excluded_nodes["storage-7"] = 2;
  ASSERT_TRUE(balance_placement(map, nodes, /*next_epoch=*/2));
  state_.put_entries({{get_placement_key(), serialize_placement_map(map), 2}}, 2);
  change_log_.record_changes(base, state_);

  EXPECT_EQ(fetch_state(base, [] {}).value()->get_digest(), state_.get_digest());

  EXPECT_LT(fetched_bytes_, state_.get_stored_bytes() / 10);
  const CatalogState other_branch({1, {{get_placement_key(), "another map", 1}}});
  EXPECT_EQ(fetch_state(other_branch, [] {}).value()->get_digest(), state_.get_digest());
}

TEST_F(CatalogStateTest, FetchNeverMixesTwoBranches) {
  apply_random_events(5000);
  CatalogState other_branch = state_;
  other_branch.put_entries({{"catalog/lost", "write", state_.get_revision() + 1}},
                           state_.get_revision() + 1);
  apply_random_events(20);
  apply_random_events(20);

  const auto fetched = fetch_state(other_branch, [] {});

  EXPECT_EQ(fetched.value()->copy_snapshot().entries, state_.copy_snapshot().entries);
}

}  // namespace
}  // namespace nearcut
