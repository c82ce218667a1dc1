#pragma once

#include "net/address.h"
#include "net/message.h"

namespace nearcut {

/// A node that talks to etcd for others. See relay_messages.h.
struct RelayAddress {
  NodeId id;
  Address transport_address;
};

}  // namespace nearcut
