#include <nlohmann/json.hpp>
#include <set>

#include "base/text.h"
#include "catalog/records/users.h"
#include "executor/capacity.h"
#include "executor/message_types.h"
#include "executor/query.pb.h"
#include "gateway/routes.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

using query_wire::JobRecord;
using query_wire::JobSelector;

constexpr std::chrono::milliseconds kGatewayTimeout{700};
constexpr std::size_t kDefaultFinishedCount = 20;
constexpr std::size_t kMaxFinishedCount = 200;
/// Every gateway has the cancellations, so a few suffice.
constexpr std::size_t kCancellationSourceCount = 3;

JobRecord make_job_record(const JobReport& report, const NodeId& gateway_id, bool has_details) {
  using std::chrono::duration_cast;
  const auto since_epoch = report.submit_time.time_since_epoch();
  const auto seconds =
      static_cast<double>(duration_cast<std::chrono::seconds>(since_epoch).count());
  JobRecord record;
  record.set_user_name(report.key.user_name);
  record.set_user_id(report.user_id);
  record.set_job_id(report.key.job_id);
  record.set_is_active(report.is_active());
  record.set_submit_time(duration_cast<std::chrono::microseconds>(since_epoch).count());
  record.set_summary(
      format_json({{"job_id", report.key.job_id},
                   {"user", report.key.user_name},
                   {"state", get_job_state_name(report.state)},
                   {"gateway", gateway_id},
                   {"submitted_at", format_time_value(Calendar::standard, seconds) + "Z"},
                   {"elapsed_seconds", report.elapsed_seconds},
                   {"dataset", report.dataset_name},
                   {"selected_bytes", report.selected_bytes},
                   {"queue_position", report.progress.queue_position},
                   {"completed_fraction", report.progress.completed_fraction}}));
  if (has_details) {
    record.set_details(
        fmt::format(R"({{"query":{},"statistics":{},"error":{}}})",
                    report.query_text.empty() ? "null" : report.query_text,
                    report.statistics_text.empty() ? "null" : report.statistics_text,
                    report.error_message.empty() ? "null" : format_json(report.error_message)));
  }
  return record;
}

Result<RpcResponse> list_local_jobs(Gateway& gateway, const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto selector, parse_header<JobSelector>(message));
  query_wire::JobList list;
  for (const JobReport& report : gateway.jobs.list_jobs(selector.user_name(), selector.job_id(),
                                                        selector.max_finished_count())) {
    *list.add_jobs() = make_job_record(report, gateway.context.self.id, !selector.job_id().empty());
  }
  return RpcResponse{list.SerializeAsString()};
}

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

struct ClusterJobs {
  /// The latest connection of each job: active jobs first, then the newest.
  std::vector<JobRecord> records;
  std::vector<NodeId> unreachable_gateway_ids;
};

/// Returns the jobs that `user` may see, from all gateways.
ClusterJobs collect_jobs(Gateway& gateway, const User& user, const std::string& job_id,
                         std::size_t max_finished_count) {
  JobSelector selector;
  selector.set_user_name(user.has_role(Role::admin) ? "" : user.name);
  selector.set_job_id(job_id);
  selector.set_max_finished_count(max_finished_count);
  const auto gateway_ids = list_node_ids(gateway.context.membership, NodeRole::compute);
  const auto responses = gateway.context.rpc.call_all_and_wait(
      gateway_ids, kListJobs, selector.SerializeAsString(), kGatewayTimeout);

  ClusterJobs jobs;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (auto list = responses[index].and_then(parse_header<query_wire::JobList>)) {
      std::ranges::move(*list->mutable_jobs(), std::back_inserter(jobs.records));
    } else {
      jobs.unreachable_gateway_ids.push_back(gateway_ids[index]);
    }
  }
  if (!user.has_role(Role::admin)) {
    const std::string user_id = get_user_id(gateway.context.catalog, user.name);
    std::erase_if(jobs.records,
                  [&](const JobRecord& record) { return record.user_id() != user_id; });
  }
  std::ranges::sort(jobs.records, std::greater(), [](const JobRecord& record) {
    return std::pair(record.is_active(), record.submit_time());
  });
  std::set<JobKey> seen_jobs;
  std::size_t finished_count = 0;
  for (JobRecord& record : std::exchange(jobs.records, {})) {
    if (seen_jobs.insert({record.user_name(), record.job_id()}).second &&
        (record.is_active() || finished_count++ < max_finished_count)) {
      jobs.records.push_back(std::move(record));
    }
  }
  return jobs;
}

