#pragma once

#include <cstdint>
#include <string_view>

namespace nearcut {

enum class IoClass : std::uint8_t {
  /// Small queries.
  interactive,
  /// Large queries and ingest.
  bulk,
  /// Repair and scrubbing.
  background,
};

inline constexpr std::size_t kIoClassCount = 3;

/// The account to which a disk charges a request.
struct DiskClient {
  IoClass io_class = IoClass::bulk;
  /// A hash of the user's name.
  std::uint32_t user_id = 0;
};

[[nodiscard]] DiskClient make_query_client(std::string_view user_name, bool is_small);

/// Returns the client of the calling thread's innermost DiskClientScope, or the default.
[[nodiscard]] DiskClient get_thread_disk_client();

/// Charges the disk requests of the calling thread to `client`. It must not be created on a fiber.
class DiskClientScope {
 public:
  explicit DiskClientScope(DiskClient client);
  DiskClientScope(const DiskClientScope&) = delete;
  DiskClientScope& operator=(const DiskClientScope&) = delete;
  ~DiskClientScope();

 private:
  DiskClient previous_client_;
};

}  // namespace nearcut
