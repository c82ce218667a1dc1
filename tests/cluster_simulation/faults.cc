#include "cluster_simulation/faults.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "client/catalog_write.h"
#include "cluster_simulation/blocking_socket.h"
#include "cluster_simulation/os/network.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr int kHostCount = 32;
constexpr std::size_t kMaxStorageNodeCount = 5;

/// Blocks network links during its lifetime.
class BlockedLinks {
 public:
  ~BlockedLinks() {
    for (const auto link : links_) {
      get_network_conditions().blocked_links.erase(link);
    }
  }

  void block_link(int source_host, int destination_host) {
    links_.push_back(get_network_conditions().blocked_links.emplace(source_host, destination_host));
  }

  void separate_hosts(int first_host, int second_host) {
    block_link(first_host, second_host);
    block_link(second_host, first_host);
  }

  void isolate_host(int host) {
    for (int other_host = 0; other_host < kHostCount; ++other_host) {
      if (other_host != host) {
        separate_hosts(host, other_host);
      }
    }
  }

 private:
  std::vector<decltype(NetworkConditions::blocked_links)::iterator> links_;
};

Machine& draw_machine(const FaultContext& context, const std::string& fault_name) {
  Machine& machine = draw_element(context.cluster.machines);
  count_event("fault: " + fault_name, machine.name);
  return machine;
}

void stop_service(const FaultContext& context) {
  const bool is_graceful = draw_one_in(3);
  Machine& machine = draw_machine(context, is_graceful ? "terminate" : "kill");
  machine.stop_service(is_graceful ? 5s : 0s);
  context.wait_during_fault();
  machine.start_service();
}

void cut_power(const FaultContext& context) {
  std::vector<Machine*> machines;
  if (!context.is_single_fault && draw_one_in(3)) {
    count_event("fault: power loss", "all storage nodes");
    machines = context.cluster.storage_nodes;
  } else {
    machines = {&draw_machine(context, "power loss")};
  }
  BlockedLinks links;
  for (Machine* machine : machines) {
    links.isolate_host(machine->host);
    machine->stop_service();
    for (FileSystem* disk : machine->disks) {
      drop_unsynced_writes(*disk->root);
    }
  }
  context.wait_during_fault();
  std::ranges::for_each(machines, &Machine::start_service);
}

void pause_service(const FaultContext& context) {
  Process& process = *draw_machine(context, "pause").process;
  pause_process(process);
  context.wait_during_fault();
  resume_process(process);
}

void isolate_machine(const FaultContext& context) {
  BlockedLinks links;
  links.isolate_host(draw_machine(context, "isolation").host);
  context.wait_during_fault();
}

/// Cuts some machines off from etcd or from all others. Clients still reach both sides.
void partition_network(const FaultContext& context) {
  const auto& machines = context.cluster.machines;
  std::set<int> hosts{draw_element(machines).host};
  if (!context.is_single_fault) {
    hosts.insert({draw_element(context.cluster.gateways)->host, draw_element(machines).host});
  }
  const std::string_view kind = draw_choice({"both ways", "outgoing", "incoming", "from etcd"});
  count_event("fault: partition", fmt::format("hosts {}, {}", hosts, kind));
  BlockedLinks links;
  for (const int host : hosts) {
    for (const Machine& other : machines) {
      if (hosts.contains(other.host) || (kind == "from etcd" && &other != &machines.front())) {
        continue;
      }
      if (kind != "incoming") {
        links.block_link(host, other.host);
      }
      if (kind != "outgoing") {
        links.block_link(other.host, host);
      }
    }
  }
  context.wait_during_fault();
}

void remove_etcd_quorum(const FaultContext& context) {
  count_event("fault: etcd quorum loss");
  ++context.cluster.etcd.quorum_loss_count;
  context.wait_during_fault();
  --context.cluster.etcd.quorum_loss_count;
}

void revoke_etcd_leases(const FaultContext& context) {
  count_event("fault: etcd lease revocation");
  context.cluster.etcd.revoke_all_leases();
}

