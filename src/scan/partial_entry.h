#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <vector>

namespace nearcut {

/// A hash of what the entries that can replace each other have in common.
using PartialGroup = std::array<std::byte, 16>;

/// Identifies everything that the bytes of an entry of the PartialStore depend on.
struct PartialKey {
  PartialGroup group{};
  /// Opaque to the store.
  std::array<std::byte, 48> variant{};

  bool operator==(const PartialKey&) const = default;
  std::strong_ordering operator<=>(const PartialKey& other) const {
    return std::memcmp(this, &other, sizeof(PartialKey)) <=> 0;
  }
};

struct EntryInfo {
  /// The datasets that the entry derives from. Purging one of them removes it.
  std::vector<std::string> dataset_uuids;
  /// Equal for entries that are read together, such as those of one kind, chain and run. They
  /// are adjacent on disk, and one disk operation reads them.
  std::uint64_t locality_id = 0;
  /// The stored bytes and the CPU time that a hit saves. Estimates suffice.
  std::uint64_t saved_read_bytes = 0;
  std::chrono::nanoseconds saved_cpu_time{};
  /// A job's checkpoint is always admitted, is evicted last, and expires.
  bool is_checkpoint = false;

  /// Returns the saved time of the slower resource, as the bytes that a disk reads in that time.
  [[nodiscard]] double get_saved_bytes() const {
    constexpr double kDiskBytesPerNanosecond = 0.15;
    return std::max(static_cast<double>(saved_read_bytes),
                    kDiskBytesPerNanosecond * static_cast<double>(saved_cpu_time.count()));
  }
};

/// Appends the keys of `group` in the ordered map `entries` to `keys`.
template <typename Map>
void append_group_keys(const Map& entries, const PartialGroup& group,
                       std::vector<PartialKey>& keys) {
  for (auto entry = entries.lower_bound({group});
       entry != entries.end() && entry->first.group == group; ++entry) {
    keys.push_back(entry->first);
  }
}

}  // namespace nearcut
