#include "scan/chunk_source.h"

#include <optional>
#include <vector>

#include "base/blocking_scope.h"
#include "scan/local_segment.h"
#include "scan/read_protocol.h"
#include "scan/segment_reader.h"
#include "storage/codec/chunk_codec.h"

namespace nearcut {
namespace {

class LocalChunkSource final : public ChunkSource {
 public:
  explicit LocalChunkSource(ChunkSourceContext context) : context_(context) {}

  void start_region() override {
    segments_.resize(context_.layout.max_open_segment_count);
    // The buffers of the old and the new region together might exceed the declared memory.
    for (OpenSegment& segment : segments_) {
      segment.cells = {};
      if (segment.local) {
        segment.local->set_region({});
      }
    }
  }

  Status read_chunks(const SegmentPart& part, const ChunkRow& row,
                     const ChunkConsumer& consume) override {
    OpenSegment& segment = segments_[part.tile_index % segments_.size()];
    if (segment.scan != part.scan) {
      open_segment(part.scan, segment);
    }
    if (!segment.local || segment.has_failed) {
      return tl::make_unexpected(Error{ErrorCode::not_found});
    }
    if (read_buffer_.empty()) {
      read_buffer_ = allocate_padded_block(context_.layout.read_buffer_bytes);
    }
    if (std::exchange(segment.cells, part.cells) != part.cells) {
      segment.local->set_region(part.cells,
                                get_read_ahead_bytes(context_.scan, context_.layout, part.cells));
    }
    Status status =
        segment.local->read_chunks(row, read_buffer_.get_bytes(), context_.statistics, consume);
    segment.has_failed = !status;
    return status;
  }

 private:
  struct OpenSegment {
    std::shared_ptr<const SegmentScan> scan;
    /// Absent if this node has no intact replica.
    std::optional<LocalSegment> local;
    Region cells;
    /// `local` then only keeps the retained frames that it has delivered.
    bool has_failed = false;
  };

  void open_segment(const std::shared_ptr<const SegmentScan>& scan, OpenSegment& segment) const {
    segment = {scan};
    if (SegmentStore* store =
            context_.replicas.find_local_store(scan->shards.front().key.position)) {
      if (auto local = LocalSegment::open(
              *store, *scan,
              std::bind_front(&ReplicaAccess::report_bad_shard, &context_.replicas))) {
        segment.local = *std::move(local);
      }
    }
  }

  const ChunkSourceContext context_;
  Block read_buffer_;
  /// Indexed by the tile index modulo their number.
  std::vector<OpenSegment> segments_;
};

class RemoteChunkSource final : public ChunkSource {
 public:
  explicit RemoteChunkSource(ChunkSourceContext context) : context_(context) {}

  void start_region() override { cursors_ = std::vector<Cursor>(); }

  Status read_chunks(const SegmentPart& part, const ChunkRow& row,
                     const ChunkConsumer& consume) override {
    const ReadLayout& layout = context_.layout;
    cursors_.resize(layout.get_tile_count());
    Cursor& cursor = cursors_[part.tile_index];
    const std::int64_t first_index =
        ReadItemOrder(*part.scan, part.cells).get_index({row.shard_index, row.first});
    if (cursor.region != part.cells || cursor.next_item_index > first_index) {
      cursor = {part.cells, first_index};
    }
    while (cursor.next_item_index < first_index + row.chunk_count) {
      if (!cursor.reply.has_item()) {
        cursor = {part.cells, std::max(cursor.next_item_index, first_index)};
        const std::size_t max_reply_bytes =
            get_max_reply_bytes(context_.scan, layout, part.scan->shards.front().key.position.lat,
                                layout.spans[part.tile_index % layout.spans.size()]);
        NEARCUT_ASSIGN_OR_RETURN(
            cursor.reply,
            fetch_reply({*part.scan, part.cells, cursor.next_item_index, max_reply_bytes}));
      }
      const std::int64_t index = cursor.next_item_index++ - first_index;
      NEARCUT_ASSIGN_OR_RETURN(const EncodedChunk chunk, cursor.reply.read_item());
      if (index >= 0) {
        NEARCUT_RETURN_IF_ERROR(consume(index, chunk));
      }
    }
    return {};
  }

 private:
  /// The unread items of the last reply for one tile.
  struct Cursor {
    /// The region of the request.
    Region region;
    std::int64_t next_item_index = 0;
    ReadReply reply;
  };
  static_assert(sizeof(Cursor) <= ReadLayout::kTileOverheadBytes);

  Result<ReadReply> fetch_reply(const ReadRequest& request) {
    const std::string request_bytes = encode_read_request(request);
    const BlockingScope blocking;
    NEARCUT_ASSIGN_OR_RETURN(Block reply,
                             context_.replicas.read_remote(request.scan.shards.front().key.position,
                                                           as_byte_span(request_bytes)));
    context_.statistics.network_bytes += request_bytes.size() + reply.size();
    return ReadReply::open(std::move(reply), context_.statistics);
  }

  const ChunkSourceContext context_;
  /// One per tile, once a remote read has occurred.
  std::vector<Cursor> cursors_;
};

class FailoverChunkSource final : public ChunkSource {
 public:
  FailoverChunkSource(std::unique_ptr<ChunkSource> primary, std::unique_ptr<ChunkSource> fallback)
      : primary_(std::move(primary)), fallback_(std::move(fallback)) {}

  void start_region() override {
    primary_->start_region();
    fallback_->start_region();
  }

  Status read_chunks(const SegmentPart& part, const ChunkRow& row,
                     const ChunkConsumer& consume) override {
    return primary_->read_chunks(part, row, consume) ? Status()
                                                     : fallback_->read_chunks(part, row, consume);
  }

 private:
  const std::unique_ptr<ChunkSource> primary_;
  const std::unique_ptr<ChunkSource> fallback_;
};

}  // namespace

std::unique_ptr<ChunkSource> create_local_source(ChunkSourceContext context) {
  return std::make_unique<LocalChunkSource>(context);
}

std::unique_ptr<ChunkSource> create_remote_source(ChunkSourceContext context) {
  return std::make_unique<RemoteChunkSource>(context);
}

std::unique_ptr<ChunkSource> create_failover_source(std::unique_ptr<ChunkSource> primary,
                                                    std::unique_ptr<ChunkSource> fallback) {
  return std::make_unique<FailoverChunkSource>(std::move(primary), std::move(fallback));
}

}  // namespace nearcut
