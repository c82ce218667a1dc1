#include "node/node_data_service.h"

#include "base/periodic_task.h"
#include "catalog/replication/backup.h"
#include "gateway/data_routes.h"
#include "gateway/dataset_write_routes.h"
#include "gateway/step_removal_route.h"
#include "ingest/ingest_routes.h"
#include "ingest/segment_synthesis.h"
#include "node/storage_service.h"
#include "replica/data_messages.h"
#include "replica/partial_service.h"
#include "replica/replica_reader.h"
#include "replica/restore_reconciler.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kBlobMirrorInterval{60};
/// Each run reads the whole catalog, and each change requests one.
constexpr int kMirrorSleepToWorkRatio = 20;
/// The openings of ingests take this fraction of the node's memory, out of its overhead.
constexpr std::size_t kOpeningMemoryDivisor = 32;

class NodeDataService final : public WritableDataService {
 public:
  explicit NodeDataService(NodeContext& node) : node_(node) {
    node.rpc.set_silence_check(std::bind_front(&PeerStatusTable::check_silence, &peer_statuses_));
    add_write_routes(node);
    add_dataset_routes(node.http_server, catalog_, node.catalog_lease, resolver_);
    add_search_route(node.http_server, catalog_, node.catalog_lease, resolver_);
    add_replication_routes(node.http_server, replication_);
    node.rpc.set_handler(kProbeReplica, [](const IncomingMessage&, const Rpc::Responder& respond) {
      respond(RpcResponse{});
    });
    node.metrics.add_counter("nearcut_hedged_reads_total",
                             "Remote reads repeated on another replica because of a late reply",
                             [this] { return caller_.get_hedge_count(); });
  }

  Status open_storage() {
    NEARCUT_ASSIGN_OR_RETURN(storage_,
                             StorageService::create(node_, catalog_, blobs_, resolver_, caller_));
    return {};
  }

  Status start() override {
    reconciler_.start();
    partials_.start();
    if (storage_) {
      return storage_->start();
    }
    node_.catalog.subscribe(std::string(kDataPrefix), [this] { blob_mirror_.request_run(); });
    blob_mirror_.start("blob-mirror", kBlobMirrorInterval, [this](const std::stop_token& token) {
      const std::chrono::nanoseconds cpu_time = get_thread_cpu_time();
      Status status =
          blobs_.mirror_blobs(!node_.catalog.find_entry(kGarbageCollectionSuspendedKey));
      sleep_unless_stopped(token, kMirrorSleepToWorkRatio * (get_thread_cpu_time() - cpu_time));
      return status;
    });
    return {};
  }

  void stop() override {
    reconciler_.stop();
    partials_.stop();
    if (storage_) {
      storage_->stop();
    }
    blob_mirror_.stop();
    blobs_.stop();
  }

  Status check_ready() const override {
    NEARCUT_RETURN_IF_ERROR(reconciler_.check_ready());
    return storage_ ? storage_->check_ready() : Status{};
  }

  void describe_status(Json& status) const override {
    partials_.describe_status(status);
    if (storage_) {
      storage_->describe_status(status);
    }
  }

  void describe_cluster_status(Json& cluster) override {
    add_replication_status(replication_, cluster);
  }

  Result<std::shared_ptr<const Dataset>> resolve_dataset(
      const std::string& name, std::optional<std::int64_t> version) override {
    NEARCUT_ASSIGN_OR_RETURN(const VersionRecord record,
                             resolver_.find_queried_version(name, version));
    return resolver_.load_version(record);
  }

  VersionResolver& get_version_resolver() override { return resolver_; }
  DataCatalog& get_catalog() override { return catalog_; }
  const IngestOpener& get_ingest_opener() const override { return ingest_routes_->opener; }
  const IngestCommitter& get_ingest_committer() const override { return ingest_routes_->committer; }

  Result<std::int64_t> resolve_tag(const User& user, const std::string& name,
                                   const std::string& tag) override {
    return resolver_.resolve_tag(name, tag, user);
  }

