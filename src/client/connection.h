#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "client/failed_gateways.h"
#include "net/http_client.h"

namespace nearcut {

struct ClientConfig {
  /// The URLs of the gateways, without a trailing slash. Not empty.
  std::vector<std::string> endpoints;
  std::string token;
  /// Empty selects the system's certificate authorities.
  std::string ca_file;
};

/// Reads a file such as cluster.json. A relative "ca_file" starts at the file's directory.
[[nodiscard]] Result<ClientConfig> load_client_config(const std::filesystem::path& path);

/// The inverse of load_client_config().
[[nodiscard]] Json convert_to_json(const ClientConfig& config);

/// A client's access to a cluster. Thread-safe; copies share their state.
class Connection {
 public:
  /// Reads the file that NEARCUT_CONFIG names. Sends nothing.
  [[nodiscard]] static Result<Connection> open_from_environment();

  /// Starts at a random gateway, which spreads clients evenly.
  explicit Connection(ClientConfig config, FailedGateways failed_gateways = {});

  /// Sends `request`, whose `url` is a path such as "/v1/datasets", with the token. It moves on to
  /// the next gateway, trying each once, while one is unreachable, paused or answers 503, so the
  /// request must be a read or part of a CatalogWrite. Once `on_body` has received bytes, a failure
  /// is returned instead, and the next request starts at the next gateway.
  [[nodiscard]] Result<HttpResponse> send_to_gateway(HttpRequest request) const;

  /// Sends `request`, whose `url` is absolute, once, with the token.
  [[nodiscard]] Result<HttpResponse> send_to_node(HttpRequest request) const;

  /// These call send_to_gateway() and return the parsed response or the server's error.
  [[nodiscard]] Result<Json> request_json(std::string_view method, std::string_view path) const;
  [[nodiscard]] Result<Json> request_json(std::string_view method, std::string_view path,
                                          const Json& body) const;

  [[nodiscard]] const ClientConfig& get_config() const { return config_; }
  [[nodiscard]] const FailedGateways& get_failed_gateways() const { return failed_gateways_; }

 private:
  ClientConfig config_;
  FailedGateways failed_gateways_;
  /// In the order in which they are tried.
  std::vector<std::string> endpoints_;
  HttpClient http_client_;
  std::shared_ptr<std::atomic<std::size_t>> gateway_index_;
};

}  // namespace nearcut
