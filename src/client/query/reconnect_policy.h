#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace nearcut {

/// A request for a result stream that failed, and that another gateway may serve.
struct RequestFailure {
  enum class Cause : std::uint8_t {
    /// The connection was refused, reset or closed.
    disconnected,
    /// The gateway sent nothing in time.
    stalled,
    /// The gateway answered that it cannot serve now.
    unavailable,
    /// The gateway is busy with other queries, and this one was accepted before.
    refused,
    corrupt,
  };

  Cause cause = Cause::disconnected;
  std::chrono::milliseconds duration{};
  /// The time from the request to the last byte of its result stream.
  std::chrono::milliseconds streaming_duration{};
  /// The time from the request to the last progress frame of the queued or running query.
  std::chrono::milliseconds advancing_duration{};
  /// The highest of this try.
  double completed_fraction = 0;
  bool has_delivered_buffers = false;
  /// True if this or an earlier try received a part of a result stream.
  bool has_reached_gateway = false;
};

[[nodiscard]] std::string_view get_cause_name(RequestFailure::Cause cause);

/// Decides whether and when a query's client reconnects. Has no I/O and no clock.
class ReconnectPolicy {
 public:
  static constexpr std::chrono::milliseconds kMinStallTimeout{1000};
  static constexpr std::chrono::milliseconds kMaxStallTimeout{16'000};
  /// The query fails after this time without progress.
  static constexpr std::chrono::milliseconds kReconnectTimeout{60'000};
  /// Replaces kReconnectTimeout while every connection has been refused.
  static constexpr std::chrono::milliseconds kFirstConnectionTimeout{2000};
  /// Refusals, waits in a queue and the repetition of lost work restart kReconnectTimeout, but not
  /// this one.
  static constexpr std::chrono::minutes kRefusalTimeout{30};

  explicit ReconnectPolicy(std::size_t gateway_count) : gateway_count_(gateway_count) {}

  /// Doubles with each stall, so that gateways that are merely slow are not abandoned repeatedly.
  [[nodiscard]] std::chrono::milliseconds get_stall_timeout() const { return stall_timeout_; }

  /// Returns the delay before the next gateway is tried, or nothing if the query should fail.
  [[nodiscard]] std::optional<std::chrono::milliseconds> record_failure(
      const RequestFailure& failure);

 private:
  void add_elapsed_time(std::chrono::milliseconds duration);

  std::size_t gateway_count_;
  std::chrono::milliseconds stall_timeout_ = kMinStallTimeout;
  bool has_connected_ = false;
  double max_completed_fraction_ = 0;
  /// These count from the last try that made progress.
  std::chrono::milliseconds duration_without_progress_{};
  std::chrono::milliseconds failing_duration_{};
  std::size_t failure_count_ = 0;
  std::size_t corruption_count_ = 0;
};

}  // namespace nearcut
