#include "catalog/records/placement_map.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/hash.h"
#include "catalog/records/data_records.pb.h"
#include "grid/time_segments.h"

namespace nearcut {
namespace {

/// Assigns the runs of a dataset to groups round-robin, which balances even a few runs where
/// hashing would not. The stride between time ranges is coprime to the group count, so the runs of
/// one tile visit every group. Doubling an even group count does not change the stride.
class RunDistribution {
 public:
  RunDistribution(const Dataset& dataset, std::int64_t group_count)
      : group_count_(group_count),
        offset_(compute_crc32c(as_byte_span(dataset.uuid))),
        stride_(get_tile_count(dataset)),
        run_length_(dataset.layout.run_length) {
    while (std::gcd(stride_, group_count_) != 1) {
      ++stride_;
    }
  }

  [[nodiscard]] std::int64_t get_group_index(std::int64_t segment_time,
                                             std::int64_t tile_index) const {
    return (offset_ + segment_time / run_length_ * stride_ + tile_index) % group_count_;
  }

 private:
  std::int64_t group_count_;
  std::int64_t offset_;
  std::int64_t stride_;
  std::int64_t run_length_;
};

Result<PlacementGroup> decode_group(const PlacementRecord& record,
                                    const PlacementRecord::Group& encoded) {
  std::vector<std::string> node_ids;
  for (const std::uint32_t index : encoded.node_indices()) {
    if (std::cmp_greater_equal(index, record.node_ids_size())) {
      return make_error(ErrorCode::data_loss, "placement map has unknown node_index={}", index);
    }
    node_ids.push_back(record.node_ids(static_cast<int>(index)));
  }
  const std::size_t replica_count =
      encoded.has_replica_count() ? encoded.replica_count() : kDefaultReplicaCount;
  if (replica_count < kDefaultReplicaCount || node_ids.size() < replica_count) {
    return make_error(ErrorCode::data_loss, "placement group has node_count={}, replica_count={}",
                      node_ids.size(), replica_count);
  }
  const auto former_begin = node_ids.begin() + static_cast<std::ptrdiff_t>(replica_count);
  PlacementGroup group{.replicas = {node_ids.begin(), former_begin},
                       .former_replicas = {former_begin, node_ids.end()},
                       .epoch = encoded.epoch()};
  group.complete_count = std::min<std::size_t>(
      encoded.has_complete_count() ? encoded.complete_count() : kDefaultReplicaCount,
      group.former_replicas.size());
  return group;
}

}  // namespace

bool PlacementGroup::has_replica(std::string_view node_id) const {
  return std::ranges::find(replicas, node_id) != replicas.end();
}

bool PlacementGroup::has_holder(std::string_view node_id) const {
  return has_replica(node_id) || std::ranges::count(former_replicas, node_id) > 0;
}

bool PlacementGroup::is_new_holder(std::string_view node_id) const {
  return is_moving() &&
         std::ranges::count(former_replicas | std::views::take(complete_count), node_id) == 0;
}

std::vector<std::string> PlacementGroup::get_holders() const {
  std::vector<std::string> holders = former_replicas;
  std::ranges::stable_partition(holders, [this](const auto& id) { return has_replica(id); });
  for (const std::string& id : replicas) {
    if (std::ranges::find(holders, id) == holders.end()) {
      holders.push_back(id);
    }
  }
  return holders;
}

void PlacementGroup::begin_move() {
  if (!is_moving()) {
    complete_count = replicas.size();
  }
  for (const std::string& id : replicas) {
    if (std::ranges::count(former_replicas, id) == 0) {
      former_replicas.push_back(id);
    }
  }
}

void PlacementGroup::finish_move() {
  former_replicas.clear();
  complete_count = 0;
}

std::size_t PlacementMap::get_pool_size() const {
  return three_replica_datasets.empty() ? groups.size() : groups.size() / 2;
}

IndexRange PlacementMap::get_pool_groups(std::size_t replica_count) const {
  const auto size = static_cast<std::int64_t>(get_pool_size());
  return replica_count == kDefaultReplicaCount ? IndexRange{0, size} : IndexRange{size, 2 * size};
}

std::size_t PlacementMap::get_replica_count(std::string_view dataset_name) const {
  return three_replica_datasets.contains(dataset_name) ? kMaxReplicaCount : kDefaultReplicaCount;
}

std::size_t PlacementMap::get_max_replica_count() const {
  return three_replica_datasets.empty() ? kDefaultReplicaCount : kMaxReplicaCount;
}

bool PlacementMap::lacks_replica(std::size_t group_index) const {
  return group_index >= get_pool_size() && groups[group_index].replicas.size() < kMaxReplicaCount;
}

std::size_t PlacementMap::get_group_index(const Dataset& dataset,
                                          const SegmentPosition& position) const {
  const std::int64_t tile_index =
      get_segment_id(dataset, {0, position.level, position.lat, position.lon});
  const IndexRange pool = get_pool_groups(get_replica_count(dataset.name));
  return pool.begin +
         RunDistribution(dataset, pool.size()).get_group_index(position.time, tile_index);
}

std::size_t PlacementMap::get_group_index(std::string_view blob_id) const {
  return get_pool_groups(get_max_replica_count()).begin +
         compute_crc32c(as_byte_span(blob_id)) % get_pool_size();
}

std::vector<std::string> PlacementMap::get_segment_holders(const Dataset& dataset,
                                                           const SegmentPosition& position) const {
  return groups[get_group_index(dataset, position)].get_holders();
}

std::vector<std::string> PlacementMap::get_complete_holders(const Dataset& dataset,
                                                            const SegmentPosition& position) const {
  const PlacementGroup& group = groups[get_group_index(dataset, position)];
  std::vector<std::string> holders = group.get_holders();
  std::erase_if(holders, [&](const std::string& id) {
    return group.is_new_holder(id) || (group.is_moving() && excluded_nodes.contains(id));
  });
  if (holders.empty()) {
    holders = group.get_holders();
  } else {
    const auto first_index =
        static_cast<std::ptrdiff_t>(choose_replica_index(position, holders.size()));
    std::ranges::rotate(holders, holders.begin() + first_index);
  }
  return holders;
}

std::vector<std::size_t> PlacementMap::list_node_groups(std::string_view node_id) const {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (groups[index].has_replica(node_id)) {
      indices.push_back(index);
    }
  }
  return indices;
}

