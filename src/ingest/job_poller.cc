#include "ingest/job_poller.h"

#include "base/log.h"
#include "base/text.h"
#include "catalog/records/placement_transactions.h"
#include "replica/data_messages.h"
#include "replica/failure_confirmation.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMaxRepeatedFailureInterval{60};
/// If etcd takes longer, it explains the failures of jobs.
constexpr std::chrono::seconds kMaxCatalogReadTime{1};

/// The combined responses of all storage nodes.
struct JobSummary {
  CommitProgress progress;
  std::set<NodeId> unreachable_nodes;
  /// The errors of the nodes that answered, but could not use etcd, a peer or a disk.
  std::map<NodeId, std::string> isolated_nodes;
};

Status add_response(const NodeId& id, const CommitJobResponse& response, JobSummary& summary) {
  CommitProgress& progress = summary.progress;
  progress.set_is_running(progress.is_running() || response.is_running());
  progress.set_missing_replica_count(progress.missing_replica_count() +
                                     response.missing_shard_count());
  progress.set_written_replica_count(progress.written_replica_count() +
                                     response.written_shard_count());
  if (response.error_code().empty()) {
    return {};
  }
  progress.set_is_running(true);
  switch (const ErrorCode code = parse_error_code(response.error_code())) {
    case ErrorCode::unavailable:
    case ErrorCode::io_error:
      summary.isolated_nodes[id] = response.error_message();
      return {};
    // The map or the attempt has changed, which the next call finds in the records.
    case ErrorCode::cancelled:
      return {};
    default:
      return make_error(code, "node '{}': {}", id, response.error_message());
  }
}

/// An unreachable node explains the failures of its peers. Otherwise a link is cut, and excluding
/// one of its ends is enough; if a live node is excluded already, the cause is another one.
Result<std::set<NodeId>> choose_nodes_to_exclude(const JobSummary& summary, const PlacementMap& map,
                                                 const Membership& membership) {
  if (!summary.unreachable_nodes.empty() || summary.isolated_nodes.empty()) {
    return summary.unreachable_nodes;
  }
  const auto& [isolated_id, message] = *summary.isolated_nodes.begin();
  for (const auto& [id, epoch] : map.excluded_nodes) {
    if (const auto member = membership.find_member(id); member && member->is_live) {
      return make_error(ErrorCode::unavailable, "node '{}': {}", isolated_id, message);
    }
  }
  return std::set{isolated_id};
}

}  // namespace

Result<CommitProgress> JobPoller::poll_jobs(MessageType type, const PlacementMap& map,
                                            const std::string& generation,
                                            const std::string& job_id) const {
  CommitJobRequest request;
  request.set_generation(generation);
  request.set_placement_epoch(map.epoch);
  request.set_replica_digest(compute_replica_digest(map));
  request.set_commit_id(job_id);
  const std::set<NodeId> replica_nodes = list_replica_nodes(map);
  const std::vector<NodeId> nodes(replica_nodes.begin(), replica_nodes.end());
  const std::string header = request.SerializeAsString();
  auto messages = rpc_.call_all_and_wait(nodes, type, header, kWriteRequestTimeout);
  std::vector<std::size_t> suspected_indices;
  std::vector<NodeId> suspected_nodes;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (const auto member = membership_.find_member(nodes[index]);
        !messages[index] && member && member->is_live) {
      suspected_indices.push_back(index);
      suspected_nodes.push_back(nodes[index]);
    }
  }
  auto repeated_messages = call_suspected_nodes(rpc_, suspected_nodes, type, header);
  for (std::size_t index = 0; index < suspected_indices.size(); ++index) {
    messages[suspected_indices[index]] = std::move(repeated_messages[index]);
  }
  JobSummary summary;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!messages[index]) {
      summary.unreachable_nodes.insert(nodes[index]);
      continue;
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto response,
                             parse_header<CommitJobResponse>(*messages[index]));
    NEARCUT_RETURN_IF_ERROR(add_response(nodes[index], response, summary));
  }
  std::erase_if(summary.isolated_nodes,
                [this](const auto& entry) { return !confirm_isolation(entry.first); });
  NEARCUT_ASSIGN_OR_RETURN(const auto failed_nodes,
                           choose_nodes_to_exclude(summary, map, membership_));
  if (!failed_nodes.empty()) {
    log_warning("writing around storage nodes: {}",
                join_names({failed_nodes.begin(), failed_nodes.end()}));
    summary.progress.set_is_running(true);
    NEARCUT_RETURN_IF_ERROR(update_placement(catalog_, membership_, [&](PlacementMap& current) {
      return current.epoch == map.epoch
                 ? exclude_nodes(current, failed_nodes, *membership_.get_members())
                 : Status{};
    }));
  }
  return summary.progress;
}

bool JobPoller::confirm_isolation(const NodeId& id) const {
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(failures_->mutex);
  const auto [position, is_first] = failures_->times.try_emplace(id, now);
  const bool is_repeated =
      !is_first && now - std::exchange(position->second, now) <= kMaxRepeatedFailureInterval;
  lock.unlock();
  return is_repeated && catalog_.read_snapshot() && Clock::now() - now <= kMaxCatalogReadTime;
}

}  // namespace nearcut
