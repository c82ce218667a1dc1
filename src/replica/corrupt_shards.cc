#include "replica/corrupt_shards.h"

#include <algorithm>

namespace nearcut {
namespace {

std::int64_t compute_shard_index(const Dataset& dataset, const ShardKey& key) {
  return get_segment_id(dataset, key.position) * std::ssize(dataset.variables) +
         static_cast<std::int64_t>(key.variable_index);
}

SegmentPosition compute_position(const Dataset& dataset, std::int64_t shard_index) {
  return get_segment_position(dataset, shard_index / std::ssize(dataset.variables));
}

std::pair<std::string, std::string> get_generation_key(const ShardKey& key) {
  return {key.dataset_uuid, key.generation};
}

}  // namespace

void CorruptShardSet::insert_shard(const CorruptShard& shard) {
  const ShardKey& key = shard.descriptor.key;
  const IndexRange time = shard.descriptor.region.time;
  Generation& generation =
      generations_
          .try_emplace(get_generation_key(key), Generation{shard.dataset, {time, key.generation}})
          .first->second;
  TimeExtent& extent = generation.extent;
  extent.time = {std::min(extent.time.begin, time.begin), std::max(extent.time.end, time.end)};
  extent.segment_depth = shard.descriptor.segment_shape.time;
  extent.stored_types.resize(std::max(extent.stored_types.size(), key.variable_index + 1));
  extent.stored_types[key.variable_index] = shard.descriptor.type;
  const std::int64_t index = compute_shard_index(*generation.dataset, key);
  const auto entry =
      std::ranges::lower_bound(generation.entries, index, {}, &Entry::get_shard_index);
  if (entry != generation.entries.end() && entry->shard_index == index) {
    entry->defect = shard.defect;
  } else {
    generation.entries.insert(entry, Entry{index, shard.defect});
  }
}

void CorruptShardSet::erase_shard(const ShardKey& key) {
  const auto generation = generations_.find(get_generation_key(key));
  if (generation == generations_.end()) {
    return;
  }
  auto& [dataset, extent, entries] = generation->second;
  const auto matches = std::ranges::equal_range(entries, compute_shard_index(*dataset, key), {},
                                                &Entry::get_shard_index);
  entries.erase(matches.begin(), matches.end());
  if (entries.empty()) {
    generations_.erase(generation);
  }
}

bool CorruptShardSet::contains_shard(const ShardKey& key) const {
  const auto generation = generations_.find(get_generation_key(key));
  return generation != generations_.end() &&
         std::ranges::binary_search(generation->second.entries,
                                    compute_shard_index(*generation->second.dataset, key), {},
                                    &Entry::get_shard_index);
}

std::vector<CorruptShard> CorruptShardSet::list_next_shards(const CorruptShard* previous,
                                                            std::size_t max_count) const {
  const auto first_key =
      get_generation_key(previous != nullptr ? previous->descriptor.key : ShardKey{});
  std::vector<CorruptShard> shards;
  for (auto generation = generations_.lower_bound(first_key);
       generation != generations_.end() && shards.size() < max_count; ++generation) {
    const auto& [dataset, extent, entries] = generation->second;
    const std::int64_t previous_index =
        previous != nullptr && generation->first == first_key
            ? compute_shard_index(*dataset, previous->descriptor.key)
            : -1;
    for (auto entry =
             std::ranges::upper_bound(entries, previous_index, {}, &Entry::get_shard_index);
         entry != entries.end() && shards.size() < max_count; ++entry) {
      shards.push_back({describe_shard(*dataset, entry->shard_index % dataset->variables.size(),
                                       compute_position(*dataset, entry->shard_index), extent),
                        dataset, entry->defect});
    }
  }
  return shards;
}

void CorruptShardSet::visit_groups(
    const PlacementMap& map, const std::function<void(std::size_t, ShardDefect)>& visitor) const {
  for (const auto& [key, generation] : generations_) {
    const Dataset& dataset = *generation.dataset;
    for (const Entry& entry : generation.entries) {
      visitor(map.get_group_index(dataset, compute_position(dataset, entry.shard_index)),
              entry.defect);
    }
  }
}

}  // namespace nearcut
