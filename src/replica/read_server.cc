#include "replica/read_server.h"

#include <algorithm>

#include "replica/data_messages.h"
#include "replica/shard_export.h"
#include "storage/binary_encoding.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kMemoryTimeout{20};
/// Smaller replies overtake bulk transfers.
constexpr std::size_t kMaxInteractiveReplyBytes = 64 * kKibibyte;
constexpr std::size_t kEncodedClientBytes = 5;

/// Removes what encode_read_header() has appended.
DiskClient take_disk_client(IncomingMessage& message) {
  if (message.type == kFetchShards || message.header.size() < kEncodedClientBytes) {
    return {IoClass::background};
  }
  BinaryDecoder decoder(as_byte_span(message.header).last(kEncodedClientBytes));
  const DiskClient client{static_cast<IoClass>(decoder.read_number<std::uint8_t>() % kIoClassCount),
                          decoder.read_number<std::uint32_t>()};
  message.header.resize(message.header.size() - kEncodedClientBytes);
  return client;
}

bool yields_to_queries(const IncomingMessage& message) {
  return message.type == kFetchShards &&
         parse_header<ShardRequest>(message).map(&ShardRequest::yields_to_queries).value_or(false);
}

}  // namespace

std::string encode_read_header(ByteSpan request) {
  const DiskClient client = get_thread_disk_client();
  BinaryEncoder encoder;
  encoder.write_number<std::uint8_t>(static_cast<std::uint8_t>(client.io_class));
  encoder.write_number<std::uint32_t>(client.user_id);
  return std::string(as_string_view(request)) + encoder.take_bytes();
}

ReadServer::ReadServer(NodeContext& node, SegmentStore& store, BadShardHandler report_bad_shard)
    : node_(node),
      store_(store),
      report_bad_shard_(std::move(report_bad_shard)),
      max_active_count_per_peer_(std::clamp<std::size_t>(
          node.memory.read.get_limit_bytes() / 3 / kMaxReadReplyBytes, 1, 16)) {
  while (pools_.size() < kIoClassCount) {
    pools_.emplace_back("read-server", std::max<std::size_t>(4, 2 * node.config.worker_threads) +
                                           2 * (store.get_disks().get_disks().size() - 1));
  }
  for (const MessageType type : {kReadChunks, kFetchShards}) {
    node.rpc.set_handler(type, std::bind_front(&ReadServer::accept_request, this));
  }
}

void ReadServer::stop() {
  stop_source_.request_stop();
  pacing_thread_.stop();
  std::ranges::for_each(pools_, &ThreadPool::stop);
}

void ReadServer::accept_request(IncomingMessage message, Rpc::Responder respond) {
  BackgroundPacer& pacer = node_.background_pacer;
  const DiskClient client = take_disk_client(message);
  Request request{std::move(message), std::move(respond), client,
                  client.io_class == IoClass::bulk ? pacer.begin_query_work() : nullptr};
  const auto now = BackgroundPacer::Clock::now();
  const auto start_time =
      yields_to_queries(request.message) ? pacer.schedule_transfer(kShardPieceBytes, now) : now;
  if (start_time == now) {
    enqueue_request(std::move(request));
    return;
  }
  pacing_thread_.post([this, start_time, request = std::move(request)]() mutable {
    node_.background_pacer.wait_for_turn(start_time, stop_source_.get_token());
    node_.loop.post(
        [this, request = std::move(request)]() mutable { enqueue_request(std::move(request)); });
  });
}

void ReadServer::enqueue_request(Request request) {
  const QueueKey key(request.message.sender, request.client.io_class);
  queues_[key].requests.push_back(std::move(request));
  dispatch_requests(key);
}

void ReadServer::dispatch_requests(const QueueKey& key) {
  PeerQueue& queue = queues_[key];
  const std::size_t max_active_count = key.second == IoClass::bulk
                                           ? max_active_count_per_peer_
                                           : divide_rounding_up(max_active_count_per_peer_, 4);
  while (!queue.requests.empty() && queue.active_count < max_active_count) {
    ++queue.active_count;
    pools_[static_cast<std::size_t>(key.second)].post(
        [this, request = std::move(queue.requests.front())] { serve_request(request); });
    queue.requests.pop_front();
  }
  if (queue.active_count == 0) {
    queues_.erase(key);
  }
}

void ReadServer::finish_request(const QueueKey& key) {
  --queues_[key].active_count;
  dispatch_requests(key);
}

void ReadServer::serve_request(const Request& request) {
  const QueueKey key(request.message.sender, request.client.io_class);
  const auto reservation = std::make_shared<Reservation>();
  Result<RpcResponse> response = build_response(request.message, *reservation);
  if (response) {
    const std::size_t reply_bytes = response->payload.get_bytes().size();
    response->lane = reply_bytes <= kMaxInteractiveReplyBytes ? Lane::interactive : Lane::bulk;
    response->on_sent = [this, key, reservation, query_work = request.query_work](const Status&) {
      reservation->shrink_to(0);
      finish_request(key);
    };
  } else {
    node_.loop.post([this, key] { finish_request(key); });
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
    return serve_shard_request(store_, message, [this](const ShardKey& key) {
      report_bad_shard_({.key = key}, Error{ErrorCode::data_loss});
    });
  }
  NEARCUT_ASSIGN_OR_RETURN(Block reply, serve_read_request(store_, header, report_bad_shard_));
  return RpcResponse{.payload = std::move(reply)};
}

}  // namespace nearcut
