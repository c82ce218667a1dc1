// Commits 30 years of daily appends of a 4 PB dataset to etcd, without shards, and then plans and
// dispatches 20 TB queries on it. The argument is the node.toml of a cluster whose nodes are down.

#include <malloc.h>

#include <chrono>
#include <deque>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/placement_balancer.h"
#include "catalog/records/record_removal.h"
#include "schedule/test_support.h"
#include "service/config.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::int64_t kDayCount = 10'958;
constexpr double kResolution = 0.01;
constexpr int kLevelCount = 188;
constexpr int kStorageNodeCount = 400;
constexpr int kComputeNodeCount = 200;

std::vector<std::string> make_node_ids(std::string_view role, int node_count) {
  std::vector<std::string> ids;
  for (int index = 0; index < node_count; ++index) {
    ids.push_back(fmt::format("{}-{:03}", role, index));
  }
  return ids;
}

/// Real schedulers that exchange messages in memory. Their work starts and never ends.
class DispatchCluster {
 public:
  DispatchCluster() {
    for (const auto& ids : {storage_ids_, compute_ids_}) {
      for (const std::string& id : ids) {
        hosts_.try_emplace(id, *this, id);
      }
    }
  }

  /// Returns when the coordinator has filled the window of every node.
  void dispatch_job(std::shared_ptr<const JobDescription> job) {
    job_ = std::move(job);
    post_input(compute_ids_.front(), [this](Scheduler& scheduler) {
      scheduler.start_job({.coordinator_id = 1,
                           .identity = {"job", "user"},
                           .description = job_,
                           .storage_node_ids = storage_ids_,
                           .compute_node_ids = compute_ids_});
    });
    for (; !inputs_.empty(); inputs_.pop_front()) {
      Scheduler& scheduler = hosts_.at(inputs_.front().first).scheduler;
      inputs_.front().second(scheduler);
      scheduler.flush();
    }
  }

  /// Returns the heap bytes that the coordinator, its plan and its dataset held.
  std::size_t destroy_coordinator() {
    const auto get_heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
    const std::size_t initial_bytes = get_heap_bytes();
    hosts_.erase(compute_ids_.front());
    const std::size_t scheduler_bytes = initial_bytes - get_heap_bytes();
    hosts_.clear();
    const std::size_t remaining_bytes = get_heap_bytes();
    job_.reset();
    return scheduler_bytes + remaining_bytes - get_heap_bytes();
  }

  std::vector<Clock::time_point> work_start_times;

 private:
  struct Host : NullSchedulerHost {
    Host(DispatchCluster& owner, const std::string& node_id) : cluster(owner), id(node_id) {}

    void send_message(const std::string& node_id, std::string message) override {
      cluster.post_input(node_id, [this, message = std::move(message)](Scheduler& receiver) {
        receiver.handle_message(id, message, {});
      });
    }
    void prepare_job(std::shared_ptr<const JobIdentity> identity, const std::string&) override {
      cluster.post_input(id, [this, identity](Scheduler& receiver) {
        receiver.handle_job_prepared(identity->job_id, cluster.job_);
      });
    }
    void start_work(WorkRequest) override { cluster.work_start_times.push_back(Clock::now()); }
    void start_shared_scan(std::vector<WorkRequest> requests) override {
      start_work(requests.front());
    }

    DispatchCluster& cluster;
    std::string id;
    Scheduler scheduler{{.node_id = id,
                         .work_slot_count = 10,
                         .work_pool_bytes = 4 * kGibibyte,
                         .combine_pool_bytes = 2 * kGibibyte,
                         .checkpoint_pool_bytes = kGibibyte,
                         .result_pool_bytes = kGibibyte},
                        *this};
  };

  void post_input(const std::string& node_id, std::function<void(Scheduler&)> input) {
    inputs_.emplace_back(node_id, std::move(input));
  }

  const std::vector<std::string> storage_ids_ = make_node_ids("storage", kStorageNodeCount);
  const std::vector<std::string> compute_ids_ = make_node_ids("compute", kComputeNodeCount);
  std::deque<std::pair<std::string, std::function<void(Scheduler&)>>> inputs_;
  std::shared_ptr<const JobDescription> job_;
  std::map<std::string, Host> hosts_;
};

