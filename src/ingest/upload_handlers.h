#pragma once

#include "replica/data_context.h"
#include "storage/segment_store.h"

namespace nearcut {

/// Adds the routes by which a storage node receives shards from clients, and answers kListSegments
/// on `pool`.
void add_upload_handlers(DataContext& data, SegmentStore& store, ThreadPool& pool);

}  // namespace nearcut
