#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/periodic_task.h"
#include "ingest/ingest_attempt.h"
#include "storage/segment_store.h"

namespace nearcut {

/// A storage node's part in writing a job's result. It logs the frames that gateways send, in any
/// order and any number of times, and writes each shard as soon as it has all its cells. The
/// result's tiling and the dataset's segments are therefore independent, and gateways keep no
/// state. Thread-safe.
class CellReceiver {
 public:
  /// Answers kWriteCells and kListCells. The references must outlive the receiver.
  CellReceiver(Rpc& rpc, DataCatalog& catalog, VersionResolver& resolver, SegmentStore& store,
               MemoryBudget& memory, std::int64_t thread_count);

  void start();
  void stop();

 private:
  class AttemptCells;

  [[nodiscard]] Result<std::shared_ptr<AttemptCells>> load_attempt(const IncomingMessage& request);
  [[nodiscard]] Result<RpcResponse> write_cells(const IncomingMessage& request);
  [[nodiscard]] Result<RpcResponse> list_cells(const IncomingMessage& request);
  void start_assembly(const std::shared_ptr<AttemptCells>& cells);
  [[nodiscard]] Status remove_ended_attempts();

  DataCatalog& catalog_;
  VersionResolver& resolver_;
  SegmentStore& store_;
  MemoryBudget& memory_;
  const std::int64_t thread_count_;
  std::mutex mutex_;
  /// Keyed by generation.
  std::map<std::string, std::shared_ptr<AttemptCells>> attempts_;
  /// The epoch of the disks when `remove_ended_attempts()` last left no file on them.
  std::optional<std::uint64_t> clean_disk_epoch_;
  std::stop_source stop_source_;
  PeriodicTask cleaner_;
  ThreadPool logging_pool_{"cell-log", 2};
  ThreadPool listing_pool_{"cell-list", 2};
  ThreadPool assembly_pool_;
};

}  // namespace nearcut
