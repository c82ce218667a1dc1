#pragma once

#include <chrono>

#include "net/message.h"
#include "replica/data_messages.pb.h"
#include "storage/shard_descriptor.h"

namespace nearcut {

/// Empty, and answered at once by the event loop.
inline constexpr MessageType kProbeReplica{Channel::data, 1};
/// The header is a request of serve_read_request(), and the response's payload its reply.
inline constexpr MessageType kReadChunks{Channel::data, 2};
/// ShardRequest, ShardResponse.
inline constexpr MessageType kFetchShards{Channel::data, 3};
/// The payload is the blob.
inline constexpr MessageType kPutBlob{Channel::data, 4};
/// The header is a blob id, and the response's payload the blob.
inline constexpr MessageType kGetBlob{Channel::data, 5};
/// ListSegmentsRequest, SegmentList.
inline constexpr MessageType kListSegments{Channel::data, 7};
/// CommitJobRequest, CommitJobResponse.
inline constexpr MessageType kRunCommitJob{Channel::data, 8};
/// Empty, MaintainedEpochResponse. Answered at once by the event loop.
inline constexpr MessageType kGetMaintainedEpoch{Channel::data, 9};
inline constexpr MessageType kRunSynthesisJob{Channel::data, 16};
/// RewriteRequest, RewriteResponse.
inline constexpr MessageType kRewriteShards{Channel::data, 20};
/// The header is a list of PartialGroups. The response lists their keys, each with a 32-bit size.
inline constexpr MessageType kListPartials{Channel::data, 40};
/// The header is a PartialKey and a DiskClient. The response is the entry's checksum and bytes.
inline constexpr MessageType kFetchPartial{Channel::data, 41};

/// The unit in which whole shards are received from clients and copied between nodes.
inline constexpr std::size_t kShardPieceBytes = 512 * kKibibyte;

/// A node that does not answer a write's request within this time is written around.
inline constexpr std::chrono::seconds kWriteRequestTimeout{5};

/// Bounds the wait for memory of the ingest pool.
inline constexpr std::chrono::seconds kIngestMemoryTimeout{120};

inline void add_shard_key(ShardRequest& request, const ShardKey& key) {
  ShardRequest::Key& encoded = *request.add_keys();
  encoded.set_dataset_uuid(key.dataset_uuid);
  encoded.set_generation(key.generation);
  encoded.set_variable_index(key.variable_index);
  encoded.set_time(key.position.time);
  encoded.set_level(key.position.level);
  encoded.set_lat(key.position.lat);
  encoded.set_lon(key.position.lon);
}

[[nodiscard]] inline ShardKey decode_shard_key(const ShardRequest::Key& key) {
  return {key.dataset_uuid(),
          key.generation(),
          key.variable_index(),
          {key.time(), key.level(), key.lat(), key.lon()}};
}

}  // namespace nearcut
