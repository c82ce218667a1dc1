#pragma once

#include "base/json.h"
#include "base/result.h"
#include "catalog/records/membership.h"
#include "catalog/replication/catalog_cache.h"
#include "etcd/etcd_client.h"
#include "net/event_loop.h"
#include "net/http_server.h"
#include "net/rpc.h"
#include "net/transport.h"
#include "service/config.h"
#include "service/memory.h"
#include "service/metrics.h"

namespace nearcut {

class BackgroundPacer;
class CatalogLease;
class DiskSet;
class RelayClient;

/// The shared parts of a node. The context and its members outlive every service.
struct NodeContext {
  const NodeConfig& config;
  const NodeRecord& self;
  NodeMemory& memory;
  EventLoop& loop;
  Transport& transport;
  Rpc& rpc;
  HttpServer& http_server;
  EtcdClient& etcd;
  /// Loaded before the services are created, from the snapshot if etcd is unavailable.
  CatalogCache& catalog;
  Membership& membership;
  CatalogLease& catalog_lease;
  MetricsRegistry& metrics;
  const DiskSet& disks;
  BackgroundPacer& background_pacer;
  /// Null unless is_catalog_follower().
  RelayClient* relay;
};

/// A part of a node. Its constructor registers routes, handlers and metrics; no message or request
/// arrives before every service has started.
class Service {
 public:
  virtual ~Service() = default;

  /// Starts background work. Must not wait for etcd or for other nodes.
  [[nodiscard]] virtual Status start() { return {}; }

  /// Joins the service's threads and makes its HTTP handlers return. Services stop in reverse order
  /// of creation. RPC, etcd calls and HTTP connections already fail then; the loop still runs, and
  /// stops before any service is destroyed.
  virtual void stop() {}

  /// Returns the reason why the node should not count as serving yet. Thread-safe.
  [[nodiscard]] virtual Status check_ready() const { return {}; }

  /// Adds members to this node's object in `nearcut cluster status`. Thread-safe; must not block.
  virtual void describe_status(Json& /*status*/) const {}

  /// Adds members that describe the whole cluster to `nearcut cluster status`. Thread-safe.
  virtual void describe_cluster_status(Json& /*cluster*/) {}
};

}  // namespace nearcut
