#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

namespace nearcut {

/// The metrics at GET /metrics. Services keep their own counters and register functions that read
/// them from any thread. Registration ends when the services start.
class MetricsRegistry {
 public:
  using Labels = std::map<std::string, std::string>;
  using Reader = std::function<double()>;

  /// `name` follows Prometheus conventions, as in "nearcut_read_bytes_total". It may be added again
  /// with other labels.
  void add_counter(const std::string& name, std::string help, Reader read, Labels labels = {});
  void add_gauge(const std::string& name, std::string help, Reader read, Labels labels = {});

  /// Returns the Prometheus text format.
  [[nodiscard]] std::string format_metrics() const;

 private:
  struct Family {
    std::string help;
    bool is_counter = false;
    std::vector<std::pair<Labels, Reader>> series;
  };

  std::map<std::string, Family> families_;
};

}  // namespace nearcut
