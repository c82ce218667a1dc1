#pragma once

#include <memory>
#include <vector>

#include "plan/reuse/field_entry.h"
#include "plan/reuse/stream_identity.h"
#include "scan/partial_store.h"

namespace nearcut {

enum class LookupMode : std::uint8_t {
  /// Reads no entry and never blocks. The outcome is only a prediction.
  index_only,
  /// Holds the entries in memory, so that using them can neither fail nor block.
  load_entries,
};

/// The cells of a stream that an entry has.
struct FieldPart {
  Region region;
  /// The indices in the entry of the first row and column of `region`, which has all its steps.
  std::int64_t first_row = 0;
  std::int64_t first_column = 0;
  /// Null with LookupMode::index_only.
  std::shared_ptr<const Block> bytes;
};

/// Writes the valid cells that `part` has in `rows`, which are of one step, to `output`, which has
/// the layout of a buffer of `rows`. Returns their packing.
Column copy_part_rows(const FieldView& entry, const FieldPart& part, std::size_t variable_index,
                      const Region& rows, MutableColumn output);

struct FieldCoverage {
  std::vector<FieldPart> parts;
  /// Disjoint. Steps of which the parts have no cell have the whole area.
  std::vector<Region> missing_regions;
};

/// The entries of one group. Step `origin` of the stream is their step 0.
struct FieldGroup {
  PartialGroup id{};
  std::int64_t origin = 0;
};

/// Finds and names the entries that have cells in one area of a stream. The variant of a key states
/// the entry's steps and stored cells, by which candidates are chosen without reading them. Only
/// the digests in an entry decide which of its cells are used.
class FieldArea {
 public:
  /// Ignores `area.time`.
  FieldArea(const StreamIdentity& identity, const Region& area);

  /// Returns the whole area at the steps `time`.
  [[nodiscard]] Region get_region(IndexRange time) const {
    return {time, area_.level_index, area_.lat, area_.lon};
  }
  [[nodiscard]] bool is_whole_area(const Region& region) const {
    return region == get_region(region.time);
  }

  [[nodiscard]] FieldCoverage find_coverage(PartialStore& store, const FieldGroup& group,
                                            IndexRange time, LookupMode mode) const;

  /// `region` lies in the area.
  [[nodiscard]] PartialKey make_key(const FieldGroup& group, const Region& region) const;
  [[nodiscard]] FieldWriter create_writer(const Region& region, std::int64_t variable_count) const;

 private:
  struct AxisCells {
    std::vector<IndexRange> stored_ranges;
    /// Computed on first use.
    mutable std::vector<Digest> digests;
  };

  [[nodiscard]] std::span<const Digest> get_digests(HorizontalAxis axis, IndexRange cells) const;
  [[nodiscard]] Region predict_region(const FieldGroup& group, const PartialKey& key) const;
  [[nodiscard]] FieldPart match_entry(IndexRange time, std::shared_ptr<const Block> bytes) const;

  StreamIdentity identity_;
  Region area_;
  AxisCells rows_;
  AxisCells columns_;
};

/// Returns disjoint regions that have the cells of `regions` outside `removed`. It divides in time
/// first.
[[nodiscard]] std::vector<Region> subtract_region(const std::vector<Region>& regions,
                                                  const Region& removed);

}  // namespace nearcut
