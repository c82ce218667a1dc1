#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/single_flight.h"
#include "memory/block_pool.h"
#include "memory/memory_budget.h"

namespace nearcut {

/// The payloads of the blobs that a node is sending. All responses with one blob share one reserved
/// block, so memory does not grow with the number of requesting nodes. Thread-safe.
class BlobResponses {
 public:
  using BlobReader = std::function<Result<std::string>(const std::string& blob_id)>;
  using PayloadResult = Result<std::shared_ptr<const Block>>;

  /// `budget` must outlive all payloads.
  BlobResponses(MemoryBudget& budget, BlobReader read_blob)
      : budget_(budget), read_blob_(std::move(read_blob)) {}

  /// May wait for `budget`, and returns ErrorCode::unavailable after a timeout.
  [[nodiscard]] PayloadResult acquire_payload(const std::string& blob_id);

 private:
  [[nodiscard]] std::shared_ptr<const Block> find_payload(const std::string& blob_id);
  [[nodiscard]] PayloadResult read_payload(const std::string& blob_id);

  MemoryBudget& budget_;
  const BlobReader read_blob_;
  SingleFlight<std::string, std::shared_ptr<const Block>> running_reads_;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const Block>> payloads_by_id_;
};

}  // namespace nearcut
