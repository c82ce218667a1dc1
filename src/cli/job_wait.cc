#include "cli/job_wait.h"

#include <nlohmann/json.hpp>

#include "cli/progress_line.h"
#include "client/job/detached_job.h"

namespace nearcut {
namespace {

/// Most faults pass within this time, and need no message.
constexpr std::chrono::seconds kMinReportedWait{2};

}  // namespace

std::string format_job_progress(const Json& job) {
  const std::int64_t position = job.at("queue_position");
  return job.at("state") == "queued" && position > 0
             ? fmt::format("position {}", position)
             : fmt::format("{:.0f}%", 100 * job.at("completed_fraction").get<double>());
}

Result<Json> wait_with_progress(const Connection& connection, const std::string& job_id,
                                const std::function<Status()>& on_poll) {
  std::optional<ProgressLine> line(std::in_place);
  std::string printed_reason;
  auto progress_time = std::chrono::steady_clock::now();
  return wait_for_job(connection, job_id, [&](const Result<Json>& job) {
    const Json reason = job ? job->at("waiting_reason") : Json(job.error().message);
    const auto now = std::chrono::steady_clock::now();
    if (reason.is_null()) {
      progress_time = now;
    } else if (now - progress_time >= kMinReportedWait && reason != printed_reason) {
      printed_reason = reason;
      line.emplace();
      fmt::print(stderr, "waiting: {}\n", printed_reason);
    }
    if (job) {
      const std::string state = job->at("state");
      line->show_fraction(
          job->at("completed_fraction"),
          fmt::format("{}{}, {:.0f} s", state,
                      job->at("queue_position") > 0 ? " at " + format_job_progress(*job) : "",
                      job->at("elapsed_seconds").get<double>()));
    }
    return on_poll();
  });
}

}  // namespace nearcut
