#include "job/admission_service.h"

#include "base/hash.h"
#include "executor/capacity.h"
#include "executor/message_types.h"
#include "executor/query.pb.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kTickInterval{200};
/// A query waits for at most two requests, and must be decided within a second.
constexpr std::chrono::milliseconds kQuotaTimeout{300};
/// A connected gateway counts as unreachable once its responses have been late for this long.
constexpr std::chrono::seconds kMaxQuotaNodeStall{2};

void encode_counts(QueryCounts counts, query_wire::QueryCounts& message) {
  message.set_running(counts.running);
  message.set_accepted(counts.accepted);
}

QueryCounts decode_counts(const query_wire::QueryCounts& message) {
  return {message.running(), message.accepted()};
}

}  // namespace

AdmissionService::Registration::Registration(AdmissionService& service, const User& user,
                                             bool is_reconnect, QueryCost cost,
                                             std::function<void(AdmissionState)> on_change)
    : service_(service) {
  const std::scoped_lock lock(service.mutex_);
  query_id_ =
      service.controller_.add_query({user.name, service.get_user_limits(user), is_reconnect, cost});
  service.observers_[query_id_] = {std::move(on_change)};
  service.advance_controller();
}

AdmissionService::Registration::~Registration() {
  const std::scoped_lock lock(service_.mutex_);
  service_.observers_.erase(query_id_);
  service_.controller_.remove_query(query_id_, Clock::now());
  service_.advance_controller();
}

AdmissionStatus AdmissionService::Registration::get_status() const {
  const std::scoped_lock lock(service_.mutex_);
  return service_.controller_.get_status(query_id_);
}

bool AdmissionService::Registration::should_move() const {
  const std::scoped_lock lock(service_.mutex_);
  const Observer& observer = service_.observers_.at(query_id_);
  return observer.should_move && observer.reported_state == AdmissionState::queued;
}

void AdmissionService::Registration::set_client_bound(bool is_client_bound) {
  const std::scoped_lock lock(service_.mutex_);
  service_.controller_.set_client_bound(query_id_, is_client_bound, Clock::now());
  service_.advance_controller();
}

AdmissionService::AdmissionService(NodeContext& context, bool is_small)
    : context_(context),
      is_small_(is_small),
      polled_index_(compute_crc32c(as_byte_span(context.self.id))),
      timer_(context.loop) {
  if (!is_small) {
    context.rpc.set_handler(kRequestQuota,
                            [this](const IncomingMessage& request, const Rpc::Responder& respond) {
                              respond(serve_quota_request(request));
                            });
    context.rpc.set_handler(kCountFreeSlots,
                            [this](const IncomingMessage&, const Rpc::Responder& respond) {
                              query_wire::FreeSlots response;
                              response.set_slot_count(get_load().unclaimed_slot_count);
                              respond(RpcResponse{response.SerializeAsString()});
                            });
  }
}

void AdmissionService::start_ticks() {
  update_capacity();
  timer_.run_every(kTickInterval, [this] {
    update_capacity();
    poll_other_gateway();
  });
}

AdmissionLoad AdmissionService::get_load() const {
  const std::scoped_lock lock(mutex_);
  return {controller_.get_capacity(), controller_.get_running_count(),
          controller_.get_waiting_count(), controller_.count_unclaimed_slots(),
          controller_.get_client_bound_count()};
}

std::optional<AdmissionStatus> AdmissionService::check_overload(const User& user) const {
  const std::scoped_lock lock(mutex_);
  return controller_.check_overload(user.name);
}

QueryCounts AdmissionService::get_user_limits(const User& user) const {
  if (user.is_unlimited) {
    return kUnlimitedQueries;
  }
  if (is_small_) {
    const AdmissionCapacity capacity = controller_.get_capacity();
    return {capacity.slot_count / 2, (capacity.slot_count + capacity.queue_length) / 2};
  }
  const NodeConfig& config = context_.config;
  const auto get_limit = [](std::optional<std::int64_t> limit, std::int64_t default_limit) {
    return std::min(limit.value_or(default_limit), kUnlimitedQueries.running);
  };
  const auto running = get_limit(user.limits.max_running_queries, config.user_running_queries);
  return {running, running + get_limit(user.limits.max_queued_queries, config.user_queued_queries)};
}

NodeId AdmissionService::find_quota_node(const QuotaRequest& request) const {
  return is_small_ || request.limits == kUnlimitedQueries
             ? context_.self.id
             : find_responsible_gateway(context_.membership, request.user_name, context_.self.id);
}

Result<RpcResponse> AdmissionService::serve_quota_request(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<query_wire::QuotaRequest>(message));
  std::vector<WaitingQuery> startable_queries;
  for (const auto& query : request.startable_queries()) {
    startable_queries.push_back(
        {query.is_reconnect(), std::chrono::nanoseconds(query.wait_nanoseconds())});
  }
  const std::scoped_lock lock(mutex_);
  const QuotaGrant grant = quota_table_.grant_quota(
      message.sender,
      {request.user_name(), decode_counts(request.limits()), decode_counts(request.current()),
       decode_counts(request.requested()), QueryCost(request.max_running_cost_seconds()),
       std::move(startable_queries)},
      Clock::now());
  query_wire::QuotaGrant response;
  encode_counts(grant.quota, *response.mutable_quota());
  response.set_remote_running_count(grant.remote_running_count);
  response.set_max_remote_cost_seconds(grant.max_remote_cost.count());
  return RpcResponse{response.SerializeAsString()};
}

