#include "replica/catalog_controller.h"

#include <algorithm>

#include "base/thread.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/detached_jobs.h"
#include "catalog/records/maintenance.h"
#include "catalog/records/record_removal.h"
#include "catalog/records/replica_counts.h"
#include "catalog/records/saved_datasets.h"
#include "catalog/records/suffix_records.h"
#include "catalog/replication/backup.h"
#include "replica/data_messages.h"
#include "replica/failure_confirmation.h"
#include "service/catalog_memory.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kInterval{500};
/// Each search for expired records reads the whole catalog.
constexpr int kExpirySleepToWorkRatio = 10;
/// A request for one version parses all records of its dataset except the suffix records.
constexpr std::size_t kMaxExtendedRecordCount = 256;
constexpr std::chrono::hours kPruningInterval{1};
/// Lets the commit that excluded a live but partly cut-off node finish before the node returns.
constexpr std::chrono::seconds kMaxReadmissionDelay{10};
/// A commit finds within this time that a readmitted node is still cut off.
constexpr std::chrono::seconds kMaxReexclusionDelay{30};
/// An ingest attempt that was not renewed for this long has no running client.
constexpr std::int64_t kActiveIngestSeconds = 60;
/// Each renewal gives a client the current map. While none is overdue, every client has therefore
/// stopped uploading under a map that was superseded kMapPropagationDelay ago.
constexpr std::int64_t kOverdueRenewalSeconds = 22;
constexpr std::chrono::seconds kMapPropagationDelay{30};

/// A renewal or a new retirement changes the id, which restarts the timer.
std::string get_timer_id(const IngestRecord& ingest) {
  return fmt::format("ingest/{}/{}", ingest.extent().generation(), ingest.renewal_time());
}

std::string get_timer_id(const VersionRecord& version) {
  return fmt::format("{}/{}", version.generation(), version.retirement_time());
}

/// The timer of a version's lifetime continues after its retirement.
std::string get_lifetime_timer_id(const VersionRecord& version) { return version.generation(); }

/// Returns a timer for each record whose expiry discards data, and lists the latest versions that
/// have a lifetime.
std::map<std::string, ExpiryTimers::Timer> list_expiry_timers(
    const DataSnapshot& snapshot, const NodeConfig& config,
    std::vector<VersionRecord>& expiring_versions) {
  std::map<std::string, ExpiryTimers::Timer> timers;
  for (const auto& [key, ingest] : snapshot.ingests) {
    timers[get_timer_id(ingest)].timeout = config.ingest_timeout;
  }
  const auto add_lifetime_timer = [&](const VersionRecord& version) {
    if (version.lifetime_seconds() > 0) {
      timers[get_lifetime_timer_id(version)].timeout =
          std::chrono::seconds(version.lifetime_seconds());
    }
  };
  snapshot.visit_datasets([&](const DatasetRecord& record) {
    add_lifetime_timer(record.latest());
    if (record.latest().lifetime_seconds() > 0 && record.latest().tags().empty()) {
      expiring_versions.push_back(record.latest());
    }
    return true;
  });
  std::ignore = snapshot.visit_retired_versions("", [&](const VersionRecord& version) {
    add_lifetime_timer(version);
    if (version.is_extended()) {
      return Status{};
    }
    ExpiryTimers::Timer& timer = timers[get_timer_id(version)];
    timer.timeout = config.discarded_retention;
    // A backup has no ages, and the files of such a version may have been deleted already.
    if (std::ranges::count(version.tags(), format_restore_tag(version.version())) > 0) {
      timer.initial_age = std::chrono::seconds(get_record_time() - version.retirement_time());
    }
    return Status{};
  });
  return timers;
}

bool has_running_client(const IngestRecord& ingest) {
  return get_record_time() - ingest.renewal_time() < kActiveIngestSeconds;
}

