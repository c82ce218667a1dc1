#include "job/detached/job_supervisor.h"

#include "executor/capacity.h"
#include "job/job_records.h"

namespace nearcut {
namespace {

/// OwnedJobsRequest, OwnedJobsResponse.
constexpr MessageType kListOwnedJobs{Channel::query, 41};

constexpr std::chrono::milliseconds kSupervisionInterval{100};
constexpr std::chrono::seconds kProbeInterval{1};
constexpr std::chrono::seconds kProbeTimeout{2};
constexpr std::chrono::seconds kTakeoverDelay{3};
constexpr std::chrono::hours kPruningInterval{1};
constexpr std::chrono::seconds kPruningCheckInterval{2};
constexpr std::string_view kPruningKey = "job pruning";
/// Later gateways rely on the liveness leases, which bounds the number of probes.
constexpr std::size_t kCandidateCount = 3;
/// The other jobs wait without a thread and without an ingest attempt.
constexpr std::size_t kMaxTryCount = 64;
constexpr std::size_t kMaxUserTryCount = 4;

/// etcd may revoke the leases of all gateways, and their jobs must then continue.
std::vector<NodeId> list_candidates(const Membership& membership, const std::string& job_id) {
  const std::vector<NodeId> live_ids = rank_gateways(membership, job_id, kCandidateCount);
  return live_ids.empty()
             ? rank_gateways(membership, job_id, kCandidateCount, /*is_live_required=*/false)
             : live_ids;
}

}  // namespace

JobSupervisor::JobSupervisor(DetachedContext& context)
    : context_(context), pool_("detached-job", kMaxTryCount) {
  context.node.rpc.set_handler(
      kListOwnedJobs, [this](const IncomingMessage& message, const Rpc::Responder& respond) {
        respond(report_jobs(message));
      });
}

void JobSupervisor::start() {
  context_.node.catalog.subscribe(get_active_job_key(""), [this] { supervision_.request_run(); });
  supervision_.start("job-supervisor", kSupervisionInterval, [this](const std::stop_token&) {
    supervise_jobs();
    return Status{};
  });
  pruning_.start("job-pruning", kPruningCheckInterval,
                 [this](const std::stop_token&) { return prune_records(); });
}

void JobSupervisor::stop() {
  supervision_.stop();
  pruning_.stop();
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [job_id, job] : jobs_) {
      job->stop_source.request_stop();
    }
  }
  pool_.stop();
  partitions_.stop();
}

void JobSupervisor::supervise_jobs() {
  const std::vector<ActiveJobRecord> records =
      list_active_jobs(*context_.data.get_catalog().get_snapshot());
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<OwnedJob>> owned_jobs;
  std::set<std::string> owned_ids;
  for (const ActiveJobRecord& record : records) {
    if (is_owner(record.job_id())) {
      std::shared_ptr<OwnedJob>& job = jobs_[record.job_id()];
      if (!job) {
        job = std::make_shared<OwnedJob>(context_, record);
      }
      owned_jobs.push_back(job);
      owned_ids.insert(record.job_id());
    }
  }
  std::map<std::string, std::size_t> try_counts_by_user;
  std::size_t try_count = 0;
  std::erase_if(jobs_, [&](const auto& entry) {
    OwnedJob& job = *entry.second;
    if (!owned_ids.contains(entry.first)) {
      job.stop_source.request_stop();
    }
    try_count += job.is_running ? 1 : 0;
    try_counts_by_user[job.driver.get_job().user()] += job.is_running ? 1 : 0;
    return !job.is_running && job.stop_source.stop_requested();
  });
  for (const std::shared_ptr<OwnedJob>& job : owned_jobs) {
    std::size_t& user_try_count = try_counts_by_user[job->driver.get_job().user()];
    if (!job->is_running && !job->stop_source.stop_requested() &&
        job->next_try_time <= Clock::now() && try_count < kMaxTryCount &&
        user_try_count < kMaxUserTryCount) {
      ++try_count;
      ++user_try_count;
      start_try(job);
    }
  }
}

void JobSupervisor::start_try(const std::shared_ptr<OwnedJob>& job) {
  job->is_running = true;
  pool_.post([this, job] {
    // A try would interrupt that of the gateway which has taken the job over.
    const std::chrono::milliseconds delay =
        job->driver.is_stalled() && is_running_elsewhere(job->driver.get_job())
            ? kProbeInterval
            : job->driver.run_try(job->stop_source.get_token());
    const std::lock_guard lock(mutex_);
    job->is_running = false;
    job->next_try_time = Clock::now() + delay;
    supervision_.request_run();
  });
}

