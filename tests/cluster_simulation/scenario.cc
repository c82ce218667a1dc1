#include "cluster_simulation/scenario.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "cluster_simulation/bursts.h"
#include "cluster_simulation/faults.h"
#include "cluster_simulation/os/network.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"
#include "cluster_simulation/workload.h"
#include "cluster_simulation/wrappers.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr auto kFaultPhaseDuration = 20s;
/// Exceeds the longest delay between a node's attempts to repair its replicas.
constexpr auto kRecoveryTimeout = 400s;
constexpr auto kOperatorResponseTime = 200s;
/// The other seeds have more slots than concurrent queries.
constexpr int kMaxContendedSlotCount = 2;

class Scenario {
 public:
  Scenario(Topology topology, std::int64_t replica_count)
      : cluster_(topology), workload_(cluster_, fault_check_, replica_count) {}

  /// No operation may fail, and no acknowledged write be lost, during any burst.
  [[noreturn]] void run_bursts(std::int64_t replica_count) {
    wait_for_recovery();
    Bursts bursts(cluster_, replica_count);
    wait_for_recovery();
    workload_.start_clients();
    for (const Time end_time = get_time() + kFaultPhaseDuration; get_time() < end_time;) {
      sleep_for(draw_duration(0s, 5s));
      bursts.wait_for_reported_tolerance();
      fault_check_.begin_fault();
      bursts.inject_burst([this] {
        sleep_for(draw_fault_duration());
        workload_.require_readable_datasets("unavailable during a burst");
      });
      wait_for_recovery();
      fault_check_.end_fault();
      bursts.reset_datasets();
    }
    workload_.stop_clients();
    workload_.require_readable_datasets("lost write");
    report_success();
  }

  [[noreturn]] void run_phases(bool should_fork_catalog) {
    wait_for_recovery();
    workload_.start_clients();
    start_repeating_requests(draw_choice({0, 3, 10}));
    sleep_for(draw_duration(0s, 5s));
    if (draw_one_in(2)) {
      rollback_.save_old_backup();
    }
    if (!should_fork_catalog && draw_one_in(4)) {
      inject_single_faults();
    } else {
      inject_overlapping_faults(should_fork_catalog || draw_one_in(4));
    }
    record_log_line("all faults have ended");
    get_network_conditions().observe_request = {};
    stop_clients();
    wait_for_recovery();
    workload_.require_readable_datasets("lost write");
    if (rollback_.restore_old_backup_temporarily()) {
      wait_for_recovery();
      workload_.require_readable_datasets("lost write");
    }
    workload_.require_successful_ingest();
    if (draw_one_in(4)) {
      // No read reveals this loss.
      damage_.empty_disk();
      wait_for_recovery();
    }
    check_redundancy();
    report_success();
  }

 private:
  static Duration draw_fault_duration() { return draw_duration(0s, draw_choice({1s, 6s, 16s})); }

  /// Every dataset must be readable during each fault, and no operation or node may fail because of
  /// one.
  void inject_single_faults() {
    const auto wait_during_fault = [this] {
      fault_check_.record_cluster_state();
      sleep_for(draw_fault_duration());
      workload_.require_readable_datasets("unavailable during a single fault");
    };
    for (const Time end_time = get_time() + kFaultPhaseDuration; get_time() < end_time;) {
      fault_check_.begin_fault();
      draw_weighted_element(fault_kinds_)
          .inject({cluster_, damage_, rollback_, wait_during_fault, /*is_single_fault=*/true});
      wait_for_recovery();
      fault_check_.end_fault();
    }
    for (const Machine& machine : cluster_.machines) {
      if (!machine.last_failure) {
        report_violation("crash", machine.name + ": " + machine.last_failure.error().message);
      }
    }
  }

