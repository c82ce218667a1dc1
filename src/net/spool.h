#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/file.h"
#include "memory/memory_budget.h"

namespace nearcut {

/// Returns a file in `directory` that has no name, so it disappears when it is closed.
[[nodiscard]] Result<File> create_unlinked_file(const std::filesystem::path& directory);

/// Bytes whose lifetime a client controls, in reserved memory or in a file. Its SpoolStore must
/// outlive it. A failure of the file gives ErrorCode::unavailable.
class Spool {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t get_free_bytes() const { return capacity_bytes_ - size_; }

  /// Requires `bytes.size()` <= get_free_bytes(). After an error, the spool is unchanged.
  [[nodiscard]] Status append_bytes(ByteSpan bytes);
  /// Fills `destination`, which must end at or before size().
  [[nodiscard]] Status read_at(std::size_t offset, MutableByteSpan destination) const;
  [[nodiscard]] Result<std::string> read_text() const;

 private:
  friend class SpoolStore;

  std::size_t size_ = 0;
  std::size_t capacity_bytes_ = 0;
  Reservation user_reservation_;
  Reservation reservation_;
  std::string memory_;
  std::optional<File> file_;
};

struct SpoolOptions {
  /// Spools leave half of it to its other users. If it is null, all spools are in memory.
  MemoryBudget* memory = nullptr;
  /// Is called for each new file, and must not block.
  std::function<Result<std::filesystem::path>()> choose_directory;
  /// The limit of all files together. One user gets half of it.
  std::size_t max_file_bytes = 4 * kGibibyte;
};

/// Thread-safe.
class SpoolStore {
 public:
  explicit SpoolStore(SpoolOptions options)
      : options_(std::move(options)), file_budget_("spool files", options_.max_file_bytes) {}

  /// Returns an empty spool, and never waits for memory. Returns ErrorCode::unavailable if neither
  /// memory nor the user's share of the files has room for `capacity_bytes`.
  [[nodiscard]] Result<Spool> create_spool(const std::string& user_name,
                                           std::size_t capacity_bytes);

 private:
  [[nodiscard]] Status attach_file(const std::string& user_name, std::size_t capacity_bytes,
                                   Spool& spool);

  const SpoolOptions options_;
  MemoryBudget file_budget_;
  std::mutex mutex_;
  /// Has an entry for each user who has needed a file.
  std::map<std::string, MemoryBudget> file_budgets_by_user_;
};

}  // namespace nearcut
