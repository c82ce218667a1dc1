#include "job/detached/job_submission.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/log.h"
#include "catalog/records/users.h"
#include "job/detached/result_attempt.h"
#include "job/request_planner.h"
#include "plan/inputs/planned_input.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxRequestIdBytes = 64;
constexpr std::int64_t kMaxLifetimeSeconds = std::int64_t{100} * 366 * 24 * 3600;
/// These bound what the unfinished jobs of one user take in etcd and in every node's cache.
constexpr std::int64_t kMaxUserJobCount = 200;
constexpr std::uint64_t kMaxUserQueryBytes = 32 * kMebibyte;

Status check_user_limits(const DataSnapshot& snapshot, const User& user,
                         std::uint64_t query_bytes) {
  std::int64_t job_count = 0;
  for (const ActiveJobRecord& job : list_active_jobs(snapshot)) {
    job_count += job.user() == user.name ? 1 : 0;
    query_bytes += job.user() == user.name ? job.query_bytes() : 0;
  }
  if (!user.is_unlimited && (job_count >= kMaxUserJobCount || query_bytes > kMaxUserQueryBytes)) {
    return make_error(ErrorCode::resource_exhausted,
                      "user '{}' has {} unfinished detached jobs; the limits are {} jobs and {} of "
                      "query text; wait for some of them, or cancel them",
                      user.name, job_count, kMaxUserJobCount, format_byte_size(kMaxUserQueryBytes));
  }
  return {};
}

/// Of two jobs with one output, the later one to finish would fail.
Status check_output_is_free(const DataSnapshot& snapshot, const std::string& name) {
  for (const ActiveJobRecord& job : list_active_jobs(snapshot)) {
    if (job.output_name() == name) {
      return make_error(ErrorCode::already_exists,
                        "job {} is saving dataset '{}'; wait for it, or cancel it", job.job_id(),
                        name);
    }
  }
  return {};
}

void record_plan(const QueryPlan& plan, ActiveJobRecord& job) {
  job.set_computation_id(plan.computation_id);
  job.mutable_pinned_versions()->insert(plan.pinned_versions.begin(), plan.pinned_versions.end());
  job.set_input_name(plan.sources.front().scan.dataset->name);
  job.set_selected_bytes(sum_with_inputs(plan, &QueryPlan::selected_bytes));
  job.set_query_bytes(plan.query_text.size());
  const Grid& grid = plan.result_schema.grid;
  for (const StreamVariable& variable : plan.result_schema.variables) {
    job.set_result_bytes(job.result_bytes() + get_element_bytes(variable.output_type) *
                                                  grid.time->size() * grid.level->size() *
                                                  grid.lat->size() * grid.lon->size());
  }
}

Result<bool> is_submitted(DetachedContext& context, const std::string& job_id) {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, context.data.get_catalog().read_snapshot());
  if (find_active_job(*snapshot, job_id)) {
    return true;
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto finished, read_finished_job(context.node.etcd, job_id));
  return finished.has_value();
}

