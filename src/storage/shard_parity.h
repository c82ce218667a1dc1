#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "memory/block_pool.h"
#include "storage/shard_io.h"

// The parity at the end of a shard of format 3. It treats the data before it as plain sectors, and
// the size of the file alone locates it, so it restores the header too.

namespace nearcut {

inline constexpr std::size_t kSectorBytes = 4 * kKibibyte;

/// The parts of a file: the data, padded to sectors; two sectors of parity per stripe of data; and
/// the checksum of each sector of data.
struct ParityLayout {
  static constexpr std::uint64_t kStripeSectorCount = 256;

  std::uint64_t data_sector_count = 0;

  [[nodiscard]] static ParityLayout for_data(std::uint64_t data_bytes) {
    return {divide_rounding_up(data_bytes, kSectorBytes)};
  }
  /// Returns nothing if no data give a file of this size.
  [[nodiscard]] static std::optional<ParityLayout> for_file(std::uint64_t file_bytes);

  [[nodiscard]] std::uint64_t get_data_bytes() const { return data_sector_count * kSectorBytes; }
  [[nodiscard]] std::uint64_t get_file_bytes() const {
    return get_checksum_offset(data_sector_count);
  }
  /// Returns the offset of the exclusive or of every second sector in the stripe of `sector_index`.
  [[nodiscard]] std::uint64_t get_parity_offset(std::uint64_t sector_index) const;
  [[nodiscard]] std::uint64_t get_checksum_offset(std::uint64_t sector_index) const;
};

/// Computes the parity and the checksums of data that it receives in order.
class ParityWriter {
 public:
  static constexpr std::size_t kBlockBytes = 256 * kKibibyte;
  static constexpr std::size_t kMemoryBytes = 5 * kSectorBytes;

  ParityWriter(ParityLayout layout, ShardOutput output);

  /// Returns memory for the argument of add_block().
  [[nodiscard]] Block allocate_block() const;

  /// Takes the next kBlockBytes of the padded data, or all that remain, from the start of a result
  /// of allocate_block(). Passes the parity of each complete stripe to the output.
  [[nodiscard]] Status add_block(const Block& block);

 private:
  [[nodiscard]] MutableByteSpan get_sums(std::size_t index) const;
  [[nodiscard]] Status finish_stripe();

  const ParityLayout layout_;
  const ShardOutput output_;
  /// Two copies of two sectors, of which xor_gen() reads one and writes the other.
  const Block sums_{4 * kSectorBytes};
  std::size_t sums_index_ = 0;
  std::vector<std::uint32_t> checksums_;
  std::uint64_t sector_index_ = 0;
};

/// Like `input.read_at()` within the data, but restores each sector that is unreadable or fails its
/// checksum from the others. That succeeds for one even and one odd sector per stripe. Otherwise it
/// returns an error or the stored bytes, so the caller verifies the result.
[[nodiscard]] Status read_restored_bytes(const ShardInput& input, std::uint64_t offset,
                                         MutableByteSpan destination);

/// Writes the file of `input` with restored data and new parity.
[[nodiscard]] Status copy_restored_shard(const ShardInput& input, const ShardOutput& output);

}  // namespace nearcut