bool JobSupervisor::is_running_elsewhere(const ActiveJobRecord& job) {
  return std::ranges::any_of(collect_reports({job}), [this](const auto& entry) {
    return entry.second.gateway_id() != context_.node.self.id && entry.second.state() != "waiting";
  });
}

bool JobSupervisor::is_owner(const std::string& job_id) {
  const std::vector<NodeId> candidates = list_candidates(context_.node.membership, job_id);
  const auto own_position = std::ranges::find(candidates, context_.node.self.id);
  return own_position != candidates.end() &&
         std::all_of(candidates.begin(), own_position,
                     std::bind_front(&JobSupervisor::probe_gateway, this, job_id));
}

bool JobSupervisor::probe_gateway(const std::string& job_id, const NodeId& gateway_id) {
  const Clock::time_point now = Clock::now();
  Probe& probe = probes_[gateway_id];
  if (!probe.is_pending && now >= probe.next_time) {
    // An old failure says nothing about the gateway.
    if (now > probe.next_time + kTakeoverDelay) {
      probe = {};
    }
    probe.is_pending = true;
    const auto record_response = [this, gateway_id, now](const Result<IncomingMessage>& message) {
      const auto response = message.and_then(parse_header<OwnedJobsResponse>);
      const std::lock_guard lock(mutex_);
      Probe& answered = probes_[gateway_id];
      answered = {.next_time = Clock::now() + kProbeInterval,
                  .failure_time = response && response->can_run_jobs()
                                      ? std::nullopt
                                      : std::optional(answered.failure_time.value_or(now))};
      if (response) {
        answered.stalled_job_ids.insert(response->stalled_job_ids().begin(),
                                        response->stalled_job_ids().end());
      }
    };
    context_.node.loop.post([this, gateway_id, record_response] {
      context_.node.rpc.call(gateway_id, {kListOwnedJobs}, kProbeTimeout, record_response);
    });
  }
  return probe.stalled_job_ids.contains(job_id) ||
         (probe.failure_time && now - *probe.failure_time >= kTakeoverDelay);
}

Result<RpcResponse> JobSupervisor::report_jobs(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<OwnedJobsRequest>(message));
  OwnedJobsResponse response;
  response.set_can_run_jobs(context_.node.catalog.is_synchronized());
  const std::lock_guard lock(mutex_);
  for (const auto& [job_id, job] : jobs_) {
    if (request.job_ids().empty() && job->driver.is_stalled()) {
      response.add_stalled_job_ids(job_id);
    }
  }
  for (const std::string& job_id : request.job_ids()) {
    if (const auto entry = jobs_.find(job_id); entry != jobs_.end()) {
      *response.add_jobs() = entry->second->driver.get_report();
    }
  }
  return RpcResponse{response.SerializeAsString()};
}

std::map<std::string, OwnedJobReport> JobSupervisor::collect_reports(
    const std::vector<ActiveJobRecord>& jobs) {
  std::map<NodeId, OwnedJobsRequest> requests_by_gateway;
  for (const ActiveJobRecord& job : jobs) {
    for (const NodeId& id : list_candidates(context_.node.membership, job.job_id())) {
      requests_by_gateway[id].add_job_ids(job.job_id());
    }
  }
  std::vector<std::pair<NodeId, OutgoingMessage>> requests;
  for (const auto& [gateway_id, request] : requests_by_gateway) {
    requests.emplace_back(gateway_id, OutgoingMessage{kListOwnedJobs, request.SerializeAsString()});
  }
  std::map<std::string, OwnedJobReport> reports;
  for (const auto& message :
       context_.node.rpc.call_all_and_wait(std::move(requests), kGatewayTimeout)) {
    const auto response = message.and_then(parse_header<OwnedJobsResponse>);
    for (const OwnedJobReport& report :
         response ? response->jobs() : OwnedJobsResponse::default_instance().jobs()) {
      if ((response->can_run_jobs() && report.state() != "waiting") ||
          !reports.contains(report.job_id())) {
        reports[report.job_id()] = report;
      }
    }
  }
  return reports;
}

Status JobSupervisor::prune_records() {
  const NodeContext& node = context_.node;
  if (Clock::now() < pruning_time_ || !node.catalog.is_synchronized() ||
      find_responsible_gateway(node.membership, kPruningKey, "") != node.self.id) {
    return {};
  }
  pruning_time_ = Clock::now() + kPruningInterval;
  const std::int64_t revision = node.catalog.get_state().get_revision();
  return prune_job_records(node.etcd, context_.data.get_catalog(), kJobRetention,
                           std::exchange(pruned_revision_, revision));
}

}  // namespace nearcut
