#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fair_queue.h"
#include "schedule/scheduler_context.h"

namespace nearcut::schedule {

class LinkAccount;

/// Divides a saturated link between storage and compute nodes equally between users, by start-time
/// fair queueing of the executions that load it (docs/operations/admission.md). Each node has one.
///
/// A tag counts bytes on a virtual clock. Gateways exchange their tags through the nodes that they
/// ping, so the queue order holds across the cluster.
class LinkQueue {
 public:
  explicit LinkQueue(const SchedulerContext& context) : context_(context) {}

  /// Returns true if users have just begun to compete, so that earlier executions were not queued.
  [[nodiscard]] bool handle_tick();

  /// Returns the waiting job that may now start an execution, if any, and ends its wait.
  [[nodiscard]] std::optional<CoordinatorId> take_next_job();

  /// Adds the tags of this gateway to a ping.
  void write_own_tags(wire::Envelope& ping) const;
  /// Adds the tags of the gateways other than `node_id` to a pong.
  void write_relayed_tags(const std::string& node_id, wire::Envelope& pong) const;
  /// `envelope` is a ping or a pong from `node_id`.
  void read_tags(const std::string& node_id, const wire::Envelope& envelope);

 private:
  friend class LinkAccount;

  struct User {
    std::uint32_t name_hash = 0;
    FairFlow flow;
    /// Orders the user's own jobs.
    FairClock job_clock;
    std::size_t job_count = 0;
    Time last_job_end_time{};
    /// The link bytes of the executions that have not ended.
    std::int64_t unfinished_bytes = 0;
    /// The gateways that divide the user's share. Each byte costs `flow` this much.
    std::int64_t gateway_count = 1;
  };

  struct RemoteTags {
    std::optional<std::int64_t> waiting_tag;
    /// Sorted.
    std::vector<std::uint32_t> user_hashes;
    Time expiry_time{};
  };
  using TagsByNode = std::map<std::string, RemoteTags>;

  [[nodiscard]] User& find_or_add_user(const std::string& name);
  [[nodiscard]] std::int64_t get_max_lag() const;
  [[nodiscard]] std::int64_t get_start_tag(const User& user) const;
  /// Returns the first in queue order of the waiting accounts and `candidate`, which may be null.
  [[nodiscard]] LinkAccount* find_first_account(LinkAccount* candidate) const;
  [[nodiscard]] bool has_room(const User& user) const;
  void update_window();
  void update_users();

  const SchedulerContext& context_;
  std::map<std::string, User> users_;
  std::vector<LinkAccount*> accounts_;
  /// The highest start tag of an execution on any gateway.
  FairClock clock_;
  /// From pings, and from pongs.
  TagsByNode relayed_tags_;
  TagsByNode remote_tags_;
  Time saturation_end_time_{};
  /// Bounds the bytes in flight. 0 unless the link was saturated recently.
  std::int64_t window_bytes_ = 0;
  /// The users that load the saturated link or wait for it, at the last tick.
  std::set<std::uint32_t> active_user_hashes_;
  Time contention_end_time_{};
  bool is_contended_ = false;
};

/// One job's entry in the LinkQueue. Each `link_bytes` is an execution's estimated link load.
class LinkAccount {
 public:
  /// `queue` and `request` must outlive the account.
  LinkAccount(LinkQueue& queue, const JobRequest& request);
  LinkAccount(const LinkAccount&) = delete;
  ~LinkAccount();

  /// Returns true if the execution may start. Otherwise the job waits for its client or for
  /// LinkQueue::take_next_job().
  [[nodiscard]] bool request_start(std::int64_t link_bytes);
  /// Charges the user. A retry may be added without request_start().
  void add_execution(std::int64_t link_bytes);
  /// Refunds the charge unless the execution `was_started`.
  void remove_execution(std::int64_t link_bytes, bool was_started);
  /// Replaces the estimate in an execution's charge by the bytes that it sends.
  void correct_charge(std::int64_t link_bytes, std::int64_t sent_bytes) {
    charge_bytes(sent_bytes - link_bytes);
  }

  /// A job that waits for its client leaves the window and the queue to others.
  void set_client_limited(bool is_client_limited);
  [[nodiscard]] bool is_contended() const { return queue_.is_contended_; }
  /// Returns WorkRequest::is_link_bound for an execution that reads `input_bytes`.
  [[nodiscard]] bool is_link_bound(std::int64_t link_bytes, std::uint64_t input_bytes) const;

 private:
  friend class LinkQueue;

  void charge_bytes(std::int64_t byte_count);

  LinkQueue& queue_;
  const JobRequest& request_;
  LinkQueue::User& user_;
  FairFlow job_flow_;
  std::int64_t charged_bytes_ = 0;
  std::int64_t in_flight_bytes_ = 0;
  Time execution_time_{};
  bool is_waiting_ = false;
  bool is_client_limited_ = false;
};

}  // namespace nearcut::schedule
