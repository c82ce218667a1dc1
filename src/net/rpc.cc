#include "net/rpc.h"

#include <cstring>
#include <map>
#include <optional>

#include "base/hash.h"

namespace nearcut {
namespace {

constexpr MessageType kRequest{Channel::rpc, 0};
constexpr MessageType kResponse{Channel::rpc, 1};
constexpr std::chrono::milliseconds kSilenceCheckInterval{100};

/// Follows the caller's or handler's header. The header of a failed call is the error's message.
struct [[gnu::packed]] Trailer {
  std::uint64_t call_id = 0;
  Channel channel = Channel::rpc;
  std::uint8_t code = 0;
  std::uint8_t is_error = 0;
  ErrorCode error_code = ErrorCode::internal;
};

void append_trailer(const Trailer& trailer, std::string& header) {
  header += as_string_view(std::as_bytes(std::span(&trailer, 1)));
}

std::optional<Trailer> remove_trailer(std::string& header) {
  if (header.size() < sizeof(Trailer)) {
    return std::nullopt;
  }
  Trailer trailer;
  const std::size_t offset = header.size() - sizeof(trailer);
  std::memcpy(&trailer, header.data() + offset, sizeof(trailer));
  header.resize(offset);
  return trailer;
}

tl::unexpected<Error> make_timeout_error(const NodeId& peer, std::chrono::milliseconds timeout) {
  return make_error(ErrorCode::unavailable, "node '{}' did not answer within {} ms", peer,
                    timeout.count());
}

void send_response(Transport& transport, const NodeId& caller, Trailer trailer,
                   Result<RpcResponse> response) {
  if (response && response->header.size() + sizeof(trailer) > kMaxMessageHeaderBytes) {
    response = make_error(ErrorCode::resource_exhausted,
                          "a response header of {} bytes exceeds the limit of {}",
                          response->header.size(), kMaxMessageHeaderBytes);
  }
  if (!response) {
    trailer.is_error = 1;
    trailer.error_code = response.error().code;
    response = RpcResponse{.header = response.error().message};
  }
  append_trailer(trailer, response->header);
  transport.send(
      caller,
      {kResponse, std::move(response->header), std::move(response->payload), response->lane},
      std::move(response->on_sent));
}

}  // namespace

/// Loop thread only.
struct Rpc::State : std::enable_shared_from_this<State> {
  using CallKey = std::pair<NodeId, std::uint64_t>;

  struct PendingCall {
    explicit PendingCall(EventLoop& loop) : timer(loop) {}

    Timer timer;
    ResponseCallback on_response;
  };

  State(EventLoop& event_loop, Transport& node_transport)
      : loop(event_loop), transport(node_transport) {}

  void send_request(const NodeId& peer, OutgoingMessage request, std::chrono::milliseconds timeout,
                    ResponseCallback on_response) {
    const CallKey key(peer, next_call_id++);
    PendingCall& call = pending_calls.try_emplace(key, loop).first->second;
    call.on_response = std::move(on_response);
    if (is_stopped) {
      fail_all_calls();
      return;
    }
    call.timer.run_after(timeout, [this, key, timeout] {
      finish_call(key, make_timeout_error(key.first, timeout));
    });
    append_trailer({key.second, request.type.channel, request.type.code}, request.header);
    request.type = kRequest;
    transport.send(peer, std::move(request), [self = shared_from_this(), key](Status status) {
      if (!status) {
        self->finish_call(key, tl::make_unexpected(std::move(status.error())));
      }
    });
  }

  void finish_call(const CallKey& key, Result<IncomingMessage> response) {
    if (const auto call = pending_calls.extract(key)) {
      call.mapped().on_response(std::move(response));
    }
  }

  void receive_request(IncomingMessage request) {
    const std::optional<Trailer> trailer = remove_trailer(request.header);
    if (!trailer) {
      return;
    }
    request.type = {trailer->channel, trailer->code};
    Responder respond =
        std::bind_front(send_response, std::ref(transport), request.sender, *trailer);
    if (const auto handler = handlers.find(request.type); handler != handlers.end()) {
      handler->second(std::move(request), std::move(respond));
    } else {
      respond(make_error(
          ErrorCode::unavailable, "node '{}' does not serve requests with channel={} code={}",
          transport.get_node_id(), static_cast<int>(request.type.channel), request.type.code));
    }
  }

