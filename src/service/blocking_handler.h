#pragma once

#include <functional>

#include "base/thread.h"
#include "net/rpc.h"

namespace nearcut {

using BlockingHandler = std::function<Result<RpcResponse>(const IncomingMessage& request)>;

/// Answers requests of `type` with the result of `handler`, which runs on `pool`.
inline void set_blocking_handler(Rpc& rpc, MessageType type, ThreadPool& pool,
                                 const BlockingHandler& handler) {
  rpc.set_handler(type, [&pool, handler](IncomingMessage request, const Rpc::Responder& respond) {
    pool.post([handler, respond, request = std::move(request)] { respond(handler(request)); });
  });
}

}  // namespace nearcut
