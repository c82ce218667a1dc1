#include "node/status_service.h"

#include <ctime>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "catalog/relay/relay_client.h"
#include "disk/disk_set.h"
#include "net/certificate_expiry.h"
#include "net/handshake.h"
#include "node/catalog_refusal.h"
#include "node/connectivity_check.h"
#include "node/etcd_monitor.h"
#include "service/catalog_memory.h"

namespace nearcut {
namespace {

constexpr MessageType kDescribeNode{Channel::node, 0};
constexpr std::chrono::milliseconds kStatusTimeout{1500};
/// A gateway without connections first makes a TLS handshake with every node.
constexpr std::chrono::milliseconds kStatusTimeoutPerNode{5};
/// A catalog without room for a record of this size refuses even ingests of short series.
constexpr std::size_t kIngestRecordBytes = 1024;
constexpr std::string_view kMetricsContentType = "text/plain; version=0.0.4; charset=utf-8";

void add_process_metrics(NodeContext& context) {
  MetricsRegistry& metrics = context.metrics;
  metrics.add_counter("process_cpu_seconds_total", "User and system CPU time",
                      [] { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; });
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory", get_resident_bytes);
  metrics.add_gauge("nearcut_memory_budget_bytes", "The bound on resident memory",
                    [&] { return context.config.memory_bytes; });
  for (const auto& [name, pool] : context.memory.list_pools()) {
    metrics.add_gauge("nearcut_memory_pool_limit_bytes", "The size of a memory pool",
                      std::bind_front(&MemoryBudget::get_limit_bytes, pool), {{"pool", name}});
    metrics.add_gauge("nearcut_memory_pool_available_bytes", "The unreserved part of a memory pool",
                      std::bind_front(&MemoryBudget::get_available_bytes, pool), {{"pool", name}});
  }
}

void add_network_metrics(NodeContext& context) {
  MetricsRegistry& metrics = context.metrics;
  metrics.add_counter("nearcut_transport_sent_bytes_total", "Bytes sent to other nodes",
                      [&] { return context.transport.get_statistics().sent_bytes; });
  metrics.add_counter("nearcut_transport_received_bytes_total", "Bytes received from other nodes",
                      [&] { return context.transport.get_statistics().received_bytes; });
  metrics.add_gauge("nearcut_transport_connections", "Open connections to other nodes",
                    [&] { return context.transport.get_statistics().connection_count; });
  metrics.add_gauge("nearcut_http_connections", "Open connections of clients",
                    [&] { return context.http_server.get_statistics().connection_count; });
  metrics.add_counter("nearcut_http_requests_total", "HTTP requests",
                      [&] { return context.http_server.get_statistics().request_count; });
  metrics.add_counter("nearcut_http_failed_requests_total", "HTTP requests that ended in an error",
                      [&] { return context.http_server.get_statistics().failed_request_count; });
  metrics.add_gauge("nearcut_catalog_synchronized", "0 while the node serves without etcd, else 1",
                    [&] { return context.catalog.is_synchronized(); });
  metrics.add_gauge("nearcut_catalog_following",
                    "1 while the node reaches etcd through a relay, else 0",
                    [&] { return context.relay != nullptr && context.relay->is_following(); });
  metrics.add_gauge("nearcut_catalog_conflict",
                    "1 while the node refuses a foreign or older catalog in etcd, else 0",
                    [&] { return !context.catalog.check_conflict(); });
  for (const bool is_live : {true, false}) {
    metrics.add_gauge("nearcut_members", "Storage and compute nodes that this node knows",
                      [&context, is_live] {
                        return std::ranges::count(*context.membership.get_members(), is_live,
                                                  &Member::is_live);
                      },
                      {{"state", is_live ? "live" : "down"}});
  }
}

/// Returns the earliest expiry of the certificates that the node has loaded, or 0 without any.
std::time_t add_certificate_metrics(NodeContext& context) {
  std::time_t earliest_time = 0;
  const TlsFiles& files = context.config.tls_files;
  for (const auto& [name, path] :
       {std::pair("node", files.certificate_file), std::pair("authority", files.ca_file)}) {
    if (const auto time = read_file(path).and_then(parse_certificate_expiry)) {
      context.metrics.add_gauge("nearcut_certificate_expiry_timestamp_seconds",
                                "The Unix time at which a certificate of this node expires",
                                [time] { return *time; }, {{"certificate", name}});
      earliest_time = earliest_time == 0 ? *time : std::min(earliest_time, *time);
    }
  }
  return earliest_time;
}

Json describe_disks(const DiskSet& disks) {
  Json descriptions = Json::array();
  for (const auto& disk : disks.get_disks()) {
    const auto [state, reason] = disk->get_status();
    Json description{{"path", disk->get_path().string()}, {"state", get_disk_state_name(state)}};
    if (state != DiskState::healthy) {
      description["reason"] = reason;
    }
    descriptions.push_back(std::move(description));
  }
  return descriptions;
}

class StatusService final : public Service {
 public:
  StatusService(NodeContext& context, const ServiceList& services)
      : context_(context), services_(services) {
    add_process_metrics(context);
    add_network_metrics(context);
    context.metrics.add_gauge("nearcut_failed_disks", "Data directories that are not healthy",
                              [&disks = context.disks] {
                                return disks.get_disks().size() - disks.list_healthy_disks().size();
                              });
    context.metrics.add_gauge("nearcut_ready", "1 if every service of the node is ready, else 0",
                              [this] { return check_services().has_value(); });
    context.rpc.set_handler(kDescribeNode, [this](IncomingMessage, const Rpc::Responder& respond) {
      respond(RpcResponse{format_json(describe_node())});
    });

    HttpServer& server = context.http_server;
    server.add_route("GET", "/health", kPublicRoute, [this](HttpExchange& exchange) -> Status {
      if (exchange.find_query_parameter("peers") == "true") {
        NEARCUT_RETURN_IF_ERROR(connectivity_.wait_for_peer());
      }
      return exchange.send_json({{"state", "alive"}});
    });
    server.add_route("GET", "/ready", kPublicRoute, [this](HttpExchange& exchange) {
      return check_services() ? exchange.send_json({{"state", "ready"}})
                              : make_error(ErrorCode::unavailable,
                                           "the node is not ready; GET /v1/node gives the reason");
    });
    server.add_route("GET", "/metrics", Role::read, [this](HttpExchange& exchange) {
      return exchange.send_response(kMetricsContentType, context_.metrics.format_metrics());
    });
    server.add_route("GET", "/v1/node", Role::read, [this](HttpExchange& exchange) {
      return exchange.send_json(describe_node());
    });
    server.add_route("GET", "/v1/routes", Role::read, [this](HttpExchange& exchange) {
      return exchange.send_json(describe_routes());
    });
    server.add_route("GET", "/v1/cluster", Role::read, [this](HttpExchange& exchange) {
      return exchange.send_response(kJsonContentType, *get_cluster_description());
    });
  }

