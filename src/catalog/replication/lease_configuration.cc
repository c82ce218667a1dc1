#include "catalog/replication/lease_configuration.h"

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

#include "base/hash.h"

namespace nearcut {
namespace {

/// Three racks need three witnesses each for a majority to survive a rack and one more node.
constexpr std::size_t kMaxWitnessCount = 9;

using Witnesses = std::vector<const Member*>;

/// The hash breaks ties, because nodes with consecutive ids tend to share an undeclared rack.
std::pair<bool, std::uint32_t> get_tie_rank(const LeaseConfiguration& current,
                                            const Member* member) {
  return {std::ranges::count(current.witness_ids(), member->id) == 0,
          compute_crc32c(as_byte_span(member->id))};
}

/// Returns the best storage nodes, the best first.
Witnesses rank_storage_nodes(const LeaseConfiguration& current, const std::vector<Member>& members,
                             const std::set<NodeId>& draining_ids) {
  Witnesses candidates;
  for (const Member& member : members) {
    if (member.role == NodeRole::storage && (member.is_live || !draining_ids.contains(member.id))) {
      candidates.push_back(&member);
    }
  }
  std::map<std::string, std::size_t> counts_by_rack;
  Witnesses witnesses;
  while (!candidates.empty() && witnesses.size() < kMaxWitnessCount) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const Member* member) {
      return std::tuple{draining_ids.contains(member->id), !member->is_live,
                        counts_by_rack[member->rack], get_tie_rank(current, member)};
    });
    if (draining_ids.contains((*best)->id) && witnesses.size() >= kMinFaultTolerantWitnessCount) {
      break;
    }
    witnesses.push_back(*best);
    ++counts_by_rack[(*best)->rack];
    candidates.erase(best);
  }
  return witnesses;
}

std::size_t count_in_rack(std::span<const Member* const> witnesses, const std::string& rack) {
  return std::ranges::count(witnesses, rack, &Member::rack);
}

bool survives_rack_and_node(std::span<const Member* const> witnesses) {
  return std::ranges::all_of(witnesses, [&](const Member* member) {
    return member->is_live && 2 * (count_in_rack(witnesses, member->rack) + 1) < witnesses.size();
  });
}

/// Returns a live compute node in a rack without `witnesses`, or null.
const Member* find_tie_breaker(const LeaseConfiguration& current,
                               const std::vector<Member>& members, const Witnesses& witnesses) {
  const Member* best = nullptr;
  for (const Member& member : members) {
    if (member.role == NodeRole::compute && member.is_live && !member.rack.empty() &&
        count_in_rack(witnesses, member.rack) == 0 &&
        (best == nullptr || get_tie_rank(current, &member) < get_tie_rank(current, best))) {
      best = &member;
    }
  }
  return best;
}

Witnesses select_witnesses(const LeaseConfiguration& current, const std::vector<Member>& members,
                           const std::set<NodeId>& draining_ids, bool has_three_replicas) {
  Witnesses witnesses = rank_storage_nodes(current, members, draining_ids);
  for (std::size_t count = kWitnessCount; has_three_replicas && count <= witnesses.size();
       count += 2) {
    if (survives_rack_and_node(std::span(witnesses).first(count))) {
      witnesses.resize(count);
      return witnesses;
    }
  }
  witnesses.resize(std::min(witnesses.size(), kWitnessCount));
  // Half of the witnesses must survive the loss of either of two racks.
  if (witnesses.size() == kWitnessCount &&
      count_in_rack(witnesses, witnesses.back()->rack) == kWitnessCount / 2 + 1) {
    witnesses.pop_back();
  }
  const auto is_in_half = [&](const Member* member) {
    return count_in_rack(witnesses, member->rack) == kWitnessCount / 2;
  };
  if (witnesses.size() + 1 == kWitnessCount && std::ranges::all_of(witnesses, is_in_half)) {
    if (const Member* tie_breaker = find_tie_breaker(current, members, witnesses)) {
      witnesses.push_back(tie_breaker);
    }
  }
  return witnesses;
}

}  // namespace

LeaseConfiguration select_lease_configuration(const LeaseConfiguration& current,
                                              const std::vector<Member>& members,
                                              const std::set<NodeId>& draining_ids,
                                              bool has_three_replicas) {
  LeaseConfiguration selected;
  const Witnesses witnesses = select_witnesses(current, members, draining_ids, has_three_replicas);
  for (const Member& member : members) {
    if (member.role == NodeRole::compute && member.is_live) {
      selected.add_holder_ids(member.id);
    }
    if (std::ranges::count(witnesses, &member) > 0) {
      selected.add_witness_ids(member.id);
    }
  }
  return selected;
}

}  // namespace nearcut
