#include "client/job/detached_job.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "client/retry.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kRequestIdBytes = 16;
/// The interval is this fraction of the time waited so far, within these bounds.
constexpr int kPollIntervalDivisor = 50;
constexpr Clock::duration kMinPollInterval = std::chrono::milliseconds(40);
constexpr Clock::duration kMaxPollInterval = std::chrono::seconds(2);

}  // namespace

Result<Json> submit_detached_job(const Connection& connection, Json request,
                                 const std::string& path) {
  request["request_id"] = generate_random_hex(kRequestIdBytes);
  const std::string body = format_json(request);
  NEARCUT_ASSIGN_OR_RETURN(const HttpResponse response,
                           send_during_failover(connection, {.method = "POST",
                                                             .url = path,
                                                             .content_type = kJsonContentType,
                                                             .body = as_byte_span(body)}));
  return parse_json(response.body, "the gateway's response");
}

Result<Json> wait_for_job(const Connection& connection, const std::string& job_id,
                          const std::function<Status(const Result<Json>&)>& on_progress) {
  const HttpRequest request{.url = fmt::format("/v1/jobs/{}/status", encode_url_component(job_id))};
  const auto request_status = [&]() -> Result<Json> {
    NEARCUT_ASSIGN_OR_RETURN(const HttpResponse response, connection.send_to_gateway(request));
    NEARCUT_RETURN_IF_ERROR(check_retryable_response(response));
    return parse_json(response.body, "the gateway's response");
  };
  for (const Clock::time_point start_time = Clock::now();;) {
    Result<Json> job = request_status();
    if (job ? job->at("state") == "completed" : job.error().code != ErrorCode::unavailable) {
      return job;
    }
    if (job && !job->at("error").is_null()) {
      return make_error(parse_error_code(job->at("error_code").get<std::string>()), "{}",
                        job->at("error").get<std::string>());
    }
    NEARCUT_RETURN_IF_ERROR(on_progress(job));
    std::this_thread::sleep_for(std::clamp((Clock::now() - start_time) / kPollIntervalDivisor,
                                           job ? kMinPollInterval : kMaxPollInterval / 4,
                                           kMaxPollInterval));
  }
}

Result<std::string> get_fetch_query(const Json& job) {
  if (job.at("result").is_null()) {
    return make_error(ErrorCode::not_found, "the result of job '{}' has expired or was deleted",
                      job.at("job_id").get<std::string>());
  }
  return format_json(job.at("result"));
}

}  // namespace nearcut
