#include "replica/scrubber.h"

#include <sstream>

#include "base/log.h"
#include "disk/state_file.h"
#include "replica/segment_times.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxRememberedGenerationCount = 32'768;
constexpr std::string_view kProgressFile = "scrub-progress-v2";
/// The releases that wrote this file scrubbed the page cache, and left damaged replicas after
/// moves.
constexpr std::string_view kEarlierProgressFile = "scrub-progress-v1";
constexpr std::chrono::seconds kMinCheckInterval{1};
constexpr std::chrono::seconds kMaxCheckInterval{60};
constexpr std::chrono::milliseconds kRepairQueuePollInterval{100};

Status check_running(const std::stop_token& stop_token) {
  return stop_token.stop_requested() ? make_error(ErrorCode::cancelled, "the scrub was stopped")
                                     : Status{};
}

bool includes_shard(const SegmentTimes& segment_times, const ShardKey& key) {
  const auto times = segment_times.find(key.generation);
  return times != segment_times.end() && times->second.contains(key.position.time);
}

}  // namespace

Scrubber::Scrubber(Dependencies dependencies)
    : node_(std::move(dependencies)), meter_(node_.config.scrub_bytes_per_second) {
  const std::vector<std::string> files = read_state_files(node_.store.get_disks(), kProgressFile);
  bool is_pass_due = false;
  std::istringstream(files.empty() ? "" : files.front()) >> previous_pass_time_ >>
      next_group_index_ >> is_pass_due;
  is_pass_requested_ =
      files.empty() ? !read_state_files(node_.store.get_disks(), kEarlierProgressFile).empty()
                    : is_pass_due;
}

void Scrubber::start() {
  const auto interval =
      std::clamp(node_.config.scrub_interval, kMinCheckInterval, kMaxCheckInterval);
  task_.start("scrubber", interval, std::bind_front(&Scrubber::scrub_if_due, this));
}

void Scrubber::request_pass() {
  is_pass_requested_ = true;
  task_.request_run();
}

