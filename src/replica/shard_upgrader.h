#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "base/periodic_task.h"
#include "replica/data_messages.h"
#include "replica/shard_repairer.h"

namespace nearcut {

/// Replaces this node's shards of older formats by shards of the current one, for the datasets of
/// `nearcut dataset rewrite`. A shard keeps its key and its values, so neither the catalog nor the
/// other replica takes part. A rewrite continues after a restart. Thread-safe.
class ShardUpgrader {
 public:
  struct Dependencies {
    const ShardCopier::Dependencies& copying;
    VersionLoader load_version;
    /// Paces the reads together with those of repairs.
    ReadMeter& meter;
    ShardRepairer& repairer;
  };

  explicit ShardUpgrader(Dependencies dependencies);

  void start();
  void stop() { task_.stop(); }

  /// Answers kRewriteShards. Blocks on the disks.
  [[nodiscard]] Result<RpcResponse> serve_request(const IncomingMessage& message);

 private:
  class Pass;

  [[nodiscard]] Status upgrade_datasets(const std::stop_token& stop_token);
  [[nodiscard]] bool is_running(const std::string& uuid) const;
  /// Records the uuids of the running rewrites on the disks.
  [[nodiscard]] Status save_uuids();

  const Dependencies node_;
  /// Orders the writes of the file. It precedes `mutex_`.
  std::mutex file_mutex_;
  mutable std::mutex mutex_;
  /// By dataset uuid.
  std::map<std::string, RewriteResponse> rewrites_;
  PeriodicTask task_;
};

}  // namespace nearcut
