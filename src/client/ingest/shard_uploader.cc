#include "client/ingest/shard_uploader.h"

#include <algorithm>
#include <cstring>
#include <future>
#include <numeric>
#include <utility>

#include "catalog/records/upload_format.h"
#include "client/ingest/ingest_session.h"
#include "client/retry.h"
#include "client/stall_detector.h"
#include "storage/shard_format.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxBatchedShardBytes = 256 * kKibibyte;
constexpr std::size_t kFullBatchBytes = 2 * kMebibyte - kMaxBatchedShardBytes;
/// Leaves room for the spare capacity of the strings and for the batches being sent.
constexpr std::size_t kMaxBufferedBytes = kUploadBufferBytes / 4;
constexpr std::size_t kFlushThreadCount = 8;
constexpr std::chrono::seconds kStallTimeout{10};
constexpr std::chrono::seconds kProbeDelay{1};
constexpr std::chrono::seconds kFailedNodeRetryDelay{30};

}  // namespace

Status ShardUploader::update_placement(const IngestState& state) {
  NEARCUT_ASSIGN_OR_RETURN(PlacementMap map, parse_placement_map(state.placement_map()));
  const std::lock_guard lock(mutex_);
  const bool has_new_epoch = map.epoch != map_.epoch;
  map_ = std::move(map);
  for (const IngestState::Node& node : state.storage_nodes()) {
    node_urls_[node.id()] = node.url();
  }
  if (has_new_epoch) {
    buffered_bytes_ = 0;
    for (auto batches = std::exchange(batches_, {}); !batches.empty();) {
      buffer_shards(batches.extract(batches.begin()).mapped());
    }
  }
  return {};
}

Status ShardUploader::upload_shard(const SegmentPosition& position, const ShardInput& shard) {
  NEARCUT_ASSIGN_OR_RETURN(const auto metadata, read_shard_metadata(shard));
  const UploadHeader header{static_cast<std::uint64_t>(get_segment_id(dataset_, position)),
                            metadata.descriptor.key.variable_index, shard.size};
  if (shard.size > kMaxBatchedShardBytes) {
    const std::string path = fmt::format("/{}/{}", header.segment_id, header.variable_index);
    std::unique_lock lock(mutex_);
    for (Replicas replicas; replicas != get_replicas(position); lock.lock()) {
      replicas = get_replicas(position);
      lock.unlock();
      NEARCUT_RETURN_IF_ERROR(send_to_replicas(replicas, {.method = "PUT",
                                                          .url = path,
                                                          .streamed_body_bytes = shard.size,
                                                          .read_streamed_body = shard.read_at}));
    }
    return {};
  }
  std::string bytes(sizeof(header) + shard.size, '\0');
  std::memcpy(bytes.data(), &header, sizeof(header));
  NEARCUT_RETURN_IF_ERROR(
      shard.read_at(0, std::as_writable_bytes(std::span(bytes)).subspan(sizeof(header))));
  std::unique_lock lock(mutex_);
  const bool is_full = buffer_shards(bytes) || buffered_bytes_ > kMaxBufferedBytes;
  lock.unlock();
  return is_full ? send_batches(kMaxBufferedBytes) : Status{};
}

std::int64_t ShardUploader::get_replica_count() {
  const std::lock_guard lock(mutex_);
  return std::ssize(get_replicas({}));
}

ShardUploader::Replicas ShardUploader::get_replicas(const SegmentPosition& position) const {
  Replicas replicas = map_.groups[map_.get_group_index(dataset_, position)].replicas;
  std::ranges::sort(replicas);
  return replicas;
}

bool ShardUploader::buffer_shards(std::string_view body, const Replicas& skipped_replicas) {
  bool has_full_batch = false;
  while (!body.empty()) {
    UploadHeader header;
    std::memcpy(&header, body.data(), sizeof(header));
    const std::string_view entry = body.substr(0, sizeof(header) + header.shard_bytes);
    body.remove_prefix(entry.size());
    const Replicas replicas =
        get_replicas(get_segment_position(dataset_, static_cast<std::int64_t>(header.segment_id)));
    if (replicas != skipped_replicas) {
      has_full_batch |= batches_[replicas].append(entry).size() >= kFullBatchBytes;
      buffered_bytes_ += entry.size();
    }
  }
  return has_full_batch;
}

