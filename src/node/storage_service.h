#pragma once

#include <memory>

#include "ingest/attempt_jobs.h"
#include "replica/catalog_controller.h"
#include "replica/read_server.h"
#include "replica/replica_maintainer.h"
#include "replica/scrubber.h"

namespace nearcut {

/// The parts of the data service that only a storage node has.
class StorageService final : public Service {
 public:
  [[nodiscard]] static Result<std::unique_ptr<StorageService>> create(DataContext& data);

  [[nodiscard]] Status start() override;
  void stop() override;
  /// A node is ready once it has copied the files that it lacks and that other nodes can supply.
  [[nodiscard]] Status check_ready() const override;
  void describe_status(Json& status) const override;

  [[nodiscard]] SegmentStore& get_store() { return *store_; }
  void report_bad_shard(const ShardDescriptor& shard) { repairer_.request_repair(shard); }

 private:
  StorageService(DataContext& data, Reservation cache_memory, std::unique_ptr<SegmentStore> store);

  void add_metrics();
  void handle_damage();

  DataContext& data_;
  const Reservation cache_memory_;
  const std::unique_ptr<SegmentStore> store_;
  WriteMeter repair_meter_{data_.node.config.repair_bytes_per_second};
  ShardRepairer repairer_{data_, *store_, repair_meter_, [this] { handle_damage(); }};
  Scrubber scrubber_{data_, *store_, repairer_};
  ReplicaMaintainer maintainer_{data_, *store_, repair_meter_, repairer_};
  CatalogController controller_{data_};
  AttemptJobs attempt_jobs_{data_.node.loop, data_.node.rpc, data_.catalog, data_.resolver};
  ReadServer read_server_;
  ThreadPool listing_pool_{"segment-list", 2};
};

}  // namespace nearcut
