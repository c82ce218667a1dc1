#pragma once

#include "cluster_simulation/etcd_store.h"
#include "net/socket.h"

namespace nearcut::cluster_simulation {

/// Serves an EtcdStore over HTTP. One endpoint stands for all members, and the state outlives the
/// server's process.
class EtcdServer {
 public:
  /// The main function of the process.
  [[nodiscard]] Status serve_clients(const Address& address);

  void revoke_all_leases();

  EtcdStore store;
  /// While it is positive, every request fails as it does without a leader.
  int quorum_loss_count = 0;

 private:
  [[nodiscard]] Status serve_connection(Socket& socket);
  [[nodiscard]] Status serve_call(Socket& socket, const std::string& method, const Json& request);
  [[nodiscard]] Status serve_watch(Socket& socket, const Json& watch);
  void notify_watchers();

  std::int64_t notified_revision_ = 0;
};

}  // namespace nearcut::cluster_simulation
