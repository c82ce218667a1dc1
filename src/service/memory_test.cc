#include "service/memory.h"

#include <gtest/gtest.h>

#include "service/config.h"

namespace nearcut {
namespace {

TEST(MemoryLayoutTest, PartsAddUpToTheBudget) {
  for (const NodeRole role : {NodeRole::storage, NodeRole::compute}) {
    for (const std::uint64_t budget : {kMinNodeMemoryBytes, 256 * kMebibyte + 1, 64 * kGibibyte}) {
      const MemoryLayout layout = compute_memory_layout(role, budget);

      EXPECT_EQ(layout.overhead_bytes + layout.block_cache_bytes + layout.work_bytes +
                    layout.combine_bytes + layout.delivery_bytes + layout.read_bytes +
                    layout.ingest_bytes + layout.request_bytes + layout.spool_bytes +
                    layout.filter_bytes,
                budget);
    }
  }
}

}  // namespace
}  // namespace nearcut
