#include "ingest/ingest_attempt.h"

#include "catalog/data_transactions.h"

namespace nearcut {

Result<IngestAttempt> load_ingest_attempt(DataContext& data, const std::string& generation,
                                          std::int64_t min_placement_epoch) {
  auto snapshot = data.catalog.get_snapshot();
  if (!snapshot->find_ingest(generation) || snapshot->placement->epoch < min_placement_epoch) {
    NEARCUT_ASSIGN_OR_RETURN(snapshot, data.catalog.read_snapshot());
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, snapshot->find_ingest(generation));
  const IngestRecord& record = entry.second;
  NEARCUT_ASSIGN_OR_RETURN(
      auto dataset, data.resolver.load_version(record.version(), record.extent().time_begin()));
  return IngestAttempt{record, std::move(dataset), convert_to_extent(record.extent()),
                       std::move(snapshot)};
}

}  // namespace nearcut
