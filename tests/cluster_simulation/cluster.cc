#include "cluster_simulation/cluster.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "cluster_simulation/os/descriptor.h"
#include "cluster_simulation/os/network.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"
#include "node/node.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr int kFirstHost = 10;
constexpr std::uint16_t kEtcdPort = 2379;

std::chrono::seconds draw_seconds(std::int64_t inclusive_min, std::int64_t inclusive_max) {
  return std::chrono::seconds(draw_integer(inclusive_min, inclusive_max));
}

/// The periods are short, so that repair, expiry and collection happen during the faults.
NodeConfig draw_common_config() {
  NodeConfig config;
  config.etcd_endpoints = {fmt::format("http://{}:{}", format_host(kFirstHost), kEtcdPort)};
  config.cluster_secret = generate_random_hex(32);
  config.root_token_sha256 = compute_sha256(as_byte_span(kRootToken));
  config.memory_bytes = draw_choice({64, 128, 512}) * kMebibyte;
  config.worker_threads = draw_integer(1, 2);
  config.query_slots = draw_choice({1, 2, 64});
  config.query_queue_length = draw_choice({1, 256});
  config.user_running_queries = draw_choice({1, 16});
  config.unreadable_timeout = draw_seconds(10, 30);
  config.repair_delay = draw_seconds(1, 8);
  config.scrub_interval = draw_seconds(10, 20);
  config.garbage_collection_interval = draw_seconds(1, 6);
  const std::int64_t max_expiry_seconds = draw_choice({10, 60});
  config.version_retention = draw_seconds(3, max_expiry_seconds);
  config.discarded_retention = draw_seconds(3, max_expiry_seconds);
  config.ingest_timeout = draw_seconds(10, max_expiry_seconds);
  return config;
}

void supervise_service(Machine& machine) {
  const Duration clock_offset = draw_duration(0s, 2s);
  while (true) {
    while (machine.stop_count > 0) {
      wait_for_key(&machine.stop_count);
    }
    Process& process = create_process(machine.name, machine.host);
    process.clock_offset = clock_offset;
    machine.process = &process;
    machine.exit_status = {};
    start_thread(process, [&] {
      const Status& status = machine.exit_status = machine.run_service();
      count_event("service exit", status ? "" : status.error().message);
      if (!status) {
        machine.last_failure = status;
      }
      kill_process(process);
    });
    while (process.is_alive) {
      wait_for_key(&process);
    }
    sleep_for(draw_duration(50ms, 1s));
  }
}

}  // namespace

void Machine::stop_service(Duration grace_period) {
  ++stop_count;
  if (grace_period > 0s && process->is_alive) {
    send_termination_signal(*process);
    wait_for_key(process, get_time() + grace_period);
  }
  kill_process(*process);
}

void Machine::start_service() {
  --stop_count;
  exit_status = {};
  wake_threads(&stop_count);
}

Cluster::Cluster(Topology topology) : topology(topology), config_(draw_common_config()) {
  add_machine("etcd").run_service = [this] {
    return etcd.serve_clients({format_host(kFirstHost), kEtcdPort});
  };
  const int storage_count = topology.storage_count;
  // Half of the clusters have one or two relays, and the other nodes follow those.
  const auto add_relay = [this](const char* id, int machine_index) {
    config_.catalog_relays.push_back(
        {id, {format_host(kFirstHost + machine_index), config_.transport_address.port}});
  };
  const std::int64_t relay_choice = draw_integer(0, 5);
  if (relay_choice < 3) {
    add_relay("storage-0", 1);
  }
  if (relay_choice == 0) {
    add_relay("storage-1", 2);
  } else if (relay_choice == 1) {
    add_relay("gateway-0", storage_count + 1);
  }
  for (int count = storage_count; count > 0; --count) {
    add_storage_node();
  }
  for (int index = 0; index < topology.gateway_count; ++index) {
    gateways.push_back(
        &add_node(NodeRole::compute, fmt::format("gateway-{}", index), index, /*disk_count=*/1));
  }
}

void Cluster::add_storage_node() {
  const std::size_t index = storage_nodes.size();
  storage_nodes.push_back(&add_node(NodeRole::storage, fmt::format("storage-{}", index),
                                    index % std::max(topology.rack_count, 1), draw_integer(1, 2)));
}

Connection Cluster::connect_client(std::string_view token) const {
  ClientConfig client{.token = std::string(token)};
  for (const Machine* gateway : gateways) {
    client.endpoints.push_back(
        fmt::format("http://{}:{}", format_host(gateway->host), config_.http_address.port));
  }
  return Connection(std::move(client));
}

Machine& Cluster::add_machine(std::string name) {
  Machine& machine = machines.emplace_back(
      Machine{.name = std::move(name), .host = kFirstHost + static_cast<int>(machines.size())});
  machine.process = &create_process(machine.name, machine.host);
  start_thread(*get_current_process(), [&machine] { supervise_service(machine); });
  return machine;
}

Machine& Cluster::add_node(NodeRole role, const std::string& id, std::size_t rack_index,
                           std::int64_t disk_count) {
  Machine& machine = add_machine(id);
  NodeConfig config = config_;
  config.id = id;
  config.role = role;
  config.rack = machine.rack = topology.rack_count > 0 ? fmt::format("rack-{}", rack_index) : "";
  config.transport_address.host = config.http_address.host = format_host(machine.host);
  for (std::int64_t index = 0; index < disk_count; ++index) {
    const std::string disk_name = fmt::format("{}-disk-{}", id, index);
    machine.disks.push_back(&mount_file_system(disk_name));
    config.data_directories.emplace_back(fmt::format("/{}/{}", disk_name, kDataDirectoryName));
  }
  machine.run_service = [config] { return run_node(config); };
  return machine;
}

Status Cluster::check_health(const Connection& connection) const {
  for (const Machine& machine : machines) {
    if (!machine.process->is_alive) {
      NEARCUT_RETURN_IF_ERROR(machine.exit_status);
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(Json status, connection.request_json("GET", "/v1/cluster"));
  Json node_reasons;
  for (Json& node : status["nodes"]) {
    if (node["has_catalog_conflict"] == true) {
      return make_error(ErrorCode::failed_precondition, "{}", format_json(node["reason"]));
    }
    if (node["state"] != "ready") {
      node_reasons[node.value("id", "")] = node["reason"];
    }
  }
  if (status["is_healthy"] != true || status["nodes"].size() != machines.size() ||
      status["replication"]["state"] == "degraded" || status["replication"]["state"] == "unknown") {
    return make_error(ErrorCode::unavailable, "nodes={} problems={} replication={}",
                      format_json(node_reasons), format_json(status["problems"]),
                      format_json(status["replication"]));
  }
  return {};
}

}  // namespace nearcut::cluster_simulation
