#include "plan/reuse/field_lookup.h"

#include <algorithm>
#include <bit>
#include <map>

namespace nearcut {
namespace {

/// Bounds the seeks for one group, in which many overlapping boxes may have left entries.
constexpr int kMaxReadCount = 16;

/// PartialKey::variant.
struct FieldVariant {
  std::int32_t first_step = 0;
  std::int32_t step_count = 0;
  /// The stored cells that the entry's cells read, in dataset indices.
  std::int32_t first_row = 0;
  std::int32_t row_count = 0;
  std::int32_t first_column = 0;
  std::int32_t column_count = 0;
  /// Of the digests of the rows, and of those of the columns.
  Digest cell_digest{};
  std::uint64_t unused = 0;
};

IndexRange get_bounds(std::span<const IndexRange> ranges) {
  std::optional<IndexRange> bounds;
  for (const IndexRange range : ranges) {
    if (!range.empty()) {
      bounds = {std::min(range.begin, bounds.value_or(range).begin),
                std::max(range.end, bounds.value_or(range).end)};
    }
  }
  return bounds.value_or(IndexRange());
}

/// Returns the longest sequence of `ranges` within `count` indices from `first`, modulo
/// `axis_size`.
IndexRange find_enclosed_ranges(std::span<const IndexRange> ranges, std::int64_t first,
                                std::int64_t count, std::int64_t axis_size) {
  IndexRange longest;
  IndexRange current;
  for (const IndexRange range : ranges) {
    ++current.end;
    if (!range.empty() && wrap_index(range.begin - first, axis_size) + range.size() > count) {
      current.begin = current.end;
    }
    longest = current.size() > longest.size() ? current : longest;
  }
  return longest;
}

struct DigestMatch {
  IndexRange cells;
  std::int64_t first_entry_index = 0;
};

/// Returns a long sequence of `digests` that is also one of `entry_digests`.
DigestMatch match_digests(std::span<const Digest> digests, std::span<const Digest> entry_digests) {
  if (std::ranges::equal(digests, entry_digests)) {
    return {{0, std::ssize(digests)}};
  }
  std::map<Digest, std::int64_t> entry_indices;
  for (std::int64_t index = 0; index < std::ssize(entry_digests); ++index) {
    entry_indices.emplace(entry_digests[index], index);
  }
  DigestMatch longest;
  for (std::int64_t index = 0; index < std::ssize(digests); ++index) {
    if (const auto entry = entry_indices.find(digests[index]); entry != entry_indices.end()) {
      const std::int64_t end =
          std::ranges::mismatch(digests.subspan(index), entry_digests.subspan(entry->second)).in1 -
          digests.begin();
      if (end - index > longest.cells.size()) {
        longest = {{index, end}, entry->second};
      }
      index = end - 1;
    }
  }
  return longest;
}

std::int64_t count_shared_cells(const std::vector<Region>& regions, const Region& other) {
  std::int64_t cell_count = 0;
  for (const Region& region : regions) {
    cell_count += intersect_regions(region, other).get_cell_count();
  }
  return cell_count;
}

}  // namespace

Column copy_part_rows(const FieldView& entry, const FieldPart& part, std::size_t variable_index,
                      const Region& rows, MutableColumn output) {
  const Region& region = part.region;
  const std::int64_t step = rows.time.begin - region.time.begin;
  const IndexRange lat = intersect_ranges(rows.lat, region.lat);
  for (std::int64_t row = lat.begin; row < lat.end; ++row) {
    entry.copy_row(step, part.first_row + row - region.lat.begin, variable_index,
                   {part.first_column, part.first_column + region.lon.size()}, output,
                   (row - rows.lat.begin) * get_row_stride(rows.lon.size()) + region.lon.begin -
                       rows.lon.begin);
  }
  return entry.get_packing(step, variable_index);
}

FieldArea::FieldArea(const StreamIdentity& identity, const Region& area)
    : identity_(identity),
      area_(area),
      rows_{identity.list_stored_ranges(HorizontalAxis::lat, area.lat)},
      columns_{identity.list_stored_ranges(HorizontalAxis::lon, area.lon)} {}

FieldCoverage FieldArea::find_coverage(PartialStore& store, const FieldGroup& group,
                                       IndexRange time, LookupMode mode) const {
  FieldCoverage coverage{.missing_regions = {get_region(time)}};
  std::vector<std::pair<PartialKey, Region>> candidates;
  for (const PartialKey& key : store.list_keys(group.id)) {
    if (const Region region = predict_region(group, key); !region.empty()) {
      candidates.emplace_back(key, region);
    }
  }
  const auto get_rank = [&](const std::pair<PartialKey, Region>& candidate) {
    return std::pair(count_shared_cells(coverage.missing_regions, candidate.second),
                     -candidate.second.get_cell_count());
  };
  for (int read_count = 0; read_count < kMaxReadCount && !candidates.empty(); ++read_count) {
    const auto best = std::ranges::max_element(candidates, {}, get_rank);
    if (get_rank(*best).first == 0) {
      break;
    }
    FieldPart part{best->second};
    if (mode == LookupMode::load_entries) {
      auto bytes = store.read_entry(best->first);
      part = bytes ? match_entry(part.region.time, std::move(bytes)) : FieldPart();
    }
    candidates.erase(best);
    if (count_shared_cells(coverage.missing_regions, part.region) > 0) {
      coverage.missing_regions = subtract_region(coverage.missing_regions, part.region);
      coverage.parts.push_back(std::move(part));
    }
  }
  return coverage;
}

PartialKey FieldArea::make_key(const FieldGroup& group, const Region& region) const {
  const auto get_stored_bounds = [](const AxisCells& axis, IndexRange cells, IndexRange all) {
    return get_bounds(std::span(axis.stored_ranges).subspan(cells.begin - all.begin, cells.size()));
  };
  const IndexRange rows = get_stored_bounds(rows_, region.lat, area_.lat);
  const IndexRange columns = get_stored_bounds(columns_, region.lon, area_.lon);
  const std::int64_t lon_size = identity_.get_plan().sources.front().scan.dataset->grid.lon->size();
  const std::array digests = {
      compute_digest(std::as_bytes(get_digests(HorizontalAxis::lat, region.lat))),
      compute_digest(std::as_bytes(get_digests(HorizontalAxis::lon, region.lon)))};
  const auto narrow = [](std::int64_t value) { return static_cast<std::int32_t>(value); };
  const FieldVariant variant{narrow(region.time.begin - group.origin),
                             narrow(region.time.size()),
                             narrow(rows.begin),
                             narrow(rows.size()),
                             narrow(wrap_index(columns.begin, lon_size)),
                             narrow(columns.size()),
                             compute_digest(std::as_bytes(std::span(digests)))};
  return {group.id, std::bit_cast<decltype(PartialKey::variant)>(variant)};
}

FieldWriter FieldArea::create_writer(const Region& region, std::int64_t variable_count) const {
  return {{region.time.size(), region.lat.size(), region.lon.size(), variable_count},
          get_digests(HorizontalAxis::lat, region.lat),
          get_digests(HorizontalAxis::lon, region.lon)};
}

std::span<const Digest> FieldArea::get_digests(HorizontalAxis axis, IndexRange cells) const {
  const bool is_lat = axis == HorizontalAxis::lat;
  const IndexRange all = is_lat ? area_.lat : area_.lon;
  std::vector<Digest>& digests = (is_lat ? rows_ : columns_).digests;
  if (digests.empty()) {
    digests = identity_.compute_cell_digests(axis, all);
  }
  return std::span(digests).subspan(cells.begin - all.begin, cells.size());
}

Region FieldArea::predict_region(const FieldGroup& group, const PartialKey& key) const {
  const auto variant = std::bit_cast<FieldVariant>(key.variant);
  const Grid& grid = identity_.get_plan().sources.front().scan.dataset->grid;
  const std::int64_t first_step = group.origin + variant.first_step;
  const IndexRange rows = find_enclosed_ranges(rows_.stored_ranges, variant.first_row,
                                               variant.row_count, grid.lat->size());
  const IndexRange columns =
      rows.empty() ? IndexRange()
                   : find_enclosed_ranges(columns_.stored_ranges, variant.first_column,
                                          variant.column_count, grid.lon->size());
  return {{first_step, first_step + variant.step_count},
          area_.level_index,
          shift_range(rows, area_.lat.begin),
          shift_range(columns, area_.lon.begin)};
}

FieldPart FieldArea::match_entry(IndexRange time, std::shared_ptr<const Block> bytes) const {
  const FieldView entry(bytes->get_bytes());
  const DigestMatch rows =
      match_digests(get_digests(HorizontalAxis::lat, area_.lat), entry.get_row_digests());
  const DigestMatch columns =
      match_digests(get_digests(HorizontalAxis::lon, area_.lon), entry.get_column_digests());
  return {.region = {time, area_.level_index, shift_range(rows.cells, area_.lat.begin),
                     shift_range(columns.cells, area_.lon.begin)},
          .first_row = rows.first_entry_index,
          .first_column = columns.first_entry_index,
          .bytes = std::move(bytes)};
}

std::vector<Region> subtract_region(const std::vector<Region>& regions, const Region& removed) {
  std::vector<Region> remainder;
  for (Region region : regions) {
    const Region overlap = intersect_regions(region, removed);
    if (overlap.empty()) {
      remainder.push_back(region);
      continue;
    }
    for (IndexRange Region::* const axis : {&Region::time, &Region::lat, &Region::lon}) {
      for (const IndexRange side : {IndexRange{(region.*axis).begin, (overlap.*axis).begin},
                                    IndexRange{(overlap.*axis).end, (region.*axis).end}}) {
        if (!side.empty()) {
          remainder.emplace_back(region).*axis = side;
        }
      }
      region.*axis = overlap.*axis;
    }
  }
  return remainder;
}

}  // namespace nearcut
