#include "service/lease_protocol.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace nearcut {
namespace {

using std::chrono::milliseconds;
using std::chrono::nanoseconds;

class FakeNode;

/// Nodes reach each other, and etcd, only within one side of a partition. There is no watch, so a
/// cache stays outdated until the protocol updates it.
struct FakeCluster {
  nanoseconds time{};
  LeaseView etcd;
  /// No node has the side -1.
  int etcd_side = 0;
  std::uint64_t etcd_session_id = 1;
  LeaseConfiguration selected_configuration;
  std::set<NodeId> removed_ids;
  std::map<NodeId, std::unique_ptr<FakeNode>> nodes;
  std::function<void(const NodeId&)> on_stored = [](const NodeId&) {};
};

class FakeNode final : public LeaseEnvironment {
 public:
  FakeNode(FakeCluster& cluster, NodeId id) : cluster_(cluster), id_(std::move(id)) { restart(); }

  void restart() {
    cache = disk;
    protocol.emplace(*this, id_, std::to_string(++start_count_));
  }

  /// Returns the revision from which a request is answered.
  Result<std::int64_t> read_revision() {
    if (!protocol->is_confirmed_at(get_time())) {
      NEARCUT_RETURN_IF_ERROR(protocol->renew_lease());
    }
    return cache.version.revision();
  }

  nanoseconds get_time() override { return ++cluster_.time; }
  void sleep_for(nanoseconds duration) override { cluster_.time += duration; }
  std::shared_ptr<const LeaseView> get_view() override {
    return std::make_shared<LeaseView>(cache);
  }
  bool is_synchronized() override { return false; }
  bool refuses_etcd() override { return has_conflict; }
  bool is_member(const NodeId& id) override { return !cluster_.removed_ids.contains(id); }
  LeaseConfiguration select_configuration(const LeaseConfiguration& /*current*/) override {
    return cluster_.selected_configuration;
  }

  std::uint64_t get_etcd_session_id() override { return cluster_.etcd_session_id; }
  bool is_etcd_session_alive(std::uint64_t id) override { return id == cluster_.etcd_session_id; }

  Status refresh_catalog(bool /*is_quick*/) override {
    return check_reachable(cluster_.etcd_side).map([this] { cache = cluster_.etcd; });
  }

  Status fetch_catalog(const NodeId& peer_id, const CatalogVersion& version) override {
    if (!includes_version(cache.version, version)) {
      cache = cluster_.nodes.at(peer_id)->cache;
    }
    return {};
  }

  Status save_catalog() override {
    disk = cache;
    return {};
  }

  Result<TransactionResult> commit_transaction(const Transaction& transaction) override {
    NEARCUT_RETURN_IF_ERROR(check_reachable(cluster_.etcd_side));
    LeaseView& etcd = cluster_.etcd;
    for (const Transaction::Condition& condition : transaction.conditions) {
      if (condition.mod_revision != etcd.record_revision) {
        return TransactionResult{};
      }
    }
    etcd.version.set_revision(etcd.version.revision() + 1);
    for (const Transaction::Put& put : transaction.puts) {
      if (put.key == kLeaseRecordKey) {
        EXPECT_TRUE(etcd.record.ParseFromString(put.value));
        etcd.record_revision = etcd.version.revision();
      }
    }
    return TransactionResult{.is_committed = true};
  }

  void call_peers(const std::set<NodeId>& peer_ids, const LeaseRequest& request,
                  milliseconds /*timeout*/, const ResponseHandler& on_response) override {
    for (const NodeId& id : peer_ids) {
      FakeNode& peer = *cluster_.nodes.at(id);
      const Result<LeaseResponse> response = check_reachable(peer.side).and_then(
          [&] { return peer.protocol->handle_request(id_, request); });
      if (response && request.kind() == LeaseRequest::STORE_VERSION) {
        cluster_.on_stored(id);
      }
      if (on_response(id, response)) {
        return;
      }
    }
  }

  int side = 0;
  bool has_conflict = false;
  LeaseView cache;
  LeaseView disk;
  std::optional<LeaseProtocol> protocol;

 private:
  Status check_reachable(int other_side) const {
    return side == other_side ? Status{} : make_error(ErrorCode::unavailable, "partitioned");
  }

  FakeCluster& cluster_;
  const NodeId id_;
  int start_count_ = 0;
};

class LeaseProtocolTest : public ::testing::Test {
 protected:
  static constexpr int kStorageCount = 7;

  LeaseProtocolTest() {
    for (int index = 0; index < kStorageCount; ++index) {
      add_node(fmt::format("s{}", index));
    }
    for (const char* id : {"reader", "writer"}) {
      add_node(id);
      cluster_.selected_configuration.add_holder_ids(id);
    }
    select_witnesses({"s0", "s1", "s2"});
    EXPECT_TRUE(write_catalog());
    for (const auto& [id, node] : cluster_.nodes) {
      EXPECT_TRUE(node->read_revision());
      node->disk = node->cache;
    }
  }

  void add_node(const NodeId& id) { cluster_.nodes[id] = std::make_unique<FakeNode>(cluster_, id); }
  FakeNode& get_node(const NodeId& id) { return *cluster_.nodes.at(id); }

  void select_witnesses(const std::set<NodeId>& ids) {
    cluster_.selected_configuration.mutable_witness_ids()->Assign(ids.begin(), ids.end());
  }

  void isolate_nodes(const std::set<NodeId>& ids) {
    for (const auto& [id, node] : cluster_.nodes) {
      node->side = ids.contains(id) ? 1 : 0;
    }
  }

  /// Returns whether the write is acknowledged.
  bool write_catalog() {
    const std::int64_t revision = cluster_.etcd.version.revision() + 1;
    const bool is_acknowledged = get_node("writer").protocol->publish_writes().has_value();
    acknowledged_revision_ = is_acknowledged ? revision : acknowledged_revision_;
    return is_acknowledged;
  }

  /// Returns whether the node answers, and fails the test if the answer is stale.
  bool read_catalog(const NodeId& id = "reader") {
    const Result<std::int64_t> revision = get_node(id).read_revision();
    EXPECT_GE(revision.value_or(acknowledged_revision_), acknowledged_revision_) << id;
    return revision.has_value();
  }

  FakeCluster cluster_;
  std::int64_t acknowledged_revision_ = 0;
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
  const LeaseView old_etcd = cluster_.etcd;
  isolate_nodes({"reader", "s0"});
  ASSERT_TRUE(write_catalog());
  cluster_.etcd = old_etcd;
  ++cluster_.etcd_session_id;
  cluster_.etcd_side = get_node("reader").side;

  EXPECT_FALSE(read_catalog());
}

TEST_F(LeaseProtocolTest, WitnessesThatARolledBackEtcdSelectedConfirmNoReader) {
  const LeaseView old_etcd = cluster_.etcd;
  isolate_nodes({"reader", "s3", "s4", "s5"});
  ASSERT_TRUE(write_catalog());
  cluster_.etcd = old_etcd;
  ++cluster_.etcd_session_id;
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
  EXPECT_FALSE(cluster_.etcd.record.has_former());
}

TEST_F(LeaseProtocolTest, RestartedWitnessesConfirmOnlyAllTogether) {
  const LeaseView stale_disk = get_node("s0").disk;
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
  FakeNode& witness = get_node("s0");
  std::optional<LeaseView> stale_disk = witness.disk;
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
          ids.insert(fmt::format("s{}", generator() % kStorageCount));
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
