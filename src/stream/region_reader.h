#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "grid/dataset.h"
#include "memory/block_pool.h"
#include "stream/schema.h"

namespace nearcut {

struct ChunkVisit;

/// The chunks of a visit (scan/encoded_chunk.h) are valid only during the call.
using ChunkVisitor = std::function<Status(const ChunkVisit&)>;

/// What a query reads from one dataset.
struct ScanRequest {
  std::shared_ptr<const Dataset> dataset;
  /// Indices into Dataset::variables.
  std::vector<std::size_t> variable_indices;
  /// ValueConstraint::variable_index indexes `variable_indices`. Where every cell of a chunk
  /// violates a constraint, a reader may deliver any values that still violate it.
  std::vector<ValueConstraint> constraints;
};

/// Delivers stored values to the start of a chain, from local or remote segments. Used by one
/// thread, for any number of regions in turn.
class RegionReader {
 public:
  virtual ~RegionReader() = default;

  /// States that this node is expected to store `region`, so that the reader needs little memory
  /// for remote reads of it. Precedes open_region().
  virtual void set_local_region(const Region& /*region*/) {}

  /// May precede open_region() of the first of `regions`, which lie in the same shards. Reads their
  /// chunks into the page cache at once, which takes fewer disk requests than one region at a time.
  virtual void load_regions(const std::vector<Region>& /*regions*/) {}

  /// Starts a scan of `region`, in dataset indices. The region may cross segments, and `lon` is
  /// taken modulo the axis size on any grid.
  [[nodiscard]] virtual Status open_region(const Region& region) = 0;

  /// May precede a read_rows() that starts at this row and writes to `row_memory`. The reader may
  /// replace that block by one of the same size that is in the processor's cache.
  virtual void prepare_rows(std::int64_t /*time_index*/, std::int64_t /*lat_index*/,
                            Block& /*row_memory*/) {}

  /// Copies rows `lat` of one time step into `destinations`, one per variable, with rows
  /// get_row_stride(region.lon.size()) elements apart. May overwrite the row padding. Calls cover
  /// the region in order of time, then latitude.
  [[nodiscard]] virtual Status read_rows(std::int64_t time_index, IndexRange lat,
                                         std::span<std::byte* const> destinations) = 0;

  /// Returns true if visit_chunks() can deliver the step `time_index` of the open region.
  [[nodiscard]] virtual bool can_visit_chunks(std::int64_t /*time_index*/) const { return false; }

  /// Takes the place of read_rows() for a consumer of compressed chunks. Calls `visitor` for each
  /// chunk of the rows, by latitude and then longitude. Requires can_visit_chunks().
  [[nodiscard]] virtual Status visit_chunks(std::int64_t /*time_index*/, IndexRange /*lat*/,
                                            const ChunkVisitor& /*visitor*/) {
    return make_error(ErrorCode::internal, "the reader cannot deliver compressed chunks");
  }

  /// May follow read_rows() of the same rows. Writes the validity bitmap of the values that it
  /// delivered for `variable_index`, which indexes ScanRequest::variable_indices. Returns false if
  /// that would take a test of each value.
  [[nodiscard]] virtual bool read_validity(std::int64_t /*time_index*/, IndexRange /*lat*/,
                                           std::size_t /*variable_index*/,
                                           std::uint64_t* /*validity*/) {
    return false;
  }

  /// If this returns true, read_rows() writes a validity bitmap in place of the values of the
  /// constraint's variable. It holds the valid cells that satisfy the constraint. Precedes
  /// open_region().
  [[nodiscard]] virtual bool enable_selection(const ValueConstraint& /*constraint*/) {
    return false;
  }
};

}  // namespace nearcut
