#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include "base/periodic_task.h"
#include "base/thread.h"
#include "job/usage.pb.h"
#include "service/context.h"

namespace nearcut {

struct ClusterUsage {
  /// Keyed by the name of a user or of a dataset.
  std::map<std::string, UsageRow> rows;
  /// The usage of these is included only as far as etcd has it.
  std::vector<NodeId> unreachable_gateway_ids;
};

/// Adds up what the jobs of a gateway use. The totals only grow, and go to the gateway's disks each
/// second and to etcd every ten minutes, so a copy that is repeated or outdated changes no sum.
/// Thread-safe.
class UsageMeter {
 public:
  explicit UsageMeter(NodeContext& node);

  void start();
  /// Saves the totals. Later ones are lost.
  void stop();

  /// Does no I/O.
  void add_usage(const UsageRow& usage);

  /// Asks etcd and all gateways. Blocks.
  [[nodiscard]] Result<ClusterUsage> collect_usage(const UsageSelection& selection);

 private:
  struct Ledger {
    std::uint64_t update_count = 0;
    std::uint64_t published_count = 0;
    /// Keyed by user, user id and dataset.
    std::map<std::tuple<std::string, std::string, std::string>, UsageRow> rows;
  };

  void load_ledgers();
  [[nodiscard]] UsageLedgerList copy_ledgers();
  /// Writes the ledgers to the disks if they have changed.
  [[nodiscard]] Status save_ledgers();
  /// Copies the changed ledgers to etcd, and drops those that cannot change again.
  [[nodiscard]] Status publish_ledgers();
  [[nodiscard]] Result<RpcResponse> serve_ledgers(const IncomingMessage& request);
  [[nodiscard]] std::string get_current_ledger_id() const;

  NodeContext& node_;
  const std::string process_id_;
  /// Orders the writes to the disks. It is taken before `mutex_`.
  std::mutex file_mutex_;
  std::mutex mutex_;
  std::map<std::string, Ledger> ledgers_;
  bool has_unsaved_changes_ = false;
  ThreadPool serving_thread_{"usage", 1};
  PeriodicTask saver_;
  PeriodicTask publisher_;
};

}  // namespace nearcut
