#include "client/failed_gateways.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <random>

#include "base/hash.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kAvoidanceTime{60};

}  // namespace

FailedGateways FailedGateways::open_from_environment() {
  FailedGateways gateways;
  for (const auto& [variable, suffix] : {std::pair("HOME", ".cache"), {"XDG_CACHE_HOME", ""}}) {
    if (const char* path = std::getenv(variable); path != nullptr && *path != '\0') {
      gateways.directory_ = std::filesystem::path(path) / suffix / "nearcut" / "failed-gateways";
    }
  }
  return gateways;
}

void FailedGateways::record_failure(const std::string& endpoint) const {
  if (!directory_.empty()) {
    std::error_code ignored;
    std::filesystem::create_directories(directory_, ignored);
    // Truncation sets the modification time.
    const std::ofstream file(get_path(endpoint));
  }
}

std::vector<std::string> FailedGateways::order_endpoints(std::vector<std::string> endpoints) const {
  // In a fixed order, all clients of a failed gateway would move to the same other one.
  std::ranges::shuffle(endpoints, std::mt19937(std::random_device()()));
  if (!directory_.empty()) {
    std::ranges::stable_partition(endpoints, [this](const std::string& endpoint) {
      std::error_code error;
      const auto time = std::filesystem::last_write_time(get_path(endpoint), error);
      return error || std::chrono::abs(std::chrono::file_clock::now() - time) >= kAvoidanceTime;
    });
  }
  return endpoints;
}

std::filesystem::path FailedGateways::get_path(const std::string& endpoint) const {
  return directory_ / compute_sha256(as_byte_span(endpoint));
}

}  // namespace nearcut
