#pragma once

#include <span>

#include "simulation/client.h"
#include "simulation/performance_scenarios.h"
#include "simulation/world.h"

namespace nearcut::simulation {

/// The large queries of `./run bench archive`, on an archive that grows with the cluster.
struct ArchiveLoad {
  /// Pareto sizes around popular regions, or else one box in each cell of a 5 x 8 grid.
  bool is_overlapping = true;
  std::uint64_t seed = 1;
  std::size_t storage_node_count = 4;
  std::int64_t day_count = 2048;
  /// The queries arrive at random times within this period.
  Time arrival_period = 200ms;
  /// Divides the bandwidth of the first node's disk.
  double disk_slowdown = 1;
};

/// Has about 4.5 tiles per storage node.
[[nodiscard]] ArchiveBox make_archive(std::size_t storage_node_count, std::int64_t day_count);

/// Returns a part of `axis` of relative size `fraction`, as near to `centre` as it fits.
[[nodiscard]] IndexRange select_range(IndexRange axis, double fraction, std::int64_t centre);

/// Returns the distinct stored bytes that the clients' jobs read.
[[nodiscard]] double count_needed_bytes(std::span<const std::unique_ptr<Client>> clients,
                                        std::int64_t step_count);

/// Returns the main job on `box`, regridded to `resolution` degrees.
[[nodiscard]] JobShape make_archive_job(const ArchiveBox& box, double resolution);

/// docs/internals/simulation.md describes the figures. Returns a violation as ErrorCode::internal.
[[nodiscard]] Result<Figures> measure_archive_load(const ArchiveLoad& load);

/// Returns the mean figures of several seeds of each kind of load.
[[nodiscard]] Result<Figures> run_archive(const ScenarioSize& size);

}  // namespace nearcut::simulation
