#include "gateway/tiles/tile_service.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/single_flight.h"
#include "executor/capacity.h"
#include "gateway/file_response.h"
#include "gateway/reserved_version.h"
#include "gateway/search/dataset_overview.h"
#include "gateway/tiles/map_query.h"
#include "gateway/tiles/raster_cache.h"
#include "gateway/tiles/tile_image.h"
#include "gateway/versioned_name.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

/// The parameters of a tile or a legend.
struct MapRequest {
  VersionedName name;
  MapSelection selection;
  bool is_logarithmic = false;
  /// Is set if the request has a range.
  std::optional<TileColors> colors;
};

Result<TileColors> parse_range(std::string_view text, bool is_logarithmic) {
  const std::size_t offset = std::min(text.find_first_of(",:"), text.size());
  const auto min = parse_number_parameter("range", text.substr(0, offset));
  const auto max = parse_number_parameter("range", text.substr(std::min(offset + 1, text.size())));
  if (!min || !max || *min >= *max) {
    return make_error(ErrorCode::invalid_argument,
                      "range='{}' is not MIN,MAX with two numbers in ascending order", text);
  }
  if (is_logarithmic && *min <= 0) {
    return make_error(ErrorCode::invalid_argument, "range='{}' must be positive for scale=log",
                      text);
  }
  return TileColors{*min, *max, is_logarithmic};
}

Result<MapRequest> read_map_parameters(const HttpExchange& exchange) {
  NEARCUT_RETURN_IF_ERROR(
      check_parameter_names(exchange, {"range", "scale", "mask", "level", "cache"}));
  MapRequest request{.selection = {.variable_name = exchange.get_path_parameter("variable"),
                                   .time = exchange.get_path_parameter("time"),
                                   .mask = exchange.find_query_parameter("mask").value_or("")}};
  const std::string scale =
      to_lower_case(exchange.find_query_parameter("scale").value_or("linear"));
  if (scale != "linear" && scale != "log") {
    return make_error(ErrorCode::invalid_argument, "unknown scale '{}'; valid scales: linear, log",
                      scale);
  }
  request.is_logarithmic = scale == "log";
  if (const auto text = exchange.find_query_parameter("range")) {
    NEARCUT_ASSIGN_OR_RETURN(request.colors, parse_range(*text, request.is_logarithmic));
  }
  if (const auto text = exchange.find_query_parameter("level")) {
    NEARCUT_ASSIGN_OR_RETURN(request.selection.level, parse_number_parameter("level", *text));
  }
  if (exchange.find_query_parameter("cache")) {
    NEARCUT_ASSIGN_OR_RETURN(request.selection.may_reuse_work,
                             read_flag_parameter(exchange, "cache"));
  }
  return request;
}

/// Only planning finds that no cell of a native grid or a swath has its centre in a box.
bool is_empty_selection(const Error& error) {
  return error.code == ErrorCode::invalid_argument &&
         error.message.find("empty selection") != std::string::npos;
}

class TileService final : public Service {
 public:
  TileService(Gateway& gateway, DataService& data) : gateway_(gateway), data_(data) {
    const auto add_route = [&](const char* pattern, Status (TileService::*handler)(HttpExchange&)) {
      gateway_.context.http_server.add_route(
          "GET", pattern, Role::read, std::bind_front(handler, this), {.is_throttled = true});
    };
    add_route("/tiles/{dataset}/{variable}/{time}/{z}/{x}/{file}", &TileService::serve_tile);
    add_route("/tiles/{dataset}/{variable}/{time}/legend.json", &TileService::serve_legend);
    add_route("/tiles/{dataset}/axes.json", &TileService::serve_axes);
  }