/// Returns the oldest map under which a running client may have uploaded uncommitted shards.
std::int64_t find_oldest_upload_epoch(const DataSnapshot& snapshot) {
  std::int64_t epoch = snapshot.placement->epoch;
  for (const auto& [key, ingest] : snapshot.ingests) {
    if (has_running_client(ingest)) {
      epoch = std::min(epoch, ingest.placement_epoch());
    }
  }
  return epoch;
}

bool has_overdue_renewal(const DataSnapshot& snapshot) {
  return std::ranges::any_of(snapshot.ingests, [&](const auto& entry) {
    const IngestRecord& ingest = entry.second;
    return ingest.placement_epoch() < snapshot.placement->epoch && has_running_client(ingest) &&
           get_record_time() - ingest.renewal_time() >= kOverdueRenewalSeconds;
  });
}

void finish_moves(PlacementMap& map, const ReplicaReports& reports, std::int64_t max_group_epoch) {
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    PlacementGroup& group = map.groups[index];
    const auto is_complete = [&](const NodeId& id) {
      return is_replica_complete(map, index, id, reports);
    };
    if (group.epoch <= max_group_epoch && std::ranges::all_of(group.replicas, is_complete)) {
      group.finish_move();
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
    observed_epoch_ = propagated_epoch_ = 0;
    return {};
  }
  // Expiry reads blobs, whose loss must not stop the repairs.
  const Status placement_status =
      control_placement().and_then([this] { return request_upload_checks(); });
  if (Clock::now() >= expiry_time_) {
    const std::chrono::nanoseconds cpu_time = get_thread_cpu_time();
    const Status status = expire_records().and_then([this] { return expire_replica_count(); });
    expiry_time_ = Clock::now() + kExpirySleepToWorkRatio * (get_thread_cpu_time() - cpu_time);
    NEARCUT_RETURN_IF_ERROR(status);
  }
  return placement_status;
}

/// `snapshot` must outlive the filter.
RemovalFilter CatalogController::make_expiry_filter(const DataSnapshot& snapshot) {
  const auto is_aborted = [this, &snapshot](const IngestRecord& ingest) {
    return (ingest.job_id().empty() && expiry_timers_.is_expired(get_timer_id(ingest))) ||
           is_ingest_ended(snapshot, ingest);
  };
  const auto is_expired = [this, &snapshot, now = get_record_time()](const VersionRecord& version) {
    const VersionRetention retention{node_.config.version_retention,
                                     node_.config.discarded_retention};
    // An extended version stays readable without its record.
    const bool is_due = version.is_extended()
                            ? now > retention.get_expiry_time(version)
                            : expiry_timers_.is_expired(get_timer_id(version)) ||
                                  expiry_timers_.is_expired(get_lifetime_timer_id(version));
    return (is_due && !is_version_pinned(list_active_jobs(snapshot), version) &&
            (!is_version_retained(snapshot, version) ||
             is_restore_tag_obsolete(snapshot, version))) ||
           is_version_purged(snapshot, version);
  };
  return {is_aborted, is_expired};
}

