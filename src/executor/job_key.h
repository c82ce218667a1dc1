#pragma once

#include <string>

namespace nearcut {

/// Identifies a job across its connections and gateways. Clients choose job ids, so an id is unique
/// only for its user.
struct JobKey {
  std::string user_name;
  std::string job_id;

  auto operator<=>(const JobKey&) const = default;
};

}  // namespace nearcut
