#include "scan/segment_load.h"

#include <algorithm>
#include <map>

#include "scan/local_segment.h"
#include "scan/read_layout.h"
#include "storage/segment_store.h"

namespace nearcut {
namespace {

/// The readers load any further parts themselves.
constexpr std::size_t kMaxMemoryBytes = 128 * kKibibyte;
/// With the default layout, such a fraction of a shard costs as much as a request for its header.
constexpr std::int64_t kChunksPerUnneededChunk = 16;

/// Returns true if a reader of `cells` needs most of the frames that follow the header of a shard.
bool needs_first_column(const SegmentScan& scan, std::size_t shard_index, const Region& cells) {
  const ShardDescriptor& shard = scan.shards[shard_index];
  const Region& stored = shard.region;
  return scan.get_expected_read(shard_index) == ExpectedRead::all_layers &&
         cells.lat.begin - stored.lat.begin < shard.chunk_shape.lat &&
         2 * intersect_ranges(cells.lon,
                              {stored.lon.begin, stored.lon.begin + shard.chunk_shape.lon})
                     .size() >
             std::min(shard.chunk_shape.lon, stored.lon.size()) &&
         2 * cells.time.size() > stored.time.size();
}

HeaderRead choose_header_read(const SegmentScan& scan, std::size_t shard_index,
                              const Region& cells) {
  if (needs_first_column(scan, shard_index, cells)) {
    return HeaderRead::first_chunks;
  }
  return 2 * cells.get_cell_count() > scan.shards[shard_index].region.get_cell_count()
             ? HeaderRead::small_file
             : HeaderRead::header_only;
}

}  // namespace

void prefetch_headers(const SegmentStore& store, const SegmentScan& scan, const Region& cells) {
  for (std::size_t index = 0; index < scan.shards.size(); ++index) {
    if (scan.get_expected_read(index) != ExpectedRead::nothing) {
      store.prefetch_shard_header(scan.shards[index], choose_header_read(scan, index, cells));
    }
  }
}

void SegmentLoad::add_regions(const ScanRequest& scan, const SegmentPosition& position,
                              const std::vector<Region>& regions) {
  const Dataset& dataset = *scan.dataset;
  if (has_translated_extents(dataset)) {
    return;
  }
  const IndexRange segment_time = get_segment_region(dataset, position).time;
  const TimeExtent* last_extent = nullptr;
  for (const Region& region : regions) {
    const IndexRange time = intersect_ranges(segment_time, region.time);
    if (time.empty() || memory_bytes_ > kMaxMemoryBytes) {
      continue;
    }
    if (const TimeExtent& extent = find_extents(dataset, time).front(); &extent != last_extent) {
      last_extent = &extent;
      parts_.push_back({describe_segment_scan(scan, position, extent)});
      memory_bytes_ += estimate_segment_scan_bytes(scan);
    }
    Part& part = parts_.back();
    for (const TileSpan& span : compute_read_layout(scan, region, {}).spans) {
      const Region cells = intersect_regions(part.scan.shards.front().region,
                                             {time, region.level_index, region.lat, span.lon});
      if (!cells.empty()) {
        part.regions.push_back(cells);
        memory_bytes_ += 2 * sizeof(Region);
      }
    }
  }
  std::erase_if(parts_, [](const Part& part) { return part.regions.empty(); });
}

std::int64_t SegmentLoad::load_chunks(SegmentStore& store) const {
  std::int64_t byte_count = load_files(store);
  ShardRanges ranges;
  for (const Part& part : parts_) {
    if (auto segment = LocalSegment::open(store, part.scan, [](const auto&, const auto&) {})) {
      for (const Region& cells : part.regions) {
        segment->set_region(cells);
        segment->add_load_ranges(cells.time.begin, ranges);
      }
    }
  }
  for (const auto& [shard, shard_ranges] : ranges) {
    for (const IndexRange range : shard_ranges) {
      byte_count += shard->get_file().is_cached(range) ? 0 : range.size();
    }
  }
  std::ignore = load_shard_ranges(ranges);
  for (auto& [shard, shard_ranges] : ranges) {
    shard->get_file().activate_ranges(std::move(shard_ranges));
  }
  return byte_count;
}

bool SegmentLoad::needs_whole_shard(const ShardDescriptor& shard) const {
  const ChunkGrid grid(shard.region, shard.chunk_shape);
  std::vector<bool> is_needed(grid.get_chunk_count());
  for (const Part& part : parts_) {
    const auto match = std::ranges::find(part.scan.shards, shard.key, &ShardDescriptor::key);
    if (match == part.scan.shards.end() ||
        part.scan.get_expected_read(match - part.scan.shards.begin()) != ExpectedRead::all_layers) {
      continue;
    }
    for (const Region& cells : part.regions) {
      const ChunkGrid chunks(cells, shard.chunk_shape);
      if (chunks.get_chunk_count() == grid.get_chunk_count()) {
        return true;
      }
      for (std::int64_t index = 0; index < chunks.get_chunk_count(); ++index) {
        is_needed[grid.get_index(chunks.get_position(index))] = true;
      }
    }
  }
  return std::ranges::count(is_needed, false) * kChunksPerUnneededChunk <= grid.get_chunk_count();
}

std::int64_t SegmentLoad::load_files(SegmentStore& store) const {
  struct Shard {
    const ShardDescriptor* descriptor = nullptr;
    HeaderRead header_read = HeaderRead::header_only;
  };
  std::map<ShardKey, Shard> shards;
  for (const Part& part : parts_) {
    for (std::size_t index = 0; index < part.scan.shards.size(); ++index) {
      if (part.scan.get_expected_read(index) != ExpectedRead::nothing) {
        Shard& shard = shards[part.scan.shards[index].key];
        shard.descriptor = &part.scan.shards[index];
        for (const Region& cells : part.regions) {
          shard.header_read =
              std::max(shard.header_read, choose_header_read(part.scan, index, cells));
        }
      }
    }
  }
  std::vector<std::pair<DiskFile, IndexRange>> loads;
  for (const auto& [key, shard] : shards) {
    if (!needs_whole_shard(*shard.descriptor)) {
      store.prefetch_shard_header(*shard.descriptor, shard.header_read);
    } else if (Result<DiskFile> file = store.open_raw_shard(key)) {
      if (const IndexRange range{0, static_cast<std::int64_t>(file->get_size())};
          !file->is_cached(range)) {
        file->prefetch_ranges({range});
        loads.emplace_back(*std::move(file), range);
      }
    }
  }
  std::int64_t byte_count = 0;
  for (const auto& [file, range] : loads) {
    std::ignore = file.load_ranges({range});
    file.activate_ranges({range});
    byte_count += range.size();
  }
  return byte_count;
}

}  // namespace nearcut
