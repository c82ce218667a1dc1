#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "client/connection.h"
#include "grid/dataset.h"
#include "storage/shard_format.h"

namespace nearcut {

/// Returns the part of the latest version of dataset `name` that an append needs, or
/// ErrorCode::not_found. See Dataset::omitted_step_count.
[[nodiscard]] Result<Dataset> fetch_dataset_suffix(const Connection& connection,
                                                   const std::string& name);

/// Returns a version with all its time steps.
[[nodiscard]] Result<Dataset> fetch_dataset(const Connection& connection, const std::string& name,
                                            std::int64_t version);

/// Returns the response of GET /v1/datasets/NAME/versions.
[[nodiscard]] Result<Json> fetch_version_listing(const Connection& connection,
                                                 const std::string& name);

/// Completes a command that found nothing to change in `version`. Afterwards every gateway has that
/// version, and no late request of an earlier command takes effect. Returns false if `version` is
/// no longer the latest, so that the command must start again.
[[nodiscard]] Result<bool> commit_empty_change(const Connection& connection,
                                               const std::string& name, std::int64_t version);

/// How often a command starts while other writes change its dataset before it has begun to write.
inline constexpr int kMaxChangeTryCount = 5;

struct IngestRequest {
  /// The time steps to upload; `extents` is ignored. For a change, `uuid` and `version` are those
  /// of the latest version, whose variables come first. Otherwise the new version replaces any
  /// dataset of the same name.
  Dataset dataset;
  bool is_change = false;
  /// Unless it is true, the cluster refuses to replace steps, and what validate_replacement()
  /// refuses.
  bool may_discard_data = false;
  /// Identifies the input values, for example by the names, sizes and modification times of the
  /// files. Requests with equal datasets and fingerprints share one attempt: a repeated ingest
  /// continues it, and many hosts can each upload a part.
  std::string fingerprint;
  /// If set, `dataset` is from describe_synthetic_dataset() and synthesize_shards() replaces the
  /// uploads.
  std::optional<std::uint64_t> synthetic_seed;
  /// Is called before a valid request that can discard data opens its attempt. Its error cancels
  /// the ingest. The attempt fails if the dataset changes after the call has begun.
  std::function<Status()> confirm_replacement;
  /// If it is not empty, the change removes these steps and uploads nothing.
  IndexRange removed_steps;
  /// For each variable, whether the change uploads none of its values. May be empty.
  std::vector<bool> is_variable_kept;
  /// See BeginIngestRequest.
  bool has_all_variables = false;
  std::int64_t replica_count = 0;
  /// The steps of a swath that the change removes besides its upload, in ascending order.
  std::vector<IndexRange> discarded_steps;
};

struct IngestOutcome {
  /// 0 if shards are missing, in which case the attempt stays open.
  std::int64_t committed_version = 0;
  std::int64_t missing_shard_count = 0;
};

/// The memory that a session holds at most for batches of small shards.
inline constexpr std::size_t kUploadBufferBytes = 32 * kMebibyte;

/// Receives the number of shard replicas that the storage nodes have written so far.
using JobProgressHandler = std::function<void(std::int64_t written_count)>;

/// One client's part in an ingest attempt, which it keeps alive in the background. Destroying the
/// session leaves the attempt open until it expires. Thread-safe.
class IngestSession {
 public:
  /// Begins an attempt or joins the open one of an equal request.
  [[nodiscard]] static Result<std::unique_ptr<IngestSession>> begin(const Connection& connection,
                                                                    IngestRequest request);
  virtual ~IngestSession() = default;

  /// Returns the dataset with its uuid. Its steps have the time indices of the upload. Its extent
  /// is that of this attempt, which needs one shard per variable for each segment that overlaps it:
  /// see describe_shard().
  [[nodiscard]] virtual const Dataset& get_dataset() const = 0;

  [[nodiscard]] virtual std::int64_t get_replica_count() = 0;

  /// Returns the segments with SegmentPosition::time in `segment_times` whose shards are all
  /// durable already, and need no upload. Sends nothing if this session began the attempt.
  [[nodiscard]] virtual Result<std::set<SegmentPosition>> list_durable_segments(
      IndexRange segment_times) = 0;

  /// Sends a finished shard of the segment at `position` to its replicas, or to those that are not
  /// down. A small shard is copied into a batch; a large one is read by a thread per replica
  /// before the call returns. Call it from several threads to keep all nodes busy.
  [[nodiscard]] virtual Status upload_shard(const SegmentPosition& position,
                                            const ShardInput& shard) = 0;

  /// Sends the remaining batches, and returns the result of record_part_state(), or "" if the
  /// attempt has ended. No upload may be running.
  [[nodiscard]] virtual Result<std::string> report_part(std::int64_t part_index,
                                                        std::int64_t part_count,
                                                        bool is_finished) = 0;

  /// Makes the storage nodes generate one replica of each shard. Idempotent.
  [[nodiscard]] virtual Status synthesize_shards(const JobProgressHandler& on_progress) = 0;

  /// Sends the remaining batches and commits the version if every shard of the attempt, from any
  /// host, is durable on all its replicas. Idempotent. No upload may be running.
  ///
  /// Returns ErrorCode::failed_precondition if the dataset has changed or the attempt has expired.
  [[nodiscard]] virtual Result<IngestOutcome> commit(const JobProgressHandler& on_progress) = 0;
};

}  // namespace nearcut
