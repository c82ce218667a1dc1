#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "cluster_simulation/dataset_operations.h"
#include "cluster_simulation/fault_tolerance.h"
#include "cluster_simulation/user_operations.h"

namespace nearcut::cluster_simulation {

/// Repeats the operation `name` a few times, and reports a violation of the kind `kind` if it keeps
/// failing.
void require_success(std::string_view kind, const std::string& name,
                     const std::function<Status()>& function);

/// Clients that write and read concurrently: one writer per resource, and several readers.
class Workload {
 public:
  /// See DatasetModel for `replica_count`.
  Workload(const Cluster& cluster, FaultToleranceCheck& fault_check, std::int64_t replica_count)
      : cluster_(cluster),
        fault_check_(fault_check),
        datasets_{{{"first", replica_count}, {"second", replica_count}}} {}

  void start_clients();

  /// Waits until each client has ended its operation.
  void stop_clients();

  /// Reads each written dataset, or those of them in `names`, and reports a violation of the kind
  /// `kind` if a read keeps failing.
  void require_readable_datasets(std::string_view kind,
                                 const std::optional<std::set<std::string>>& names = std::nullopt);
  void require_successful_ingest();

 private:
  /// Starts a process that repeats `run_step`, with random intervals.
  void start_client(const std::string& name, std::function<void(const Connection&)> run_step);
  template <typename Resource>
  void start_writer(Resource& resource, std::span<const WriteOperation<Resource>> operations);
  void run_queries(const Connection& connection);

  const Cluster& cluster_;
  FaultToleranceCheck& fault_check_;
  std::array<DatasetModel, 2> datasets_;
  UserModel user_{"analyst"};
  WriteId last_write_id_ = 0;
  std::vector<Thread*> client_threads_;
  bool is_stopping_ = false;
};

}  // namespace nearcut::cluster_simulation
