#pragma once

#include <memory>

#include "ingest/attempt_jobs.h"
#include "ingest/cell_receiver.h"
#include "ingest/upload_repair.h"
#include "replica/catalog_controller.h"
#include "replica/read_server.h"
#include "replica/replica_auditor.h"
#include "replica/replica_maintainer.h"
#include "replica/scrubber.h"
#include "replica/shard_upgrader.h"
#include "replica/version_resolver.h"
#include "service/context.h"

namespace nearcut {

/// The parts of the data service that only a storage node has.
class StorageService final : public Service {
 public:
  [[nodiscard]] static Result<std::unique_ptr<StorageService>> create(NodeContext& node,
                                                                      DataCatalog& catalog,
                                                                      BlobService& blobs,
                                                                      VersionResolver& resolver,
                                                                      HedgedCaller& caller);

  [[nodiscard]] Status start() override;
  void stop() override;
  /// A node is ready while it has a healthy disk and has copied the files that it lacks and that
  /// other nodes can supply.
  [[nodiscard]] Status check_ready() const override;
  [[nodiscard]] bool is_refilling() const { return maintainer_.is_refilling(); }
  void describe_status(Json& status) const override;

  [[nodiscard]] SegmentStore& get_store() { return *store_; }
  void report_bad_shard(const ShardDescriptor& shard, const Error& error);

 private:
  StorageService(NodeContext& node, DataCatalog& catalog, BlobService& blobs,
                 VersionResolver& resolver, HedgedCaller& caller, Reservation cache_memory,
                 std::unique_ptr<SegmentStore> store);

  void add_metrics();
  void handle_defect(ShardDefect defect);
  /// Returns an error unless this process is, or soon becomes, the registered one of its node id.
  [[nodiscard]] Status wait_for_registration(const std::stop_token& stop_token) const;

  NodeContext& node_;
  DataCatalog& catalog_;
  BlobService& blobs_;
  VersionResolver& resolver_;
  const Reservation cache_memory_;
  const std::unique_ptr<SegmentStore> store_;
  WriteMeter repair_meter_{node_.config.repair_bytes_per_second, &node_.background_pacer};
  const ShardCopier::Dependencies copying_{node_.self.id,       node_.rpc, catalog_,
                                           node_.memory.ingest, *store_,   node_.memory.read};
  const VersionLoader load_version_ = resolver_.get_loader();
  ShardRepairer repairer_{copying_,
                          node_.membership,
                          load_version_,
                          repair_meter_,
                          std::bind_front(&StorageService::handle_defect, this),
                          [this](const PlacementMap& map, std::size_t group_index) {
                            return maintainer_.is_group_complete(map, group_index);
                          }};
  Scrubber scrubber_{{node_.config, catalog_, load_version_, blobs_, *store_, repairer_,
                      [this] { maintainer_.request_full_check(); }}};
  ShardUpgrader upgrader_{{copying_, load_version_, repair_meter_.bytes, repairer_}};
  const ReplicaMaintainer::UploadCopier copy_uploads_ =
      std::bind_front(copy_missed_uploads, copying_, std::ref(blobs_), std::ref(resolver_),
                      std::ref(repair_meter_));
  ReplicaMaintainer maintainer_{{node_.config, node_.self.incarnation, node_.etcd, node_.catalog,
                                 node_.membership, load_version_, blobs_, copying_, repair_meter_,
                                 repairer_, node_.catalog_lease,
                                 [this] { scrubber_.request_pass(); }, copy_uploads_}};
  ReplicaAuditor auditor_{{node_.self.id, catalog_, load_version_, blobs_.get_local_store(),
                           *store_, repairer_, maintainer_, copy_uploads_}};
  CatalogController controller_{{node_.config, node_.etcd, node_.catalog, catalog_,
                                 node_.membership, load_version_, node_.rpc}};
  AttemptJobs attempt_jobs_{node_.loop, node_.rpc, catalog_, resolver_, node_.disks};
  CellReceiver cell_receiver_{
      node_.rpc, catalog_, resolver_, *store_, node_.memory.ingest, node_.config.worker_threads};
  ReadServer read_server_;
  ThreadPool listing_pool_{"segment-list", 2};
};

}  // namespace nearcut
