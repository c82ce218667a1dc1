#pragma once

#include <cstddef>
#include <cstdint>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "catalog/records/membership.h"
#include "memory/cache_pool.h"
#include "memory/memory_budget.h"

namespace nearcut {

inline constexpr std::uint64_t kMinNodeMemoryBytes = 64 * kMebibyte;

/// The division of a node's memory budget. The parts add up to the budget.
struct MemoryLayout {
  /// Code, stacks, connections, the catalog cache, small heap objects and slack.
  std::size_t overhead_bytes = 0;
  /// Free blocks that stay resident, and unfinished plans.
  std::size_t block_cache_bytes = 0;
  /// Tasks and transparent copies.
  std::size_t work_bytes = 0;
  /// Partials, merges and checkpoints.
  std::size_t combine_bytes = 0;
  /// Plans, and results on their way to clients.
  std::size_t delivery_bytes = 0;
  std::size_t read_bytes = 0;
  std::size_t ingest_bytes = 0;
  std::size_t request_bytes = 0;
  std::size_t spool_bytes = 0;
  std::size_t filter_bytes = 0;

  /// The limits that keep connections within `overhead_bytes`.
  std::size_t max_http_connection_count = 0;
  std::size_t max_send_queue_bytes = 0;
};

/// A pure function, so any node can derive another's pools from its NodeRecord. Requires
/// `memory_bytes` >= kMinNodeMemoryBytes.
[[nodiscard]] MemoryLayout compute_memory_layout(NodeRole role, std::uint64_t memory_bytes);

/// The pools other than those of queries, for which the scheduler accounts itself.
struct NodeMemory {
  explicit NodeMemory(const MemoryLayout& layout);

  /// Reads for other nodes, and caches.
  MemoryBudget read;
  /// Ingest, generation and repair.
  MemoryBudget ingest;
  /// Parses request bodies and builds responses. No holder waits for a client.
  MemoryBudget request;
  /// What requests keep for as long as their clients choose. Nothing waits for this pool.
  MemoryBudget spool;
  /// The processes of registered filters that are idle, merge partials or inspect a new library.
  MemoryBudget filter;

  /// The caches, in memory that the query pools have not reserved.
  CachePool cache;
  /// The parts of the partial store that cannot be evicted at once: the entries that tasks read or
  /// build, and the index. The checkpoint pool shrinks by what these two have reserved.
  MemoryBudget pinned_cache;
  MemoryBudget cache_index;

  [[nodiscard]] std::vector<std::pair<std::string, const MemoryBudget*>> list_pools() const;
};

/// Makes malloc and the block pool return free memory, so that resident memory follows use. Call it
/// before starting threads.
void configure_allocators(const MemoryLayout& layout);

/// Keeps the code and constants of the program and its libraries resident. Scans would otherwise
/// evict them from the page cache, and every thread would wait behind the reads of a busy disk.
/// Returns ErrorCode::resource_exhausted if RLIMIT_MEMLOCK is too low.
[[nodiscard]] Status lock_program_pages(std::uint64_t memory_bytes);

/// Returns the heap's free pages to the operating system whenever resident memory nears
/// `memory_bytes`, until a stop is requested.
void trim_heap_periodically(const std::stop_token& stop_token, std::uint64_t memory_bytes);

[[nodiscard]] std::uint64_t get_resident_bytes();
[[nodiscard]] std::uint64_t get_peak_resident_bytes();

}  // namespace nearcut
