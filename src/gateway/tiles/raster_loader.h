#pragma once

#include <optional>

#include "base/single_flight.h"
#include "gateway/tiles/map_query.h"
#include "gateway/tiles/raster_cache.h"
#include "replica/version_resolver.h"

namespace nearcut {

/// Takes rasters from its cache, or runs their queries. Thread-safe.
class RasterLoader {
 public:
  /// The arguments must outlive the loader.
  RasterLoader(Gateway& gateway, VersionResolver& resolver)
      : gateway_(gateway), resolver_(resolver) {}

  /// Requires that the user of `exchange` has access to `record`. Without `edges`, the raster
  /// covers the whole dataset. It may be empty if it has no valid pixel. The reservation of
  /// `exchange` then covers it.
  [[nodiscard]] Result<RasterValues> load_raster(const VersionRecord& record,
                                                 const MapSelection& selection,
                                                 const std::optional<PixelEdges>& edges,
                                                 HttpExchange& exchange);

 private:
  struct RasterPlan;

  [[nodiscard]] Result<RasterPlan> plan_raster(const VersionRecord& record,
                                               const MapSelection& selection,
                                               const std::optional<PixelEdges>& edges,
                                               HttpExchange& exchange);
  [[nodiscard]] Result<RasterValues> compute_raster(const RasterPlan& plan, HttpExchange& exchange);

  Gateway& gateway_;
  VersionResolver& resolver_;
  ResponseFileBudget disk_budget_{"map tiles"};
  RasterCache cache_{gateway_.context.memory.cache};
  SingleFlight<std::string, bool> running_queries_;
};

}  // namespace nearcut
