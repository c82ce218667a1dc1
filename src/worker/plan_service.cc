#include "worker/plan_service.h"

#include "base/hash.h"
#include "catalog/dataset_codec.h"
#include "worker/capacity.h"
#include "worker/exceptions.h"
#include "worker/message_types.h"
#include "worker/query.pb.h"
#include "worker/unpinned_job.h"

namespace nearcut {
namespace {

/// A query's size is unknown until it is planned. With a thread for nearly every request, a small
/// query does not queue behind long derivations or loads of metadata. Threads start on demand.
constexpr std::size_t kNodeBytesPerPlanningThread = 16 * kMebibyte;
constexpr std::size_t kMinPlanningThreadCount = 4;
constexpr std::size_t kMaxPlanningThreadCount = 64;
constexpr std::size_t kRebuildingThreadCount = 4;
constexpr std::size_t kServingThreadCount = 2;
constexpr std::size_t kMaxInlineQueryBytes = 4 * kKibibyte;
constexpr std::chrono::seconds kFetchTimeout{3};
constexpr std::chrono::milliseconds kRequestMemoryTimeout{2000};

query_wire::PlanSpecification make_specification(const QueryPlan& plan) {
  query_wire::PlanSpecification specification;
  // The computation id ignores placement, which the text includes.
  specification.set_plan_key(
      compute_sha256(as_byte_span(format_plan_identity(plan) + plan.query_text)));
  specification.set_computation_id(plan.computation_id);
  if (plan.query_text.size() <= kMaxInlineQueryBytes) {
    specification.set_query_text(plan.query_text);
  }
  specification.mutable_pinned_versions()->insert(plan.pinned_versions.begin(),
                                                  plan.pinned_versions.end());
  for (const auto& dataset : plan.datasets) {
    auto& reference = (*specification.mutable_datasets())[dataset->name];
    reference.set_uuid(dataset->uuid);
    reference.set_version(dataset->version);
    reference.set_last_generation(get_last_generation(*dataset));
    reference.set_memory_bytes(estimate_metadata_memory_bytes(*dataset));
  }
  specification.set_memory_bytes(estimate_plan_memory_bytes(plan));
  return specification;
}

}  // namespace

PlanService::PlanService(NodeContext& context, DataService& data, FilterResolver resolve_filter)
    : context_(context),
      data_(data),
      resolve_filter_(std::move(resolve_filter)),
      cache_(compute_query_pools(context.self).plan_bytes),
      planning_memory_(context.self),
      planning_threads_(
          "plan", std::clamp<std::size_t>(context.config.memory_bytes / kNodeBytesPerPlanningThread,
                                          kMinPlanningThreadCount, kMaxPlanningThreadCount)),
      small_rebuilding_threads_("small-plan", kRebuildingThreadCount),
      large_rebuilding_threads_("large-plan", kRebuildingThreadCount, ThreadPriority::background),
      serving_threads_("plan-serve", kServingThreadCount) {
  context.rpc.set_handler(kFetchPlanInput, [this](IncomingMessage request, Rpc::Responder respond) {
    serving_threads_.post([this, request = std::move(request), respond = std::move(respond)] {
      respond(serve_plan_input(request));
    });
  });
}

void PlanService::create_plan(User user, std::string query_text, PinnedVersions pinned_versions,
                              std::function<void(PlanResult)> on_planned) {
  planning_threads_.post([this, user = std::move(user), text = std::move(query_text),
                          versions = std::move(pinned_versions),
                          on_planned = std::move(on_planned)] {
    on_planned(convert_exceptions([&] { return plan_from_catalog(user, text, versions); }));
  });
}

void PlanService::rebuild_plan(std::string specification, NodeId coordinator_node_id, bool is_small,
                               std::function<void(RebuildResult)> on_planned) {
  ThreadPool& threads = is_small ? small_rebuilding_threads_ : large_rebuilding_threads_;
  threads.post([this, is_small, specification = std::move(specification),
                node_id = std::move(coordinator_node_id), on_planned = std::move(on_planned)] {
    const auto derive_job = std::bind_front(&PlanService::plan_from_specification, this,
                                            specification, node_id, is_small);
    const PlanResult job = convert_exceptions(derive_job);
    if (job && (*job)->is_temporary) {
      // With the datasets kept, a derivation needs no room in the plan pool.
      on_planned(std::make_shared<UnpinnedJob>(
          *job, [derive_job, datasets = (*job)->get_plan().datasets] { return derive_job(); }));
    } else {
      on_planned(job);
    }
  });
}

bool PlanService::has_room_for_plan(std::size_t plan_bytes, bool is_small) {
  return cache_.try_reserve_plan(plan_bytes, is_small).has_value();
}

void PlanService::join_threads() {
  planning_threads_.stop();
  small_rebuilding_threads_.stop();
  large_rebuilding_threads_.stop();
  serving_threads_.stop();
}

PlanService::PlanResult PlanService::plan_from_catalog(const User& user,
                                                       const std::string& query_text,
                                                       const PinnedVersions& pinned_versions) {
  const auto resolve_dataset =
      [&](const std::string& name,
          std::optional<std::int64_t> version) -> Result<std::shared_ptr<const Dataset>> {
    NEARCUT_ASSIGN_OR_RETURN(auto dataset, data_.resolve_dataset(name, version));
    NEARCUT_RETURN_IF_ERROR(data_.check_dataset_access(dataset->name, user));
    return dataset;
  };
  NEARCUT_ASSIGN_OR_RETURN(
      auto plan,
      planning_memory_.run_planner(query_text,
                                   {resolve_dataset, resolve_filter_,
                                    std::bind_front(&DataService::resolve_tag, &data_, user)},
                                   pinned_versions));
  const Specification specification = make_specification(*plan);
  if (auto job = cache_.find_plan(specification.plan_key())) {
    return job;
  }
  return make_job(plan, specification);
}

PlanService::PlanResult PlanService::plan_from_specification(
    const std::string& serialized_specification, const NodeId& coordinator_node_id, bool is_small) {
  Specification specification;
  if (!specification.ParseFromString(serialized_specification)) {
    return make_error(ErrorCode::data_loss, "node '{}' sent a malformed plan specification",
                      coordinator_node_id);
  }
  if (auto job = cache_.find_plan(specification.plan_key())) {
    return job;
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto plan,
                           derive_plan(specification, coordinator_node_id, is_small));
  const std::shared_ptr<PreparedJob> job = make_job(plan, specification);
  if (job->is_temporary) {
    cache_.keep_last_unpinned_plan(job);
  }
  return job;
}

Result<std::shared_ptr<const QueryPlan>> PlanService::derive_plan(
    const Specification& specification, const NodeId& coordinator_node_id, bool is_small) {
  std::string query_text = specification.query_text();
  if (query_text.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const Block text,
                             fetch_plan_input(specification, coordinator_node_id, ""));
    query_text = as_string_view(text.get_bytes());
  }
  // Planning holds memory, so it must not wait for the coordinator.
  std::vector<std::shared_ptr<const Dataset>> datasets;
  for (const auto& [name, reference] : specification.datasets()) {
    NEARCUT_ASSIGN_OR_RETURN(datasets.emplace_back(),
                             fetch_dataset(specification, coordinator_node_id, name));
  }
  const auto resolve_dataset = [&](const std::string& name, std::optional<std::int64_t>) {
    return fetch_dataset(specification, coordinator_node_id, name);
  };
  const PlanCatalog catalog{resolve_dataset, resolve_filter_};
  const PinnedVersions versions(specification.pinned_versions().begin(),
                                specification.pinned_versions().end());
  // In its margin of the plan pool, a small query does not queue behind large ones for memory.
  const std::optional<Reservation> reservation =
      is_small ? cache_.try_reserve_plan(2 * specification.memory_bytes(), is_small) : std::nullopt;
  NEARCUT_ASSIGN_OR_RETURN(
      auto plan, reservation ? plan_query(query_text, catalog, versions)
                             : planning_memory_.run_planner(query_text, catalog, versions));
  if (plan->computation_id != specification.computation_id()) {
    // During a rolling upgrade, the tasks go to nodes of the coordinator's version.
    return make_error(ErrorCode::unavailable,
                      "node '{}' derived computation_id={}, but coordinator '{}' has {}: their "
                      "kernel versions differ",
                      context_.self.id, plan->computation_id, coordinator_node_id,
                      specification.computation_id());
  }
  return plan;
}

