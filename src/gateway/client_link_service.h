#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "gateway/link_bottlenecks.h"
#include "result/compression_offer.h"
#include "schedule/client_link_allocator.h"
#include "service/context.h"

namespace nearcut {

/// Measures a gateway's HTTP connections and paces them, so that users share congested links
/// equally. One gateway runs the ClientLinkAllocator of the cluster. Nothing waits for it: while it
/// does not answer, connections are not paced. Thread-safe.
class ClientLinkService {
 public:
  explicit ClientLinkService(NodeContext& context);

  void start_ticks();
  void stop_ticks() { timer_.cancel(); }

  /// See LinkBottlenecks.
  [[nodiscard]] std::optional<double> find_measured_rate(const std::string& user_name) const;

  [[nodiscard]] ClientLinkState get_link_state(const std::string& user_name) const;

  /// Returns the compression that the user's results need at this moment.
  [[nodiscard]] ResultCompression select_compression(const std::string& user_name,
                                                     CompressionOffer offer,
                                                     bool is_client_local) const;

 private:
  struct TrafficSample {
    TrafficByUser users;
    std::map<std::string, UserLinkSample> link_samples_by_user;
  };

  void handle_tick();
  [[nodiscard]] TrafficSample sample_traffic();
  void record_measured_rates(const TrafficSample& sample);
  void apply_limits(const Result<IncomingMessage>& response);
  [[nodiscard]] Result<RpcResponse> serve_traffic_report(const IncomingMessage& message);

  NodeContext& context_;
  // Only the loop's thread uses these three.
  ClientLinkAllocator allocator_;
  std::chrono::steady_clock::time_point sample_time_;
  bool has_limits_ = false;

  mutable std::mutex mutex_;
  LinkBottlenecks bottlenecks_;
  Timer timer_;
};

}  // namespace nearcut
