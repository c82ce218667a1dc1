#include "executor/capacity.h"

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "base/json_memory.h"
#include "base/mix_bits.h"
#include "filters/sandbox/process.h"
#include "filters/select/stencil_sampler.h"
#include "grid/axis_kind.h"
#include "grid/geometry/native_grid.h"
#include "grid/swath/granule_page.h"
#include "net/http_exchange.h"
#include "plan/inputs/planned_input.h"
#include "schedule/scheduler_context.h"
#include "service/memory.h"

namespace nearcut {
namespace {

constexpr double kAssumedInputBytesPerSecond = 1e9;
constexpr QueryCost kMaxSmallQueryCost{32e6 / kAssumedInputBytesPerSecond};
/// The cells of a chunk that lie outside the box are read compressed, and most are never decoded.
constexpr double kUnselectedByteWeight = 1.0 / 32;
/// Decoding expands up to 8 times. A chain that expands further, as by upsampling, costs more.
constexpr double kStreamByteWeight = 1.0 / 8;

constexpr std::uint64_t kNodeBytesPerSlot = 256 * kMebibyte / 20;
constexpr std::int64_t kQueueLengthPerSlot = 5;
constexpr std::int64_t kSlotsPerBackfillSlot = 5;
constexpr std::int64_t kMaxBackfillSlotCount = 8;
/// Clients choose gateways at random, so an exact share of a large cluster's slots would often
/// queue a query while most gateways are idle.
constexpr std::int64_t kMinGatewayShare = 4;
constexpr std::int64_t kMinSmallSlotCount = 16;
constexpr std::int64_t kMaxSmallSlotCount = 64;
constexpr std::int64_t kMinSmallQueueLength = 32;
constexpr std::int64_t kSmallQueueLengthPerSlot = 8;

/// A node gives a third of its work pool beyond the first size to plans, up to the second size
/// (journal/design/plan-memory.md).
constexpr std::size_t kMinUndividedWorkBytes = 64 * kMebibyte;
constexpr std::size_t kMaxExtraPlanBytes = 18 * kMebibyte;

constexpr std::size_t kVariableBytes = 4 * kKibibyte;
/// A filter that changes an axis keeps tables, such as regrid weights, for its input and output.
constexpr std::size_t kPlanBytesPerInputAxisByte = 2;
constexpr std::size_t kPlanBytesPerOutputAxisByte = 5;
/// For a latitude or longitude of the input, they have one Tap.
constexpr std::size_t kPlanBytesPerHorizontalInputCell = 16;
/// The mask of a box on a native grid has a few ranges in each row.
constexpr std::size_t kMaskBytesPerRow = 96;
constexpr std::size_t kTableBytesPerQueryByte = 7;
/// That of a polygon with the most row crossings. Positions count as coordinates of an axis.
constexpr std::size_t kMaxQueryTableBytes = 4 * kMebibyte;
/// A description has the query twice, and so do its JSON document and that document's growing text.
constexpr std::size_t kDescriptionBytesPerQueryByte = 8;

/// The memory of each part of a set of attributes.
struct AttributeCosts {
  std::size_t entry_bytes;
  std::size_t character_bytes;
  std::size_t number_bytes;
};
constexpr AttributeCosts kStoredCosts{160, 1, sizeof(double)};
/// A copy, a JSON value, and text while it grows.
constexpr AttributeCosts kDocumentCosts{400, 6, 80};
constexpr std::size_t kDescribedAxisCopyCount = 3;

std::size_t get_attribute_bytes(const Attributes& attributes, const AttributeCosts& costs) {
  std::size_t byte_count = 0;
  for (const auto& [name, value] : attributes) {
    const auto* text = std::get_if<std::string>(&value);
    byte_count +=
        costs.entry_bytes + costs.character_bytes * name.size() +
        (text != nullptr ? costs.character_bytes * text->size()
                         : costs.number_bytes * std::get<std::vector<double>>(value).size());
  }
  return byte_count;
}

std::size_t get_variable_bytes(const Attributes& attributes) {
  return std::max(kVariableBytes, kKibibyte + get_attribute_bytes(attributes, kStoredCosts));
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

std::size_t get_geometry_bytes(const Grid& grid) {
  return has_geometry(grid) ? get_geometry(grid).get_bytes().size() : 0;
}

/// Returns the part of get_axis_bytes() that no description has.
std::size_t get_pixel_index_bytes(const Grid& grid) {
  return has_kind(*grid.lon, AxisKind::pixel) ? grid.lon->values.size() * sizeof(double) : 0;
}

/// Returns the part of get_axis_bytes() for which no filter keeps a table.
std::size_t get_auxiliary_bytes(const Grid& grid, const Grid& other_grid) {
  return grid.lon == other_grid.lon
             ? 0
             : get_pixel_index_bytes(grid) + grid.lon->auxiliary_coordinates.size() *
                                                 grid.lon->values.size() * sizeof(double);
}

/// Covers the tables that a filter keeps for the axes of `input` that it changes.
std::size_t get_input_table_bytes(const Grid& input, Grid output) {
  std::size_t cell_count = 0;
  for (const auto axis : {&Grid::lat, &Grid::lon}) {
    if (std::exchange(output.*axis, input.*axis) != input.*axis) {
      cell_count += (input.*axis)->size();
    }
  }
  return kPlanBytesPerHorizontalInputCell * cell_count +
         kPlanBytesPerInputAxisByte * get_axis_bytes(input, output);
}

/// Covers a description of the grid and variables of `source`, a Schema or a Dataset.
std::size_t get_description_bytes(const auto& source) {
  std::size_t byte_count =
      kDescribedAxisCopyCount * (get_axis_bytes(source.grid) - get_pixel_index_bytes(source.grid));
  for (const Axis* axis : list_axes(source.grid)) {
    byte_count += get_attribute_bytes(axis->attributes, kDocumentCosts);
  }
  for (const auto& variable : source.variables) {
    byte_count += kKibibyte + get_attribute_bytes(variable.attributes, kDocumentCosts);
  }
  return byte_count;
}

std::size_t get_schema_bytes(const Schema& schema) {
  std::size_t byte_count =
      sizeof(Boundary) *
      (schema.time_boundaries.size() + schema.lat_boundaries.size() + schema.lon_boundaries.size());
  for (const StreamVariable& variable : schema.variables) {
    byte_count += get_variable_bytes(variable.attributes);
  }
  return byte_count;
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

double get_used_fraction(const MemoryDemand& demand) {
  return static_cast<double>(demand.required_bytes) / static_cast<double>(demand.limit_bytes);
}

MemoryDemand make_work_demand(const WorkMemory& memory, std::size_t plan_bytes,
                              std::size_t metadata_bytes, const Membership& membership) {
  // Work holds its plan and datasets if the plan pool has no room for them.
  const auto make_role_demand = [&](std::size_t work_bytes, NodeRole role) {
    return make_demand(membership, "work", &QueryPools::work_bytes,
                       add_metadata_bytes(work_bytes + plan_bytes, metadata_bytes), role);
  };
  return std::ranges::max(make_role_demand(memory.storage_bytes, NodeRole::storage),
                          make_role_demand(memory.compute_bytes, NodeRole::compute), {},
                          get_used_fraction);
}

/// Returns the role of the nodes that merge the partials of `job`, unless both may.
std::optional<NodeRole> find_combiner_role(const PlannedJob& job) {
  const Placement placement = job.get_chain_profile().combiner_placement;
  if (placement == Placement::automatic) {
    return std::nullopt;
  }
  return placement == Placement::storage ? NodeRole::storage : NodeRole::compute;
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
  const std::size_t extra_plan_bytes =
      layout.work_bytes > kMinUndividedWorkBytes
          ? std::min((layout.work_bytes - kMinUndividedWorkBytes) / 3, kMaxExtraPlanBytes)
          : 0;
  return {.work_bytes = layout.work_bytes - extra_plan_bytes,
          .combine_bytes = layout.combine_bytes - checkpoint_bytes,
          .checkpoint_bytes = checkpoint_bytes,
          .result_bytes = layout.delivery_bytes - plan_bytes,
          .plan_bytes = plan_bytes + extra_plan_bytes,
          .planning_bytes = layout.block_cache_bytes,
          .filter_bytes = layout.filter_bytes + sandbox::kHostImageBytes,
          .description_bytes = std::max(layout.request_bytes, kMaxExclusiveResponseBytes)};
}

Result<std::vector<MemoryDemand>> list_memory_demands(const PlannedJob& job,
                                                      const Membership& membership,
                                                      const InterruptionCheck& check_interruption) {
  const QueryPlan& plan = job.get_plan();
  NEARCUT_ASSIGN_OR_RETURN(const WorkMemory memory,
                           compute_max_work_memory(job, check_interruption));
  const std::size_t plan_bytes = estimate_plan_memory_bytes(plan);
  std::size_t metadata_bytes = 0;
  for (const auto& dataset : plan.datasets) {
    metadata_bytes += estimate_metadata_memory_bytes(*dataset);
  }
  std::vector demands{
      make_work_demand(memory, plan_bytes, metadata_bytes, membership),
      make_demand(membership, "combine", &QueryPools::combine_bytes, memory.combine_bytes),
      make_demand(membership, "plan", &QueryPools::plan_bytes, plan_bytes + 2 * metadata_bytes),
      make_demand(membership, "planning", &QueryPools::planning_bytes,
                  std::max(plan_bytes, estimate_parsed_json_bytes(plan.query_text))),
      make_demand(membership, "request", &QueryPools::description_bytes,
                  estimate_description_memory_bytes(plan), NodeRole::compute)};
  const std::size_t process_bytes =
      memory.combine_bytes == 0
          ? 0
          : plan.stages[*plan.merge_stage_index].plan->get_external_memory_bytes();
  if (process_bytes > 0) {
    demands.push_back(make_demand(membership, "filter", &QueryPools::filter_bytes,
                                  process_bytes + sandbox::kMergedValueCount * sizeof(double),
                                  find_combiner_role(job)));
  }
  for (const PlannedInput* input : list_broadcast_inputs(plan)) {
    NEARCUT_ASSIGN_OR_RETURN(
        const auto input_demands,
        list_memory_demands(PlannedJob(input->plan, {}), membership, check_interruption));
    for (const MemoryDemand& demand : input_demands) {
      const auto same = std::ranges::find(demands, demand.pool_name, &MemoryDemand::pool_name);
      if (same == demands.end()) {
        demands.push_back(demand);
      } else if (get_used_fraction(demand) > get_used_fraction(*same)) {
        *same = demand;
      }
    }
  }
  return demands;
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

Status check_memory_demands(const std::vector<MemoryDemand>& demands) {
  for (const MemoryDemand& demand : demands) {
    NEARCUT_RETURN_IF_ERROR(check_memory_demand(demand));
  }
  return {};
}

std::size_t estimate_query_memory_bytes(std::string_view query_text) {
  return query_text.size() +
         std::min(kTableBytesPerQueryByte * query_text.size(), kMaxQueryTableBytes);
}

std::size_t estimate_plan_memory_bytes(const QueryPlan& plan) {
  std::size_t byte_count = estimate_query_memory_bytes(plan.query_text) +
                           get_schema_bytes(plan.result_schema) +
                           get_axis_bytes(plan.stages.front().input_schema->grid,
                                          plan.sources.front().scan.dataset->grid);
  for (const Stage& stage : plan.stages) {
    const Schema& input = *stage.input_schema;
    const Schema& output = stage.plan->get_output_schema();
    const std::size_t auxiliary_bytes = get_auxiliary_bytes(output.grid, input.grid);
    byte_count +=
        auxiliary_bytes + get_schema_bytes(input) + get_schema_bytes(output) +
        get_input_table_bytes(input.grid, output.grid) +
        kPlanBytesPerOutputAxisByte * (get_axis_bytes(output.grid, input.grid) - auxiliary_bytes);
    // The stencils of positions first use the allowance for the query's tables, and that of the
    // axis less its values and their spare capacity.
    const std::size_t allowed_bytes =
        estimate_query_memory_bytes(plan.query_text) - plan.query_text.size() +
        (kPlanBytesPerOutputAxisByte - 2) * sizeof(double) * output.grid.lon->size();
    byte_count += std::max(get_stencil_table_bytes(*stage.plan), allowed_bytes) - allowed_bytes;
    if (has_geometry(input.grid) && stage.traits.is_cellwise && stage.traits.removes_cells) {
      byte_count += kMaskBytesPerRow * input.grid.lat->size();
    }
    if (stage.traits.selects_positions) {
      // The cells of regions do not follow from the axes.
      for (const ByteSpan table : stage.plan->list_shared_tables()) {
        byte_count += table.size();
      }
    }
    if (stage.traits.joins_columns) {
      // Its tables have an index or a coordinate for each cell of each axis.
      byte_count += get_axis_bytes(input.grid) / 2;
    }
  }
  for (const auto& input : plan.inputs) {
    byte_count += (input->plan ? estimate_plan_memory_bytes(*input->plan) : 0) +
                  (input->table ? get_block_capacity(input->table->get_byte_count()) : 0);
  }
  return byte_count;
}

std::size_t estimate_description_memory_bytes(const QueryPlan& plan) {
  return kDescriptionBytesPerQueryByte * plan.query_text.size() +
         get_description_bytes(plan.result_schema) + get_geometry_bytes(plan.result_schema.grid);
}

std::size_t estimate_document_memory_bytes(const Dataset& dataset, bool has_coordinates) {
  const std::size_t value_count =
      has_coordinates ? get_axis_bytes(dataset.grid) / sizeof(double) : 0;
  return get_description_bytes(dataset) + get_attribute_bytes(dataset.attributes, kDocumentCosts) +
         kKibibyte * dataset.extents.size() + kDocumentCosts.number_bytes * value_count;
}

std::size_t estimate_summary_memory_bytes(const Dataset& dataset) {
  return estimate_document_memory_bytes(dataset, /*has_coordinates=*/false) -
         kDescribedAxisCopyCount * get_axis_bytes(dataset.grid);
}

std::size_t estimate_metadata_memory_bytes(const Dataset& dataset) {
  // The factor 2 covers the heap allocation of each element.
  std::size_t byte_count = get_axis_bytes(dataset.grid) +
                           get_attribute_bytes(dataset.attributes, kStoredCosts) +
                           2 * sizeof(TimeExtent) * dataset.extents.size() +
                           2 * sizeof(VersionStamp) * dataset.version_stamps.size() +
                           sizeof(std::uint64_t) * dataset.step_ids.size() +
                           estimate_page_memory_bytes(dataset) + get_geometry_bytes(dataset.grid) +
                           (dataset.provenance ? dataset.provenance->query_text.size() : 0);
  for (const DatasetVariable& variable : dataset.variables) {
    byte_count +=
        get_variable_bytes(variable.attributes) + 2 * sizeof(Packing) * variable.packings.size();
  }
  return byte_count;
}

std::size_t add_metadata_bytes(std::size_t work_bytes, std::size_t metadata_bytes) {
  constexpr std::size_t kAllowanceDivisor = 32;
  return work_bytes + metadata_bytes - std::min(metadata_bytes, work_bytes / kAllowanceDivisor);
}

QueryCost estimate_query_cost(const QueryPlan& plan) {
  const auto used_bytes = static_cast<double>(std::min(plan.selected_bytes, plan.chunk_bytes));
  const double input_bytes =
      used_bytes + kUnselectedByteWeight * (static_cast<double>(plan.chunk_bytes) - used_bytes);
  const double stream_bytes =
      kStreamByteWeight * static_cast<double>(std::ranges::max(plan.stream_bytes));
  QueryCost cost(std::max(input_bytes, stream_bytes) / kAssumedInputBytesPerSecond);
  for (const auto& input : plan.inputs) {
    cost += input->plan ? estimate_query_cost(*input->plan) : QueryCost();
  }
  return cost;
}

bool is_small_query(const QueryPlan& plan) {
  return estimate_query_cost(plan) <= kMaxSmallQueryCost;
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
  return {
      std::min(compute_share(config.query_slots), max_slot_count),
      std::min(compute_share(config.query_queue_length), max_slot_count * kQueueLengthPerSlot),
      std::clamp<std::int64_t>(max_slot_count / kSlotsPerBackfillSlot, 1, kMaxBackfillSlotCount),
      // The other half of that memory lets fast clients have several frames in flight.
      (max_slot_count - std::min(max_slot_count, config.query_slots)) / 2};
}

std::int64_t compute_max_large_job_count(const NodeConfig& config) {
  const AdmissionCapacity capacity = compute_large_query_capacity(config, /*gateway_count=*/1);
  return capacity.slot_count + capacity.client_bound_count;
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

std::vector<NodeId> rank_gateways(const Membership& membership, std::string_view key,
                                  std::size_t max_count, bool is_live_required) {
  // Rendezvous hashing.
  const auto members = membership.get_members();
  const std::uint64_t key_hash = compute_crc32c(as_byte_span(key));
  std::vector<std::pair<std::uint64_t, const Member*>> ranks;
  for (const Member& member : *members) {
    if (member.role == NodeRole::compute && (member.is_live || !is_live_required)) {
      ranks.emplace_back(mix_bits(key_hash << 32, compute_crc32c(as_byte_span(member.id))),
                         &member);
    }
  }
  const auto end = ranks.begin() + static_cast<std::ptrdiff_t>(std::min(max_count, ranks.size()));
  std::ranges::partial_sort(ranks, end, std::greater());
  std::vector<NodeId> node_ids;
  std::transform(ranks.begin(), end, std::back_inserter(node_ids),
                 [](const auto& rank) { return rank.second->id; });
  return node_ids;
}

NodeId find_responsible_gateway(const Membership& membership, std::string_view key,
                                const NodeId& fallback_id) {
  const std::vector<NodeId> node_ids = rank_gateways(membership, key, 1);
  return node_ids.empty() ? fallback_id : node_ids.front();
}

}  // namespace nearcut
