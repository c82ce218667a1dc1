#include "ingest/attempt_jobs.h"

#include <optional>

#include "replica/data_messages.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kPollDuration{500};

}  // namespace

struct AttemptJobs::Job {
  CommitJobRequest request;
  std::uint64_t disk_epoch = 0;
  WriteMeter meter{/*bytes_per_second=*/0};
  std::stop_source stop_source;
  /// Set once this node's records are as new as the request.
  std::atomic<bool> has_read_records = false;
  /// The remaining members belong to the event loop. The result is the count of missing shards.
  std::optional<Result<std::int64_t>> result;
  bool is_failure_reported = false;
  std::vector<Rpc::Responder> polls;
};

AttemptJobs::AttemptJobs(EventLoop& loop, Rpc& rpc, DataCatalog& catalog, VersionResolver& resolver,
                         const DiskSet& disks)
    : loop_(loop), rpc_(rpc), catalog_(catalog), resolver_(resolver), disks_(disks), timer_(loop) {
  timer_.run_every(kPollDuration, [this] {
    for (const auto& [key, job] : jobs_) {
      answer_polls(*job);
    }
    remove_obsolete_jobs();
  });
}

void AttemptJobs::add_job_type(MessageType type, Runner runner) {
  rpc_.set_handler(type, std::bind_front(&AttemptJobs::poll_job, this,
                                         std::cref(runners_.emplace_back(std::move(runner)))));
}

void AttemptJobs::stop() {
  timer_.cancel();
  loop_.run_and_wait([this] {
    for (const auto& [key, job] : jobs_) {
      job->stop_source.request_stop();
    }
  });
  pool_.stop();
}

Result<std::int64_t> AttemptJobs::run_job(const Runner& runner, Job& job) {
  const CommitJobRequest& request = job.request;
  const auto attempt =
      load_ingest_attempt(catalog_, resolver_, request.generation(), request.placement_epoch());
  job.has_read_records = true;
  NEARCUT_RETURN_IF_ERROR(attempt);
  const PlacementMap& map = *attempt->snapshot->placement;
  if (map.epoch != request.placement_epoch() ||
      compute_replica_digest(map) != request.replica_digest()) {
    // If etcd was rolled back, the gateway never learns of this node's map and must stop polling.
    NEARCUT_RETURN_IF_ERROR(catalog_.read_snapshot());
    return make_error(ErrorCode::cancelled, "placement_epoch={} is outdated",
                      request.placement_epoch());
  }
  return runner(*attempt, job.meter, job.stop_source.get_token());
}

void AttemptJobs::poll_job(const Runner& runner, const IncomingMessage& message,
                           Rpc::Responder respond) {
  auto request = parse_header<CommitJobRequest>(message);
  if (!request) {
    respond(tl::make_unexpected(request.error()));
    return;
  }
  // The gateway writes around a node whose request fails.
  if (const Result<Disk*> disk = disks_.find_healthy_disk(); !disk) {
    respond(tl::make_unexpected(disk.error()));
    return;
  }
  std::shared_ptr<Job>& job = jobs_[{&runner, message.header}];
  if (!job || job->is_failure_reported) {
    job = std::make_shared<Job>();
    job->request = *std::move(request);
    job->disk_epoch = disks_.get_epoch();
    pool_.post([this, &runner, job] {
      loop_.post([this, job, result = run_job(runner, *job)] {
        job->result = result;
        answer_polls(*job);
      });
    });
  }
  job->polls.push_back(std::move(respond));
  if (job->result) {
    answer_polls(*job);
  }
}

void AttemptJobs::answer_polls(Job& job) {
  if (job.result && job.disk_epoch != disks_.get_epoch()) {
    // The next poll repeats the job on the disks that are healthy then.
    job.result = make_error(ErrorCode::cancelled, "a disk has changed since the job began");
  }
  CommitJobResponse response;
  response.set_written_shard_count(job.meter.shard_count);
  if (!job.result) {
    response.set_is_running(true);
  } else if (const Result<std::int64_t>& result = *job.result) {
    response.set_missing_shard_count(*result);
  } else if (!job.polls.empty()) {
    response.set_error_code(std::string(get_error_code_name(result.error().code)));
    response.set_error_message(result.error().message);
    job.is_failure_reported = true;
  }
  for (const Rpc::Responder& respond : std::exchange(job.polls, {})) {
    respond(RpcResponse{response.SerializeAsString()});
  }
}

void AttemptJobs::remove_obsolete_jobs() {
  std::erase_if(jobs_, [this](const auto& entry) {
    Job& job = *entry.second;
    if (!job.has_read_records) {
      return false;
    }
    const auto snapshot = catalog_.get_snapshot();
    if (snapshot->find_ingest(job.request.generation()) &&
        snapshot->placement->epoch <= job.request.placement_epoch()) {
      return false;
    }
    job.stop_source.request_stop();
    return true;
  });
}

}  // namespace nearcut
