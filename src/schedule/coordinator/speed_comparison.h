#pragma once

#include <map>
#include <utility>

#include "schedule/coordinator/session_table.h"

namespace nearcut::schedule {

/// Tells the failure detector how long each node's filters take, compared with the nodes that run
/// the same filters of the same job. Waits for disks and peers do not count: a node with a busy
/// disk is still a good combiner.
class SpeedComparison {
 public:
  explicit SpeedComparison(SchedulerContext& context) : context_(context) {}

  void add_measurement(const Session& node, const wire::Measurement& measurement);

 private:
  struct Totals {
    double busy_nanoseconds = 0;
    double input_bytes = 0;
  };
  struct Group {
    Totals totals;
    std::map<const Session*, Totals> totals_by_node;
  };

  SchedulerContext& context_;
  /// By Session::is_compute_node and cut index.
  std::map<std::pair<bool, std::uint32_t>, Group> groups_;
};

}  // namespace nearcut::schedule
