#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace nearcut {

/// Remembers failed gateways for the later processes of a user, the Python client's included. The
/// modification time of a file is that of its gateway's last failure. Thread-safe.
class FailedGateways {
 public:
  /// Remembers nothing.
  FailedGateways() = default;
  /// Uses the user's cache directory. Remembers nothing if that is not writable.
  [[nodiscard]] static FailedGateways open_from_environment();

  void record_failure(const std::string& endpoint) const;
  /// Returns `endpoints` in a random order, with those last that have failed recently.
  [[nodiscard]] std::vector<std::string> order_endpoints(std::vector<std::string> endpoints) const;

 private:
  [[nodiscard]] std::filesystem::path get_path(const std::string& endpoint) const;

  std::filesystem::path directory_;
};

}  // namespace nearcut
