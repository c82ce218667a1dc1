#include "gateway/job_service.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "catalog/records/users.h"
#include "executor/capacity.h"
#include "executor/message_types.h"
#include "executor/query.pb.h"
#include "gateway/routes.h"
#include "gateway/usage_route.h"
#include "job/detached/job_submission.h"
#include "job/detached/job_view.h"
#include "job/detached/refresh_submission.h"
#include "job/job_profile.h"
#include "job/job_records.h"
#include "plan/query.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

using query_wire::JobSelector;

constexpr std::size_t kDefaultFinishedCount = 20;
constexpr std::size_t kMaxFinishedCount = 200;
/// Every gateway has the cancellations, so a few suffice.
constexpr std::size_t kCancellationSourceCount = 3;

/// Leaves room for the other members of a submission.
constexpr std::size_t kMaxSubmissionBytes = kMaxQueryBytes + 4 * kKibibyte;

class JobService final : public Service {
 public:
  JobService(Gateway& gateway, WritableDataService& data);

  Status start() override {
    gateway.usage.start();
    supervisor.start();
    return {};
  }

  void stop() override {
    gateway.jobs.stop_jobs();
    supervisor.stop();
    gateway.usage.stop();
  }

  Gateway& gateway;
  DetachedContext detached;
  JobSupervisor supervisor{detached};
};

Result<RpcResponse> cancel_local_job(Gateway& gateway, const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto selector, parse_header<JobSelector>(message));
  gateway.cancel_job({selector.user_name(), selector.job_id()});
  return RpcResponse{};
}

Result<RpcResponse> list_local_cancellations(Gateway& gateway, const IncomingMessage&) {
  query_wire::CancellationList list;
  const auto now = std::chrono::steady_clock::now();
  for (const auto& [key, expiry_time] : gateway.jobs.list_cancellations()) {
    if (expiry_time > now) {
      auto& entry = *list.add_cancellations();
      entry.set_user_name(key.user_name);
      entry.set_job_id(key.job_id);
      entry.set_remaining_milliseconds((expiry_time - now) / std::chrono::milliseconds(1));
    }
  }
  return RpcResponse{list.SerializeAsString()};
}

/// Returns the jobs that `user` may see, from all gateways.
ClusterJobs collect_visible_jobs(Gateway& gateway, const User& user, const std::string& job_id,
                                 std::size_t max_finished_count) {
  const bool is_admin = user.has_role(Role::admin);
  ClusterJobs result =
      collect_jobs(gateway, {is_admin ? "" : user.name, job_id}, max_finished_count);
  const std::string user_id = get_user_id(gateway.context.catalog, user.name);
  std::size_t finished_count = 0;
  for (ClusterJob& job : std::exchange(result.jobs, {})) {
    // A listing takes a detached job from its record, and not from the tries of its owners.
    if ((is_admin || job.user_id == user_id) &&
        (!job_id.empty() || !is_detached_job_id(job.key.job_id)) &&
        (job.is_active || finished_count++ < max_finished_count)) {
      result.jobs.push_back(std::move(job));
    }
  }
  return result;
}

/// Returns the job that the request's path names. If several users have chosen that id, the
/// caller's own job has precedence.
Result<ClusterJob> find_job(Gateway& gateway, const HttpExchange& exchange) {
  const User& user = exchange.get_user();
  const std::string& job_id = exchange.get_path_parameter("job_id");
  const ClusterJobs jobs = job_id.empty()
                               ? ClusterJobs{}
                               : collect_visible_jobs(gateway, user, job_id, kMaxFinishedCount);
  if (jobs.jobs.empty()) {
    const std::vector<NodeId>& gateway_ids = jobs.unreachable_gateway_ids;
    return make_error(
        ErrorCode::not_found, "no active or recent job has job_id='{}'{}", job_id,
        gateway_ids.empty() ? "" : "; unreachable gateways: " + join_names(gateway_ids));
  }
  const auto own_job = std::ranges::find(jobs.jobs, JobKey{user.name, job_id}, &ClusterJob::key);
  return own_job != jobs.jobs.end() ? *own_job : jobs.jobs.front();
}

