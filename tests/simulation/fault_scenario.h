#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "simulation/world.h"

namespace nearcut::simulation {

enum class Fault : std::uint8_t {
  kill,
  pause,
  /// From all other nodes, in both directions.
  partition,
  /// In random directions, from random nodes.
  partial_partition,
  broken_connections,
  slow_cpu,
};

void inject_fault(World& world, Fault fault, Node& node);
void repair_fault(World& world, Fault fault, Node& node);

struct SeedResult {
  std::optional<std::string> violation;
  std::uint64_t trace_hash = 0;
  /// Of the last coordinator of each job.
  JobStatistics totals;
};

using JobModifier = std::function<void(JobShape&, RandomSource&)>;

/// Runs a random cluster and random jobs while random faults strike one node at a time. The last
/// fault may last until all jobs have ended. The partitions of a job have a client each.
[[nodiscard]] SeedResult run_fault_seed(std::uint64_t seed, Defect defect = Defect::none,
                                        const JobModifier& modify_job = {},
                                        std::int64_t partition_count = 1);

}  // namespace nearcut::simulation
