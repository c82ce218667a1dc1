#include "ingest/cell_receiver.h"

#include <algorithm>
#include <deque>

#include "ingest/cell_assembly.h"
#include "ingest/cell_messages.h"
#include "replica/shard_batch.h"
#include "service/blocking_handler.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kCleaningInterval{1};
constexpr std::size_t kMaxSlabBytes = 16 * kMebibyte;
/// A slab takes at most this fraction of the pool, which leaves room for arriving frames.
constexpr std::size_t kSlabMemoryDivisor = 4;
constexpr std::int64_t kMaxAssemblyThreadCount = 4;
/// The shards that share their syncs.
constexpr std::size_t kMaxBatchShardCount = 64;

}  // namespace

class CellReceiver::AttemptCells {
 public:
  AttemptCells(const IngestAttempt& attempt, SegmentStore& store)
      : dataset_(attempt.dataset),
        extent_(attempt.extent),
        store_(store),
        log_(store.get_disks(), extent_.generation) {}

  Status add_frame(ByteSpan frame) {
    const std::lock_guard lock(mutex_);
    recover_frames_once();
    NEARCUT_ASSIGN_OR_RETURN(const auto header, check_frame(frame));
    if (!is_needed(header)) {
      return {};
    }
    Result<CellLog::Entry> entry = log_.append_frame(frame);
    logging_error_ = entry ? "" : entry.error().message;
    NEARCUT_RETURN_IF_ERROR(entry);
    add_piece(header, *std::move(entry));
    return {};
  }

  /// Also lets the shards whose assembly has failed be assembled again.
  Result<CellListing> list_cells() {
    CellListing listing;
    {
      const std::lock_guard lock(mutex_);
      recover_frames_once();
      std::ranges::copy(std::exchange(failed_indices_, {}), std::back_inserter(ready_indices_));
      listing.set_error_message(assembly_error_.empty() ? logging_error_ : assembly_error_);
      for (const auto& [index, shard] : open_shards_) {
        describe_open_shard(index, shard, *listing.add_open_shards());
      }
    }
    // A shard leaves `open_shards_` after it is stored, so this order misses none.
    NEARCUT_RETURN_IF_ERROR(
        store_.visit_shards(dataset_->uuid, extent_.generation, [&](const ShardKey& key) {
          listing.add_stored_shard_indices(
              get_shard_index(*dataset_, key.position, key.variable_index));
          return Status{};
        }));
    return listing;
  }

  /// Each success needs one call of assemble_shards().
  bool try_add_assembler(std::int64_t max_count) {
    const std::lock_guard lock(mutex_);
    const bool is_added = assembler_count_ < std::min(max_count, std::ssize(ready_indices_));
    assembler_count_ += is_added ? 1 : 0;
    return is_added;
  }

  /// Writes and commits one batch of the shards that have all their cells.
  void assemble_shards(MemoryBudget& memory, const std::stop_token& stop_token) {
    ShardBatch batch(store_);
    std::vector<std::int64_t> indices;
    Status status;
    while (status && indices.size() < kMaxBatchShardCount && !stop_token.stop_requested()) {
      const OpenShard* shard = take_ready_shard(indices);
      if (shard == nullptr) {
        break;
      }
      status = assemble_shard(*shard, memory, stop_token, batch);
    }
    const Status commit_status = batch.commit_shards();
    const std::lock_guard lock(mutex_);
    --assembler_count_;
    if (!indices.empty()) {
      const Status& outcome = status ? commit_status : status;
      assembly_error_ = outcome ? "" : outcome.error().message;
    }
    for (const std::int64_t index : indices) {
      const bool has_failed = !status && index == indices.back();
      // Cells that cannot be read back are dropped, so that the job computes them again.
      const bool is_unreadable = has_failed &&
                                 status.error().code != ErrorCode::resource_exhausted &&
                                 status.error().code != ErrorCode::cancelled;
      if (is_unreadable || (commit_status && !has_failed)) {
        open_shards_.erase(index);
      } else {
        failed_indices_.push_back(index);
      }
    }
  }

  void keep_files() {
    const std::lock_guard lock(mutex_);
    log_.keep_files();
  }

  void abandon_shards() {
    const std::lock_guard lock(mutex_);
    ready_indices_.clear();
  }

 private:
  /// Does not change once it has all its cells.
  struct OpenShard {
    ShardDescriptor descriptor;
    std::vector<CellPiece> pieces;
    std::int64_t cell_count = 0;
  };

  static void describe_open_shard(std::int64_t index, const OpenShard& shard,
                                  CellListing::OpenShard& description) {
    std::map<std::int64_t, std::int64_t> cell_counts;
    for (const CellPiece& piece : shard.pieces) {
      cell_counts[piece.result_segment_id] += piece.region.get_cell_count();
    }
    description.set_shard_index(index);
    for (const auto& [segment_id, cell_count] : cell_counts) {
      description.add_result_segment_ids(segment_id);
      description.add_cell_counts(cell_count);
    }
  }

