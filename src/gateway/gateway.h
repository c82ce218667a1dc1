#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "gateway/admission_service.h"
#include "gateway/client_link_service.h"
#include "gateway/job_registry.h"
#include "gateway/memory_checker.h"
#include "result/description.h"
#include "result/messages.h"

namespace nearcut {

class NodeScheduler;

/// The client's end of a query. Methods run on the thread that calls run_query() and may block,
/// which slows the query. An error ends the query; ErrorCode::cancelled means that the client left.
class ResultSink {
 public:
  virtual ~ResultSink() = default;

  /// May refuse the query before it is admitted. A method that blocks from now on should return
  /// when `check_interruption`, which stays valid, fails.
  [[nodiscard]] virtual Status accept_plan(const QueryPlan& plan,
                                           std::function<Status()> check_interruption) = 0;
  /// Is called once, after the query is admitted and before it starts to run.
  [[nodiscard]] virtual Status accept_description(ResultDescription description) = 0;
  /// Is called every kResultHeartbeatInterval, also before the plan.
  [[nodiscard]] virtual Status accept_progress(const QueryProgress& progress) = 0;
  /// Receives all frames (stream/result_buffer.h) of each result segment that the cursor does not
  /// list as complete, in order within the segment.
  [[nodiscard]] virtual Status accept_frame(ByteSpan frame) = 0;
  /// With an offer, any frame may be compressed (result/compressed_buffer.h).
  [[nodiscard]] virtual std::optional<CompressionOffer> find_compression_offer() const {
    return std::nullopt;
  }
};

/// The parts of a compute node that its queries share. Thread-safe.
struct Gateway {
  Gateway(NodeContext& context, PlanService& plans, NodeScheduler& scheduler);

  /// Also frees the work of a job whose client is disconnected.
  void cancel_job(const std::string& user_name, const std::string& job_id);

  NodeContext& context;
  PlanService& plans;
  NodeScheduler& scheduler;
  MemoryChecker memory_checker;
  AdmissionService small_admission;
  AdmissionService large_admission;
  ClientLinkService client_links;
  JobRegistry jobs;
  std::atomic<std::uint64_t> completed_selected_bytes = 0;
  std::atomic<std::uint64_t> delivered_bytes = 0;
};

/// The statistics of a complete query as a JSON object, or the reason why it is incomplete.
using QueryOutcome = tl::expected<std::string, QueryFailure>;

/// Runs a query of the user of `exchange` as a job: access checks, planning, admission and
/// execution. Every front end uses this function. It takes over the exchange's reservation, which
/// must cover `request`, and blocks until the query ends.
[[nodiscard]] QueryOutcome run_query(Gateway& gateway, HttpExchange& exchange, QueryRequest request,
                                     ResultSink& sink);

}  // namespace nearcut
