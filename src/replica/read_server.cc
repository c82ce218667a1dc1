#include "replica/read_server.h"

#include <algorithm>

#include "replica/data_messages.h"
#include "replica/shard_export.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kMemoryTimeout{20};
/// Smaller replies overtake bulk transfers.
constexpr std::size_t kMaxInteractiveReplyBytes = 64 * kKibibyte;

}  // namespace

ReadServer::ReadServer(NodeContext& node, SegmentStore& store, BadShardHandler report_bad_shard)
    : node_(node),
      store_(store),
      report_bad_shard_(std::move(report_bad_shard)),
      max_active_count_per_peer_(std::clamp<std::size_t>(
          node.memory.read.get_limit_bytes() / 3 / kMaxReadReplyBytes, 1, 16)),
      pool_("read-server", std::max<std::size_t>(4, 2 * node.config.worker_threads)) {
  for (const MessageType type : {kReadChunks, kFetchShards}) {
    node.rpc.set_handler(type, [this](IncomingMessage message, Rpc::Responder respond) {
      const NodeId peer = message.sender;
      queues_[peer].requests.push_back({std::move(message), std::move(respond)});
      dispatch_requests(peer);
    });
  }
}

void ReadServer::dispatch_requests(const NodeId& peer) {
  PeerQueue& queue = queues_[peer];
  while (!queue.requests.empty() && queue.active_count < max_active_count_per_peer_) {
    ++queue.active_count;
    pool_.post([this, request = std::move(queue.requests.front())] { serve_request(request); });
    queue.requests.pop_front();
  }
  if (queue.active_count == 0) {
    queues_.erase(peer);
  }
}

void ReadServer::finish_request(const NodeId& peer) {
  --queues_[peer].active_count;
  dispatch_requests(peer);
}

void ReadServer::serve_request(const Request& request) {
  const NodeId& peer = request.message.sender;
  const auto reservation = std::make_shared<Reservation>();
  Result<RpcResponse> response = build_response(request.message, *reservation);
  if (response) {
    const std::size_t reply_bytes = response->payload.get_bytes().size();
    response->lane = reply_bytes <= kMaxInteractiveReplyBytes ? Lane::interactive : Lane::bulk;
    response->on_sent = [this, peer, reservation](const Status&) {
      reservation->shrink_to(0);
      finish_request(peer);
    };
  } else {
    node_.loop.post([this, peer] { finish_request(peer); });
  }
  request.respond(std::move(response));
}

Result<RpcResponse> ReadServer::build_response(const IncomingMessage& message,
                                               Reservation& reservation) {
  const ByteSpan header = as_byte_span(message.header);
  NEARCUT_ASSIGN_OR_RETURN(
      const std::size_t memory_bytes,
      message.type == kFetchShards ? kShardPieceBytes : get_read_service_memory_bytes(header));
  NEARCUT_ASSIGN_OR_RETURN(reservation,
                           node_.memory.read.reserve_bytes(memory_bytes, kMemoryTimeout));
  if (message.type == kFetchShards) {
    return serve_shard_request(store_, message);
  }
  NEARCUT_ASSIGN_OR_RETURN(Block reply, serve_read_request(store_, header, report_bad_shard_));
  return RpcResponse{.payload = std::move(reply)};
}

}  // namespace nearcut