/// Returns the job that the request's path names. If several users have chosen that id, the
/// caller's own job has precedence.
Result<Json> find_job(Gateway& gateway, const HttpExchange& exchange) {
  const User& user = exchange.get_user();
  const std::string& job_id = exchange.get_path_parameter("job_id");
  const ClusterJobs jobs =
      job_id.empty() ? ClusterJobs{} : collect_jobs(gateway, user, job_id, kDefaultFinishedCount);
  if (jobs.records.empty()) {
    const std::vector<NodeId>& gateway_ids = jobs.unreachable_gateway_ids;
    return make_error(
        ErrorCode::not_found, "no active or recent job has job_id='{}'{}", job_id,
        gateway_ids.empty() ? "" : "; unreachable gateways: " + join_names(gateway_ids));
  }
  const auto own_record = std::ranges::find(jobs.records, user.name, &JobRecord::user_name);
  const JobRecord& record = own_record != jobs.records.end() ? *own_record : jobs.records.front();
  Json job = Json::parse(record.summary());
  job.update(Json::parse(record.details()));
  return job;
}

Status serve_job_list(Gateway& gateway, HttpExchange& exchange) {
  std::size_t finished_count = kDefaultFinishedCount;
  if (const auto text = exchange.find_query_parameter("finished")) {
    NEARCUT_ASSIGN_OR_RETURN(finished_count, parse_index_parameter("finished", *text));
    if (finished_count > kMaxFinishedCount) {
      return make_error(ErrorCode::invalid_argument, "'finished' is '{}'; expected 0 to {}", *text,
                        kMaxFinishedCount);
    }
  }
  const ClusterJobs jobs = collect_jobs(gateway, exchange.get_user(), "", finished_count);
  std::string summaries;
  for (const JobRecord& record : jobs.records) {
    summaries += (summaries.empty() ? "" : ",") + record.summary();
  }
  return exchange.send_response(
      kJsonContentType, fmt::format(R"({{"jobs":[{}],"unreachable_gateways":{}}})", summaries,
                                    format_json(jobs.unreachable_gateway_ids)));
}

Status serve_job(Gateway& gateway, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const Json job, find_job(gateway, exchange));
  return exchange.send_json(job);
}

Status serve_cancellation(Gateway& gateway, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(Json job, find_job(gateway, exchange));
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

void add_job_routes(Gateway& gateway) {
  const auto add_request = [&](MessageType type, auto* handler) {
    gateway.context.rpc.set_handler(
        type, [&gateway, handler](const IncomingMessage& request, const Rpc::Responder& respond) {
          respond(handler(gateway, request));
        });
  };
  add_request(kListJobs, list_local_jobs);
  add_request(kCancelJob, cancel_local_job);
  add_request(kListCancellations, list_local_cancellations);

  const auto add_route = [&](std::string_view method, std::string_view pattern, auto* handler) {
    gateway.context.http_server.add_route(method, pattern, Role::read,
                                          std::bind_front(handler, std::ref(gateway)));
  };
  add_route("GET", "/v1/jobs", serve_job_list);
  add_route("GET", "/v1/jobs/{job_id}", serve_job);
  add_route("DELETE", "/v1/jobs/{job_id}", serve_cancellation);
}

}  // namespace nearcut