 private:
  Status serve_tile(HttpExchange& exchange) {
    std::string_view file_name = exchange.get_path_parameter("file");
    if (!file_name.ends_with(".png")) {
      return make_error(ErrorCode::invalid_argument, "the tile '{}' must end in .png", file_name);
    }
    file_name = file_name.substr(0, file_name.rfind('.'));
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t zoom, get_path_index(exchange, "z"));
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t x, get_path_index(exchange, "x"));
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t y, parse_index_parameter("y", file_name));
    NEARCUT_ASSIGN_OR_RETURN(const PixelEdges edges, get_tile_edges(zoom, x, y));
    NEARCUT_ASSIGN_OR_RETURN(MapRequest request, read_request(exchange));
    if (!request.colors) {
      NEARCUT_ASSIGN_OR_RETURN(RasterValues overview, load_raster(request, {}, exchange));
      request.colors = fit_tile_colors(std::move(overview), request.is_logarithmic);
    }
    NEARCUT_ASSIGN_OR_RETURN(const RasterValues values, load_raster(request, edges, exchange));
    NEARCUT_ASSIGN_OR_RETURN(const std::string image, encode_tile(values, *request.colors));
    if (request.name.kind == VersionedName::Kind::number) {
      exchange.set_header("Cache-Control", "private, max-age=3600");
      exchange.set_header("Vary", "Authorization");
    }
    return exchange.send_response("image/png", image);
  }

  Status serve_legend(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const MapRequest request, read_request(exchange));
    if (request.colors) {
      return exchange.send_json(describe_tile_colors(*request.colors));
    }
    NEARCUT_ASSIGN_OR_RETURN(const RasterValues overview, load_raster(request, {}, exchange));
    Json legend = describe_tile_colors(fit_tile_colors(overview, request.is_logarithmic));
    legend["suggested_scale"] = suggests_logarithmic_scale(overview) ? "log" : "linear";
    return exchange.send_json(legend);
  }

  Status serve_axes(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const VersionedName name, resolve_name(exchange));
    NEARCUT_ASSIGN_OR_RETURN(const auto dataset,
                             load_dataset(name, exchange, estimate_map_axes_bytes));
    return exchange.send_json(describe_map_axes(*dataset));
  }

  Result<VersionedName> resolve_name(const HttpExchange& exchange) {
    return resolve_versioned_name(data_, exchange.get_path_parameter("dataset"),
                                  exchange.get_user());
  }

  Result<MapRequest> read_request(const HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(MapRequest request, read_map_parameters(exchange));
    NEARCUT_ASSIGN_OR_RETURN(request.name, resolve_name(exchange));
    return request;
  }

  Result<std::shared_ptr<const Dataset>> load_dataset(const VersionedName& name,
                                                      HttpExchange& exchange,
                                                      const HandlerMemoryEstimator& estimate) {
    NEARCUT_ASSIGN_OR_RETURN(auto dataset, load_reserved_version(data_.get_version_resolver(),
                                                                 name.record, exchange, estimate));
    NEARCUT_RETURN_IF_ERROR(check_map_axes(*dataset));
    return dataset;
  }

  /// Without `edges`, the raster covers the whole dataset. It is empty if it contains no cell. The
  /// reservation of `exchange` then covers it.
  Result<RasterValues> load_raster(const MapRequest& request, std::optional<PixelEdges> edges,
                                   HttpExchange& exchange) {
    const auto estimate_bytes = [](const Dataset& dataset) {
      // A selection copies parts of the axes.
      return kRasterMemoryBytes + estimate_metadata_memory_bytes(dataset);
    };
    NEARCUT_ASSIGN_OR_RETURN(auto dataset, load_dataset(request.name, exchange, estimate_bytes));
    if (!edges) {
      edges = divide_extent(find_dataset_extent(*dataset));
    }
    NEARCUT_ASSIGN_OR_RETURN(const MapQuery query,
                             make_map_query(*dataset, request.selection, *edges));
    dataset.reset();
    if (query.text.empty()) {
      return RasterValues();
    }
    const VersionRecord& record = request.name.record;
    const auto compute = [&] { return compute_raster(query, *edges, record.uuid(), exchange); };
    // The access to other datasets, which a mask can name, is checked only by a job.
    if (!request.selection.may_reuse_work ||
        request.selection.mask.find(':') != std::string::npos) {
      return compute();
    }
    const GeographicExtent extent = edges->get_extent();
    const std::string key = compute_sha256(as_byte_span(
        fmt::format("{} {} {} {} {} {} {}", record.uuid(), record.generation(), extent.south,
                    extent.north, extent.west, extent.east, query.text)));
    if (auto values = cache_.find_raster(key)) {
      return *std::move(values);
    }
    // All tiles of a view without a range need the same overview, which one of them computes.
    NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
    std::optional<Result<RasterValues>> own_values;
    static_cast<void>(running_rasters_.run_or_join(exchange.get_user().name + key, [&] {
      own_values = compute();
      if (*own_values) {
        cache_.add_raster(key, **own_values);
      }
      return Result<bool>(true);
    }));
    if (own_values) {
      return *std::move(own_values);
    }
    NEARCUT_RETURN_IF_ERROR(reserve_raster_memory(exchange));
    auto values = cache_.find_raster(key);
    return values ? *std::move(values) : compute();
  }

  static Status reserve_raster_memory(HttpExchange& exchange) {
    return exchange.reserve_memory(kRasterMemoryBytes,
                                   [&] { return check_client_connection(exchange); });
  }

  Result<RasterValues> compute_raster(const MapQuery& query, const PixelEdges& edges,
                                      const std::string& dataset_uuid, HttpExchange& exchange) {
    PixelCells cells{};
    const auto locate = [&](const ResultDescription& description) -> Status {
      NEARCUT_ASSIGN_OR_RETURN(cells, locate_pixels(edges, description, query.may_average));
      return {};
    };
    const Result<SpooledArray> array = run_array_query(
        gateway_, exchange, disk_budget_, {query.text, dataset_uuid, kMaxMapResultBytes, locate});
    if (!array && !is_empty_selection(array.error())) {
      return tl::make_unexpected(array.error());
    }
    NEARCUT_RETURN_IF_ERROR(reserve_raster_memory(exchange));
    return array ? average_pixels(*array, cells) : RasterValues();
  }

  Gateway& gateway_;
  DataService& data_;
  ResponseFileBudget disk_budget_{"map tiles"};
  RasterCache cache_{gateway_.context.memory.cache};
  SingleFlight<std::string, bool> running_rasters_;
};

}  // namespace

std::unique_ptr<Service> create_tile_service(Gateway& gateway, DataService& data) {
  return std::make_unique<TileService>(gateway, data);
}

}  // namespace nearcut
