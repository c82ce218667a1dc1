#include "job/detached/job_view.h"

#include <nlohmann/json.hpp>
#include <ranges>
#include <variant>

#include "base/log.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/users.h"
#include "job/job_records.h"

namespace nearcut {
namespace {

constexpr double kMicrosecondsPerSecond = 1e6;
/// A listing must not wait long for etcd, because it also has the attached jobs.
constexpr std::chrono::seconds kHistoryTimeout{2};
constexpr std::size_t kMaxMergedConnectionCount = 200;

using AnyJobRecord = std::variant<ActiveJobRecord, FinishedJobRecord>;

std::string format_job_time(std::int64_t time) {
  return format_time_value(Calendar::standard,
                           std::floor(static_cast<double>(time) / kMicrosecondsPerSecond)) +
         "Z";
}

bool is_visible(const DetachedContext& context, const ActiveJobRecord& job, const User& user) {
  return user.has_role(Role::admin) ||
         (job.user() == user.name && job.user_id() == get_user_id(context.node.catalog, user.name));
}

Json convert_text(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json parse_if_present(const std::string& text) { return text.empty() ? Json() : Json::parse(text); }

Json summarize_job(const ActiveJobRecord& job, std::int64_t end_time) {
  const bool is_saved = !is_job_result_name(job.output_name());
  return {{"job_id", job.job_id()},
          {"user", job.user()},
          {"state", "queued"},
          {"gateway", ""},
          {"submitted_at", format_job_time(job.submit_time())},
          {"elapsed_seconds", std::max(static_cast<double>(end_time - job.submit_time()), 0.0) /
                                  kMicrosecondsPerSecond},
          {"dataset", job.input_name()},
          {"selected_bytes", job.selected_bytes()},
          {"queue_position", 0},
          {"completed_fraction", 0.0},
          {"is_detached", true},
          {"result_bytes", job.result_bytes()},
          {"saved_as", is_saved ? Json(job.output_name()) : Json()},
          {"waiting_reason", nullptr},
          {"result", nullptr},
          {"expires_at", nullptr}};
}

Json summarize_active_job(const ActiveJobRecord& job,
                          const std::map<std::string, OwnedJobReport>& reports) {
  Json summary = summarize_job(job, get_job_time());
  if (const auto entry = reports.find(job.job_id()); entry != reports.end()) {
    const OwnedJobReport& report = entry->second;
    summary["state"] = report.state();
    summary["gateway"] = report.gateway_id();
    summary["queue_position"] = report.queue_position();
    summary["completed_fraction"] = report.completed_fraction();
    if (report.state() == "waiting") {
      summary["waiting_reason"] = report.waiting_reason();
    }
  }
  return summary;
}

Json summarize_finished_job(const DataSnapshot& snapshot, const FinishedJobRecord& record) {
  const ActiveJobRecord& job = record.job();
  Json summary = summarize_job(job, record.end_time());
  if (!record.error_code().empty()) {
    const bool is_cancelled = parse_error_code(record.error_code()) == ErrorCode::cancelled;
    summary["state"] = get_job_state_name(is_cancelled ? JobState::cancelled : JobState::failed);
    return summary;
  }
  summary["state"] = get_job_state_name(JobState::completed);
  summary["completed_fraction"] = 1.0;
  if (const std::int64_t version = job.output_last_version() + 1;
      find_readable_version(snapshot, job.output_name(), version)) {
    summary["result"] = {{"dataset", job.output_name()}, {"version", version}};
  }
  if (const std::chrono::seconds lifetime(job.output_lifetime_seconds()); lifetime.count() > 0) {
    summary["expires_at"] =
        format_job_time(record.end_time() + std::chrono::microseconds(lifetime).count());
  }
  return summary;
}

Result<AnyJobRecord> find_job_record(DetachedContext& context, const User& user,
                                     const std::string& job_id) {
  DataCatalog& catalog = context.data.get_catalog();
  NEARCUT_RETURN_IF_ERROR(context.node.catalog_lease.confirm_catalog());
  std::optional<ActiveJobRecord> active = find_active_job(*catalog.get_snapshot(), job_id);
  if (active && is_visible(context, *active, user)) {
    return *std::move(active);
  }
  NEARCUT_ASSIGN_OR_RETURN(auto finished, read_finished_job(context.node.etcd, job_id));
  if (finished && is_visible(context, finished->job(), user)) {
    return *std::move(finished);
  }
  return make_error(ErrorCode::not_found,
                    "no job has job_id='{}'; a finished job is kept for {} days", job_id,
                    kJobRetention / std::chrono::days(1));
}

Json describe_active_job(DetachedContext& context, JobSupervisor& supervisor,
                         const ActiveJobRecord& job, bool has_details) {
  Json description = summarize_active_job(job, supervisor.collect_reports({job}));
  description.update({{"error", nullptr}, {"error_code", nullptr}});
  if (!has_details) {
    return description;
  }
  description.update({{"query", nullptr}, {"statistics", nullptr}});
  for (const ClusterJob& running :
       collect_jobs(context.services, {job.user(), job.job_id()}, kMaxMergedConnectionCount).jobs) {
    Json report = Json::parse(running.text);
    description.update({{"query", report["query"]}, {"statistics", report["statistics"]}});
  }
  if (description["query"].is_null() && job.query_bytes() <= kMaxKeptQueryBytes) {
    description["query"] = parse_if_present(read_job_query(context.node.etcd, job).value_or(""));
  }
  return description;
}

}  // namespace

Result<Json> describe_detached_job(DetachedContext& context, JobSupervisor& supervisor,
                                   const User& user, const std::string& job_id, bool has_details) {
  NEARCUT_ASSIGN_OR_RETURN(const AnyJobRecord record, find_job_record(context, user, job_id));
  if (const auto* job = std::get_if<ActiveJobRecord>(&record)) {
    return describe_active_job(context, supervisor, *job, has_details);
  }
  const auto& finished = std::get<FinishedJobRecord>(record);
  // This acknowledges the commit, whose gateway may have failed before it published it.
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, context.data.get_catalog().read_snapshot());
  NEARCUT_RETURN_IF_ERROR(context.node.catalog_lease.announce_cache());
  Json description = summarize_finished_job(*snapshot, finished);
  description["error"] = convert_text(finished.error_message());
  description["error_code"] = convert_text(finished.error_code());
  if (has_details) {
    description["query"] = parse_if_present(finished.query_text());
    Json& statistics = description["statistics"] = parse_if_present(finished.statistics_text());
    if (statistics.is_object()) {
      statistics["elapsed_seconds"] = description["elapsed_seconds"];
    }
  }
  return description;
}

Status cancel_detached_job(DetachedContext& context, const User& user, const std::string& job_id) {
  NEARCUT_ASSIGN_OR_RETURN(const AnyJobRecord record, find_job_record(context, user, job_id));
  const auto* job = std::get_if<ActiveJobRecord>(&record);
  if (job == nullptr) {
    return {};
  }
  FinishedJobRecord finished;
  *finished.mutable_job() = *job;
  if (job->query_bytes() <= kMaxKeptQueryBytes) {
    finished.set_query_text(read_job_query(context.node.etcd, *job).value_or(""));
  }
  log_info("user '{}' cancels job_id={}", user.name, job_id);
  return end_job(context.data.get_catalog(), std::move(finished),
                 {ErrorCode::cancelled, fmt::format("job '{}' was cancelled", job_id)});
}

DetachedJobList list_detached_jobs(DetachedContext& context, JobSupervisor& supervisor,
                                   const User& user, std::size_t max_finished_count) {
  // The copy keeps the parsed records of only this listing.
  const auto cached = context.data.get_catalog().get_snapshot();
  const DataSnapshot snapshot(cached->state, *cached);
  std::vector<ActiveJobRecord> active_jobs = list_active_jobs(snapshot);
  std::erase_if(active_jobs, [&](const auto& job) { return !is_visible(context, job, user); });
  DetachedJobList list;
  const auto reports = supervisor.collect_reports(active_jobs);
  for (const ActiveJobRecord& job : std::views::reverse(active_jobs)) {
    list.active_jobs.push_back(summarize_active_job(job, reports));
  }
  if (max_finished_count == 0) {
    return list;
  }
  const auto history =
      context.node.catalog.is_synchronized()
          ? read_job_history(context.node.etcd, user.has_role(Role::admin) ? "" : user.name,
                             max_finished_count, kHistoryTimeout)
          : tl::make_unexpected(Error{});
  list.has_history = history.has_value();
  for (const FinishedJobRecord& record : history.value_or(std::vector<FinishedJobRecord>())) {
    if (is_visible(context, record.job(), user) &&
        !find_active_job(snapshot, record.job().job_id())) {
      list.finished_jobs.push_back(summarize_finished_job(snapshot, record));
    }
  }
  return list;
}

}  // namespace nearcut
