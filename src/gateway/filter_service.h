#pragma once

#include "base/periodic_task.h"
#include "catalog/replication/write_log.h"
#include "filters/sandbox/registered_filter.h"
#include "replica/data_service.h"

namespace nearcut {

/// The catalog of registered filters, its HTTP routes, and this node's filter processes.
class FilterService final : public Service {
 public:
  FilterService(NodeContext& context, DataService& data);

  /// Implements PlanCatalog::resolve_filter. Needs no etcd. May block.
  [[nodiscard]] Result<FilterDefinition> resolve_filter(const std::string& name,
                                                        std::optional<std::int64_t> version);

  Status start() override;
  void stop() override;

 private:
  /// Returns the record of `version`, or else of the latest version.
  Result<Json> find_record(const std::string& name, std::optional<std::int64_t> version);
  /// Adds a version unless the latest one has `manifest`. The response is that version's key.
  Result<PlannedWrite> plan_registration(const Json& manifest, const User& user) const;

  Status register_filter(HttpExchange& exchange);
  Status list_filters(HttpExchange& exchange);
  Status show_filter(HttpExchange& exchange);

  NodeContext& context_;
  DataService& data_;
  std::shared_ptr<sandbox::ProcessPool> pool_;
  PeriodicTask idle_process_collector_;
};

}  // namespace nearcut
