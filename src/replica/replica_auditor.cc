#include "replica/replica_auditor.h"

#include <algorithm>

#include "replica/extent_visitor.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kInterval{15};
constexpr std::chrono::milliseconds kWorkDuration{20};
constexpr int kSleepToWorkRatio = 50;
/// Bounds the sleep after a blocked disk or a pause of the process.
constexpr std::chrono::seconds kMaxSleepDuration{5};

}  // namespace

void ReplicaAuditor::start() {
  task_.start("replica-audit", kInterval, std::bind_front(&ReplicaAuditor::audit_files, this));
}

Status ReplicaAuditor::audit_files(const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  const auto snapshot = node_.catalog.get_snapshot();
  const PlacementMap& map = *snapshot->placement;
  // The ReplicaMaintainer repeats its own check of an incomplete group.
  const auto is_complete = [&](std::size_t group_index) {
    return node_.maintainer.is_group_complete(map, group_index);
  };
  const std::vector<std::size_t> group_indices = map.list_node_groups(node_.node_id);
  if (std::ranges::none_of(group_indices, is_complete)) {
    return {};
  }
  resume_time_ = Clock::now();
  audit_blobs(*snapshot);
  const auto load_version = [&](const VersionRecord& version) {
    return limit_duty_cycle(stop_token).and_then([&] { return node_.load_version(version); });
  };
  const auto audit_extent = [&](const Dataset& dataset, const TimeExtent& extent) -> Status {
    for (const std::size_t group_index : group_indices) {
      const auto audit_shard = [&](const ShardDescriptor& shard) {
        if (!node_.store.contains_shard(shard.key) && is_complete(group_index)) {
          node_.repairer.request_repair(shard.key);
        }
        return limit_duty_cycle(stop_token);
      };
      NEARCUT_RETURN_IF_ERROR(map.visit_group_shards(group_index, dataset, extent, audit_shard));
    }
    return {};
  };
  const Status upload_status =
      node_.copy_uploads(stop_token, {.limit_rate = [&] { return limit_duty_cycle(stop_token); }});
  NEARCUT_RETURN_IF_ERROR(visit_extents(load_version, *snapshot, audit_extent));
  return !upload_status && upload_status.error().code == ErrorCode::cancelled ? Status{}
                                                                              : upload_status;
}

void ReplicaAuditor::audit_blobs(const DataSnapshot& snapshot) {
  const std::vector<std::string> stored_ids = node_.blobs.list_blob_ids();
  const PlacementMap& map = *snapshot.placement;
  const auto is_absent = [&](const std::string& id) {
    return map.groups[map.get_group_index(id)].has_replica(node_.node_id) &&
           !std::ranges::binary_search(stored_ids, id);
  };
  for (const std::string& blob_id : snapshot.list_committed_blob_ids(is_absent)) {
    node_.maintainer.report_bad_blob(blob_id);
  }
}

Status ReplicaAuditor::limit_duty_cycle(const std::stop_token& stop_token) {
  if (const auto work_duration = Clock::now() - resume_time_; work_duration >= kWorkDuration) {
    sleep_unless_stopped(stop_token, std::min<Clock::duration>(kSleepToWorkRatio * work_duration,
                                                               kMaxSleepDuration));
    resume_time_ = Clock::now();
  }
  return stop_token.stop_requested() ? make_error(ErrorCode::cancelled, "the audit was stopped")
                                     : Status{};
}

}  // namespace nearcut
