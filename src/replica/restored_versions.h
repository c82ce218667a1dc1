#pragma once

#include <string>

#include "catalog/records/record_removal.h"

// A backup can name files that were collected after it. The catalog that a node had before the
// restore tells which versions these are, and which later files still hold their values.

namespace nearcut {

struct DatasetId {
  std::string name;
  std::string uuid;

  auto operator<=>(const DatasetId&) const = default;
};

struct RestoredVersions {
  /// Returns the next changes of the restored records of dataset `id`, or an empty transaction:
  /// - An extended version whose files have outlasted its successor is read from them again.
  /// - A version that `previous` has only as a prefix gets the blobs of that prefix.
  /// - A version that has expired in `previous`, and that only the restore's tag keeps, is deleted.
  /// No change lets garbage collection delete a file that `previous` needs.
  [[nodiscard]] Result<Transaction> build_transaction(const DataSnapshot& current,
                                                      const DatasetId& id) const;

  /// Takes from `older` each dataset that has the same versions in `previous` as in `current`, as
  /// after an earlier restore of the same backup. `older` must have followed the backup too.
  void merge_older_copy(const DataSnapshot& current, const DataSnapshot& older);

  /// The records of a state that followed the backup.
  DataSnapshot previous;
  /// `previous` without any older copy. Undoing the restore needs its files too.
  DataSnapshot latest_copy;
  /// The revision of the restore's last transaction.
  std::int64_t restore_revision = 0;
  VersionLoader load_version;
};

}  // namespace nearcut
