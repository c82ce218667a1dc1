#include "etcd/member_admission.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace nearcut {
namespace {

constexpr std::int64_t kCommittedIndex = 5;

/// A majority has stored the committed entry; one of them has since got an old or empty disk.
std::vector<MemberObservation> draw_members(int member_count, std::mt19937& random) {
  std::vector<MemberObservation> members(member_count);
  for (int index = 0; index < member_count; ++index) {
    const bool has_entry = index > 0 && index <= member_count / 2;
    MemberObservation& member = members[index];
    member.name = std::to_string(random());
    member.revision =
        static_cast<int>(random() % kCommittedIndex) + (has_entry ? kCommittedIndex : 0);
    // A member that merely lags has at least the entries that founded the cluster.
    member.revision = std::max<std::int64_t>(member.revision, index > 0 ? 1 : 0);
    member.position = {1, static_cast<std::uint64_t>(member.revision)};
    member.state = index == 0 ? MemberState::waiting : static_cast<MemberState>(random() % 3);
  }
  return members;
}

void start_admitted_members(std::vector<MemberObservation>& members, bool have_nodes_reported,
                            std::mt19937& random) {
  for (int step = 0; step < 100; ++step) {
    std::ranges::shuffle(members, random);
    MemberObservation& self = members.front();
    const std::vector peers(members.begin() + 1, members.end());
    EtcdLog log;
    if (self.revision >= kCommittedIndex) {
      log.write_ids = {"committed"};
    }
    if (self.state == MemberState::waiting &&
        (is_first_start(self, peers) || is_admitted_by_peers(self, peers) ||
         (have_nodes_reported &&
          is_admitted_by_nodes(self, log, peers, {"committed", kCommittedIndex})))) {
      self.state = MemberState::running;
    }
  }
}

TEST(MemberAdmissionTest, FormsAMajorityButNeverOneThatLacksACommittedEntry) {
  for (unsigned seed = 0; seed < 4000; ++seed) {
    std::mt19937 random(seed);
    const int member_count = seed % 2 == 0 ? 3 : 5;
    const bool have_nodes_reported = seed % 4 < 2;
    std::vector<MemberObservation> members = draw_members(member_count, random);

    start_admitted_members(members, have_nodes_reported, random);
    for (MemberObservation& member : members) {
      member.state = std::max(member.state, MemberState::waiting);
    }
    start_admitted_members(members, have_nodes_reported, random);

    std::erase_if(members, [](const auto& member) { return member.state != MemberState::running; });
    ASSERT_GT(std::ssize(members), member_count / 2) << "seed=" << seed;
    std::erase_if(members, [](const auto& member) { return member.revision >= kCommittedIndex; });
    ASSERT_LE(std::ssize(members), member_count / 2) << "seed=" << seed;
  }
}

TEST(MemberAdmissionTest, FirstStartNeedsAnAnswerFromEveryPeer) {
  const MemberObservation empty{.state = MemberState::waiting};

  EXPECT_TRUE(
      is_first_start(empty, {empty, {.state = MemberState::running, .awaits_first_start = true}}));
  EXPECT_FALSE(is_first_start(empty, {empty, {.state = MemberState::running}}));
  EXPECT_FALSE(is_first_start(empty, {empty, {.state = MemberState::unreachable}}));
}

TEST(MemberAdmissionTest, OnlyTheFirstOfAMajorityOfEmptyMembersIsTheFounder) {
  const MemberObservation first{.name = "a", .state = MemberState::waiting};
  const MemberObservation second{.name = "b", .state = MemberState::waiting};
  const MemberObservation unreachable{.name = "c"};

  EXPECT_TRUE(is_founder(first, {second, unreachable}));
  EXPECT_FALSE(is_founder(second, {first, unreachable}));
  EXPECT_FALSE(is_founder(first, {unreachable, unreachable}));
  EXPECT_FALSE(is_founder(first, {second, {.name = "c", .state = MemberState::running}}));
}

TEST(MemberAdmissionTest, LogOfAnotherClusterIsNotAhead) {
  const MemberObservation stale{
      .name = "a", .state = MemberState::waiting, .position = {9, 9}, .cluster_id = 1};
  const MemberObservation current{
      .name = "b", .state = MemberState::waiting, .position = {2, 5}, .cluster_id = 2};
  const MemberObservation running{.state = MemberState::running, .revision = 5, .cluster_id = 2};

  EXPECT_FALSE(is_admitted_by_peers(stale, {current, current}));
  EXPECT_FALSE(is_admitted_by_nodes(stale, {}, {running, {}}, {"committed", 5}));
}

TEST(MemberAdmissionTest, LastWriteNeedsAllStorageNodesButOne) {
  std::map<std::string, WriteReport> reports = {{"a", {"old", 7, 3}}, {"b", {"new", 9, 4}}};
  EXPECT_FALSE(find_last_write(reports));

  reports["c"] = {"old", 7, 3};

  EXPECT_EQ(find_last_write(reports).value_or(WriteReport()).write_id, "new");
}

}  // namespace
}  // namespace nearcut