Status ShardUploader::flush_batches() {
  std::vector<std::future<Status>> results;
  for (std::size_t index = 0; index < kFlushThreadCount; ++index) {
    results.push_back(std::async(std::launch::async, [this] { return send_batches(0); }));
  }
  for (std::future<Status>& result : results) {
    NEARCUT_RETURN_IF_ERROR(result.get());
  }
  return {};
}

Status ShardUploader::send_batches(std::size_t max_buffered_bytes) {
  while (true) {
    std::unique_lock lock(mutex_);
    const auto largest = std::ranges::max_element(
        batches_, {}, [](const auto& entry) { return entry.second.size(); });
    if (batches_.empty() ||
        (buffered_bytes_ <= max_buffered_bytes && largest->second.size() < kFullBatchBytes)) {
      return {};
    }
    const auto batch = batches_.extract(largest);
    buffered_bytes_ -= batch.mapped().size();
    lock.unlock();
    NEARCUT_RETURN_IF_ERROR(
        send_to_replicas(batch.key(), {.method = "POST", .body = as_byte_span(batch.mapped())}));
    lock.lock();
    buffer_shards(batch.mapped(), /*skipped_replicas=*/batch.key());
  }
}

Status ShardUploader::send_to_replicas(const Replicas& replicas, const HttpRequest& request) {
  return retry_during_failover([&] {
    std::vector<std::size_t> indices(replicas.size());
    std::iota(indices.begin(), indices.end(), 0);
    const auto failed_indices = std::ranges::stable_partition(
        indices, [&](std::size_t index) { return !has_failed_recently(replicas[index]); });
    if (failed_indices.size() < indices.size()) {
      indices.erase(failed_indices.begin(), failed_indices.end());
    }
    std::atomic<bool> is_stored = false;
    std::vector<std::future<Status>> results;
    for (const std::size_t index : indices) {
      results.push_back(
          std::async(results.empty() ? std::launch::deferred : std::launch::async,
                     [&, index] { return send_to_replica(replicas, index, request, is_stored); }));
    }
    // A refusal outweighs a success, and that an unreachable node.
    Status outcome = make_error(ErrorCode::unavailable, "no replica is reachable");
    const auto is_unreachable = [](const Status& status) {
      return !status && status.error().code == ErrorCode::unavailable;
    };
    for (std::future<Status>& result : results) {
      if (Status status = result.get();
          is_unreachable(outcome) || (outcome && !is_unreachable(status))) {
        outcome = std::move(status);
      }
    }
    return outcome;
  });
}

Status ShardUploader::send_to_replica(const Replicas& replicas, std::size_t index,
                                      HttpRequest request, std::atomic<bool>& is_stored) {
  const std::string& node_id = replicas.at(index);
  std::unique_lock lock(mutex_);
  std::vector<std::string> urls;
  for (const std::string& id : replicas) {
    urls.push_back(node_urls_[id]);
  }
  request.url = fmt::format("{}/v1/ingests/{}/shards{}", urls.at(index),
                            dataset_.extents.back().generation, request.url);
  lock.unlock();
  request.content_type = kBinaryContentType;
  request.stall_timeout = kStallTimeout;
  StallDetector detector(connection_, urls, index, kProbeDelay);
  bool is_stalled = false;
  request.is_cancelled = [&] { return is_stalled = is_stored && detector.detect_stall(); };
  Status status = connection_.send_to_node(std::move(request)).and_then(check_retryable_response);
  if (is_stalled) {
    status = make_error(ErrorCode::unavailable, "no response to a health check");
  }
  lock.lock();
  if (!status) {
    retry_times_[node_id] = Clock::now() + kFailedNodeRetryDelay;
    return make_error(status.error().code, "node '{}': {}", node_id, status.error().message);
  }
  retry_times_.erase(node_id);
  is_stored = true;
  return {};
}

bool ShardUploader::has_failed_recently(const std::string& node_id) {
  const std::lock_guard lock(mutex_);
  return Clock::now() < retry_times_[node_id];
}

}  // namespace nearcut
