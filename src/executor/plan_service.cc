#include "executor/plan_service.h"

#include <future>

#include "base/hash.h"
#include "catalog/records/dataset_codec.h"
#include "executor/capacity.h"
#include "executor/dataset_transfer.h"
#include "executor/exceptions.h"
#include "executor/message_types.h"
#include "executor/query.pb.h"
#include "executor/unpinned_job.h"
#include "filters/sandbox/manifest.h"
#include "plan/inputs/planned_input.h"
#include "replica/version_resolver.h"

namespace nearcut {
namespace {

/// A query's size is unknown until it is planned. With a thread for nearly every request, a small
/// query does not queue behind long derivations or loads of metadata. Threads start on demand.
constexpr std::size_t kNodeBytesPerPlanningThread = 16 * kMebibyte;
constexpr std::size_t kMinPlanningThreadCount = 4;
constexpr std::size_t kMaxPlanningThreadCount = 64;
constexpr std::size_t kRebuildingThreadCount = 5;
constexpr std::size_t kServingThreadCount = 2;
constexpr std::size_t kMaxInlineQueryBytes = 4 * kKibibyte;
/// Whole texts for all nodes at once would fill the queue of a slow link, and delay the pings.
constexpr std::size_t kPartBytes = 32 * kKibibyte;
/// All nodes fetch an input at once over one link, and a repetition only adds to its load. The call
/// ends early if the coordinator is silent or its connection is lost.
constexpr std::chrono::hours kFetchTimeout{24};
constexpr std::chrono::milliseconds kRequestMemoryTimeout{2000};
constexpr std::chrono::seconds kExpiryCheckInterval{1};
constexpr std::chrono::milliseconds kInterruptionCheckInterval{20};
/// The serialized and the parsed form of a fetched dataset exist together.
constexpr std::size_t kDatasetCopyCount = 2;

/// Returns a check that fails once `requester` has no owner.
InterruptionCheck make_expiry_check(std::weak_ptr<const void> requester) {
  return [requester = std::move(requester)]() -> Status {
    if (requester.expired()) {
      return make_error(ErrorCode::unavailable, "the query ended while it was being planned");
    }
    return {};
  };
}

/// With this code, the coordinator has waited kRequestMemoryTimeout for other transfers.
bool lacks_request_memory(const auto& fetch_result) {
  return !fetch_result && fetch_result.error().code == ErrorCode::resource_exhausted;
}

/// Repeats `fetch` until the coordinator has the memory for its response.
auto retry_fetch(const auto& fetch) {
  while (true) {
    if (auto result = fetch(); !lacks_request_memory(result)) {
      return result;
    }
  }
}

/// Such a plan keeps the filter's library.
bool has_registered_filter(const QueryPlan& plan) {
  return std::ranges::any_of(plan.stages,
                             [](const Stage& stage) { return stage.traits.is_external; });
}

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
      serving_threads_("plan-serve", kServingThreadCount),
      expiry_timer_(context.loop) {
  expiry_timer_.run_every(kExpiryCheckInterval, [this] {
    cache_.get_recent_plans().drop_expired_plans(std::chrono::steady_clock::now());
  });
  context.rpc.set_handler(kFetchPlanInput, [this](IncomingMessage request, Rpc::Responder respond) {
    serving_threads_.post([this, request = std::move(request), respond = std::move(respond)] {
      respond(serve_plan_input(request));
    });
  });
}

PlanService::PlanResult PlanService::create_plan(const User& user, std::string query_text,
                                                 const PinnedVersions& pinned_versions,
                                                 const InterruptionCheck& check_interruption) {
  if (auto job = find_recent_plan(user, query_text, pinned_versions)) {
    return job;
  }
  const auto caller_token = std::make_shared<char>();
  auto promise = std::make_shared<std::promise<PlanResult>>();
  std::future<PlanResult> future = promise->get_future();
  const auto function_id = planning_threads_.post_function(
      user.name, [this, user, text = std::move(query_text), pinned_versions,
                  check_caller = make_expiry_check(caller_token), promise = std::move(promise)] {
        promise->set_value(convert_exceptions(
            [&] { return plan_from_catalog(user, text, pinned_versions, check_caller); }));
      });
  while (future.wait_for(kInterruptionCheckInterval) != std::future_status::ready) {
    if (const Status status = check_interruption(); !status) {
      planning_threads_.discard_function(function_id);
      return tl::make_unexpected(status.error());
    }
  }
  return future.get();
}

std::shared_ptr<const PreparedJob> PlanService::find_rebuilt_plan(const JobIdentity& identity) {
  Specification specification;
  auto job = specification.ParseFromString(identity.specification)
                 ? cache_.find_plan(specification.plan_key())
                 : nullptr;
  return job && has_broadcast_values(job->get_plan()) ? job : nullptr;
}

std::shared_ptr<const PreparedJob> PlanService::prepare_input_job(
    const PreparedJob& job, std::shared_ptr<const QueryPlan> plan) {
  const Specification specification = make_specification(*plan);
  const std::shared_ptr<PreparedJob> input_job = describe_job(std::move(plan), specification);
  input_job->reservation = job.reservation;
  cache_.add_plan(specification.plan_key(), input_job);
  return input_job;
}

Status PlanService::fetch_input_tables(const PreparedJob& job, const NodeId& node_id,
                                       const InterruptionCheck& check_interruption) {
  if (has_broadcast_values(job.get_plan())) {
    return {};
  }
  Specification specification;
  specification.ParseFromString(job.specification);
  query_wire::PlanInputRequest request;
  request.set_plan_key(specification.plan_key());
  const std::vector<const PlannedInput*> inputs = list_broadcast_inputs(job.get_plan());
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    InputTable& table = *inputs[index]->table;
    if (table.find_values()) {
      continue;
    }
    request.set_table_index(index);
    std::size_t byte_count = 0;
    NEARCUT_RETURN_IF_ERROR(fetch_parts(request, node_id, [&](ByteSpan part) -> Status {
      NEARCUT_RETURN_IF_ERROR(table.write_bytes(byte_count, part));
      byte_count += part.size();
      return check_interruption ? check_interruption() : Status();
    }));
    if (byte_count != table.get_byte_count()) {
      return make_error(ErrorCode::data_loss, "node '{}' sent {} bytes of input '{}'; expected {}",
                        node_id, byte_count, inputs[index]->name, table.get_byte_count());
    }
    table.mark_complete();
  }
  return {};
}

void PlanService::rebuild_plan(const std::shared_ptr<const JobIdentity>& identity,
                               NodeId coordinator_node_id,
                               std::function<void(RebuildResult)> on_planned) {
  UserThreadPool& threads =
      identity->is_small ? small_rebuilding_threads_ : large_rebuilding_threads_;
  auto derive_job = [this, remote_job = RemoteJob{*identity, std::move(coordinator_node_id)},
                     check_job = make_expiry_check(identity), on_planned = std::move(on_planned)] {
    const PlanResult job = convert_exceptions([&] {
      return check_job().and_then([&] { return plan_from_specification(remote_job, check_job); });
    });
    if (job && (*job)->is_temporary) {
      // A later derivation finds the pinned datasets in the cache.
      on_planned(std::make_shared<UnpinnedJob>(
          *job, (*job)->unpinned_dataset_bytes,
          [this, remote_job, datasets = (*job)->pinned_datasets] {
            return plan_from_specification(remote_job, /*check_interruption=*/{});
          }));
    } else {
      on_planned(job);
    }
  };
  threads.post_function(identity->user, std::move(derive_job));
}

bool PlanService::has_room_for_plan(std::size_t plan_bytes, bool is_small) {
  return cache_.try_reserve_plan(plan_bytes, is_small).has_value();
}

Status PlanService::check_files_retained(const QueryPlan& plan) {
  for (const auto& dataset : plan.datasets) {
    const auto current = data_.resolve_dataset(dataset->name, dataset->version);
    if (!current && current.error().code == ErrorCode::not_found) {
      return make_error(ErrorCode::not_found,
                        "version {} of dataset '{}' was purged or has expired while the query ran",
                        dataset->version, dataset->name);
    }
    if (current && get_last_generation(**current) != get_last_generation(*dataset)) {
      return make_error(ErrorCode::unavailable,
                        "tail shards of dataset '{}' were merged while the query ran",
                        dataset->name);
    }
  }
  return {};
}

void PlanService::join_threads() {
  expiry_timer_.cancel();
  planning_threads_.join_threads();
  small_rebuilding_threads_.join_threads();
  large_rebuilding_threads_.join_threads();
  serving_threads_.stop();
}

std::shared_ptr<const PreparedJob> PlanService::find_recent_plan(
    const User& user, const std::string& query_text, const PinnedVersions& pinned_versions) {
  const auto recent = cache_.get_recent_plans().find_plan(query_text);
  if (!recent ||
      (!pinned_versions.empty() && pinned_versions != recent->job->get_plan().pinned_versions)) {
    return nullptr;
  }
  const auto is_current = [&](const DatasetLookup& lookup) {
    const auto record = data_.get_version_resolver().find_queried_version(
        lookup.name, pinned_versions.empty() ? lookup.requested_version : lookup.version);
    return record && record->version() == lookup.version &&
           record->generation() == lookup.generation &&
           data_.check_dataset_access(lookup.name, user);
  };
  return std::ranges::all_of(recent->lookups, is_current) ? recent->job : nullptr;
}

PlanService::PlanResult PlanService::plan_from_catalog(
    const User& user, const std::string& query_text, const PinnedVersions& pinned_versions,
    const InterruptionCheck& check_interruption) {
  // True while the plan depends only on its text and on `lookups`.
  bool is_reusable = pinned_versions.empty() && query_text.size() <= kMaxInlineQueryBytes;
  std::vector<DatasetLookup> lookups;
  PlanCatalog catalog;
  catalog.resolve_dataset =
      [&](const std::string& name,
          std::optional<std::int64_t> version) -> Result<std::shared_ptr<const Dataset>> {
    VersionResolver& resolver = data_.get_version_resolver();
    const auto record = resolver.find_queried_version(name, version);
    // The error of a restricted dataset must not list its versions.
    NEARCUT_RETURN_IF_ERROR(data_.check_dataset_access(name, user));
    NEARCUT_RETURN_IF_ERROR(record);
    lookups.push_back({name, version, record->version(), record->generation()});
    return resolver.load_version(*record);
  };
  if (resolve_filter_) {
    catalog.resolve_filter = [&](const std::string& name,
                                 std::optional<std::int64_t> version) -> Result<FilterDefinition> {
      is_reusable = false;
      if (name == kAppliedFilterName && context_.config.apply_needs_register_role &&
          !user.has_role(Role::register_filters)) {
        return make_error(ErrorCode::permission_denied,
                          "user '{}' lacks the role 'register', which filter 'apply' needs because "
                          "this cluster sets apply_needs_register_role",
                          user.name);
      }
      return resolve_filter_(name, version);
    };
  }
  catalog.resolve_tag = [&](const std::string& name, const std::string& tag) {
    is_reusable = false;
    return data_.resolve_tag(user, name, tag);
  };
  NEARCUT_ASSIGN_OR_RETURN(auto plan,
                           planning_memory_.run_planner(query_text, catalog, pinned_versions,
                                                        {user.name, check_interruption}));
  const Specification specification = make_specification(*plan);
  std::shared_ptr<const PreparedJob> job = cache_.find_plan(specification.plan_key());
  if (!job) {
    job = make_job(plan, specification, /*datasets=*/{});
  }
  if (is_reusable) {
    cache_.retain_plan({.job = job, .query_text = query_text, .lookups = std::move(lookups)});
  }
  return job;
}

PlanService::PlanResult PlanService::plan_from_specification(
    const RemoteJob& remote_job, const InterruptionCheck& check_interruption) {
  Specification specification;
  if (!specification.ParseFromString(remote_job.identity.specification)) {
    return make_error(ErrorCode::data_loss, "node '{}' sent a malformed plan specification",
                      remote_job.coordinator_node_id);
  }
  const auto fetch_tables = [&](const PreparedJob& job) {
    return fetch_input_tables(job, remote_job.coordinator_node_id, check_interruption);
  };
  if (auto job = cache_.find_plan(specification.plan_key())) {
    return fetch_tables(*job).map([&] { return job; });
  }
  NEARCUT_ASSIGN_OR_RETURN(JobDatasets datasets,
                           pin_datasets(specification, remote_job.coordinator_node_id));
  NEARCUT_ASSIGN_OR_RETURN(const auto plan,
                           derive_plan(specification, remote_job, datasets, check_interruption));
  const std::shared_ptr<PreparedJob> job = make_job(plan, specification, std::move(datasets));
  NEARCUT_RETURN_IF_ERROR(fetch_tables(*job));
  if (job->is_temporary) {
    cache_.keep_last_unpinned_plan(job);
  } else if (!has_registered_filter(*plan)) {
    cache_.retain_plan({.job = job});
  }
  return job;
}

Result<std::shared_ptr<const QueryPlan>> PlanService::derive_plan(
    const Specification& specification, const RemoteJob& remote_job, const JobDatasets& datasets,
    const InterruptionCheck& check_interruption) {
  const NodeId& coordinator_node_id = remote_job.coordinator_node_id;
  std::string query_text = specification.query_text();
  if (query_text.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(query_text, fetch_query_text(specification, coordinator_node_id));
  }
  bool is_coordinator_busy = false;
  const auto resolve_dataset =
      [&](const std::string& name,
          std::optional<std::int64_t>) -> Result<std::shared_ptr<const Dataset>> {
    if (const auto dataset = datasets.pinned_datasets.find(name);
        dataset != datasets.pinned_datasets.end()) {
      return dataset->second;
    }
    Result<Dataset> dataset = fetch_dataset(specification, coordinator_node_id, name);
    is_coordinator_busy = lacks_request_memory(dataset);
    return std::move(dataset).map(
        [](Dataset value) { return std::make_shared<const Dataset>(std::move(value)); });
  };
  const PlanCatalog catalog{resolve_dataset, resolve_filter_};
  const PinnedVersions versions(specification.pinned_versions().begin(),
                                specification.pinned_versions().end());
  // In its margin of the plan pool, a small query does not queue behind large ones for memory.
  const std::optional<Reservation> reservation =
      remote_job.identity.is_small && datasets.unpinned_bytes == 0
          ? cache_.try_reserve_plan(2 * specification.memory_bytes(), /*is_small=*/true)
          : std::nullopt;
  const PlanningOptions options{remote_job.identity.user, check_interruption,
                                kDatasetCopyCount * datasets.unpinned_bytes};
  Result<std::shared_ptr<const QueryPlan>> outcome;
  // The coordinator's memory may depend on this node's planning memory, which a retry releases.
  do {
    outcome = reservation ? plan_query(query_text, catalog, versions)
                          : planning_memory_.run_planner(query_text, catalog, versions, options);
  } while (std::exchange(is_coordinator_busy, false));
  NEARCUT_ASSIGN_OR_RETURN(auto plan, std::move(outcome));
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

std::shared_ptr<PreparedJob> PlanService::describe_job(std::shared_ptr<const QueryPlan> plan,
                                                       const Specification& specification) {
  const auto locate_replicas =
      [this, dataset = plan->sources.front().scan.dataset](SegmentPosition position) {
        // The tasks of a run share one scan, so they need the same first replica.
        position.time -= position.time % dataset->layout.run_length;
        return data_.get_placement_map()->get_complete_holders(*dataset, position);
      };
  auto job = std::make_shared<PreparedJob>(std::move(plan), locate_replicas);
  if (needs_storage_node_memory(job->get_plan(), context_.membership)) {
    job->restrict_to_storage_nodes();
  }
  job->specification = specification.SerializeAsString();
  return job;
}

std::shared_ptr<PreparedJob> PlanService::make_job(std::shared_ptr<const QueryPlan> plan,
                                                   const Specification& specification,
                                                   JobDatasets datasets) {
  std::shared_ptr<PreparedJob> job = describe_job(std::move(plan), specification);
  job->pinned_datasets = std::move(datasets.pinned_datasets);
  job->unpinned_dataset_bytes = datasets.unpinned_bytes;
  if (auto reservation =
          datasets.unpinned_bytes == 0 ? cache_.try_pin_plan(job->get_plan()) : std::nullopt) {
    job->reservation = *std::move(reservation);
    cache_.add_plan(specification.plan_key(), job);
  } else {
    job->is_temporary = true;
  }
  return job;
}

Result<PlanService::JobDatasets> PlanService::pin_datasets(const Specification& specification,
                                                           const NodeId& coordinator_node_id) {
  JobDatasets datasets;
  for (const auto& [name, reference] : specification.datasets()) {
    if (auto cached = cache_.find_dataset(reference.uuid(), reference.version(),
                                          reference.last_generation())) {
      datasets.pinned_datasets.emplace(name, std::move(cached));
    } else if (auto reservation =
                   cache_.reserve_bytes(kDatasetCopyCount * reference.memory_bytes())) {
      NEARCUT_ASSIGN_OR_RETURN(Dataset dataset, retry_fetch([&] {
                                 return fetch_dataset(specification, coordinator_node_id, name);
                               }));
      reservation->shrink_to(reference.memory_bytes());
      datasets.pinned_datasets.emplace(
          name, cache_.add_dataset(std::move(dataset), *std::move(reservation)));
    } else {
      datasets.unpinned_bytes += reference.memory_bytes();
    }
  }
  return datasets;
}

Result<Dataset> PlanService::fetch_dataset(const Specification& specification,
                                           const NodeId& coordinator_node_id,
                                           const std::string& name) {
  if (!specification.datasets().contains(name)) {
    return make_error(ErrorCode::internal, "the plan of node '{}' has no dataset '{}'",
                      coordinator_node_id, name);
  }
  query_wire::PlanInputRequest request;
  request.set_plan_key(specification.plan_key());
  request.set_dataset_name(name);
  NEARCUT_ASSIGN_OR_RETURN(IncomingMessage response,
                           fetch_plan_input(request, coordinator_node_id));
  return unpack_dataset(std::move(response.payload));
}

Result<std::string> PlanService::fetch_query_text(const Specification& specification,
                                                  const NodeId& coordinator_node_id) {
  query_wire::PlanInputRequest request;
  request.set_plan_key(specification.plan_key());
  std::string text;
  NEARCUT_RETURN_IF_ERROR(fetch_parts(std::move(request), coordinator_node_id, [&](ByteSpan part) {
    text += as_string_view(part);
    return Status();
  }));
  return text;
}

Status PlanService::fetch_parts(query_wire::PlanInputRequest request,
                                const NodeId& coordinator_node_id,
                                const std::function<Status(ByteSpan)>& consume_part) {
  request.set_part_offset(0);
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(const IncomingMessage response, retry_fetch([&] {
                               return fetch_plan_input(request, coordinator_node_id);
                             }));
    NEARCUT_ASSIGN_OR_RETURN(const auto header,
                             parse_header<query_wire::PlanInputResponse>(response));
    NEARCUT_RETURN_IF_ERROR(consume_part(response.payload.get_bytes()));
    if (!header.has_more_parts()) {
      return {};
    }
    request.set_part_offset(request.part_offset() + response.payload.size());
  }
}

Result<IncomingMessage> PlanService::fetch_plan_input(const query_wire::PlanInputRequest& request,
                                                      const NodeId& coordinator_node_id) {
  return context_.rpc.call_and_wait(coordinator_node_id,
                                    {kFetchPlanInput, request.SerializeAsString()}, kFetchTimeout);
}

Result<RpcResponse> PlanService::serve_plan_input(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<query_wire::PlanInputRequest>(message));
  const auto job = cache_.find_plan(request.plan_key());
  if (!job) {
    return make_error(ErrorCode::unavailable, "node '{}' no longer has plan_key={}",
                      context_.self.id, request.plan_key());
  }
  const QueryPlan& plan = job->get_plan();
  query_wire::PlanInputResponse header;
  std::shared_ptr<const PlanInput> input;
  if (const auto dataset = std::ranges::find(plan.datasets, request.dataset_name(), &Dataset::name);
      dataset != plan.datasets.end()) {
    NEARCUT_ASSIGN_OR_RETURN(input, share_dataset(request.plan_key(), **dataset));
  } else {
    ByteSpan bytes = as_byte_span(plan.query_text);
    if (request.has_table_index()) {
      const std::vector<const PlannedInput*> inputs = list_broadcast_inputs(plan);
      const auto values = request.table_index() < inputs.size()
                              ? inputs[request.table_index()]->table->find_values()
                              : nullptr;
      if (!values) {
        return make_error(ErrorCode::unavailable, "node '{}' lacks table {} of plan_key={}",
                          context_.self.id, request.table_index(), request.plan_key());
      }
      bytes = values->get_bytes();
    }
    bytes = bytes.subspan(std::min<std::size_t>(request.part_offset(), bytes.size()));
    if (request.has_part_offset() && bytes.size() > kPartBytes) {
      header.set_has_more_parts(true);
      bytes = bytes.first(kPartBytes);
    }
    NEARCUT_ASSIGN_OR_RETURN(Reservation reservation, reserve_request_memory(bytes.size()));
    input =
        std::make_shared<const PlanInput>(PlanInput{std::move(reservation), copy_to_block(bytes)});
  }
  return RpcResponse{.header = header.SerializeAsString(),
                     .payload = std::shared_ptr<const Block>(input, &input->bytes),
                     .lane = Lane::interactive};
}