void AdmissionService::update_capacity() {
  AdmissionCapacity capacity =
      is_small_
          ? compute_small_query_capacity(context_.config)
          : compute_large_query_capacity(
                context_.config, std::ssize(list_node_ids(context_.membership, NodeRole::compute)));
  capacity.is_checked_before_planning = is_small_;
  const std::scoped_lock lock(mutex_);
  controller_.set_capacity(capacity);
  advance_controller();
}

void AdmissionService::poll_other_gateway() {
  const AdmissionLoad load = get_load();
  if (is_small_ || load.queued_count == 0 || load.running_count < load.capacity.slot_count) {
    return;
  }
  std::vector<NodeId> node_ids = list_node_ids(context_.membership, NodeRole::compute);
  std::erase(node_ids, context_.self.id);
  if (node_ids.empty()) {
    return;
  }
  context_.rpc.call(
      node_ids[++polled_index_ % node_ids.size()], {kCountFreeSlots}, kQuotaTimeout,
      [this](const Result<IncomingMessage>& response) {
        if (const auto free = response.and_then(parse_header<query_wire::FreeSlots>)) {
          // Other gateways, and the next poll, may count the same slots.
          mark_queries_to_move((free->slot_count() + 1) / 2);
        }
      });
}

void AdmissionService::mark_queries_to_move(std::int64_t query_count) {
  const std::scoped_lock lock(mutex_);
  for (auto& [query_id, observer] : observers_) {
    if (query_count > 0 && observer.reported_state == AdmissionState::queued &&
        !std::exchange(observer.should_move, true)) {
      --query_count;
    }
  }
}

void AdmissionService::advance_controller() {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const QuotaRequest& request : controller_.take_quota_requests(Clock::now())) {
      if (const NodeId node_id = find_quota_node(request); node_id == context_.self.id) {
        grant_locally(request);
        has_changed = true;
      } else {
        send_quota_request(node_id, request);
      }
    }
  }
  for (const AdmissionController::QueryId query_id : controller_.take_changed_queries()) {
    const auto entry = observers_.find(query_id);
    if (entry == observers_.end()) {
      continue;
    }
    const AdmissionState state = controller_.get_state(query_id);
    if (std::exchange(entry->second.reported_state, state) != state) {
      entry->second.on_change(state);
    }
  }
}

void AdmissionService::grant_locally(const QuotaRequest& request) {
  const Clock::time_point now = Clock::now();
  controller_.apply_grant(request.user_name,
                          quota_table_.grant_quota(context_.self.id, request, now), now);
}

void AdmissionService::grant_after_timeout(const NodeId& node_id, QuotaRequest request) {
  const Clock::time_point now = Clock::now();
  QuotaTimeouts& timeouts = timeouts_by_node_[node_id];
  if (now - std::exchange(timeouts.last_time, now) > kQuotaLifetime) {
    timeouts.first_time = now;
  }
  // A start cannot be undone, so only the queries of a possibly failed gateway start at once.
  if (now - timeouts.first_time < kMaxQuotaNodeStall) {
    request.requested.running =
        std::min(request.requested.running,
                 request.current.running +
                     std::ranges::count_if(request.startable_queries, &WaitingQuery::is_reconnect));
  }
  grant_locally(request);
}

void AdmissionService::send_quota_request(const NodeId& node_id, const QuotaRequest& request) {
  query_wire::QuotaRequest message;
  message.set_user_name(request.user_name);
  encode_counts(request.limits, *message.mutable_limits());
  encode_counts(request.current, *message.mutable_current());
  encode_counts(request.requested, *message.mutable_requested());
  message.set_max_running_cost_seconds(request.max_running_cost.count());
  for (const WaitingQuery& query : request.startable_queries) {
    auto& encoded_query = *message.add_startable_queries();
    encoded_query.set_is_reconnect(query.is_reconnect);
    encoded_query.set_wait_nanoseconds(query.wait_time.count());
  }
  const auto on_response = [this, node_id, request, deadline = Clock::now() + kQuotaTimeout](
                               const Result<IncomingMessage>& response) {
    const auto grant = response.and_then(parse_header<query_wire::QuotaGrant>);
    const std::scoped_lock lock(mutex_);
    if (grant) {
      timeouts_by_node_.erase(node_id);
      controller_.apply_grant(request.user_name,
                              {decode_counts(grant->quota()), grant->remote_running_count(),
                               QueryCost(grant->max_remote_cost_seconds())},
                              Clock::now());
    } else if (Clock::now() >= deadline) {
      grant_after_timeout(node_id, request);
    } else {
      grant_locally(request);
    }
    advance_controller();
  };
  context_.rpc.call(node_id, {kRequestQuota, message.SerializeAsString()}, kQuotaTimeout,
                    on_response);
}

}  // namespace nearcut
