#include "service/memory.h"

#include <link.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <span>
#include <system_error>

#include "base/file.h"
#include "base/thread.h"
#include "filters/sandbox/process.h"
#include "memory/mapping_pool.h"

namespace nearcut {
namespace {

/// The resident code and libraries of a busy node.
constexpr std::size_t kFixedOverheadBytes = 32 * kMebibyte;
/// Lets the smallest node register a filter and merge its partials.
constexpr std::size_t kMinFilterBytes = 2 * kMebibyte;
/// Lets a node of the default size merge with the largest library and memory that a filter may
/// have.
constexpr std::size_t kFullFilterBytes = 26 * kMebibyte;
/// Lets a gateway of the default size parse and describe a query of the maximum size. The pools
/// `work` and `combine` provide it in equal parts.
constexpr std::size_t kMaxExtraRequestBytes = 32 * kMebibyte;
#ifdef __SANITIZE_THREAD__
/// The sanitizer keeps its state of a thread on that thread's stack.
constexpr std::size_t kThreadStackBytes = 4 * kMebibyte;
#else
constexpr std::size_t kThreadStackBytes = kMebibyte;
#endif
/// A smaller budget has no slack for the unused half of the program's 30 MB.
constexpr std::uint64_t kMinPreloadingMemoryBytes = kGibibyte;

/// Percentages of the memory that remains after the overhead and the pool `filter`.
struct PoolShares {
  std::size_t block_cache, work, combine, delivery, read, ingest, request;
};

constexpr PoolShares kStorageShares{.block_cache = 7,
                                    .work = 39,
                                    .combine = 23,
                                    .delivery = 7,
                                    .read = 10,
                                    .ingest = 13,
                                    .request = 1};
/// Beyond this size, ingest and remote reads need little more. The combine pool limits how many
/// tasks are queued, and thus how many share a scan (journal/design/shared-scans.md).
constexpr std::size_t kBasePoolBytes = 192 * kMebibyte;
constexpr PoolShares kExtraStorageShares{.block_cache = 7,
                                         .work = 36,
                                         .combine = 45,
                                         .delivery = 5,
                                         .read = 3,
                                         .ingest = 3,
                                         .request = 1};
constexpr PoolShares kComputeShares{.block_cache = 7,
                                    .work = 35,
                                    .combine = 24,
                                    .delivery = 27,
                                    .read = 0,
                                    .ingest = 2,
                                    .request = 5};

std::uint64_t read_process_memory_field(std::string_view name) {
  const std::string status = read_file("/proc/self/status").value_or("");
  const std::size_t offset = status.find(name);
  return offset == std::string::npos
             ? 0
             : std::strtoull(&status[offset + name.size()], nullptr, 10) * kKibibyte;
}

}  // namespace

MemoryLayout compute_memory_layout(NodeRole role, std::uint64_t memory_bytes) {
  const std::size_t connection_bytes = std::min(memory_bytes / 8, kGibibyte);
  const std::size_t pool_bytes = memory_bytes - kFixedOverheadBytes - connection_bytes;
  const std::size_t extra_bytes = pool_bytes - std::min(pool_bytes, kBasePoolBytes);
  const std::size_t filter_bytes =
      std::max({pool_bytes / 25, kMinFilterBytes, std::min(extra_bytes / 8, kFullFilterBytes)});
  const std::size_t moved_bytes =
      role == NodeRole::compute ? std::min(extra_bytes / 6, kMaxExtraRequestBytes) / 2 : 0;
  const std::size_t percent = (pool_bytes - filter_bytes) / 100;
  const std::size_t base_percent = std::min(percent, kBasePoolBytes / 100);
  const auto get_bytes = [&](std::size_t PoolShares::* pool) {
    return role == NodeRole::storage ? kStorageShares.*pool * base_percent +
                                           kExtraStorageShares.*pool * (percent - base_percent)
                                     : kComputeShares.*pool * percent;
  };
  const std::size_t http_bytes = get_bytes(&PoolShares::request) + 2 * moved_bytes;
  const std::size_t spool_bytes = http_bytes / 8;
  return {.overhead_bytes = memory_bytes - filter_bytes - 100 * percent,
          .block_cache_bytes = get_bytes(&PoolShares::block_cache),
          .work_bytes = get_bytes(&PoolShares::work) - moved_bytes,
          .combine_bytes = get_bytes(&PoolShares::combine) - moved_bytes,
          .delivery_bytes = get_bytes(&PoolShares::delivery),
          .read_bytes = get_bytes(&PoolShares::read),
          .ingest_bytes = get_bytes(&PoolShares::ingest),
          .request_bytes = http_bytes - spool_bytes,
          .spool_bytes = spool_bytes,
          .filter_bytes = filter_bytes,
          .max_http_connection_count = connection_bytes / (64 * kKibibyte),
          .max_send_queue_bytes = kMaxMessageHeaderBytes + connection_bytes / 8};
}

NodeMemory::NodeMemory(const MemoryLayout& layout)
    : read("read", layout.read_bytes),
      ingest("ingest", layout.ingest_bytes),
      request("request", layout.request_bytes),
      spool("spool", layout.spool_bytes),
      // The node maps the same libraries as a filter host, so its overhead covers one image.
      filter("filter", layout.filter_bytes + sandbox::kHostImageBytes),
      // Together they leave 15% of the checkpoint pool, which is a third of `combine_bytes`.
      pinned_cache("pinned_cache", layout.combine_bytes / 5),
      cache_index("cache_index", layout.combine_bytes / 12) {}

std::vector<std::pair<std::string, const MemoryBudget*>> NodeMemory::list_pools() const {
  return {{"read", &read},
          {"ingest", &ingest},
          {"request", &request},
          {"spool", &spool},
          {"filter", &filter}};
}

void configure_allocators(const MemoryLayout& layout) {
  get_mapping_pool().set_cache_limit(layout.block_cache_bytes);
  // Each arena keeps its own free memory, and glibc raises unset thresholds to 32 MiB and more.
  mallopt(M_ARENA_MAX, static_cast<int>(layout.overhead_bytes / (16 * kMebibyte)));
  mallopt(M_MMAP_THRESHOLD, kMebibyte);
  mallopt(M_TRIM_THRESHOLD, 2 * kMebibyte);

  // A stack below the size of a huge page is resident only as far as it is used.
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kThreadStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

Status lock_program_pages(std::uint64_t memory_bytes) {
  unsigned flags = memory_bytes < kMinPreloadingMemoryBytes ? MLOCK_ONFAULT : 0;
  const auto lock_object = [](dl_phdr_info* object, std::size_t /*size*/, void* data) {
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
      const auto* address = reinterpret_cast<const void*>(object->dlpi_addr + segment.p_vaddr);
      // The bytes beyond p_filesz are anonymous memory.
      if (segment.p_type == PT_LOAD &&
          mlock2(address, segment.p_filesz, *static_cast<unsigned*>(data)) != 0) {
        return errno;
      }
    }
    return 0;
  };
  if (const int error_number = dl_iterate_phdr(lock_object, &flags); error_number != 0) {
    return make_error(ErrorCode::resource_exhausted,
                      "cannot lock the program in memory ({}), so a busy disk can stall this node; "
                      "raise RLIMIT_MEMLOCK (`ulimit -l`, or LimitMEMLOCK of systemd) to 128 MiB",
                      std::generic_category().message(error_number));
  }
  return {};
}

void trim_heap_periodically(const std::stop_token& stop_token, std::uint64_t memory_bytes) {
  set_thread_name("heap-trim");
  while (sleep_unless_stopped(stop_token, std::chrono::milliseconds(500))) {
    if (get_resident_bytes() > memory_bytes / 3 * 2) {
      malloc_trim(0);
    }
  }
}

std::uint64_t get_resident_bytes() { return read_process_memory_field("VmRSS:"); }

std::uint64_t get_peak_resident_bytes() { return read_process_memory_field("VmHWM:"); }

}  // namespace nearcut
