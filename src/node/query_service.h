#pragma once

#include <optional>

#include "executor/node_scheduler.h"
#include "gateway/gateway.h"

namespace nearcut {

/// A node's part in queries: a worker and a combiner, and on a compute node also a gateway.
class QueryService final : public Service {
 public:
  QueryService(NodeContext& context, DataService& data, FilterResolver resolve_filter = {});

  /// Returns the first argument of run_query(), or nullptr on a storage node.
  [[nodiscard]] Gateway* find_gateway() { return gateway_ ? &*gateway_ : nullptr; }

  Status start() override;
  void stop() override;
  void describe_status(Json& status) const override;

 private:
  /// A value that is both a metric and a member of the node's status.
  struct Gauge {
    std::string name;
    MetricsRegistry::Reader read;
  };

  void add_gauge(const std::string& name, std::string help, MetricsRegistry::Reader read);
  void add_worker_metrics();
  void add_admission_metrics(const std::string& size_class, const AdmissionService& admission);
  void add_gateway_metrics();

  NodeContext& context_;
  PlanService plans_;
  NodeScheduler scheduler_;
  std::optional<Gateway> gateway_;
  std::vector<Gauge> gauges_;
};

}  // namespace nearcut