void roll_back_etcd(const FaultContext& context) {
  if (!context.is_single_fault) {
    context.rollback.roll_back_etcd();
  }
}

void roll_back_etcd_without_nodes(const FaultContext& context,
                                  const std::vector<Machine*>& outdated_nodes) {
  const auto& machines = context.cluster.machines;
  std::set<int> hosts;
  std::ranges::transform(outdated_nodes, std::inserter(hosts, hosts.end()), &Machine::host);
  const std::string_view kind = draw_choice({"stopped", "partitioned", "without etcd"});
  count_event("fault: catalog fork", fmt::format("hosts {} are {}", hosts, kind));
  BlockedLinks links;
  for (Machine* node : outdated_nodes) {
    if (kind == "stopped") {
      node->stop_service();
      continue;
    }
    for (const Machine& other : machines) {
      if (kind == "partitioned" ? !hosts.contains(other.host) : &other == &machines.front()) {
        links.separate_hosts(node->host, other.host);
      }
    }
  }
  context.rollback.roll_back_etcd();
  if (kind == "stopped") {
    std::ranges::for_each(outdated_nodes, &Machine::start_service);
  }
}

void fail_disk(const FaultContext& context) {
  static constexpr std::pair<DiskFault, const char*> kDiskFaults[] = {
      {DiskFault::io_error, "EIO"},        {DiskFault::sporadic_io_error, "sporadic EIO"},
      {DiskFault::read_only, "read-only"}, {DiskFault::full, "full"},
      {DiskFault::blocked, "blocked"},     {DiskFault::slow, "slow"}};
  const auto [fault, name] = draw_element(kDiskFaults);
  const Machine& machine =
      *draw_element(draw_one_in(6) ? context.cluster.gateways : context.cluster.storage_nodes);
  FileSystem& disk = *draw_element(machine.disks);
  count_event(fmt::format("fault: disk {}", name), disk.name);
  disk.set_fault(fault);
  context.wait_during_fault();
  disk.set_fault(DiskFault::none);
}

void empty_disk(const FaultContext& context) { context.damage.empty_disk(); }
void revert_disk(const FaultContext& context) { context.damage.revert_disk(); }
void corrupt_files(const FaultContext& context) { context.damage.corrupt_files(); }

void add_storage_node(const FaultContext& context) {
  if (context.cluster.storage_nodes.size() < kMaxStorageNodeCount) {
    count_event("fault: new node");
    context.cluster.add_storage_node();
  }
}

/// Either request may fail, so the node may stay drained.
void drain_node(const FaultContext& context, const std::string& id) {
  count_event("fault: drain", id);
  const Connection connection = context.cluster.connect_client();
  const std::string path = "/v1/replication/draining/" + id;
  std::ignore = write_json(connection, Role::admin, "PUT", path, {});
  context.wait_during_fault();
  std::ignore = write_json(connection, Role::admin, "DELETE", path, {});
}

void drain_random_node(const FaultContext& context) {
  drain_node(context, draw_element(context.cluster.storage_nodes)->name);
}

/// The node may return before or after the end of its maintenance.
void stop_for_maintenance(const FaultContext& context) {
  Machine& machine = *draw_element(context.cluster.storage_nodes);
  count_event("fault: maintenance", machine.name);
  std::ignore = write_json(context.cluster.connect_client(), Role::admin, "PUT",
                           "/v1/replication/maintenance/" + machine.name,
                           {{"duration_seconds", draw_choice({2, 10, 3600})}});
  machine.stop_service(5s);
  context.wait_during_fault();
  machine.start_service();
}

constexpr FaultKind kFaultKinds[] = {
    {3, stop_service},       {2, cut_power},         {3, pause_service},
    {1, isolate_machine},    {5, partition_network}, {1, remove_etcd_quorum},
    {1, revoke_etcd_leases}, {5, fail_disk},         {2, empty_disk},
    {1, revert_disk},        {1, corrupt_files},     {1, add_storage_node},
    {2, drain_random_node},  {1, roll_back_etcd},    {2, stop_for_maintenance}};

