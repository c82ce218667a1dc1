#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/records/placement_map.h"

namespace nearcut {

enum class ShardDefect : std::uint8_t {
  absent,
  /// The file is unreadable, fails a checksum, or is another shard.
  invalid,
  /// A newer release wrote the file. It is kept.
  unknown_format,
};

/// A local shard that this node needs and cannot read.
struct CorruptShard {
  ShardDescriptor descriptor;
  std::shared_ptr<const Dataset> dataset;
  ShardDefect defect = ShardDefect::invalid;
};

/// Takes 8 bytes per shard, so it can hold every shard of a node. Not thread-safe.
class CorruptShardSet {
 public:
  /// Replaces an entry with the same key.
  void insert_shard(const CorruptShard& shard);
  void erase_shard(const ShardKey& key);
  [[nodiscard]] bool contains_shard(const ShardKey& key) const;

  /// Returns the entries that follow `previous`, which may have been erased or be null.
  [[nodiscard]] std::vector<CorruptShard> list_next_shards(const CorruptShard* previous,
                                                           std::size_t max_count) const;

  /// Calls `visitor` with the group index and the defect of each entry.
  void visit_groups(const PlacementMap& map,
                    const std::function<void(std::size_t, ShardDefect)>& visitor) const;

 private:
  struct Entry {
    /// Numbers the shards of a dataset by segment and variable.
    std::int64_t shard_index : 56;
    ShardDefect defect : 8;

    [[nodiscard]] std::int64_t get_shard_index() const { return shard_index; }
  };

  struct Generation {
    std::shared_ptr<const Dataset> dataset;
    /// Covers the time steps of all entries, and has the depth and the types of their shards.
    TimeExtent extent;
    /// Sorted by shard index.
    std::vector<Entry> entries;
  };

  /// Keyed by dataset uuid and generation.
  std::map<std::pair<std::string, std::string>, Generation> generations_;
};

}  // namespace nearcut
