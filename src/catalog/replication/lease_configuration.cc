#include "catalog/replication/lease_configuration.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/hash.h"

namespace nearcut {

LeaseConfiguration select_lease_configuration(const LeaseConfiguration& current,
                                              const std::vector<Member>& members,
                                              const std::set<NodeId>& draining_ids) {
  LeaseConfiguration selected;
  std::vector<const Member*> candidates;
  for (const Member& member : members) {
    if (member.role == NodeRole::compute && member.is_live) {
      selected.add_holder_ids(member.id);
    } else if (member.role == NodeRole::storage &&
               (member.is_live || !draining_ids.contains(member.id))) {
      candidates.push_back(&member);
    }
  }
  std::map<std::string, std::size_t> witness_counts_by_rack;
  // The hash breaks ties, because nodes with consecutive ids tend to share an undeclared rack.
  const auto get_rank = [&](const Member* member) {
    return std::tuple{draining_ids.contains(member->id), !member->is_live,
                      witness_counts_by_rack[member->rack],
                      std::ranges::count(current.witness_ids(), member->id) == 0,
                      compute_crc32c(as_byte_span(member->id))};
  };
  std::set<NodeId> witness_ids;
  while (!candidates.empty() && witness_ids.size() < kMaxWitnessCount) {
    const auto best = std::ranges::min_element(candidates, {}, get_rank);
    // Half of the witnesses must survive the loss of either of two racks.
    const bool gives_rack_majority = witness_ids.size() + 1 == kMaxWitnessCount &&
                                     witness_counts_by_rack[(*best)->rack] == kMaxWitnessCount / 2;
    if (gives_rack_majority || (draining_ids.contains((*best)->id) &&
                                witness_ids.size() >= kMinFaultTolerantWitnessCount)) {
      break;
    }
    witness_ids.insert((*best)->id);
    ++witness_counts_by_rack[(*best)->rack];
    candidates.erase(best);
  }
  selected.mutable_witness_ids()->Assign(witness_ids.begin(), witness_ids.end());
  return selected;
}

}  // namespace nearcut
