#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "schedule/coordinator/session_table.h"
#include "schedule/memory_pool.h"

namespace nearcut::schedule {

/// The result memory of a gateway, shared by its coordinators.
struct ResultPool {
  MemoryPool memory;
  /// What large jobs hold beyond the kMaxFrameBytes that each is guaranteed.
  std::size_t extra_bytes = 0;
  std::map<std::string, std::size_t> job_counts_by_user;
};

/// Grants credit for the result frames of one job. Senders announce each frame, and the credit is
/// backed by the result pool until the host has passed the frame to the client.
class ResultReceiver {
 public:
  ResultReceiver(SchedulerContext& context, const JobRequest& request, SessionTable& sessions,
                 ResultPool& pool);
  ResultReceiver(const ResultReceiver&) = delete;
  ~ResultReceiver();

  /// Returns the initial credit, which saves a small query a round trip.
  [[nodiscard]] std::uint64_t open_stream(ExecutionId execution_id, Session& sender);
  /// These ignore an unknown `execution_id`.
  void close_stream(ExecutionId execution_id);
  void add_request(ExecutionId execution_id, std::uint64_t total_bytes);

  /// Passes `frame` to the host, unless it `is_duplicate`. Returns false if it exceeds the credit.
  [[nodiscard]] bool receive_frame(ExecutionId execution_id, Block frame, bool is_duplicate);
  void release_frame();

  /// Serves the requests of the oldest executions first, within the job's share of the pool.
  void grant_credit();

  /// Returns the compression that the links to the client need at this moment, or null if the
  /// client accepts none.
  [[nodiscard]] std::unique_ptr<wire::Compression> select_compression() const;

  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }
  /// Returns true if frames lack credit while the client has not taken earlier ones.
  [[nodiscard]] bool is_client_limited() const {
    return has_requests() && !delivered_frame_bytes_.empty();
  }
  /// Returns true if no frame waits for the client.
  [[nodiscard]] bool is_drained() const {
    return requests_.empty() && delivered_frame_bytes_.empty();
  }
  [[nodiscard]] Time get_grant_time() const { return grant_time_; }
  [[nodiscard]] std::uint64_t get_released_count() const { return released_count_; }
  [[nodiscard]] std::uint64_t get_delivered_count() const {
    return released_count_ + delivered_frame_bytes_.size();
  }

 private:
  struct Stream {
    Session* sender = nullptr;
    std::uint64_t initial_bytes = 0;
    std::uint64_t granted_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  [[nodiscard]] bool can_grant(std::size_t byte_count) const;
  [[nodiscard]] std::size_t get_extra_bytes() const;
  void reserve_bytes(std::size_t byte_count);
  void release_bytes(std::size_t byte_count);

  SchedulerContext& context_;
  const JobRequest& request_;
  SessionTable& sessions_;
  ResultPool& pool_;
  std::size_t& user_job_count_;
  std::map<ExecutionId, Stream> streams_;
  std::set<std::pair<ExecutionId, std::uint64_t>> requests_;
  std::deque<std::size_t> delivered_frame_bytes_;
  std::uint64_t released_count_ = 0;
  std::size_t reserved_bytes_ = 0;
  /// The sum of Stream::initial_bytes.
  std::size_t initial_bytes_ = 0;
  Time grant_time_{};
};

}  // namespace nearcut::schedule
