#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>

#include "job/detached/result_target.h"
#include "job/result_sink.h"
#include "net/rpc.h"
#include "result/compressed_buffer.h"

namespace nearcut {

/// What the CellRouters of a gateway share. Thread-safe.
class CellRoutes {
 public:
  /// The references must outlive this object. `memory` covers the frames in transit.
  CellRoutes(Rpc& rpc, DataCatalog& catalog, MemoryBudget& memory)
      : rpc_(rpc), catalog_(catalog), memory_(memory) {}

  /// A node gets no frames for some time after a failure, unless it recovers.
  void record_failure(const NodeId& node_id);
  void record_recovery(const NodeId& node_id);

 private:
  friend class CellRouter;

  /// Omits the replicas that have failed recently, unless all have.
  [[nodiscard]] std::vector<NodeId> select_replicas(const Dataset& dataset,
                                                    const SegmentPosition& position);

  Rpc& rpc_;
  DataCatalog& catalog_;
  MemoryBudget& memory_;
  std::mutex mutex_;
  std::map<NodeId, std::chrono::steady_clock::time_point> retry_times_;
};

/// Sends the frames of a result to the replicas of the segments that store them (see CellReceiver).
/// A frame inside one segment stays compressed. The job fails with ErrorCode::unavailable when no
/// replica accepts a frame; the commit completes a replica that has missed some.
class CellRouter : public ResultSink {
 public:
  /// `routes` must outlive the router.
  CellRouter(CellRoutes& routes, ResultTarget target, std::string user_name,
             std::string computation_id);

  Status accept_plan(const QueryPlan& plan, std::function<Status()> check_interruption) override;
  Status accept_description(ResultDescription /*description*/) override { return {}; }
  Status accept_progress(const QueryProgress& progress) override;
  Status accept_frame(ByteSpan frame) override;
  [[nodiscard]] std::function<ResultCompression()> make_compression_selector() const override;

  /// Waits until the replicas have answered for all frames.
  [[nodiscard]] Status flush_frames();

 private:
  struct Piece;
  struct Transfers;

  [[nodiscard]] Result<std::vector<Block>> split_frame(ByteSpan frame,
                                                       const std::vector<Region>& parts);
  void send_piece(const std::shared_ptr<Piece>& piece, const NodeId& node_id);
  /// Repeats the transfers that a node has refused for lack of memory. Returns the first failure.
  [[nodiscard]] Status maintain_transfers();

  CellRoutes& routes_;
  const ResultTarget target_;
  const std::string user_name_;
  const std::string computation_id_;
  std::string request_header_;
  std::vector<StreamVariable> variables_;
  std::function<Status()> check_interruption_;
  FrameCompressor compressor_;
  const std::shared_ptr<Transfers> transfers_;
};

/// Returns an error unless `plan` is that of the job's submission.
[[nodiscard]] Status check_computation(const QueryPlan& plan, const std::string& computation_id);

}  // namespace nearcut
