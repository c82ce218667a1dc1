#include "cli/deploy/local_inventory.h"

#include <algorithm>
#include <random>

#include "base/bytes.h"
#include "base/processors.h"

namespace nearcut {
namespace {

constexpr std::int64_t kDefaultMetadataCount = 3;
constexpr std::int64_t kMaxMetadataCount = 5;
constexpr std::int64_t kDefaultStorageCount = 4;
constexpr std::int64_t kDefaultComputeCount = 3;
constexpr std::int64_t kMaxCountPerRole = 1000;
constexpr int kFirstPort = 10000;
constexpr int kLastPort = 32767;
constexpr int kMaxPortTryCount = 1000;
/// Allocators claim a port by listening on it at this address, which no node uses.
constexpr const char* kPortLockHost = "127.0.0.2";

int draw_random_integer(int minimum, int maximum) {
  std::random_device device;
  return std::uniform_int_distribution(minimum, maximum)(device);
}

std::string choose_loopback_host(const Inventory& inventory) {
  while (true) {
    std::string host = fmt::format("127.{}.{}.{}", draw_random_integer(1, 254),
                                   draw_random_integer(1, 254), draw_random_integer(1, 254));
    if (std::ranges::none_of(inventory.nodes, [&](const InventoryNode& node) {
          return node.transport_address.host == host;
        })) {
      return host;
    }
  }
}

Status add_nodes(std::string_view role, std::optional<std::int64_t> requested_count,
                 std::int64_t default_count, std::int64_t rack_count, PortAllocator& ports,
                 Inventory& inventory) {
  const std::int64_t current_count =
      std::ranges::count(inventory.nodes, role, &InventoryNode::role);
  const std::int64_t count =
      requested_count.value_or(current_count > 0 ? current_count : default_count);
  const std::int64_t minimum = role == kStorageRole ? 2 : 1;
  if (count < minimum || count > kMaxCountPerRole) {
    return make_error(ErrorCode::invalid_argument, "--{} {} is outside the range {} to {}{}", role,
                      count, minimum, kMaxCountPerRole,
                      count == 1 ? "; every segment is stored on two nodes" : "");
  }
  if (count < current_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--{} {} is below the {} nodes that the cluster already has", role, count,
                      current_count);
  }
  for (std::int64_t index = 0, missing_count = count - current_count; missing_count > 0; ++index) {
    const std::string id = fmt::format("{}-{}", role, index);
    if (std::ranges::count(inventory.nodes, id, &InventoryNode::id) > 0) {
      continue;
    }
    InventoryNode node{
        .id = id, .role = std::string(role), .data_directories = {"../../data/" + id}};
    node.rack = rack_count > 0 ? fmt::format("rack-{}", index % rack_count) : "";
    node.transport_address.host = choose_loopback_host(inventory);
    if (node.is_metadata()) {
      node.http_address.host = node.transport_address.host;
    }
    NEARCUT_ASSIGN_OR_RETURN(node.transport_address.port, ports.allocate_port(inventory));
    NEARCUT_ASSIGN_OR_RETURN(node.http_address.port, ports.allocate_port(inventory));
    inventory.nodes.push_back(std::move(node));
    --missing_count;
  }
  return {};
}

Status check_options(const LocalClusterOptions& options, const Inventory& inventory) {
  if (options.rack_count.value_or(1) < 1) {
    return make_error(ErrorCode::invalid_argument, "--racks is {}, expected at least 1",
                      *options.rack_count);
  }
  const std::int64_t member_count =
      std::ranges::count(inventory.nodes, kMetadataRole, &InventoryNode::role);
  const std::int64_t count = options.metadata_count.value_or(member_count);
  if (count == member_count && (member_count > 0 || !options.metadata_count)) {
    return {};
  }
  if (member_count > 0) {
    return make_error(ErrorCode::invalid_argument,
                      "--metadata {} differs from the {} etcd members that the cluster already has",
                      count, member_count);
  }
  if (count != kDefaultMetadataCount && count != kMaxMetadataCount) {
    return make_error(ErrorCode::invalid_argument, "--metadata is {}, expected {} or {}", count,
                      kDefaultMetadataCount, kMaxMetadataCount);
  }
  return {};
}

/// The nodes share this host. Two thirds of the storage nodes can still use all its processors.
/// More threads delay small queries (journal/design/small-query-latency.md).
std::int64_t choose_thread_count(const Inventory& inventory) {
  const std::int64_t storage_count =
      std::ranges::count(inventory.nodes, kStorageRole, &InventoryNode::role);
  return std::max<std::int64_t>(
      2, divide_rounding_up(3 * count_usable_processors(), 2 * storage_count));
}

}  // namespace

Result<std::uint16_t> PortAllocator::allocate_port(const Inventory& inventory) {
  Error last_error;
  for (int try_index = 0; try_index < kMaxPortTryCount; ++try_index) {
    const auto port = static_cast<std::uint16_t>(draw_random_integer(kFirstPort, kLastPort));
    if (std::ranges::any_of(inventory.nodes, [&](const InventoryNode& node) {
          return node.transport_address.port == port || node.http_address.port == port;
        })) {
      continue;
    }
    Result<Socket> lock = Socket::listen_on({kPortLockHost, port});
    const Result<Socket> probe =
        lock.and_then([&](const Socket&) { return Socket::listen_on({.port = port}); });
    if (probe) {
      locks_.push_back(*std::move(lock));
      return port;
    }
    last_error = probe.error();
  }
  return make_error(last_error.code, "found no free port from {} to {}: {}", kFirstPort, kLastPort,
                    last_error.message);
}

Status extend_local_inventory(const LocalClusterOptions& options, PortAllocator& ports,
                              Inventory& inventory) {
  NEARCUT_RETURN_IF_ERROR(check_options(options, inventory));
  const std::int64_t rack_count = options.rack_count.value_or(0);
  inventory.settings.emplace("tls", "false");
  for (const auto& [key, value] : options.settings) {
    inventory.settings[key] = value;
  }
  NEARCUT_RETURN_IF_ERROR(add_nodes(kStorageRole, options.storage_count, kDefaultStorageCount,
                                    rack_count, ports, inventory));
  inventory.settings.emplace("worker_threads", std::to_string(choose_thread_count(inventory)));
  NEARCUT_RETURN_IF_ERROR(add_nodes(kComputeRole, options.compute_count, kDefaultComputeCount,
                                    rack_count, ports, inventory));
  return add_nodes(kMetadataRole, options.metadata_count, kDefaultMetadataCount, rack_count, ports,
                   inventory);
}

}  // namespace nearcut
