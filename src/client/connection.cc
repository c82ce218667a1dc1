#include "client/connection.h"

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/file.h"
#include "base/text.h"
#include "client/stall_detector.h"
#include "net/address.h"

namespace nearcut {
namespace {

/// Longer than that of a query, because repeating a write costs more.
constexpr std::chrono::milliseconds kProbeDelay{500};

std::string normalize_endpoint(std::string_view text) {
  text = trim_whitespace(text);
  return std::string(text.substr(0, text.find_last_not_of('/') + 1));
}

/// Keeps the token from crossing a network unencrypted.
Status check_url(const std::string& url) {
  const std::string text = to_lower_case(url);
  constexpr std::string_view kPlainScheme = "http://";
  if (text.starts_with("https://")) {
    return {};
  }
  if (text.starts_with(kPlainScheme)) {
    std::string authority = text.substr(kPlainScheme.size());
    authority = authority.substr(0, authority.find('/'));
    if (authority.starts_with("localhost:")) {
      authority.replace(0, authority.find(':'), "127.0.0.1");
    }
    if (const auto address = parse_address(authority); address && is_loopback_host(address->host)) {
      return {};
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    "the endpoint '{}' must start with https://, or with http:// and a loopback "
                    "address and port",
                    url);
}

/// Like check_response(), but a gateway that has missed an upgrade is ErrorCode::unavailable. It
/// reports the key of get_catalog_format_key() as a damaged record.
Status check_gateway_response(const HttpResponse& response) {
  Status status = check_response(response);
  if (!status && status.error().code == ErrorCode::data_loss &&
      status.error().message.find("catalog record 'catalog/data/v1/format/") != std::string::npos) {
    return make_error(ErrorCode::unavailable, "the gateway runs an earlier release: {}",
                      status.error().message);
  }
  return status;
}

struct TryOutcome {
  Result<HttpResponse> response;
  bool has_delivered_body = false;
  bool is_abandoned = false;
};

TryOutcome try_gateway(const Connection& connection, std::span<const std::string> endpoints,
                       std::size_t index, const HttpRequest& original, bool may_abandon) {
  TryOutcome outcome;
  HttpRequest request = original;
  request.url = endpoints[index] + original.url;
  if (original.on_body) {
    request.on_body = [&](ByteSpan bytes) {
      outcome.has_delivered_body = true;
      return original.on_body(bytes);
    };
  }
  StallDetector detector(connection, endpoints, index, kProbeDelay);
  request.is_cancelled = [&] {
    outcome.is_abandoned = may_abandon && !outcome.has_delivered_body && detector.detect_stall();
    return outcome.is_abandoned || (original.is_cancelled && original.is_cancelled());
  };
  outcome.response = connection.send_to_node(std::move(request));
  return outcome;
}

}  // namespace

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  const std::string description = fmt::format("the client configuration '{}'", path.string());
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_json(text, description));
  JsonObjectReader reader(document, description);
  ClientConfig config{.token =
                          std::string(trim_whitespace(reader.get_required<std::string>("token")))};
  for (const auto& endpoint : reader.get_required<std::vector<std::string>>("endpoints")) {
    NEARCUT_RETURN_IF_ERROR(check_url(config.endpoints.emplace_back(normalize_endpoint(endpoint))));
  }
  if (config.endpoints.empty() || config.token.empty()) {
    return make_error(ErrorCode::invalid_argument, "{} has no {}", description,
                      config.token.empty() ? "string 'token'" : "list of URLs 'endpoints'");
  }
  if (const auto ca_file = reader.get_optional<std::string>("ca_file")) {
    config.ca_file = path.parent_path() / *ca_file;
  }
  return config;
}

Json convert_to_json(const ClientConfig& config) {
  Json document = {{"endpoints", config.endpoints}, {"token", config.token}};
  if (!config.ca_file.empty()) {
    document["ca_file"] = std::filesystem::absolute(config.ca_file).string();
  }
  return document;
}

Result<Connection> Connection::open_from_environment() {
  const char* path = std::getenv("NEARCUT_CONFIG");
  if (path == nullptr || *path == '\0') {
    return make_error(ErrorCode::failed_precondition,
                      "NEARCUT_CONFIG is not set; set it to the cluster.json of `nearcut cluster "
                      "up`, or to the file from your operator");
  }
  NEARCUT_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(path));
  return Connection(std::move(config), FailedGateways::open_from_environment());
}

Connection::Connection(ClientConfig config, FailedGateways failed_gateways)
    : config_(std::move(config)),
      failed_gateways_(std::move(failed_gateways)),
      endpoints_(failed_gateways_.order_endpoints(config_.endpoints)),
      http_client_(TlsFiles{.ca_file = config_.ca_file}),
      gateway_index_(std::make_shared<std::atomic<std::size_t>>(0)) {}

Result<HttpResponse> Connection::send_to_gateway(HttpRequest request) const {
  const std::size_t gateway_count = config_.endpoints.size();
  std::vector<std::size_t> indices(gateway_count);
  std::iota(indices.begin(), indices.end(), gateway_index_->load());
  Error last_error;
  for (std::size_t position = 0; position < indices.size(); ++position) {
    const std::size_t index = indices[position];
    TryOutcome outcome =
        try_gateway(*this, endpoints_, index % gateway_count, request,
                    /*may_abandon=*/position < gateway_count && position + 1 < indices.size());
    const Status status = outcome.response.and_then(check_gateway_response);
    if (!outcome.is_abandoned && (status || status.error().code != ErrorCode::unavailable)) {
      return std::move(outcome.response);
    }
    *gateway_index_ = index + 1;
    if (outcome.has_delivered_body) {
      return std::move(outcome.response);
    }
    if (outcome.is_abandoned) {
      // It may only be overloaded, so it gets the full timeout if all others fail.
      indices.push_back(index);
      failed_gateways_.record_failure(endpoints_[index % gateway_count]);
    } else if (outcome.response) {
      last_error = status.error();
    } else if (last_error.message.empty()) {
      last_error = {ErrorCode::unavailable, fmt::format("none of {} gateways is reachable: {}",
                                                        gateway_count, status.error().message)};
    }
  }
  return tl::make_unexpected(std::move(last_error));
}

Result<HttpResponse> Connection::send_to_node(HttpRequest request) const {
  NEARCUT_RETURN_IF_ERROR(check_url(request.url));
  request.token = config_.token;
  return http_client_.send_request(request);
}

Result<Json> Connection::request_json(std::string_view method, std::string_view path) const {
  return send_to_gateway({.method = std::string(method), .url = std::string(path)})
      .and_then(parse_json_response);
}

Result<Json> Connection::request_json(std::string_view method, std::string_view path,
                                      const Json& body) const {
  const std::string text = format_json(body);
  return send_to_gateway(
             {.method = std::string(method), .url = std::string(path), .body = as_byte_span(text)})
      .and_then(parse_json_response);
}

}  // namespace nearcut
