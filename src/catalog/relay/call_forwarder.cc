#include "catalog/relay/call_forwarder.h"

#include <nlohmann/json.hpp>

namespace nearcut {
namespace {

using std::chrono::milliseconds;

Result<std::shared_ptr<const Block>> call_etcd(EtcdClient& etcd, const ForwardedCall& call,
                                               milliseconds timeout) {
  if (timeout <= milliseconds(0)) {
    return make_error(ErrorCode::unavailable, "earlier requests of the relay were still waiting");
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json request, parse_json(call.request(), "the forwarded request"));
  NEARCUT_ASSIGN_OR_RETURN(const Json response, etcd.call_method(call.method(), request, timeout));
  return std::make_shared<const Block>(copy_to_block(as_byte_span(format_json(response))));
}

}  // namespace

void CallForwarder::add_call(ForwardedCall call, Rpc::Responder respond) {
  const std::lock_guard lock(mutex_);
  std::string key = call.method() == "kv/range" ? call.request() : std::to_string(++write_count_);
  const auto [position, is_new] = calls_.try_emplace(key);
  WaitingCalls& waiting = position->second;
  waiting.responders.push_back(std::move(respond));
  waiting.deadline =
      std::max(waiting.deadline, Clock::now() + milliseconds(call.timeout_milliseconds()));
  if (is_new) {
    pool_.post([this, key = std::move(key), call = std::move(call)] { run_calls(key, call); });
  }
}

void CallForwarder::stop() {
  etcd_.stop();
  pool_.stop();
}

void CallForwarder::run_calls(const std::string& key, const ForwardedCall& call) {
  std::unique_lock lock(mutex_);
  const WaitingCalls waiting = std::exchange(calls_.at(key), {});
  lock.unlock();
  const auto response =
      call_etcd(etcd_, call, std::chrono::ceil<milliseconds>(waiting.deadline - Clock::now()));
  for (const Rpc::Responder& respond : waiting.responders) {
    respond(response.map([](const std::shared_ptr<const Block>& block) {
      return RpcResponse{.payload = block, .lane = Lane::interactive};
    }));
  }
  lock.lock();
  if (calls_.at(key).responders.empty()) {
    calls_.erase(key);
  } else {
    pool_.post([this, key, call] { run_calls(key, call); });
  }
}

}  // namespace nearcut
