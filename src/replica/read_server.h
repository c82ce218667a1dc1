#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/background_pacer.h"
#include "base/thread.h"
#include "scan/read_service.h"
#include "service/context.h"
#include "storage/segment_store.h"

namespace nearcut {

/// Returns the header of a kReadChunks message: `request`, and the calling thread's DiskClient.
[[nodiscard]] std::string encode_read_header(ByteSpan request);

/// Serves chunks and whole shards to other nodes, on its own threads and from the read pool, so
/// that a read never waits for a task.
///
/// A reply holds its memory until it is sent. Each peer may therefore have only a few requests in
/// service, or a paused peer would take the whole pool.
class ReadServer {
 public:
  ReadServer(NodeContext& node, SegmentStore& store, BadShardHandler report_bad_shard);

  void stop();

 private:
  struct Request {
    IncomingMessage message;
    Rpc::Responder respond;
    DiskClient client;
    BackgroundPacer::QueryWork query_work;
  };

  using QueueKey = std::pair<NodeId, IoClass>;

  struct PeerQueue {
    std::deque<Request> requests;
    std::size_t active_count = 0;
  };

  /// These and `queues_` belong to the event loop.
  void accept_request(IncomingMessage message, Rpc::Responder respond);
  void enqueue_request(Request request);
  void dispatch_requests(const QueueKey& key);
  void finish_request(const QueueKey& key);

  void serve_request(const Request& request);
  [[nodiscard]] Result<RpcResponse> build_response(const IncomingMessage& message,
                                                   Reservation& reservation);

  NodeContext& node_;
  SegmentStore& store_;
  const BadShardHandler report_bad_shard_;
  const std::size_t max_active_count_per_peer_;
  std::map<QueueKey, PeerQueue> queues_;
  /// Indexed by IoClass, so that no request waits for a thread of a lower class.
  std::deque<ThreadPool> pools_;
  std::stop_source stop_source_;
  /// Holds the requests of repairs, in the order of their start times, without their memory.
  ThreadPool pacing_thread_{"repair-pacing", 1};
};

}  // namespace nearcut
