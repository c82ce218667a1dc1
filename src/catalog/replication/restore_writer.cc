#include "catalog/replication/restore_writer.h"

#include <set>
#include <utility>

#include "etcd/catalog_label.h"

namespace nearcut {
namespace {

/// Both are below the limits of a Transaction.
constexpr std::size_t kMaxBatchKeyCount = 100;
constexpr std::size_t kMaxBatchBytes = 500'000;

}  // namespace

Status RestoreWriter::begin_restore(std::vector<Transaction::Put> puts) {
  NEARCUT_ASSIGN_OR_RETURN(const auto fence, etcd_.get_key(kRestoreFenceKey));
  fence_revision_ = fence ? fence->mod_revision : 0;
  return commit_transaction({.puts = std::move(puts)});
}

Status RestoreWriter::replace_keys(std::vector<KeyValue> entries) {
  // etcd refuses a transaction that puts a key into a range that it deletes.
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd_.get_prefix("", {.is_keys_only = true}));
  std::set prefixes{std::string(kCatalogPrefix), std::string(kCatalogHistoryPrefix)};
  for (const KeyValue& entry : range.entries) {
    const std::size_t offset = entry.key.find('/');
    std::string prefix = offset == std::string::npos ? entry.key : entry.key.substr(0, offset + 1);
    if (!kRestorePrefix.starts_with(prefix)) {
      prefixes.insert(std::move(prefix));
    }
  }
  NEARCUT_RETURN_IF_ERROR(
      commit_transaction({.deleted_prefixes = std::vector(prefixes.begin(), prefixes.end())}));
  Transaction batch;
  std::size_t batch_bytes = 0;
  for (KeyValue& entry : entries) {
    const std::size_t entry_bytes = entry.key.size() + entry.value.size();
    if (batch.puts.size() == kMaxBatchKeyCount || batch_bytes + entry_bytes > kMaxBatchBytes) {
      NEARCUT_RETURN_IF_ERROR(commit_transaction(std::exchange(batch, {})));
      batch_bytes = 0;
    }
    batch.puts.push_back({std::move(entry.key), std::move(entry.value)});
    batch_bytes += entry_bytes;
  }
  return commit_transaction(std::move(batch));
}

Status RestoreWriter::commit_transaction(Transaction transaction) {
  const std::string value = fmt::format("{} {}", restore_id_, fence_revision_);
  transaction.conditions.push_back({kRestoreFenceKey, fence_revision_});
  transaction.puts.push_back({kRestoreFenceKey, value});
  NEARCUT_RETURN_IF_ERROR(etcd_.commit_transaction(std::move(transaction)));
  // The condition also fails if an earlier try of this transaction was applied.
  NEARCUT_ASSIGN_OR_RETURN(const auto fence, etcd_.get_key(kRestoreFenceKey));
  if (!fence || fence->value != value) {
    return make_error(ErrorCode::failed_precondition,
                      "another `nearcut catalog restore` has changed the key '{}'; repeat this "
                      "command unless that one succeeds",
                      kRestoreFenceKey);
  }
  fence_revision_ = fence->mod_revision;
  return {};
}

}  // namespace nearcut