Status PlacementMap::visit_group_segments(
    std::size_t group_index, const Dataset& dataset, const TimeExtent& extent,
    const std::function<Status(const SegmentPosition&)>& visitor) const {
  const IndexRange pool = get_pool_groups(get_replica_count(dataset.name));
  const auto index = static_cast<std::int64_t>(group_index);
  if (!pool.contains(index)) {
    return {};
  }
  const std::int64_t group_count = pool.size();
  const std::int64_t tile_count = get_tile_count(dataset);
  const RunDistribution distribution(dataset, group_count);
  const IndexRange times = get_segment_times(dataset, extent);
  for (std::int64_t segment_time = times.begin; segment_time < times.end; ++segment_time) {
    const std::int64_t first_tile =
        wrap_index(index - pool.begin - distribution.get_group_index(segment_time, 0), group_count);
    for (std::int64_t tile = first_tile; tile < tile_count; tile += group_count) {
      NEARCUT_RETURN_IF_ERROR(
          visitor(get_segment_position(dataset, segment_time * tile_count + tile)));
    }
  }
  return {};
}

Status PlacementMap::visit_group_shards(
    std::size_t group_index, const Dataset& dataset, const TimeExtent& extent,
    const std::function<Status(const ShardDescriptor&)>& visitor) const {
  return visit_group_segments(
      group_index, dataset, extent, [&](const SegmentPosition& position) -> Status {
        for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
          if (find_stored_type(dataset, extent, index)) {
            NEARCUT_RETURN_IF_ERROR(visitor(describe_shard(dataset, index, position, extent)));
          }
        }
        return {};
      });
}