Status Scrubber::scrub_if_due(const std::stop_token& stop_token) {
  const DiskSet& disks = node_.store.get_disks();
  if (failed_disk_epoch_ && failed_disk_epoch_ != disks.get_epoch()) {
    failed_disk_epoch_.reset();
    is_pass_requested_ = true;
  }
  // Only a stop ends the pass, so that an error does not delay the other files. The next pass
  // verifies the files whose metadata were unreachable.
  Status last_failure;
  const auto record_status = [&](const Status& status) {
    last_failure = status ? last_failure : status;
    if (!status && status.error().code == ErrorCode::unavailable) {
      is_pass_requested_ = true;
    }
    return check_running(stop_token);
  };
  if (previous_pass_time_ == 0) {
    previous_pass_time_ = get_record_time();
    NEARCUT_RETURN_IF_ERROR(record_status(save_progress(is_pass_requested_)));
  }
  if (next_group_index_ == 0) {
    if (is_pass_requested_.exchange(false)) {
      NEARCUT_RETURN_IF_ERROR(record_status(save_progress(/*is_pass_due=*/true)));
    } else if (std::abs(get_record_time() - previous_pass_time_) <
               node_.config.scrub_interval.count()) {
      return last_failure;
    }
  }
  for (auto snapshot = node_.catalog.get_snapshot();
       next_group_index_ < snapshot->placement->groups.size();
       snapshot = node_.catalog.get_snapshot()) {
    // An excluded node has no groups until its readmission, so the pass would skip them all.
    if (snapshot->placement->excluded_nodes.contains(node_.config.id)) {
      if (!sleep_unless_stopped(stop_token, kMinCheckInterval)) {
        return check_running(stop_token);
      }
      continue;
    }
    const std::size_t group_index = next_group_index_++;
    if (snapshot->placement->groups[group_index].has_replica(node_.config.id)) {
      const std::uint64_t disk_epoch = disks.get_epoch();
      NEARCUT_RETURN_IF_ERROR(record_status(scrub_group(*snapshot, group_index, stop_token)));
      if (!failed_disk_epoch_ && (disks.has_failed_disk() || disks.get_epoch() != disk_epoch)) {
        failed_disk_epoch_ = disk_epoch;
      }
      NEARCUT_RETURN_IF_ERROR(record_status(save_progress(is_pass_requested_)));
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto uuids, node_.store.list_dataset_uuids());
  for (const std::string& uuid : uuids) {
    NEARCUT_RETURN_IF_ERROR(record_status(scrub_unassigned_shards(uuid, stop_token)));
  }
  previous_pass_time_ = get_record_time();
  next_group_index_ = 0;
  NEARCUT_RETURN_IF_ERROR(save_progress(is_pass_requested_));
  log_info("finished a scrub: is_repetition_due={}", is_pass_requested_ || failed_disk_epoch_);
  return last_failure;
}

Status Scrubber::scrub_group(const DataSnapshot& snapshot, std::size_t group_index,
                             const std::stop_token& stop_token) {
  const PlacementMap& map = *snapshot.placement;
  const std::set<std::string> blob_ids = snapshot.list_committed_blob_ids(
      [&](const std::string& id) { return map.get_group_index(id) == group_index; });
  for (const std::string& blob_id : blob_ids) {
    node_.blobs.get_local_store().evict_cached_pages(blob_id);
  }
  // Lost metadata of one dataset must not keep the others from being scrubbed.
  Status metadata_status = node_.blobs.replicate_blobs(blob_ids);
  // Versions share most of their shards.
  SegmentTimes scrubbed_times;
  std::string previous_name;
  const auto scrub_version = [&](const VersionRecord& version) -> Status {
    if (std::exchange(previous_name, version.name()) != version.name() &&
        scrubbed_times.size() > kMaxRememberedGenerationCount) {
      scrubbed_times.clear();
    }
    const auto dataset = node_.load_version(version);
    if (!dataset) {
      metadata_status = tl::make_unexpected(dataset.error());
      return {};
    }
    for (const TimeExtent& extent : (*dataset)->extents) {
      NEARCUT_RETURN_IF_ERROR(
          map.visit_group_shards(group_index, **dataset, extent, [&](const ShardDescriptor& shard) {
            return includes_shard(scrubbed_times, shard.key) ? Status{}
                                                             : scrub_shard(shard, stop_token);
          }));
    }
    add_segment_times(**dataset, scrubbed_times);
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(snapshot.visit_versions("", scrub_version));
  return metadata_status;
}

Status Scrubber::scrub_shard(const ShardDescriptor& shard, const std::stop_token& stop_token) {
  if (!verify_local_shard(node_.store, shard, meter_, stop_token) ||
      !verify_duplicates(node_.store, shard, meter_, stop_token)) {
    while (!node_.repairer.request_repair(shard.key) &&
           sleep_unless_stopped(stop_token, kRepairQueuePollInterval)) {
    }
  }
  return check_running(stop_token);
}

Status Scrubber::scrub_unassigned_shards(const std::string& uuid,
                                         const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  // Loading it searches the whole catalog, and most directories of small datasets have no shard.
  std::function<bool(const ShardKey&)> is_assigned;
  const auto scrub_file = [&](const ShardKey& key) -> Status {
    NEARCUT_RETURN_IF_ERROR(check_running(stop_token));
    if (!is_assigned) {
      NEARCUT_ASSIGN_OR_RETURN(is_assigned, load_assignment(uuid));
    }
    if (is_assigned(key)) {
      return {};
    }
    const auto shard = verify_local_file(node_.store, key, meter_, stop_token);
    if (shard || shard.error().code != ErrorCode::data_loss) {
      return {};
    }
    NEARCUT_ASSIGN_OR_RETURN(is_assigned, load_assignment(uuid));
    if (is_assigned(key)) {
      request_pass();
      return {};
    }
    Status status = node_.store.quarantine_corrupt_files(key);
    node_.on_quarantine();
    return status;
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto generations, node_.store.list_generations(uuid));
  for (const std::string& generation : generations) {
    NEARCUT_RETURN_IF_ERROR(node_.store.visit_shards(uuid, generation, scrub_file));
  }
  return {};
}

Result<std::function<bool(const ShardKey&)>> Scrubber::load_assignment(
    const std::string& uuid) const {
  const auto snapshot = node_.catalog.get_snapshot();
  std::shared_ptr<const Dataset> dataset;
  SegmentTimes segment_times;
  NEARCUT_RETURN_IF_ERROR(
      snapshot->search_versions(uuid, [&](const VersionRecord& version) -> Status {
        if (version.uuid() == uuid) {
          NEARCUT_ASSIGN_OR_RETURN(dataset, node_.load_version(version));
          add_segment_times(*dataset, segment_times);
        }
        return {};
      }));
  return [this, map = snapshot->placement, dataset,
          times = std::move(segment_times)](const ShardKey& key) {
    return includes_shard(times, key) &&
           map->groups[map->get_group_index(*dataset, key.position)].has_replica(node_.config.id);
  };
}

Status Scrubber::save_progress(bool is_pass_due) const {
  return write_state_files(
      node_.store.get_disks(), kProgressFile,
      fmt::format("{} {} {:d}\n", previous_pass_time_, next_group_index_, is_pass_due));
}

}  // namespace nearcut
