#include "client/ingest/segment_upload.h"

#include <bit>
#include <map>

#include "client/ingest/chunk_workers.h"
#include "client/ingest/compressed_shard.h"
#include "client/ingest/shard_assembler.h"

namespace nearcut {
namespace {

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
      : sender_(session),
        dataset_(session.get_dataset()),
        report_progress_(report_progress),
        staging_pool_(plan.staging_bytes, choose_page_bytes(dataset_, dataset_.extents.back().time),
                      get_spill_directory()),
        workers_(series, plan, std::bind_front(&SegmentUpload::stage_cells, this)) {
    for (std::size_t index = 0; index < dataset_.variables.size(); ++index) {
      layer_rules_.push_back(choose_layer_rule(dataset_, index, dataset_.extents.back()));
    }
  }

  Result<std::uint64_t> upload_selection(const ChunkSelection& selection) {
    NEARCUT_RETURN_IF_ERROR(workers_.process_chunks(selection));
    if (!assemblers_.empty() && !quality_shards_.empty()) {
      return make_error(ErrorCode::internal, "{} shards lack cells or their quality variable",
                        assemblers_.size());
    }
    return staging_pool_.get_spill_file_bytes();
  }

 private:
  using ShardId = std::pair<std::size_t, SegmentPosition>;

  /// The quality shard of a segment, which is kept until all its layered shards have started.
  struct QualityShard {
    /// Null until it is compressed.
    std::shared_ptr<const CompressedShard> shard;
    std::vector<ShardId> waiting_ids;
    std::int64_t started_count = 0;
  };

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
    if (is_complete && layer_rules_[id.first]) {
      const std::lock_guard lock(mutex_);
      quality_shards_[position].waiting_ids.push_back(id);
      start_layered_shards(position);
    } else if (is_complete) {
      workers_.post_job([this, id] { return finish_shard(id, /*quality=*/nullptr); });
    }
    return {};
  }

  [[nodiscard]] std::int64_t count_layered_variables() const {
    return std::ranges::count_if(layer_rules_, &std::optional<LayerRule>::has_value);
  }

  /// Requires `mutex_`.
  void start_layered_shards(const SegmentPosition& position) {
    QualityShard& quality = quality_shards_[position];
    if (!quality.shard) {
      return;
    }
    for (const ShardId& id : std::exchange(quality.waiting_ids, {})) {
      workers_.post_job(
          [this, id, shard = quality.shard] { return finish_shard(id, shard.get()); });
      ++quality.started_count;
    }
    if (quality.started_count == count_layered_variables()) {
      quality_shards_.erase(position);
    }
  }

  Status compress_shard(const ShardId& id, const CompressedShard* quality, CompressedShard& shard) {
    std::optional<ShardCellReader> quality_reader;
    if (quality != nullptr) {
      NEARCUT_ASSIGN_OR_RETURN(quality_reader, ShardCellReader::open(quality->get_input()));
    }
    return shard.write_shard(get_descriptor(id), layer_rules_[id.first], [&](ShardWriter& writer) {
      return get_assembler(id).move_cells(writer, quality_reader ? &*quality_reader : nullptr);
    });
  }

  Status finish_shard(const ShardId& id, const CompressedShard* quality) {
    const auto shard = std::make_shared<CompressedShard>(staging_pool_);
    NEARCUT_RETURN_IF_ERROR(compress_shard(id, quality, *shard));
    if (id.first == find_quality_variable(dataset_) && count_layered_variables() > 0) {
      const std::lock_guard lock(mutex_);
      quality_shards_[id.second].shard = shard;
      start_layered_shards(id.second);
    }
    NEARCUT_RETURN_IF_ERROR(sender_.send_shard(id.second, *shard));
    const ShardDescriptor descriptor = get_descriptor(id);
    const std::lock_guard lock(mutex_);
    assemblers_.erase(id);
    report_progress_(descriptor.region.get_cell_count() * get_element_bytes(descriptor.type));
    return {};
  }

  ShardSender sender_;
  const Dataset& dataset_;
  const std::function<void(std::uint64_t)>& report_progress_;
  SpillPool staging_pool_;
  std::mutex mutex_;
  std::map<ShardId, ShardAssembler> assemblers_;
  /// One per variable.
  std::vector<std::optional<LayerRule>> layer_rules_;
  std::map<SegmentPosition, QualityShard> quality_shards_;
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
