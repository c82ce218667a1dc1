#include "job/detached/cell_router.h"

#include <condition_variable>
#include <cstring>
#include <deque>

#include "ingest/cell_assembly.h"
#include "ingest/cell_messages.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr ResultCompression kCompression{ResultCodec::zstd, CompressionEffort::low};
/// A node may first have to load the attempt's metadata, beside a scan.
constexpr std::chrono::seconds kTransferTimeout{10};
constexpr std::chrono::seconds kFailedNodeRetryDelay{30};
constexpr std::chrono::milliseconds kBusyNodeRetryDelay{20};
/// A node that lacks memory for this long counts as failed.
constexpr std::chrono::seconds kMaxBusyDuration{60};
/// The decoded frame, its parts, and the scratch memory of the codecs.
constexpr std::size_t kSplitCopyCount = 3;
/// Covers the state of a request, so that the pool also bounds the number of small frames.
constexpr std::size_t kPieceOverheadBytes = 2 * kKibibyte;

}  // namespace

/// A frame within one segment, until all its replicas have answered.
struct CellRouter::Piece {
  std::shared_ptr<const Block> frame;
  /// The pieces of a frame share it.
  std::shared_ptr<Reservation> reservation;
  Clock::time_point deadline = Clock::now() + kMaxBusyDuration;
  /// These require Transfers::mutex.
  std::size_t pending_replica_count = 0;
  bool is_accepted = false;
};

struct CellRouter::Transfers {
  struct Retry {
    Clock::time_point time;
    std::shared_ptr<Piece> piece;
    NodeId node_id;
  };

  std::mutex mutex;
  std::condition_variable changed;
  std::int64_t pending_count = 0;
  std::deque<Retry> retries;
  Status failure;
};

Status check_computation(const QueryPlan& plan, const std::string& computation_id) {
  if (plan.computation_id != computation_id) {
    return make_error(ErrorCode::failed_precondition,
                      "the job's computation_id has changed from {} to {}, because an upgrade "
                      "computes its query differently; submit the job again",
                      computation_id, plan.computation_id);
  }
  return {};
}

std::vector<NodeId> CellRoutes::select_replicas(const Dataset& dataset,
                                                const SegmentPosition& position) {
  const auto map = catalog_.get_snapshot()->placement;
  const auto& replicas = map->groups[map->get_group_index(dataset, position)].replicas;
  std::vector<NodeId> selected;
  const std::lock_guard lock(mutex_);
  std::ranges::copy_if(replicas, std::back_inserter(selected), [this](const NodeId& id) {
    const auto entry = retry_times_.find(id);
    return entry == retry_times_.end() || entry->second <= Clock::now();
  });
  return selected.empty() ? std::vector<NodeId>(replicas.begin(), replicas.end()) : selected;
}

void CellRoutes::record_failure(const NodeId& node_id) {
  const std::lock_guard lock(mutex_);
  retry_times_[node_id] = Clock::now() + kFailedNodeRetryDelay;
}

void CellRoutes::record_recovery(const NodeId& node_id) {
  const std::lock_guard lock(mutex_);
  retry_times_.erase(node_id);
}

CellRouter::CellRouter(CellRoutes& routes, ResultTarget target, std::string user_name,
                       std::string computation_id)
    : routes_(routes),
      target_(std::move(target)),
      user_name_(std::move(user_name)),
      computation_id_(std::move(computation_id)),
      transfers_(std::make_shared<Transfers>()) {
  WriteCellsRequest request;
  request.set_generation(target_.get_extent().generation);
  request_header_ = request.SerializeAsString();
}

Status CellRouter::accept_plan(const QueryPlan& plan, std::function<Status()> check_interruption) {
  check_interruption_ = std::move(check_interruption);
  for (const StreamVariable& variable : plan.result_schema.variables) {
    variables_.push_back({.output_type = variable.output_type, .fill_value = variable.fill_value});
  }
  return check_computation(plan, computation_id_);
}

Status CellRouter::accept_progress(const QueryProgress& /*progress*/) {
  return maintain_transfers();
}

std::function<ResultCompression()> CellRouter::make_compression_selector() const {
  return [] { return kCompression; };
}

