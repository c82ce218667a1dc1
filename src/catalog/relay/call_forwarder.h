#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/thread.h"
#include "catalog/relay/relay.pb.h"
#include "etcd/etcd_client.h"
#include "net/rpc.h"

namespace nearcut {

/// Makes the etcd calls of a relay's followers, a few at a time, so that a slow etcd lengthens the
/// queue here and not its own. Equal reads share one call that begins after they have arrived, and
/// a call whose follower has given up is dropped. Thread-safe.
class CallForwarder {
 public:
  explicit CallForwarder(EtcdOptions options) : etcd_(std::move(options)) {}

  /// Never blocks.
  void add_call(ForwardedCall call, Rpc::Responder respond);
  void stop();

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::size_t kThreadCount = 4;

  struct WaitingCalls {
    std::vector<Rpc::Responder> responders;
    Clock::time_point deadline;
  };

  void run_calls(const std::string& key, const ForwardedCall& call);

  EtcdClient etcd_;
  std::mutex mutex_;
  /// Has an element for each key that is queued or running.
  std::map<std::string, WaitingCalls> calls_;
  std::uint64_t write_count_ = 0;
  ThreadPool pool_{"relay-calls", kThreadCount};
};

}  // namespace nearcut
