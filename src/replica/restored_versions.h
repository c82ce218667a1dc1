#pragma once

#include <string>

#include "catalog/record_removal.h"

// A backup can name files that were collected after it. The catalog that a node had before the
// restore tells which versions these are, and which later files still hold their values.

namespace nearcut {

struct RestoredVersions {
  /// Returns the next changes of the restored records of dataset `uuid`, or an empty transaction:
  /// - A version that `previous` has only as a prefix gets the blobs of that prefix.
  /// - A version that has expired in `previous`, and that only the restore's tag keeps, is deleted.
  /// No change lets garbage collection delete a file that `previous` needs.
  [[nodiscard]] Result<Transaction> build_transaction(const DataSnapshot& current,
                                                      const std::string& uuid) const;

  /// The records of a state that followed the backup.
  DataSnapshot previous;
  /// The revision of the restore's last transaction.
  std::int64_t restore_revision = 0;
  VersionLoader load_version;
};

}  // namespace nearcut
