#include "replica/replica_reader.h"

#include <algorithm>

#include "replica/data_messages.h"
#include "storage/segment_reader.h"

namespace nearcut {
namespace {

/// Consults the current placement map for each read, so a long scan follows moving groups.
class ClusterReplicas final : public ReplicaAccess {
 public:
  ClusterReplicas(DataContext& data, SegmentStore* store, BadShardHandler report_bad_shard,
                  std::shared_ptr<const Dataset> dataset, ReadContext& context)
      : data_(data),
        store_(store),
        report_bad_shard_(std::move(report_bad_shard)),
        dataset_(std::move(dataset)),
        context_(context) {}

  SegmentStore* find_local_store(const SegmentPosition& position) override {
    return std::ranges::count(list_holders(position), data_.node.self.id) > 0 ? store_ : nullptr;
  }

  void report_bad_shard(const ShardDescriptor& expected, const Error& error) override {
    local_errors_[expected.key.position] =
        fmt::format("node '{}': {}; ", data_.node.self.id, error.message);
    report_bad_shard_(expected, error);
  }

  Result<Block> read_remote(const SegmentPosition& position, ByteSpan request) override {
    std::vector<NodeId> peers = list_holders(position);
    std::erase(peers, data_.node.self.id);
    const std::int64_t segment_id = get_segment_id(*dataset_, position);
    // Both replicas share the load, while each segment stays in one page cache.
    if (peers.size() == kReplicaCount) {
      std::swap(peers.front(), peers[choose_replica_index(position)]);
    }
    Result<IncomingMessage> response = data_.caller.call_any(
        std::move(peers), kReadChunks, std::string(as_string_view(request)), context_.is_cancelled);
    if (response) {
      return std::move(response->payload);
    }
    if (response.error().code == ErrorCode::cancelled) {
      return tl::make_unexpected(response.error());
    }
    context_.unreadable_segment_ids.push_back(segment_id);
    return make_error(ErrorCode::unreadable_segments,
                      "no replica of segment {} of dataset '{}' can be read: {}{}", segment_id,
                      dataset_->name, local_errors_[position], response.error().message);
  }

 private:
  [[nodiscard]] std::vector<NodeId> list_holders(const SegmentPosition& position) const {
    const auto map = data_.catalog.get_snapshot()->placement;
    return map->groups.empty() ? std::vector<NodeId>{}
                               : map->get_segment_holders(*dataset_, position);
  }

  DataContext& data_;
  SegmentStore* const store_;
  const BadShardHandler report_bad_shard_;
  const std::shared_ptr<const Dataset> dataset_;
  ReadContext& context_;
  std::map<SegmentPosition, std::string> local_errors_;
};

}  // namespace

std::unique_ptr<RegionReader> create_replica_reader(DataContext& data, SegmentStore* store,
                                                    BadShardHandler report_bad_shard,
                                                    const ScanRequest& scan, ReadContext& context) {
  return create_segment_reader(scan,
                               std::make_shared<ClusterReplicas>(
                                   data, store, std::move(report_bad_shard), scan.dataset, context),
                               &context.statistics, context.scan_member);
}

}  // namespace nearcut
