#include "replica/shard_upgrader.h"

#include <sstream>

#include "base/thread.h"
#include "disk/state_file.h"
#include "replica/extent_visitor.h"
#include "storage/shard_conversion.h"

namespace nearcut {
namespace {

constexpr std::string_view kUuidsFile = "rewritten-datasets";
/// The pause before a pass that repeats an incomplete one.
constexpr std::chrono::seconds kRetryInterval{5};
/// An old file takes space until its replacement is committed, which other writes may need.
constexpr std::uint64_t kMaxUncommittedBytes = 2 * kMebibyte;
/// Shards grow, so a node that is low on space keeps this fraction of its capacity for other
/// writes.
constexpr std::uint64_t kFreeSpaceDivisor = 8;

}  // namespace

/// Visits each shard of one dataset that the node should hold.
class ShardUpgrader::Pass {
 public:
  Pass(ShardUpgrader& upgrader, const std::string& uuid, const std::stop_token& stop_token)
      : upgrader_(upgrader),
        node_(upgrader.node_.copying),
        uuid_(uuid),
        stop_token_(stop_token),
        batch_(node_.store) {}

  /// Returns the last error, after all other shards are converted.
  Status upgrade_shards(const DataSnapshot& snapshot) {
    const PlacementMap& map = *snapshot.placement;
    const auto upgrade_extent = [&](const Dataset& dataset, const TimeExtent& extent) -> Status {
      NEARCUT_RETURN_IF_ERROR(node_.store.upgrade_zarr_metadata(uuid_, extent.generation));
      for (const std::size_t group_index : map.list_node_groups(node_.node_id)) {
        NEARCUT_RETURN_IF_ERROR(
            map.visit_group_shards(group_index, dataset, extent, [&](const ShardDescriptor& shard) {
              if (Status status = upgrade_shard(dataset, extent, shard); !status) {
                last_failure_ = std::move(status);
              }
              return check_running();
            }));
      }
      return {};
    };
    // The versions of other datasets are not loaded, and count as having no extents.
    const auto load_version =
        [&, empty = std::make_shared<const Dataset>()](const VersionRecord& version) {
          return version.uuid() == uuid_ ? upgrader_.node_.load_version(version) : empty;
        };
    const Status status = visit_extents(load_version, snapshot, upgrade_extent);
    NEARCUT_RETURN_IF_ERROR(batch_.commit_shards());
    return status ? last_failure_ : status;
  }

 private:
  [[nodiscard]] Status check_running() const {
    return stop_token_.stop_requested() || !upgrader_.is_running(uuid_)
               ? make_error(ErrorCode::cancelled, "the rewrite was stopped")
               : Status{};
  }

  Result<std::shared_ptr<const ShardFile>> open_shard(const ShardDescriptor& shard) const {
    NEARCUT_ASSIGN_OR_RETURN(auto file,
                             node_.store.open_shard(shard.key, estimate_header_bytes(shard)));
    NEARCUT_RETURN_IF_ERROR(check_shard_identity(file->get_metadata().descriptor, shard));
    return file;
  }

  [[nodiscard]] ShardInput get_paced_input(const ShardFile& file) const {
    return {file.get_size(),
            [this, input = file.get_input()](std::uint64_t offset, MutableByteSpan destination) {
              upgrader_.node_.meter.pace_read(destination.size(), stop_token_);
              return check_running().and_then([&] { return input.read_at(offset, destination); });
            }};
  }

  Status upgrade_shard(const Dataset& dataset, const TimeExtent& extent,
                       const ShardDescriptor& shard) {
    const std::optional<LayerRule> rule =
        choose_layer_rule(dataset, shard.key.variable_index, extent);
    const ShardDescriptor quality =
        rule ? describe_shard(dataset, rule->quality_variable_index, shard.key.position, extent)
             : shard;
    Status status = convert_if_old(shard, quality, rule);
    if (!status && is_restorable(status.error())) {
      upgrader_.node_.repairer.request_repair(shard.key);
      upgrader_.node_.repairer.request_repair(quality.key);
    }
    return status;
  }