Status store_job(DetachedContext& context, JobClient& client, JobSubmission submission,
                 ActiveJobRecord job) {
  const User& user = client.get_user();
  const auto snapshot = context.data.get_catalog().get_snapshot();
  NEARCUT_RETURN_IF_ERROR(check_user_limits(*snapshot, user, submission.query_text.size()));
  const DatasetRecord& output = snapshot->get_dataset(job.output_name());
  job.set_output_last_version(output.last_version());
  job.set_output_abort_count(output.abort_count());

  if (submission.refreshed_version.value_or(output.latest().version()) !=
      output.latest().version()) {
    return make_error(ErrorCode::failed_precondition,
                      "dataset '{}' was changed or deleted meanwhile; repeat the refresh",
                      job.output_name());
  }

  const InterruptionCheck check_client = [&] { return check_connection(client); };
  NEARCUT_ASSIGN_OR_RETURN(auto planner, RequestPlanner::create(context.services.plans, client,
                                                                std::move(submission.query_text)));
  NEARCUT_ASSIGN_OR_RETURN(
      const CheckedJob checked,
      context.services.memory_checker.create_checked_job(
          client, [&] { return planner.create_plan(submission.pinned_versions, check_client); },
          check_client));
  NEARCUT_RETURN_IF_ERROR(check_memory_demands(checked.demands));
  const QueryPlan& plan = checked.job->get_plan();
  record_plan(plan, job);
  NEARCUT_ASSIGN_OR_RETURN(BeginIngestRequest request,
                           make_attempt_request(context.data.get_version_resolver(), plan, job));
  request.set_is_dry_run(true);
  NEARCUT_RETURN_IF_ERROR(
      context.data.get_ingest_opener().open_attempt(std::move(request), user, {}, job.job_id()));
  NEARCUT_RETURN_IF_ERROR(check_output_is_free(*snapshot, job.output_name()));

  job.set_submit_time(get_job_time());
  const NodeContext& node = context.node;
  NEARCUT_RETURN_IF_ERROR(CatalogCapacity(node.catalog, node.membership)
                              .check_transaction({.puts = {{get_active_job_key(job.job_id()),
                                                            job.SerializeAsString()}}}));
  NEARCUT_ASSIGN_OR_RETURN(Transaction transaction,
                           prepare_job_submission(node.etcd, job, plan.query_text));
  // Its conditions fail only if another request has submitted the job.
  NEARCUT_RETURN_IF_ERROR(node.etcd.commit_transaction(std::move(transaction)));
  log_info("job_id={} user={} was submitted: dataset={} output={}", job.job_id(), job.user(),
           job.input_name(), job.output_name());
  return node.catalog.refresh();
}

}  // namespace

std::string read_request_id(JsonObjectReader& reader) {
  std::string request_id =
      reader.get_optional<std::string>("request_id").value_or(generate_record_id());
  if (request_id.empty() || request_id.size() > kMaxRequestIdBytes) {
    reader.record_error(fmt::format("'request_id' must have 1 to {} bytes", kMaxRequestIdBytes));
  }
  return request_id;
}

Result<JobSubmission> parse_job_submission(const Json& document) {
  JsonObjectReader reader(document, "the job request");
  JobSubmission submission;
  if (const Json* query = reader.find_member("query")) {
    submission.query_text = format_json(*query);
  } else {
    reader.record_error("'query' is required");
  }
  submission.request_id = read_request_id(reader);
  submission.connection_count =
      reader.get_in_range<std::int64_t>("connections", 1, kMaxConnectionCount)
          .value_or(kAutomaticConnectionCount);
  submission.dataset_name = reader.get_optional<std::string>("save_as");
  submission.may_replace = reader.get_optional<bool>("replace").value_or(false);
  submission.lifetime_seconds =
      reader.get_in_range<std::int64_t>("lifetime_seconds", 1, kMaxLifetimeSeconds).value_or(0);
  if (!submission.dataset_name && (submission.may_replace || submission.lifetime_seconds > 0)) {
    reader.record_error("'replace' and 'lifetime_seconds' need 'save_as'");
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  return submission;
}

Result<std::string> submit_job(DetachedContext& context, JobClient& client,
                               JobSubmission submission) {
  const User& user = client.get_user();
  ActiveJobRecord job;
  job.set_user(user.name);
  job.set_user_id(get_user_id(context.node.catalog, user.name));
  const std::string job_id =
      derive_detached_job_id(job.user(), job.user_id(), submission.request_id);
  job.set_job_id(job_id);
  job.set_connection_count(submission.connection_count);
  job.set_output_name(get_job_result_name(job_id));
  job.set_output_lifetime_seconds(kJobRetention.count());
  if (submission.dataset_name) {
    NEARCUT_ASSIGN_OR_RETURN(*job.mutable_output_name(),
                             submission.refreshed_version
                                 ? *submission.dataset_name
                                 : resolve_saved_name(*submission.dataset_name, user));
    job.set_refreshed_computation_id(submission.refreshed_computation_id);
    job.set_may_replace_output(submission.may_replace);
    job.set_output_lifetime_seconds(submission.lifetime_seconds);
  }
  if (const Status status = store_job(context, client, std::move(submission), std::move(job));
      !status) {
    // The job of an earlier request may be the cause of the refusal.
    NEARCUT_ASSIGN_OR_RETURN(const bool exists, is_submitted(context, job_id));
    NEARCUT_RETURN_IF_ERROR(exists ? Status{} : status);
  }
  NEARCUT_RETURN_IF_ERROR(context.node.catalog_lease.publish_writes());
  return job_id;
}

}  // namespace nearcut