  void inject_overlapping_faults(bool should_fork_catalog) {
    NetworkConditions& network = get_network_conditions();
    network.delay_period = draw_choice({0, 200, 2000});
    network.reset_period = draw_choice({0, 200, 2000});
    const FaultContext context{cluster_, damage_, rollback_,
                               [] { sleep_for(draw_fault_duration()); }};
    std::vector<std::jthread> threads(draw_integer(2, 10));
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        sleep_for(draw_duration(0s, kFaultPhaseDuration));
        draw_weighted_element(fault_kinds_).inject(context);
      });
    }
    if (should_fork_catalog) {
      sleep_for(draw_duration(0s, kFaultPhaseDuration / 2));
      fork_catalog(context);
      // Clients write, and records expire, before the operator reacts.
      sleep_for(draw_duration(0s, kFaultPhaseDuration));
    }
    threads.clear();
    network.delay_period = network.reset_period = 0;
  }

  /// Queued queries fail one after the other while nodes refuse the catalog, so the operator does
  /// not wait for all of them. Where no query queues, all must end without the operator.
  void stop_clients() {
    if (cluster_.get_common_config().query_slots > kMaxContendedSlotCount) {
      workload_.stop_clients();
      return;
    }
    bool have_clients_stopped = false;
    const std::jthread operator_thread([&] {
      if (!have_clients_stopped &&
          !wait_for_key(&have_clients_stopped, get_time() + kOperatorResponseTime)) {
        std::ignore = check_health(cluster_.connect_client());
      }
    });
    workload_.stop_clients();
    have_clients_stopped = true;
    wake_threads(&have_clients_stopped);
  }

  /// Restores the catalog if a node refuses it.
  Status check_health(const Connection& connection) {
    Status status = cluster_.check_health(connection);
    if (!status && status.error().code == ErrorCode::failed_precondition) {
      rollback_.resolve_conflict();
    }
    return status;
  }

  /// Waits until the cluster reports itself as healthy.
  void wait_for_recovery() {
    damage_.wait_for_detection();
    const Connection connection = cluster_.connect_client();
    const Time deadline = get_time() + kRecoveryTimeout;
    Duration interval = 200ms;
    for (Status status; !(status = check_health(connection)); interval += interval / 2) {
      if (get_time() > deadline) {
        workload_.require_readable_datasets("lost write");
        report_violation("no recovery", status.error().message);
      }
      sleep_for(interval);
    }
  }

  /// A cluster that reports itself as healthy must survive the loss of any storage node, and its
  /// datasets with three replicas that of two.
  void check_redundancy() {
    const Result<Json> replication =
        cluster_.connect_client().request_json("GET", "/v1/replication");
    std::vector<Machine*> machines = cluster_.storage_nodes;
    const auto remove_machine = [&] {
      Machine* machine = draw_element(machines);
      std::erase(machines, machine);
      record_log_line("removing " + machine->name);
      machine->stop_service();
    };
    remove_machine();
    workload_.require_readable_datasets("falsely healthy");
    if (replication && replication->at("pools").back().at("tolerated_failure_count") == 2) {
      count_event("second removal");
      remove_machine();
      workload_.require_readable_datasets(
          "falsely healthy",
          replication->at("pools").back().at("dataset_names").get<std::set<std::string>>());
    }
  }

  const std::vector<FaultKind> fault_kinds_ = draw_fault_kinds();
  Cluster cluster_;
  DiskDamage damage_{cluster_};
  CatalogRollback rollback_{cluster_};
  FaultToleranceCheck fault_check_{cluster_};
  Workload workload_;
};

[[noreturn]] void run_scenario(ScenarioKind kind) {
  if (kind == ScenarioKind::bursts) {
    const Topology topology = draw_burst_topology();
    const std::int64_t replica_count = topology.rack_count == 2 ? draw_integer(2, 3) : 3;
    Scenario(topology, replica_count).run_bursts(replica_count);
  }
  Scenario({.storage_count = static_cast<int>(draw_integer(3, 4))}, /*replica_count=*/0)
      .run_phases(kind == ScenarioKind::forked_catalog);
}

}  // namespace

void run_seed(std::uint64_t seed, bool is_verbose, ScenarioKind kind) {
  random_state = mix_bits(0, seed);
  begin_report(seed, is_verbose);
  wrapper_options.are_all_queries_large = draw_one_in(2);
  get_network_conditions().max_latency = draw_choice({200us, 2000us, 20'000us});
  get_network_conditions().window_bytes = draw_choice({2 * kKibibyte, kMebibyte, kMebibyte});
  mount_file_system("");
  run_scheduler(
      {.switch_period = draw_choice({0, 4, 50}), .stall_period = draw_choice({0, 2000, 20'000})},
      [=] { run_scenario(kind); });
  std::abort();
}

}  // namespace nearcut::cluster_simulation
