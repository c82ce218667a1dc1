// The linker redirects calls of some product functions here; see CMakeLists.txt.

#include "cluster_simulation/wrappers.h"

#include "base/hash.h"
#include "base/log.h"
#include "catalog/replication/lease_protocol.h"
#include "catalog/replication/write_log.h"
#include "cluster_simulation/report.h"
#include "disk/disk_set.h"
#include "executor/capacity.h"
#include "replica/removal_index.h"

/// Declares call_NAME(), which is the product's function, and wrap_NAME(), which replaces it.
#define DECLARE_WRAPPER(name, Type, symbol)                     \
  std::type_identity_t<Type> call_##name asm("__real_" symbol); \
  std::type_identity_t<Type> wrap_##name asm("__wrap_" symbol)

namespace nearcut::cluster_simulation {

DECLARE_WRAPPER(write_log, decltype(write_log), WRITE_LOG_SYMBOL);
void wrap_write_log(LogLevel, std::string_view message) { record_log_line(message); }

DECLARE_WRAPPER(is_small_query, decltype(is_small_query), IS_SMALL_QUERY_SYMBOL);
bool wrap_is_small_query(const QueryPlan& plan) {
  return !wrapper_options.are_all_queries_large && call_is_small_query(plan);
}

/// Every request counts as a new write without a precondition.
DECLARE_WRAPPER(parse_write_token, decltype(parse_write_token), PARSE_WRITE_TOKEN_SYMBOL);
Result<WriteToken> wrap_parse_write_token(std::string_view text) {
  Result<WriteToken> token = call_parse_write_token(text);
  if (token && wrapper_options.mutation == "ignore_write_token") {
    token->write_id = generate_random_hex(8);
    token->revision = INT64_MAX;
  }
  return token;
}

/// Garbage collection deletes whatever the catalog does not name.
using RemovalReason = Result<std::optional<std::string>>;
DECLARE_WRAPPER(find_reason, RemovalReason(RemovalIndex*, const std::string&), FIND_REASON_SYMBOL);
RemovalReason wrap_find_reason(RemovalIndex* index, const std::string& path) {
  return wrapper_options.mutation == "collect_unknown_files" ? "the catalog does not name it"
                                                             : call_find_reason(index, path);
}

/// Replicas are checked only at the start, whatever happens to the disks.
DECLARE_WRAPPER(get_disk_epoch, std::uint64_t(const DiskSet*), GET_DISK_EPOCH_SYMBOL);
std::uint64_t wrap_get_disk_epoch(const DiskSet* disks) {
  return wrapper_options.mutation == "ignore_emptied_disk" ? 0 : call_get_disk_epoch(disks);
}

/// The answer of any witness confirms the cached catalog.
DECLARE_WRAPPER(renew_lease, Status(LeaseProtocol*), RENEW_LEASE_SYMBOL);
Status wrap_renew_lease(LeaseProtocol* protocol) {
  if (wrapper_options.mutation != "trust_one_witness") {
    return call_renew_lease(protocol);
  }
  LeaseEnvironment& environment = protocol->environment_;
  const auto witness_ids = environment.get_view()->record.current().witness_ids();
  bool is_confirmed = false;
  environment.call_peers({witness_ids.begin(), witness_ids.end()}, {}, kLeaseDuration,
                         [&](const NodeId& id, const Result<LeaseResponse>& response) {
                           is_confirmed =
                               response && environment.fetch_catalog(id, response->version());
                           return is_confirmed;
                         });
  return is_confirmed ? Status{} : call_renew_lease(protocol);
}

}  // namespace nearcut::cluster_simulation
