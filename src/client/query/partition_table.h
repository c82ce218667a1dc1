#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "result/cursor.h"

namespace nearcut {

/// Decides how many connections a partitioned job has, and which partition each requests from which
/// gateway (docs/internals/result-stream.md). Has no I/O and no clock; not thread-safe.
class PartitionTable {
 public:
  using Time = std::chrono::steady_clock::time_point;
  using Seconds = std::chrono::duration<double>;

  static constexpr std::int64_t kMaxAutomaticConnectionCount = 32;

  struct Assignment {
    std::int64_t partition_index = 0;
    std::size_t gateway_index = 0;

    bool operator==(const Assignment&) const = default;
  };

  enum class Ending : std::uint8_t {
    completed,
    /// The gateway has no free slot.
    refused,
    /// The connection failed or was slow.
    failed,
  };

  /// `cursor` has partitions, must outlive the table, and advances as buffers arrive.
  /// `connection_count` is that of QueryRequest. Among equal gateways, `first_gateway_index` and
  /// those after it are preferred.
  PartitionTable(const Cursor& cursor, std::uint64_t result_bytes, std::int64_t connection_count,
                 std::size_t gateway_count, std::size_t first_gateway_index);

  /// Returns nothing if no further connection should be opened now.
  [[nodiscard]] std::optional<Assignment> start_connection(Time now);
  void record_fraction(std::int64_t partition_index, double completed_fraction);
  /// `blocked_duration` is the time in which the connection waited for the client itself.
  void record_buffer(std::int64_t partition_index, std::uint64_t value_bytes,
                     std::uint64_t transferred_bytes, Seconds blocked_duration);
  void end_connection(std::int64_t partition_index, Ending ending, Time now);

  /// Adapts the number of connections, and finds slow ones. Call it a few times per second.
  void handle_tick(Time now);
  /// Returns true if the partition would end sooner on a new connection.
  [[nodiscard]] bool should_move(std::int64_t partition_index) const;

  [[nodiscard]] double get_completed_fraction() const;
  [[nodiscard]] std::int64_t get_connection_count() const { return connection_count_; }
  [[nodiscard]] bool is_complete() const { return unfinished_count_ == 0; }

 private:
  struct Completions {
    std::int64_t count = 0;
    Seconds total_duration{};

    void add_duration(Seconds duration) {
      ++count;
      total_duration += duration;
    }
  };

  struct Transfer {
    std::size_t gateway_index = 0;
    Time start_time;
    double value_bytes = 0;
    double transferred_bytes = 0;
    Seconds blocked_duration{};
    /// Of the connections that did not start before this one.
    Completions later_completions;
    bool should_move = false;
  };

  struct Partition {
    double completed_fraction = 0;
    bool is_complete = false;
    int move_count = 0;
    std::optional<Transfer> transfer;
  };

  struct GatewayState {
    std::int64_t connection_count = 0;
    Time avoided_until;
    bool has_refused = false;
  };

  /// The totals of the job, or their rates.
  struct Totals {
    double completed_fraction = 0;
    double value_bytes = 0;
    double transferred_bytes = 0;
    double connection_seconds = 0;
    double blocked_seconds = 0;
  };

  [[nodiscard]] std::optional<std::size_t> select_gateway(Time now) const;
  [[nodiscard]] Totals measure_totals(Time now) const;
  void adapt_connection_limit(const Totals& totals, Time now);
  void mark_slow_transfers(const Totals& totals, Time now);

  const Cursor& cursor_;
  const double result_bytes_;
  const bool is_automatic_;
  const std::size_t first_gateway_index_;
  std::vector<Partition> partitions_;
  std::vector<GatewayState> gateways_;
  std::int64_t connection_limit_;
  std::int64_t connection_count_ = 0;
  std::int64_t unfinished_count_ = 0;
  /// Its `connection_seconds` cover only the connections that have ended.
  Totals totals_;
  Completions completions_;
  Totals sample_;
  std::optional<Time> sample_time_;
  /// The rates before the limit was last raised.
  Totals earlier_rates_;
};

}  // namespace nearcut
