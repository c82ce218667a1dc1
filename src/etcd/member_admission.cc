#include "etcd/member_admission.h"

#include <algorithm>
#include <tuple>

namespace nearcut {
namespace {

/// Names break ties, so that all members agree on one order.
bool is_behind(const MemberObservation& member, const MemberObservation& other) {
  return std::tie(member.position, member.name) < std::tie(other.position, other.name);
}

/// The positions of two clusters' logs are unrelated.
bool has_other_cluster(const MemberObservation& member, const MemberObservation& other) {
  return member.cluster_id != 0 && other.cluster_id != 0 && member.cluster_id != other.cluster_id;
}

}  // namespace

bool is_first_start(const MemberObservation& self, const std::vector<MemberObservation>& peers) {
  return self.position.index == 0 && std::ranges::all_of(peers, [](const MemberObservation& peer) {
           return peer.state == MemberState::waiting ? peer.position.index == 0
                                                     : peer.awaits_first_start;
         });
}

bool is_founder(const MemberObservation& self, const std::vector<MemberObservation>& peers) {
  const auto follower_count = std::ranges::count_if(peers, [&](const MemberObservation& peer) {
    return peer.state == MemberState::waiting && peer.position.index == 0 && peer.name > self.name;
  });
  const auto unreachable_count =
      std::ranges::count(peers, MemberState::unreachable, &MemberObservation::state);
  return follower_count + unreachable_count == std::ssize(peers) &&
         follower_count >= unreachable_count;
}

bool is_admitted_by_peers(const MemberObservation& self,
                          const std::vector<MemberObservation>& peers) {
  const auto behind_count = std::ranges::count_if(peers, [&](const MemberObservation& peer) {
    return peer.state == MemberState::waiting && is_behind(peer, self) &&
           !has_other_cluster(peer, self);
  });
  return self.position.index > 0 && behind_count >= std::ssize(peers) / 2;
}

std::optional<WriteReport> find_last_write(const std::map<std::string, WriteReport>& reports) {
  WriteReport last_write;
  std::int64_t required_count = 2;
  for (const auto& [node_id, report] : reports) {
    required_count = std::max(required_count, report.storage_node_count - 1);
    if (report.revision > last_write.revision) {
      last_write = report;
    }
  }
  return std::ssize(reports) >= required_count ? std::optional(last_write) : std::nullopt;
}

bool is_admitted_by_nodes(const MemberObservation& self, const EtcdLog& log,
                          const std::vector<MemberObservation>& peers,
                          const WriteReport& last_write) {
  if (std::ranges::count(log.write_ids, last_write.write_id) > 0) {
    return true;
  }
  const auto may_elect_stale_leader = [&](const MemberObservation& peer) {
    return (peer.state == MemberState::running &&
            (peer.revision < last_write.revision || has_other_cluster(peer, self))) ||
           (peer.state == MemberState::waiting && is_behind(self, peer));
  };
  return std::ranges::count(peers, MemberState::running, &MemberObservation::state) > 0 &&
         std::ranges::none_of(peers, may_elect_stale_leader);
}

}  // namespace nearcut
