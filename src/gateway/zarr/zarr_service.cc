#include "gateway/zarr/zarr_service.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/text.h"
#include "executor/capacity.h"
#include "gateway/array_query.h"
#include "gateway/file_response.h"
#include "gateway/reserved_version.h"
#include "gateway/versioned_name.h"
#include "gateway/zarr/zarr_store.h"
#include "grid/axis_kind.h"
#include "output/file_conventions.h"
#include "output/zarr_metadata.h"

namespace nearcut {
namespace {

constexpr int kHttpNotFound = 404;
constexpr int kHttpGone = 410;
constexpr std::size_t kCoordinateChunkMemoryBytes = kMebibyte;

/// GDAL reads a chunk as fill values whatever its error status is. Before release 3.7 it sends no
/// User-Agent, and libcurl's Accept header.
bool is_gdal_request(const HttpExchange& exchange) {
  const auto user_agent = exchange.find_header("user-agent");
  if (!user_agent) {
    return exchange.find_header("accept") == "*/*";
  }
  const std::string name = to_lower_case(*user_agent);
  return name.find("gdal") != std::string::npos || name.find("qgis") != std::string::npos;
}

/// Chooses a status that the client cannot take for an absent chunk or document.
Status send_zarr_error(HttpExchange& exchange, const Error& error) {
  int http_status = error.code == ErrorCode::not_found ? kHttpGone : get_http_status(error.code);
  // Without credentials, the response is the challenge of basic authentication.
  if (is_gdal_request(exchange) && exchange.find_header("authorization") &&
      parse_chunk_key(exchange.get_path_parameter("key"))) {
    // GDAL then fails, because the body is no compressed chunk.
    http_status = 200;
  }
  return exchange.send_response(kJsonContentType, format_error_body(error), http_status);
}

/// Unlike send_response(), this does not make later requests of the route reserve as much memory.
Status send_body(HttpExchange& exchange, std::string_view content_type, ByteSpan body) {
  exchange.delay_next_write();
  NEARCUT_RETURN_IF_ERROR(exchange.begin_stream(content_type, body.size()));
  return exchange.write_stream({body});
}

Status send_chunk(HttpExchange& exchange, Block values, DataType type, ChunkCodec codec) {
  NEARCUT_ASSIGN_OR_RETURN(const Block chunk, compress_zarr_chunk(values.get_bytes(), type, codec));
  values = {};
  return send_body(exchange, kBinaryContentType, chunk.get_bytes());
}

/// Has one element for each axis of a result, whether or not that is a dimension.
using AxisSizes = std::array<std::int64_t, kResultAxisCount>;

struct DataChunk {
  ArrayQuery query;
  AxisSizes chunk_shape{1, 1, 1, 1};
};

DataChunk plan_data_chunk(const Dataset& dataset, const ChunkKey& key, const ChunkCells& cells) {
  DataChunk chunk{{.text = format_hyperslab_query(dataset, key.array_name, cells.slices),
                   .dataset_uuid = dataset.uuid,
                   .max_result_bytes = kMaxZarrChunkBytes}};
  AxisSizes expected_shape{1, 1, 1, 1};
  const auto axes = list_axes(dataset.grid);
  for (std::size_t axis = 0, dimension = 0; axis < kResultAxisCount; ++axis) {
    if (axes[axis]->is_dimension) {
      chunk.chunk_shape[axis] = cells.chunk_shape[dimension];
      expected_shape[axis] = cells.slices[dimension++].count;
    }
  }
  // The dimension of a scalar is no axis.
  if (std::ranges::none_of(axes, &Axis::is_dimension)) {
    chunk.chunk_shape.back() = cells.chunk_shape.front();
  }
  chunk.query.accept_description = [expected_shape](const ResultDescription& result) -> Status {
    if (!std::ranges::equal(result.axes, expected_shape, {}, &ResultAxis::size)) {
      return make_error(ErrorCode::internal, "the query {} does not have the chunk's shape {}",
                        result.origin.query_text, fmt::join(expected_shape, ","));
    }
    return {};
  };
  return chunk;
}

Result<Block> assemble_chunk(const SpooledArray& array, const AxisSizes& shape) {
  const std::size_t element_bytes = get_element_bytes(array.get_variable().type);
  Block chunk(count_cells({shape.begin(), shape.end()}) * element_bytes);
  if (array.description.get_result_bytes() < chunk.size()) {
    std::ranges::fill(chunk.get_bytes(), std::byte{});
  }
  NEARCUT_RETURN_IF_ERROR(array.visit_buffers([&](const ResultBufferView& buffer) {
    const Region& region = buffer.header.region;
    const std::size_t row_bytes = region.lon.size() * element_bytes;
    const std::byte* source = buffer.values.data();
    for (std::int64_t step = region.time.begin; step < region.time.end; ++step) {
      const std::int64_t plane = step * shape[kLevelAxis] + region.level_index;
      for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row, source += row_bytes) {
        const std::int64_t cell = (plane * shape[kLatAxis] + row) * shape[kLonAxis];
        std::memcpy(chunk.data() + (cell + region.lon.begin) * element_bytes, source, row_bytes);
      }
    }
  }));
  return chunk;
}

bool is_document_key(std::string_view key) {
  return key == kConsolidatedMetadataKey || key == ".zgroup" || key == ".zattrs" ||
         key.ends_with("/.zarray") || key.ends_with("/.zattrs");
}

/// Readers look for the documents of other formats, and expect this status.
Status send_unknown_key(HttpExchange& exchange, std::string_view key) {
  const Error error{ErrorCode::not_found,
                    fmt::format("the store has no key '{}'; open its URL with a Zarr client, or "
                                "read the key '{}'",
                                key, kConsolidatedMetadataKey)};
  return exchange.send_response(kJsonContentType, format_error_body(error), kHttpNotFound);
}

/// Returns the first version from which `record` differs only by appended steps. An append of a
/// flag with other missing values does not count as such, because it can change the flag's fill
/// value.
std::int64_t find_latest_revision(const VersionRecord& record, const Dataset& dataset) {
  std::int64_t last_change_index = 0;
  for (const DatasetVariable& variable : dataset.variables) {
    if (variable.is_flag) {
      last_change_index = std::max(last_change_index, variable.packings.back().time_begin);
    }
  }
  std::int64_t revision = record.version();
  std::int64_t removable_step_count = get_step_count(dataset) - 1 - last_change_index;
  for (const VersionRecord::Appends& appends : std::views::reverse(record.appends())) {
    const std::int64_t step_count = std::max<std::int64_t>(appends.step_count(), 1);
    if (removable_step_count < appends.version_count() * step_count) {
      return revision - removable_step_count / step_count;
    }
    revision -= appends.version_count();
    removable_step_count -= appends.version_count() * step_count;
  }
  return revision;
}

class ZarrService final : public Service {
 public:
  ZarrService(Gateway& gateway, DataService& data) : gateway_(gateway), data_(data) {
    gateway_.context.http_server.add_route("GET", "/zarr/{dataset}/{key...}", Role::read,
                                           std::bind_front(&ZarrService::serve_request, this),
                                           {.is_throttled = true, .send_error = send_zarr_error});
  }

