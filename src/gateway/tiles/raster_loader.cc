#include "gateway/tiles/raster_loader.h"

#include "base/hash.h"
#include "executor/capacity.h"
#include "gateway/file_response.h"
#include "gateway/reserved_version.h"
#include "gateway/search/dataset_overview.h"

namespace nearcut {
namespace {

/// Only planning finds that no cell of a native grid or a swath has its centre in a box.
bool is_empty_selection(const Error& error) {
  return error.code == ErrorCode::invalid_argument &&
         error.message.find("empty selection") != std::string::npos;
}

Status reserve_raster_memory(HttpExchange& exchange) {
  return exchange.reserve_memory(kRasterMemoryBytes,
                                 [&] { return check_client_connection(exchange); });
}

std::string make_cache_key(const std::string& query_id, const PixelEdges& edges) {
  // The inner edge distinguishes a tile from equal pixels over the same extent.
  return fmt::format("{} {} {} {} {} {}", query_id, edges.lat.front(), edges.lat[kRasterSize / 4],
                     edges.lat.back(), edges.lon.front(), edges.lon.back());
}

/// Returns the rasters that the query of the whole world serves.
std::vector<PixelEdges> list_coarse_rasters(const GeographicExtent& dataset_extent) {
  std::vector<PixelEdges> rasters;
  for (std::int64_t zoom = kMaxCoarseZoom; zoom >= 0; --zoom) {
    for (std::int64_t x = 0; x < 1 << zoom; ++x) {
      for (std::int64_t y = 0; y < 1 << zoom; ++y) {
        rasters.push_back(*get_tile_edges(zoom, x, y));
      }
    }
  }
  if (const PixelEdges overview = divide_extent(dataset_extent); has_coarse_pixels(overview)) {
    rasters.push_back(overview);
  }
  return rasters;
}

}  // namespace

struct RasterLoader::RasterPlan {
  PixelEdges edges{};
  MapQuery query;
  std::string dataset_uuid;
  /// Identifies the result of `query`. Empty if it may not be kept.
  std::string query_id;
  /// Is set if `query` covers the whole world.
  std::optional<GeographicExtent> dataset_extent;
};

Result<RasterValues> RasterLoader::load_raster(const VersionRecord& record,
                                               const MapSelection& selection,
                                               const std::optional<PixelEdges>& edges,
                                               HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const RasterPlan plan, plan_raster(record, selection, edges, exchange));
  if (plan.query.text.empty()) {
    return RasterValues();
  }
  if (plan.query_id.empty()) {
    return compute_raster(plan, exchange);
  }
  const std::string key = make_cache_key(plan.query_id, plan.edges);
  if (auto values = cache_.find_raster(key)) {
    return *std::move(values);
  }
  // The tiles of one view wait for the first of them, and its result is in the cache afterwards.
  NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
  std::optional<Result<RasterValues>> own_values;
  static_cast<void>(running_queries_.run_or_join(exchange.get_user().name + plan.query_id, [&] {
    own_values = compute_raster(plan, exchange);
    return Result<bool>(true);
  }));
  if (own_values) {
    return *std::move(own_values);
  }
  NEARCUT_RETURN_IF_ERROR(reserve_raster_memory(exchange));
  if (auto values = cache_.find_raster(key)) {
    return *std::move(values);
  }
  return compute_raster(plan, exchange);
}

Result<RasterLoader::RasterPlan> RasterLoader::plan_raster(const VersionRecord& record,
                                                           const MapSelection& selection,
                                                           const std::optional<PixelEdges>& edges,
                                                           HttpExchange& exchange) {
  const auto estimate_bytes = [](const Dataset& dataset) {
    // A selection copies parts of the axes.
    return kRasterMemoryBytes + estimate_metadata_memory_bytes(dataset);
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset,
                           load_reserved_version(resolver_, record, exchange, estimate_bytes));
  NEARCUT_RETURN_IF_ERROR(check_map_axes(*dataset));
  RasterPlan plan{.edges = edges ? *edges : divide_extent(find_dataset_extent(*dataset)),
                  .dataset_uuid = dataset->uuid};
  // Only a job checks the access to another dataset that a mask names, and finds its version.
  const bool may_keep = selection.may_reuse_work && selection.mask.find(':') == std::string::npos;
  if (may_keep && has_coarse_pixels(plan.edges)) {
    plan.dataset_extent = find_dataset_extent(*dataset);
  }
  NEARCUT_ASSIGN_OR_RETURN(
      plan.query,
      make_map_query(*dataset, selection, plan.dataset_extent ? get_world_edges() : plan.edges));
  if (may_keep) {
    plan.query_id =
        compute_sha256(as_byte_span(record.uuid() + record.generation() + plan.query.text));
  }
  return plan;
}

Result<RasterValues> RasterLoader::compute_raster(const RasterPlan& plan, HttpExchange& exchange) {
  ResultCells cells;
  const auto keep_cells = [&](const ResultDescription& description) -> Status {
    NEARCUT_ASSIGN_OR_RETURN(cells, find_result_cells(description));
    return {};
  };
  const Result<SpooledArray> array =
      run_array_query(gateway_, exchange, disk_budget_,
                      {plan.query.text, plan.dataset_uuid, kMaxMapResultBytes, keep_cells});
  if (!array && !is_empty_selection(array.error())) {
    return tl::make_unexpected(array.error());
  }
  NEARCUT_RETURN_IF_ERROR(reserve_raster_memory(exchange));
  const auto sample_raster = [&](const PixelEdges& edges) {
    Result<RasterValues> values =
        array ? sample_pixels(*array, cells, edges, plan.query.may_average) : RasterValues();
    if (values && !plan.query_id.empty()) {
      cache_.add_raster(make_cache_key(plan.query_id, edges), *values);
    }
    return values;
  };
  if (plan.dataset_extent) {
    for (const PixelEdges& edges : list_coarse_rasters(*plan.dataset_extent)) {
      NEARCUT_RETURN_IF_ERROR(sample_raster(edges));
    }
  }
  return sample_raster(plan.edges);
}

}  // namespace nearcut
