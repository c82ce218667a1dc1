// The bugs of the executable nearcut_mutant. The environment variable NEARCUT_MUTATION selects one.

#include <atomic>
#include <cstdlib>

#include "ingest/replica_completion.h"
#include "plan/executor.h"
#include "replica/shard_repairer.h"
#include "result/stream_encoder.h"

namespace nearcut {

decltype(merge_partials) call_merge_partials asm("__real_" MERGE_PARTIALS_SYMBOL);
decltype(merge_partials) count_partial_twice asm("__wrap_" MERGE_PARTIALS_SYMBOL);

using WriteBuffer = Status(ResultStreamEncoder* encoder, ByteSpan frame);
WriteBuffer call_write_buffer asm("__real_" WRITE_BUFFER_SYMBOL);
WriteBuffer drop_buffer asm("__wrap_" WRITE_BUFFER_SYMBOL);

decltype(complete_replicas) call_complete_replicas asm("__real_" COMPLETE_REPLICAS_SYMBOL);
decltype(complete_replicas) omit_second_replica asm("__wrap_" COMPLETE_REPLICAS_SYMBOL);

using RequestRepair = bool(ShardRepairer* repairer, const ShardKey& key);
RequestRepair call_request_repair asm("__real_" REQUEST_REPAIR_SYMBOL);
RequestRepair omit_repair asm("__wrap_" REQUEST_REPAIR_SYMBOL);

namespace {

bool is_selected(std::string_view mutation) {
  const char* selected = std::getenv("NEARCUT_MUTATION");
  return selected != nullptr && mutation == selected;
}

/// Returns true at most once per process.
bool should_mutate_once(std::string_view mutation) {
  static std::atomic_flag has_mutated;
  return is_selected(mutation) && !has_mutated.test_and_set();
}

}  // namespace

Status count_partial_twice(const QueryPlan& plan, std::int64_t segment_id, MutableByteSpan left,
                           ByteSpan right) {
  if (should_mutate_once("count_partial_twice")) {
    NEARCUT_RETURN_IF_ERROR(call_merge_partials(plan, segment_id, left, right));
  }
  return call_merge_partials(plan, segment_id, left, right);
}

/// The encoder records the buffer as sent, so the gateway's own checks pass.
Status drop_buffer(ResultStreamEncoder* encoder, ByteSpan frame) {
  const ResultStreamSink sink = encoder->sink_;
  if (should_mutate_once("drop_buffer")) {
    encoder->sink_ = [](std::initializer_list<ByteSpan>) { return Status(); };
  }
  Status status = call_write_buffer(encoder, frame);
  encoder->sink_ = sink;
  return status;
}

/// The second replica of each group confirms an append although it lacks the shards.
Result<std::int64_t> omit_second_replica(const ShardCopier::Dependencies& node, BlobService& blobs,
                                         VersionResolver& resolver, const ReplicaSources& replicas,
                                         const IngestAttempt& attempt, WriteMeter& meter,
                                         const std::stop_token& stop_token) {
  auto missing_count =
      call_complete_replicas(node, blobs, resolver, replicas, attempt, meter, stop_token);
  if (!is_selected("omit_second_replica") || attempt.extent.time.begin == 0) {
    return missing_count;
  }
  const PlacementMap& map = *attempt.snapshot->placement;
  for (const std::size_t index : map.list_node_groups(node.node_id)) {
    if (map.groups[index].replicas[1] == node.node_id) {
      NEARCUT_RETURN_IF_ERROR(map.visit_group_shards(
          index, *attempt.dataset, attempt.extent,
          [&](const ShardDescriptor& shard) { return node.store.delete_shard(shard.key); }));
    }
  }
  return missing_count;
}

/// An audit or a query would restore the omitted replicas before the checker misses them.
bool omit_repair(ShardRepairer* repairer, const ShardKey& key) {
  return is_selected("omit_second_replica") || call_request_repair(repairer, key);
}

}  // namespace nearcut
