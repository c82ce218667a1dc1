#pragma once

#include <string>

#include "job/job_runner.h"

namespace nearcut {

/// A query on the pixels of a swath with their counts, and the versions in which they were counted.
struct CountedQuery {
  std::string text;
  PinnedVersions pinned_versions;
};

/// Runs a job that counts the pixels of a query for which is_uncounted_pixels_error() holds. Calls
/// `maintain_connection` with each of its heartbeats.
[[nodiscard]] tl::expected<CountedQuery, QueryFailure> count_query_pixels(
    JobServices& services, JobClient& client, std::string_view query_text,
    const PinnedVersions& pinned_versions, const std::function<Status()>& maintain_connection);

/// Returns the text that the user wrote.
[[nodiscard]] std::string remove_pixel_counts(const QueryPlan& plan);

}  // namespace nearcut
