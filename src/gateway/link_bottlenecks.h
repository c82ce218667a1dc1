#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>

#include "net/tcp_flow.h"

namespace nearcut {

/// Returns true if fewer bytes would have delivered the connection's data sooner. `interval` is the
/// time since the previous sample.
[[nodiscard]] bool is_link_limited(const TcpSample& sample, std::chrono::duration<double> interval);

/// Remembers the users whose links limit their results, so that their next queries are compressed
/// from the first frame. Performs no I/O; not thread-safe.
class LinkBottlenecks {
 public:
  /// Call it once per sample interval, with the users that have a link-limited connection.
  void record_samples(const std::set<std::string>& limited_user_names);

  [[nodiscard]] bool has_user(const std::string& user_name) const;

 private:
  struct History {
    int limited_sample_count = 0;
    /// The samples since the last limited one.
    int age = 0;
  };

  std::map<std::string, History> histories_by_user_;
};

}  // namespace nearcut