  [[nodiscard]] ShardDescriptor describe_target(const ResultBufferHeader& header) const {
    return describe_shard(*dataset_, header.variable_index,
                          find_upload_segment(*dataset_, header.region), extent_);
  }

  [[nodiscard]] std::int64_t get_target_index(const ResultBufferHeader& header) const {
    return get_shard_index(*dataset_, find_upload_segment(*dataset_, header.region),
                           header.variable_index);
  }

  [[nodiscard]] Result<ResultBufferHeader> check_frame(ByteSpan frame) const {
    NEARCUT_ASSIGN_OR_RETURN(const auto parsed, parse_frame_header(frame));
    const auto& [header, value_bytes] = parsed;
    const Region& region = header.region;
    const Grid& grid = dataset_->grid;
    const Region upload{
        extent_.time, region.level_index, {0, grid.lat->size()}, {0, grid.lon->size()}};
    if (!region.empty() && intersect_regions(region, upload) == region &&
        IndexRange{0, grid.level->size()}.contains(region.level_index) &&
        IndexRange{0, std::ssize(dataset_->variables)}.contains(header.variable_index)) {
      const ShardDescriptor shard = describe_target(header);
      if (intersect_regions(region, shard.region) == region &&
          value_bytes == region.get_cell_count() * get_element_bytes(shard.type)) {
        return header;
      }
    }
    return make_error(ErrorCode::internal,
                      "a frame of result segment {} lies in no shard of ingest attempt '{}'",
                      header.segment_id, extent_.generation);
  }

  // The remaining private methods that use the members below `mutex_` require it.

  void recover_frames_once() {
    if (std::exchange(has_recovered_, true)) {
      return;
    }
    // What cannot be read is computed again.
    std::ignore = log_.recover_frames([this](ByteSpan frame, CellLog::Entry entry) {
      if (const auto header = check_frame(frame); header && is_needed(*header)) {
        add_piece(*header, std::move(entry));
      }
    });
  }

  /// Pieces never overlap, so that a shard is complete exactly when their cells add up to its own.
  [[nodiscard]] bool is_needed(const ResultBufferHeader& header) const {
    const auto shard = open_shards_.find(get_target_index(header));
    if (shard == open_shards_.end()) {
      return !store_.contains_shard(describe_target(header).key);
    }
    return std::ranges::all_of(shard->second.pieces, [&](const CellPiece& piece) {
      return intersect_regions(piece.region, header.region).empty();
    });
  }

  void add_piece(const ResultBufferHeader& header, CellLog::Entry entry) {
    const std::int64_t index = get_target_index(header);
    OpenShard& shard = open_shards_[index];
    if (shard.pieces.empty()) {
      shard.descriptor = describe_target(header);
    }
    shard.pieces.push_back({header.region, header.segment_id, std::move(entry)});
    shard.cell_count += header.region.get_cell_count();
    if (shard.cell_count == shard.descriptor.region.get_cell_count()) {
      ready_indices_.push_back(index);
    }
  }

  /// Takes the mutex, and appends the shard's index to `indices`.
  const OpenShard* take_ready_shard(std::vector<std::int64_t>& indices) {
    const std::lock_guard lock(mutex_);
    if (ready_indices_.empty()) {
      return nullptr;
    }
    indices.push_back(ready_indices_.front());
    ready_indices_.pop_front();
    return &open_shards_.at(indices.back());
  }

  Status assemble_shard(const OpenShard& shard, MemoryBudget& memory,
                        const std::stop_token& stop_token, ShardBatch& batch) const {
    const ShardDescriptor& target = shard.descriptor;
    // A repair or a commit may have copied it from another replica.
    if (store_.contains_shard(target.key)) {
      return {};
    }
    const std::size_t slab_bytes =
        std::min({kMaxSlabBytes, memory.get_limit_bytes() / kSlabMemoryDivisor,
                  target.region.get_cell_count() * get_element_bytes(target.type)});
    const std::size_t memory_bytes = std::max(slab_bytes, target.get_chunk_bytes()) +
                                     kPieceDecodingBytes + get_writer_memory_bytes(target);
    const auto check_stop = [&]() -> Status {
      return stop_token.stop_requested() ? make_error(ErrorCode::cancelled, "the node is stopping")
                                         : Status{};
    };
    NEARCUT_ASSIGN_OR_RETURN(
        const Reservation reservation,
        memory.wait_for_bytes(std::min(memory_bytes, memory.get_limit_bytes()), "", check_stop));
    NEARCUT_ASSIGN_OR_RETURN(StagedShard staged,
                             store_.stage_shard(target.key, get_max_shard_bytes(target)));
    NEARCUT_ASSIGN_OR_RETURN(auto writer,
                             ShardWriter::create(target, staged.get_output(), staged.get_spool()));
    NEARCUT_RETURN_IF_ERROR(write_pieces(shard.pieces, slab_bytes, writer));
    NEARCUT_RETURN_IF_ERROR(writer.finish());
    return batch.add_shard(std::move(staged), target);
  }