Result<Json> describe_job(JobService& service, const HttpExchange& exchange, bool has_details) {
  if (const std::string& job_id = exchange.get_path_parameter("job_id");
      is_detached_job_id(job_id)) {
    return describe_detached_job(service.detached, service.supervisor, exchange.get_user(), job_id,
                                 has_details);
  }
  return find_job(service.gateway, exchange).map([](const ClusterJob& job) {
    return Json::parse(job.text);
  });
}

Status serve_job_list(JobService& service, HttpExchange& exchange) {
  std::size_t finished_count = kDefaultFinishedCount;
  if (const auto text = exchange.find_query_parameter("finished")) {
    NEARCUT_ASSIGN_OR_RETURN(finished_count, parse_index_parameter("finished", *text));
    if (finished_count > kMaxFinishedCount) {
      return make_error(ErrorCode::invalid_argument, "'finished' is '{}'; expected 0 to {}", *text,
                        kMaxFinishedCount);
    }
  }
  const User& user = exchange.get_user();
  DetachedJobList list =
      list_detached_jobs(service.detached, service.supervisor, user, finished_count);
  const ClusterJobs attached = collect_visible_jobs(service.gateway, user, "", finished_count);
  for (const ClusterJob& job : attached.jobs) {
    (job.is_active ? list.active_jobs : list.finished_jobs).push_back(Json::parse(job.text));
  }
  Json jobs = Json::array();
  for (std::vector<Json>* group : {&list.active_jobs, &list.finished_jobs}) {
    std::ranges::stable_sort(*group, std::greater(), [](const Json& job) -> const std::string& {
      return job.at("submitted_at").get_ref<const std::string&>();
    });
    std::ranges::move(*group, std::back_inserter(jobs));
  }
  return exchange.send_json({{"jobs", std::move(jobs)},
                             {"unreachable_gateways", attached.unreachable_gateway_ids},
                             {"has_history", list.has_history}});
}

Status serve_submission(JobService& service, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(JobSubmission submission,
                           exchange.read_json(kMaxSubmissionBytes).and_then(parse_job_submission));
  HttpJobClient client(exchange);
  NEARCUT_ASSIGN_OR_RETURN(const std::string job_id,
                           submit_job(service.detached, client, std::move(submission)));
  NEARCUT_ASSIGN_OR_RETURN(
      const Json job, describe_detached_job(service.detached, service.supervisor,
                                            exchange.get_user(), job_id, /*has_details=*/false));
  return exchange.send_json(job);
}

Status serve_refresh(JobService& service, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kKibibyte));
  JsonObjectReader reader(body, "the refresh request");
  const std::string request_id = read_request_id(reader);
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  HttpJobClient client(exchange);
  NEARCUT_ASSIGN_OR_RETURN(const SubmittedRefresh refresh,
                           submit_refresh(service.detached, client, name, request_id));
  const bool is_changed = !refresh.job_id.empty();
  return exchange.send_json({{"name", name},
                             {"version", refresh.version},
                             {"is_changed", is_changed},
                             {"job_id", is_changed ? Json(refresh.job_id) : Json()},
                             {"step_count", refresh.step_count},
                             {"computed_step_count", refresh.computed_step_count}});
}

Status serve_job(JobService& service, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const Json job, describe_job(service, exchange, /*has_details=*/true));
  return exchange.send_json(job);
}

Status serve_status(JobService& service, HttpExchange& exchange) {
  if (const std::string& job_id = exchange.get_path_parameter("job_id");
      !is_detached_job_id(job_id)) {
    return make_error(ErrorCode::not_found,
                      "job_id='{:.80}' is not that of a detached job; see `nearcut query --detach`",
                      job_id);
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json job, describe_job(service, exchange, /*has_details=*/false));
  return exchange.send_json(job);
}

Status serve_completion(JobService& service, HttpExchange& exchange) {
  service.gateway.complete_job({exchange.get_user().name, exchange.get_path_parameter("job_id")});
  return exchange.send_json(Json::object());
}

Status serve_profile(JobService& service, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const ClusterJob job, find_job(service.gateway, exchange));
  return exchange.send_json(collect_job_profile(service.gateway.context, job));
}

