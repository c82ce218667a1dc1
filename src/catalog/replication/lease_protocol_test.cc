#include "catalog/replication/lease_protocol.h"

#include <gtest/gtest.h>

#include <random>
#include "catalog/replication/lease_test_support.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

class LeaseProtocolTest : public ::testing::Test {
 protected:
  LeaseProtocolTest() {
    EXPECT_TRUE(start_fake_cluster(cluster_, /*witness_count=*/3));
    first_etcd_ = cluster_.etcd;
  }

  FakeLeaseNode& get_node(const NodeId& id) { return *cluster_.nodes.at(id); }

  void restart_with_stale_disk(const NodeId& id) {
    get_node(id).disk = first_etcd_.catalog;
    get_node(id).restart();
  }

  void select_witnesses(const std::set<NodeId>& ids) {
    cluster_.selected_configuration.mutable_witness_ids()->Assign(ids.begin(), ids.end());
  }

  void isolate_nodes(const std::set<NodeId>& ids) {
    for (const auto& [id, node] : cluster_.nodes) {
      node->side = ids.contains(id) ? 1 : 0;
    }
  }

  /// Returns whether the write is acknowledged.
  bool write_catalog(const NodeId& id = "writer") { return get_node(id).write_catalog(); }

  /// Returns whether the node answers, and fails the test if the answer is stale.
  bool read_catalog(const NodeId& id = "reader") {
    const Result<bool> is_fresh = get_node(id).read_catalog();
    EXPECT_TRUE(is_fresh.value_or(true)) << id;
    return is_fresh.has_value();
  }

  FakeLeaseCluster cluster_;
  FakeEtcd first_etcd_;
};

TEST_F(LeaseProtocolTest, HolderAnswersWithoutMessagesUntilItsLeaseExpires) {
  ASSERT_TRUE(get_node("reader").protocol->renew_in_background());
  isolate_nodes({"reader"});

  EXPECT_TRUE(read_catalog());
  cluster_.time += kLeaseDuration;
  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, NodeThatIsNoHolderConfirmsEachRequest) {
  isolate_nodes({"s5"});

  EXPECT_FALSE(read_catalog("s5"));
}

TEST_F(LeaseProtocolTest, WriterWaitsOnlyForUnreachableHolders) {
  isolate_nodes({"s0"});
  ASSERT_TRUE(write_catalog());
  EXPECT_LT(cluster_.time, kLeaseDuration);
  EXPECT_TRUE(read_catalog());

  isolate_nodes({"reader"});
  ASSERT_TRUE(write_catalog());
  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, OneOutdatedWitnessConfirmsNoReader) {
  isolate_nodes({"reader", "s0"});
  ASSERT_TRUE(write_catalog());

  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, NewWitnessesAcknowledgeNothingWithoutTheFormerOnes) {
  isolate_nodes({"reader", "s0", "s1"});
  select_witnesses({"s2", "s3", "s4"});

  EXPECT_FALSE(write_catalog());
  EXPECT_FALSE(write_catalog());
  EXPECT_TRUE(read_catalog());
}

TEST_F(LeaseProtocolTest, ReaderFollowsReplacedWitnessesWithoutEtcd) {
  isolate_nodes({"reader"});
  select_witnesses({"s3", "s4", "s5"});
  ASSERT_TRUE(write_catalog());
  isolate_nodes({"reader", "s0", "s1", "s2"});
  ASSERT_TRUE(write_catalog());
  EXPECT_FALSE(read_catalog());

  isolate_nodes({});
  cluster_.etcd_side = -1;
  EXPECT_TRUE(read_catalog());
}

TEST_F(LeaseProtocolTest, WitnessesThatRefuseEtcdConfirmOnlyReadersThatRefuseItToo) {
  for (const char* id : {"s0", "s1", "reader"}) {
    get_node(id).has_conflict = true;
  }
  cluster_.time += kLeaseDuration;

  EXPECT_TRUE(read_catalog("reader"));
  EXPECT_FALSE(read_catalog("writer"));
  EXPECT_FALSE(write_catalog());
}