std::string compute_replica_digest(const PlacementMap& map) {
  PlacementMap replicas{.three_replica_datasets = map.three_replica_datasets};
  for (const PlacementGroup& group : map.groups) {
    replicas.groups.push_back({group.replicas});
  }
  return compute_sha256(as_byte_span(serialize_placement_map(replicas)));
}

std::string serialize_placement_map(const PlacementMap& map) {
  PlacementRecord record;
  record.set_epoch(map.epoch);
  std::map<std::string_view, std::uint32_t> node_indices;
  for (const PlacementGroup& group : map.groups) {
    const auto add_id = [&](const std::string& id) { node_indices[id]; };
    std::ranges::for_each(group.replicas, add_id);
    std::ranges::for_each(group.former_replicas, add_id);
  }
  // With these, and in sorted order, the indices outlast a move, so nodes get it as a small patch.
  for (const auto& [id, epoch] : map.excluded_nodes) {
    node_indices[id];
  }
  for (const std::string& id : map.draining_nodes) {
    node_indices[id];
  }
  for (auto& [id, index] : node_indices) {
    index = record.node_ids_size();
    record.add_node_ids(std::string(id));
  }
  for (const PlacementGroup& group : map.groups) {
    PlacementRecord::Group& encoded = std::cmp_less(record.groups_size(), map.get_pool_size())
                                          ? *record.add_groups()
                                          : *record.add_three_replica_groups();
    encoded.set_epoch(group.epoch);
    if (group.replicas.size() != kDefaultReplicaCount) {
      encoded.set_replica_count(group.replicas.size());
    }
    if (group.is_moving() && group.complete_count != kDefaultReplicaCount) {
      encoded.set_complete_count(group.complete_count);
    }
    const auto add_node = [&](const std::string& id) {
      encoded.add_node_indices(node_indices[id]);
    };
    std::ranges::for_each(group.replicas, add_node);
    std::ranges::for_each(group.former_replicas, add_node);
  }
  for (const auto& [id, epoch] : map.excluded_nodes) {
    PlacementRecord::Exclusion& exclusion = *record.add_exclusions();
    exclusion.set_node_id(id);
    exclusion.set_epoch(epoch);
  }
  record.mutable_draining_node_ids()->Add(map.draining_nodes.begin(), map.draining_nodes.end());
  record.mutable_full_node_ids()->Add(map.full_nodes.begin(), map.full_nodes.end());
  record.mutable_three_replica_datasets()->Add(map.three_replica_datasets.begin(),
                                               map.three_replica_datasets.end());
  record.set_replica_count_epoch(map.replica_count_epoch);
  return record.SerializeAsString();
}

Result<PlacementMap> parse_placement_map(std::string_view bytes) {
  PlacementRecord record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      record.groups().empty() ||
      record.three_replica_groups_size() !=
          (record.three_replica_datasets().empty() ? 0 : record.groups_size())) {
    return make_error(ErrorCode::data_loss, "malformed placement map of {} bytes", bytes.size());
  }
  PlacementMap map{.epoch = record.epoch(), .replica_count_epoch = record.replica_count_epoch()};
  map.groups.reserve(record.groups_size() + record.three_replica_groups_size());
  for (const auto* pool : {&record.groups(), &record.three_replica_groups()}) {
    for (const PlacementRecord::Group& encoded : *pool) {
      NEARCUT_ASSIGN_OR_RETURN(map.groups.emplace_back(), decode_group(record, encoded));
    }
  }
  map.three_replica_datasets.insert(record.three_replica_datasets().begin(),
                                    record.three_replica_datasets().end());
  for (const PlacementRecord::Exclusion& exclusion : record.exclusions()) {
    map.excluded_nodes[exclusion.node_id()] = exclusion.epoch();
  }
  map.draining_nodes.insert(record.draining_node_ids().begin(), record.draining_node_ids().end());
  map.full_nodes.insert(record.full_node_ids().begin(), record.full_node_ids().end());
  return map;
}

}  // namespace nearcut
