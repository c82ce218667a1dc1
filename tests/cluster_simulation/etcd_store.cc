#include "cluster_simulation/etcd_store.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "cluster_simulation/os/random.h"

namespace nearcut::cluster_simulation {
namespace {

std::string get_bytes(const Json& object, const char* key) {
  return decode_base64(object.value(key, "")).value();
}

const Json& get_array(const Json& object, const char* key) {
  static const Json kEmptyArray = Json::array();
  return object.contains(key) ? object[key] : kEmptyArray;
}

struct KeyRange {
  explicit KeyRange(const Json& request)
      : begin(get_bytes(request, "key")), end(get_bytes(request, "range_end")) {}

  bool contains(const std::string& key) const {
    return end.empty() ? key == begin : key >= begin && (end.front() == '\0' || key < end);
  }

  std::string begin;
  std::string end;
};

tl::unexpected<Error> make_unknown_lease_error() {
  return make_error(ErrorCode::not_found, "etcdserver: requested lease not found");
}

}  // namespace

std::int64_t get_etcd_integer(const Json& object, const char* key) {
  const auto member = object.find(key);
  if (member == object.end()) {
    return 0;
  }
  return member->is_string() ? std::stoll(member->get<std::string>()) : member->get<std::int64_t>();
}

Json EtcdStore::Entry::convert_to_json(bool has_value) const {
  Json object;
  object["key"] = encode_base64(key);
  for (const auto& [name, number] : {std::pair{"create_revision", create_revision},
                                     {"mod_revision", mod_revision},
                                     {"version", version},
                                     {"lease", lease_id}}) {
    if (number != 0) {
      object[name] = std::to_string(number);
    }
  }
  if (has_value && !encoded_value.empty()) {
    object["value"] = encoded_value;
  }
  return object;
}

Result<Json> EtcdStore::call_method(std::string_view method, const Json& request) {
  if (method == "kv/range") {
    if (get_etcd_integer(request, "revision") > revision_) {
      return make_error(ErrorCode::invalid_argument,
                        "etcdserver: mvcc: required revision is a future revision");
    }
    return read_range(request);
  }
  if (method == "kv/txn") {
    return commit_transaction(request);
  }
  if (method == "lease/grant" || method == "lease/keepalive" || method == "lease/revoke") {
    return call_lease_method(method, request);
  }
  if (method == "maintenance/alarm" || method == "cluster/member/list") {
    return add_header({});
  }
  if (method == "maintenance/status") {
    return add_header({{"header", {{"member_id", "1"}}}, {"version", "3.4.23"}, {"leader", "1"}});
  }
  return make_error(ErrorCode::not_found, "the etcd method '{}' is not simulated", method);
}

Json EtcdStore::list_events(const Json& watch, std::int64_t start_revision) const {
  const KeyRange range(watch);
  Json response;
  for (auto event = std::ranges::lower_bound(events_, start_revision, {}, &Entry::mod_revision);
       event != events_.end(); ++event) {
    if (range.contains(event->key)) {
      Json& object = response["events"].emplace_back();
      object["kv"] = event->convert_to_json();
      if (event->version == 0) {
        object["type"] = "DELETE";
      }
    }
  }
  return add_header(std::move(response));
}

void EtcdStore::expire_leases(Time time) {
  for (const auto& [id, lease] : std::map(leases_)) {
    if (lease.renewal_time + lease.time_to_live < time) {
      revoke_lease(id);
    }
  }
}

void EtcdStore::renew_all_leases() {
  for (auto& [id, lease] : leases_) {
    lease.renewal_time = get_time();
  }
}

std::string EtcdStore::get_value(const std::string& key) const {
  return decode_base64(entries_.at(key).encoded_value).value();
}

std::vector<EtcdStore::Entry> EtcdStore::select_entries(const Json& request) const {
  if (const std::int64_t revision = get_etcd_integer(request, "revision");
      revision > 0 && revision < revision_) {
    EtcdStore earlier_store;
    for (const Entry& event : events_) {
      if (event.mod_revision <= revision) {
        earlier_store.apply_event(event);
      }
    }
    return earlier_store.select_entries(request);
  }
  const KeyRange range(request);
  std::vector<Entry> entries;
  for (auto entry = entries_.lower_bound(range.begin);
       entry != entries_.end() && range.contains(entry->first); ++entry) {
    entries.push_back(entry->second);
  }
  return entries;
}

Json EtcdStore::read_range(const Json& request) const {
  std::vector<Entry> entries = select_entries(request);
  Json response;
  response["count"] = std::to_string(entries.size());
  const std::int64_t min_mod_revision = get_etcd_integer(request, "min_mod_revision");
  std::erase_if(entries, [&](const Entry& entry) { return entry.mod_revision < min_mod_revision; });
  if (const auto limit = get_etcd_integer(request, "limit");
      limit > 0 && limit < std::ssize(entries)) {
    entries.resize(limit);
    response["more"] = true;
  }
  if (!request.value("count_only", false)) {
    for (const Entry& entry : entries) {
      response["kvs"].push_back(entry.convert_to_json(!request.value("keys_only", false)));
    }
  }
  return add_header(std::move(response));
}

bool EtcdStore::evaluate_comparison(const Json& comparison) const {
  const std::string target = comparison.value("target", "VERSION");
  const std::string relation = comparison.value("result", "EQUAL");
  std::vector<Entry> entries = select_entries(comparison);
  if (entries.empty() && target == "VALUE") {
    return false;
  }
  entries.resize(std::max<std::size_t>(entries.size(), 1));
  const auto compare_entry = [&](const Entry& entry) {
    if (target == "VALUE") {
      return decode_base64(entry.encoded_value).value() <=> get_bytes(comparison, "value");
    }
    if (target == "MOD") {
      return entry.mod_revision <=> get_etcd_integer(comparison, "mod_revision");
    }
    if (target == "CREATE") {
      return entry.create_revision <=> get_etcd_integer(comparison, "create_revision");
    }
    return target == "LEASE" ? entry.lease_id <=> get_etcd_integer(comparison, "lease")
                             : entry.version <=> get_etcd_integer(comparison, "version");
  };
  return std::ranges::all_of(entries, [&](const Entry& entry) {
    const std::strong_ordering order = compare_entry(entry);
    return order == 0 ? relation == "EQUAL"
                      : relation == "NOT_EQUAL" || relation == (order < 0 ? "LESS" : "GREATER");
  });
}

Result<Json> EtcdStore::commit_transaction(const Json& request) {
  const bool has_succeeded = std::ranges::all_of(
      get_array(request, "compare"), [&](const Json& item) { return evaluate_comparison(item); });
  const Json& operations = get_array(request, has_succeeded ? "success" : "failure");
  for (const Json& operation : operations) {
    const std::int64_t lease_id =
        operation.contains("request_put") ? get_etcd_integer(operation["request_put"], "lease") : 0;
    if (lease_id != 0 && !leases_.contains(lease_id)) {
      return make_unknown_lease_error();
    }
  }
  const std::int64_t revision = revision_ + 1;
  Json response;
  for (const Json& operation : operations) {
    Json& result = response["responses"].emplace_back();
    if (operation.contains("request_put")) {
      put_entry(operation["request_put"], revision);
      result["response_put"] = Json::object();
    } else if (operation.contains("request_range")) {
      result["response_range"] = read_range(operation["request_range"]);
    } else {
      const std::vector<Entry> entries = select_entries(operation.at("request_delete_range"));
      for (const Entry& entry : entries) {
        apply_event({.key = entry.key, .mod_revision = revision});
      }
      result["response_delete_range"]["deleted"] = std::to_string(entries.size());
    }
  }
  if (has_succeeded) {
    response["succeeded"] = true;
  }
  return add_header(std::move(response));
}

Result<Json> EtcdStore::call_lease_method(std::string_view method, const Json& request) {
  std::int64_t id = get_etcd_integer(request, "ID");
  if (method == "lease/grant") {
    id = draw_integer(1, INT64_MAX);
    leases_[id].time_to_live = std::chrono::seconds(get_etcd_integer(request, "TTL"));
  }
  Json response;
  response["ID"] = std::to_string(id);
  const auto lease = leases_.find(id);
  if (method == "lease/revoke") {
    if (lease == leases_.end()) {
      return make_unknown_lease_error();
    }
    revoke_lease(id);
  } else if (lease != leases_.end()) {
    lease->second.renewal_time = get_time();
    response["TTL"] = std::to_string(lease->second.time_to_live.count());
  }
  return add_header(std::move(response));
}

Json EtcdStore::add_header(Json response) const {
  response["header"]["revision"] = std::to_string(revision_);
  return response;
}

void EtcdStore::put_entry(const Json& request, std::int64_t revision) {
  const std::string key = get_bytes(request, "key");
  const Entry& previous = entries_[key];
  apply_event({.key = key,
               .encoded_value = request.value("value", ""),
               .create_revision = previous.version > 0 ? previous.create_revision : revision,
               .mod_revision = revision,
               .version = previous.version + 1,
               .lease_id = get_etcd_integer(request, "lease")});
}

void EtcdStore::apply_event(Entry event) {
  revision_ = event.mod_revision;
  if (event.version == 0) {
    entries_.erase(event.key);
  } else {
    entries_[event.key] = event;
  }
  events_.push_back(std::move(event));
}

void EtcdStore::revoke_lease(std::int64_t lease_id) {
  leases_.erase(lease_id);
  const std::int64_t revision = revision_ + 1;
  for (const auto& [key, entry] : std::map(entries_)) {
    if (entry.lease_id == lease_id) {
      apply_event({.key = key, .mod_revision = revision});
    }
  }
}

}  // namespace nearcut::cluster_simulation
