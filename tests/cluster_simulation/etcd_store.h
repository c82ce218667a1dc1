#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "cluster_simulation/os/scheduler.h"

namespace nearcut::cluster_simulation {

/// Reads a 64-bit integer of etcd's JSON gateway, which is a string, a number or absent.
[[nodiscard]] std::int64_t get_etcd_integer(const Json& object, const char* key);

/// The replicated state of an etcd cluster, with the requests and responses of its JSON gateway.
/// A copy is a snapshot. Has no I/O.
class EtcdStore {
 public:
  /// `method` is a path below /v3/, such as "kv/txn".
  [[nodiscard]] Result<Json> call_method(std::string_view method, const Json& request);

  /// Returns a response with the events from `start_revision` on for the keys of `watch`.
  [[nodiscard]] Json list_events(const Json& watch, std::int64_t start_revision) const;

  /// Revokes the leases that expire before `time`.
  void expire_leases(Time time);
  /// A new leader does this.
  void renew_all_leases();

  [[nodiscard]] bool contains_key(const std::string& key) const { return entries_.contains(key); }
  [[nodiscard]] std::string get_value(const std::string& key) const;
  [[nodiscard]] std::int64_t get_revision() const { return revision_; }

 private:
  struct Entry {
    std::string key;
    std::string encoded_value;
    std::int64_t create_revision = 0;
    std::int64_t mod_revision = 0;
    /// 0 in the event of a deletion.
    std::int64_t version = 0;
    std::int64_t lease_id = 0;

    [[nodiscard]] Json convert_to_json(bool has_value = true) const;
  };
  struct Lease {
    std::chrono::seconds time_to_live;
    Time renewal_time;
  };

  [[nodiscard]] std::vector<Entry> select_entries(const Json& request) const;
  [[nodiscard]] Json read_range(const Json& request) const;
  [[nodiscard]] bool evaluate_comparison(const Json& comparison) const;
  [[nodiscard]] Result<Json> commit_transaction(const Json& request);
  [[nodiscard]] Result<Json> call_lease_method(std::string_view method, const Json& request);
  [[nodiscard]] Json add_header(Json response) const;
  void put_entry(const Json& request, std::int64_t revision);
  void apply_event(Entry event);
  void revoke_lease(std::int64_t lease_id);

  std::int64_t revision_ = 1;
  std::map<std::string, Entry> entries_;
  std::vector<Entry> events_;
  std::map<std::int64_t, Lease> leases_;
};

}  // namespace nearcut::cluster_simulation