TEST_F(LeaseProtocolTest, RolledBackEtcdAndOneOutdatedWitnessConfirmNoReader) {
  isolate_nodes({"reader", "s0"});
  ASSERT_TRUE(write_catalog());
  cluster_.roll_back_etcd(first_etcd_);
  cluster_.etcd_side = get_node("reader").side;

  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, WitnessesThatARolledBackEtcdSelectedConfirmNoReader) {
  isolate_nodes({"reader", "s3", "s4", "s5"});
  ASSERT_TRUE(write_catalog());
  cluster_.roll_back_etcd(first_etcd_);
  cluster_.etcd_side = get_node("reader").side;
  select_witnesses({"s3", "s4", "s5"});

  EXPECT_FALSE(get_node("reader").protocol->publish_writes());
  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, EtcdAloneConfirmsReadersUntilItRestarts) {
  ASSERT_TRUE(get_node("reader").protocol->renew_in_background());
  isolate_nodes({"s0", "s1", "s2"});
  cluster_.time += kLeaseDuration;
  EXPECT_TRUE(read_catalog());

  ++cluster_.etcd_session_id;
  cluster_.time += kLeaseDuration;
  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, HalfOfFourWitnessesConfirmReadersWithEtcdButNoWrite) {
  select_witnesses({"s0", "s1", "s2", "s3"});
  ASSERT_TRUE(write_catalog());
  isolate_nodes({"s0", "s1"});
  cluster_.time += kLeaseDuration;
  ++cluster_.etcd_session_id;

  EXPECT_TRUE(read_catalog());
  EXPECT_FALSE(write_catalog());
}

TEST_F(LeaseProtocolTest, OneOfTwoWitnessesConfirmsWritesAndReadersWithEtcd) {
  select_witnesses({"s0", "s1"});
  ASSERT_TRUE(write_catalog());
  isolate_nodes({"s0"});

  EXPECT_TRUE(write_catalog());
  EXPECT_TRUE(read_catalog());
}

TEST_F(LeaseProtocolTest, RemovedWitnessesDoNotBlockWrites) {
  isolate_nodes({"s0", "s1"});
  cluster_.removed_ids = {"s0", "s1"};
  select_witnesses({"s2", "s3", "s4"});

  EXPECT_TRUE(write_catalog());
  EXPECT_FALSE(cluster_.etcd.catalog.view->record.has_former());
}

TEST_F(LeaseProtocolTest, RestartedWitnessesConfirmOnlyAllTogether) {
  const FakeCatalog stale_disk = get_node("s0").disk;
  isolate_nodes({"reader", "s2"});
  ASSERT_TRUE(write_catalog());
  get_node("s0").disk = stale_disk;
  cluster_.etcd_side = -1;
  for (const auto& [id, node] : cluster_.nodes) {
    node->restart();
  }

  isolate_nodes({"s1"});
  EXPECT_FALSE(read_catalog());
  isolate_nodes({});
  EXPECT_TRUE(read_catalog());
}

TEST_F(LeaseProtocolTest, WitnessThatLosesItsDiskDuringAPublicationStoresItAgain) {
  FakeLeaseNode& witness = get_node("s0");
  std::optional<FakeCatalog> stale_disk = witness.disk;
  cluster_.on_stored = [&](const NodeId& id) {
    if (id == "s0" && stale_disk) {
      witness.disk = *std::exchange(stale_disk, std::nullopt);
      witness.restart();
      EXPECT_TRUE(witness.protocol->renew_in_background());
      isolate_nodes({"reader", "s2"});
    }
  };
  ASSERT_TRUE(write_catalog());

  isolate_nodes({"reader", "s0", "s2"});
  EXPECT_TRUE(read_catalog());
}

TEST_F(LeaseProtocolTest, RolledBackEtcdDoesNotRecoverAWitnessThatLostItsDisk) {
  isolate_nodes({"reader", "s0"});
  ASSERT_TRUE(write_catalog());
  cluster_.roll_back_etcd(first_etcd_);
  restart_with_stale_disk("s1");
  ASSERT_FALSE(get_node("s2").refresh_catalog(/*is_quick=*/false));

  // Both remaining copies are unreachable, and then the last witness to answer has one.
  for (const auto& ids : {std::set<NodeId>{"s2", "writer"}, std::set<NodeId>{"writer"}}) {
    isolate_nodes(ids);
    EXPECT_FALSE(read_catalog("s1"));
    EXPECT_FALSE(read_catalog());
    EXPECT_FALSE(write_catalog("reader"));
  }
}

TEST_F(LeaseProtocolTest, WitnessesRecoverAWriteThatOnlyAHolderHasKept) {
  ASSERT_TRUE(write_catalog());
  cluster_.roll_back_etcd(first_etcd_);
  for (const char* id : {"s0", "s1", "s2"}) {
    restart_with_stale_disk(id);
  }

  EXPECT_TRUE(read_catalog("s0"));
}

TEST_F(LeaseProtocolTest, ClusterRestartsWithoutOneWitness) {
  ASSERT_TRUE(write_catalog());
  for (const auto& [id, node] : cluster_.nodes) {
    node->restart();
  }
  isolate_nodes({"s0"});

  EXPECT_TRUE(read_catalog());
  EXPECT_TRUE(write_catalog());
}

