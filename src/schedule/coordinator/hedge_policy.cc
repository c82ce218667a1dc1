#include "schedule/coordinator/hedge_policy.h"

#include <algorithm>
#include <numeric>

namespace nearcut::schedule {
namespace {

constexpr double kDefaultNanosecondsPerByte = 100;
constexpr double kDurationSampleWeight = 1.0 / 16;

double compute_declared_nanoseconds_per_byte(const ChainProfile& profile) {
  const auto task_stages = std::span(profile.stage_nanoseconds).first(profile.task_stage_count);
  return std::accumulate(task_stages.begin(), task_stages.end(), profile.read_nanoseconds) /
         profile.input_bytes;
}

Time compute_duration(const Execution& execution, double nanoseconds_per_byte) {
  return Time(std::llround(nanoseconds_per_byte * static_cast<double>(execution.input_bytes)));
}

bool has_late_node(const Route& route) {
  return route.node->peer->is_late || (route.source != nullptr && route.source->peer->is_late);
}

}  // namespace

HedgePolicy::HedgePolicy(JobContext& job)
    : job_(job),
      tuning_(job.node.options.tuning),
      gateway_budget_(job.request.identity.is_small ? job.node.small_hedge_budget
                                                    : job.node.large_hedge_budget),
      declared_nanoseconds_per_byte_(
          compute_declared_nanoseconds_per_byte(job.description.get_chain_profile())) {}

void HedgePolicy::record_finished_task(const Execution& execution, bool is_hedged) {
  ++finished_count_;
  gateway_budget_.record_request();
  if (!is_hedged) {
    record_duration(execution);
  }
  if (job_.request.identity.is_small) {
    record_latency(execution, is_hedged);
  }
}

std::optional<Route> HedgePolicy::find_hedge_route(const HedgeCandidate& candidate,
                                                   const Router::NodePredicate& has_demand) {
  if (candidate.execution.writes_result && job_.results.has_requests()) {
    return std::nullopt;
  }
  return job_.request.identity.is_small ? find_small_task_route(candidate)
                                        : find_large_task_route(candidate, has_demand);
}

void HedgePolicy::record_hedge() {
  ++job_.statistics.hedged_task_count;
  gateway_budget_.record_hedge();
}

std::optional<Route> HedgePolicy::find_small_task_route(const HedgeCandidate& candidate) {
  const Execution& execution = candidate.execution;
  const Time age = job_.node.now - std::max(execution.dispatch_time, candidate.hedge_time);
  // Filters may cost far more than they declare, which the job's finished tasks then show.
  const Time duration = std::max(get_declared_duration(execution), min_latency_.value_or(Time{}));
  const Time delay = duration + find_late_threshold(job_.node.small_task_latencies, tuning_)
                                    .value_or(tuning_.initial_hedge_delay);
  const bool is_overdue =
      age > std::max<Time>(tuning_.task_overdue_timeout, tuning_.task_overdue_factor * duration);
  const bool has_budget =
      gateway_budget_.has_token() && !execution.has_output && !candidate.depends_on_other_jobs;
  // Behind a contended link, every node is late at times.
  const bool is_node_late = has_late_node(execution.route) && !candidate.depends_on_other_jobs;
  // Busy nodes are often late too, so beyond the budget both the node and the task must be late.
  if (age > delay ? !(is_node_late || has_budget || is_overdue)
                  : !(is_node_late && gateway_budget_.has_token())) {
    return std::nullopt;
  }
  const std::optional<Route> route = job_.router.find_hedge_route(
      execution, candidate.replicas, [](const Session&) { return true; }, /*may_keep_host=*/true);
  return route && (is_overdue || !has_late_node(*route)) ? route : std::nullopt;
}

std::optional<Route> HedgePolicy::find_large_task_route(const HedgeCandidate& candidate,
                                                        const Router::NodePredicate& has_demand) {
  const Execution& execution = candidate.execution;
  const Session& current = *execution.route.node;
  const Time age = job_.node.now - std::max(execution.start_time, candidate.hedge_time);
  const Session& reader = execution.route.source != nullptr ? *execution.route.source : current;
  if (reader.peer->has_stalled_disk && execution.is_started && !execution.frame_count &&
      std::ranges::any_of(candidate.replicas,
                          [&](const Session* node) {
                            return job_.sessions.is_usable(*node) && !node->peer->has_stalled_disk;
                          }) &&
      candidate.hedge_time == Time{}) {
    // The node gets no further tasks, which bounds these hedges without the budget.
    return job_.router.find_hedge_route(
        execution, candidate.replicas, [](const Session&) { return true; }, /*may_keep_host=*/true);
  }
  // A node that is known to be slow need not be waited for. Only the last tasks are worth that.
  const bool is_predictable = candidate.is_in_tail && current.nanoseconds_per_byte > 0;
  const Time duration =
      is_predictable ? std::max(age, get_expected_duration(execution, current) - age) : age;
  if (!execution.is_started || duration < tuning_.min_hedge_delay) {
    return std::nullopt;
  }
  const bool has_slow_source =
      execution.route.source != nullptr && execution.route.source->peer->should_avoid();
  // The last tasks on a slow node need no budget: its slots bound their number.
  const bool delays_job =
      candidate.is_in_tail && (current.peer->is_slow || current.peer->has_slow_cpu);
  const bool has_budget =
      gateway_budget_.has_token() &&
      static_cast<double>(job_.statistics.hedged_task_count + 1) <=
          tuning_.job_hedge_burst_count +
              tuning_.large_hedge_fraction * static_cast<double>(finished_count_);
  const bool may_hedge_early = (has_budget || delays_job) && !execution.has_output &&
                               !execution.frame_count && !candidate.depends_on_other_jobs;
  if (!may_hedge_early && age < tuning_.task_overdue_timeout) {
    return std::nullopt;
  }
  const auto is_overdue = [&](const Session& node) {
    return age >
           std::max<Time>(tuning_.task_overdue_factor * get_expected_duration(execution, node),
                          tuning_.task_overdue_timeout);
  };
  const double duration_factor = delays_job ? 1 : tuning_.hedge_duration_factor;
  const auto accepts = [&](Session& node) {
    return (may_hedge_early && node.is_idle() && !node.peer->should_avoid() &&
            !node.peer->has_slow_cpu &&
            duration > duration_factor * get_expected_duration(execution, node)) ||
           (is_overdue(node) && has_demand(node));
  };
  return job_.router.find_hedge_route(
      execution, candidate.replicas, std::cref(accepts),
      /*may_keep_host=*/is_overdue(current) || (has_slow_source && accepts(*execution.route.node)));
}

void HedgePolicy::record_latency(const Execution& execution, bool is_hedged) {
  SchedulerContext& context = job_.node;
  const Time latency = context.now - execution.dispatch_time;
  min_latency_ = std::min(latency, min_latency_.value_or(latency));
  const Time declared_duration = get_declared_duration(execution);
  context.small_task_latencies.add_sample(std::max(latency - declared_duration, Time{}));
  const std::optional<Time> median = context.small_task_latencies.find_percentile(50);
  // An execution that has lost to its hedge would have needed an unknown further time.
  const int factor = is_hedged && !execution.frame_count ? 2 : 1;
  for (const Session* node : {execution.route.node, execution.route.source}) {
    if (node != nullptr && median) {
      context.peers.record_latency(node->node_id, factor * latency, *median + declared_duration,
                                   context.now);
    }
  }
}

void HedgePolicy::record_duration(const Execution& execution) {
  if (!execution.is_started || execution.input_bytes == 0) {
    return;
  }
  const double sample = static_cast<double>((job_.node.now - execution.start_time).count()) /
                        static_cast<double>(execution.input_bytes);
  for (double* average : {&execution.route.node->nanoseconds_per_byte, &nanoseconds_per_byte_}) {
    // The first tasks to finish are the cheapest, so the average rises faster than it falls.
    *average += (sample - *average) * (*average == 0       ? 1
                                       : sample > *average ? 0.5
                                                           : kDurationSampleWeight);
  }
}

Time HedgePolicy::get_declared_duration(const Execution& execution) const {
  return compute_duration(execution, declared_nanoseconds_per_byte_);
}

Time HedgePolicy::get_expected_duration(const Execution& execution, const Session& node) const {
  const double rate =
      node.nanoseconds_per_byte > 0 ? node.nanoseconds_per_byte : nanoseconds_per_byte_;
  return compute_duration(execution, rate > 0 ? rate : kDefaultNanosecondsPerByte);
}

}  // namespace nearcut::schedule
