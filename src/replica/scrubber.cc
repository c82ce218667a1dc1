#include "replica/scrubber.h"

#include <sstream>

#include "base/log.h"
#include "catalog/dataset_versions.h"

namespace nearcut {
namespace {

constexpr std::string_view kProgressFile = "scrub-progress-v1";
constexpr std::chrono::seconds kMinCheckInterval{1};
constexpr std::chrono::seconds kMaxCheckInterval{60};
constexpr std::chrono::milliseconds kRepairQueuePollInterval{100};

}  // namespace

Scrubber::Scrubber(Dependencies dependencies)
    : node_(std::move(dependencies)), meter_(node_.config.scrub_bytes_per_second) {
  const Result<std::string> progress = node_.store.get_disks().find_healthy_disk().and_then(
      [](Disk* disk) { return read_file(*disk, disk->get_path() / kProgressFile); });
  std::istringstream(progress.value_or("")) >> previous_pass_time_ >> next_group_index_;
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
  if (previous_pass_time_ == 0) {
    previous_pass_time_ = get_record_time();
    NEARCUT_RETURN_IF_ERROR(save_progress());
  }
  if (next_group_index_ == 0 && !is_pass_requested_.exchange(false) &&
      get_record_time() - previous_pass_time_ < node_.config.scrub_interval.count()) {
    return {};
  }
  for (auto snapshot = node_.catalog.get_snapshot();
       next_group_index_ < snapshot->placement->groups.size();
       snapshot = node_.catalog.get_snapshot()) {
    const std::size_t group_index = next_group_index_++;
    if (snapshot->placement->groups[group_index].has_replica(node_.config.id)) {
      NEARCUT_RETURN_IF_ERROR(scrub_group(*snapshot, group_index, stop_token));
      NEARCUT_RETURN_IF_ERROR(save_progress());
    }
  }
  previous_pass_time_ = get_record_time();
  next_group_index_ = 0;
  return save_progress();
}

Status Scrubber::scrub_group(const DataSnapshot& snapshot, std::size_t group_index,
                             const std::stop_token& stop_token) {
  const PlacementMap& map = *snapshot.placement;
  std::set<std::string> blob_ids = snapshot.list_committed_blob_ids();
  std::erase_if(blob_ids, [&](const auto& id) { return map.get_group_index(id) != group_index; });
  // Lost metadata of one dataset must not keep the others from being scrubbed.
  Status metadata_status = node_.blobs.replicate_blobs(blob_ids);
  // Versions share most of their shards.
  std::set<std::pair<std::string, std::int64_t>> scrubbed_segments;
  for (const VersionRecord* version : snapshot.list_versions()) {
    if (version != &snapshot.get_dataset(version->name()).latest() &&
        !is_version_retained(snapshot, *version)) {
      continue;
    }
    const auto dataset = node_.load_version(*version);
    if (!dataset) {
      metadata_status = tl::make_unexpected(dataset.error());
      continue;
    }
    for (const TimeExtent& extent : (*dataset)->extents) {
      NEARCUT_RETURN_IF_ERROR(
          map.visit_group_shards(group_index, **dataset, extent, [&](const ShardDescriptor& shard) {
            return scrubbed_segments.contains({extent.generation, shard.key.position.time})
                       ? Status{}
                       : scrub_shard(shard, stop_token);
          }));
      const IndexRange times = get_segment_times(**dataset, extent);
      for (std::int64_t time = times.begin; time < times.end; ++time) {
        scrubbed_segments.emplace(extent.generation, time);
      }
    }
  }
  return metadata_status;
}

Status Scrubber::scrub_shard(const ShardDescriptor& shard, const std::stop_token& stop_token) {
  if (!verify_local_shard(node_.store, shard, meter_, stop_token)) {
    while (!node_.repairer.request_repair(shard) &&
           sleep_unless_stopped(stop_token, kRepairQueuePollInterval)) {
    }
  }
  if (stop_token.stop_requested()) {
    return make_error(ErrorCode::cancelled, "the scrub was stopped");
  }
  return {};
}

Status Scrubber::save_progress() const {
  NEARCUT_ASSIGN_OR_RETURN(Disk* const disk, node_.store.get_disks().find_healthy_disk());
  FileBatch batch;
  NEARCUT_RETURN_IF_ERROR(
      batch.add_file(*disk, disk->get_path() / kProgressFile,
                     fmt::format("{} {}\n", previous_pass_time_, next_group_index_)));
  return batch.commit_files();
}

}  // namespace nearcut