  Status check_dataset_access(const std::string& name, const User& user) const override {
    return nearcut::check_dataset_access(*catalog_.get_snapshot(), name, user);
  }

  std::shared_ptr<const PlacementMap> get_placement_map() const override {
    return catalog_.get_snapshot()->placement;
  }

  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan,
                                                      ReadContext& context) override {
    return create_replica_reader(
        {node_.self.id, catalog_, caller_, find_local_store(),
         std::bind_front(&StorageService::report_bad_shard, storage_.get())},
        scan, context);
  }

  SegmentStore* find_local_store() override { return storage_ ? &storage_->get_store() : nullptr; }
  bool is_refilling() const override { return storage_ && storage_->is_refilling(); }

  PartialStore* find_partial_store() override { return &partials_; }
  LocalPartialStore& get_local_partial_store() override { return partials_; }

  PeerStatusTable& get_peer_statuses() override { return peer_statuses_; }

  Result<std::string> store_blob(std::string_view bytes) override {
    return blobs_.store_blob(bytes);
  }

  Result<std::string> load_blob(const std::string& blob_id) override {
    return blobs_.load_blob(blob_id);
  }

 private:
  void add_write_routes(NodeContext& node) {
    HttpServer& server = node.http_server;
    const NodeConfig& config = node.config;
    const JobPoller poller(catalog_, node.membership, node.rpc);
    const CatalogCapacity capacity{node.catalog, node.membership};
    add_write_token_routes(server, node.etcd);
    add_synthesis_route(server, catalog_, poller);
    const IngestRoutes& ingest_routes = ingest_routes_.emplace(
        IngestRoutes{node.etcd, catalog_, node.catalog_lease, node.rpc,
                     IngestOpener(catalog_, node.membership, resolver_, blobs_, capacity,
                                  StorageLimits(node), opening_memory_, config.ingest_timeout),
                     IngestCommitter(node.etcd, catalog_, node.catalog_lease, poller)});
    ingest_routes.add_routes(server);
    StepRemovalRoute{ingest_routes, resolver_}.add_route(server);
    const DatasetWriteRoutes dataset_routes{
        node.etcd, node.catalog,
        catalog_,  node.catalog_lease,
        resolver_, {config.version_retention, config.discarded_retention},
        capacity};
    dataset_routes.add_routes(server);
  }

  NodeContext& node_;
  DataCatalog catalog_{node_.etcd, node_.catalog};
  MemoryBudget opening_memory_{"ingest metadata",
                               node_.config.memory_bytes / kOpeningMemoryDivisor};
  PeerStatusTable peer_statuses_;
  HedgedCaller caller_{node_.rpc, peer_statuses_};
  PartialService partials_{node_, catalog_, peer_statuses_};
  BlobService blobs_{node_.rpc, node_.membership, node_.disks,
                     catalog_,  caller_,          node_.memory.read};
  VersionResolver resolver_{node_.catalog, catalog_, node_.catalog_lease, blobs_,
                            node_.config.memory_bytes};
  const ReplicationDependencies replication_{node_.etcd,       node_.catalog,       catalog_,
                                             node_.membership, node_.catalog_lease, node_.rpc};
  std::optional<IngestRoutes> ingest_routes_;
  /// Null on a compute node.
  std::unique_ptr<StorageService> storage_;
  PeriodicTask blob_mirror_;
  RestoreReconciler reconciler_{
      {node_.disks, node_.catalog, catalog_, node_.catalog_lease, resolver_.get_loader()}};
};

}  // namespace

Result<std::unique_ptr<WritableDataService>> create_data_service(NodeContext& context) {
  auto service = std::make_unique<NodeDataService>(context);
  if (context.config.role == NodeRole::storage) {
    NEARCUT_RETURN_IF_ERROR(service->open_storage());
  }
  return service;
}

}  // namespace nearcut
