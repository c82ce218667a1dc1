#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/event_loop.h"
#include "net/message.h"
#include "net/transport.h"

namespace nearcut {

struct RpcResponse {
  std::string header;
  Payload payload;
  Lane lane = Lane::automatic;
  /// Optional. It may own the reservation of `payload`.
  Transport::SendCallback on_sent;
};

/// Requests and responses over a Transport. Request types are independent of the types of plain
/// messages. Thread-safe.
class Rpc {
 public:
  /// Sends a response or an error to the caller. Call it at most once, from any thread.
  using Responder = std::function<void(Result<RpcResponse>)>;
  /// Runs on the loop, so it passes blocking work to another thread.
  using Handler = std::function<void(IncomingMessage request, Responder respond)>;
  using ResponseCallback = std::function<void(Result<IncomingMessage>)>;
  using PendingResponse = std::future<Result<IncomingMessage>>;
  /// Returns true if `peer`, whose response is `wait_time` overdue, answers nothing else either.
  using SilenceCheck = std::function<bool(const NodeId& peer, std::chrono::nanoseconds wait_time)>;

  /// Both arguments must outlive the Rpc and its responders.
  Rpc(EventLoop& loop, Transport& transport);
  ~Rpc();

  void set_handler(MessageType type, Handler handler);
  /// The blocking calls poll `check`, and end as if by their timeout when it returns true. Set it
  /// before the first of them.
  void set_silence_check(SilenceCheck check) { check_silence_ = std::move(check); }

  /// Calls `on_response` once, on the loop, with the response or the handler's error. The error is
  /// ErrorCode::unavailable after `timeout` or as soon as the connection is lost; the handler may
  /// or may not have run then. Nothing is retried.
  void call(const NodeId& peer, OutgoingMessage request, std::chrono::milliseconds timeout,
            ResponseCallback on_response);

  /// The blocking form of call(). Not for the loop's thread.
  [[nodiscard]] Result<IncomingMessage> call_and_wait(const NodeId& peer, OutgoingMessage request,
                                                      std::chrono::milliseconds timeout);

  /// The two halves of call_and_wait().
  [[nodiscard]] PendingResponse start_call(const NodeId& peer, OutgoingMessage request,
                                           std::chrono::milliseconds timeout);
  [[nodiscard]] Result<IncomingMessage> wait_for_response(const NodeId& peer,
                                                          PendingResponse response) const;

  /// Calls all `peers` concurrently and returns their results in the same order.
  [[nodiscard]] std::vector<Result<IncomingMessage>> call_all_and_wait(
      const std::vector<NodeId>& peers, MessageType type, const std::string& header,
      std::chrono::milliseconds timeout);

  /// Sends all `requests` concurrently, each to its peer, and returns the results in the same
  /// order.
  [[nodiscard]] std::vector<Result<IncomingMessage>> call_all_and_wait(
      std::vector<std::pair<NodeId, OutgoingMessage>> requests, std::chrono::milliseconds timeout);

  /// Fails the pending calls and all later ones with ErrorCode::unavailable.
  void stop();

 private:
  struct State;

  std::shared_ptr<State> state_;
  SilenceCheck check_silence_;
};

}  // namespace nearcut