  Status convert_if_old(const ShardDescriptor& shard, const ShardDescriptor& quality,
                        const std::optional<LayerRule>& rule) {
    NEARCUT_ASSIGN_OR_RETURN(const auto file, open_shard(shard));
    if (file->get_metadata().format_version == kShardFormatVersion) {
      return {};
    }
    if (const DiskUsage usage = node_.store.get_disks().get_usage();
        node_.store.is_low_on_space() &&
        usage.available_bytes < usage.capacity_bytes / kFreeSpaceDivisor) {
      return make_error(ErrorCode::resource_exhausted,
                        "the rewrite waits for space, because converted shards are larger "
                        "(available_bytes={}, capacity_bytes={})",
                        usage.available_bytes, usage.capacity_bytes);
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto quality_file, rule ? open_shard(quality) : file);
    NEARCUT_ASSIGN_OR_RETURN(const auto reservations,
                             reserve_rewrite_memory(node_, get_conversion_memory_bytes(shard)));
    NEARCUT_ASSIGN_OR_RETURN(StagedShard staged,
                             node_.store.stage_replacement(shard.key, 2 * file->get_size()));
    NEARCUT_RETURN_IF_ERROR(
        convert_shard(get_paced_input(*file), rule, get_paced_input(*quality_file), staged));
    uncommitted_bytes_ += staged.get_input().size;
    NEARCUT_RETURN_IF_ERROR(batch_.add_shard(std::move(staged), shard));
    if (uncommitted_bytes_ >= kMaxUncommittedBytes) {
      uncommitted_bytes_ = 0;
      NEARCUT_RETURN_IF_ERROR(batch_.commit_shards());
    }
    const std::lock_guard lock(upgrader_.mutex_);
    RewriteResponse& rewrite = upgrader_.rewrites_[uuid_];
    rewrite.set_rewritten_shard_count(rewrite.rewritten_shard_count() + 1);
    return {};
  }

  ShardUpgrader& upgrader_;
  const ShardCopier::Dependencies& node_;
  const std::string& uuid_;
  const std::stop_token& stop_token_;
  ShardBatch batch_;
  std::uint64_t uncommitted_bytes_ = 0;
  Status last_failure_;
};

ShardUpgrader::ShardUpgrader(Dependencies dependencies) : node_(std::move(dependencies)) {
  for (const std::string& contents :
       read_state_files(node_.copying.store.get_disks(), kUuidsFile)) {
    std::istringstream lines(contents);
    for (std::string uuid; lines >> uuid;) {
      rewrites_[uuid].set_state(RewriteResponse::RUNNING);
    }
  }
}

void ShardUpgrader::start() {
  task_.start("shard-upgrade", kRetryInterval,
              std::bind_front(&ShardUpgrader::upgrade_datasets, this));
}

Result<RpcResponse> ShardUpgrader::serve_request(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<RewriteRequest>(message));
  const std::string& uuid = request.dataset_uuid();
  NEARCUT_RETURN_IF_ERROR(validate_identifier("dataset_uuid", uuid));
  if (request.action() != RewriteRequest::POLL) {
    // The pass must know every version that precedes the request.
    if (request.action() == RewriteRequest::START) {
      NEARCUT_RETURN_IF_ERROR(node_.copying.catalog.read_snapshot());
    }
    std::unique_lock lock(mutex_);
    RewriteResponse& rewrite = rewrites_[uuid];
    if (request.action() == RewriteRequest::START) {
      rewrite.set_state(RewriteResponse::RUNNING);
    } else if (rewrite.state() != RewriteResponse::FINISHED) {
      rewrite.set_state(RewriteResponse::STOPPED);
    }
    lock.unlock();
    NEARCUT_RETURN_IF_ERROR(save_uuids());
    task_.request_run();
  }
  const std::lock_guard lock(mutex_);
  const auto rewrite = rewrites_.find(uuid);
  return RpcResponse{rewrite != rewrites_.end() ? rewrite->second.SerializeAsString() : ""};
}

Status ShardUpgrader::upgrade_datasets(const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  std::unique_lock lock(mutex_);
  Status last_failure;
  // Entries are never erased, so the iteration survives the unlocked passes.
  for (auto& [uuid, rewrite] : rewrites_) {
    if (rewrite.state() != RewriteResponse::RUNNING) {
      continue;
    }
    lock.unlock();
    const auto snapshot = node_.copying.catalog.get_snapshot();
    const Status status = snapshot->status.and_then(
        [&, &uuid = uuid] { return Pass(*this, uuid, stop_token).upgrade_shards(*snapshot); });
    // A move may have brought shards of an older format.
    const bool is_finished = status && node_.copying.catalog.get_snapshot()->placement->epoch ==
                                           snapshot->placement->epoch;
    const bool has_failed = !status && status.error().code != ErrorCode::cancelled;
    last_failure = has_failed ? status : last_failure;
    lock.lock();
    rewrite.set_error_message(has_failed ? status.error().message : "");
    if (is_finished) {
      rewrite.set_state(RewriteResponse::FINISHED);
      rewrite.set_placement_epoch(snapshot->placement->epoch);
      lock.unlock();
      NEARCUT_RETURN_IF_ERROR(save_uuids());
      lock.lock();
    }
  }
  return last_failure;
}

bool ShardUpgrader::is_running(const std::string& uuid) const {
  const std::lock_guard lock(mutex_);
  return rewrites_.at(uuid).state() == RewriteResponse::RUNNING;
}

Status ShardUpgrader::save_uuids() {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock lock(mutex_);
  std::string contents;
  for (const auto& [uuid, rewrite] : rewrites_) {
    contents += rewrite.state() == RewriteResponse::RUNNING ? uuid + "\n" : "";
  }
  lock.unlock();
  return write_state_files(node_.copying.store.get_disks(), kUuidsFile, contents);
}

}  // namespace nearcut
