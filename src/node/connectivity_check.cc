#include "node/connectivity_check.h"

#include <thread>

namespace nearcut {
namespace {

constexpr MessageType kPing{Channel::node, 20};
constexpr std::size_t kPingedMemberCount = 4;
constexpr std::chrono::milliseconds kMaxMessageAge{25};
constexpr std::chrono::milliseconds kPollInterval{1};
constexpr std::chrono::milliseconds kTimeout{250};

}  // namespace

ConnectivityCheck::ConnectivityCheck(NodeContext& context) : context_(context) {
  context.rpc.set_handler(
      kPing, [](const IncomingMessage&, const Rpc::Responder& respond) { respond(RpcResponse{}); });
}

Status ConnectivityCheck::wait_for_peer() {
  const auto members = context_.membership.get_members();
  const Clock::time_point start_time = Clock::now();
  while (members->size() > 1 &&
         context_.transport.get_statistics().receive_time < start_time - kMaxMessageAge) {
    if (Clock::now() - start_time > kTimeout) {
      return make_error(ErrorCode::unavailable, "no other node has answered within {} ms",
                        kTimeout.count());
    }
    ping_peers(*members);
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

void ConnectivityCheck::ping_peers(const std::vector<Member>& members) {
  Clock::time_point ping_time = ping_time_;
  const Clock::time_point now = Clock::now();
  if (now - ping_time < kMaxMessageAge || !ping_time_.compare_exchange_strong(ping_time, now)) {
    return;
  }
  for (std::size_t count = 0; count < kPingedMemberCount; ++count) {
    context_.rpc.call(members[next_member_index_++ % members.size()].id, {.type = kPing}, kTimeout,
                      [](const Result<IncomingMessage>&) {});
  }
}

}  // namespace nearcut