Status CellRouter::accept_frame(ByteSpan frame) {
  NEARCUT_RETURN_IF_ERROR(maintain_transfers());
  NEARCUT_ASSIGN_OR_RETURN(const auto parsed, parse_frame_header(frame));
  const auto& [header, value_bytes] = parsed;
  const std::vector<Region> parts =
      target_.split_at_segments(target_.convert_to_upload(header.region));
  const bool is_unchanged = parts.size() == 1 && parts.front() == header.region;
  const std::size_t overhead_bytes = parts.size() * kPieceOverheadBytes;
  MemoryBudget& memory = routes_.memory_;
  NEARCUT_ASSIGN_OR_RETURN(
      Reservation reserved,
      memory.wait_for_bytes(
          std::min(overhead_bytes + (is_unchanged ? frame.size() : kSplitCopyCount * value_bytes),
                   memory.get_limit_bytes()),
          user_name_, [this] {
            return check_interruption_().and_then([this] { return maintain_transfers(); });
          }));
  std::vector<Block> frames;
  if (is_unchanged) {
    frames.push_back(copy_to_block(frame));
  } else {
    NEARCUT_ASSIGN_OR_RETURN(frames, split_frame(frame, parts));
  }
  std::size_t transit_bytes = overhead_bytes;
  for (const Block& part_frame : frames) {
    transit_bytes += part_frame.size();
  }
  reserved.shrink_to(std::min(transit_bytes, reserved.get_bytes()));
  const auto reservation = std::make_shared<Reservation>(std::move(reserved));
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const std::vector<NodeId> replicas = routes_.select_replicas(
        target_.get_dataset(), find_upload_segment(target_.get_dataset(), parts[index]));
    const auto piece = std::make_shared<Piece>(
        std::make_shared<const Block>(std::move(frames[index])), reservation);
    {
      const std::lock_guard lock(transfers_->mutex);
      piece->pending_replica_count = replicas.size();
      transfers_->pending_count += std::ssize(replicas);
    }
    for (const NodeId& node_id : replicas) {
      send_piece(piece, node_id);
    }
  }
  return {};
}

Result<std::vector<Block>> CellRouter::split_frame(ByteSpan frame,
                                                   const std::vector<Region>& parts) {
  NEARCUT_ASSIGN_OR_RETURN(const OwnedResultBuffer buffer, decode_frame(frame));
  ResultBufferHeader header = buffer.view.header;
  const Region region = target_.convert_to_upload(header.region);
  const StreamVariable& variable = variables_.at(header.variable_index);
  const std::size_t element_bytes = get_element_bytes(variable.output_type);
  std::vector<Block> frames;
  for (const Region& part : parts) {
    Block plain(sizeof(header) + part.get_cell_count() * element_bytes);
    header.region = part;
    std::memcpy(plain.data(), &header, sizeof(header));
    copy_common_cells(region, buffer.view.values.data(), part, plain.data() + sizeof(header),
                      element_bytes);
    // The compressed frame would keep the capacity of the plain one.
    frames.push_back(copy_to_block(
        compressor_.compress_frame(std::move(plain), variable, kCompression).get_bytes()));
  }
  return frames;
}

void CellRouter::send_piece(const std::shared_ptr<Piece>& piece, const NodeId& node_id) {
  const auto on_response = [&routes = routes_, transfers = transfers_, piece,
                            node_id](const Result<IncomingMessage>& response) {
    const std::lock_guard lock(transfers->mutex);
    if (!response && response.error().code == ErrorCode::cancelled &&
        Clock::now() < piece->deadline) {
      transfers->retries.push_back({Clock::now() + kBusyNodeRetryDelay, piece, node_id});
      return;
    }
    if (response) {
      piece->is_accepted = true;
    } else {
      routes.record_failure(node_id);
    }
    if (--piece->pending_replica_count == 0 && !piece->is_accepted && transfers->failure) {
      transfers->failure =
          make_error(ErrorCode::unavailable, "storage node '{}' cannot store the result: {}",
                     node_id, response.error().message);
    }
    --transfers->pending_count;
    transfers->changed.notify_all();
  };
  routes_.rpc_.call(node_id, {kWriteCells, request_header_, piece->frame}, kTransferTimeout,
                    on_response);
}

Status CellRouter::maintain_transfers() {
  std::unique_lock lock(transfers_->mutex);
  std::deque<Transfers::Retry>& retries = transfers_->retries;
  while (!retries.empty() && retries.front().time <= Clock::now()) {
    const Transfers::Retry retry = std::move(retries.front());
    retries.pop_front();
    lock.unlock();
    send_piece(retry.piece, retry.node_id);
    lock.lock();
  }
  return transfers_->failure;
}

Status CellRouter::flush_frames() {
  while (true) {
    std::ignore = maintain_transfers();
    std::unique_lock lock(transfers_->mutex);
    if (transfers_->changed.wait_for(lock, kBusyNodeRetryDelay,
                                     [this] { return transfers_->pending_count == 0; })) {
      return transfers_->failure;
    }
  }
}

}  // namespace nearcut
