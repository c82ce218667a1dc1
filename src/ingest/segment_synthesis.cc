#include "ingest/segment_synthesis.h"

#include <algorithm>

#include "base/thread.h"
#include "replica/data_messages.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

struct Synthesis {
  const SegmentSynthesizer& synthesizer;
  SegmentStore& store;
  const IngestAttempt& attempt;
  WriteMeter& meter;
  std::stop_token stop_token;
  std::atomic<std::int64_t> next_index = 0;
  std::atomic<bool> has_failed = false;

  Status write_segment(const SegmentPosition& position, ShardBatch& batch) {
    const Dataset& dataset = *attempt.dataset;
    const ShardDescriptor sst = describe_shard(dataset, 0, position, attempt.extent);
    const ShardDescriptor quality = describe_shard(dataset, 1, position, attempt.extent);
    if (store.contains_shard(sst.key) && store.contains_shard(quality.key)) {
      return {};
    }
    const std::size_t memory_bytes =
        kMebibyte + get_writer_memory_bytes(sst) + get_writer_memory_bytes(quality);
    NEARCUT_ASSIGN_OR_RETURN(const Reservation reservation,
                             synthesizer.memory.reserve_bytes(memory_bytes, kIngestMemoryTimeout));
    NEARCUT_ASSIGN_OR_RETURN(StagedShard sst_file,
                             store.stage_shard(sst.key, get_max_shard_bytes(sst)));
    NEARCUT_ASSIGN_OR_RETURN(StagedShard quality_file,
                             store.stage_shard(quality.key, get_max_shard_bytes(quality)));
    NEARCUT_ASSIGN_OR_RETURN(auto sst_writer,
                             ShardWriter::create(sst, sst_file.get_output(), sst_file.get_spool(),
                                                 choose_layer_rule(dataset, 0, attempt.extent)));
    NEARCUT_ASSIGN_OR_RETURN(
        auto quality_writer,
        ShardWriter::create(quality, quality_file.get_output(), quality_file.get_spool()));
    const SyntheticField field{attempt.record.synthetic_seed(), dataset.grid.lat->size()};
    NEARCUT_RETURN_IF_ERROR(write_synthetic_segment(field, sst_writer, quality_writer));
    meter.shard_count += 2;
    NEARCUT_RETURN_IF_ERROR(batch.add_shard(std::move(sst_file), sst));
    return batch.add_shard(std::move(quality_file), quality);
  }

  /// Every thread enumerates all of the node's segments, and writes those whose index it claims.
  Status write_claimed_segments() {
    const PlacementMap& map = *attempt.snapshot->placement;
    ShardBatch batch(store);
    std::int64_t index = 0;
    std::int64_t claimed_index = next_index++;
    for (const std::size_t group_index : map.list_node_groups(synthesizer.node_id)) {
      const auto write_if_claimed = [&](const SegmentPosition& position) -> Status {
        if (stop_token.stop_requested()) {
          return make_error(ErrorCode::cancelled, "generation was stopped");
        }
        const std::vector<NodeId>& replicas = map.groups[group_index].replicas;
        const NodeId& writer = replicas[choose_replica_index(position, replicas.size())];
        if (writer == synthesizer.node_id && index++ == claimed_index && !has_failed) {
          NEARCUT_RETURN_IF_ERROR(write_segment(position, batch));
          claimed_index = next_index++;
        }
        return {};
      };
      NEARCUT_RETURN_IF_ERROR(map.visit_group_segments(group_index, *attempt.dataset,
                                                       attempt.extent, write_if_claimed));
    }
    return batch.commit_shards();
  }
};

}  // namespace

Result<std::int64_t> SegmentSynthesizer::operator()(const IngestAttempt& attempt, WriteMeter& meter,
                                                    const std::stop_token& stop_token) const {
  if (!attempt.record.has_synthetic_seed()) {
    return make_error(ErrorCode::invalid_argument, "ingest attempt '{}' has no synthetic_seed",
                      attempt.extent.generation);
  }
  Synthesis synthesis{*this, store, attempt, meter, stop_token};
  Status first_failure;
  const auto write_segments = [&] {
    const Status status = synthesis.write_claimed_segments();
    if (!status && !synthesis.has_failed.exchange(true)) {
      first_failure = status;
    }
  };
  std::vector<std::optional<std::jthread>> threads;
  for (std::int64_t index = 1; index < thread_count; ++index) {
    threads.push_back(try_start_thread(write_segments));
  }
  write_segments();
  threads.clear();
  return first_failure.map([] { return std::int64_t{0}; });
}

void add_synthesis_route(HttpServer& server, DataCatalog& catalog, JobPoller poller) {
  const auto poll_synthesis = [&catalog, poller](HttpExchange& exchange) -> Status {
    const std::string& generation = exchange.get_path_parameter("generation");
    NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog.read_snapshot());
    NEARCUT_RETURN_IF_ERROR(find_permitted_ingest(*snapshot, generation, exchange.get_user()));
    NEARCUT_ASSIGN_OR_RETURN(const CommitProgress progress,
                             poller.poll_jobs(kRunSynthesisJob, *snapshot->placement, generation,
                                              exchange.get_path_parameter("synthesis_id")));
    return exchange.send_response(kBinaryContentType, progress.SerializeAsString());
  };
  server.add_route("PUT", "/v1/ingests/{generation}/syntheses/{synthesis_id}", Role::ingest,
                   poll_synthesis);
}

}  // namespace nearcut