 private:
  Status serve_request(HttpExchange& exchange) {
    std::string_view key = exchange.get_path_parameter("key");
    // Clients append "/KEY" also to a URL that ends in a slash.
    key.remove_prefix(std::min(key.find_first_not_of('/'), key.size()));
    exchange.set_stall_timeout(gateway_.context.config.client_stall_timeout);
    if (const auto chunk_key = parse_chunk_key(key)) {
      return serve_chunk(*chunk_key, exchange);
    }
    if (key == kGdalSidecarKey) {
      NEARCUT_ASSIGN_OR_RETURN(const std::string text,
                               open_store(exchange).and_then(&ZarrStore::format_sidecar));
      return text.empty() ? send_unknown_key(exchange, key)
                          : send_body(exchange, "text/plain", as_byte_span(text));
    }
    return is_document_key(key) ? serve_document(key, exchange) : send_unknown_key(exchange, key);
  }

  /// The exchange's reservation covers the store, and a document or coordinate made from it.
  Result<ZarrStore> open_store(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(
        const VersionedName name,
        resolve_versioned_name(data_, exchange.get_path_parameter("dataset"), exchange.get_user()));
    ZarrStore store;
    const auto estimate_bytes = [](const Dataset& dataset) {
      return estimate_document_memory_bytes(dataset, /*has_coordinates=*/false) +
             kCoordinateChunkMemoryBytes;
    };
    NEARCUT_ASSIGN_OR_RETURN(
        store.dataset,
        load_reserved_version(data_.get_version_resolver(), name.record, exchange, estimate_bytes));
    if (is_swath(store.dataset->grid)) {
      return make_error(ErrorCode::invalid_argument,
                        "dataset '{}' holds swaths, which are no array; save a query of it with "
                        "--regrid, and read that",
                        store.dataset->name);
    }
    store.codec = name.kind == VersionedName::Kind::number ? ChunkCodec::blosc : ChunkCodec::zlib;
    if (name.kind == VersionedName::Kind::latest) {
      store.revision = find_latest_revision(name.record, *store.dataset);
      store.is_appendable = true;
    } else if (name.kind == VersionedName::Kind::tag) {
      store.revision = name.record.version();
    }
    return store;
  }

