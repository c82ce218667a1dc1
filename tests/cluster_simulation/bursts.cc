#include "cluster_simulation/bursts.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "client/catalog_write.h"
#include "cluster_simulation/faults.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"
#include "cluster_simulation/workload.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr int kMaxAddedNodeCount = 2;
constexpr auto kToleranceTimeout = 400s;

constexpr Topology kTopologies[] = {{.storage_count = 5, .gateway_count = 3},
                                    {.storage_count = 4, .gateway_count = 3, .rack_count = 2},
                                    {.storage_count = 9, .gateway_count = 3, .rack_count = 3},
                                    {.storage_count = 7, .gateway_count = 3, .rack_count = 4},
                                    {.storage_count = 6, .gateway_count = 3, .rack_count = 5}};

/// A majority of fewer witnesses does not survive the topology's bursts.
std::size_t get_needed_witness_count(const Topology& topology) {
  return topology.rack_count == 3 || topology.rack_count == 4 ? topology.storage_count : 5;
}

}  // namespace

Topology draw_burst_topology() { return draw_element(kTopologies); }

Bursts::Bursts(Cluster& cluster, std::int64_t replica_count)
    : cluster_(cluster),
      constant_dataset_{"constant", replica_count},
      changing_dataset_{"changing", replica_count} {
  for (DatasetModel* dataset : {&constant_dataset_, &changing_dataset_}) {
    require_success("no recovery", "required ingest", [&] {
      return replace_dataset(cluster_.connect_client(), *dataset, ++last_write_id_);
    });
  }
}

void Bursts::wait_for_reported_tolerance() const {
  const Connection connection = cluster_.connect_client();
  const auto is_tolerant = [&](const Json& status) {
    const Json& replication = status.at("replication");
    return replication.at("state") == "healthy" &&
           replication.at("pools").back().at("tolerated_failure_count") >=
               constant_dataset_.replica_count - 1 &&
           status.at("catalog").at("witness_ids").size() >=
               get_needed_witness_count(cluster_.topology);
  };
  for (const Time deadline = get_time() + kToleranceTimeout;; sleep_for(1s)) {
    const Result<Json> status = connection.request_json("GET", "/v1/cluster");
    if (status && is_tolerant(*status)) {
      return;
    }
    if (get_time() > deadline) {
      report_violation("no recovery", status ? format_json(*status) : status.error().message);
    }
  }
}

std::array<std::vector<Machine*>, 2> Bursts::draw_failing_machines() const {
  std::vector<Machine*> others = cluster_.storage_nodes;
  others.insert(others.end(), cluster_.gateways.begin(), cluster_.gateways.end());
  const int rack_count = cluster_.topology.rack_count;
  const Machine* drawn = draw_element(cluster_.storage_nodes);
  const bool is_rack = rack_count == 2 || (rack_count > 0 && !draw_one_in(4));
  const auto failing = std::ranges::stable_partition(others, [&](const Machine* machine) {
    return is_rack ? machine->rack != drawn->rack : machine != drawn;
  });
  std::array<std::vector<Machine*>, 2> machines{{{failing.begin(), failing.end()}, {}}};
  others.erase(failing.begin(), failing.end());
  if (rack_count != 2) {
    machines[1] = {draw_element(others)};
    if (draw_one_in(2)) {
      std::swap(machines[0], machines[1]);
    }
  }
  count_event(rack_count == 2 ? "burst: one of two racks"
                              : (is_rack ? "burst: rack and node" : "burst: two nodes"));
  return machines;
}

void Bursts::inject_burst(const std::function<void()>& wait_during_fault) {
  const auto machines = draw_failing_machines();
  const bool is_destructive = draw_one_in(2);
  const bool changes_count = draw_one_in(2);
  const Connection connection = cluster_.connect_client();
  std::jthread changing_thread([&] {
    for (auto count = changes_count ? draw_integer(1, 3) : 0; count > 0; --count) {
      sleep_for(draw_duration(0s, 2s));
      count_event("burst: change of the replica count");
      std::ignore = set_replica_count(connection, changing_dataset_, draw_integer(2, 3));
    }
  });
  if (std::ssize(cluster_.storage_nodes) < cluster_.topology.storage_count + kMaxAddedNodeCount &&
      draw_one_in(3)) {
    count_event("burst: new node");
    cluster_.add_storage_node();
  }
  sleep_for(draw_duration(0s, 2s));
  fail_machines(machines[0], is_destructive, [&] {
    sleep_for(draw_duration(0s, draw_choice({0s, 1s, 12s})));
    fail_machines(machines[1], is_destructive, wait_during_fault);
  });
  changing_thread.join();
  if (is_destructive && changes_count) {
    // It may have had only two replicas.
    require_success("no recovery", "required purge", [&] {
      const auto response =
          write_json(connection, Role::ingest, "DELETE", "/v1/datasets/changing?purge=true", {});
      return response || response.error().code == ErrorCode::not_found
                 ? Status{}
                 : tl::make_unexpected(response.error());
    });
    changing_dataset_ = {changing_dataset_.name, changing_dataset_.replica_count};
  }
}

void Bursts::reset_datasets() {
  const Connection connection = cluster_.connect_client();
  if (changing_dataset_.latest.get_acknowledged_index() == 0) {
    require_success("no recovery", "required ingest", [&] {
      return replace_dataset(connection, changing_dataset_, ++last_write_id_);
    });
  }
  for (DatasetModel* dataset : {&constant_dataset_, &changing_dataset_}) {
    require_success("lost write", "required query",
                    [&] { return read_dataset(connection, *dataset).map([](const auto&) {}); });
  }
  require_success("no recovery", "required replica count", [&] {
    return set_replica_count(connection, changing_dataset_, changing_dataset_.replica_count);
  });
}

}  // namespace nearcut::cluster_simulation