  const std::shared_ptr<const Dataset> dataset_;
  const TimeExtent extent_;
  SegmentStore& store_;
  std::mutex mutex_;
  CellLog log_;
  bool has_recovered_ = false;
  /// Keyed by get_shard_index().
  std::map<std::int64_t, OpenShard> open_shards_;
  /// The open shards that have all their cells and that no assembler has taken.
  std::deque<std::int64_t> ready_indices_;
  std::vector<std::int64_t> failed_indices_;
  std::int64_t assembler_count_ = 0;
  std::string logging_error_;
  std::string assembly_error_;
};

CellReceiver::CellReceiver(Rpc& rpc, DataCatalog& catalog, VersionResolver& resolver,
                           SegmentStore& store, MemoryBudget& memory, std::int64_t thread_count)
    : catalog_(catalog),
      resolver_(resolver),
      store_(store),
      memory_(memory),
      thread_count_(std::min(thread_count, kMaxAssemblyThreadCount)),
      // A further thread works while another waits for its syncs.
      assembly_pool_("cell-assembly", thread_count_ + 1) {
  rpc.set_handler(kWriteCells, [this](IncomingMessage request, Rpc::Responder respond) {
    // The sender keeps the frame, so refusing it bounds the memory without losing work.
    Result<Reservation> reservation = memory_.reserve_bytes(request.payload.size());
    if (!reservation) {
      respond(make_error(ErrorCode::cancelled, "{}", reservation.error().message));
      return;
    }
    logging_pool_.post([this, request = std::move(request), respond = std::move(respond),
                        reservation = *std::move(reservation)] { respond(write_cells(request)); });
  });
  set_blocking_handler(rpc, kListCells, listing_pool_,
                       std::bind_front(&CellReceiver::list_cells, this));
}

void CellReceiver::start() {
  cleaner_.start("cell-cleaner", kCleaningInterval,
                 [this](const std::stop_token&) { return remove_ended_attempts(); });
}

void CellReceiver::stop() {
  stop_source_.request_stop();
  cleaner_.stop();
  logging_pool_.stop();
  listing_pool_.stop();
  const std::lock_guard lock(mutex_);
  for (const auto& [generation, cells] : attempts_) {
    cells->keep_files();
  }
  assembly_pool_.stop();
}

Result<std::shared_ptr<CellReceiver::AttemptCells>> CellReceiver::load_attempt(
    const IncomingMessage& request) {
  NEARCUT_ASSIGN_OR_RETURN(const auto header, parse_header<WriteCellsRequest>(request));
  std::unique_lock lock(mutex_);
  if (const auto entry = attempts_.find(header.generation()); entry != attempts_.end()) {
    return entry->second;
  }
  lock.unlock();
  NEARCUT_ASSIGN_OR_RETURN(const IngestAttempt attempt,
                           load_ingest_attempt(catalog_, resolver_, header.generation()));
  lock.lock();
  clean_disk_epoch_.reset();
  return attempts_.try_emplace(header.generation(), std::make_shared<AttemptCells>(attempt, store_))
      .first->second;
}

Result<RpcResponse> CellReceiver::write_cells(const IncomingMessage& request) {
  NEARCUT_ASSIGN_OR_RETURN(const auto cells, load_attempt(request));
  NEARCUT_RETURN_IF_ERROR(cells->add_frame(request.payload.get_bytes()));
  start_assembly(cells);
  return RpcResponse{};
}

Result<RpcResponse> CellReceiver::list_cells(const IncomingMessage& request) {
  NEARCUT_RETURN_IF_ERROR(store_.get_disks().find_healthy_disk());
  NEARCUT_ASSIGN_OR_RETURN(const auto cells, load_attempt(request));
  NEARCUT_ASSIGN_OR_RETURN(const CellListing listing, cells->list_cells());
  start_assembly(cells);
  return RpcResponse{.payload = copy_to_block(as_byte_span(listing.SerializeAsString())),
                     .lane = Lane::interactive};
}

void CellReceiver::start_assembly(const std::shared_ptr<AttemptCells>& cells) {
  while (!stop_source_.stop_requested() && cells->try_add_assembler(thread_count_ + 1)) {
    assembly_pool_.post([this, cells] {
      cells->assemble_shards(memory_, stop_source_.get_token());
      start_assembly(cells);
    });
  }
}

Status CellReceiver::remove_ended_attempts() {
  const DiskSet& disks = store_.get_disks();
  const std::uint64_t disk_epoch = disks.get_epoch();
  std::unique_lock lock(mutex_);
  if (clean_disk_epoch_ == disk_epoch) {
    return {};
  }
  std::erase_if(attempts_, [this](const auto& entry) {
    const bool has_ended = !catalog_.get_snapshot()->find_ingest(entry.first);
    if (has_ended) {
      entry.second->abandon_shards();
    }
    return has_ended;
  });
  lock.unlock();
  bool has_files = false;
  NEARCUT_RETURN_IF_ERROR(CellLog::delete_files(disks, [&](const std::string& generation) {
    has_files = true;
    return !catalog_.get_snapshot()->find_ingest(generation);
  }));
  lock.lock();
  if (!has_files && attempts_.empty()) {
    clean_disk_epoch_ = disk_epoch;
  }
  return {};
}

}  // namespace nearcut