bool is_write_request(std::string_view request) {
  return std::ranges::any_of(std::array{"PUT /", "PATCH /", "DELETE /", "POST /v1/datasets",
                                        "POST /v1/ingests", "POST /v3/kv/txn"},
                             [&](const char* prefix) { return request.starts_with(prefix); });
}

Status repeat_request(const Endpoint& server, const std::string& request) {
  count_event("fault: repeated request", request.substr(0, request.find('\r')));
  NEARCUT_ASSIGN_OR_RETURN(Socket socket,
                           Socket::connect_to({format_host(server.host), server.port},
                                              format_host(get_current_process()->host), {}));
  NEARCUT_RETURN_IF_ERROR(send_text(socket, request));
  std::string response;
  return receive_text(socket, response);
}

}  // namespace

std::vector<FaultKind> draw_fault_kinds() {
  std::vector<FaultKind> kinds(std::begin(kFaultKinds), std::end(kFaultKinds));
  if (draw_one_in(2)) {
    for (FaultKind& kind : kinds) {
      kind.weight = draw_choice({0, 0, 1, 8});
    }
  }
  return kinds;
}

void fork_catalog(const FaultContext& context) {
  // Neither history has a majority of the witnesses if half of them are outdated.
  const bool is_even_split = draw_one_in(2);
  std::vector<Machine*> outdated_nodes;
  std::ranges::copy_if(context.cluster.gateways, std::back_inserter(outdated_nodes),
                       [&](const Machine*) { return is_even_split || draw_one_in(2); });
  std::vector<Machine*> current_nodes = context.cluster.storage_nodes;
  const std::int64_t node_count = std::ssize(current_nodes);
  for (auto count = is_even_split ? node_count / 2 : draw_integer(0, node_count - 1); count > 0;
       --count) {
    outdated_nodes.push_back(draw_element(current_nodes));
    std::erase(current_nodes, outdated_nodes.back());
  }
  // Both histories may then have different placement maps with the same epoch.
  const std::jthread joining_thread([&] {
    sleep_for(draw_duration(1ms, 1s));
    if (draw_one_in(3)) {
      add_storage_node(context);
    }
  });
  roll_back_etcd_without_nodes(context, outdated_nodes);
  // An operator may take a refusing node for a failed one, and replace it.
  if (draw_one_in(3)) {
    add_storage_node(context);
  }
  if (!draw_one_in(3)) {
    drain_node(context, draw_element(current_nodes)->name);
  }
}

void fail_machines(const std::vector<Machine*>& machines, bool is_destructive,
                   const std::function<void()>& wait_during_fault) {
  const std::string_view kind =
      is_destructive ? "destruction" : draw_choice({"kill", "pause", "isolation", "power loss"});
  const bool is_silent =
      kind == "isolation" || kind == "power loss" || (is_destructive && draw_one_in(2));
  BlockedLinks links;
  std::vector<std::function<void()>> reversals;
  for (Machine* machine : machines) {
    count_event(fmt::format("burst: {}", kind), machine->name);
    if (is_silent) {
      links.isolate_host(machine->host);
    }
    if (kind == "pause") {
      pause_process(*machine->process);
      reversals.emplace_back([process = machine->process] { resume_process(*process); });
    } else if (kind != "isolation") {
      machine->stop_service();
      reversals.emplace_back([machine] { machine->start_service(); });
    }
    for (FileSystem* disk : machine->disks) {
      if (kind == "power loss") {
        drop_unsynced_writes(*disk->root);
      } else if (is_destructive && machine->name.starts_with("storage")) {
        erase_disk(*disk);
      }
    }
  }
  wait_during_fault();
  for (const auto& reverse : reversals) {
    reverse();
  }
}

void start_repeating_requests(std::int64_t period) {
  get_network_conditions().observe_request = [period, process = get_current_process()](
                                                 const Endpoint& server,
                                                 const std::string& request) {
    if (is_write_request(request) && draw_one_in(period)) {
      start_thread(*process, [=] {
        sleep_for(draw_duration(0s, get_network_conditions().max_delay));
        std::ignore = repeat_request(server, request);
      });
    }
  };
}

}  // namespace nearcut::cluster_simulation