Result<Dataset> describe_archive() {
  NEARCUT_ASSIGN_OR_RETURN(Dataset dataset,
                           describe_synthetic_dataset(kDayCount, kResolution, /*seed=*/1));
  Axis level{.name = "level"};
  for (int index = 0; index < kLevelCount; ++index) {
    level.values.push_back(index);
  }
  dataset.grid.level = std::make_shared<Axis>(std::move(level));
  dataset.name = "archive";
  dataset.uuid = generate_random_hex(16);
  return dataset;
}

/// Makes the etcd writes of every daily append. Returns the blobs of the last version.
Result<std::vector<std::string>> append_days(EtcdClient& etcd, DataCatalog& catalog,
                                             Dataset dataset) {
  const std::shared_ptr<const Axis> time = dataset.grid.time;
  IngestPlan plan;
  std::map<std::int64_t, std::shared_ptr<const Dataset>> versions;
  const auto load_version = [&](const VersionRecord& record) {
    return versions.at(record.version());
  };
  for (std::int64_t day = 0; day < kDayCount; ++day) {
    // The version that the previous append superseded has had its day of retention.
    NEARCUT_RETURN_IF_ERROR(remove_records(
        catalog, dataset.name,
        {[](const IngestRecord&) { return false; }, [](const VersionRecord&) { return true; }},
        load_version));
    const std::string generation = generate_random_hex(16);
    const Dataset base = dataset;
    dataset.version = day + 1;
    Axis days = *time;
    for (std::vector<double>* values : {&days.values, &days.lower_bounds, &days.upper_bounds}) {
      values->resize(std::min(std::ssize(*values), day + 1));
    }
    dataset.grid.time = std::make_shared<Axis>(std::move(days));
    dataset.extents.push_back({{day, day + 1}, generation});
    plan = day == 0 ? plan_ingest_attempt(dataset)
                    : plan_change_attempt(plan.record.version(), base, {dataset}, generation);
    NEARCUT_RETURN_IF_ERROR(
        etcd.put_key(get_ingest_key(generate_random_hex(32)), plan.record.SerializeAsString()));
    NEARCUT_RETURN_IF_ERROR(catalog.update_records([&](const DataSnapshot& snapshot) {
      return build_commit_transaction(snapshot, generation, /*verified_epoch=*/1,
                                      get_record_time());
    }));
    NEARCUT_ASSIGN_OR_RETURN(
        dataset, assemble_dataset_from_blobs(dataset.name, dataset.version, plan.blobs));
    versions[dataset.version] = std::make_shared<Dataset>(dataset);
    versions.erase(dataset.version - 2);
  }
  return plan.blobs;
}

/// Times a query whose dataset is not yet in the gateway's cache.
Result<Json> measure_query(DataCatalog& catalog, const std::vector<std::string>& blobs,
                           std::string_view box, std::string_view last_filters) {
  const std::string query = fmt::format(
      R"({{"dataset": "archive", "variables": ["sst"], "box": {}, "filters": [{{"name": "decode"}},
          {{"name": "mask", "keep": "quality_level >= 4"}},
          {{"name": "regrid", "method": "conservative", "resolution": 0.25}}{}]}})",
      box, last_filters);
  DispatchCluster cluster;
  const Clock::time_point start_time = Clock::now();
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog.read_snapshot());
  const auto resolve_dataset = [&](const std::string& name, std::optional<std::int64_t>) {
    return assemble_dataset_from_blobs(name, snapshot->get_dataset(name).last_version(), blobs)
        .map([](Dataset dataset) { return std::make_shared<const Dataset>(std::move(dataset)); });
  };
  NEARCUT_ASSIGN_OR_RETURN(auto plan, plan_query(query, {resolve_dataset}));
  Json figures = {{"selected_bytes", plan->selected_bytes},
                  {"segment_count", plan->input_segment_count}};
  const Dataset& dataset = *plan->sources.front().scan.dataset;
  cluster.dispatch_job(
      std::make_shared<PlannedJob>(std::move(plan), [&](const SegmentPosition& position) {
        return snapshot->placement->get_segment_holders(dataset, position);
      }));
  if (cluster.work_start_times.empty()) {
    return make_error(ErrorCode::internal, "no task of the query with box={} started", box);
  }
  figures["plan_ms"] =
      std::chrono::duration<double, std::milli>(cluster.work_start_times.front() - start_time)
          .count();
  figures["started_task_count"] = cluster.work_start_times.size();
  figures["coordinator_memory_bytes"] = cluster.destroy_coordinator();
  return figures;
}

