#include "client/ingest/resource_plan.h"

#include <unistd.h>

#include <algorithm>

#include "client/ingest/ingest_session.h"

namespace nearcut {
namespace {

/// Code, dataset metadata, the block cache and the open source files.
constexpr std::size_t kProcessOverheadBytes = 160 * kMebibyte;
/// Slabs, codec state, upload buffers and the stack.
constexpr std::size_t kThreadBytes = 5 * kMebibyte;

}  // namespace

IngestResourcePlan plan_ingest_resources(std::size_t memory_bytes, std::size_t processor_count,
                                         std::size_t max_chunk_bytes) {
  const std::size_t available_bytes = memory_bytes - kProcessOverheadBytes - kUploadBufferBytes;
  IngestResourcePlan plan;
  // Surplus threads use the processors while others wait for storage nodes.
  plan.thread_count = std::min(2 * processor_count, available_bytes / 2 / kThreadBytes);
  // A reader holds its chunk both compressed and decompressed.
  plan.reader_count = std::clamp<std::size_t>(memory_bytes / (2 * max_chunk_bytes), 1,
                                              std::min(processor_count, plan.thread_count));
  const std::size_t host_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  plan.staging_bytes = std::min(available_bytes - plan.thread_count * kThreadBytes, host_bytes / 2);
  return plan;
}

IngestResourcePlan plan_swath_resources(std::size_t memory_bytes, std::size_t processor_count,
                                        std::size_t max_chunk_bytes, std::size_t page_bytes) {
  constexpr std::size_t kMinStagingBytes = 4 * kMebibyte;
  IngestResourcePlan plan = plan_ingest_resources(memory_bytes, processor_count, max_chunk_bytes);
  // Pages are read before shards are written, so their readers also get the memory of the threads.
  const std::size_t thread_bytes = plan.thread_count * kThreadBytes;
  const std::size_t shared_bytes = thread_bytes + plan.staging_bytes;
  plan.reader_count =
      std::clamp<std::size_t>(shared_bytes / 2 / (page_bytes + kThreadBytes), 1, plan.reader_count);
  const std::size_t used_bytes =
      std::max(thread_bytes, plan.reader_count * (page_bytes + kThreadBytes));
  plan.staging_bytes =
      std::max(shared_bytes - std::min(used_bytes, shared_bytes), kMinStagingBytes);
  return plan;
}

}  // namespace nearcut
