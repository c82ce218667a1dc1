#pragma once

// The rules by which a stopped etcd member may vote again while the others have no quorum. Its disk
// may be an old copy, which the member cannot tell by itself. Each rule ensures that every majority
// of the running members includes one whose log has all acknowledged writes; Raft then elects no
// leader that lacks them. See journal/design/etcd-start-guard.md.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "etcd/etcd_log.h"

namespace nearcut {

/// The methods that a member's start guard serves at etcd's client URL until it starts etcd.
inline constexpr const char* kGetLogPositionMethod = "nearcut/log-position";
inline constexpr const char* kReportWriteMethod = "nearcut/report-write";
inline constexpr const char* kAdmitMemberMethod = "nearcut/admit";

/// Begins the error with which the guard answers all other methods.
inline constexpr std::string_view kMemberWaitingMessage = "the member does not vote yet";

enum class MemberState : std::uint8_t { unreachable, waiting, running };

struct MemberObservation {
  std::string name;
  MemberState state = MemberState::unreachable;
  /// Known while the member is waiting in its guard.
  LogPosition position;
  /// For a running member: whether it lists the observer as a founder that has never started.
  bool awaits_first_start = false;
  /// For a running member: the last revision that it has applied, or 0 if that is unknown.
  std::int64_t revision = 0;
  /// That of the member's log, or 0 if it is empty or unknown. Each founding draws another id.
  std::uint64_t cluster_id = 0;
  /// For a running member: the id with which it lists the observer, or 0.
  std::uint64_t observer_id = 0;
  /// For a waiting member: the `initial-cluster-token` with which it would found a cluster.
  std::string cluster_token;
};

/// The last catalog write that a storage node knows.
struct WriteReport {
  std::string write_id;
  std::int64_t revision = 0;
  std::int64_t storage_node_count = 0;
};

/// Returns whether the members are founding their cluster, so that `self` has nothing to lose.
[[nodiscard]] bool is_first_start(const MemberObservation& self,
                                  const std::vector<MemberObservation>& peers);

/// Returns whether the empty member `self` starts a new cluster: the peers that it reaches wait
/// with empty logs, form a majority with it, and follow it in the order of names.
[[nodiscard]] bool is_founder(const MemberObservation& self,
                              const std::vector<MemberObservation>& peers);

/// Returns whether so many peers wait with logs behind that of `self` that the remaining members
/// have a majority only together. A write that `self` has lost is then on one of those members.
[[nodiscard]] bool is_admitted_by_peers(const MemberObservation& self,
                                        const std::vector<MemberObservation>& peers);

/// Returns the latest of `reports`, which are by node id, if they cover every acknowledged write.
/// Such a write is on at least two storage nodes, unless the cluster has only two.
[[nodiscard]] std::optional<WriteReport> find_last_write(
    const std::map<std::string, WriteReport>& reports);

/// Returns whether `log` of `self` has `last_write`, or else all running peers have it and no other
/// waiting peer starts for the same reason.
[[nodiscard]] bool is_admitted_by_nodes(const MemberObservation& self, const EtcdLog& log,
                                        const std::vector<MemberObservation>& peers,
                                        const WriteReport& last_write);

}  // namespace nearcut
