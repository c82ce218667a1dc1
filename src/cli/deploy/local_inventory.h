#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cli/deploy/inventory.h"
#include "net/socket.h"

namespace nearcut {

struct LocalClusterOptions {
  /// An absent count keeps the cluster's, or is the default for a new cluster.
  std::optional<std::int64_t> storage_count;
  std::optional<std::int64_t> compute_count;
  std::optional<std::int64_t> metadata_count;
  /// If absent, new nodes have no rack.
  std::optional<std::int64_t> rack_count;
  /// Added to the cluster's settings. A running node uses them from its next start.
  NodeSettings settings;
};

/// Chooses free ports below the kernel's ephemeral range. While it lives, no other allocator on the
/// machine chooses the same ones.
class PortAllocator {
 public:
  [[nodiscard]] Result<std::uint16_t> allocate_port(const Inventory& inventory);

 private:
  std::vector<Socket> locks_;
};

/// Adds nodes to a local cluster's `inventory`, which may be empty, until it matches `options`.
/// Each node gets a loopback address of its own, so that a packet filter can tell nodes apart.
[[nodiscard]] Status extend_local_inventory(const LocalClusterOptions& options,
                                            PortAllocator& ports, Inventory& inventory);

}  // namespace nearcut
