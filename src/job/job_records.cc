#include "job/job_records.h"

#include <nlohmann/json.hpp>

#include "executor/message_types.h"
#include "executor/query.pb.h"
#include "result/statistics.h"

namespace nearcut {
namespace {

using query_wire::JobRecord;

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
  record.set_has_failed(report.state == JobState::failed);
  record.set_is_continuation(report.is_continuation);
  record.set_has_merged_statistics(report.has_merged_statistics);
  record.set_submit_time(duration_cast<std::chrono::microseconds>(since_epoch).count());
  record.set_resumed_fraction(report.resumed_fraction);
  if (report.partition_index) {
    record.set_partition_index(*report.partition_index);
    record.set_contributed_fraction(report.selected_fraction * report.progress.completed_fraction);
  } else {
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
  }
  if (has_details) {
    const std::string& statistics_text = report.progress.statistics_text;
    record.set_details(
        fmt::format(R"({{"query":{},"statistics":{},"error":{}}})",
                    report.query_text.empty() ? "null" : report.query_text,
                    statistics_text.empty() ? "null" : statistics_text,
                    report.error_message.empty() ? "null" : format_json(report.error_message)));
  }
  return record;
}

Result<RpcResponse> list_local_jobs(JobServices& services, const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto selector, parse_header<query_wire::JobSelector>(message));
  query_wire::JobList list;
  for (const JobReport& report : services.jobs.list_jobs(selector.user_name(), selector.job_id(),
                                                         selector.max_finished_count())) {
    *list.add_jobs() =
        make_job_record(report, services.context.self.id, !selector.job_id().empty());
  }
  return RpcResponse{list.SerializeAsString()};
}

/// `records` are those of one job id, the newest first. Returns those of the job of `latest`: a
/// client may have used the id before.
std::vector<const JobRecord*> select_other_records(const JobRecord& latest,
                                                   const std::vector<JobRecord>& records) {
  const auto first = std::ranges::find_if(records, [&](const JobRecord& record) {
    return !record.is_continuation() && record.submit_time() <= latest.submit_time();
  });
  std::vector<const JobRecord*> others;
  for (const JobRecord& record : records) {
    if (&record != &latest && record.user_id() == latest.user_id() &&
        (first == records.end() || record.submit_time() >= first->submit_time())) {
      others.push_back(&record);
    }
  }
  return others;
}

double get_completed_fraction(const std::vector<const JobRecord*>& records) {
  std::map<std::int64_t, double> fractions_by_partition;
  // A cursor also covers the partitions of gateways that are lost.
  double resumed_fraction = 0;
  for (const JobRecord* record : records) {
    double& fraction = fractions_by_partition[record->partition_index()];
    fraction = std::max(fraction, record->contributed_fraction());
    resumed_fraction = std::max(resumed_fraction, record->resumed_fraction());
  }
  double total = 0;
  for (const auto& [partition_index, fraction] : fractions_by_partition) {
    total += fraction;
  }
  return std::clamp(total, resumed_fraction, 1.0);
}

/// `latest` is the job's latest connection that is not a partition.
ClusterJob merge_records(const JobKey& key, const JobRecord& latest,
                         const std::vector<JobRecord>& records) {
  const std::vector<const JobRecord*> others = select_other_records(latest, records);
  Json job = Json::parse(latest.summary());
  const std::chrono::microseconds latest_time(latest.submit_time());
  const auto start_time =
      others.empty()
          ? latest_time
          : std::min(latest_time, std::chrono::microseconds(others.back()->submit_time()));
  const std::chrono::duration<double> duration =
      latest.is_active() ? std::chrono::system_clock::now().time_since_epoch() - start_time
                         : latest_time - start_time +
                               std::chrono::duration<double>(job["elapsed_seconds"].get<double>());
  const auto make_job = [&] {
    return ClusterJob{key,
                      latest.user_id(),
                      latest.is_active(),
                      format_json(job),
                      std::chrono::system_clock::time_point(start_time),
                      duration};
  };
  job["completed_fraction"] =
      std::max(job["completed_fraction"].get<double>(), get_completed_fraction(others));
  // The client disconnects when a partition fails.
  const auto failure = std::ranges::find_if(others, [&](const JobRecord* record) {
    return record->has_failed() && record->submit_time() >= latest.submit_time();
  });
  const bool has_failed =
      failure != others.end() && job["state"] == get_job_state_name(JobState::disconnected);
  if (has_failed) {
    job["state"] = get_job_state_name(JobState::failed);
  }
  if (latest.details().empty()) {
    return make_job();
  }
  job.update(Json::parse(latest.details()));
  if (has_failed) {
    job["error"] = Json::parse((*failure)->details())["error"];
  }
  Json& statistics = job["statistics"];
  if (!latest.has_merged_statistics()) {
    for (const JobRecord* record : others) {
      if (!record->has_merged_statistics()) {
        add_statistics(statistics, Json::parse(record->details())["statistics"]);
      }
    }
  }
  if (!latest.has_merged_statistics() && !others.empty() && !statistics.is_null()) {
    statistics["elapsed_seconds"] = duration.count();
  }
  return make_job();
}

}  // namespace

void serve_job_records(JobServices& services) {
  services.context.rpc.set_handler(
      kListJobs, [&services](const IncomingMessage& request, const Rpc::Responder& respond) {
        respond(list_local_jobs(services, request));
      });
}

ClusterJobs collect_jobs(JobServices& services, const JobKey& selector,
                         std::size_t max_finished_count) {
  query_wire::JobSelector request;
  request.set_user_name(selector.user_name);
  request.set_job_id(selector.job_id);
  request.set_max_finished_count(max_finished_count);
  const auto gateway_ids = list_node_ids(services.context.membership, NodeRole::compute);
  const auto responses = services.context.rpc.call_all_and_wait(
      gateway_ids, kListJobs, request.SerializeAsString(), kGatewayTimeout);

  ClusterJobs result;
  std::map<JobKey, std::vector<JobRecord>> records_by_job;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (auto list = responses[index].and_then(parse_header<query_wire::JobList>)) {
      for (JobRecord& record : *list->mutable_jobs()) {
        const JobKey key{record.user_name(), record.job_id()};
        records_by_job[key].push_back(std::move(record));
      }
    } else {
      result.unreachable_gateway_ids.push_back(gateway_ids[index]);
    }
  }
  const auto get_precedence = [](const JobRecord& record) {
    return std::tuple(!record.has_partition_index(), record.is_active(), record.submit_time());
  };
  std::multimap<std::tuple<bool, bool, std::int64_t>, ClusterJob, std::greater<>> sorted_jobs;
  for (auto& [key, records] : records_by_job) {
    std::ranges::sort(records, std::greater(), &JobRecord::submit_time);
    const JobRecord& latest = *std::ranges::max_element(records, {}, get_precedence);
    if (!latest.has_partition_index()) {
      sorted_jobs.emplace(get_precedence(latest), merge_records(key, latest, records));
    }
  }
  for (auto& [precedence, job] : sorted_jobs) {
    result.jobs.push_back(std::move(job));
  }
  return result;
}

}  // namespace nearcut
