#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "net/tcp_flow.h"
#include "stream/result_compression.h"

namespace nearcut {

/// What a gateway has recently measured of the path to a user.
enum class ClientLinkState : std::uint8_t {
  unknown,
  /// It accepts bytes more slowly than any client decompresses them.
  slow,
  /// It is not slow, but the network limits it.
  saturated,
  fast,
};

/// All connections of one user during one sample interval.
struct UserLinkSample {
  double bytes_per_second = 0;
  /// True if a connection had unacknowledged bytes for the whole interval, and made progress.
  bool is_backlogged = false;
  /// True if the network, not the receiver, limited such a connection.
  bool is_congested = false;

  /// `interval` is the time since the previous sample.
  void add_connection(const TcpSample& sample, std::chrono::duration<double> interval);
  [[nodiscard]] ClientLinkState classify_link() const;
};

/// Remembers the state of each user's link, so that it applies to their next responses from the
/// first byte. Performs no I/O; not thread-safe.
class LinkBottlenecks {
 public:
  /// Call it once per sample interval.
  void record_samples(const std::map<std::string, UserLinkSample>& samples_by_user);

  [[nodiscard]] ClientLinkState get_link_state(const std::string& user_name) const;

  /// Returns the bytes per second that the user received when the network last limited them, unless
  /// they have since received much more.
  [[nodiscard]] std::optional<double> find_measured_rate(const std::string& user_name) const;

 private:
  void update_measured_rate(const std::string& user_name, const UserLinkSample& sample);

  struct History {
    ClientLinkState state = ClientLinkState::unknown;
    /// The samples since `state` was last confirmed.
    int age = 0;
    ClientLinkState sampled_state = ClientLinkState::unknown;
    /// The consecutive samples with `sampled_state`.
    int sample_count = 0;
  };

  std::map<std::string, History> histories_by_user_;
  std::map<std::string, double> measured_rates_by_user_;
};

/// A local client, which runs on the gateway's host, has no link unless it is a tunnel or a proxy.
[[nodiscard]] CompressionEffort select_compression_effort(ClientLinkState state,
                                                          bool is_client_local);

/// Returns true if HTTP content encoding is expected to deliver a body of `body_bytes` sooner.
[[nodiscard]] bool should_encode_content(ClientLinkState state, bool is_client_local,
                                         std::uint64_t body_bytes);

}  // namespace nearcut
