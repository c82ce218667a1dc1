#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "grid/region.h"
#include "storage/codec/chunk_frames.h"
#include "storage/shard_metadata.h"

namespace nearcut {

enum class ChunkForm : std::uint8_t {
  /// One element that stands for all cells.
  constant,
  /// The input of parse_chunk_frames() or a Blosc frame, after which kCodecPaddingBytes are
  /// readable.
  compressed,
  /// Only the requested cells, dense and row-major.
  cropped,
};

/// Which cells of a chunk have their stored values. The constraint is the scan's on the variable
/// that defines the layers of the shard.
enum class ChunkScope : std::uint8_t {
  complete,
  /// At least those that satisfy the constraint.
  kept_superset,
  /// Exactly those, and they are the members of the upper frames. Implies ChunkForm::compressed.
  kept_exactly,
  /// None, but each cell satisfies or violates the constraint as its stored value does.
  selection,
};

/// A chunk of one variable, as a local or remote replica delivers it.
struct EncodedChunk {
  ChunkForm form = ChunkForm::constant;
  ByteSpan bytes;
  ChunkScope scope = ChunkScope::complete;
  /// Unless it is null, it replaces the `bytes` of a compressed chunk, and passes
  /// are_frames_valid().
  const ChunkFrames* frames = nullptr;
  /// The memory of the frames stays unchanged until their source reads a chunk of another time step
  /// or starts a region.
  bool is_retained = false;
  /// Null, or what defines the layers of `frames`.
  const ShardLayers* layers = nullptr;
};

/// The verified chunks of all variables of a scan at one position.
struct ChunkVisit {
  /// The cells of the whole chunk and the requested ones among them, in dataset indices.
  Region chunk_region;
  Region cells;
  /// The distance of `cells.lon.begin` from the first column of the open region, which may wrap.
  std::int64_t column_offset = 0;
  /// One per variable. A compressed chunk has EncodedChunk::frames. The chunk of a selected
  /// variable has no bytes if it follows, in a scan of two variables, one of
  /// ChunkScope::kept_exactly.
  std::span<const EncodedChunk> variables;
};

}  // namespace nearcut