std::shared_ptr<PreparedJob> PlanService::make_job(std::shared_ptr<const QueryPlan> plan,
                                                   const Specification& specification) {
  const auto locate_replicas =
      [this, dataset = plan->sources.front().scan.dataset](const SegmentPosition& position) {
        auto holders = data_.get_placement_map()->get_segment_holders(*dataset, position);
        if (holders.size() >= kReplicaCount) {
          std::swap(holders.front(), holders[choose_replica_index(position)]);
        }
        return holders;
      };
  auto job = std::make_shared<PreparedJob>(std::move(plan), locate_replicas);
  if (needs_storage_node_memory(job->get_plan(), context_.membership)) {
    job->restrict_to_storage_nodes();
  }
  job->specification = specification.SerializeAsString();
  if (auto reservation = cache_.try_pin_plan(job->get_plan())) {
    job->reservation = *std::move(reservation);
    cache_.add_plan(specification.plan_key(), job);
  } else {
    job->is_temporary = true;
  }
  return job;
}

Result<Reservation> PlanService::reserve_request_memory(std::size_t byte_count) {
  MemoryBudget& budget = context_.memory.request;
  return budget.reserve_bytes(byte_count, kRequestMemoryTimeout).map_error([](Error error) {
    return Error{ErrorCode::unavailable, std::move(error.message)};
  });
}

