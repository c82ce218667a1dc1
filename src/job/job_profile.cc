#include "job/job_profile.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "executor/activity_monitor.h"
#include "executor/capacity.h"
#include "executor/profile.pb.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kNodeTimeout{2};
constexpr std::size_t kLastNodeCount = 5;
/// A node is unlike the median one if its bytes, or its CPU time per byte, exceed this factor.
constexpr double kOutlierFactor = 1.25;
constexpr std::size_t kStateCount = static_cast<std::size_t>(Activity::idle) + 1;

/// Times are seconds since the job's start.
struct NodeReport {
  NodeId node_id;
  query_wire::NodeProfile work;
  double start_seconds = 0;
  double finish_seconds = 0;
  ActivitySeconds activity{};

  [[nodiscard]] double get_cpu_seconds_per_byte() const {
    return work.work_cpu_seconds() / std::max(1.0, static_cast<double>(work.read_bytes()));
  }
};

/// Requires `reports` not to be empty.
double compute_quantile(const std::vector<NodeReport>& reports, double fraction,
                        const auto& get_value) {
  std::vector<double> values;
  values.reserve(reports.size());
  for (const NodeReport& report : reports) {
    values.push_back(static_cast<double>(std::invoke(get_value, report)));
  }
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(std::ceil(fraction * std::ssize(values))) - 1];
}

double sum_states(const ActivitySeconds& seconds) {
  return std::max(1e-9, std::accumulate(seconds.begin(), seconds.begin() + kStateCount, 0.0));
}

/// The values are fractions of the time for states, and cores for CPU time.
Json describe_activity(const ActivitySeconds& seconds) {
  Json activity;
  for (std::size_t index = 0; index < seconds.size(); ++index) {
    activity[std::string(kActivityNames[index])] = seconds[index] / sum_states(seconds);
  }
  return activity;
}

class ProfileCollector {
 public:
  ProfileCollector(NodeContext& context, const JobKey& key,
                   std::chrono::system_clock::time_point start_time, double elapsed_seconds,
                   bool is_active)
      : context_(context),
        key_(key),
        start_time_(start_time),
        elapsed_seconds_(elapsed_seconds),
        is_active_(is_active) {}

  Json collect_profile() {
    Json roles = Json::array();
    for (const NodeRole role : {NodeRole::storage, NodeRole::compute}) {
      roles.push_back(describe_role(role));
    }
    return {{"job_id", key_.job_id},
            {"elapsed_seconds", elapsed_seconds_},
            {"roles", std::move(roles)},
            {"unreachable_nodes", unreachable_node_ids_}};
  }

 private:
  /// The reports have the activity from the job's start to `end_seconds`.
  std::vector<NodeReport> fetch_reports(const std::vector<NodeId>& node_ids, double end_seconds) {
    const std::chrono::duration<double> age = std::chrono::system_clock::now() - start_time_;
    query_wire::ProfileRequest request;
    request.set_user_name(key_.user_name);
    request.set_job_id(key_.job_id);
    request.set_start_age(age.count());
    request.set_end_age(age.count() - end_seconds);
    const auto responses = context_.rpc.call_all_and_wait(
        node_ids, kGetNodeProfile, request.SerializeAsString(), kNodeTimeout);
    std::vector<NodeReport> reports;
    for (std::size_t index = 0; index < responses.size(); ++index) {
      const auto work = responses[index].and_then(parse_header<query_wire::NodeProfile>);
      if (!work || work->activity_seconds_size() != std::ssize(kActivityNames)) {
        unreachable_node_ids_.insert(node_ids[index]);
        continue;
      }
      const auto convert_age = [&](double work_age) {
        return std::clamp(age.count() - work_age, 0.0, elapsed_seconds_);
      };
      reports.push_back({node_ids[index], *work, convert_age(work->first_work_age()),
                         convert_age(work->last_work_age())});
      std::ranges::copy(work->activity_seconds(), reports.back().activity.begin());
    }
    return reports;
  }

  Json describe_role(NodeRole role) {
    std::vector<NodeReport> reports =
        fetch_reports(list_node_ids(context_.membership, role), elapsed_seconds_);
    Json description = {{"role", role == NodeRole::storage ? "storage" : "compute"},
                        {"node_count", reports.size()},
                        {"max_scheduler_cpu", 0.0}};
    std::vector<NodeId> node_ids;
    for (const NodeReport& report : reports) {
      node_ids.push_back(report.node_id);
      description["max_scheduler_cpu"] =
          std::max(description["max_scheduler_cpu"].get<double>(),
                   report.activity[Activity::scheduler_cpu] / sum_states(report.activity));
    }
    std::erase_if(reports, [](const NodeReport& report) { return report.work.work_count() == 0; });
    description["working_node_count"] = reports.size();
    description["last_nodes"] = Json::array();
    double end_seconds = elapsed_seconds_;
    if (!reports.empty()) {
      end_seconds = compute_quantile(reports, 0.9, &NodeReport::finish_seconds);
      description["median_start_seconds"] =
          compute_quantile(reports, 0.5, &NodeReport::start_seconds);
      description["finish_seconds"] = {
          {"p50", compute_quantile(reports, 0.5, &NodeReport::finish_seconds)},
          {"p90", end_seconds},
          {"last", compute_quantile(reports, 1, &NodeReport::finish_seconds)}};
      description["last_nodes"] = describe_last_nodes(std::move(reports));
    }
    ActivitySeconds total{};
    for (const NodeReport& report :
         fetch_reports(node_ids, is_active_ ? elapsed_seconds_ : end_seconds)) {
      std::ranges::transform(total, report.activity, total.begin(), std::plus());
    }
    description["activity"] = describe_activity(total);
    return description;
  }

  static Json describe_last_nodes(std::vector<NodeReport> reports) {
    const double median_bytes = compute_quantile(
        reports, 0.5, [](const NodeReport& report) { return report.work.read_bytes(); });
    const double median_cost =
        compute_quantile(reports, 0.5, &NodeReport::get_cpu_seconds_per_byte);
    std::ranges::sort(reports, std::greater(), &NodeReport::finish_seconds);
    reports.resize(std::min(reports.size(), kLastNodeCount));
    Json nodes = Json::array();
    for (const NodeReport& report : reports) {
      const auto states = std::span(report.activity).first(kStateCount);
      std::string_view cause = kActivityNames[std::ranges::max_element(states) - states.begin()];
      if (static_cast<double>(report.work.read_bytes()) > kOutlierFactor * median_bytes) {
        cause = "more_work";
      } else if (report.work.read_bytes() > 0 && cause == kActivityNames.front() &&
                 report.get_cpu_seconds_per_byte() > kOutlierFactor * median_cost) {
        cause = "slower_cpu";
      }
      nodes.push_back({{"node", report.node_id},
                       {"finish_seconds", report.finish_seconds},
                       {"work_count", report.work.work_count()},
                       {"read_bytes", report.work.read_bytes()},
                       {"cpu_seconds", report.work.work_cpu_seconds()},
                       {"cause", cause},
                       {"activity", describe_activity(report.activity)}});
    }
    return nodes;
  }

  NodeContext& context_;
  const JobKey& key_;
  const std::chrono::system_clock::time_point start_time_;
  const double elapsed_seconds_;
  const bool is_active_;
  std::set<NodeId> unreachable_node_ids_;
};

}  // namespace

Json collect_job_profile(NodeContext& context, const ClusterJob& job) {
  return ProfileCollector(context, job.key, job.start_time, job.duration.count(), job.is_active)
      .collect_profile();
}

}  // namespace nearcut
