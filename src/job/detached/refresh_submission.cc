#include "job/detached/refresh_submission.h"

#include "base/log.h"
#include "catalog/records/dataset_changes.h"
#include "job/dataset_refresh.h"
#include "job/detached/job_submission.h"
#include "job/request_planner.h"

namespace nearcut {
namespace {

PlanService::PlanResult plan_text(DetachedContext& context, JobClient& client,
                                  std::string query_text, const PinnedVersions& pinned_versions) {
  NEARCUT_ASSIGN_OR_RETURN(
      auto planner, RequestPlanner::create(context.services.plans, client, std::move(query_text)));
  return planner.create_plan(pinned_versions, [&] { return check_connection(client); });
}

/// Makes `submission` compute only the steps `indices`. Leaves it unchanged if it fails.
Status select_steps(DetachedContext& context, JobClient& client, const Dataset& stored,
                    const std::vector<std::int64_t>& indices, const std::string& computation_id,
                    JobSubmission& submission) {
  NEARCUT_ASSIGN_OR_RETURN(std::string text, restrict_query(submission.query_text, indices));
  NEARCUT_ASSIGN_OR_RETURN(const auto job,
                           plan_text(context, client, text, submission.pinned_versions));
  NEARCUT_RETURN_IF_ERROR(make_refresh_change(stored, job->get_plan(), computation_id));
  submission.query_text = std::move(text);
  submission.refreshed_computation_id = computation_id;
  return {};
}

}  // namespace

Result<SubmittedRefresh> submit_refresh(DetachedContext& context, JobClient& client,
                                        const std::string& name, const std::string& request_id) {
  VersionResolver& resolver = context.data.get_version_resolver();
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord latest, resolver.find_version(name, std::nullopt));
  const auto snapshot = context.data.get_catalog().get_snapshot();
  NEARCUT_RETURN_IF_ERROR(check_restriction(*snapshot, name, client.get_user()));
  NEARCUT_RETURN_IF_ERROR(check_version_owner(*snapshot, latest, client.get_user(), "refresh"));
  NEARCUT_ASSIGN_OR_RETURN(const auto stored, resolver.load_version(latest));
  if (!stored->provenance || is_job_result_name(name)) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' is no saved result, so it has no query to run again; see "
                      "`nearcut query --save-as`",
                      name);
  }
  JobSubmission submission{.query_text = stored->provenance->query_text,
                           .request_id = request_id,
                           .dataset_name = name,
                           .may_replace = true,
                           .lifetime_seconds = latest.lifetime_seconds(),
                           .refreshed_version = latest.version()};
  NEARCUT_ASSIGN_OR_RETURN(auto job, plan_text(context, client, submission.query_text, {}));
  NEARCUT_ASSIGN_OR_RETURN(const auto indices, list_outdated_steps(*stored, job->get_plan()));
  const std::int64_t step_count = job->get_plan().result_schema.grid.time->size();
  const std::string computation_id = job->get_plan().computation_id;
  submission.pinned_versions = job->get_plan().pinned_versions;
  job.reset();

  SubmittedRefresh refresh{latest.version(), "", step_count};
  if (indices && indices->empty()) {
    // This acknowledges the version of an earlier refresh, which may not be published yet.
    NEARCUT_RETURN_IF_ERROR(context.node.catalog_lease.announce_cache());
    return refresh;
  }
  refresh.computed_step_count = step_count;
  if (indices) {
    const Status status =
        select_steps(context, client, *stored, *indices, computation_id, submission);
    if (status) {
      refresh.computed_step_count = std::ssize(*indices);
    } else if (const ErrorCode code = status.error().code;
               code == ErrorCode::invalid_argument || code == ErrorCode::failed_precondition) {
      log_info("the refresh of dataset '{}' runs its whole query: {}", name,
               status.error().message);
    } else {
      return tl::make_unexpected(status.error());
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(refresh.job_id, submit_job(context, client, std::move(submission)));
  return refresh;
}

}  // namespace nearcut
