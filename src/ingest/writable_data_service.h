#pragma once

#include "ingest/ingest_commit.h"
#include "ingest/ingest_opening.h"
#include "replica/data_service.h"

namespace nearcut {

/// Lets a node's other services write datasets.
class WritableDataService : public DataService {
 public:
  [[nodiscard]] virtual DataCatalog& get_catalog() = 0;
  [[nodiscard]] virtual const IngestOpener& get_ingest_opener() const = 0;
  [[nodiscard]] virtual const IngestCommitter& get_ingest_committer() const = 0;
};

}  // namespace nearcut
