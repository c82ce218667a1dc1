#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/periodic_task.h"
#include "service/context.h"

namespace nearcut {

/// On a compute node, keeps the metrics of etcd's members current. On a storage node that has lost
/// etcd, reports the last catalog write to the members that wait in their start guards.
class EtcdMonitor {
 public:
  explicit EtcdMonitor(NodeContext& context);

  void start();
  void stop() { task_.stop(); }

  /// Probes the members, and returns an array with the state of each. Thread-safe.
  [[nodiscard]] Json describe_members();

 private:
  [[nodiscard]] std::int64_t count_members() const;
  /// Returns whether a member waits.
  bool report_last_write();

  NodeContext& context_;
  /// Belongs to the thread of `task_`.
  bool has_probed_ = false;
  std::mutex mutex_;
  /// The gauges from the last probe, by endpoint and name.
  std::map<std::string, std::map<std::string, double>> gauges_;
  PeriodicTask task_;
};

/// Returns a text with the remedy if the `certificate_expiry_time` of a node's state has passed.
[[nodiscard]] std::optional<std::string> find_certificate_problem(const Json& node);

/// Returns an array with a text for each failure that only an operator can repair, with the remedy.
/// `nodes` holds the states of all nodes and etcd members.
[[nodiscard]] Json list_catalog_problems(const Json& nodes);

}  // namespace nearcut
