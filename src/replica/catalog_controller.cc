#include "replica/catalog_controller.h"

#include <algorithm>

#include "catalog/dataset_changes.h"
#include "catalog/dataset_versions.h"
#include "catalog/record_removal.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kInterval{500};
constexpr std::chrono::hours kPruningInterval{1};
/// Lets the commit that excluded a live but partly cut-off node finish before the node returns.
constexpr std::chrono::seconds kMaxReadmissionDelay{10};
/// An ingest attempt that was not renewed for this long has no running client.
constexpr std::int64_t kActiveIngestSeconds = 60;

/// Returns the oldest map under which a running client may have uploaded uncommitted shards.
std::int64_t find_oldest_upload_epoch(const DataSnapshot& snapshot) {
  std::int64_t epoch = snapshot.placement->epoch;
  for (const auto& [key, ingest] : snapshot.ingests) {
    if (get_record_time() - ingest.renewal_time() < kActiveIngestSeconds) {
      epoch = std::min(epoch, ingest.placement_epoch());
    }
  }
  return epoch;
}

void finish_moves(PlacementMap& map, const ReplicaReports& reports, std::int64_t max_group_epoch) {
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    PlacementGroup& group = map.groups[index];
    const auto is_complete = [&](const NodeId& id) {
      return is_replica_complete(map, index, id, reports);
    };
    if (group.epoch <= max_group_epoch && std::ranges::all_of(group.replicas, is_complete)) {
      group.former_replicas.clear();
    }
  }
}

/// A lease outlasts its process, so a node must also have reported since its exclusion.
void readmit_nodes(PlacementMap& map, const std::set<NodeId>& node_ids,
                   const ReplicaReports& reports) {
  std::erase_if(map.excluded_nodes, [&](const auto& exclusion) {
    const auto& [id, epoch] = exclusion;
    return node_ids.contains(id) && reports.contains(id) &&
           reports.at(id).placement_epoch() >= epoch;
  });
}

}  // namespace

void CatalogController::start() {
  task_.start("controller", kInterval,
              [this](const std::stop_token&) { return control_catalog(); });
}

Status CatalogController::control_catalog() {
  const auto members = node_.membership.get_members();
  const auto controller = std::ranges::find_if(*members, [](const Member& member) {
    return member.role == NodeRole::storage && member.is_live;
  });
  if (controller == members->end() || controller->id != node_.config.id ||
      !node_.cache.is_synchronized() || node_.catalog.get_snapshot()->placement->groups.empty()) {
    contradiction_times_.clear();
    return {};
  }
  // Expiry reads blobs, whose loss must not stop the repairs.
  const Status placement_status = control_placement();
  NEARCUT_RETURN_IF_ERROR(expire_records());
  return placement_status;
}

Status CatalogController::expire_records() {
  const NodeConfig& config = node_.config;
  const std::int64_t now = get_record_time();
  const auto snapshot = node_.catalog.get_snapshot();
  const auto is_aborted = [&](const IngestRecord& ingest) {
    return now - ingest.renewal_time() > config.ingest_timeout.count() ||
           is_ingest_ended(*snapshot, ingest);
  };
  const auto is_expired = [&](const VersionRecord& version) {
    const VersionRetention retention{config.version_retention, config.discarded_retention};
    return (now > retention.get_expiry_time(version) && !is_version_retained(*snapshot, version)) ||
           is_version_purged(*snapshot, version);
  };
  if (Clock::now() - pruning_time_ >= kPruningInterval) {
    pruning_time_ = Clock::now();
    NEARCUT_RETURN_IF_ERROR(prune_removal_records(node_.etcd, now));
  }
  return remove_records(node_.catalog, {is_aborted, is_expired}, node_.load_version);
}

Status CatalogController::control_placement() {
  const auto cached = node_.catalog.get_snapshot();
  const Transitions transitions = observe_liveness(*cached->placement);
  ReplicaReports reports;
  if (!transitions.returned_nodes.empty() ||
      std::ranges::any_of(cached->placement->groups, &PlacementGroup::is_moving)) {
    NEARCUT_ASSIGN_OR_RETURN(reports, read_replica_reports(node_.etcd, node_.membership));
  }
  Status exclusion_status;
  const auto build = [&](const DataSnapshot& snapshot) {
    const auto edit = [&](PlacementMap& map) {
      finish_moves(map, reports, find_oldest_upload_epoch(snapshot));
      readmit_nodes(map, transitions.returned_nodes, reports);
      exclusion_status = exclude_nodes(map, transitions.lost_nodes);
      return Status{};
    };
    return build_placement_transaction(snapshot, *node_.membership.get_members(), edit);
  };
  // An idle cluster sends etcd no requests.
  NEARCUT_ASSIGN_OR_RETURN(const Transaction transaction, build(*cached));
  if (!transaction.puts.empty()) {
    NEARCUT_RETURN_IF_ERROR(node_.catalog.update_records(build));
  }
  return exclusion_status;
}

CatalogController::Transitions CatalogController::observe_liveness(const PlacementMap& map) {
  const std::chrono::seconds repair_delay = node_.config.repair_delay;
  auto previous_times = std::exchange(contradiction_times_, {});
  Transitions transitions;
  const auto members = node_.membership.get_members();
  for (const Member& member : *members) {
    if (member.role != NodeRole::storage ||
        member.is_live != map.excluded_nodes.contains(member.id)) {
      continue;
    }
    const std::pair key{member.id, member.is_live};
    const auto begin_time = previous_times.try_emplace(key, Clock::now()).first->second;
    contradiction_times_[key] = begin_time;
    const auto delay = member.is_live ? std::min(repair_delay, kMaxReadmissionDelay) : repair_delay;
    if (Clock::now() - begin_time >= delay) {
      (member.is_live ? transitions.returned_nodes : transitions.lost_nodes).insert(member.id);
    }
  }
  return transitions;
}

}  // namespace nearcut