  Status start() override {
    etcd_monitor_.start();
    return {};
  }

  void stop() override { etcd_monitor_.stop(); }

 private:
  using Clock = std::chrono::steady_clock;

  Status check_services() const {
    for (const auto& service : services_) {
      NEARCUT_RETURN_IF_ERROR(service->check_ready());
    }
    return {};
  }

  Json describe_node() const {
    Json status = convert_to_json(context_.self);
    const Status readiness = check_services();
    status["state"] = readiness ? "ready" : "starting";
    if (const Status conflict = context_.catalog.check_conflict(); !conflict) {
      status.update(describe_catalog_conflict(conflict.error()));
    } else if (!readiness) {
      status["reason"] = readiness.error().message;
    } else if (!context_.catalog.is_synchronized()) {
      status["reason"] = "it serves from its cached catalog; its log gives the cause";
    }
    const auto member = context_.membership.find_member(context_.self.id);
    if (member && member->is_live && member->incarnation == context_.self.incarnation) {
      status["registration_revision"] = member->revision;
    }
    status["version"] = NEARCUT_VERSION;
    status["protocol_version"] = kProtocolVersion;
    status["certificate_expiry_time"] = certificate_expiry_time_;
    status["catalog_revision"] = context_.catalog.get_revision();
    status["is_catalog_synchronized"] = context_.catalog.is_synchronized();
    status["resident_bytes"] = get_resident_bytes();
    status["peak_resident_bytes"] = get_peak_resident_bytes();
    for (const auto& [name, pool] : context_.memory.list_pools()) {
      status["pools"][name] = {
          {"limit_bytes", pool->get_limit_bytes()},
          {"reserved_bytes", pool->get_limit_bytes() - pool->get_available_bytes()}};
    }
    for (const auto& service : services_) {
      service->describe_status(status);
    }
    (context_.self.role == NodeRole::storage ? status["storage"] : status)["disks"] =
        describe_disks(context_.disks);
    return status;
  }

