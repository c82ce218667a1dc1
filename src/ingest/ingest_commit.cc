#include "ingest/ingest_commit.h"

#include "base/log.h"
#include "catalog/data_transactions.h"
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

Result<CommitProgress> IngestCommitter::advance_open_attempt(const CommitRequest& request) const {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog_.read_snapshot());
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest,
                           find_permitted_ingest(*snapshot, request.generation, request.user));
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
    return PlannedWrite{std::move(transaction), std::to_string(version.version())};
  };
  // The open attempt is the precondition, so the token has no revision.
  const auto response =
      catalog_.commit_write(get_write_log_key(ResourceKind::dataset, version.name()),
                            {.write_id = request.generation}, plan_commit);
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
  if (const VersionRecord* version = find_committed_version(*snapshot, request.generation)) {
    return version->version();
  }
  NEARCUT_ASSIGN_OR_RETURN(
      const auto response,
      catalog_.read_write_response(get_write_log_key(ResourceKind::dataset, request.dataset_name),
                                   request.generation));
  return parse_index_parameter("version", response.value_or("0"));
}

}  // namespace nearcut