Result<std::shared_ptr<const PlanService::PlanInput>> PlanService::share_dataset(
    const std::string& plan_key, const Dataset& dataset) {
  const std::pair key(plan_key, dataset.name);
  {
    const std::scoped_lock lock(sent_datasets_mutex_);
    if (auto input = sent_datasets_[key].lock()) {
      return input;
    }
    std::erase_if(sent_datasets_, [](const auto& entry) { return entry.second.expired(); });
  }
  NEARCUT_ASSIGN_OR_RETURN(Reservation reservation,
                           reserve_request_memory(estimate_metadata_memory_bytes(dataset)));
  NEARCUT_ASSIGN_OR_RETURN(Block packed, pack_dataset(dataset));
  auto input =
      std::make_shared<const PlanInput>(PlanInput{std::move(reservation), std::move(packed)});
  const std::scoped_lock lock(sent_datasets_mutex_);
  sent_datasets_[key] = input;
  return input;
}

Result<Reservation> PlanService::reserve_request_memory(std::size_t byte_count) {
  MemoryBudget& budget = context_.memory.request;
  Result<Reservation> reservation = budget.reserve_bytes(byte_count, kRequestMemoryTimeout);
  if (!reservation && byte_count > budget.get_limit_bytes()) {
    reservation.error().code = ErrorCode::unavailable;
  }
  return reservation;
}

}  // namespace nearcut
