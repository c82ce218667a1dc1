#pragma once

// What each node can hold. These are functions of the membership records, so every gateway derives
// the same values.

#include <cstddef>
#include <vector>

#include "catalog/records/membership.h"
#include "plan/query_plan.h"
#include "schedule/admission.h"
#include "schedule/prediction.h"
#include "schedule/work_memory.h"
#include "service/config.h"

namespace nearcut {

/// The pools of SchedulerOptions, and the memory for plans and their datasets.
struct QueryPools {
  std::size_t work_bytes = 0;
  std::size_t combine_bytes = 0;
  std::size_t checkpoint_bytes = 0;
  std::size_t result_bytes = 0;
  std::size_t plan_bytes = 0;
  /// Unfinished plans, and the processes of registered filters that merge partials.
  std::size_t planning_bytes = 0;
  std::size_t filter_bytes = 0;
  /// The most that describing one result may take.
  std::size_t description_bytes = 0;
};

[[nodiscard]] QueryPools compute_query_pools(const NodeRecord& node);

/// The memory that a query needs at once on one node, and the smallest pool that must provide it.
struct MemoryDemand {
  std::string_view pool_name;
  std::size_t required_bytes = 0;
  std::size_t limit_bytes = 0;
  NodeId node_id;
};

/// Returns the maximum over all tasks for each pool that the job uses.
[[nodiscard]] Result<std::vector<MemoryDemand>> list_memory_demands(
    const PlannedJob& job, const Membership& membership,
    const InterruptionCheck& check_interruption = {});

/// Returns true if a task may exceed the work pool of a compute node, and storage nodes have more.
[[nodiscard]] bool needs_storage_node_memory(const QueryPlan& plan, const Membership& membership);

/// These return ErrorCode::resource_exhausted, with both numbers, if the query can never run.
[[nodiscard]] Status check_memory_demand(const MemoryDemand& demand);
[[nodiscard]] Status check_memory_demands(const std::vector<MemoryDemand>& demands);

/// Covers what a plan keeps of its query: the text, and tables such as that of a polygon.
[[nodiscard]] std::size_t estimate_query_memory_bytes(std::string_view query_text);
[[nodiscard]] std::size_t estimate_plan_memory_bytes(const QueryPlan& plan);
/// Covers the plan's ResultDescription and its serialized form.
[[nodiscard]] std::size_t estimate_description_memory_bytes(const QueryPlan& plan);
[[nodiscard]] std::size_t estimate_metadata_memory_bytes(const Dataset& dataset);
/// Returns the work memory of a task that also holds `metadata_bytes`. Metadata that are small
/// beside `work_bytes` are left to the node's unreserved memory.
[[nodiscard]] std::size_t add_metadata_bytes(std::size_t work_bytes, std::size_t metadata_bytes);
/// Covers building a JSON or OPeNDAP description of `dataset`.
[[nodiscard]] std::size_t estimate_document_memory_bytes(const Dataset& dataset,
                                                         bool has_coordinates);
/// Covers a JSON description that has only the first and last value of each axis.
[[nodiscard]] std::size_t estimate_summary_memory_bytes(const Dataset& dataset);

[[nodiscard]] QueryCost estimate_query_cost(const QueryPlan& plan);
[[nodiscard]] bool is_small_query(const QueryPlan& plan);

[[nodiscard]] AdmissionCapacity compute_small_query_capacity(const NodeConfig& config);
[[nodiscard]] AdmissionCapacity compute_large_query_capacity(const NodeConfig& config,
                                                             std::int64_t gateway_count);

/// Returns the most large jobs and partitions that one gateway coordinates.
[[nodiscard]] std::int64_t compute_max_large_job_count(const NodeConfig& config);

/// Sorted. Includes nodes that are down.
[[nodiscard]] std::vector<NodeId> list_node_ids(const Membership& membership, NodeRole role);

/// Returns the first `max_count` gateways in an order that `key` determines.
[[nodiscard]] std::vector<NodeId> rank_gateways(const Membership& membership, std::string_view key,
                                                std::size_t max_count,
                                                bool is_live_required = true);

/// Returns the live gateway to which `key` hashes, or `fallback_id` if there is none. A change of
/// the members moves only the keys of the affected gateway.
[[nodiscard]] NodeId find_responsible_gateway(const Membership& membership, std::string_view key,
                                              const NodeId& fallback_id);

}  // namespace nearcut
