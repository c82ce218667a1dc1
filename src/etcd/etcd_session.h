#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "etcd/etcd_client.h"

namespace nearcut {

/// Proves that etcd has not been rolled back since some time. A session is one watch of a key that
/// only this node writes, and a rollback ends it, because it restarts etcd. Thread-safe.
class EtcdSession {
 public:
  /// `etcd` must outlive the session.
  EtcdSession(EtcdClient& etcd, const std::string& node_id)
      : etcd_(etcd), key_("sessions/v1/" + node_id + "/") {}

  /// A session begins only while `is_etcd_reachable`, so that a failed etcd gets no connections.
  void start(std::function<bool()> is_etcd_reachable);
  void stop() { thread_ = {}; }

  /// Returns 0 between sessions.
  [[nodiscard]] std::uint64_t get_id();

  /// Writes to etcd, and returns whether the session `id` delivers that write.
  [[nodiscard]] bool is_alive(std::uint64_t id);

 private:
  void watch_key(const std::stop_token& stop_token, const std::function<bool()>& is_etcd_reachable);

  EtcdClient& etcd_;
  const std::string key_;
  std::mutex mutex_;
  std::uint64_t id_ = 0;
  std::string delivered_value_;
  std::condition_variable value_delivered_;
  std::jthread thread_;
};

}  // namespace nearcut