  void receive_response(IncomingMessage response) {
    const std::optional<Trailer> trailer = remove_trailer(response.header);
    if (!trailer) {
      return;
    }
    const CallKey key(response.sender, std::uint64_t{trailer->call_id});
    response.type = {trailer->channel, trailer->code};
    if (trailer->is_error != 0) {
      finish_call(key, make_error(std::min(trailer->error_code, ErrorCode::internal), "{}",
                                  response.header));
    } else {
      finish_call(key, std::move(response));
    }
  }

  void fail_calls_to(const NodeId& peer) {
    for (auto call = pending_calls.lower_bound({peer, 0});
         call != pending_calls.end() && call->first.first == peer;
         call = pending_calls.lower_bound({peer, 0})) {
      finish_call(call->first,
                  make_error(ErrorCode::unavailable, "lost the connection to node '{}'", peer));
    }
  }

  void fail_all_calls() {
    while (!pending_calls.empty()) {
      finish_call(pending_calls.begin()->first,
                  make_error(ErrorCode::unavailable, "this node is stopping"));
    }
  }

  EventLoop& loop;
  Transport& transport;
  std::map<MessageType, Handler> handlers;
  std::map<CallKey, PendingCall> pending_calls;
  /// The random start keeps a response to an earlier process from matching a call of this one.
  std::uint64_t next_call_id = std::stoull(generate_random_hex(8), nullptr, 16);
  bool is_stopped = false;
};

Rpc::Rpc(EventLoop& loop, Transport& transport) : state_(std::make_shared<State>(loop, transport)) {
  transport.set_handler(kRequest, std::bind_front(&State::receive_request, state_));
  transport.set_handler(kResponse, std::bind_front(&State::receive_response, state_));
  transport.add_connection_lost_handler(std::bind_front(&State::fail_calls_to, state_));
}

Rpc::~Rpc() { stop(); }

void Rpc::set_handler(MessageType type, Handler handler) {
  state_->loop.run_and_wait([&] { state_->handlers[type] = std::move(handler); });
}

void Rpc::call(const NodeId& peer, OutgoingMessage request, std::chrono::milliseconds timeout,
               ResponseCallback on_response) {
  state_->loop.post([state = state_, peer, request = std::move(request), timeout,
                     on_response = std::move(on_response)]() mutable {
    state->send_request(peer, std::move(request), timeout, std::move(on_response));
  });
}

Rpc::PendingResponse Rpc::start_call(const NodeId& peer, OutgoingMessage request,
                                     std::chrono::milliseconds timeout) {
  const auto promise = std::make_shared<std::promise<Result<IncomingMessage>>>();
  auto future = promise->get_future();
  call(peer, std::move(request), timeout,
       [promise](Result<IncomingMessage> response) { promise->set_value(std::move(response)); });
  return future;
}

Result<IncomingMessage> Rpc::wait_for_response(const NodeId& peer, PendingResponse response) const {
  // Counting intervals omits the time for which this process was paused.
  for (auto wait_time = kSilenceCheckInterval;
       check_silence_ && response.wait_for(kSilenceCheckInterval) == std::future_status::timeout;
       wait_time += kSilenceCheckInterval) {
    if (check_silence_(peer, wait_time)) {
      return make_timeout_error(peer, wait_time);
    }
  }
  return response.get();
}

Result<IncomingMessage> Rpc::call_and_wait(const NodeId& peer, OutgoingMessage request,
                                           std::chrono::milliseconds timeout) {
  return wait_for_response(peer, start_call(peer, std::move(request), timeout));
}

std::vector<Result<IncomingMessage>> Rpc::call_all_and_wait(const std::vector<NodeId>& peers,
                                                            MessageType type,
                                                            const std::string& header,
                                                            std::chrono::milliseconds timeout) {
  std::vector<std::pair<NodeId, OutgoingMessage>> requests;
  for (const NodeId& peer : peers) {
    requests.emplace_back(peer, OutgoingMessage{type, header});
  }
  return call_all_and_wait(std::move(requests), timeout);
}

std::vector<Result<IncomingMessage>> Rpc::call_all_and_wait(
    std::vector<std::pair<NodeId, OutgoingMessage>> requests, std::chrono::milliseconds timeout) {
  std::vector<PendingResponse> futures;
  for (auto& [peer, request] : requests) {
    futures.push_back(start_call(peer, std::move(request), timeout));
  }
  std::vector<Result<IncomingMessage>> responses;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    responses.push_back(wait_for_response(requests[index].first, std::move(futures[index])));
  }
  return responses;
}

void Rpc::stop() {
  state_->loop.run_and_wait([this] {
    state_->is_stopped = true;
    state_->handlers.clear();
    state_->fail_all_calls();
  });
}

}  // namespace nearcut
