#include "catalog/replication/lease_configuration.h"

#include <gmock/gmock.h>

namespace nearcut {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::ElementsAreArray;
using ::testing::SizeIs;

std::vector<Member> make_storage_members(int count) {
  std::vector<Member> members(count);
  for (int index = 0; index < count; ++index) {
    members[index].id = fmt::format("s{}", index);
    members[index].is_live = true;
  }
  return members;
}

TEST(LeaseConfigurationTest, KeepsWitnessesWhenNodesAreAdded) {
  const auto current = select_lease_configuration({}, make_storage_members(6), {});

  const auto next = select_lease_configuration(current, make_storage_members(400), {});

  EXPECT_THAT(current.witness_ids(), SizeIs(kWitnessCount));
  EXPECT_THAT(next.witness_ids(), ElementsAreArray(current.witness_ids()));
}

TEST(LeaseConfigurationTest, ReplacesFailedAndDrainingWitnesses) {
  const auto current = select_lease_configuration({}, make_storage_members(5), {});
  std::vector<Member> members = make_storage_members(7);
  members[0].is_live = false;

  EXPECT_THAT(select_lease_configuration(current, members, {"s1"}).witness_ids(),
              ElementsAre("s2", "s3", "s4", "s5", "s6"));
}

TEST(LeaseConfigurationTest, KeepsFailedWitnessWithoutReplacement) {
  std::vector<Member> members = make_storage_members(3);
  members[0].is_live = false;

  EXPECT_THAT(select_lease_configuration({}, members, {}).witness_ids(), SizeIs(3));
}

TEST(LeaseConfigurationTest, SpreadsWitnessesOverRacks) {
  std::vector<Member> members = make_storage_members(100);
  members[42].rack = "small";

  EXPECT_THAT(select_lease_configuration({}, members, {}).witness_ids(), Contains("s42"));
}

TEST(LeaseConfigurationTest, GivesNeitherOfTwoRacksAMajority) {
  std::vector<Member> members = make_storage_members(10);
  members[0].rack = members[1].rack = members[2].rack = "second";

  EXPECT_THAT(select_lease_configuration({}, members, {}).witness_ids(), SizeIs(4));
}

TEST(LeaseConfigurationTest, BreaksTheTieOfTwoRacksWithAComputeNodeInAThird) {
  std::vector<Member> members = make_storage_members(8);
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index].rack = std::to_string(index % 2);
  }
  members[6].role = members[7].role = NodeRole::compute;
  EXPECT_THAT(select_lease_configuration({}, members, {}).witness_ids(), SizeIs(4));

  members[7].rack = "third";
  EXPECT_THAT(select_lease_configuration({}, members, {}).witness_ids(),
              ::testing::AllOf(SizeIs(5), Contains("s7")));
}

TEST(LeaseConfigurationTest, SurvivesARackAndANodeWithThreeReplicas) {
  for (const auto& [rack_count, expected_count] : {std::pair{1, 5}, {3, 9}, {4, 7}, {5, 5}}) {
    std::vector<Member> members = make_storage_members(10);
    for (std::size_t index = 0; index < members.size(); ++index) {
      members[index].rack = std::to_string(index % rack_count);
    }

    const auto selected = select_lease_configuration({}, members, {}, /*has_three_replicas=*/true);

    EXPECT_THAT(selected.witness_ids(), SizeIs(expected_count)) << rack_count;
    EXPECT_THAT(select_lease_configuration({}, members, {}).witness_ids(), SizeIs(5));
  }
}

TEST(LeaseConfigurationTest, KeepsLiveDrainingNodeAsThirdWitness) {
  std::vector<Member> members = make_storage_members(3);
  EXPECT_THAT(select_lease_configuration({}, members, {"s0"}).witness_ids(), SizeIs(3));

  members[0].is_live = false;
  EXPECT_THAT(select_lease_configuration({}, members, {"s0"}).witness_ids(), SizeIs(2));
}

TEST(LeaseConfigurationTest, SelectsLiveComputeNodesAsHolders) {
  std::vector<Member> members = make_storage_members(3);
  members[0].role = members[1].role = NodeRole::compute;
  members[0].is_live = false;

  EXPECT_THAT(select_lease_configuration({}, members, {}).holder_ids(), ElementsAre("s1"));
}

}  // namespace
}  // namespace nearcut
