#pragma once

#include <functional>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/thread.h"
#include "catalog/records/data_catalog.h"
#include "replica/blob_responses.h"
#include "replica/blob_store.h"
#include "replica/hedged_caller.h"
#include "service/context.h"

namespace nearcut {

/// Reads and writes the cluster's content-addressed blobs, and serves those of this node.
/// Thread-safe.
class BlobService {
 public:
  BlobService(Rpc& rpc, const Membership& membership, const DiskSet& disks, DataCatalog& catalog,
              HedgedCaller& caller, MemoryBudget& response_memory);

  /// `handler` gets the id of each blob that a read finds absent or corrupt on this node. It must
  /// be set before the node serves requests.
  void set_bad_blob_handler(std::function<void(const std::string&)> handler) {
    on_bad_blob_ = std::move(handler);
  }

  /// See DataService::store_blob() and DataService::load_blob().
  [[nodiscard]] Result<std::string> store_blob(std::string_view bytes);
  [[nodiscard]] Result<std::string> load_blob(const std::string& blob_id);

  /// Writes each blob to its replicas, and returns those of them that were unreachable. After
  /// success, each blob is durable on at least one node.
  [[nodiscard]] Result<std::set<NodeId>> send_blobs(const PlacementMap& map,
                                                    const std::vector<std::string_view>& blobs);

  /// Copies the blobs that are not intact on this node. If some cannot be read, it copies the
  /// others and returns the last error.
  [[nodiscard]] Status replicate_blobs(const std::set<std::string>& blob_ids);

  /// Makes the local store a copy of all committed blobs. Gateways keep one, so that planning does
  /// not depend on any pair of storage nodes.
  [[nodiscard]] Status mirror_blobs(bool should_delete_unused);

  [[nodiscard]] BlobStore& get_local_store() { return store_; }

  void stop() {
    write_pool_.stop();
    pool_.stop();
  }

 private:
  struct PendingWrite {
    IncomingMessage request;
    Rpc::Responder respond;
  };

  /// Stores all pending blobs with shared syncs, and answers their requests.
  void write_pending_blobs();
  [[nodiscard]] Result<std::string> read_local_blob(const std::string& blob_id);

  /// Asks the holders, every other live storage node unless a holder is slow, and then the
  /// gateways. Returns ErrorCode::data_loss if none has an intact copy, and all those storage
  /// nodes, including all `holders`, have answered.
  [[nodiscard]] Result<IncomingMessage> search_blob(const std::vector<NodeId>& holders,
                                                    const std::string& blob_id);

  Rpc& rpc_;
  const Membership& membership_;
  DataCatalog& catalog_;
  HedgedCaller& caller_;
  BlobStore store_;
  BlobResponses responses_;
  std::function<void(const std::string&)> on_bad_blob_;
  std::mutex mutex_;
  std::vector<PendingWrite> pending_writes_;
  /// Has one thread, so that the requests that arrive during a write form one batch.
  ThreadPool write_pool_{"blob-write", 1};
  ThreadPool pool_{"blobs", 4};
};

}  // namespace nearcut
