#include "schedule/coordinator/speed_comparison.h"

namespace nearcut::schedule {

void SpeedComparison::add_measurement(const Session& node, const wire::Measurement& measurement) {
  if (measurement.task_input_bytes() == 0) {
    return;
  }
  Totals sample{.input_bytes = static_cast<double>(measurement.task_input_bytes())};
  for (const wire::StageMeasurement& stage : measurement.stages()) {
    sample.busy_nanoseconds += static_cast<double>(stage.busy_nanoseconds());
  }
  Group& group = groups_[{node.is_compute_node, measurement.cut_index()}];
  Totals& own = group.totals_by_node[&node];
  if (const double other_bytes = group.totals.input_bytes - own.input_bytes;
      other_bytes >= sample.input_bytes) {
    const double expected_nanoseconds =
        (group.totals.busy_nanoseconds - own.busy_nanoseconds) * sample.input_bytes / other_bytes;
    context_.peers.record_work(node.node_id, Time(std::llround(sample.busy_nanoseconds)),
                               Time(std::llround(expected_nanoseconds)), context_.now);
  }
  for (Totals* totals : {&group.totals, &own}) {
    totals->busy_nanoseconds += sample.busy_nanoseconds;
    totals->input_bytes += sample.input_bytes;
  }
}

}  // namespace nearcut::schedule
