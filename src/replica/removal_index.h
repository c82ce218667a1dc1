#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "etcd/etcd_client.h"

namespace nearcut {

/// Finds the removal records of one node's files. Paths are those of RemovalRecord. It usually
/// reads only the records that are new, and holds nothing about other nodes' files. Not
/// thread-safe.
class RemovalIndex {
 public:
  explicit RemovalIndex(EtcdClient& etcd) : etcd_(etcd) {}

  /// Sets the paths that exist on this node, and reads the new records.
  [[nodiscard]] Status update_paths(const std::vector<std::string>& paths);

  /// Returns the reason of a record that ends `path`, which must be one of update_paths().
  [[nodiscard]] Result<std::optional<std::string>> find_reason(const std::string& path);

 private:
  struct Entry {
    std::optional<std::string> reason;
    /// False if the path has not been compared with the records that are older than the entry.
    bool is_fully_checked = false;
  };

  [[nodiscard]] Status read_records(std::int64_t min_revision);

  EtcdClient& etcd_;
  std::map<std::string, Entry> entries_;
  std::int64_t next_revision_ = 0;
};

}  // namespace nearcut
