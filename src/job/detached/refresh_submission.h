#pragma once

#include "job/detached/job_context.h"

namespace nearcut {

struct SubmittedRefresh {
  /// The version that was the latest.
  std::int64_t version = 0;
  /// Empty if that version is up to date.
  std::string job_id;
  std::int64_t step_count = 0;
  std::int64_t computed_step_count = 0;
};

/// Submits the job that brings the saved dataset `name` up to date with the latest versions of its
/// inputs. `request_id` is that of JobSubmission. Blocks.
[[nodiscard]] Result<SubmittedRefresh> submit_refresh(DetachedContext& context, JobClient& client,
                                                      const std::string& name,
                                                      const std::string& request_id);

}  // namespace nearcut
