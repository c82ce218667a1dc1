#include "node/storage_service.h"

#include <nlohmann/json.hpp>

#include "ingest/replica_completion.h"
#include "ingest/segment_synthesis.h"
#include "ingest/upload_handlers.h"
#include "replica/data_messages.h"

namespace nearcut {
namespace {

/// The cache of shard indexes takes this fraction of the read pool.
constexpr std::size_t kShardCacheDivisor = 4;
constexpr std::size_t kMaxCachedFileCount = 256;

}  // namespace

Result<std::unique_ptr<StorageService>> StorageService::create(DataContext& data) {
  const NodeConfig& config = data.node.config;
  MemoryBudget& read_memory = data.node.memory.read;
  SegmentStoreOptions options{.directories = config.data_directories,
                              .read_bytes_per_second = config.disk_read_bytes_per_second,
                              .cache_bytes = read_memory.get_limit_bytes() / kShardCacheDivisor,
                              .cache_file_count = kMaxCachedFileCount};
  NEARCUT_ASSIGN_OR_RETURN(Reservation cache_memory,
                           read_memory.reserve_bytes(options.cache_bytes));
  NEARCUT_ASSIGN_OR_RETURN(auto store, SegmentStore::open(std::move(options)));
  return std::unique_ptr<StorageService>(
      new StorageService(data, std::move(cache_memory), std::move(store)));
}

StorageService::StorageService(DataContext& data, Reservation cache_memory,
                               std::unique_ptr<SegmentStore> store)
    : data_(data),
      cache_memory_(std::move(cache_memory)),
      store_(std::move(store)),
      read_server_(data.node, *store_, [this](const ShardDescriptor& shard, const Error&) {
        report_bad_shard(shard);
      }) {
  NodeContext& node = data.node;
  const UploadHandlers uploads{node.self.id, data.catalog, data.resolver, *store_,
                               node.memory.ingest};
  uploads.add_handlers(node.http_server, node.rpc, listing_pool_);
  attempt_jobs_.add_job_type(
      kRunSynthesisJob,
      SegmentSynthesizer{node.self.id, *store_, node.memory.ingest, node.config.worker_threads});
  attempt_jobs_.add_job_type(kRunCommitJob,
                             std::bind_front(complete_replicas, std::ref(data), std::ref(*store_)));
  add_metrics();
}

Status StorageService::start() {
  repairer_.start();
  scrubber_.start();
  maintainer_.start();
  controller_.start();
  return {};
}

void StorageService::stop() {
  listing_pool_.stop();
  read_server_.stop();
  attempt_jobs_.stop();
  controller_.stop();
  maintainer_.stop();
  scrubber_.stop();
  repairer_.stop();
}

Status StorageService::check_ready() const {
  if (!maintainer_.has_finished_first_check()) {
    return make_error(ErrorCode::unavailable, "catching up on replicas: copied_shard_count={}",
                      repair_meter_.shard_count.load());
  }
  return {};
}

void StorageService::describe_status(Json& status) const {
  const DiskUsage usage = store_->get_disk_usage();
  status["storage"] = {{"disk_capacity_bytes", usage.capacity_bytes},
                       {"disk_available_bytes", usage.available_bytes},
                       {"read_bytes", store_->get_read_bytes()},
                       {"is_repairing", maintainer_.is_checking()},
                       {"missing_file_count", maintainer_.get_missing_file_count()},
                       {"unknown_path_count", maintainer_.get_unknown_path_count()},
                       {"repaired_shard_count", repair_meter_.shard_count.load()},
                       {"scrubbed_bytes", scrubber_.get_scrubbed_bytes()}};
}

void StorageService::add_metrics() {
  MetricsRegistry& metrics = data_.node.metrics;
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
  metrics.add_gauge("nearcut_disk_capacity_bytes", "Size of the data file systems",
                    [this] { return store_->get_disk_usage().capacity_bytes; });
  metrics.add_gauge("nearcut_disk_available_bytes", "Free space of the data file systems",
                    [this] { return store_->get_disk_usage().available_bytes; });
}

void StorageService::handle_damage() {
  // Damage is rarely confined to one file. While the node catches up, absent files are expected.
  if (maintainer_.has_finished_first_check() && !maintainer_.is_checking()) {
    scrubber_.request_pass();
  }
}

}  // namespace nearcut
