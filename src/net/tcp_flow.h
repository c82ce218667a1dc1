#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

namespace nearcut {

/// The sending side of a TCP connection, now and since the previous sample.
struct TcpSample {
  std::uint64_t acknowledged_bytes = 0;
  /// True if the kernel holds bytes that it has not sent.
  bool has_unsent_bytes = false;
  /// True if more segments are unacknowledged than a delayed acknowledgement explains.
  bool has_bytes_in_flight = false;
  /// True if the receiver's window, not the network, limited most of the sending time.
  bool is_receiver_limited = false;
  bool has_retransmitted = false;
  /// The time in which bytes were unacknowledged.
  std::chrono::microseconds busy_time{};
  /// The part of `busy_time` in which the receiver's window did not limit them.
  std::chrono::microseconds transfer_time{};
  std::chrono::microseconds round_trip_time{};
  /// The part of `round_trip_time` above the connection's minimum.
  std::chrono::microseconds queueing_delay{};
};

/// Measures and paces the sending side of a TCP socket, which must outlive it. Other threads may
/// use the socket meanwhile.
class TcpFlow {
 public:
  explicit TcpFlow(int descriptor) : descriptor_(descriptor) {}

  /// Returns an empty sample if the kernel provides no TCP_INFO.
  TcpSample take_sample();

  /// Without a value, only congestion control limits the rate.
  void set_max_rate(std::optional<std::uint64_t> bytes_per_second);

 private:
  struct Counters {
    std::uint64_t acknowledged_bytes = 0;
    std::uint64_t busy_microseconds = 0;
    std::uint64_t receiver_limited_microseconds = 0;
    std::uint32_t retransmission_count = 0;
  };

  int descriptor_;
  Counters counters_;
  std::optional<std::uint64_t> max_bytes_per_second_;
};

}  // namespace nearcut