  Json describe_routes() const {
    Json routes;
    for (const auto& [method, pattern, role] : context_.http_server.list_routes()) {
      routes.push_back({{"method", method},
                        {"path", pattern},
                        {"role", role ? Json(get_role_name(*role)) : Json()}});
    }
    return {{"routes", routes}};
  }

  Json describe_cluster() {
    const auto members = context_.membership.get_members();
    const auto responses = context_.rpc.call_all_and_wait(
        list_node_ids(*members), kDescribeNode, {},
        kStatusTimeout + kStatusTimeoutPerNode * std::ssize(*members));
    Json nodes = Json::array();
    for (std::size_t index = 0; index < responses.size(); ++index) {
      const Result<Json> status = responses[index].and_then([](const IncomingMessage& response) {
        return parse_json(response.header, "the status");
      });
      Json& node = nodes.emplace_back(status ? *status : convert_to_json((*members)[index]));
      node["is_live"] = (*members)[index].is_live;
      if (!status) {
        node.update({{"state", "unreachable"}, {"reason", status.error().message}});
      }
    }
    const Json etcd_members = etcd_monitor_.describe_members();
    if (std::any_of(etcd_members.begin(), etcd_members.end(),
                    [](const Json& member) { return member.value("has_leader", false); })) {
      const Json unregistered_nodes =
          describe_unregistered_nodes(context_.etcd, context_.membership).value_or(Json::array());
      nodes.insert(nodes.end(), unregistered_nodes.begin(), unregistered_nodes.end());
    }
    nodes.insert(nodes.end(), etcd_members.begin(), etcd_members.end());
    const bool is_healthy = std::all_of(
        nodes.begin(), nodes.end(), [](const Json& node) { return node.at("state") == "ready"; });
    Json cluster{{"is_healthy", is_healthy},
                 {"problems", list_catalog_problems(nodes)},
                 {"nodes", std::move(nodes)}};
    for (const auto& service : services_) {
      service->describe_cluster_status(cluster);
    }
    const CatalogCapacity capacity{context_.catalog, context_.membership};
    if (const Status status = capacity.check_transaction(
            {.puts = {{std::string(kCatalogPrefix), std::string(kIngestRecordBytes, ' ')}}});
        !status) {
      cluster["problems"].push_back(status.error().message);
    }
    if (!cluster["problems"].empty()) {
      cluster["is_healthy"] = false;
    }
    return cluster;
  }

  /// Concurrent requests share one round of calls that started after they arrived, which bounds
  /// memory and traffic in a large cluster.
  std::shared_ptr<const std::string> get_cluster_description() {
    const Clock::time_point arrival_time = Clock::now();
    const std::lock_guard lock(description_mutex_);
    if (description_time_ < arrival_time) {
      const Clock::time_point start_time = Clock::now();
      description_ = std::make_shared<std::string>(format_json(describe_cluster()));
      description_time_ = start_time;
    }
    return description_;
  }

  NodeContext& context_;
  const ServiceList& services_;
  ConnectivityCheck connectivity_{context_};
  const std::time_t certificate_expiry_time_ = add_certificate_metrics(context_);
  EtcdMonitor etcd_monitor_{context_};
  std::mutex description_mutex_;
  std::shared_ptr<const std::string> description_;
  Clock::time_point description_time_;
};

}  // namespace

std::unique_ptr<Service> create_status_service(NodeContext& context, const ServiceList& services) {
  return std::make_unique<StatusService>(context, services);
}

}  // namespace nearcut
