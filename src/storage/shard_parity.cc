#include "storage/shard_parity.h"

#include <isa-l/raid.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/hash.h"

namespace nearcut {
namespace {

constexpr std::uint64_t kStripeSectorCount = ParityLayout::kStripeSectorCount;
constexpr std::size_t kPairBytes = 2 * kSectorBytes;
static_assert(kStripeSectorCount * kSectorBytes % ParityWriter::kBlockBytes == 0);

/// Other errors concern the whole disk or the caller, so further reads are useless.
bool is_sector_error(const Status& status) {
  return !status && status.error().code == ErrorCode::io_error;
}

/// Writes the exclusive or of all but the last of `vectors` to the last.
void compute_exclusive_or(std::span<void*> vectors, std::size_t byte_count) {
  xor_gen(static_cast<int>(vectors.size()), static_cast<int>(byte_count), vectors.data());
}

/// Returns the sector as its parity and the other sectors determine it.
Result<Block> rebuild_sector(const ShardInput& input, const ParityLayout& layout,
                             std::uint64_t sector_index) {
  Block sum(kSectorBytes);
  Block next_sum(kSectorBytes);
  const Block sector(kSectorBytes);
  NEARCUT_RETURN_IF_ERROR(input.read_at(layout.get_parity_offset(sector_index), sum.get_bytes()));
  const std::uint64_t first_index = sector_index - sector_index % kStripeSectorCount;
  const std::uint64_t end_index =
      std::min(first_index + kStripeSectorCount, layout.data_sector_count);
  for (std::uint64_t index = first_index + sector_index % 2; index < end_index; index += 2) {
    if (index != sector_index) {
      NEARCUT_RETURN_IF_ERROR(input.read_at(index * kSectorBytes, sector.get_bytes()));
      std::array<void*, 3> vectors = {sum.data(), sector.data(), next_sum.data()};
      compute_exclusive_or(vectors, kSectorBytes);
      std::swap(sum, next_sum);
    }
  }
  return sum;
}

Result<Block> restore_sector(const ShardInput& input, const ParityLayout& layout,
                             std::uint64_t sector_index) {
  Block sector(kSectorBytes);
  const Status status = input.read_at(sector_index * kSectorBytes, sector.get_bytes());
  if (is_sector_error(status)) {
    return rebuild_sector(input, layout, sector_index);
  }
  NEARCUT_RETURN_IF_ERROR(status);
  std::uint32_t checksum = 0;
  if (!input.read_at(layout.get_checksum_offset(sector_index),
                     std::as_writable_bytes(std::span(&checksum, 1))) ||
      checksum == compute_crc32c(sector.get_bytes())) {
    return sector;
  }
  // The checksum may be the corrupt part.
  Result<Block> rebuilt = rebuild_sector(input, layout, sector_index);
  if (rebuilt && compute_crc32c(rebuilt->get_bytes()) == checksum) {
    return rebuilt;
  }
  return sector;
}

Result<ParityLayout> find_parity_layout(const ShardInput& input) {
  if (const std::optional<ParityLayout> layout = ParityLayout::for_file(input.size)) {
    return *layout;
  }
  return make_error(ErrorCode::data_loss, "a shard of size={} has no parity", input.size);
}

}  // namespace

std::optional<ParityLayout> ParityLayout::for_file(std::uint64_t file_bytes) {
  const std::uint64_t stripe_bytes = ParityLayout{kStripeSectorCount}.get_file_bytes();
  const std::uint64_t last_bytes = std::max(file_bytes % stripe_bytes, kPairBytes);
  const ParityLayout layout{file_bytes / stripe_bytes * kStripeSectorCount +
                            (last_bytes - kPairBytes) / (kSectorBytes + sizeof(std::uint32_t))};
  return file_bytes > 0 && layout.get_file_bytes() == file_bytes ? std::optional(layout)
                                                                 : std::nullopt;
}

std::uint64_t ParityLayout::get_parity_offset(std::uint64_t sector_index) const {
  // Even sectors of the file protect even ones, so the last sector of data is no neighbour of its
  // own parity.
  return get_data_bytes() + sector_index / kStripeSectorCount * kPairBytes +
         (sector_index + data_sector_count) % 2 * kSectorBytes;
}

std::uint64_t ParityLayout::get_checksum_offset(std::uint64_t sector_index) const {
  return get_data_bytes() + divide_rounding_up(data_sector_count, kStripeSectorCount) * kPairBytes +
         sector_index * sizeof(std::uint32_t);
}

ParityWriter::ParityWriter(ParityLayout layout, ShardOutput output)
    : layout_(layout), output_(std::move(output)) {
  std::ranges::fill(get_sums(sums_index_), std::byte{});
}

Block ParityWriter::allocate_block() const {
  return Block(
      std::min<std::uint64_t>(kBlockBytes, round_up(layout_.get_data_bytes(), kPairBytes)));
}

Status ParityWriter::add_block(const Block& block) {
  const std::size_t byte_count =
      std::min<std::uint64_t>(kBlockBytes, layout_.get_data_bytes() - sector_index_ * kSectorBytes);
  std::memset(block.data() + byte_count, 0, byte_count % kPairBytes);
  std::vector<void*> vectors = {get_sums(sums_index_).data()};
  for (std::size_t offset = 0; offset < byte_count; offset += kSectorBytes, ++sector_index_) {
    checksums_.push_back(compute_crc32c(block.get_bytes().subspan(offset, kSectorBytes)));
    if (offset % kPairBytes == 0) {
      vectors.push_back(block.data() + offset);
    }
  }
  sums_index_ ^= 1;
  vectors.push_back(get_sums(sums_index_).data());
  compute_exclusive_or(vectors, kPairBytes);
  return checksums_.size() == kStripeSectorCount || sector_index_ == layout_.data_sector_count
             ? finish_stripe()
             : Status();
}

MutableByteSpan ParityWriter::get_sums(std::size_t index) const {
  return sums_.get_bytes().subspan(index * kPairBytes, kPairBytes);
}

Status ParityWriter::finish_stripe() {
  const std::uint64_t first_index = sector_index_ - checksums_.size();
  const MutableByteSpan sums = get_sums(sums_index_);
  const std::uint64_t even_offset = layout_.get_parity_offset(first_index);
  const std::uint64_t odd_offset = layout_.get_parity_offset(first_index + 1);
  if (odd_offset < even_offset) {
    std::ranges::swap_ranges(sums.first(kSectorBytes), sums.last(kSectorBytes));
  }
  NEARCUT_RETURN_IF_ERROR(output_(std::min(even_offset, odd_offset), sums));
  NEARCUT_RETURN_IF_ERROR(
      output_(layout_.get_checksum_offset(first_index), std::as_bytes(std::span(checksums_))));
  std::ranges::fill(sums, std::byte{});
  checksums_.clear();
  return {};
}

Status read_restored_bytes(const ShardInput& input, std::uint64_t offset,
                           MutableByteSpan destination) {
  NEARCUT_ASSIGN_OR_RETURN(const ParityLayout layout, find_parity_layout(input));
  if (offset + destination.size() > layout.get_data_bytes()) {
    return make_error(ErrorCode::data_loss, "{} bytes at offset={} have no parity",
                      destination.size(), offset);
  }
  while (!destination.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const Block sector,
                             restore_sector(input, layout, offset / kSectorBytes));
    const std::size_t count = std::min(destination.size(), kSectorBytes - offset % kSectorBytes);
    std::memcpy(destination.data(), sector.data() + offset % kSectorBytes, count);
    destination = destination.subspan(count);
    offset += count;
  }
  return {};
}

Status copy_restored_shard(const ShardInput& input, const ShardOutput& output) {
  NEARCUT_ASSIGN_OR_RETURN(const ParityLayout layout, find_parity_layout(input));
  ParityWriter parity(layout, output);
  const Block block = parity.allocate_block();
  for (std::uint64_t offset = 0; offset < layout.get_data_bytes(); offset += block.size()) {
    const MutableByteSpan bytes =
        block.get_bytes().first(std::min(block.size(), layout.get_data_bytes() - offset));
    NEARCUT_RETURN_IF_ERROR(read_restored_bytes(input, offset, bytes));
    NEARCUT_RETURN_IF_ERROR(output(offset, bytes));
    NEARCUT_RETURN_IF_ERROR(parity.add_block(block));
  }
  return {};
}

}  // namespace nearcut