Status CatalogController::expire_records() {
  const auto snapshot = node_.catalog.get_snapshot();
  std::vector<VersionRecord> expiring_versions;
  expiry_timers_.set_timers(list_expiry_timers(*snapshot, node_.config, expiring_versions));
  NEARCUT_RETURN_IF_ERROR(expiry_timers_.synchronize_ages());
  for (const VersionRecord& version : expiring_versions) {
    if (expiry_timers_.is_expired(get_lifetime_timer_id(version))) {
      NEARCUT_RETURN_IF_ERROR(node_.catalog.update_records([&](const DataSnapshot& current) {
        return build_expiry_transaction(current, version, get_record_time());
      }));
    }
  }
  if (Clock::now() - pruning_time_ >= kPruningInterval) {
    pruning_time_ = Clock::now();
    NEARCUT_RETURN_IF_ERROR(prune_removal_records(node_.etcd, get_record_time()));
  }
  std::map<std::string, std::size_t> extended_counts_by_name;
  for (const auto& [key, ingest] : snapshot->ingests) {
    extended_counts_by_name[ingest.version().name()];
  }
  std::ignore = snapshot->visit_retired_versions("", [&](const VersionRecord& version) {
    extended_counts_by_name[version.name()] +=
        version.is_extended() && !is_suffix_record(version) ? 1 : 0;
    return Status{};
  });
  const bool is_half_full = CatalogCapacity{node_.cache, node_.membership}.is_half_full();
  Status last_failure;
  for (const auto& entry : extended_counts_by_name) {
    const std::string& name = entry.first;
    // The copy keeps the parsed records of only this dataset.
    const DataSnapshot copy(snapshot->state, *snapshot);
    Status status =
        remove_records(node_.catalog, name, make_expiry_filter(copy), node_.load_version);
    const auto build = [&](const DataSnapshot& current) {
      return build_suffix_transaction(current, name);
    };
    if (entry.second > (is_half_full ? 0 : kMaxExtendedRecordCount) && !build(copy).puts.empty()) {
      NEARCUT_RETURN_IF_ERROR(node_.catalog.update_records(build));
    }
    if (!status && !node_.cache.is_synchronized()) {
      return status;
    }
    last_failure = status ? last_failure : status;
  }
  return last_failure;
}

Status CatalogController::expire_replica_count() {
  const auto build = [this](const DataSnapshot& snapshot) -> Result<Transaction> {
    const auto name = find_unused_replica_count(snapshot);
    return name ? build_replica_count_transaction(snapshot, *node_.membership.get_members(), *name,
                                                  kDefaultReplicaCount)
                : Transaction{};
  };
  if (find_unused_replica_count(*node_.catalog.get_snapshot())) {
    NEARCUT_RETURN_IF_ERROR(node_.catalog.update_records(build));
  }
  return {};
}

bool CatalogController::is_restore_tag_obsolete(const DataSnapshot& snapshot,
                                                const VersionRecord& version) {
  if (!version.is_extended() || intact_generations_.contains(version.generation()) ||
      !is_retained_only_by_restore(snapshot, version)) {
    return false;
  }
  const auto dataset = node_.load_version(version);
  if (dataset) {
    intact_generations_.insert(version.generation());
  }
  return !dataset && dataset.error().code == ErrorCode::data_loss;
}

Status CatalogController::control_placement() {
  const auto cached = node_.catalog.get_snapshot();
  const Transitions transitions = observe_liveness(*cached);
  ReplicaReports reports;
  if (!transitions.returned_nodes.empty() ||
      std::ranges::any_of(cached->placement->groups, &PlacementGroup::is_moving)) {
    NEARCUT_ASSIGN_OR_RETURN(reports, read_replica_reports(node_.etcd, node_.membership));
  }
  Status exclusion_status;
  const auto build = [&](const DataSnapshot& snapshot) {
    const auto edit = [&](PlacementMap& map) {
      finish_moves(map, reports, get_max_finishable_epoch(snapshot));
      readmit_nodes(map, transitions.returned_nodes, reports);
      exclusion_status =
          exclude_nodes(map, transitions.lost_nodes, *node_.membership.get_members());
      return Status{};
    };
    return build_placement_transaction(snapshot, *node_.membership.get_members(), edit);
  };
  // An idle cluster sends etcd no requests.
  NEARCUT_ASSIGN_OR_RETURN(const Transaction transaction, build(*cached));
  if (!transaction.puts.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const auto updated, node_.catalog.update_records(build));
    for (const NodeId& id : transitions.returned_nodes) {
      if (!updated->placement->excluded_nodes.contains(id)) {
        readmissions_[id] = {Clock::now(), cached->placement->excluded_nodes.at(id)};
      }
    }
  }
  return exclusion_status;
}

