#pragma once

// In a large cluster, only a few nodes talk to etcd: the relays. Each other node, a follower, gets
// the catalog's changes from one relay, reports its liveness to it, and sends its etcd requests
// through it. See journal/design/catalog-relays.md.

#include <chrono>

#include "net/message.h"

namespace nearcut {

/// A RelayHeartbeat, which a RelayStatus answers.
inline constexpr MessageType kRelayHeartbeat{Channel::node, 30};
/// A RelayChangesRequest. The response's header is the relay's session id, which changes with each
/// watch of etcd, and its payload is a CatalogChanges.
inline constexpr MessageType kGetRelayChanges{Channel::node, 31};
/// A ForwardedCall. The response's payload is etcd's response.
inline constexpr MessageType kForwardEtcdCall{Channel::node, 32};

/// The longest time for which a relay delays a response to wait for a change.
inline constexpr std::chrono::milliseconds kMaxChangeWaitTime{10'000};

}  // namespace nearcut
