#include "worker/capacity.h"

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "base/mix_bits.h"
#include "schedule/node_context.h"
#include "schedule/work_memory.h"
#include "service/memory.h"

namespace nearcut {
namespace {

constexpr std::uint64_t kMaxSmallQueryChunkBytes = 32'000'000;
/// Decoding expands up to 8 times. A chain that expands further, as by upsampling, is not small.
constexpr std::uint64_t kMaxSmallQueryStreamBytes = 8 * kMaxSmallQueryChunkBytes;

constexpr std::uint64_t kNodeBytesPerSlot = 256 * kMebibyte / 20;
constexpr std::int64_t kQueueLengthPerSlot = 5;
/// Clients choose gateways at random, so an exact share of a large cluster's slots would often
/// queue a query while most gateways are idle.
constexpr std::int64_t kMinGatewayShare = 4;
constexpr std::int64_t kMinSmallSlotCount = 16;
constexpr std::int64_t kMaxSmallSlotCount = 64;
constexpr std::int64_t kMinSmallQueueLength = 32;
constexpr std::int64_t kSmallQueueLengthPerSlot = 8;

/// QueryPlan::max_work_memory_bytes is that of one uncut task. Tasks are examined individually
/// unless a pool has this multiple of it (journal/admission.md).
constexpr std::size_t kMaxWorkOverEstimate = 3;
constexpr std::int64_t kMaxExaminedTaskCount = 256;

constexpr std::size_t kVariableBytes = 4 * kKibibyte;
/// A filter that changes an axis keeps tables, such as regrid weights, for its input and output.
constexpr std::size_t kPlanBytesPerInputAxisByte = 2;
constexpr std::size_t kPlanBytesPerOutputAxisByte = 5;
constexpr std::size_t kPlanBytesPerQueryByte = 8;

auto list_axes(const Grid& grid) {
  return std::array{grid.time.get(), grid.level.get(), grid.lat.get(), grid.lon.get()};
}

/// Omits the axes that `grid` shares with `other_grid`.
std::size_t get_axis_bytes(const Grid& grid, const Grid& other_grid = {}) {
  std::size_t value_count = 0;
  for (const Axis* axis : list_axes(grid)) {
    if (std::ranges::count(list_axes(other_grid), axis) == 0) {
      value_count += axis->values.size() * (1 + axis->auxiliary_coordinates.size()) +
                     axis->lower_bounds.size() + axis->upper_bounds.size();
    }
  }
  return value_count * sizeof(double);
}

std::size_t get_schema_bytes(const Schema& schema) {
  return kVariableBytes * schema.variables.size() +
         sizeof(Boundary) * (schema.time_boundaries.size() + schema.lat_boundaries.size() +
                             schema.lon_boundaries.size());
}

/// Compares `required_bytes` with the smallest `pool` of the nodes with `role`, or of all nodes.
MemoryDemand make_demand(const Membership& membership, std::string_view pool_name,
                         std::size_t QueryPools::* pool, std::size_t required_bytes,
                         std::optional<NodeRole> role = std::nullopt) {
  MemoryDemand demand{pool_name, required_bytes, SIZE_MAX};
  const auto members = membership.get_members();
  for (const Member& member : *members) {
    const std::size_t limit_bytes = compute_query_pools(member).*pool;
    if (member.role == role.value_or(member.role) && limit_bytes < demand.limit_bytes) {
      demand.limit_bytes = limit_bytes;
      demand.node_id = member.id;
    }
  }
  return demand;
}

MemoryDemand make_work_demand(const PlannedJob& job, const Membership& membership) {
  // Work holds its plan if the plan pool has no room for it.
  const std::size_t plan_bytes = estimate_plan_memory_bytes(job.get_plan());
  const auto make_role_demand = [&](std::size_t work_bytes, std::optional<NodeRole> role) {
    return make_demand(membership, "work", &QueryPools::work_bytes, work_bytes + plan_bytes, role);
  };
  MemoryDemand estimate = make_role_demand(
      job.get_plan().max_work_memory_bytes + schedule::kStreamWindowBytes, std::nullopt);
  if (estimate.required_bytes <= estimate.limit_bytes / kMaxWorkOverEstimate) {
    return estimate;
  }
  const WorkMemory memory = compute_max_work_memory(job, kMaxExaminedTaskCount);
  return std::ranges::max(make_role_demand(memory.storage_bytes, NodeRole::storage),
                          make_role_demand(memory.compute_bytes, NodeRole::compute), {},
                          [](const MemoryDemand& demand) {
                            return static_cast<double>(demand.required_bytes) /
                                   static_cast<double>(demand.limit_bytes);
                          });
}

std::int64_t get_max_slot_count(const NodeConfig& config) {
  return static_cast<std::int64_t>(config.memory_bytes / kNodeBytesPerSlot);
}

}  // namespace

QueryPools compute_query_pools(const NodeRecord& node) {
  const MemoryLayout layout = compute_memory_layout(node.role, node.memory_bytes);
  const std::size_t checkpoint_bytes = layout.combine_bytes / 3;
  const std::size_t plan_bytes =
      node.role == NodeRole::compute ? layout.delivery_bytes * 2 / 5 : layout.delivery_bytes;
  return {.work_bytes = layout.work_bytes,
          .combine_bytes = layout.combine_bytes - checkpoint_bytes,
          .checkpoint_bytes = checkpoint_bytes,
          .result_bytes = layout.delivery_bytes - plan_bytes,
          .plan_bytes = plan_bytes};
}

std::vector<MemoryDemand> list_memory_demands(const PlannedJob& job, const Membership& membership) {
  const QueryPlan& plan = job.get_plan();
  std::size_t plan_bytes = estimate_plan_memory_bytes(plan);
  for (const auto& dataset : plan.datasets) {
    plan_bytes += 2 * estimate_metadata_memory_bytes(*dataset);
  }
  const PlacementPrediction prediction = predict_placement(job, {});
  return {make_work_demand(job, membership),
          make_demand(membership, "combine", &QueryPools::combine_bytes,
                      prediction.combine_memory_bytes),
          make_demand(membership, "plan", &QueryPools::plan_bytes, plan_bytes)};
}

bool needs_storage_node_memory(const QueryPlan& plan, const Membership& membership) {
  std::size_t storage_bytes = SIZE_MAX;
  std::size_t compute_bytes = SIZE_MAX;
  const auto members = membership.get_members();
  for (const Member& member : *members) {
    std::size_t& limit_bytes = member.role == NodeRole::storage ? storage_bytes : compute_bytes;
    limit_bytes = std::min(limit_bytes, compute_query_pools(member).work_bytes);
  }
  // A copy can have a window at each end, besides the frame that it reads.
  return compute_bytes < storage_bytes &&
         plan.max_work_memory_bytes + 2 * schedule::kStreamWindowBytes + kMaxFrameBytes >
             compute_bytes;
}

Status check_memory_demand(const MemoryDemand& demand) {
  if (demand.required_bytes > demand.limit_bytes) {
    return make_error(ErrorCode::resource_exhausted,
                      "the query can never fit: it needs {} of {} memory (required_bytes={}), but "
                      "node '{}' has {} (limit_bytes={}); reduce the box, variables or statistics, "
                      "or raise the nodes' memory",
                      format_byte_size(demand.required_bytes), demand.pool_name,
                      demand.required_bytes, demand.node_id, format_byte_size(demand.limit_bytes),
                      demand.limit_bytes);
  }
  return {};
}

Status check_job_fits(const PlannedJob& job, const Membership& membership) {
  for (const MemoryDemand& demand : list_memory_demands(job, membership)) {
    NEARCUT_RETURN_IF_ERROR(check_memory_demand(demand));
  }
  return {};
}

std::size_t estimate_query_memory_bytes(std::string_view query_text) {
  return kPlanBytesPerQueryByte * query_text.size();
}

std::size_t estimate_plan_memory_bytes(const QueryPlan& plan) {
  std::size_t byte_count = estimate_query_memory_bytes(plan.query_text) +
                           get_schema_bytes(plan.result_schema) +
                           get_axis_bytes(plan.stages.front().input_schema->grid,
                                          plan.sources.front().scan.dataset->grid);
  for (const Stage& stage : plan.stages) {
    const Schema& input = *stage.input_schema;
    const Schema& output = stage.plan->get_output_schema();
    byte_count += get_schema_bytes(input) + get_schema_bytes(output) +
                  kPlanBytesPerInputAxisByte * get_axis_bytes(input.grid, output.grid) +
                  kPlanBytesPerOutputAxisByte * get_axis_bytes(output.grid, input.grid);
  }
  return byte_count;
}

std::size_t estimate_description_memory_bytes(const QueryPlan& plan) {
  return 3 * get_axis_bytes(plan.result_schema.grid);
}

std::size_t estimate_metadata_memory_bytes(const Dataset& dataset) {
  // The factor 2 covers the heap allocation of each element.
  std::size_t byte_count =
      get_axis_bytes(dataset.grid) + 2 * sizeof(TimeExtent) * dataset.extents.size();
  for (const DatasetVariable& variable : dataset.variables) {
    byte_count += kVariableBytes + 2 * sizeof(Packing) * variable.packings.size();
  }
  return byte_count;
}

bool is_small_query(const QueryPlan& plan) {
  return plan.chunk_bytes <= kMaxSmallQueryChunkBytes &&
         std::ranges::max(plan.stream_bytes) <= kMaxSmallQueryStreamBytes;
}

AdmissionCapacity compute_small_query_capacity(const NodeConfig& config) {
  const std::int64_t slot_count = std::min(get_max_slot_count(config) / 2, kMaxSmallSlotCount);
  return {std::max(slot_count, kMinSmallSlotCount),
          std::max(slot_count * kSmallQueueLengthPerSlot, kMinSmallQueueLength)};
}

AdmissionCapacity compute_large_query_capacity(const NodeConfig& config,
                                               std::int64_t gateway_count) {
  const std::int64_t surviving_count = std::max<std::int64_t>(gateway_count - 1, 1);
  const auto compute_share = [&](std::int64_t total) {
    return std::max(divide_rounding_up(total, surviving_count), std::min(total, kMinGatewayShare));
  };
  const std::int64_t max_slot_count = get_max_slot_count(config);
  return {std::min(compute_share(config.query_slots), max_slot_count),
          std::min(compute_share(config.query_queue_length), max_slot_count * kQueueLengthPerSlot)};
}

std::vector<NodeId> list_node_ids(const Membership& membership, NodeRole role) {
  const auto members = membership.get_members();
  std::vector<NodeId> node_ids;
  for (const Member& member : *members) {
    if (member.role == role) {
      node_ids.push_back(member.id);
    }
  }
  return node_ids;
}

NodeId find_responsible_gateway(const Membership& membership, std::string_view key,
                                const NodeId& fallback_id) {
  // Rendezvous hashing.
  const auto members = membership.get_members();
  const std::uint64_t key_hash = compute_crc32c(as_byte_span(key));
  const NodeId* node_id = &fallback_id;
  std::uint64_t best_hash = 0;
  for (const Member& member : *members) {
    if (member.role == NodeRole::compute && member.is_live) {
      const std::uint64_t hash = mix_bits(key_hash << 32, compute_crc32c(as_byte_span(member.id)));
      if (hash >= best_hash) {
        best_hash = hash;
        node_id = &member.id;
      }
    }
  }
  return *node_id;
}

}  // namespace nearcut
