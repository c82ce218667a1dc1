#include "replica/replica_reader.h"

#include <algorithm>

#include "replica/data_messages.h"
#include "replica/read_server.h"
#include "scan/segment_reader.h"

namespace nearcut {
namespace {

/// Consults the current placement map for each read, so a long scan follows moving groups.
class ClusterReplicas final : public ReplicaAccess {
 public:
  ClusterReplicas(ReplicaSources sources, std::shared_ptr<const Dataset> dataset,
                  ReadContext& context)
      : sources_(std::move(sources)), dataset_(std::move(dataset)), context_(context) {}

  SegmentStore* find_local_store(const SegmentPosition& position) override {
    return std::ranges::count(list_holders(position), sources_.node_id) > 0 ? sources_.store
                                                                            : nullptr;
  }

  void report_bad_shard(const ShardDescriptor& expected, const Error& error) override {
    local_errors_[expected.key.position] =
        fmt::format("node '{}': {}; ", sources_.node_id, error.message);
    sources_.report_bad_shard(expected, error);
  }

  Result<Block> read_remote(const SegmentPosition& position, ByteSpan request) override {
    std::vector<NodeId> peers = list_holders(position);
    std::erase(peers, sources_.node_id);
    const std::int64_t segment_id = get_segment_id(*dataset_, position);
    Result<IncomingMessage> response =
        sources_.caller.call_any(std::move(peers), kReadChunks, encode_read_header(request),
                                 context_.is_cancelled, sources_.unreachable_nodes);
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
  /// The complete holders are first. The others may have the files that were written during a move.
  [[nodiscard]] std::vector<NodeId> list_holders(const SegmentPosition& position) const {
    const auto map = sources_.catalog.get_snapshot()->placement;
    if (map->groups.empty()) {
      return {};
    }
    std::vector<NodeId> holders = map->get_complete_holders(*dataset_, position);
    for (NodeId& id : map->get_segment_holders(*dataset_, position)) {
      if (std::ranges::count(holders, id) == 0) {
        holders.push_back(std::move(id));
      }
    }
    return holders;
  }

  const ReplicaSources sources_;
  const std::shared_ptr<const Dataset> dataset_;
  ReadContext& context_;
  std::map<SegmentPosition, std::string> local_errors_;
};

}  // namespace

std::unique_ptr<RegionReader> create_replica_reader(ReplicaSources sources, const ScanRequest& scan,
                                                    ReadContext& context) {
  return create_segment_reader(
      scan, std::make_shared<ClusterReplicas>(std::move(sources), scan.dataset, context),
      &context.statistics, context.scan_member);
}

}  // namespace nearcut
