#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "catalog/etcd_client.h"

namespace nearcut {

struct EtcdMember {
  std::string id;
  /// Empty, as is `client_url`, until the member has started for the first time.
  std::string name;
  std::string peer_url;
  std::string client_url;
};

[[nodiscard]] Result<std::vector<EtcdMember>> list_etcd_members(EtcdClient& etcd);

/// Succeeds if the member at `endpoint` has a leader and has applied every committed write.
[[nodiscard]] Status check_etcd_member(EtcdClient& etcd, const std::string& endpoint);

/// Returns an array with the state of the member at each of `endpoints`.
[[nodiscard]] Json describe_etcd_members(EtcdClient& etcd,
                                         const std::vector<std::string>& endpoints);

/// Removes the member whose name or peer URL is `name_or_peer_url`.
[[nodiscard]] Status remove_etcd_member(EtcdClient& etcd, const std::string& name_or_peer_url);

/// Lets an etcd process with an empty data directory join at `peer_url`. A failed member at this
/// URL before is removed: having lost its votes, it must not keep its identity. Idempotent
/// until the new member starts.
[[nodiscard]] Status add_etcd_member(EtcdClient& etcd, const std::string& peer_url);

}  // namespace nearcut