Result<std::shared_ptr<const Dataset>> PlanService::fetch_dataset(
    const Specification& specification, const NodeId& coordinator_node_id,
    const std::string& name) {
  const auto entry = specification.datasets().find(name);
  if (entry == specification.datasets().end()) {
    return make_error(ErrorCode::internal, "the plan of node '{}' has no dataset '{}'",
                      coordinator_node_id, name);
  }
  const auto& reference = entry->second;
  if (auto dataset =
          cache_.find_dataset(reference.uuid(), reference.version(), reference.last_generation())) {
    return dataset;
  }
  // The serialized and the parsed form exist together.
  NEARCUT_ASSIGN_OR_RETURN(Reservation reservation,
                           cache_.reserve_bytes(2 * reference.memory_bytes()));
  NEARCUT_ASSIGN_OR_RETURN(
      Dataset dataset,
      fetch_plan_input(specification, coordinator_node_id, name).and_then([](const Block& bytes) {
        return parse_dataset(as_string_view(bytes.get_bytes()));
      }));
  reservation.shrink_to(reference.memory_bytes());
  return cache_.add_dataset(std::move(dataset), std::move(reservation));
}

Result<Block> PlanService::fetch_plan_input(const Specification& specification,
                                            const NodeId& coordinator_node_id,
                                            const std::string& dataset_name) {
  query_wire::PlanInputRequest request;
  request.set_plan_key(specification.plan_key());
  request.set_dataset_name(dataset_name);
  NEARCUT_ASSIGN_OR_RETURN(
      IncomingMessage response,
      context_.rpc.call_and_wait(coordinator_node_id,
                                 {kFetchPlanInput, request.SerializeAsString()}, kFetchTimeout));
  return std::move(response.payload);
}

Result<RpcResponse> PlanService::serve_plan_input(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<query_wire::PlanInputRequest>(message));
  const auto job = cache_.find_plan(request.plan_key());
  if (!job) {
    return make_error(ErrorCode::unavailable, "node '{}' no longer has plan_key={}",
                      context_.self.id, request.plan_key());
  }
  const QueryPlan& plan = job->get_plan();
  const auto dataset = std::ranges::find(plan.datasets, request.dataset_name(), &Dataset::name);
  const bool is_dataset = dataset != plan.datasets.end();
  NEARCUT_ASSIGN_OR_RETURN(
      Reservation reservation,
      reserve_request_memory(is_dataset ? estimate_metadata_memory_bytes(**dataset)
                                        : plan.query_text.size()));
  return RpcResponse{
      .payload =
          copy_to_block(as_byte_span(is_dataset ? serialize_dataset(**dataset) : plan.query_text)),
      .lane = Lane::interactive,
      .on_sent = [held = std::make_shared<Reservation>(std::move(reservation))](const Status&) {}};
}

}  // namespace nearcut
