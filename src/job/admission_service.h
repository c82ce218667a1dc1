#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "schedule/admission.h"
#include "service/context.h"

namespace nearcut {

struct AdmissionLoad {
  AdmissionCapacity capacity;
  std::int64_t running_count = 0;
  std::int64_t queued_count = 0;
  std::int64_t unclaimed_slot_count = 0;
  std::int64_t client_bound_count = 0;
};

/// Runs a gateway's AdmissionController for one size class. The quota table of a user's large
/// queries is on the gateway that the user's name hashes to; that of small queries is local.
/// Thread-safe.
class AdmissionService {
 public:
  /// Holds a query's queue position or slot until it is destroyed.
  class Registration {
   public:
    /// `on_change` is called from any thread with each new state, and must not use the service.
    Registration(AdmissionService& service, const User& user, bool is_reconnect, QueryCost cost,
                 std::function<void(AdmissionState)> on_change);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    [[nodiscard]] AdmissionStatus get_status() const;
    /// Returns true if the query waits for a slot while another gateway has a free one.
    [[nodiscard]] bool should_move() const;
    /// Calls AdmissionController::set_client_bound().
    void set_client_bound(bool is_client_bound);

   private:
    AdmissionService& service_;
    AdmissionController::QueryId query_id_;
  };

  AdmissionService(NodeContext& context, bool is_small);

  void start_ticks();
  void stop_ticks() { timer_.cancel(); }

  [[nodiscard]] AdmissionLoad get_load() const;
  /// Calls AdmissionController::check_overload().
  [[nodiscard]] std::optional<AdmissionStatus> check_overload(const User& user) const;

 private:
  struct Observer {
    std::function<void(AdmissionState)> on_change;
    AdmissionState reported_state = AdmissionState::undecided;
    bool should_move = false;
  };

  /// The consecutive quota requests that one gateway has not answered in time.
  struct QuotaTimeouts {
    std::chrono::steady_clock::time_point first_time;
    std::chrono::steady_clock::time_point last_time;
  };

  [[nodiscard]] QueryCounts get_user_limits(const User& user) const;
  [[nodiscard]] NodeId find_quota_node(const QuotaRequest& request) const;
  [[nodiscard]] Result<RpcResponse> serve_quota_request(const IncomingMessage& message);
  void update_capacity();
  /// If queries wait for a slot, asks one other gateway whether it has room for them.
  void poll_other_gateway();
  void mark_queries_to_move(std::int64_t query_count);

  // These require the mutex.
  void advance_controller();
  void grant_locally(const QuotaRequest& request);
  void grant_after_timeout(const NodeId& node_id, QuotaRequest request);
  void send_quota_request(const NodeId& node_id, const QuotaRequest& request);

  NodeContext& context_;
  const bool is_small_;
  mutable std::mutex mutex_;
  AdmissionController controller_;
  QuotaTable quota_table_;
  std::map<NodeId, QuotaTimeouts> timeouts_by_node_;
  std::map<AdmissionController::QueryId, Observer> observers_;
  std::size_t polled_index_;
  Timer timer_;
};

}  // namespace nearcut