/// Returns the groups that the busiest node must copy after `nodes.front()` is lost.
Result<std::size_t> count_repair_groups(const PlacementMap& map,
                                        const std::vector<StorageNode>& nodes) {
  PlacementMap repaired = map;
  repaired.excluded_nodes[nodes.front().id] = map.epoch + 1;
  NEARCUT_RETURN_IF_ERROR(balance_placement(repaired, nodes, map.epoch + 1));
  std::map<std::string, std::size_t> counts;
  std::size_t max_count = 0;
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    for (const std::string& id : repaired.groups[index].replicas) {
      max_count = std::max(max_count, map.groups[index].has_replica(id) ? 0 : ++counts[id]);
    }
  }
  return max_count;
}

Result<Json> run_benchmark(const std::filesystem::path& config_path) {
  NEARCUT_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path));
  EtcdClient etcd(make_etcd_options(config));
  CatalogCache cache(etcd, /*snapshot_path=*/{});
  NEARCUT_RETURN_IF_ERROR(cache.start());
  DataCatalog catalog(etcd, cache);

  std::vector<StorageNode> nodes;
  for (const std::string& id : make_node_ids("storage", kStorageNodeCount)) {
    nodes.push_back({id});
  }
  PlacementMap map;
  NEARCUT_RETURN_IF_ERROR(balance_placement(map, nodes, /*next_epoch=*/1));
  NEARCUT_RETURN_IF_ERROR(etcd.put_key(get_placement_key(), serialize_placement_map(map)));
  NEARCUT_ASSIGN_OR_RETURN(const Dataset dataset, describe_archive());
  NEARCUT_ASSIGN_OR_RETURN(const auto blobs, append_days(etcd, catalog, dataset));

  Json figures = {{"dataset_bytes",
                   catalog.get_snapshot()->get_dataset(dataset.name).latest().uncompressed_bytes()},
                  {"dataset_segment_count", get_segment_count(dataset)}};
  NEARCUT_ASSIGN_OR_RETURN(const std::size_t group_count, count_repair_groups(map, nodes));
  figures["repair_uncompressed_bytes_per_node"] =
      figures["dataset_bytes"].get<std::uint64_t>() / map.groups.size() * group_count;
  constexpr std::string_view kOneLevel = R"({"level": [0, 0]})";
  constexpr std::string_view kAllLevels = R"({"time": ["2030-01-01", "2030-02-24"]})";
  constexpr std::string_view kTimeMean = R"(, {"name": "reduce_time", "statistics": ["mean"]})";
  Json& queries = figures["queries"];
  NEARCUT_ASSIGN_OR_RETURN(queries["one_level_mean"],
                           measure_query(catalog, blobs, kOneLevel, kTimeMean));
  NEARCUT_ASSIGN_OR_RETURN(queries["all_levels_mean"],
                           measure_query(catalog, blobs, kAllLevels, kTimeMean));
  NEARCUT_ASSIGN_OR_RETURN(queries["one_level_daily"],
                           measure_query(catalog, blobs, kOneLevel, ""));
  etcd.stop();
  return figures;
}

}  // namespace
}  // namespace nearcut

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "Usage: catalog_benchmark NODE_TOML\n");
    return 2;
  }
  const auto figures = nearcut::run_benchmark(argv[1]);
  fmt::print(figures ? stdout : stderr, "{}\n",
             figures ? figures->dump() : figures.error().message);
  return figures ? 0 : 1;
}
