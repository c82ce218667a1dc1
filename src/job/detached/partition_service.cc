#include "job/detached/partition_service.h"

#include <nlohmann/json.hpp>

#include "job/job_runner.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

/// The owner has failed, or has given the partition up, if it does not poll for this long.
constexpr std::chrono::seconds kAbandonmentTimeout{10};

class PartitionSink final : public CellRouter {
 public:
  using CellRouter::CellRouter;

  Status accept_progress(const QueryProgress& progress) override {
    return observe_progress(progress).and_then(
        [&] { return CellRouter::accept_progress(progress); });
  }

  std::function<Status(const QueryProgress&)> observe_progress;
};

QueryFailure make_refusal(Error error) {
  return {.error = {ErrorCode::unavailable, std::move(error.message)}, .retry_after_seconds = 1};
}

}  // namespace

struct PartitionService::Run {
  std::atomic<double> completed_fraction = 0;
  std::atomic<bool> is_abandoned = false;
  /// The remaining members belong to the event loop.
  bool is_running = true;
  std::string failure_text;
  Clock::time_point poll_time;
  Rpc::Responder respond;
};

PartitionService::PartitionService(DetachedContext& context)
    : context_(context), timer_(context.node.loop) {
  context.node.rpc.set_handler(kRunPartition,
                               std::bind_front(&PartitionService::serve_request, this));
  timer_.run_every(kPartitionPollInterval, [this] { answer_all_polls(); });
}

void PartitionService::stop() {
  timer_.cancel();
  pool_.stop();
}

std::optional<QueryFailure> PartitionService::run_partition(const RunPartitionRequest& request,
                                                            std::string query_text, Run& run) {
  // Only the owner decides that the user or the attempt has ended: this catalog may be older.
  Result<User> user = context_.find_job_user(request.user(), request.user_id());
  if (!user) {
    return make_refusal(user.error());
  }
  const Result<IngestAttempt> attempt = load_ingest_attempt(
      context_.data.get_catalog(), context_.data.get_version_resolver(), request.generation());
  if (!attempt) {
    return QueryFailure{{ErrorCode::unavailable, attempt.error().message}};
  }
  Result<Cursor> cursor = parse_json(request.cursor_text(), "the cursor").and_then(parse_cursor);
  if (!cursor) {
    return QueryFailure{cursor.error()};
  }
  DetachedClient client(context_, *std::move(user));
  PartitionSink sink(context_.routes, ResultTarget(*attempt), request.user(),
                     cursor->computation_id);
  sink.observe_progress = [&](const QueryProgress& progress) -> Status {
    run.completed_fraction = progress.completed_fraction;
    if (run.is_abandoned) {
      return make_error(ErrorCode::unavailable, "the owner of job '{}' has left", request.job_id());
    }
    return {};
  };
  const QueryOutcome outcome = run_job(context_.services, client,
                                       {.query_text = std::move(query_text),
                                        .job_id = request.job_id(),
                                        .cursor = *std::move(cursor),
                                        .partition_index = request.partition_index()},
                                       sink);
  const Status status = sink.flush_frames();
  if (!outcome) {
    return outcome.error();
  }
  return status ? std::nullopt : std::optional(QueryFailure{status.error()});
}

void PartitionService::serve_request(IncomingMessage message, Rpc::Responder respond) {
  Result<RunPartitionRequest> request = parse_header<RunPartitionRequest>(message);
  if (!request || (request->job_id().empty() && !runs_.contains(request->run_id()))) {
    respond(make_error(ErrorCode::unavailable, "gateway '{}' no longer runs the partition",
                       context_.node.self.id));
    return;
  }
  const auto [entry, is_new] = runs_.try_emplace(request->run_id(), std::make_shared<Run>());
  const std::shared_ptr<Run> run = entry->second;
  run->poll_time = Clock::now();
  run->respond = std::move(respond);
  const auto finish_run = [run](const std::optional<QueryFailure>& failure) {
    run->is_running = false;
    run->failure_text = failure ? format_failure(*failure) : "";
    answer_poll(*run);
  };
  if (!is_new) {
    if (!run->is_running) {
      answer_poll(*run);
    }
    return;
  }
  const bool is_started =
      pool_.try_post([this, run, finish_run, request = *std::move(request),
                      text = std::string(as_string_view(message.payload.get_bytes()))]() mutable {
        context_.node.loop.post(
            [finish_run, failure = run_partition(request, std::move(text), *run)] {
              finish_run(failure);
            });
      });
  if (!is_started) {
    finish_run(make_refusal({.message = "no thread is free for a partition"}));
  }
}

void PartitionService::answer_poll(Run& run) {
  if (run.respond) {
    RunPartitionResponse response;
    response.set_is_running(run.is_running);
    response.set_completed_fraction(run.completed_fraction);
    response.set_failure_text(run.failure_text);
    std::exchange(run.respond, {})(RpcResponse{response.SerializeAsString()});
  }
}

void PartitionService::answer_all_polls() {
  std::erase_if(runs_, [](const auto& entry) {
    Run& run = *entry.second;
    answer_poll(run);
    return run.is_abandoned = Clock::now() - run.poll_time > kAbandonmentTimeout;
  });
}

}  // namespace nearcut
