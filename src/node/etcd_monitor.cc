#include "node/etcd_monitor.h"

#include <fmt/chrono.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/thread.h"
#include "catalog/relay/relay_client.h"
#include "etcd/backoff.h"
#include "etcd/etcd_members.h"
#include "etcd/member_admission.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kReportInterval{1000};
/// Limits the repeated reports of all nodes to 100 per second and member.
constexpr milliseconds kReportIntervalPerNode{10};
constexpr milliseconds kReportTimeout{1000};
/// The interval grows with the cluster, which bounds the load of all gateways on etcd.
constexpr milliseconds kMinProbeInterval{5000};
constexpr milliseconds kProbeIntervalPerNode{100};

struct MemberGauge {
  const char* name;
  const char* help;
  double (*get_value)(const Json& member);
};

constexpr auto kMemberGauges = std::to_array<MemberGauge>({
    {"nearcut_etcd_member_ready",
     "1 if the etcd member answers and has a leader and no alarm, else 0",
     [](const Json& member) -> double { return member.at("state") == "ready" ? 1 : 0; }},
    {"nearcut_etcd_alarms", "The alarms that the etcd member reports",
     [](const Json& member) { return static_cast<double>(member.value("alarms", Json()).size()); }},
    {"nearcut_etcd_database_bytes", "The size of the etcd member's database",
     [](const Json& member) { return member.value("database_bytes", std::nan("")); }},
    {"nearcut_etcd_certificate_expiry_timestamp_seconds",
     "The Unix time at which the etcd member's certificate expires",
     [](const Json& member) { return member.value("certificate_expiry_time", std::nan("")); }},
});

}  // namespace

EtcdMonitor::EtcdMonitor(NodeContext& context) : context_(context) {
  if (context.config.role != NodeRole::compute) {
    return;
  }
  for (const std::string& endpoint : context.config.etcd_endpoints) {
    for (const MemberGauge& gauge : kMemberGauges) {
      const double& value = gauges_[endpoint][gauge.name] = std::nan("");
      const auto read_value = [this, &value] {
        const std::lock_guard lock(mutex_);
        return value;
      };
      context.metrics.add_gauge(gauge.name, gauge.help, read_value, {{"member", endpoint}});
    }
  }
}

void EtcdMonitor::start() {
  if (context_.config.role == NodeRole::storage) {
    task_.start("etcd-report", kReportInterval, [this](const std::stop_token& stop_token) {
      if (report_last_write()) {
        sleep_unless_stopped(stop_token, kReportIntervalPerNode * count_members());
      }
      return Status();
    });
    return;
  }
  task_.start("etcd-monitor", kMinProbeInterval, [this](const std::stop_token& stop_token) {
    // Followers are many, and may all have started at once.
    if (context_.relay != nullptr && !std::exchange(has_probed_, true)) {
      sleep_unless_stopped(stop_token, kMinProbeInterval);
      sleep_unless_stopped(stop_token, draw_jitter(kProbeIntervalPerNode * count_members()));
    }
    std::ignore = describe_members();
    sleep_unless_stopped(stop_token, kProbeIntervalPerNode * count_members());
    return Status();
  });
}

Json EtcdMonitor::describe_members() {
  Json members = describe_etcd_members(context_.etcd, make_etcd_options(context_.config));
  const std::lock_guard lock(mutex_);
  for (const Json& member : members) {
    for (const MemberGauge& gauge : kMemberGauges) {
      gauges_[member.at("http_url")][gauge.name] = gauge.get_value(member);
    }
  }
  return members;
}

std::int64_t EtcdMonitor::count_members() const {
  return std::ssize(*context_.membership.get_members());
}

bool EtcdMonitor::report_last_write() {
  const std::set<std::string> waiting_endpoints =
      context_.relay != nullptr && context_.relay->is_following()
          ? context_.relay->list_waiting_endpoints()
          : context_.etcd.list_waiting_endpoints();
  if (context_.catalog.is_synchronized() || waiting_endpoints.empty()) {
    return false;
  }
  const CatalogLabel label = context_.catalog.get_label();
  const Json report = {
      {"node_id", context_.self.id},
      {"write_id", label.write_id},
      {"revision", label.revision},
      {"storage_node_count",
       std::ranges::count(*context_.membership.get_members(), NodeRole::storage, &Member::role)}};
  for (const std::string& endpoint : waiting_endpoints) {
    std::ignore = context_.etcd.call_member(endpoint, kReportWriteMethod, report, kReportTimeout);
  }
  return true;
}

std::optional<std::string> find_certificate_problem(const Json& node) {
  const std::time_t expiry_time = node.value("certificate_expiry_time", std::time_t{0});
  if (expiry_time == 0 || expiry_time >= std::time(nullptr)) {
    return std::nullopt;
  }
  return fmt::format(
      "the certificate of '{}' expired at {:%FT%TZ}; run `nearcut cluster init`, install the "
      "node's new files and restart it (on one machine, only restart it)",
      node.value("id", ""), fmt::gmtime(expiry_time));
}

Json list_catalog_problems(const Json& nodes) {
  std::set<std::string> problems;
  const Json* latest_refusing_node = nullptr;
  bool has_leader = false;
  for (const Json& node : nodes) {
    has_leader |= node.value("has_leader", false);
    if (node.contains("alarms")) {
      problems.insert(node.at("reason").get<std::string>());
    }
    if (node.value("is_corrupt", false)) {
      problems.insert(fmt::format("the etcd member '{}' is corrupt: {}", node.value("id", ""),
                                  node.value("reason", "")));
    }
    if (const auto problem = find_certificate_problem(node)) {
      problems.insert(*problem);
    }
    if (node.value("has_catalog_conflict", false) &&
        (latest_refusing_node == nullptr ||
         node.at("catalog_revision") > latest_refusing_node->at("catalog_revision"))) {
      latest_refusing_node = &node;
    }
  }
  if (latest_refusing_node != nullptr) {
    problems.insert(fmt::format("node '{}' has the latest catalog of those that report: {}",
                                latest_refusing_node->value("id", ""),
                                latest_refusing_node->value("reason", "")));
  }
  if (!has_leader) {
    problems.insert(
        "this node reaches no quorum of etcd, so writes fail; start or reconnect the members");
  }
  return problems;
}

}  // namespace nearcut
