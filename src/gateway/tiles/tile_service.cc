#include "gateway/tiles/tile_service.h"

#include <nlohmann/json.hpp>

#include "gateway/reserved_version.h"
#include "gateway/tiles/raster_loader.h"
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
                             load_reserved_version(data_.get_version_resolver(), name.record,
                                                   exchange, estimate_map_axes_bytes));
    NEARCUT_RETURN_IF_ERROR(check_map_axes(*dataset));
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

  Result<RasterValues> load_raster(const MapRequest& request,
                                   const std::optional<PixelEdges>& edges, HttpExchange& exchange) {
    return rasters_.load_raster(request.name.record, request.selection, edges, exchange);
  }

  Gateway& gateway_;
  DataService& data_;
  RasterLoader rasters_{gateway_, data_.get_version_resolver()};
};

}  // namespace

std::unique_ptr<Service> create_tile_service(Gateway& gateway, DataService& data) {
  return std::make_unique<TileService>(gateway, data);
}

}  // namespace nearcut