std::int64_t CatalogController::get_max_finishable_epoch(const DataSnapshot& snapshot) const {
  return std::max(find_oldest_upload_epoch(snapshot), propagated_epoch_);
}

Status CatalogController::request_upload_checks() {
  const auto cached = node_.catalog.get_snapshot();
  const PlacementMap& map = *cached->placement;
  if (map.epoch < propagated_epoch_) {
    // The catalog was restored.
    propagated_epoch_ = 0;
  }
  if (std::exchange(observed_epoch_, map.epoch) != map.epoch || has_overdue_renewal(*cached)) {
    propagation_time_ = Clock::now() + kMapPropagationDelay;
  }
  const auto awaits_client = [max_epoch = get_max_finishable_epoch(*cached)](const auto& group) {
    return group.is_moving() && group.epoch > max_epoch;
  };
  if (Clock::now() < propagation_time_ || std::ranges::none_of(map.groups, awaits_client)) {
    return {};
  }
  PlacementMap next_map = map;
  ++next_map.epoch;
  for (PlacementGroup& group : next_map.groups) {
    group.epoch = awaits_client(group) ? next_map.epoch : group.epoch;
  }
  const auto build = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    if (*snapshot.placement != map) {
      return Transaction{};
    }
    return Transaction{.conditions = {snapshot.require_unchanged(get_placement_key())},
                       .puts = {{get_placement_key(), serialize_placement_map(next_map)}}};
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto updated, node_.catalog.update_records(build));
  if (*updated->placement == next_map) {
    propagated_epoch_ = next_map.epoch;
  }
  return {};
}

bool CatalogController::is_excluded_by_commit(const DataSnapshot& snapshot, const NodeId& id,
                                              Clock::time_point exclusion_time) const {
  const auto entry = readmissions_.find(id);
  if (entry == readmissions_.end() || exclusion_time - entry->second.time > kMaxReexclusionDelay) {
    return false;
  }
  return std::ranges::any_of(snapshot.ingests, [&](const auto& keyed_ingest) {
    const IngestRecord& ingest = keyed_ingest.second;
    return has_running_client(ingest) && ingest.placement_epoch() < entry->second.exclusion_epoch;
  });
}

CatalogController::Transitions CatalogController::observe_liveness(const DataSnapshot& snapshot) {
  const PlacementMap& map = *snapshot.placement;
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
    if (Clock::now() - begin_time >= delay &&
        !(member.is_live && is_excluded_by_commit(snapshot, member.id, begin_time))) {
      (member.is_live ? transitions.returned_nodes : transitions.lost_nodes).insert(member.id);
    }
  }
  for (const auto& [id, end_time] :
       read_maintenance_times(node_.cache.get_state(), get_record_time())) {
    transitions.lost_nodes.erase(id);
  }
  // A slow or paused etcd also ends the leases of nodes that work.
  std::vector<NodeId> suspected_ids;
  for (const NodeId& id : transitions.lost_nodes) {
    if (std::ranges::any_of(map.groups, [&](const auto& group) { return group.has_replica(id); })) {
      suspected_ids.push_back(id);
    }
  }
  const auto responses = call_suspected_nodes(node_.rpc, suspected_ids, kGetMaintainedEpoch, "");
  for (std::size_t index = 0; index < responses.size(); ++index) {
    // A node that cannot use etcd neither restores lost files nor copies new groups.
    const auto response = responses[index].and_then(parse_header<MaintainedEpochResponse>);
    const auto is_unmaintained = [&](const PlacementGroup& group) {
      return group.epoch > response->placement_epoch() && group.has_replica(suspected_ids[index]);
    };
    if (response && std::ranges::none_of(map.groups, is_unmaintained)) {
      transitions.lost_nodes.erase(suspected_ids[index]);
      contradiction_times_.erase({suspected_ids[index], false});
    }
  }
  return transitions;
}

}  // namespace nearcut
