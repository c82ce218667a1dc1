#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace nearcut {

/// The last entry of a Raft log. Positions are ordered as Raft's elections order them.
struct LogPosition {
  std::uint64_t term = 0;
  /// 0 for an empty log.
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct EtcdLog {
  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  LogPosition position;
  /// The ids of the last catalog writes in the log, oldest first.
  std::deque<std::string> write_ids;
};

/// Reads the write-ahead log of a stopped etcd member up to its first damaged record. A missing
/// log is empty.
[[nodiscard]] EtcdLog read_etcd_log(const std::filesystem::path& data_directory);

/// Makes a stopped member start in a term of at least `term`, so that it votes in no earlier one.
/// Discards a torn last write, as etcd does. Does not change a log that is empty, or so damaged
/// that etcd refuses it.
[[nodiscard]] Status raise_etcd_term(const std::filesystem::path& data_directory,
                                     std::uint64_t term);

/// Gives a member with an empty disk a log without entries, with which it starts in `term`.
[[nodiscard]] Status create_etcd_log(const std::filesystem::path& data_directory,
                                     std::uint64_t cluster_id, std::uint64_t member_id,
                                     std::uint64_t term);

}  // namespace nearcut
