#include "client/ingest/segment_upload.h"

#include <bit>
#include <cstdlib>
#include <map>

#include "client/ingest/chunk_workers.h"
#include "client/ingest/shard_assembler.h"
#include "memory/memory_budget.h"

namespace nearcut {
namespace {

/// Bounds the shards in transit, so that a node syncs them within the timeout of a request.
constexpr std::size_t kMaxUploadBytes = 256 * kMebibyte;
/// Running uploads end, or fail, long before this.
constexpr std::chrono::hours kUploadTimeout{24};

/// /tmp is often held in memory, so the default is /var/tmp.
std::filesystem::path get_spill_directory() {
  const char* directory = std::getenv("TMPDIR");
  return directory == nullptr ? "/var/tmp" : directory;
}

/// Each incomplete shard wastes a part of its last page.
std::size_t choose_page_bytes(const Dataset& dataset, IndexRange time) {
  const BlockShape& shape = dataset.layout.segment_shape;
  const std::size_t cell_count = std::min(shape.time, time.size()) * shape.lat * shape.lon;
  return std::bit_floor(std::clamp<std::size_t>(cell_count / 8, kKibibyte, 256 * kKibibyte));
}

class SegmentUpload {
 public:
  SegmentUpload(IngestSession& session, const SourceSeries& series, const IngestResourcePlan& plan,
                const std::function<void(std::uint64_t)>& report_progress)
      : session_(session),
        dataset_(session.get_dataset()),
        report_progress_(report_progress),
        staging_pool_(plan.staging_bytes, choose_page_bytes(dataset_, dataset_.extents.back().time),
                      get_spill_directory()),
        workers_(series, plan, std::bind_front(&SegmentUpload::stage_cells, this)) {}

  Result<std::uint64_t> upload_selection(const ChunkSelection& selection) {
    NEARCUT_RETURN_IF_ERROR(workers_.process_chunks(selection));
    return staging_pool_.get_spill_file_bytes();
  }

 private:
  using ShardId = std::pair<std::size_t, SegmentPosition>;

  ShardDescriptor get_descriptor(const ShardId& id) const {
    return describe_shard(dataset_, id.first, id.second, dataset_.extents.back());
  }

  ShardAssembler& get_assembler(const ShardId& id) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = assemblers_.find(id); entry != assemblers_.end()) {
      return entry->second;
    }
    const ShardDescriptor descriptor = get_descriptor(id);
    return assemblers_.try_emplace(id, descriptor.region, descriptor.type, staging_pool_)
        .first->second;
  }

  Status stage_cells(const ChunkTask& task, const SegmentPosition& position, const Region& region,
                     ByteSpan values) {
    const ShardId id(task.variable_index, position);
    NEARCUT_ASSIGN_OR_RETURN(const bool is_complete, get_assembler(id).add_cells(region, values));
    if (is_complete) {
      workers_.post_job([this, id] { return finish_shard(id); });
    }
    return {};
  }

  /// Compresses into the staging pool, which keeps a shard of any size within the memory limit.
  Status finish_shard(const ShardId& id) {
    const ShardDescriptor descriptor = get_descriptor(id);
    SpillBuffer shard(staging_pool_);
    NEARCUT_ASSIGN_OR_RETURN(
        ShardWriter writer,
        ShardWriter::create(descriptor, std::bind_front(&SpillBuffer::write_at, &shard)));
    NEARCUT_RETURN_IF_ERROR(get_assembler(id).move_cells(writer));
    NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t shard_bytes, writer.finish());
    NEARCUT_RETURN_IF_ERROR(send_shard(id.second, shard, shard_bytes));
    const std::lock_guard lock(mutex_);
    assemblers_.erase(id);
    report_progress_(descriptor.region.get_cell_count() * get_element_bytes(descriptor.type));
    return {};
  }

  /// A shard larger than kMaxUploadBytes is sent alone.
  Status send_shard(const SegmentPosition& position, const SpillBuffer& shard,
                    std::size_t shard_bytes) {
    NEARCUT_ASSIGN_OR_RETURN(
        const Reservation reservation,
        upload_budget_.reserve_bytes(std::min(shard_bytes, kMaxUploadBytes), kUploadTimeout));
    return session_.upload_shard(position,
                                 {shard_bytes, std::bind_front(&SpillBuffer::read_at, &shard)});
  }

  IngestSession& session_;
  const Dataset& dataset_;
  const std::function<void(std::uint64_t)>& report_progress_;
  SpillPool staging_pool_;
  MemoryBudget upload_budget_{"upload", kMaxUploadBytes};
  std::mutex mutex_;
  std::map<ShardId, ShardAssembler> assemblers_;
  ChunkWorkers workers_;
};

}  // namespace

Result<std::uint64_t> upload_segments(IngestSession& session, const SourceSeries& series,
                                      const ChunkSelection& selection,
                                      const IngestResourcePlan& plan,
                                      const std::function<void(std::uint64_t)>& report_progress) {
  return SegmentUpload(session, series, plan, report_progress).upload_selection(selection);
}

}  // namespace nearcut
