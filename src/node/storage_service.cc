#include "node/storage_service.h"

#include <nlohmann/json.hpp>

#include "catalog/records/registration.h"
#include "disk/disk_usage.h"
#include "ingest/replica_completion.h"
#include "ingest/segment_synthesis.h"
#include "ingest/upload_handlers.h"
#include "replica/data_messages.h"
#include "service/blocking_handler.h"

namespace nearcut {
namespace {

/// The cache of shard indexes takes this fraction of the read pool.
constexpr std::size_t kShardCacheDivisor = 4;
constexpr std::size_t kMaxCachedFileCount = 256;
constexpr std::chrono::milliseconds kRegistrationPollInterval{20};

}  // namespace

Result<std::unique_ptr<StorageService>> StorageService::create(NodeContext& node,
                                                               DataCatalog& catalog,
                                                               BlobService& blobs,
                                                               VersionResolver& resolver,
                                                               HedgedCaller& caller) {
  const NodeConfig& config = node.config;
  MemoryBudget& read_memory = node.memory.read;
  const SegmentStoreOptions options{
      .read_bytes_per_second = config.disk_read_bytes_per_second,
      .cache_bytes = read_memory.get_limit_bytes() / kShardCacheDivisor,
      .cache_file_count = kMaxCachedFileCount};
  NEARCUT_ASSIGN_OR_RETURN(Reservation cache_memory,
                           read_memory.reserve_bytes(options.cache_bytes));
  auto store = std::make_unique<SegmentStore>(node.disks, options);
  return std::unique_ptr<StorageService>(new StorageService(
      node, catalog, blobs, resolver, caller, std::move(cache_memory), std::move(store)));
}

StorageService::StorageService(NodeContext& node, DataCatalog& catalog, BlobService& blobs,
                               VersionResolver& resolver, HedgedCaller& caller,
                               Reservation cache_memory, std::unique_ptr<SegmentStore> store)
    : node_(node),
      catalog_(catalog),
      blobs_(blobs),
      resolver_(resolver),
      cache_memory_(std::move(cache_memory)),
      store_(std::move(store)),
      read_server_(node, *store_, std::bind_front(&StorageService::report_bad_shard, this)) {
  const UploadHandlers uploads{node.self.id, catalog, resolver, *store_, node.memory.ingest};
  uploads.add_handlers(node.http_server, node.rpc, listing_pool_);
  attempt_jobs_.add_job_type(
      kRunSynthesisJob,
      SegmentSynthesizer{node.self.id, *store_, node.memory.ingest, node.config.worker_threads});
  const ReplicaSources replicas{node.self.id, catalog, caller, store_.get(),
                                std::bind_front(&StorageService::report_bad_shard, this)};
  attempt_jobs_.add_job_type(kRunCommitJob, [this, replicas](const IngestAttempt& attempt,
                                                             WriteMeter& meter,
                                                             const std::stop_token& stop_token) {
    // A successor that registers after the attempt was opened checks its files after the commit.
    return wait_for_registration(stop_token).and_then([&] {
      maintainer_.wait_for_deletion();
      return complete_replicas(copying_, blobs_, resolver_, replicas, attempt, meter, stop_token)
          .and_then([this](auto result) {
            return maintainer_.verify_mounts().map([&] { return result; });
          });
    });
  });
  set_blocking_handler(node.rpc, kRewriteShards, listing_pool_,
                       std::bind_front(&ShardUpgrader::serve_request, &upgrader_));
  node.rpc.set_handler(kGetMaintainedEpoch,
                       [this](const IncomingMessage&, const Rpc::Responder& respond) {
                         MaintainedEpochResponse response;
                         response.set_placement_epoch(maintainer_.get_maintained_epoch());
                         respond(RpcResponse{response.SerializeAsString()});
                       });
  blobs.set_bad_blob_handler(std::bind_front(&ReplicaMaintainer::report_bad_blob, &maintainer_));
  add_metrics();
}

Status StorageService::start() {
  repairer_.start();
  scrubber_.start();
  upgrader_.start();
  maintainer_.start();
  auditor_.start();
  controller_.start();
  cell_receiver_.start();
  return {};
}

void StorageService::stop() {
  listing_pool_.stop();
  read_server_.stop();
  cell_receiver_.stop();
  attempt_jobs_.stop();
  controller_.stop();
  auditor_.stop();
  maintainer_.stop();
  upgrader_.stop();
  scrubber_.stop();
  repairer_.stop();
}

Status StorageService::check_ready() const { return maintainer_.check_caught_up(); }

void StorageService::report_bad_shard(const ShardDescriptor& shard, const Error& error) {
  const bool is_pending_upload = catalog_.get_snapshot()->find_ingest(shard.key.generation) &&
                                 !store_->contains_shard(shard.key);
  if (error.code != ErrorCode::cancelled && !is_pending_upload) {
    repairer_.request_repair(shard.key);
  }
}

void StorageService::describe_status(Json& status) const {
  const DiskUsage usage = node_.disks.get_usage();
  status["storage"] = {{"disk_capacity_bytes", usage.capacity_bytes},
                       {"disk_available_bytes", usage.available_bytes},
                       {"is_full", are_disks_full(node_.disks) || maintainer_.lacks_space()},
                       {"read_bytes", store_->get_read_bytes()},
                       {"is_repairing", maintainer_.is_checking()},
                       {"missing_file_count", maintainer_.get_missing_file_count()},
                       {"unknown_path_count", maintainer_.get_unknown_path_count()},
                       {"repaired_shard_count", repair_meter_.shard_count.load()},
                       {"scrubbed_bytes", scrubber_.get_scrubbed_bytes()}};
}

void StorageService::add_metrics() {
  MetricsRegistry& metrics = node_.metrics;
  metrics.add_counter("nearcut_disk_read_bytes_total", "Bytes read from shard files",
                      [this] { return store_->get_read_bytes(); });
  metrics.add_counter("nearcut_repaired_shards_total", "Shards copied here by repairs and moves",
                      [this] { return repair_meter_.shard_count.load(); });
  metrics.add_counter("nearcut_repair_bytes_total", "Bytes read by repairs and moves",
                      [this] { return repair_meter_.bytes.get_total_bytes(); });
  metrics.add_counter("nearcut_scrubbed_bytes_total", "Bytes verified by the scrubber",
                      [this] { return scrubber_.get_scrubbed_bytes(); });
  metrics.add_gauge("nearcut_missing_files", "Needed files that no other node could supply",
                    [this] { return maintainer_.get_missing_file_count(); });
  metrics.add_gauge("nearcut_unknown_paths",
                    "Generations and blobs that are kept because the catalog does not know them",
                    [this] { return maintainer_.get_unknown_path_count(); });
  metrics.add_counter("nearcut_garbage_collection_failures_total",
                      "Garbage collections that failed or were not permitted to delete files",
                      [this] { return maintainer_.get_failed_collection_count(); });
  metrics.add_gauge("nearcut_disk_capacity_bytes", "Size of the data file systems",
                    [this] { return node_.disks.get_usage().capacity_bytes; });
  metrics.add_gauge("nearcut_disk_available_bytes", "Free space of the data file systems",
                    [this] { return node_.disks.get_usage().available_bytes; });
}

Status StorageService::wait_for_registration(const std::stop_token& stop_token) const {
  const auto deadline = std::chrono::steady_clock::now() + kWriteRequestTimeout;
  Status status;
  do {
    status = check_incarnation(node_.membership, node_.self.id, node_.self.incarnation);
  } while (!status && std::chrono::steady_clock::now() < deadline &&
           sleep_unless_stopped(stop_token, kRegistrationPollInterval));
  return status;
}

void StorageService::handle_defect(ShardDefect defect) {
  // A defect is rarely confined to one file. While the node catches up, absent files are expected.
  const bool is_unexpected_absence =
      defect == ShardDefect::absent && maintainer_.check_caught_up() && !maintainer_.is_checking();
  if (is_unexpected_absence) {
    maintainer_.request_full_check();
  }
  if (is_unexpected_absence || defect == ShardDefect::invalid) {
    scrubber_.request_pass();
  }
}

}  // namespace nearcut
