#include "node/outage_check.h"

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text.h"
#include "catalog/records/data_catalog.h"
#include "catalog/records/placement_transactions.h"
#include "catalog/replication/catalog_lease.h"
#include "catalog/replication/lease_protocol.h"
#include "net/certificate_expiry.h"
#include "node/etcd_monitor.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kProbeTimeout{500};
/// Each probe takes a thread and a TLS connection.
constexpr std::size_t kMaxProbeCount = 8;

std::string format_ids(const std::set<NodeId>& ids) {
  return join_names(std::vector(ids.begin(), ids.end()));
}

class OutageCheck final : public Service {
 public:
  explicit OutageCheck(NodeContext& context) : context_(context) {}

  void describe_cluster_status(Json& cluster) override {
    std::set<NodeId> down_ids;
    std::vector<Json*> unreachable_nodes;
    for (Json& node : cluster.at("nodes")) {
      if (node.at("role") != "metadata" && node.at("state") == "unreachable") {
        unreachable_nodes.push_back(&node);
        // A busy node can miss the status request, but keeps its lease.
        if (!node.value("is_live", false) || !context_.catalog.is_synchronized()) {
          down_ids.insert(node.at("id").get<NodeId>());
        }
      }
    }
    Json& problems = cluster["problems"];
    add_certificate_problems(unreachable_nodes, problems);
    if (!down_ids.empty()) {
      const CatalogCache::Entry entry = context_.catalog.find_entry(get_placement_key());
      const PlacementMap map =
          entry ? parse_placement_map(entry->value).value_or(PlacementMap{}) : PlacementMap{};
      add_group_problem(map, down_ids, problems);
      add_witness_problem(down_ids, problems);
      add_ingest_problem(map, down_ids, problems);
    }
    cluster["catalog"] = describe_catalog(cluster.at("nodes"), down_ids);
  }

 private:
  LeaseRecord read_lease_record() const {
    return read_lease_view(std::bind_front(&CatalogCache::find_entry, &context_.catalog)).record;
  }

  /// The tolerated failures are those of further etcd members or witnesses with which writes work.
  Json describe_catalog(const Json& nodes, const std::set<NodeId>& down_ids) const {
    std::int64_t member_count = 0;
    std::int64_t ready_count = 0;
    for (const Json& node : nodes) {
      if (node.at("role") == "metadata") {
        ++member_count;
        ready_count += node.at("state") == "ready" ? 1 : 0;
      }
    }
    std::int64_t failure_count = std::max<std::int64_t>(ready_count - (member_count / 2 + 1), -1);
    const LeaseRecord record = read_lease_record();
    for (const LeaseConfiguration* configuration : {&record.current(), &record.former()}) {
      const auto& ids = configuration->witness_ids();
      const auto live_count =
          std::ranges::count_if(ids, [&](const NodeId& id) { return !down_ids.contains(id); });
      while (!ids.empty() && failure_count >= 0 &&
             (live_count < failure_count ||
              !is_write_quorum(live_count - failure_count, ids.size()))) {
        --failure_count;
      }
    }
    return {{"etcd_member_count", member_count},
            {"witness_ids", record.current().witness_ids()},
            {"tolerated_failure_count", failure_count}};
  }

  /// A node with an expired certificate cannot report it, because its peers refuse it.
  void add_certificate_problems(const std::vector<Json*>& nodes, Json& problems) const {
    if (!context_.config.is_tls_enabled) {
      return;
    }
    std::vector<std::future<Result<std::time_t>>> probes;
    for (std::size_t index = 0; index < std::min(nodes.size(), kMaxProbeCount); ++index) {
      probes.push_back(std::async(std::launch::async, fetch_certificate_expiry,
                                  nodes[index]->at("http_url").get<std::string>(),
                                  context_.config.tls_files, "", kProbeTimeout));
    }
    for (std::size_t index = 0; index < probes.size(); ++index) {
      if (const Result<std::time_t> expiry_time = probes[index].get()) {
        (*nodes[index])["certificate_expiry_time"] = *expiry_time;
        if (const auto problem = find_certificate_problem(*nodes[index])) {
          problems.push_back(*problem);
        }
      }
    }
  }

  void add_ingest_problem(PlacementMap map, const std::set<NodeId>& down_ids,
                          Json& problems) const {
    if (const Status status = exclude_nodes(map, down_ids, *context_.membership.get_members());
        !status && !map.groups.empty()) {
      problems.push_back(
          fmt::format("ingests fail, because {}; start them, add storage nodes, or cancel a drain",
                      status.error().message));
    }
  }

  static void add_group_problem(const PlacementMap& map, const std::set<NodeId>& down_ids,
                                Json& problems) {
    std::set<NodeId> holder_ids;
    std::size_t group_count = 0;
    for (const PlacementGroup& group : map.groups) {
      const std::vector<NodeId> holders = group.get_holders();
      if (std::ranges::all_of(holders, [&](const NodeId& id) { return down_ids.contains(id); })) {
        holder_ids.insert(holders.begin(), holders.end());
        ++group_count;
      }
    }
    if (group_count > 0) {
      problems.push_back(
          fmt::format("{} placement groups are unreadable, because all their replicas are on nodes "
                      "that are down; start the nodes [{}] with their disks",
                      group_count, format_ids(holder_ids)));
    }
  }

  void add_witness_problem(const std::set<NodeId>& down_ids, Json& problems) const {
    const LeaseRecord record = read_lease_record();
    for (const LeaseConfiguration* configuration : {&record.current(), &record.former()}) {
      const auto& witness_ids = configuration->witness_ids();
      std::set<NodeId> missing_ids;
      std::ranges::copy_if(witness_ids, std::inserter(missing_ids, missing_ids.end()),
                           [&](const NodeId& id) { return down_ids.contains(id); });
      if (!is_write_quorum(witness_ids.size() - missing_ids.size(), witness_ids.size())) {
        problems.push_back(fmt::format(
            "writes fail, because the witnesses [{}] are down; start them, or remove them",
            format_ids(missing_ids)));
        return;
      }
    }
    if (const Status status = context_.catalog_lease.confirm_catalog(); !status) {
      problems.push_back(status.error().message);
    }
  }

  NodeContext& context_;
};

}  // namespace

std::unique_ptr<Service> create_outage_check(NodeContext& context) {
  return std::make_unique<OutageCheck>(context);
}

}  // namespace nearcut