  Status serve_document(std::string_view key, HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const ZarrStore store, open_store(exchange));
    NEARCUT_ASSIGN_OR_RETURN(Json metadata, store.describe_metadata());
    if (key != kConsolidatedMetadataKey && !metadata.contains(key)) {
      return send_unknown_key(exchange, key);
    }
    // A reader that opens one array after another could get each from another revision.
    if (key.find('/') != std::string_view::npos && store.revision > 1) {
      return make_error(ErrorCode::failed_precondition,
                        "dataset '{0}' has changed, so this URL has only consolidated metadata; "
                        "open its group, or use /zarr/{0}@{1}/",
                        store.dataset->name, store.dataset->version);
    }
    const std::string text =
        format_json(key == kConsolidatedMetadataKey ? consolidate_zarr_metadata(std::move(metadata))
                                                    : std::move(metadata[std::string(key)]));
    return send_body(exchange, kJsonContentType, as_byte_span(text));
  }

  Status serve_chunk(const ChunkKey& key, HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(ZarrStore store, open_store(exchange));
    if (store.may_hold_later_steps(key)) {
      // The reader may have opened an append that another gateway saw first.
      store = {};
      NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
      NEARCUT_RETURN_IF_ERROR(refresh_catalog(exchange.get_path_parameter("dataset")));
      NEARCUT_ASSIGN_OR_RETURN(store, open_store(exchange));
    }
    const ChunkCodec codec = store.codec;
    if (!store.is_data_chunk(key)) {
      NEARCUT_ASSIGN_OR_RETURN(ZarrStore::CoordinateChunk chunk, store.read_coordinate_chunk(key));
      return send_chunk(exchange, std::move(chunk.values), chunk.type, codec);
    }
    NEARCUT_ASSIGN_OR_RETURN(const ChunkCells cells, store.locate_data_chunk(key));
    const DataChunk chunk = plan_data_chunk(*store.dataset, key, cells);
    store = {};
    NEARCUT_ASSIGN_OR_RETURN(const SpooledArray array,
                             run_array_query(gateway_, exchange, disk_budget_, chunk.query));
    const DataType type = array.get_variable().type;
    const std::size_t block_bytes = get_block_capacity(
        count_cells(cells.chunk_shape) * get_element_bytes(type) + kMaxCodecOverheadBytes);
    NEARCUT_RETURN_IF_ERROR(exchange.reserve_memory(
        2 * block_bytes, [&] { return check_client_connection(exchange); }));
    NEARCUT_ASSIGN_OR_RETURN(Block values, assemble_chunk(array, chunk.chunk_shape));
    return send_chunk(exchange, std::move(values), type, codec);
  }

  Status refresh_catalog(const std::string& name) {
    if (!gateway_.context.catalog.refresh_quickly()) {
      return make_error(ErrorCode::unavailable,
                        "this gateway cannot reach etcd to learn whether dataset '{0}' has further "
                        "time steps; retry, or use /zarr/{0}@VERSION/",
                        name);
    }
    return {};
  }

  Gateway& gateway_;
  DataService& data_;
  ResponseFileBudget disk_budget_{"Zarr chunks"};
};

}  // namespace

std::unique_ptr<Service> create_zarr_service(Gateway& gateway, DataService& data) {
  return std::make_unique<ZarrService>(gateway, data);
}

}  // namespace nearcut
