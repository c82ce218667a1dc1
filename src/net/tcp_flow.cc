#include "net/tcp_flow.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace nearcut {
namespace {

constexpr std::uint32_t kMaxDelayedSegmentCount = 2;

}  // namespace

TcpSample TcpFlow::take_sample() {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return {};
  }
  const Counters previous =
      std::exchange(counters_, {info.tcpi_bytes_acked, info.tcpi_busy_time, info.tcpi_rwnd_limited,
                                info.tcpi_total_retrans});
  const std::chrono::microseconds busy_time(counters_.busy_microseconds -
                                            previous.busy_microseconds);
  const std::chrono::microseconds receiver_limited_time(counters_.receiver_limited_microseconds -
                                                        previous.receiver_limited_microseconds);
  return {.acknowledged_bytes = counters_.acknowledged_bytes - previous.acknowledged_bytes,
          .has_unsent_bytes = info.tcpi_notsent_bytes > 0,
          .has_bytes_in_flight = info.tcpi_unacked > kMaxDelayedSegmentCount,
          .is_receiver_limited = 2 * receiver_limited_time > busy_time,
          .has_retransmitted = counters_.retransmission_count != previous.retransmission_count,
          .busy_time = busy_time,
          .transfer_time = busy_time - receiver_limited_time,
          .round_trip_time = std::chrono::microseconds(info.tcpi_rtt),
          .queueing_delay = std::chrono::microseconds(info.tcpi_rtt -
                                                      std::min(info.tcpi_rtt, info.tcpi_min_rtt))};
}

void TcpFlow::set_max_rate(std::optional<std::uint64_t> bytes_per_second) {
  if (std::exchange(max_bytes_per_second_, bytes_per_second) != bytes_per_second) {
    const std::uint64_t value = bytes_per_second.value_or(UINT64_MAX);
    ::setsockopt(descriptor_, SOL_SOCKET, SO_MAX_PACING_RATE, &value, sizeof(value));
  }
}

}  // namespace nearcut
