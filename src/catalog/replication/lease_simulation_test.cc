// A seeded simulation of LeaseProtocol alone. `--gtest_random_seed=N` selects other seeds.

#include <gtest/gtest.h>

#include <random>

#include "catalog/replication/lease_test_support.h"

namespace nearcut {
namespace {

constexpr int kSeedCount = 3000;
constexpr int kStepCount = 120;
constexpr std::size_t kMaxConcurrentOperationCount = 3;

struct OperationCounts {
  int answer_count = 0;
  int acknowledgement_count = 0;
};

/// Further steps run while the messages of an operation are in transit.
class LeaseSimulation {
 public:
  /// `counts` receives the operations that succeed after the rollback.
  LeaseSimulation(int seed, OperationCounts& counts) : generator_(seed), counts_(counts) {}

  void run_steps() {
    ASSERT_TRUE(start_fake_cluster(cluster_, witness_count_));
    if (draw_integer(30) == 0) {
      for (std::size_t count = 3; count < PublicationChain::kMaxLength; ++count) {
        ASSERT_TRUE(cluster_.nodes.at("writer")->write_catalog());
      }
    }
    etcd_snapshot_ = cluster_.etcd;
    cluster_.on_message = [this, period = 2 << draw_integer(5)] {
      while (busy_nodes_.size() < kMaxConcurrentOperationCount && step_count_ < kStepCount &&
             draw_integer(period) == 0) {
        run_step();
      }
    };
    while (step_count_ < kStepCount) {
      run_step();
    }
    check_restore();
  }

 private:
  int draw_integer(int exclusive_max) { return static_cast<int>(generator_() % exclusive_max); }

  NodeId draw_storage_id() {
    return fmt::format("s{}", draw_integer(has_disk_loss_ ? witness_count_ : kFakeStorageCount));
  }

  void run_step() {
    if (++step_count_ == snapshot_step_) {
      etcd_snapshot_ = cluster_.etcd;
    } else if (step_count_ == rollback_step_) {
      cluster_.roll_back_etcd(etcd_snapshot_);
      cluster_.is_rollback_hidden = draw_integer(2) == 0;
    }
    const std::array<NodeId, 4> ids{"reader", "writer", draw_storage_id(), draw_storage_id()};
    FakeLeaseNode& node = *cluster_.nodes.at(ids[draw_integer(ids.size())]);
    const bool is_idle = std::ranges::count(busy_nodes_, &node) == 0;
    const int weight = step_count_ > rollback_step_ ? 1 : 0;
    busy_nodes_.push_back(&node);
    switch (draw_integer(10)) {
      case 0:
        partition_network();
        break;
      case 1:
        if (is_idle) {
          restart_node(node);
        }
        break;
      case 2:
        if (!has_disk_loss_ && draw_integer(3) == 0) {
          select_configuration();
        }
        node.disk = node.cache;
        break;
      case 3:
      case 4:
        counts_.acknowledgement_count += node.write_catalog() ? weight : 0;
        break;
      case 5:
        cluster_.time += kLeaseDuration * draw_integer(4) / 4;
        std::ignore = node.protocol->renew_in_background();
        break;
      case 6:
        std::ignore = node.refresh_catalog(/*is_quick=*/false);
        break;
      default:
        const Result<bool> is_fresh = node.read_catalog();
        EXPECT_TRUE(is_fresh.value_or(true)) << "stale read at step " << step_count_;
        counts_.answer_count += is_fresh ? weight : 0;
    }
    busy_nodes_.pop_back();
  }

  void partition_network() {
    cluster_.etcd_side = std::array{0, 0, 1, -1}[draw_integer(4)];
    if (draw_integer(2) == 0) {
      const int period = 2 + draw_integer(5);
      for (const auto& [id, node] : cluster_.nodes) {
        node->side = draw_integer(period) == 0 ? 1 : 0;
      }
    }
  }

  /// A disk is lost only if two other nodes, one of them a witness, have its writes.
  void restart_node(FakeLeaseNode& node) {
    const auto count_copies = [&](const auto& ids) {
      return std::ranges::count_if(ids, [&](const NodeId& id) {
        const FakeLeaseNode& other = *cluster_.nodes.at(id);
        return &other != &node && other.disk.includes_writes(node.disk.write_ids);
      });
    };
    const auto witness_count = count_copies(cluster_.selected_configuration.witness_ids());
    const auto holder_count = count_copies(cluster_.selected_configuration.holder_ids());
    if (has_disk_loss_ && witness_count >= 1 && witness_count + holder_count >= 2) {
      // This node is never drawn, so it has the first catalog.
      node.disk = cluster_.nodes.at("s6")->disk;
    }
    node.restart();
  }

  void select_configuration() {
    std::set<NodeId> ids;
    for (const int count = 3 + draw_integer(3); std::ssize(ids) < count;) {
      ids.insert(draw_storage_id());
    }
    LeaseConfiguration& configuration = cluster_.selected_configuration;
    configuration.mutable_witness_ids()->Assign(ids.begin(), ids.end());
    configuration.clear_holder_ids();
    for (const char* id : {"reader", "writer"}) {
      if (draw_integer(2) == 0) {
        configuration.add_holder_ids(id);
      }
    }
  }

  void check_restore() {
    const auto completions = parse_completions(cluster_.etcd.completions);
    ASSERT_TRUE(completions);
    const auto latest = std::ranges::max_element(cluster_.nodes, {}, [&](const auto& entry) {
      const FakeCatalog& copy = entry.second->disk;
      return std::pair(rank_branch(copy.view->publications,
                                   cluster_.etcd.catalog.view->publications, *completions),
                       copy.revision);
    });
    EXPECT_TRUE(latest->second->disk.includes_writes(cluster_.acknowledged_ids))
        << "the restore loses a write";
  }

  std::mt19937 generator_;
  OperationCounts& counts_;
  const int witness_count_ = 3 + draw_integer(3);
  /// The other seeds change the configuration instead.
  const bool has_disk_loss_ = draw_integer(2) == 0;
  const int snapshot_step_ = draw_integer(kStepCount / 3);
  const int rollback_step_ = snapshot_step_ + 1 + draw_integer(kStepCount / 4);
  int step_count_ = 0;
  FakeLeaseCluster cluster_;
  FakeEtcd etcd_snapshot_;
  std::vector<FakeLeaseNode*> busy_nodes_;
};

TEST(LeaseSimulationTest, NoReadIsStaleAndTheRestoreLosesNoWrite) {
  OperationCounts counts;
  const int first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  for (int seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    LeaseSimulation(seed, counts).run_steps();
  }
  EXPECT_GT(counts.answer_count, kSeedCount);
  EXPECT_GT(counts.acknowledgement_count, kSeedCount);
}

}  // namespace
}  // namespace nearcut
