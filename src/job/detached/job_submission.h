#pragma once

#include "job/detached/job_context.h"

namespace nearcut {

struct JobSubmission {
  std::string query_text;
  /// Repetitions of a user's request with one id create one job.
  std::string request_id;
  /// See QueryRequest.
  std::int64_t connection_count = kAutomaticConnectionCount;
  /// The remaining members apply if the result becomes a dataset of this name.
  std::optional<std::string> dataset_name;
  bool may_replace = false;
  std::int64_t lifetime_seconds = 0;
  /// For a refresh: the version that the result replaces, and those of the inputs.
  std::optional<std::int64_t> refreshed_version;
  PinnedVersions pinned_versions;
  /// See ActiveJobRecord.
  std::string refreshed_computation_id;
};

/// Reads the optional member "request_id". Returns a random id without it.
[[nodiscard]] std::string read_request_id(JsonObjectReader& reader);

/// Parses the body of POST /v1/jobs.
[[nodiscard]] Result<JobSubmission> parse_job_submission(const Json& document);

/// Plans the query of `client`, refuses it if it could not run or its result could not be stored,
/// and otherwise returns the job's id once its record is durable. Blocks.
[[nodiscard]] Result<std::string> submit_job(DetachedContext& context, JobClient& client,
                                             JobSubmission submission);

}  // namespace nearcut
