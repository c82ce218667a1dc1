#include "replica/failure_confirmation.h"

#include <future>

#include "replica/data_messages.h"

namespace nearcut {

std::vector<Result<IncomingMessage>> call_suspected_nodes(Rpc& rpc,
                                                          const std::vector<NodeId>& node_ids,
                                                          MessageType type,
                                                          const std::string& header) {
  std::vector<std::future<Result<IncomingMessage>>> futures;
  for (const NodeId& id : node_ids) {
    const auto promise = std::make_shared<std::promise<Result<IncomingMessage>>>();
    futures.push_back(promise->get_future());
    rpc.call(id, {type, header}, kWriteRequestTimeout, [promise](Result<IncomingMessage> response) {
      promise->set_value(std::move(response));
    });
  }
  std::vector<Result<IncomingMessage>> responses;
  responses.reserve(futures.size());
  for (auto& future : futures) {
    responses.push_back(future.get());
  }
  return responses;
}

}  // namespace nearcut
