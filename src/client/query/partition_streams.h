#pragma once

#include <atomic>

#include "base/thread.h"
#include "client/query/connection_log.h"
#include "client/query/partition_table.h"

namespace nearcut {

/// Receives the partitions of a job, with one thread for each connection. The methods require the
/// mutex of the context, unless they state otherwise.
class PartitionStreams {
 public:
  /// The cursor of `context` has partitions. The arguments must outlive the object.
  PartitionStreams(StreamContext& context, ConnectionLog& log, std::size_t first_gateway_index);

  /// Connections are opened only while the job has its slot.
  void handle_slot_acquired(std::size_t gateway_index);
  void handle_slot_lost();
  void handle_tick();

  /// Returns true if the connection that holds the job's slot should end: after an error, if the
  /// gateways do not know of that slot, or if it has not confirmed the job's completion in time.
  /// Thread-safe.
  [[nodiscard]] bool should_release_slot() const { return Clock::now() >= release_time_.load(); }

  /// Returns nothing while partitions are missing and may still arrive.
  [[nodiscard]] const std::optional<Status>& get_outcome() const { return outcome_; }
  [[nodiscard]] double get_completed_fraction() const { return table_.get_completed_fraction(); }
  [[nodiscard]] std::int64_t get_max_connection_count() const { return max_connection_count_; }

  /// Must be called without the mutex, before the object is destroyed.
  void close_connections();

 private:
  using Clock = std::chrono::steady_clock;

  struct PartitionState {
    ReconnectPolicy policy;
    /// The consecutive requests that delivered no buffer.
    int failure_count = 0;
  };

  void open_connections();
  /// Runs on a connection's thread, and locks the mutex itself.
  void receive_partition(PartitionTable::Assignment assignment);
  /// Returns the delay before the partition is requested again.
  [[nodiscard]] std::chrono::milliseconds record_failure(PartitionTable::Assignment assignment,
                                                         RequestFailure failure,
                                                         const Error& error);
  void report_completion(std::unique_lock<std::mutex>& lock);
  void fail_job(Error error);

  StreamContext& context_;
  ConnectionLog& log_;
  PartitionTable table_;
  std::vector<PartitionState> partitions_;
  std::optional<std::size_t> slot_gateway_index_;
  std::optional<Status> outcome_;
  std::int64_t max_connection_count_ = 0;
  std::atomic<Clock::time_point> release_time_ = Clock::time_point::max();
  std::atomic<bool> is_closed_ = false;
  /// A thread that ends its connection opens the next one, so it needs a successor.
  ThreadPool threads_{"partition", 2 * kMaxConnectionCount};
};

}  // namespace nearcut
