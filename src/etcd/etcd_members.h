#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "etcd/etcd_client.h"
#include "net/address.h"

namespace nearcut {

struct EtcdMember {
  std::string id;
  /// Empty, as is `client_url`, until the member has started for the first time.
  std::string name;
  std::string peer_url;
  std::string client_url;
};

[[nodiscard]] Result<std::vector<EtcdMember>> list_etcd_members(EtcdClient& etcd);

/// Asks only the member at `endpoint`, which must pass check_etcd_member().
[[nodiscard]] Result<std::vector<EtcdMember>> list_etcd_members_at(EtcdClient& etcd,
                                                                   const std::string& endpoint);

/// Parses a URL such as "https://10.0.0.1:2379".
[[nodiscard]] Result<Address> parse_url_address(std::string_view url);

/// Succeeds if the member at `endpoint` has a leader and has applied every committed write.
[[nodiscard]] Status check_etcd_member(EtcdClient& etcd, const std::string& endpoint);

/// Returns the ids that a ReadComparison has reported, or none if etcd does not answer.
[[nodiscard]] std::set<std::string> list_corrupt_member_ids(EtcdClient& etcd);

/// Returns an array with the state of the member at each endpoint of `options`.
[[nodiscard]] Json describe_etcd_members(EtcdClient& etcd, const EtcdOptions& options);

/// Clears the alarms named `alarm_name`, or all if it is empty.
[[nodiscard]] Status clear_etcd_alarms(EtcdClient& etcd, std::string_view alarm_name = {});

/// Discards etcd's old revisions, shrinks each member's database, and
/// clears the alarm NOSPACE. Skips an unreachable member with a warning.
[[nodiscard]] Status reclaim_etcd_space(EtcdClient& etcd);

/// Removes the member whose name or peer URL is `name_or_peer_url`.
[[nodiscard]] Status remove_etcd_member(EtcdClient& etcd, const std::string& name_or_peer_url);

/// Lets an etcd process with an empty data directory join at `peer_url`. A failed member at this
/// URL before is removed: having lost its votes, it must not keep its identity. Idempotent
/// until the new member starts.
[[nodiscard]] Status add_etcd_member(EtcdClient& etcd, const std::string& peer_url);

}  // namespace nearcut
