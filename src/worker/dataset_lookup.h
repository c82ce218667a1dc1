#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "replica/data_service.h"

namespace nearcut {

/// Lets the queries of a burst share one round trip to etcd. A lookup that began after a query
/// arrived has seen every change that was acknowledged before it. Thread-safe.
class DatasetLookup {
 public:
  using Time = std::chrono::steady_clock::time_point;

  explicit DatasetLookup(DataService& data) : data_(data) {}

  /// Like DataService::resolve_dataset(), as of any moment since `arrival_time`.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> resolve_dataset(
      const std::string& name, std::optional<std::int64_t> version, Time arrival_time);

 private:
  struct Entry {
    Time start_time;
    std::weak_ptr<const Dataset> dataset;
  };

  DataService& data_;
  std::mutex mutex_;
  std::map<std::string, Entry> latest_by_name_;
};

}  // namespace nearcut
