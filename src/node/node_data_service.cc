#include "node/node_data_service.h"

#include "base/periodic_task.h"
#include "gateway/data_routes.h"
#include "gateway/dataset_write_routes.h"
#include "ingest/ingest_routes.h"
#include "ingest/segment_synthesis.h"
#include "node/storage_service.h"
#include "replica/replica_reader.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kBlobMirrorInterval{60};

class NodeDataService final : public DataService {
 public:
  explicit NodeDataService(NodeContext& node) : data_(node) {
    add_write_routes(node);
    add_dataset_routes(node.http_server, data_.catalog, node.catalog_lease, data_.resolver);
    add_replication_routes(data_);
    node.metrics.add_counter("nearcut_hedged_reads_total",
                             "Remote reads repeated on another replica because of a late reply",
                             [this] { return data_.caller.get_hedge_count(); });
  }

  Status open_storage() {
    NEARCUT_ASSIGN_OR_RETURN(storage_, StorageService::create(data_));
    return {};
  }

  Status start() override {
    if (storage_) {
      return storage_->start();
    }
    data_.node.catalog.subscribe(std::string(kDataPrefix), [this] { blob_mirror_.request_run(); });
    blob_mirror_.start("blob-mirror", kBlobMirrorInterval,
                       [this](const std::stop_token&) { return data_.blobs.mirror_blobs(); });
    return {};
  }

  void stop() override {
    if (storage_) {
      storage_->stop();
    }
    blob_mirror_.stop();
    data_.blobs.stop();
  }

  Status check_ready() const override { return storage_ ? storage_->check_ready() : Status{}; }

  void describe_status(Json& status) const override {
    if (storage_) {
      storage_->describe_status(status);
    }
  }

  void describe_cluster_status(Json& cluster) override { add_replication_status(data_, cluster); }

  Result<std::shared_ptr<const Dataset>> resolve_dataset(
      const std::string& name, std::optional<std::int64_t> version) override {
    NEARCUT_ASSIGN_OR_RETURN(const VersionRecord record,
                             data_.resolver.find_version(name, version));
    return data_.resolver.load_version(record);
  }

  Status check_dataset_access(const std::string& name, const User& user) const override {
    return nearcut::check_dataset_access(*data_.catalog.get_snapshot(), name, user);
  }

  std::shared_ptr<const PlacementMap> get_placement_map() const override {
    return data_.catalog.get_snapshot()->placement;
  }

  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan,
                                                      ReadContext& context) override {
    return create_replica_reader(
        {data_.node.self.id, data_.catalog, data_.caller,
         storage_ ? &storage_->get_store() : nullptr,
         std::bind_front(&StorageService::report_bad_shard, storage_.get())},
        scan, context);
  }

  Result<std::string> store_blob(std::string_view bytes) override {
    return data_.blobs.store_blob(bytes);
  }

  Result<std::string> load_blob(const std::string& blob_id) override {
    return data_.blobs.load_blob(blob_id);
  }

 private:
  void add_write_routes(NodeContext& node) {
    HttpServer& server = node.http_server;
    const NodeConfig& config = node.config;
    const JobPoller poller(data_.catalog, node.membership, node.rpc);
    add_write_token_routes(server, node.etcd);
    add_synthesis_route(server, data_.catalog, poller);
    const IngestRoutes ingest_routes{node.etcd, data_.catalog, node.rpc,
                                     IngestOpener(data_.catalog, node.membership, data_.resolver,
                                                  data_.blobs, config.ingest_timeout),
                                     IngestCommitter(data_.catalog, node.catalog_lease, poller)};
    ingest_routes.add_routes(server);
    const DatasetWriteRoutes dataset_routes{
        node.etcd,          node.catalog,   data_.catalog,
        node.catalog_lease, data_.resolver, {config.version_retention, config.discarded_retention}};
    dataset_routes.add_routes(server);
  }

  DataContext data_;
  /// Null on a compute node.
  std::unique_ptr<StorageService> storage_;
  PeriodicTask blob_mirror_;
};

}  // namespace

Result<std::unique_ptr<DataService>> create_data_service(NodeContext& context) {
  auto service = std::make_unique<NodeDataService>(context);
  if (context.config.role == NodeRole::storage) {
    NEARCUT_RETURN_IF_ERROR(service->open_storage());
  }
  return service;
}

}  // namespace nearcut