TEST_F(LeaseProtocolTest, WitnessRecoversAlthoughEtcdFailsDuringItsPoll) {
  get_node("s1").restart();
  isolate_nodes({"s0"});
  // Two requests to etcd and their responses precede the poll.
  cluster_.on_message = [this, count = 0]() mutable { cluster_.etcd_side = ++count > 4 ? -1 : 0; };

  EXPECT_TRUE(read_catalog("s1"));
}

TEST_F(LeaseProtocolTest, HigherRevisionOfAnotherBranchIsNotConfirmedWithoutEtcd) {
  isolate_nodes({"reader"});
  ASSERT_TRUE(write_catalog());
  cluster_.roll_back_etcd(first_etcd_);
  cluster_.etcd_side = get_node("reader").side;
  for (std::size_t count = 0; count < 2 * PublicationChain::kMaxLength; ++count) {
    ASSERT_FALSE(write_catalog("reader"));
  }
  isolate_nodes({});
  cluster_.etcd_side = -1;

  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, ReaderBeforeTheListedPublicationsCatchesUpWithoutEtcd) {
  for (std::size_t count = 0; count < 2 * PublicationChain::kMaxLength; ++count) {
    ASSERT_TRUE(write_catalog());
  }
  cluster_.etcd_side = -1;

  EXPECT_TRUE(read_catalog());
}

TEST_F(LeaseProtocolTest, WriteThatEtcdLosesBeforeTheWitnessesStoreItIsNotAcknowledged) {
  const std::int64_t first_index = get_node("writer").get_view()->version.publication_index();
  bool has_rolled_back = false;
  cluster_.on_message = [&] {
    if (get_node("writer").get_view()->version.publication_index() > first_index &&
        !std::exchange(has_rolled_back, true)) {
      cluster_.roll_back_etcd(first_etcd_);
      // This approves the reader's session with the rolled-back etcd.
      EXPECT_TRUE(get_node("reader").protocol->renew_in_background());
    }
  };
  EXPECT_FALSE(write_catalog());
  isolate_nodes({"s0", "s1", "s2"});
  cluster_.time += kLeaseDuration;

  EXPECT_TRUE(read_catalog());
}

TEST_F(LeaseProtocolTest, HolderThatARollbackRemovesHasNoLease) {
  const LeaseConfiguration first_configuration = cluster_.selected_configuration;
  cluster_.selected_configuration.clear_holder_ids();
  ASSERT_TRUE(write_catalog());
  const FakeEtcd snapshot = cluster_.etcd;
  const auto configuration = std::exchange(cluster_.selected_configuration, first_configuration);
  isolate_nodes({"s0", "s1", "s2"});
  ASSERT_FALSE(write_catalog("reader"));
  isolate_nodes({});
  ASSERT_TRUE(get_node("reader").protocol->renew_lease());
  cluster_.selected_configuration = configuration;
  cluster_.roll_back_etcd(snapshot);
  ASSERT_TRUE(write_catalog());

  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, NoReadIsStaleUnderRandomPartitionsRestartsAndReconfigurations) {
  std::mt19937 generator(1);  // NOLINT(cert-msc*): the test must be reproducible.
  int answer_count = 0;
  int acknowledgement_count = 0;
  for (int step = 0; step < 100'000 && !HasFailure(); ++step) {
    const auto& [id, node] =
        *std::next(cluster_.nodes.begin(), generator() % cluster_.nodes.size());
    switch (generator() % 8) {
      case 0:
        node->side = generator() % 3 == 0 ? 1 : 0;
        cluster_.etcd_side = generator() % 4 == 0 ? -1 : 0;
        break;
      case 1:
        node->restart();
        break;
      case 2: {
        std::set<NodeId> ids;
        for (int index = 0; index < 5; ++index) {
          ids.insert(fmt::format("s{}", generator() % kFakeStorageCount));
        }
        select_witnesses(ids);
        *cluster_.selected_configuration.mutable_holder_ids(0) = id;
        break;
      }
      case 3:
        acknowledgement_count += write_catalog() ? 1 : 0;
        break;
      case 4:
        cluster_.time += milliseconds(generator() % 200);
        std::ignore = node->protocol->renew_in_background();
        break;
      default:
        answer_count += read_catalog(id) ? 1 : 0;
    }
  }
  EXPECT_GT(answer_count, 1000);
  EXPECT_GT(acknowledgement_count, 1000);
}

}  // namespace
}  // namespace nearcut