Status serve_cancellation(JobService& service, HttpExchange& exchange) {
  Gateway& gateway = service.gateway;
  if (const std::string& job_id = exchange.get_path_parameter("job_id");
      is_detached_job_id(job_id)) {
    // Its owner stops the job when it sees that the record has ended.
    NEARCUT_RETURN_IF_ERROR(cancel_detached_job(service.detached, exchange.get_user(), job_id));
    return serve_job(service, exchange);
  }
  NEARCUT_ASSIGN_OR_RETURN(Json job, describe_job(service, exchange, /*has_details=*/true));
  for (const JobState state : {JobState::completed, JobState::failed}) {
    if (job["state"] == get_job_state_name(state)) {
      return exchange.send_json(job);
    }
  }
  JobSelector selector;
  selector.set_user_name(job["user"].get<std::string>());
  selector.set_job_id(job["job_id"].get<std::string>());
  // Every gateway records the cancellation, because the client may be about to reconnect.
  const auto gateway_ids = list_node_ids(gateway.context.membership, NodeRole::compute);
  const auto responses = gateway.context.rpc.call_all_and_wait(
      gateway_ids, kCancelJob, selector.SerializeAsString(), kGatewayTimeout);
  // A job that has left the gateway of its record may run on any other.
  const bool has_left = std::ranges::any_of(
      std::array{JobState::refused, JobState::cancelled, JobState::disconnected},
      [&](JobState state) { return job["state"] == get_job_state_name(state); });
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if ((has_left || job["gateway"] == gateway_ids[index]) && !responses[index]) {
      return make_error(ErrorCode::unavailable, "gateway '{}' may still run job '{}': {}",
                        gateway_ids[index], selector.job_id(), responses[index].error().message);
    }
  }
  job["state"] = get_job_state_name(JobState::cancelled);
  return exchange.send_json(job);
}

JobService::JobService(Gateway& gateway, WritableDataService& data)
    : gateway(gateway), detached(gateway, data) {
  const auto add_request = [&](MessageType type, auto* handler) {
    gateway.context.rpc.set_handler(
        type, [&gateway, handler](const IncomingMessage& request, const Rpc::Responder& respond) {
          respond(handler(gateway, request));
        });
  };
  add_request(kCancelJob, cancel_local_job);
  add_request(kListCancellations, list_local_cancellations);

  const auto add_route = [&](std::string_view method, std::string_view pattern, auto* handler) {
    gateway.context.http_server.add_route(method, pattern, Role::read,
                                          std::bind_front(handler, std::ref(*this)));
  };
  add_route("GET", "/v1/jobs", serve_job_list);
  add_route("POST", "/v1/jobs", serve_submission);
  add_route("GET", "/v1/jobs/{job_id}", serve_job);
  add_route("GET", "/v1/jobs/{job_id}/status", serve_status);
  add_route("GET", "/v1/jobs/{job_id}/profile", serve_profile);
  add_route("DELETE", "/v1/jobs/{job_id}", serve_cancellation);
  add_route("POST", "/v1/jobs/{job_id}/completion", serve_completion);
  add_route("POST", "/v1/datasets/{dataset}/refresh", serve_refresh);
  add_usage_route(gateway.context, gateway.usage, data.get_catalog());
}

}  // namespace

void fetch_cancellations(Gateway& gateway) {
  std::vector<NodeId> gateway_ids;
  const auto members = gateway.context.membership.get_members();
  for (const Member& member : *members) {
    if (member.role == NodeRole::compute && member.is_live &&
        member.id != gateway.context.self.id && gateway_ids.size() < kCancellationSourceCount) {
      gateway_ids.push_back(member.id);
    }
  }
  for (const auto& response : gateway.context.rpc.call_all_and_wait(gateway_ids, kListCancellations,
                                                                    "", kGatewayTimeout)) {
    const auto list = response.and_then(parse_header<query_wire::CancellationList>);
    if (!list) {
      continue;
    }
    const auto now = std::chrono::steady_clock::now();
    std::deque<JobRegistry::Cancellation> cancellations;
    for (const auto& entry : list->cancellations()) {
      cancellations.push_back({{entry.user_name(), entry.job_id()},
                               now + std::chrono::milliseconds(entry.remaining_milliseconds())});
    }
    gateway.jobs.adopt_cancellations(cancellations);
  }
}

std::unique_ptr<Service> create_job_service(Gateway& gateway, WritableDataService& data) {
  return std::make_unique<JobService>(gateway, data);
}

}  // namespace nearcut
