#include "scan/segment_prefetcher.h"

#include <algorithm>

#include "scan/local_segment.h"
#include "scan/segment_load.h"
#include "storage/segment_store.h"

namespace nearcut {
namespace {

void prefetch_chunks(SegmentStore& store, const SegmentScan& scan, const Region& cells) {
  if (auto segment = LocalSegment::open(store, scan, [](const auto&, const auto&) {})) {
    segment->set_region(cells);
    segment->prefetch_chunks();
  }
}

}  // namespace

void SegmentPrefetcher::start_region() {
  const IndexRange time = layout_.region.time;
  chunk_time_end_ = time.begin;
  header_time_end_ = time.begin;
  current_time_end_ = time.end;
  // The chunks of more tiles might leave the page cache before they are read.
  if (layout_.get_tile_count() > 0 && layout_.get_tile_count() <= layout_.max_open_segment_count) {
    prefetch_from(time.begin);
  }
}

void SegmentPrefetcher::prefetch_from(std::int64_t time_index) {
  current_time_end_ = find_shard_end(time_index);
  const IndexRange chunk_time{std::max(time_index, chunk_time_end_),
                              find_shard_end(current_time_end_)};
  const IndexRange header_time{std::max(time_index, header_time_end_),
                               find_shard_end(chunk_time.end)};
  chunk_time_end_ = chunk_time.end;
  header_time_end_ = header_time.end;
  visit_local_segments(header_time, prefetch_headers);
  visit_local_segments(chunk_time, prefetch_chunks);
}

std::int64_t SegmentPrefetcher::find_shard_end(std::int64_t time_index) const {
  const std::int64_t region_end = layout_.region.time.end;
  if (time_index >= region_end) {
    return region_end;
  }
  const Dataset& dataset = *scan_.dataset;
  return std::min({region_end, round_up(time_index + 1, dataset.layout.segment_shape.time),
                   find_extents(dataset, {time_index, time_index + 1}).front().time.end});
}

void SegmentPrefetcher::visit_local_segments(IndexRange time, const SegmentVisitor& visitor) const {
  const BlockShape& shape = scan_.dataset->layout.segment_shape;
  for (; !time.empty(); time.begin = find_shard_end(time.begin)) {
    const TimeExtent& extent = find_extents(*scan_.dataset, time).front();
    for (std::int64_t row = layout_.tile_rows.begin; row < layout_.tile_rows.end; ++row) {
      for (const TileSpan& span : layout_.spans) {
        const SegmentPosition position{time.begin / shape.time, layout_.region.level_index, row,
                                       span.lon.begin / shape.lon};
        if (SegmentStore* store = replicas_.find_local_store(position)) {
          const SegmentScan scan = describe_segment_scan(scan_, position, extent);
          Region cells = intersect_regions(scan.shards.front().region, layout_.region);
          cells.lon = span.lon;
          visitor(*store, scan, cells);
        }
      }
    }
  }
}

}  // namespace nearcut
