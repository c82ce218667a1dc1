#pragma once

#include <cstdint>
#include <string>

#include "catalog/records/data_catalog.h"

// Records which parts of an ingest with --part have finished. The record belongs to the dataset and
// outlives an attempt, so the last part detects that the others were stored for another attempt.

namespace nearcut {

inline constexpr std::int64_t kMaxPartCount = 99999;

/// The states of a part. A string has one such character per part.
inline constexpr char kPartUnfinished = 'u';
inline constexpr char kPartFinished = 'f';
/// The part has finished, but in another attempt.
inline constexpr char kPartOutdated = 'o';

struct PartReport {
  std::int64_t part_index = 0;
  std::int64_t part_count = 0;
  bool is_finished = false;
};

/// Stores `report` for the attempt `ingest`, and returns the states of all parts. Returns
/// ErrorCode::failed_precondition if the attempt has ended.
[[nodiscard]] Result<std::string> record_part_state(EtcdClient& etcd, DataCatalog& catalog,
                                                    const IngestRecord& ingest,
                                                    const PartReport& report);

/// Makes `commit`, which publishes the version of `ingest`, delete the record of its parts.
[[nodiscard]] Status add_part_record_deletion(EtcdClient& etcd, const IngestRecord& ingest,
                                              Transaction& commit);

/// Returns the record for an attempt of which any parts may have finished. The next part that
/// finishes gets kPartOutdated for the unfinished ones.
[[nodiscard]] KeyValue make_lost_parts_entry(const IngestRecord& ingest);

}  // namespace nearcut
