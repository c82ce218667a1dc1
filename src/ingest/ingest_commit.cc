#include "ingest/ingest_commit.h"

#include "base/log.h"
#include "catalog/records/data_transactions.h"
#include "catalog/records/ingest_parts.h"
#include "ingest/ingest_attempt.h"
#include "replica/data_messages.h"
#include "service/path_parameters.h"

namespace nearcut {

Result<CommitProgress> IngestCommitter::advance_commit(const CommitRequest& request) const {
  Result<CommitProgress> progress = advance_open_attempt(request);
  if (!progress && progress.error().code == ErrorCode::failed_precondition) {
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t version, find_earlier_commit(request));
    if (version > 0) {
      progress = CommitProgress();
      progress->set_committed_version(version);
    }
  }
  if (progress && progress->committed_version() > 0) {
    NEARCUT_RETURN_IF_ERROR(lease_.publish_writes());
  }
  return progress;
}

Result<std::int64_t> IngestCommitter::find_newer_write_revision(
    const CommitRequest& request) const {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog_.read_snapshot());
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest,
                           find_permitted_ingest(*snapshot, request.generation, request.user));
  NEARCUT_ASSIGN_OR_RETURN(
      const KeyValue log,
      read_write_log(etcd_, get_write_log_key(ResourceKind::dataset, ingest.version().name())));
  return log.mod_revision > request.token.revision ? log.mod_revision : 0;
}

Status IngestCommitter::commit_empty_change(const std::string& dataset_name, std::int64_t version,
                                            const User& user) const {
  const auto plan_write = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    NEARCUT_RETURN_IF_ERROR(
        check_ingest_permission(snapshot, dataset_name, /*discards_data=*/false, user));
    const DatasetRecord& record = snapshot.get_dataset(dataset_name);
    if (!record.has_latest() || record.latest().version() != version) {
      return make_changed_dataset_error(dataset_name, version);
    }
    return make_planned_write(
        {.conditions = {snapshot.require_unchanged(get_dataset_key(dataset_name))}});
  };
  // `version` is the precondition, so the token has no revision.
  NEARCUT_RETURN_IF_ERROR(
      catalog_.commit_write(get_write_log_key(ResourceKind::dataset, dataset_name),
                            {.write_id = generate_record_id()}, plan_write));
  return lease_.publish_writes();
}

Result<CommitProgress> IngestCommitter::advance_open_attempt(const CommitRequest& request) const {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog_.read_snapshot());
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest,
                           find_permitted_ingest(*snapshot, request.generation, request.user));
  if (!ingest.job_id().empty() && !request.end_job) {
    return make_error(ErrorCode::permission_denied, "only job {} commits ingest attempt '{}'",
                      ingest.job_id(), request.generation);
  }
  const PlacementMap& map = *snapshot->placement;
  NEARCUT_ASSIGN_OR_RETURN(
      CommitProgress progress,
      poller_.poll_jobs(kRunCommitJob, map, request.generation, request.commit_id));
  if (progress.is_running() || progress.missing_replica_count() > 0) {
    return progress;
  }
  const VersionRecord& version = ingest.version();
  const auto plan_commit = [&](const DataSnapshot& current) -> Result<PlannedWrite> {
    NEARCUT_RETURN_IF_ERROR(find_permitted_ingest(current, request.generation, request.user));
    NEARCUT_ASSIGN_OR_RETURN(
        Transaction transaction,
        build_commit_transaction(current, request.generation, map.epoch, get_record_time()));
    if (transaction.puts.empty()) {
      return make_error(ErrorCode::cancelled, "placement_epoch={} is outdated", map.epoch);
    }
    NEARCUT_RETURN_IF_ERROR(add_part_record_deletion(etcd_, ingest, transaction));
    NEARCUT_RETURN_IF_ERROR(request.end_job ? request.end_job(current, transaction) : Status{});
    return PlannedWrite{std::move(transaction), std::to_string(version.version())};
  };
  WriteToken token = request.token;
  token.write_id = request.generation;
  const auto response = catalog_.commit_write(
      get_write_log_key(ResourceKind::dataset, version.name()), token, plan_commit);
  if (!response && response.error().code == ErrorCode::cancelled) {
    progress.set_is_running(true);
    return progress;
  }
  NEARCUT_RETURN_IF_ERROR(response);
  log_info("user '{}' committed version {} of dataset '{}'", request.user.name, version.version(),
           version.name());
  progress.set_committed_version(version.version());
  return progress;
}

Result<std::int64_t> IngestCommitter::find_earlier_commit(const CommitRequest& request) const {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog_.read_snapshot());
  if (const std::int64_t version = find_committed_version(*snapshot, request.generation)) {
    return version;
  }
  NEARCUT_ASSIGN_OR_RETURN(
      const auto response,
      catalog_.read_write_response(get_write_log_key(ResourceKind::dataset, request.dataset_name),
                                   request.generation));
  return parse_index_parameter("version", response.value_or("0"));
}

}  // namespace nearcut
